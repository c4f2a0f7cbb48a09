//! How much of each history the archive holds, which is all that epochs need to know of its contents.

use kestrel_archive::{Archive, Error};
use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_raft::Replica;
use kestrel_retention::{
    Lineage,
    epochs::{self, Extent, Extents, Jump, Own, Reach, Timeline},
    group_archive, log_extents,
};

use super::{History, lineage_of};
use crate::rules::Ledger;

/// The ledger rounds the time of a jump up by as much as this.
const ROUNDING_MS: u64 = 2000;

/// Those of both groups, in a chain's folder.
pub async fn extents(chain: Archive) -> Result<Extents, Error> {
    let ledger = group_archive(&chain, Role::Ledger);
    let (mut all, ledgers) = tokio::try_join!(log_extents(chain), History::all(&ledger))?;
    all.extend(ledgers.into_iter().map(|history| {
        let reach = Reach { index: history.last_index, time_ms: history.life.last_ms };
        let timeline = Timeline { role: Role::Ledger, lineage: history.life.lineage };
        (timeline, Extent { first_ms: history.life.first_ms, reach })
    }));
    Ok(all)
}

/// The restores and recoveries of a ledger whose group was last forced at `forced_s`.
pub(super) fn jumps(ledger: &Ledger, forced_s: u64) -> Vec<Jump> {
    let jump =
        |(rank, from_ms): (_, u64)| Jump { rank, from_ms: from_ms.saturating_sub(ROUNDING_MS) };
    let mut all = Vec::from_iter(ledger.jumps().map(jump));
    if let Some(unforced) = all.last_mut().filter(|_| ledger.recovery().forced_s > forced_s) {
        unforced.from_ms = 0;
    }
    all
}

pub(crate) async fn hold_epoch(node: &Node, replica: &Replica<Ledger>) {
    let own = || {
        let ordered = Lineage::of(replica);
        let timeline = Timeline { role: Role::Ledger, lineage: lineage_of(replica) };
        let jumps = replica.read(|it, _| jumps(it, ordered.forced_s));
        Own { ordered, jumps, ..Own::new(timeline) }
    };
    epochs::hold_epoch((node, replica), own, extents).await;
}
