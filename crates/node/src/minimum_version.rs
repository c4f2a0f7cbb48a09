//! A node's promise, made at an [activation](crate::activation), not to go back to an older release,
//! and the end of a node that missed the activation and is too old for the chain.

use std::{path::Path, sync::Arc};

use kestrel_net::{
    CallError, Net, SetupError, blocking,
    files::{self, Access},
};
use kestrel_protocol::{
    VERSION,
    activation::{GetSupport, KnownVersion, RequireVersion, Support},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::output;

pub const FILE: &str = "minimum-version.json";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Stored {
    protocol_version: KnownVersion,
}

/// The version that a data folder requires, or 0. It fails if this release lacks that version.
pub(crate) fn read(data_dir: &Path) -> Result<u32, SetupError> {
    let path = data_dir.join(FILE);
    if !path.try_exists().map_err(SetupError::io(&path))? {
        return Ok(0);
    }
    Ok(files::read_json::<Stored>(&path)?.protocol_version.into())
}

/// Ends the process if the chain has a version that this release lacks. By its own rules it would
/// execute other blocks than the rest, and might answer a wallet or accuse a builder from those.
pub fn exit_if_too_old(active: u32) {
    if let Err(error) = KnownVersion::try_from(active) {
        tracing::error!("this node is too old for its chain: {error}");
        output::exit(1);
    }
}

pub(crate) fn serve(net: &Net, data_dir: &Path) {
    net.handle(|_, GetSupport {}| async { Ok(Support { newest: VERSION }) });
    let data_dir = Arc::new(Mutex::new(data_dir.to_owned()));
    net.handle(move |_, RequireVersion { version }| {
        let data_dir = data_dir.clone();
        async move {
            let raised = blocking(move || raise(&data_dir.lock(), version)).await;
            raised.map_err(|error| CallError::Unavailable(error.to_string()))
        }
    });
}

fn raise(data_dir: &Path, protocol_version: KnownVersion) -> Result<(), SetupError> {
    // An equal version is written again, since the last attempt may have failed before its sync.
    if read(data_dir)? > protocol_version.into() {
        return Ok(());
    }
    files::write_json(&data_dir.join(FILE), &Stored { protocol_version }, Access::Everyone)
}
