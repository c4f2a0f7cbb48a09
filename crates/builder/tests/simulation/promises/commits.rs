//! What must hold of each submission, and of each block that it commits.

use std::sync::Arc;

use kestrel_chain::{Block, Step, Tx, derive};
use kestrel_ledger::rules::{Command, Ledger, State, read_settlement};
use kestrel_log::Log;
use kestrel_protocol::ledger::Verdict;
use kestrel_protocol::{Answer, LegKind, Position, Proposal, Question, Reason, Submission};
use kestrel_raft::MemoryTables;

use super::{Cause, Count, Promises};
use crate::clients::is_heavy;
use crate::stores::Store;

impl Promises {
    pub fn on_submission(
        &mut self,
        submission: &Submission,
        verdict: &Verdict,
        before: &(Ledger, MemoryTables),
        ledger: &Store<Ledger>,
        log: &Store<Log>,
    ) {
        let header = &submission.header;
        if ledger.machine.record() == before.0.record() {
            assert!(ledger.saved() == *before, "P1: a submission that did not commit left a trace");
            return match verdict {
                Verdict::Rejected(_) => self.counts.add(Count::Rejected, 1),
                Verdict::Committed => self.check_is_committed("Harrowgate", header),
            };
        }
        let parent = self.head().clone();
        let link = (header.number, header.parent_hash);
        assert_eq!(link, (parent.header.number + 1, parent.hash()), "P2: not the head's child");

        let batch = log.read(parent.manifest.end());
        let positions = (batch.first.0..).map(Position);
        let steps: Vec<_> =
            positions.zip(&batch.records).map(|(at, r)| Step::decode(at, r)).collect();
        let commit = Proposal { header: header.clone(), manifest: submission.manifest.clone() };
        let block =
            derive(parent.clone(), &steps, &commit).expect("P4: the log derives to another block");
        self.check_entries(&block, submission);
        self.check_settlements(submission, before, ledger);
        self.check_outcomes(&block);
        self.check_lost_orders(&block);
        self.list.deadlines.on_commit(&block, ledger.clock.now_ms);
        self.check_time(&parent, &block, &steps);
        self.stood_in += usize::from(submission.confirmations.len() < before.0.confirmers().len());
        self.counts.add(Count::Blocks, 1);
        self.counts.add(Count::Proofs, self.proofs.get(&block.hash()).copied().unwrap_or(0));
        let end_ms = block.manifest.v2().expect("the chain starts in version 2").end_ms;
        self.list.relax(ledger.clock.now_ms.saturating_sub(end_ms), ledger);
        self.committed.push(Arc::new(block));
        self.list.follow(Cause::Other, ledger);
    }

    /// The block settles what the list held for it, and refuses what the list denied.
    fn check_entries(&mut self, block: &Block, submission: &Submission) {
        let legs: Vec<_> = block.legs.iter().flat_map(|tx| tx.legs.clone()).collect();
        assert_eq!(submission.legs, legs, "P5: the settled legs are not the block's");
        let entries = self.list.on_commit(block.holds());
        let held: Vec<_> = entries.iter().flat_map(|entry| entry.held().to_vec()).collect();
        assert_eq!(held, legs, "P8: the block's legs are not the ones that were held");

        let refused = block.refusals.iter().filter(|r| r.reason <= Reason::LegBudget);
        let refused: Vec<_> = refused.map(|r| (r.tx.hash, r.tx.timestamp_ms, r.reason)).collect();
        let denied = entries.iter().filter_map(|entry| match (&entry.question, &entry.answer) {
            (Question::Legs { legs, timestamp_ms }, Answer::Denied(denial)) => {
                Some((legs.tx, *timestamp_ms, denial.reason))
            }
            _ => None,
        });
        assert_eq!(refused, denied.collect::<Vec<_>>(), "P8: a leg was refused but not denied");

        let repeats = refused.iter().filter(|(.., reason)| *reason == Reason::AlreadySettled);
        self.counts.add(Count::RepeatedIds, repeats.count());
        self.counts.add(Count::Denials, refused.len());
        self.counts.add(Count::Legs, legs.len());
        let by_contract = legs.iter().filter(|leg| leg.sender == crate::payouts::CONTRACT);
        self.counts.add(Count::ContractLegs, by_contract.count());
    }

    fn check_settlements(
        &mut self,
        submission: &Submission,
        before: &(Ledger, MemoryTables),
        ledger: &Store<Ledger>,
    ) {
        // A read of a large block's records waits until they are written, which only takes time.
        let mut filed = ledger.machine.unfiled_block().map(|_| ledger.saved());
        while let Some((machine, tables)) =
            filed.as_mut().filter(|it| it.0.unfiled_block().is_some())
        {
            machine.execute(machine.heartbeat().time_ms + 20, Command::Tick, tables);
        }
        let tables = filed.as_ref().map_or(&ledger.tables, |(_, tables)| tables);
        for leg in &submission.legs {
            assert!(self.list.settled.insert(leg.id), "P1: a leg settled twice");
            let settled_in = read_settlement(leg.id, tables).map(|s| s.block_number);
            let number = submission.header.number;
            assert_eq!(settled_in, Some(number), "P1: a leg did not settle with its block");
            if leg.kind == LegKind::Withdrawal {
                let state = before.0.allocation(leg.allocation, &before.1).map(|a| a.state());
                assert!(
                    matches!(state, Some(State::Live | State::Closing)),
                    "P8: drew on {state:?}"
                );
            }
        }
    }

