//! Moving the head, and crossing from protocol version 1.

use std::sync::Arc;

use kestrel_protocol::{Fork, Proposal};
use kestrel_state::free_later;

use super::{Chain, Diverged, Event};
use crate::{Block, derive_with};

impl Chain {
    /// Whether the head is the last block of protocol version 1, so that nothing goes on until
    /// [`Chain::upgrade`] is called.
    pub fn upgrade_due(&self) -> bool {
        let is_last = self.ledger.first_v2_block == Some(self.head.header.number + 1);
        is_last && self.head.needs_upgrade()
    }

    /// Replaces the head with what [`Upgrade`](crate::Upgrade) made of it.
    pub fn upgrade(&mut self, head: Arc<Block>) {
        assert_eq!(head.hash(), self.head.hash(), "an upgrade starts from the head");
        self.head = head;
        self.restart_pending();
    }

    pub(super) fn commit_is_ready(&self) -> bool {
        self.commits.front().is_some_and(|commit| {
            let needs_upgrade = commit.manifest.has(Fork::HoldList) && self.head.needs_upgrade();
            commit.manifest.end() <= self.log_end() && !needs_upgrade
        })
    }

    /// Whether the pending block is on its way to being the next commit. A node that is only a
    /// little behind then finishes it, instead of starting again from the manifest.
    pub(super) fn is_executing_next_commit(&self) -> bool {
        let is_listed = |commit: &Proposal| {
            commit.manifest.has(Fork::HoldList) && self.list.has(commit.manifest.holds())
        };
        self.branch.is_empty() && !self.is_waiting && self.commits.front().is_some_and(is_listed)
    }

    pub(super) fn finalize_next_commit(&mut self) -> Result<(), Diverged> {
        let commit = self.commits.pop_front().expect("a commit is ready");
        if self.branch.is_empty() {
            self.finish_seal();
        }
        let old_head = self.head.clone();
        if self.branch.first().is_some_and(|first| first.hash() == commit.header.hash()) {
            self.head = self.branch.remove(0).block;
        } else {
            self.head = self.derive(&commit)?;
            self.restart_pending();
        }
        let end = self.head.manifest.end();
        free_later((old_head, self.window.forget_before(end)));
        self.list.forget_before(self.head.holds());
        self.logged_proofs.retain(|(position, ..)| *position >= end);
        self.refusals.settle_before(end, &mut self.events);
        self.note_voids_of_head();
        tracing::debug!(target: "kestrel::blocks", number = self.head.header.number, "final");
        self.events.push(Event::Finalized(self.head.clone()));
        self.is_waiting = false;
        Ok(())
    }

    /// Derives a committed block that was not sealed here, in place of those that were.
    fn derive(&mut self, commit: &Proposal) -> Result<Arc<Block>, Diverged> {
        let number = commit.header.number;
        let steps = self.window.steps_from(self.head.manifest.end());
        let block = derive_with(self.options.executor, self.head.clone(), steps, commit)
            .map_err(|cause| Diverged { number, cause })?;
        let block = Arc::new(block);
        self.drop_blocks_from(0);
        for position in commit.manifest.v2().iter().flat_map(|manifest| &manifest.voids) {
            self.void(*position);
        }
        self.refusals.adopt(&block, &mut self.events);
        self.events.push(Event::Proposed(block.clone()));
        Ok(block)
    }

    pub(super) fn note_voids_of_head(&mut self) {
        if self.head.manifest.v2().is_some_and(|manifest| !manifest.voids.is_empty()) {
            self.last_void_block = Some(self.head.header.number);
        }
    }
}
