//! The archive as a witness of each history's voters, for hosts that come back from old images.
//!
//! The objects lie beside the epochs, so that the listing which renews a lease shows them.

use std::collections::BTreeSet;

use kestrel_archive::Error;
use kestrel_net::checked;
use kestrel_raft::Voters;
use serde::{Deserialize, Serialize};

use super::{Timeline, store::Store};

const PREFIX: &str = "voters-";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Object<V> {
    /// As in an epoch's objects.
    #[serde(default)]
    needs_id: bool,
    #[serde(flatten)]
    voters: V,
}

fn prefix(Timeline { role, lineage }: Timeline) -> String {
    format!("{PREFIX}{role}-{lineage}_")
}

pub(super) async fn record(store: &impl Store, of: Timeline, voters: &Voters) -> Result<(), Error> {
    let bytes = checked::encode(&Object { needs_id: true, voters });
    store.put(format!("{}{}", prefix(of), voters.index), bytes.into()).await
}

/// Whether a release from before stores' IDs has had a lease from this place.
pub(super) async fn has_any_from_before_ids(
    store: &impl Store,
    names: &BTreeSet<String>,
) -> Result<bool, Error> {
    for name in Vec::from_iter(names.iter().filter(|it| it.starts_with(PREFIX))) {
        let bytes = match store.get(name.clone()).await {
            Err(error) if error.is_loss() => continue,
            read => read?.unwrap_or_default(),
        };
        if checked::decode::<Object<Voters>>(&bytes).is_ok_and(|it| !it.value.needs_id) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The last that were recorded. A damaged object is no witness, until a replica writes it again.
pub(super) async fn latest(
    store: &impl Store,
    names: &BTreeSet<String>,
    of: Timeline,
) -> Result<Option<Voters>, Error> {
    let prefix = prefix(of);
    let indexes = names.iter().filter_map(|it| it.strip_prefix(&prefix)?.parse::<u64>().ok());
    let Some(index) = indexes.max() else { return Ok(None) };
    match store.get(format!("{prefix}{index}")).await {
        Err(error) if error.is_loss() => Ok(None),
        // The listing may be another place's, and the voters must not be written to this one.
        Ok(None) => {
            Err(Error::Unavailable(format!("epochs/{prefix}{index} vanished while it was read")))
        }
        read => Ok(read?.and_then(|bytes| Some(checked::decode(&bytes).ok()?.value))),
    }
}
