//! Nothing is final past its deadline, or after a wallet has heard that it expired. The limits are worked
//! out from what the operator set, with none of Harrowgate's code.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kestrel_chain::{Block, Chain, Tx};
use kestrel_protocol::deadline::{Cutoff, accept_before};
use kestrel_protocol::{Params, Position, Question, Reason, TxHash};

use super::hold_list::Entry;

/// How long a limit outlasts its replacement, as the manual has it.
const NOTICE_MS: u64 = 5_000;

#[derive(Default)]
pub struct Deadlines {
    /// Each limit that the operator has set, and when it was replaced.
    limits: Vec<(u64, Option<u64>)>,
    /// Whether the blocks have gone that opened before the first.
    is_in_force: bool,
    /// What had committed before a restore, and so has no deadline.
    pub spared_to: Position,
    /// When the last review ended. All else from before then has expired.
    pub fence_ms: u64,
    /// What the blocks that a restore has undone had refused for good.
    pub refused_before: BTreeSet<TxHash>,
    /// Each hash's first true record.
    first: BTreeMap<TxHash, (Position, u64)>,
    /// The earliest `finalBy` that each wallet has heard.
    final_by_ms: BTreeMap<TxHash, u64>,
    /// When each wallet first heard `expired`, on Harrowgate's clock.
    pub called_expired: BTreeMap<TxHash, u64>,
    pub included: BTreeSet<TxHash>,
    pub misses: usize,
}

impl Deadlines {
    /// A limit of 0 is none.
    pub fn set_limit(&mut self, within_ms: u64, now_ms: u64) {
        self.limits.iter_mut().for_each(|(_, until_ms)| _ = until_ms.get_or_insert(now_ms));
        self.limits.extend((within_ms > 0).then_some((within_ms, None)));
    }

    fn deadline_ms(&self, accepted_ms: u64) -> Option<u64> {
        let applies =
            |until_ms: &Option<u64>| until_ms.is_none_or(|ms| accepted_ms < ms + NOTICE_MS);
        let limits = self.limits.iter().filter(|(_, until_ms)| applies(until_ms));
        limits.map(|(within_ms, _)| accepted_ms.saturating_add(*within_ms)).min()
    }

    fn is_late(&self, accepted_ms: u64, now_ms: u64) -> bool {
        self.is_in_force && self.deadline_ms(accepted_ms).is_some_and(|ms| ms < now_ms)
    }

    /// Whether anything has a deadline that is still to come.
    pub fn are_running(&self, now_ms: u64) -> bool {
        (self.limits.iter()).any(|(within_ms, until_ms)| {
            until_ms.is_none_or(|ms| now_ms < ms + NOTICE_MS + within_ms)
        })
    }

    /// The first entry of the first block in `live` that must be lost now.
    pub fn first_late(
        &mut self,
        entries: &[Entry],
        live: Range<usize>,
        now_ms: u64,
    ) -> Option<usize> {
        let openings = live.clone().filter(|index| entries[*index].answer.end_ms().is_some());
        self.is_in_force |= !self.limits.is_empty()
            && openings.clone().all(|index| entries[index].answer.cutoff().is_some());
        let is_late = |index: &usize| {
            let (opening, rest) = (&entries[*index].answer, &entries[index + 1..live.end]);
            let cutoff_ms = opening.cutoff().map(|it| it.before_ms);
            let Some(cutoff_ms) = cutoff_ms.filter(|ms| Some(*ms) < opening.end_ms()) else {
                return false;
            };
            let mut own = rest.iter().take_while(|it| it.answer.end_ms().is_none());
            let age_ms = match own.find(|it| it.question.closing().is_some()).map(|it| &it.question)
            {
                Some(Question::TimedClose(_, oldest_ms)) => oldest_ms.map(|ms| ms.max(cutoff_ms)),
                _ => Some(cutoff_ms),
            };
            age_ms.is_some_and(|ms| self.is_late(ms, now_ms))
        };
        openings.into_iter().find(is_late)
    }

