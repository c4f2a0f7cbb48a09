//! Creates the allocations that a workload starts with, through the banks' own API.

use std::time::Duration;

use anyhow::ensure;
use strum::VariantArray;

use super::{Player, allocations::Stage};
use crate::{
    history::{Allocation, AllocationId, EditAnswer, Payment, Time},
    workload::{BadLeg, EditKind, Workload},
};

/// The allocations for each kind of [`BadLeg`].
pub type BadAllocations = [Vec<AllocationId>; BadLeg::VARIANTS.len()];

const BAD_ALLOCATIONS_PER_KIND: usize = 8;
/// The life of an allocation that is made to expire, beyond what its creation may take.
const SHORT_LIFE: Duration = Duration::from_millis(500);
const MAX_UNANSWERED: usize = 8192;
/// Set-up fails when Harrowgate answers nothing for this long.
const TIMEOUT: Duration = Duration::from_secs(60);
/// Lifetimes count from time 0, which must therefore be fixed first. This is the pace assumed.
const ALLOCATIONS_PER_S: u32 = 10_000;

impl Player {
    /// Returns time 0.
    pub fn set_up(&mut self, workload: &Workload) -> anyhow::Result<Time> {
        if workload.needs_unknown_token() {
            self.deploy_unknown_token(workload.floor())?;
        }
        let expired_by = self.make_bad_allocations()?;
        let population = &workload.population;
        let allowed = Duration::from_secs(1) * population.allocations / ALLOCATIONS_PER_S;
        let planned_zero = self.clock.now() + allowed + Duration::from_secs(1);

        let first = self.history.allocations.len() as AllocationId;
        for _ in 0..population.allocations {
            self.make_room()?;
            self.banks.create(&mut self.history, None, self.clock.now(), planned_zero);
        }
        self.answers_down_to(0)?;
        for allocation in first..first + population.allocations {
            self.make_room()?;
            if self.banks.allocations.get(allocation).stage == Stage::Offered {
                self.edit(EditKind::Accept, allocation);
            }
        }
        self.answers_down_to(0)?;
        let refused = self.history.edits.iter().filter(|edit| !edit.was_taken());
        let refused = refused.filter(|edit| edit.allocation >= first).count();
        ensure!(refused == 0, "Harrowgate refused {refused} edits: {:?}", self.history.notes);

        let ready = self.clock.now().max(expired_by);
        let are_read = self.read_statements_to(ready)?;
        ensure!(are_read, "the banks' statements cannot be read: {:?}", self.history.notes);

        let now = self.clock.now() + Duration::from_millis(10);
        if *population.lifetime.start()
            > workload.duration() + workload.drain + (now - planned_zero)
        {
            // None will expire during the run, so there is no reason to wait.
            return Ok(now);
        }
        if now > planned_zero {
            let late_ms = (now - planned_zero).as_millis() as u64;
            self.history.note("ms by which slow set-up shortened the first lifetimes", late_ms);
        }
        Ok(now.max(planned_zero))
    }

    fn deploy_unknown_token(&mut self, floor: Duration) -> anyhow::Result<()> {
        let now = self.clock.now();
        self.history.setting.unknown_token = self.history.wallets[0].create(self.history.nonces[0]);
        self.wallets.pay(&mut self.history, (0, Payment::Deployment), (now, now), false);
        self.wait(now + floor + TIMEOUT, |this| this.wallets.counts.open == 0)?;
        let mut included = self.history.blocks.iter().flat_map(|block| block.ours());
        let is_deployed = included.any(|(_, inclusion)| !inclusion.reverted);
        let (fates, notes) = (self.history.fates(), &self.history.notes);
        ensure!(is_deployed, "the unknown token could not be deployed: {fates:?}, {notes:?}");
        Ok(())
    }

    /// Returns when the last of them is surely bad.
    fn make_bad_allocations(&mut self) -> anyhow::Result<Time> {
        let mut life = SHORT_LIFE;
        for &why in BadLeg::VARIANTS {
            while !self.make_bad(why, life)? {
                // A slow Harrowgate sees a short life as already over.
                life *= 2;
                let notes = &self.history.notes;
                ensure!(life < TIMEOUT, "Harrowgate refuses to create allocations: {notes:?}");
            }
        }
        self.history.notes.retain(|note, _| !note.starts_with("an edit was refused"));
        Ok(self.clock.now() + life + SHORT_LIFE)
    }

    fn make_bad(&mut self, why: BadLeg, life: Duration) -> anyhow::Result<bool> {
        let (first_edit, now) = (self.history.edits.len(), self.clock.now());
        let expires = (why == BadLeg::Expired).then_some(now + life);
        // They are between the same two banks, so that one call of the payout contract fits each.
        let first = self.banks.enter(&mut self.history, None, None, expires);
        let Allocation { owner, recipient, .. } = self.history.allocations[first as usize];
        let mut made = vec![first];
        for _ in 1..BAD_ALLOCATIONS_PER_KIND {
            let next = self.banks.enter(&mut self.history, Some(owner), None, expires);
            self.history.allocations[next as usize].recipient = recipient;
            made.push(next);
        }
        let steps: &[_] = match why {
            BadLeg::Missing => &[],
            BadLeg::Unaccepted => &[EditKind::Create],
            BadLeg::Expired | BadLeg::Overdrawn => &[EditKind::Create, EditKind::Accept],
            BadLeg::Revoked => &[EditKind::Create, EditKind::Accept, EditKind::Revoke],
        };
        for &kind in steps {
            made.iter().for_each(|&allocation| self.edit(kind, allocation));
            self.answers_down_to(0)?;
        }
        self.bad[why as usize] = made;
        let edits = &self.history.edits[first_edit..];
        Ok(edits.iter().all(|edit| matches!(edit.answer, Some((_, EditAnswer::Applied(_))))))
    }

    fn edit(&mut self, kind: EditKind, allocation: AllocationId) {
        let units = u32::from(kind == EditKind::Create);
        self.banks.send(&mut self.history, kind, allocation, units, self.clock.now());
    }

    /// Lets edits out in waves. If each answer let one out, then among many banks each edit would
    /// have a request and a connection of its own.
    fn make_room(&mut self) -> anyhow::Result<()> {
        if self.banks.unanswered < MAX_UNANSWERED {
            return Ok(());
        }
        self.answers_down_to(MAX_UNANSWERED / 4)
    }

    fn answers_down_to(&mut self, most: usize) -> anyhow::Result<()> {
        let done = self.wait(self.clock.now() + TIMEOUT, |this| this.banks.unanswered <= most)?;
        ensure!(done, "Harrowgate answered no edit for {TIMEOUT:?}: {:?}", self.history.notes);
        Ok(())
    }
}
