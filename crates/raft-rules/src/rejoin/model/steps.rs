//! What each step does to the disks, the marks and the answers in flight.

use super::{
    choices::Step,
    deciding::{Since, resign},
    setup::{Model, Weakening::*},
    world::*,
};

impl Model {
    /// Has replica `i` take a step that was offered. False if that makes too many disks bad.
    pub fn take(&self, world: &mut World, i: usize, step: Step) -> bool {
        let before = world.replicas[i];
        match step {
            Step::Stand(b) | Step::Grant(b) => {
                self.sync(world, i, b, None);
                if step == Step::Stand(b) {
                    world.replicas[i].owns |= 1 << slot(b);
                    world.ballots[slot(b)].role = Role::Candidate;
                }
                self.answer(world, i, b, 1);
            }
            Step::Append(config) => self.append(world, i, config),
            Step::Accept(b, entry) => self.accept(world, i, b, entry),
            Step::Truncate(b) => {
                self.sync(world, i, b, None);
                let last = if self.has(MarkCutBackForCopy) {
                    HISTORY
                } else {
                    world.parent(before.disk.last)
                };
                self.cut_back_mark(&mut world.replicas[i], last);
                world.replicas[i].disk.last = last;
            }
            Step::Rejoin => self.rejoin(world, i),
            Step::Restart => self.restart(world, i),
            Step::Reboot => {
                world.replicas[i].mark = None;
                self.restart(world, i);
            }
            Step::KilledAfterSync(b, entry) if self.has(MarkAfterAnswering) => {
                // The answer is out, and the disk is then put back to match the mark.
                self.take(world, i, entry.map_or(Step::Grant(b), |entry| Step::Accept(b, entry)));
                world.replicas[i].mark = before.mark;
                return self.swap(world, i, before.disk);
            }
            Step::KilledAfterSync(b, entry) => {
                self.sync(world, i, b, entry);
                world.replicas[i].mark = before.mark;
                self.restart(world, i);
            }
            Step::Swap(disk) => return self.swap(world, i, disk),
            Step::ChangeHost => {
                let me = &mut world.replicas[i];
                std::mem::swap(&mut me.mark, &mut me.mark_on_other_host);
                me.superseded_by.reverse();
                // The host that it returns to still has the disk that goes with its mark.
                match me.mark {
                    Some(disk) => return self.swap(world, i, disk),
                    None => self.restart(world, i),
                }
            }
            Step::Done => self.finish_change(world),
        }
        true
    }

    fn append(&self, world: &mut World, i: usize, config: Config) {
        let b = world.replicas[i].disk.ballot;
        let ballot = &mut world.ballots[slot(b)];
        ballot.configs[usize::from(ballot.appended)] = config;
        ballot.appended += 1;
        let entry = world.tip(b);
        for replica in world.members_mut().iter_mut().filter(|r| r.has_to_rejoin() && !r.retired) {
            replica.fresh |= 1 << entry;
        }
        match self.bounds.late_sync {
            true => self.decide(world, b),
            false => self.accept(world, i, b, entry),
        }
    }

    fn accept(&self, world: &mut World, i: usize, b: u8, entry: Id) {
        self.sync(world, i, b, Some(entry));
        match world.ballot(b).role {
            Role::Idle => {}
            // This is a delayed append, from when the candidate led the same ballot before.
            Role::Candidate => self.drop_unconfirmed(world, i, Since::Followed(b)),
            Role::Leader => {
                let grows =
                    self.bounds.group.grows() && !world.done && world.config(entry) == Config::New;
                let me = &mut world.replicas[i];
                me.knows_growth |= grows && me.in_old && me.vouches;
                if ballot_of(entry) == b {
                    self.answer(world, i, b, entry % 4);
                }
            }
        }
    }

