//! The table of provers' jobs: the one place that decides who proves which block.
//!
//! It is a deterministic state machine in the memory of the log's leader. Builders and provers repeat
//! all that it needs in each heartbeat, so a new leader starts with an empty table, and no job waits
//! for a write. `schedule` has the rules, and `serve` the sockets.

mod builders;
mod proofs;
mod provers;
mod schedule;
mod serve;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use kestrel_net::CallError;
use kestrel_protocol::jobs::{Assign, HEARTBEAT_MS, MAX_BLOCKS, PostBlocks, Posted, Renew};

use builders::Post;
use proofs::RecentProofs;
pub use provers::Place;
use provers::Prover;
use schedule::{Choice, Schedule};
pub(crate) use serve::serve;

/// A builder or a prover that has been silent for this long is forgotten.
const FORGOTTEN_MS: u64 = 60_000;
/// Renewals that bring no news cause one look at the table in this time, however many provers there are.
const LOOK_MS: u64 = 20;

#[derive(Default)]
pub struct JobTable {
    /// The caller's time at the last call.
    called_ms: Option<u64>,
    /// The table's age. It leaves out any stall in which nobody was heard, so that the leader's own
    /// trouble ends no lease.
    now_ms: u64,
    /// When to look for work to assign.
    look_at_ms: u64,
    posts: BTreeMap<String, Post>,
    provers: BTreeMap<String, Prover>,
    proofs: RecentProofs,
    /// What the last job to finish took, or the most that any has been seen to take since.
    latest_proof_ms: u64,
    /// How many jobs it has assigned.
    turns: u64,
    /// For [`JobTable::assign`] to hand out.
    unsent: Vec<(String, Assign)>,
}

impl JobTable {
    /// `now_ms` is any clock that does not go back.
    pub fn post(&mut self, now_ms: u64, call: PostBlocks) -> Result<Posted, CallError> {
        check_size(call.wants.blocks.len().max(call.leased.len()))?;
        let (now_ms, name) = (self.pass_time(now_ms), call.builder.clone());
        let post = Post::after(self.posts.remove(&name), now_ms, call);
        for header in &post.wants.blocks {
            self.proofs.discard(header.hash(), &post.wants.distrusted);
        }
        self.posts.insert(name.clone(), post);
        self.look_at_ms = now_ms;
        Ok(Schedule::new(self).reply_to(&self.posts[&name]))
    }

    /// The reply has any job for this prover, even one that is given only now, since a renewal can come
    /// by way of another replica from a prover that the leader cannot call.
    pub fn renew(
        &mut self,
        now_ms: u64,
        place: Place,
        call: Renew,
    ) -> Result<Option<Assign>, CallError> {
        check_size(call.blocks.len().max(call.proofs.len()))?;
        let (now_ms, name) = (self.pass_time(now_ms), call.prover.clone());
        let prover = self.provers.entry(name.clone()).or_default();
        if !prover.is_live(now_ms) {
            self.look_at_ms = now_ms;
        }
        if prover.renew(now_ms, place, call) {
            self.proofs.add(&prover.report.prover, &prover.report.proofs);
            self.look_at_ms = now_ms;
            let finished_in_ms = prover.report.took_ms.filter(|_| !prover.report.proofs.is_empty());
            self.latest_proof_ms = finished_in_ms.unwrap_or(self.latest_proof_ms);
        }
        self.latest_proof_ms = self.latest_proof_ms.max(prover.report.worked_ms);
        self.look_for_work();
        Ok(self.provers[&name].unacknowledged().cloned())
    }

    /// What provers must now be told, by name. Call it after each post and each renewal.
    pub fn assign(&mut self) -> Vec<(String, Assign)> {
        self.look_for_work();
        std::mem::take(&mut self.unsent)
    }

    fn look_for_work(&mut self) {
        if self.now_ms < self.look_at_ms {
            return;
        }
        self.look_at_ms = self.now_ms + LOOK_MS;
        self.posts.retain(|_, post| self.now_ms < post.heard_ms + FORGOTTEN_MS);
        self.provers.retain(|_, prover| self.now_ms < prover.heard_ms + FORGOTTEN_MS);
        while let Some(choice) = Schedule::new(self).next() {
            let call = self.take(choice);
            self.unsent.push(call);
        }
    }

    fn take(&mut self, choice: Choice) -> (String, Assign) {
        let (name, work) = match choice {
            Choice::Stop { prover } => (prover, None),
            Choice::Start { prover, builder, job } => (prover, Some((builder, job))),
        };
        let builder = work.as_ref().map(|(builder, _)| builder.clone());
        let waited = Schedule::new(self).builders_that_wait();
        let call = self.provers.get_mut(&name).expect("it was chosen").assign(self.now_ms, work);
        if let Some(builder) = builder {
            self.turns += 1;
            self.posts.get_mut(&builder).expect("it was chosen").turn = self.turns;
            if waited.contains(&builder) {
                self.note_who_is_served();
            }
        }
        (name, call)
    }

    /// Honest builders want the same blocks, so one's job serves them all.
    fn note_who_is_served(&mut self) {
        let waiting = Schedule::new(self).builders_that_wait();
        let served = self.posts.iter_mut().filter(|(name, _)| !waiting.contains(name));
        served.for_each(|(_, post)| post.served_ms = Some(self.now_ms));
    }

    fn pass_time(&mut self, now_ms: u64) -> u64 {
        let passed_ms = now_ms.saturating_sub(self.called_ms.replace(now_ms).unwrap_or(now_ms));
        self.now_ms += passed_ms.min(HEARTBEAT_MS);
        self.now_ms
    }
}

fn check_size(blocks: usize) -> Result<(), CallError> {
    match blocks <= MAX_BLOCKS {
        true => Ok(()),
        false => Err(CallError::Invalid(format!("a call may name {MAX_BLOCKS} blocks at most"))),
    }
}