    /// A block must refuse all that is late already, and nothing that it has the whole slack for.
    pub fn check_cutoff(&self, cutoff: Option<Cutoff>, end_ms: u64, now_ms: u64, params: &Params) {
        let is_fence = self.fence_ms > 0 && self.limits.is_empty();
        let is_due = cutoff.is_some() != self.limits.is_empty();
        assert!(is_due || is_fence, "P13: a block has the wrong opening");
        let Some(Cutoff { before_ms, .. }) = cutoff else { return };
        assert!(!self.is_late(before_ms, now_ms), "P13: a block may include what has expired");
        let earliest_ms = (end_ms.max(now_ms) - params.block_interval_ms).max(self.fence_ms);
        assert!(before_ms <= earliest_ms, "P13: a cut-off expires what has time");
    }

    pub fn on_record(&mut self, tx: &Tx) {
        self.first.entry(tx.hash).or_insert((tx.position, tx.timestamp_ms));
    }

    /// Gives each open transaction the status that an rpc node with this chain would.
    pub fn hear(&mut self, chain: &Chain) {
        let head = chain.ledger();
        let Some(deadlines) = head.deadlines.filter(|_| !chain.is_behind_ledger()) else { return };
        let unexecuted = chain.steps_from(chain.head().end()).filter_map(|step| step.tx());
        for tx in chain.head().queued().chain(unexecuted) {
            let (position, accepted_ms) = (tx.position, tx.timestamp_ms);
            if self.first.get(&tx.hash) != Some(&(position, accepted_ms)) {
                continue;
            }
            let final_by_ms = deadlines.final_by_ms(position, accepted_ms, head.time_ms);
            if let Some(ms) = final_by_ms {
                let earliest_ms = self.final_by_ms.entry(tx.hash).or_insert(ms);
                *earliest_ms = ms.min(*earliest_ms);
            }
            let has_expired = deadlines.has_expired(position, accepted_ms);
            let is_overdue = final_by_ms.is_some_and(|ms| ms < head.time_ms);
            assert!(has_expired || !is_overdue, "P13: a status is open past its finalBy");
            if has_expired {
                assert!(!self.included.contains(&tx.hash), "P13: a final one was called expired");
                self.called_expired.entry(tx.hash).or_insert(head.time_ms);
            }
        }
    }

    pub fn on_commit(&mut self, block: &Block, now_ms: u64) {
        for tx in &block.txs {
            let (position, accepted_ms) = self.first[&tx.hash];
            assert!(!self.called_expired.contains_key(&tx.hash), "P13: final after `expired`");
            assert!(!self.refused_before.contains(&tx.hash), "P13: final after a final refusal");
            let told_ms = self.final_by_ms.get(&tx.hash).copied().unwrap_or(u64::MAX);
            let is_in_time = now_ms <= told_ms && !self.is_late(accepted_ms, now_ms);
            assert!(is_in_time || position < self.spared_to, "P13: final after its deadline");
            assert!(is_accepted_in_time(tx), "P13: it ran, though it came after its acceptBefore");
            self.included.insert(tx.hash);
        }
        let cutoff = block.manifest.v2().and_then(|it| it.cutoff);
        for refusal in block.refusals.iter().filter(|it| it.reason == Reason::Expired) {
            let is_cut_off = cutoff.is_some_and(|it| refusal.tx.timestamp_ms < it.before_ms)
                && refusal.position >= self.spared_to;
            assert!(is_cut_off || !is_accepted_in_time(&refusal.tx), "P13: expired with no cause");
        }
    }

    /// Takes what wallets had heard in a history that a restore has undone.
    pub fn inherit(&mut self, lost: &Self) {
        self.called_expired.clone_from(&lost.called_expired);
    }
}

fn is_accepted_in_time(tx: &Tx) -> bool {
    tx.envelope().as_ref().and_then(accept_before).is_none_or(|ms| tx.timestamp_ms < ms)
}