    fn rejoin(&self, world: &mut World, i: usize) {
        let entry = self.rejoins_on(world, &world.replicas[i]).expect("the step was offered");
        let me = &mut world.replicas[i];
        let is_new_incarnation = !me.vouches || me.superseded_by[0] != 0;
        if is_new_incarnation && me.mark_on_other_host.is_some() && me.superseded_by[1] == 0 {
            me.superseded_by[1] = entry;
        }
        me.superseded_by[0] = 0;
        (me.vouches, me.bad, me.fresh) = (true, false, 0);
        self.write_mark(me);
        let Replica { marked, unproven, disk, .. } = *me;
        for b in 1..=self.bounds.ballots {
            // A candidate or leader counts its own answer as it would give it now.
            let is_own = b == disk.ballot && world.owner(b) == Some(i);
            let reach = unproven[slot(b)].max(marked[slot(b)]);
            if (is_own || self.has(VouchAfterAnswering)) && reach > 0 {
                self.answer(world, i, b, reach);
            }
        }
    }

    fn swap(&self, world: &mut World, i: usize, disk: Disk) -> bool {
        let was = std::mem::replace(&mut world.replicas[i].disk, disk);
        self.restart(world, i);
        // A disk that is no older than the last and passes the mark is not a bad one.
        let me = &mut world.replicas[i];
        me.bad |= !(me.vouches && disk.ballot >= was.ballot && disk.last >= was.last);
        let has_few_bad = |is_voter: fn(&Replica) -> bool| {
            let voters = || world.members().iter().filter(|replica| is_voter(replica));
            voters().filter(|replica| replica.bad).count() <= voters().count() / 2
        };
        has_few_bad(|r| r.in_new) && (world.done || has_few_bad(|r| r.in_old))
    }

    fn finish_change(&self, world: &mut World) {
        world.done = true;
        for i in 0..world.members().len() {
            world.replicas[i].knows_growth = false;
            if !world.replicas[i].in_new && !self.has(RemovedReplicaRuns) {
                self.take(world, i, Step::Reboot);
                world.replicas[i].retired = true;
            }
        }
    }

    /// Syncs a vote for `b`, and that ballot's log as far as `entry`, and then writes the mark.
    fn sync(&self, world: &mut World, i: usize, b: u8, entry: Option<Id>) {
        let before = world.replicas[i].disk;
        if b != before.ballot {
            resign(world, i);
            self.drop_unconfirmed(world, i, Since::Voted(b));
        }
        let last = entry.filter(|e| !world.contains(before.last, *e)).unwrap_or(before.last);
        let kept = world.walk(before.last).find(|entry| world.contains(last, *entry));
        let me = &mut world.replicas[i];
        if let Some(kept) = kept.filter(|kept| *kept != before.last) {
            self.cut_back_mark(me, kept);
        }
        me.disk = Disk { ballot: b, last };
        // An answer that needs no write to the disk leaves the mark alone.
        if me.disk != before {
            self.write_mark(me);
        }
    }

    fn cut_back_mark(&self, me: &mut Replica, last: Id) {
        if me.vouches {
            me.mark = me.mark.map(|mark| mark.cut_back_to(last));
        }
    }

    fn write_mark(&self, me: &mut Replica) {
        let keeps_up = me.vouches
            || self.has(MarkWhileUnproven)
            || (self.has(MarkNotVoided) && me.mark.is_some());
        if self.bounds.marks && keeps_up {
            let raised = me.mark.filter(|_| me.vouches).map(|mark| mark.raised_to(me.disk));
            me.mark = raised.or(Some(me.disk));
        }
    }

    fn restart(&self, world: &mut World, i: usize) {
        let Disk { ballot: b, last } = world.replicas[i].disk;
        resign(world, i);
        let led = b > 0 && world.owner(b) == Some(i) && world.ballot(b).won;
        if self.has(ResumeLeading) && led && ballot_of(last) == b && last < world.tip(b) {
            world.loss = Some(Loss::BallotLedTwice);
        }
        self.drop_unconfirmed(world, i, Since::Restarted);
        let me = &mut world.replicas[i];
        me.fresh = 0;
        me.vouches = me.mark.is_some_and(|mark| match self.weakening {
            Some(MarkWithoutVote) => last >= mark.last,
            Some(MarkWithoutEntry) => b >= mark.ballot,
            _ => me.disk.covers(&mark),
        });
        // A replica whose disk fails the mark may take the mark's vote. `Disks::Any` covers that.
        if !me.vouches && !self.has(MarkNotVoided) {
            (me.mark, me.superseded_by[0]) = (None, 0);
        } else if me.vouches && !self.has(MarkNotRewritten) {
            self.write_mark(me);
        }
    }
}
