//! The steps that a replica may take next, under Raft with openraft's totally ordered ballots.
//!
//! A vote request can arrive at any time while its candidate stands. An append can arrive at any
//! time at all, also after its leader has died, and any number of times. A leader learns of a higher
//! ballot only by answering it, so it may stay stale for ever.

use super::{
    setup::{Disks, Group, Model, Weakening::*},
    world::*,
};
use crate::rejoin::{BootId, is_new_ballot, rejoins};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Stand(u8),
    Grant(u8),
    /// The leader appends an entry, which leaves its log in this membership.
    Append(Config),
    /// Stores and acknowledges that ballot's log, as far as this entry.
    Accept(u8, Id),
    /// Drops a last entry which that ballot's log does not have.
    Truncate(u8),
    Rejoin,
    /// The process starts again, on the disk that it had.
    Restart,
    /// So does the machine, which loses the mark.
    Reboot,
    /// The process syncs a vote or an entry, and is killed before it has marked it and answered.
    KilledAfterSync(u8, Option<Id>),
    /// The process starts again on another disk. The mark stays.
    Swap(Disk),
    ChangeHost,
    /// The change of membership is reported done.
    Done,
}

impl Model {
    /// The limit on bad disks is checked only when a step is taken.
    pub fn choices(&self, world: &World, i: usize, offer: &mut impl FnMut(Step)) {
        let me = &world.replicas[i];
        for b in me.disk.ballot.max(1)..=self.bounds.ballots {
            self.in_election(world, i, b, offer);
            self.in_replication(world, i, b, offer);
        }
        if me.has_to_rejoin() && self.rejoins_on(world, me).is_some() {
            offer(Step::Rejoin);
        }
        if !world.done && me.in_new && self.may_report_done(world) {
            offer(Step::Done);
        }
        self.faults(world, me, offer);
    }

    fn may_be_killed_before_marking(&self, me: &Replica) -> bool {
        self.bounds.restarts && me.mark.is_some()
    }

    fn in_election(&self, world: &World, i: usize, b: u8, offer: &mut impl FnMut(Step)) {
        let (me, owner) = (&world.replicas[i], world.owner(b));
        let is_voter = me.in_old || world.config(me.disk.last) != Config::Old;
        if b > me.disk.ballot && owner.is_none_or(|owner| owner == i) && is_voter {
            offer(Step::Stand(b));
        }
        // openraft itself grants a ballot again, unless the replica has followed it.
        let is_grantable = (self.has(GrantTwice) || is_new_ballot(&me.disk.ballot, &b))
            && ballot_of(me.disk.last) < b;
        let is_up_to_date = |owner: usize| world.replicas[owner].disk.last >= me.disk.last;
        if world.ballot(b).role == Role::Candidate
            && is_grantable
            && owner.is_some_and(|owner| owner != i && is_up_to_date(owner))
        {
            offer(Step::Grant(b));
            if self.may_be_killed_before_marking(me) {
                offer(Step::KilledAfterSync(b, None));
            }
        }
    }

    fn in_replication(&self, world: &World, i: usize, b: u8, offer: &mut impl FnMut(Step)) {
        let (me, ballot, is_own) = (&world.replicas[i], world.ballot(b), world.owner(b) == Some(i));
        let leads = is_own && ballot.role == Role::Leader;
        if ballot.appended > 0 && (!is_own || leads || b > me.disk.ballot) {
            for entry in world.walk(world.tip(b)) {
                offer(Step::Accept(b, entry));
                if world.contains(me.disk.last, entry) {
                    break;
                }
                if self.may_be_killed_before_marking(me) {
                    offer(Step::KilledAfterSync(b, Some(entry)));
                }
            }
            if !world.contains(world.tip(b), me.disk.last) {
                offer(Step::Truncate(b));
            }
        }
        let appended: u8 = world.ballots.iter().map(|ballot| ballot.appended).sum();
        if leads && appended < self.bounds.entries && ballot.appended < MAX_ENTRIES_PER_BALLOT {
            let config = world.config(world.tip(b));
            offer(Step::Append(config));
            let may_change = !matches!(self.bounds.group, Group::Fixed(_))
                && world.config(world.committed_by(b)) == config;
            match config {
                Config::Old if may_change => offer(Step::Append(Config::Joint)),
                Config::Joint if may_change => offer(Step::Append(Config::New)),
                _ => {}
            }
        }
    }

    fn faults(&self, world: &World, me: &Replica, offer: &mut impl FnMut(Step)) {
        if self.bounds.restarts {
            offer(Step::Reboot);
            if me.mark.is_some() {
                offer(Step::Restart);
            }
        }
        if self.bounds.two_hosts {
            offer(Step::ChangeHost);
        }
        let mut with_votes = |last: Id, highest: u8| {
            let was_cast = |ballot: &u8| *ballot == 0 || world.owner(*ballot).is_some();
            let votes = (ballot_of(last)..=highest).filter(was_cast);
            votes.for_each(|ballot| offer(Step::Swap(Disk { ballot, last })));
        };
        match self.bounds.disks {
            Disks::LeftBehind => {}
            Disks::Empty => with_votes(HISTORY, 0),
            Disks::Older => world.walk(me.disk.last).for_each(|e| with_votes(e, me.disk.ballot)),
            Disks::Any => {
                let written = |b| (1..=world.ballot(b).appended).map(move |n| id(b, n));
                let logs = (1..=self.bounds.ballots).flat_map(written).chain([HISTORY]);
                logs.for_each(|last| with_votes(last, self.bounds.ballots));
            }
        }
    }

    /// The last entry on which it may rejoin.
    pub fn rejoins_on(&self, world: &World, me: &Replica) -> Option<Id> {
        // It hears of a commit only from a leader that it has followed.
        let committed = world.committed_by(me.disk.ballot);
        if self.has(RejoinWhenCaughtUp) {
            let is_led = me.disk.ballot > 0 && world.ballot(me.disk.ballot).role == Role::Leader;
            return (is_led && world.contains(me.disk.last, committed)).then_some(committed);
        }
        // This process is boot 1, and every earlier one is boot 0.
        let carried = |entry: Id| [BootId((me.fresh >> entry & 1).into())];
        let applies =
            |entry: &Id| self.has(RejoinBeforeCommit) || world.contains(committed, *entry);
        world.walk(me.disk.last).filter(applies).find(|entry| rejoins(BootId(1), &carried(*entry)))
    }

    fn may_report_done(&self, world: &World) -> bool {
        let waits = self.bounds.group.grows() && !self.has(GrowthDoneAtCommit);
        world.config(world.committed()) == Config::New
            && (!waits || world.members().iter().all(|r| r.knows_growth || !r.in_old))
    }
}
