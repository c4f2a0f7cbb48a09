//! Moves the deadlines' mark that clients see, once the archive has the hashes that it passes.
//!
//! Nothing else waits for that. This node's disk is not enough, since a recovery of the log has no
//! review, and could not tell that the node had been removed or put on an old disk.

use std::sync::Arc;

use kestrel_chain::{Block, Refusal, Tx};
use kestrel_protocol::{Position, Reason, deadline::Deadlines, ledger::Heartbeat};
use kestrel_refusals::{Expiry, Ticket};
use kestrel_rpc_types::status::{Stage, Status};

use super::Tracker;
use crate::{
    follow::turn::Turn,
    read::{horizon::Horizon, open::OpenTx},
    watchers::Change,
};

/// A heartbeat's deadlines, and the transactions that they expire.
pub(super) struct Expiring {
    deadlines: (Deadlines, u64),
    expiry: Expiry,
    /// There is none if no transaction has expired.
    ticket: Option<Ticket>,
    newest_ms: Option<u64>,
    to_push: Vec<Arc<Tx>>,
}

impl Tracker {
    pub(super) fn expire(&mut self, turn: &Turn) {
        // Blocks have refused those transactions meanwhile, so later heartbeats need not wait for them.
        let (number, end) = (self.view.head_number(), self.view.head().block.end());
        self.expiring.take_if(|it| number > it.expiry.head.0 && end >= it.expiry.end);
        self.show_if_archived();
        if self.expiring.is_none() {
            self.expiring = self.record_expired(turn);
            self.show_if_archived();
        }
    }

    /// Whether the block after the head expired more payments than it made, or is empty and commits
    /// too late for any. Only [the chain's own fault](is_chains_fault) counts, so no wallet can cause this.
    pub(super) fn is_too_late(&self, block: &Block, turn: &Turn) -> bool {
        let (Some(within_ms), Some(manifest)) =
            (turn.reading.settle_within_ms, block.manifest.v2())
        else {
            return false;
        };
        let start = self.view.head().block.end();
        let is_fresh = |it: &&Refusal| is_chains_fault(it.reason, &it.tx, start);
        let is_late = |now: Heartbeat| now.time_ms > manifest.end_ms + within_ms;
        block.refusals.iter().filter(is_fresh).count() > block.txs.len()
            || self.is_live && block.txs.is_empty() && turn.heartbeat.is_some_and(is_late)
    }

    /// Records what the turn's heartbeat expires. Timestamps rise with positions.
    fn record_expired(&self, turn: &Turn) -> Option<Expiring> {
        let heartbeat @ Heartbeat { deadlines, log_forced_s, time_ms, .. } = turn.heartbeat?;
        // While the log is being recovered, Harrowgate gathers those records, and must miss none.
        let (deadlines, log_forced_s) = (deadlines?, log_forced_s?);
        let shown = self.view.horizon();
        let is_same_span = shown.deadlines.is_some_and(|(it, _)| it.spared == deadlines.spared);
        let from = if is_same_span { self.view.expired_to } else { Position(0) };
        let unseen = from..turn.reading.read_end;
        let may_expire = (shown.may_expire.0, unseen.end);
        let horizon = Horizon { deadlines: Some((deadlines, time_ms)), may_expire, ..shown };
        let read = |open: &OpenTx| {
            let expired = (horizon.report(open).status == Status::Expired).then(|| open.tx.clone());
            (open.tx.position, Some(open.tx.timestamp_ms) < deadlines.mark_ms, expired)
        };
        let mut entries = self.txs.open.read_range(unseen, read).peekable();
        let passed = std::iter::from_fn(|| entries.next_if(|(_, is_passed, _)| *is_passed));
        let expired = Vec::from_iter(passed.filter_map(|(.., expired)| expired));
        let end = entries.next().map_or(may_expire.1, |(position, ..)| position);
        if shown.deadlines == horizon.deadlines && end == from {
            return None;
        }
        // That forgets the copies of transactions that have run, which a restore must not refuse.
        self.txs.vet(expired.iter());
        let newest_ms = expired.last().map(|tx| tx.timestamp_ms);
        let novel = expired.into_iter().filter_map(|tx| Some((self.txs.open.novelty(&tx)?, tx)));
        let (head, novel) = (&self.view.head().block.header, Vec::from_iter(novel));
        let (history, head) = (heartbeat.recovery(), (head.number, head.timestamp));
        let expiry = Expiry { log_forced_s, end, history, head };
        let ticket = self.refusals.on_expired(expiry, novel.iter().map(|it| it.1.hash).collect());
        let to_push =
            novel.into_iter().filter(|(it, _)| it.may_be_pushed()).map(|it| it.1).collect();
        Some(Expiring { deadlines: (deadlines, time_ms), expiry, ticket, newest_ms, to_push })
    }

    fn show_if_archived(&mut self) {
        let is_archived =
            |it: &mut Expiring| it.ticket.is_none_or(|it| self.refusals.is_archived(it));
        let Some(archived) = self.expiring.take_if(is_archived) else { return };
        // A fence that comes after this is followed by a read that finds the entry.
        if self.refusals.is_fenced(archived.expiry) {
            return;
        }
        archived.newest_ms.into_iter().for_each(|ms| self.sync.marks.call_expired(ms));
        (self.view.deadlines, self.view.expired_to) =
            (Some(archived.deadlines), archived.expiry.end);
        self.publish_view();
        let horizon = self.view.horizon();
        let is_expired = |open: &OpenTx| horizon.report(open).status == Status::Expired;
        let mut wanted = self.watchers.wanted(Stage::Expired, archived.to_push.into_iter());
        wanted.retain(|tx| self.txs.open.read(tx.hash, is_expired) == Some(true));
        self.watchers
            .publish(Stage::Expired, wanted.iter().map(|tx| Change::new(tx, Status::Expired)));
    }
}

/// Whether a block that starts there was too late for `tx`. A wallet can have its own payment expire, by
/// leaving out an earlier nonce, or by sending it just after the time that it has signed.
fn is_chains_fault(reason: Reason, tx: &Tx, start: Position) -> bool {
    reason == Reason::Expired && tx.position >= start && !tx.is_too_late
}

#[cfg(test)]
mod tests {
    use kestrel_chain::testing::{Log, Wallet};

    use super::*;

    #[test]
    fn no_expiry_that_a_wallet_can_cause_counts_against_the_chain() {
        let wallet = Wallet::new(0);
        let tx = Tx::clone(&Log::default().append(wallet.pay(0, wallet.address, 1)));
        let start = tx.position;
        assert!(is_chains_fault(Reason::Expired, &tx, start));
        assert!(!is_chains_fault(Reason::NonceGap, &tx, start));
        assert!(!is_chains_fault(Reason::Expired, &tx, start.next()), "it had been queued");
        assert!(!is_chains_fault(Reason::Expired, &Tx { is_too_late: true, ..tx }, start));
    }
}
