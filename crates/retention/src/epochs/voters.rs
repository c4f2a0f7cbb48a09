//! The archive as a witness of each history's voters, for hosts that come back from old images.
//!
//! The objects lie beside the epochs, so that the listing which renews a lease shows them.

use std::collections::BTreeSet;

use kestrel_archive::Error;
use kestrel_net::checked;
use kestrel_raft::Voters;

use super::{Timeline, store::Store};

fn prefix(Timeline { role, lineage }: Timeline) -> String {
    format!("voters-{role}-{lineage}_")
}

pub(super) async fn record(store: &impl Store, of: Timeline, voters: &Voters) -> Result<(), Error> {
    store.put(format!("{}{}", prefix(of), voters.index), checked::encode(voters).into()).await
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
