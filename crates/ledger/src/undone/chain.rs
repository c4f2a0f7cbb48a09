//! The ledger under review, as a search sees it. No block commits until the review ends.

use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{BlockHash, ledger::Recovery, undone::BlockLink};
use kestrel_raft::Replica;
use kestrel_refusals::Restored;

use crate::rules::{Deed, Ledger, read_acts, read_proposal};

#[derive(Clone)]
pub(super) struct Chain {
    replica: Replica<Ledger>,
    review: Recovery,
    head: BlockLink,
    /// The history in which the head was built.
    head_history: Recovery,
    /// The end of the last review.
    reopened_ms: u64,
}

impl Chain {
    pub async fn read(replica: &Replica<Ledger>, review: Recovery) -> Self {
        let replica = replica.clone();
        let (head, recoveries) = replica.read(|it, _| (it.heartbeat(), it.head_recoveries()));
        blocking(move || {
            let tables = replica.view();
            let reopened = read_acts(0, &tables).filter(|it| it.deed == Deed::Reopened).last();
            let header = read_proposal(head.number, &tables).map(|it| it.header);
            let (parent, timestamp_s) = header.map(|it| (it.parent_hash, it.timestamp)).unzip();
            let (parent, timestamp_s) = (parent.unwrap_or_default(), timestamp_s.unwrap_or(0));
            let (number, hash, end) = (head.number, head.hash, head.end);
            Self {
                review,
                head: BlockLink { number, hash, parent, timestamp_s, end },
                head_history: Recovery {
                    generation: recoveries.generation,
                    forced_s: recoveries.ledger_forced_s,
                },
                reopened_ms: reopened.map_or(0, |it| it.time_ms),
                replica,
            }
        })
        .await
    }

    /// Whether it is another history than the present one, and its wallets were this chain's.
    pub fn has_lost(&self, history: Recovery) -> bool {
        let is_drill = |it: Recovery| it.generation == Node::DRILL_GENERATION;
        history != self.review && (is_drill(self.review) || !is_drill(history))
    }
}

impl Restored for Chain {
    fn head(&self) -> BlockLink {
        self.head
    }

    fn has(&self, number: u64, hash: BlockHash) -> bool {
        let is_committed =
            || read_proposal(number, &self.replica.view()).map(|it| it.header.hash());
        // Every history starts from the same genesis.
        number == 0 || (number <= self.head.number && is_committed() == Some(hash))
    }

    fn descends_from(&self, history: Recovery) -> bool {
        history == self.head_history || history == self.review
    }

    /// A review that still stands has dealt with a history that had ended before it did.
    fn ignores(&self, history: Recovery, last_ms: u64) -> bool {
        let was_reviewed =
            history.forced_s < self.head_history.forced_s && last_ms < self.reopened_ms;
        was_reviewed || (history != self.review && !self.has_lost(history))
    }
}
