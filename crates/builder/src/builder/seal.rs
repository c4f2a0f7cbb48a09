//! When to seal the pending block, and where to end it.

use kestrel_chain::MAX_DEPTH;
use kestrel_protocol::Position;
use kestrel_protocol::log::ControlRecord;

use super::turn::Task;
use super::{Builder, WaitingFor};

impl Builder {
    /// Seals and proposes the pending block, if it can go to a prover at once.
    pub(super) fn seal_block(&mut self, now_ms: u64) {
        let end = match self.choose_end(now_ms) {
            Ok(end) => end,
            Err(waiting_for) => return self.waiting_for = waiting_for,
        };
        let cover = self.holds.deadline(self.chain.pending().legs());
        let builder = self.settings.name.clone();
        let block = self.chain.seal(end, &builder, cover);
        self.outbox.push(ControlRecord::Proposal { proposal: block.proposal(), builder, cover });
    }

    fn choose_end(&mut self, now_ms: u64) -> Result<Position, WaitingFor> {
        let ends = self.possible_ends(now_ms)?;

        // When provers are short, blocks grow and the queue does not.
        self.check_branch_is_started(now_ms)?;
        if !self.provers.has_free(now_ms) {
            return Err(WaitingFor::FreeProver);
        }
        let parent = self.chain.tip().header.hash();
        if self.is_replaying() || !self.turn.is_due(Task::SealChildOf(parent)) || ends.is_empty() {
            return Err(WaitingFor::Execution);
        }

        // The legs are looked through once for each answer, not once for each step.
        if self.awaits_holds_on == Some(parent) && self.holds.is_asking() {
            return Err(WaitingFor::Holds);
        }
        let unheld = self.holds.secure(now_ms, self.chain.pending().legs(), false);
        let is_held = |end: &&Position| unheld.is_none_or(|legs| legs.position >= **end);
        let end = ends.iter().rfind(is_held).copied();
        self.awaits_holds_on = end.is_none().then_some(parent);
        end.ok_or(WaitingFor::Holds)
    }

    /// Where this builder would end the pending block if its legs were held, in order. There is
    /// nowhere while it has reached a cut but must execute as far as the latest.
    fn possible_ends(&self, now_ms: u64) -> Result<Vec<Position>, WaitingFor> {
        let pending = self.chain.pending();
        let full_end = pending.is_full().then(|| pending.end());
        let reached = self.chain.cut_ends().take_while(|end| *end <= pending.end());
        let mut ends: Vec<_> = reached.chain(full_end).collect();
        ends.drain(..ends.partition_point(|end| !pending.has_work_before(*end)));
        if ends.is_empty() {
            return Err(WaitingFor::Transactions);
        }
        if let (Some(own), None) = (self.mode.own_ends(&ends, self.turn.place()), full_end) {
            return if own.is_empty() { Err(WaitingFor::Transactions) } else { Ok(own) };
        }
        // Part of a backlog may go ahead only on a prover that the coming cuts will not need.
        if !self.provers.can_spare_one(now_ms) {
            let latest = [full_end, self.chain.cut_ends().next_back()];
            ends.retain(|end| latest.contains(&Some(*end)));
        }
        Ok(ends)
    }

    /// Whether so much of the log is unread that it probably holds a proposal for this cut already.
    pub(super) fn is_replaying(&self) -> bool {
        const UNREAD_RECORDS: u64 = 10_000;
        self.log_target.0 > self.chain.log_end().0 + UNREAD_RECORDS
    }

    fn check_branch_is_started(&self, now_ms: u64) -> Result<(), WaitingFor> {
        if self.chain.branch().len() >= MAX_DEPTH {
            return Err(WaitingFor::Commit);
        }
        for uncommitted in self.chain.uncommitted_on_branch() {
            if !self.provers.has_started(uncommitted) {
                return Err(WaitingFor::FreeProver);
            }
            if !self.holds.is_covered(now_ms, uncommitted, true) {
                return Err(WaitingFor::Holds);
            }
        }
        Ok(())
    }
}
