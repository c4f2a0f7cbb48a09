//! What `kestrel restore` leaves in a data folder for `kestrel bootstrap`, which claims the one epoch
//! that both groups share.

use std::{fs, io::ErrorKind, path::Path};

use anyhow::Context;
use kestrel_net::{
    CallError, blocking, checked,
    files::{self, Access},
};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use kestrel_retention::epochs::Reaches;
use serde::{Deserialize, Serialize};

const FILE: &str = "restored.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Provenance {
    pub is_drill: bool,
    /// The operator has given `--not-before`, and has accepted no loss.
    pub must_be_current: bool,
    /// The histories that were restored, and how far.
    pub parents: Reaches,
    /// For a restore from the archive, how far every history there had got.
    pub seen: Option<Reaches>,
    /// The operator has given `--accept-loss`.
    #[serde(default)]
    pub accepts_loss: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AskProvenance;
call!(AskProvenance => Provenance, "/kestrel/AskProvenance", &[Role::Operator]);

impl Provenance {
    /// It must precede the data, or a drill that was killed in between would pass for a real restore.
    pub fn write(&self, data_dir: &Path) -> anyhow::Result<()> {
        let (path, text) = (data_dir.join(FILE), checked::encode(self));
        fs::create_dir_all(data_dir)
            .and_then(|()| files::replace(&path, text.as_bytes(), Access::Everyone))
            .with_context(|| path.display().to_string())
    }

    /// Releases up to 0.3.0 wrote none.
    fn read(data_dir: &Path) -> anyhow::Result<Self> {
        match fs::read(data_dir.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            file => Ok(checked::decode(&file?)?.value),
        }
    }
}

pub fn serve(node: &Node) {
    let data_dir = node.data_dir.clone();
    node.net.handle(move |_, AskProvenance| {
        let data_dir = data_dir.clone();
        let failed = |error| CallError::Invalid(format!("{FILE}: {error:#}; restore it again"));
        async move { blocking(move || Provenance::read(&data_dir)).await.map_err(failed) }
    });
}
