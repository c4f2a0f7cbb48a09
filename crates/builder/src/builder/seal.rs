//! When to seal the draft, and where to end it.

use kestrel_chain::MAX_DEPTH;
use kestrel_protocol::Position;
use kestrel_protocol::log::Note;

use super::turn::Task;
use super::{Builder, Conduct, WaitingFor};

impl Builder {
    /// Seals and proposes the draft, if it can go to a prover at once.
    pub(super) fn seal_block(&mut self, now_ms: u64) {
        let end = match self.choose_end(now_ms) {
            Ok(end) => end,
            Err(waiting_for) => return self.waiting_for = waiting_for,
        };
        let cover = self.holds.deadline(self.chain.draft().legs());
        let builder = self.settings.name.clone();
        let block = self.chain.seal(end, &builder, cover);
        self.outbox.push(Note::Proposal { proposal: block.proposal(), builder, cover });
    }

    fn choose_end(&mut self, now_ms: u64) -> Result<Position, WaitingFor> {
        let draft = self.chain.draft();
        let full_end = draft.is_full().then(|| draft.end());
        let reached = self.chain.cut_ends().take_while(|end| *end <= draft.end());
        let mut ends: Vec<_> = reached.chain(full_end).collect();
        ends.drain(..ends.partition_point(|end| !draft.has_work_before(*end)));
        if self.conduct == Conduct::Compete && full_end.is_none() {
            // Each rival spans its own number of cuts.
            ends = Vec::from_iter(ends.get(self.turn.place() + 1).copied());
        }
        if ends.is_empty() {
            return Err(WaitingFor::Transactions);
        }

        // When provers are short, blocks grow and the queue does not.
        self.check_branch_is_started(now_ms)?;
        if !self.provers.has_free(now_ms) {
            return Err(WaitingFor::FreeProver);
        }
        let task = Task::SealChildOf(self.chain.tip().header.hash());
        if self.is_replaying() || !self.turn.is_due(task) {
            return Err(WaitingFor::Execution);
        }

        let unheld = self.holds.secure(now_ms, self.chain.draft().legs(), false);
        let is_held = |end: &&Position| unheld.is_none_or(|legs| legs.position >= **end);
        let end = *ends.iter().rfind(is_held).ok_or(WaitingFor::Holds)?;

        // Part of a backlog may go ahead only on a prover that the coming cuts will not need.
        let is_latest = Some(end) == full_end || Some(end) == self.chain.cut_ends().next_back();
        let may_go_ahead = self.conduct == Conduct::Compete || self.provers.can_spare_one(now_ms);
        if is_latest || may_go_ahead { Ok(end) } else { Err(WaitingFor::Execution) }
    }

    /// Whether so much of the log is unread that it probably holds a proposal for this cut already.
    fn is_replaying(&self) -> bool {
        const UNREAD_RECORDS: u64 = 10_000;
        self.log_target.0 > self.chain.log_end().0 + UNREAD_RECORDS
    }

    fn check_branch_is_started(&self, now_ms: u64) -> Result<(), WaitingFor> {
        if self.chain.branch().len() >= MAX_DEPTH {
            return Err(WaitingFor::Commit);
        }
        for block in self.chain.branch() {
            let hash = block.header.hash();
            let fork = self.chain.fork(hash).expect("the branch is part of the tree");
            if fork.proof.is_none() && !self.provers.is_proving(hash) {
                return Err(WaitingFor::FreeProver);
            }
            if !self.holds.is_covered(now_ms, fork, true) {
                return Err(WaitingFor::Holds);
            }
        }
        Ok(())
    }
}
