//! The ledger under review, as a search sees it. No block commits until the review ends.

use alloy_primitives::Address;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{
    BlockHash, Fork,
    ledger::{Heartbeat, Recovery, ShowSignedHead},
    terms::{Handover, MAX_HANDOVERS},
    undone::BlockLink,
};
use kestrel_raft::Replica;
use kestrel_refusals::Restored;

use crate::rules::{Deed, KeyOf, Ledger, read_acts, read_proposal};

#[derive(Clone)]
pub(super) struct Chain {
    replica: Replica<Ledger>,
    review: Recovery,
    head: BlockLink,
    /// The history in which the head was built.
    head_history: Recovery,
    /// The history of the log that it was built on.
    pub head_log_forced_s: u64,
    /// Whether an earlier release may have recorded the blocks after it, and so left their reverts out.
    pub may_lack_reverts: bool,
    /// The end of the last review.
    reopened_ms: u64,
    /// The account for fees, and when the officers set it. That is as late as can be, if in this review.
    fees: (Address, u64),
}

impl Chain {
    pub async fn read(replica: &Replica<Ledger>, review: Recovery) -> Self {
        let replica = replica.clone();
        let (head, recoveries) = replica.read(|it, _| (it.heartbeat(), it.head_recoveries()));
        blocking(move || {
            let tables = replica.view();
            let last_ms = |is_wanted: fn(&Deed) -> bool| {
                let acts = read_acts(0, &tables).filter(|it| is_wanted(&it.deed));
                acts.last().map_or(0, |it| it.time_ms)
            };
            let (account, is_renewed) = replica.read(|it, tables| {
                let account = it.schedule().newest().params.operator;
                (account, it.renewed_keys(tables).contains(&KeyOf::Fees))
            });
            let set_ms = last_ms(|deed| deed.key_set() == Some(KeyOf::Fees));
            let proposal = read_proposal(head.number, &tables);
            let may_lack_reverts =
                proposal.as_ref().is_some_and(|it| !it.manifest.has(Fork::RevertsAreKept));
            let header = proposal.map(|it| it.header);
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
                head_log_forced_s: recoveries.log_forced_s,
                may_lack_reverts,
                reopened_ms: last_ms(|deed| *deed == Deed::Reopened),
                fees: (account, if is_renewed { u64::MAX } else { set_ms }),
                replica,
            }
        })
        .await
    }

    /// The heartbeat in an update, if Harrowgate signed it in a lost history. The key must be one that
    /// the head or a waiting amendment names, or follow from one.
    pub fn authenticate(
        &self,
        ShowSignedHead { signed, handovers }: &ShowSignedHead,
    ) -> Option<Heartbeat> {
        let (chain_id, own) = self.replica.read(|ledger, _| {
            let (at_head, newest) = (ledger.params(), &ledger.schedule().newest().params);
            (at_head.chain_id, [at_head.ledger_key, newest.ledger_key])
        });
        let (update, key) = signed.claims()?;
        let key = key.unwrap_or(own[0].into());
        let is_authentic = self.has_lost(update.heartbeat.recovery())
            && handovers.len() <= MAX_HANDOVERS
            && signed.is_signed_by(chain_id, key)
            && own.into_iter().any(|own| Handover::lead_to(chain_id, handovers, own, key));
        is_authentic.then_some(update.heartbeat)
    }

    /// Whether there has been a restore since the head was built, and not only a forced recovery.
    pub fn is_restored(&self) -> bool {
        self.review.generation != self.head_history.generation
    }

    /// Whether a lost history that paid fees to `account` at that time had replaced the present one.
    pub fn has_revived_fees(&self, (time_ms, account): (u64, Address)) -> bool {
        account != self.fees.0 && time_ms >= self.fees.1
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