    fn check_outcomes(&mut self, block: &Block) {
        let manifest = block.manifest.v2().expect("the chain starts in version 2");
        let forged: Vec<_> = self.forged.range(block.start..manifest.end).copied().collect();
        assert_eq!(manifest.voids, forged, "P4: the void records are not the forged ones");
        self.counts.add(Count::Voids, forged.len());

        // A copy whose nonce is spent is refused again, and readers report only the first outcome.
        let included = block.txs.iter().map(|tx| (tx, None));
        let mut outcomes: Vec<_> =
            included.chain(block.refusals.iter().map(|r| (&r.tx, Some(r.reason)))).collect();
        outcomes.sort_by_key(|(tx, _)| tx.position);
        for (tx, reason) in outcomes {
            assert!(!self.forged.contains(&tx.position), "P4: a forged record has an outcome");
            assert!(self.accepted.contains(&tx.hash), "P4: an outcome nobody asked for");
            let until = self.deferred_until.entry(tx.sender).or_default();
            if is_heavy(tx) || tx.position < *until {
                *until = manifest.end;
            }
            let is_late = reason == Some(Reason::DeferredTooLong);
            // Its heavy predecessor may have come later in the log, and have waited until this block.
            let precedes = |it: &Tx| it.sender == tx.sender && it.nonce < tx.nonce && is_heavy(it);
            let refused = block.refusals.iter().map(|it| &it.tx);
            let mut waited = block.txs.iter().chain(refused).chain(block.queued());
            let mut is_behind_heavy = || tx.position < *until || waited.any(|it| precedes(it));
            assert!(!is_late || is_behind_heavy(), "P11: a light sender was deferred");
            self.counts.add(Count::DeferredTooLong, is_late.into());
            if !self.decided.insert(tx.hash) {
                assert_eq!(reason, Some(Reason::NonceUsed), "P4: a second outcome for one hash");
                self.counts.add(Count::RepeatedOutcomes, 1);
            }
        }
        for tx in &block.txs {
            let ready_at = self.ready_at.entry(tx.sender).or_default();
            self.counts.add(Count::IncludedAfterQueueing, usize::from(*ready_at > tx.position));
            *ready_at = tx.position.max(*ready_at);
            let is_overtaken = *ready_at < self.last_ready_at;
            let may_be_deferred = *ready_at < self.deferred_until[&tx.sender];
            assert!(!is_overtaken || may_be_deferred, "P7: transactions were reordered");
            self.counts.add(Count::IncludedAfterDeferral, is_overtaken.into());
            // One that was deferred runs after a cut, ahead of all that was queued behind it.
            if !may_be_deferred {
                self.last_ready_at = *ready_at;
            }
        }
        self.counts.add(Count::Included, block.txs.len());
        self.counts.add(Count::Refused, block.refusals.len());
        self.counts.add(Count::EmptyBlocks, usize::from(block.txs.is_empty()));
    }

    fn check_lost_orders(&mut self, block: &Block) {
        for (places, last) in &mut self.lost_orders {
            for place in block.txs.iter().filter_map(|tx| places.get(&tx.hash)) {
                assert!(
                    std::mem::replace(last, *place) <= *place,
                    "P7: a lost block was reordered"
                );
                self.counts.add(Count::KeptPlaces, 1);
            }
        }
    }

    /// `steps` start with the block's first.
    fn check_time(&mut self, parent: &Block, block: &Block, steps: &[Step]) {
        let (interval_ms, timestamp) = (block.params.block_interval_ms, block.header.timestamp);
        let least = parent.header.timestamp + u64::from(interval_ms >= 1000);
        assert!(timestamp >= least, "P2: a block shares its parent's second, or lies before it");
        for tx in block.txs.iter().chain(block.refusals.iter().map(|refusal| &refusal.tx)) {
            let is_fresh = timestamp * 1000 + interval_ms >= tx.timestamp_ms;
            assert!(is_fresh, "P4: a transaction saw a time long before it was accepted");
        }
        let end_ms = block.manifest.v2().expect("the chain starts in version 2").end_ms;
        let next = steps.get((block.manifest.end().0 - block.start.0) as usize);
        self.counts
            .add(Count::FullBlocks, usize::from(next.is_some_and(|s| s.timestamp_ms() < end_ms)));
        self.counts
            .add(Count::LongBlocks, usize::from(end_ms > steps[0].timestamp_ms() + interval_ms));
    }
}
