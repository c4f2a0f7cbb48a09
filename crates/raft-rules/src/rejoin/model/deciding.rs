//! Answers, the elections and commits that they decide, and the promises that must then hold.
//!
//! An answer counts for as long as the process that asked keeps its role, whatever becomes of the
//! sender. A candidate wins, and a leader commits, as soon as enough answers have been sent, since
//! deciding later would only take choices away.
//!
//! The roll call is no step of its own. "Same process, same vote" never becomes true again once it
//! is false, so an unproven answer is dropped as soon as its sender could not confirm it. Of a
//! vouched answer only the ballot is asked, which lets more through than the rule does. So does
//! counting a replica that vouches by its mark as one that has rejoined, unless its disk is bad.

use super::{
    setup::{Model, Weakening::*},
    world::*,
};
use crate::rejoin::{BootId, Count, Presence, Quorum};

/// What a replica has done since it answered.
#[derive(Clone, Copy)]
pub enum Since {
    Restarted,
    Voted(u8),
    /// It has taken an append under this ballot, which sets its vote's `committed` flag.
    Followed(u8),
}

impl Model {
    fn calls_roll(&self, role: Role) -> bool {
        match self.weakening {
            Some(NoRollCall | FourOfFive) => false,
            Some(RollCallOnlyForCommits) => role == Role::Leader,
            _ => true,
        }
    }

    /// Drops the unproven and marked answers of replica `i` that it could no longer confirm.
    pub fn drop_unconfirmed(&self, world: &mut World, i: usize, since: Since) {
        for b in 1..=self.bounds.ballots {
            let role = world.ballot(b).role;
            let (boot, vote) = (BootId(0), (b, role == Role::Leader));
            let now = match since {
                Since::Restarted => Presence { boot: BootId(1), vote },
                _ if self.has(RollCallWithoutVote) => continue,
                // Such an answer may yet count as vouched, and then no roll call checks it.
                Since::Voted(_) if self.has(VouchAfterAnswering) => continue,
                Since::Voted(ballot) if ballot != b => Presence { boot, vote: (ballot, vote.1) },
                Since::Followed(ballot) if ballot == b && !self.has(RollCallWithoutFlag) => {
                    Presence { boot, vote: (b, true) }
                }
                _ => continue,
            };
            if self.calls_roll(role) && !now.confirms(boot, &vote) {
                world.replicas[i].unproven[slot(b)] = 0;
                world.replicas[i].marked[slot(b)] = 0;
            }
        }
    }

    /// Replica `i` grants ballot `b`, or acknowledges its leader's nth entry.
    pub fn answer(&self, world: &mut World, i: usize, b: u8, n: u8) {
        if world.ballot(b).role == Role::Leader && n <= world.ballot(b).committed {
            return;
        }
        let vouches = world.replicas[i].vouches && self.is_mark_current(world, i, b);
        let me = &mut world.replicas[i];
        let sent = match vouches {
            false => &mut me.unproven,
            true if me.bad && !self.has(NoRollCallOfMarked) => &mut me.marked,
            true => &mut me.vouched,
        };
        sent[slot(b)] = n.max(sent[slot(b)]);
        for weaker in [&mut me.unproven[slot(b)], &mut me.marked[slot(b)]] {
            *weaker = if *weaker <= me.vouched[slot(b)] { 0 } else { *weaker };
        }
        self.decide(world, b);
    }

    /// Whether the log of ballot `b`'s owner names no later incarnation than replica `i`'s mark.
    fn is_mark_current(&self, world: &World, i: usize, b: u8) -> bool {
        let log = match world.ballot(b).role {
            Role::Leader => world.tip(b),
            _ => world.replicas[world.owner(b).expect("the ballot was cast")].disk.last,
        };
        let later = world.replicas[i].superseded_by[0];
        later == 0 || !world.contains(log, later) || self.has(MarkOfAnyIncarnation)
    }

    /// The answers of at least `n` to ballot `b`: all of them, and those that pass a roll call.
    fn count(&self, world: &World, is_voter: fn(&Replica) -> bool, b: u8, n: u8) -> [Count; 2] {
        let checks_vote = self.calls_roll(world.ballot(b).role) && !self.has(RollCallWithoutVote);
        let mut counts = [Count::default(); 2];
        for voter in world.members().iter().filter(|replica| is_voter(replica)) {
            let vouched = voter.vouched[slot(b)] >= n;
            let is_asked = checks_vote && !(vouched && self.has(RollCallOnlyOfUnproven));
            let vouches = vouched || voter.marked[slot(b)] >= n;
            let answered = vouches || voter.unproven[slot(b)] >= n;
            let confirms = !is_asked || voter.disk.ballot == b;
            for (count, counts) in counts.iter_mut().zip([true, confirms]) {
                count.voters += 1;
                count.rejoined += usize::from(counts && vouched);
                count.vouching += usize::from(counts && vouches);
                count.answers += usize::from(counts && answered);
            }
        }
        counts
    }

    fn is_quorum(&self, world: &World, config: Config, b: u8, n: u8) -> bool {
        let holds = |is_voter| {
            let [unasked, count] = self.count(world, is_voter, b, n);
            !unasked.quorum().is_none_or(Quorum::needs_roll_call)
                || count.quorum().is_some()
                || match (self.weakening, world.ballot(b).role) {
                    (Some(ElectByAnyMajority), Role::Candidate)
                    | (Some(CommitByAnyMajority), Role::Leader) => count.answers > count.voters / 2,
                    (Some(FourOfFive), _) | (Some(CommitByFourOfFive), Role::Leader) => {
                        count.answers >= 4
                    }
                    _ => false,
                }
        };
        (config == Config::New || holds(|r| r.in_old))
            && (config == Config::Old || holds(|r| r.in_new))
    }

    /// Lets ballot `b` win or commit, and checks the promises.
    pub fn decide(&self, world: &mut World, b: u8) {
        match world.ballot(b).role {
            Role::Idle => return,
            Role::Candidate => self.elect(world, b),
            Role::Leader => self.commit(world, b),
        }
        let lacks = |b| world.ballot(b).won && !world.contains(world.tip(b), world.committed_by(b));
        if self.bounds.strict && (1..=self.bounds.ballots).any(lacks) {
            world.loss = world.loss.or(Some(Loss::LeaderLacksCommitted));
        }
    }

    fn elect(&self, world: &mut World, b: u8) {
        let base = world.replicas[world.owner(b).expect("a candidate owns its ballot")].disk.last;
        if !self.is_quorum(world, world.config(base), b, 1) {
            return;
        }
        let ballot = &mut world.ballots[slot(b)];
        if !ballot.won {
            *ballot = Ballot { role: Role::Leader, won: true, base, ..*ballot };
            forget_answers(world, b, MAX_ENTRIES_PER_BALLOT);
        } else if self.bounds.ballot_reuse {
            world.loss = Some(Loss::BallotLedTwice);
        }
    }

    fn commit(&self, world: &mut World, b: u8) {
        let (ballot, config) = (world.ballot(b), world.config(world.tip(b)));
        let mut open = (ballot.committed + 1..=ballot.appended).rev();
        let Some(n) = open.find(|n| self.is_quorum(world, config, b, *n)) else { return };
        let (earlier, entry) = (world.committed(), id(b, n));
        if !world.contains(entry, earlier) && !world.contains(earlier, entry) {
            world.loss = Some(Loss::Overwritten);
        }
        world.ballots[slot(b)].committed = n;
        forget_answers(world, b, n);
    }
}

/// Replica `i` stops being a candidate or leader, and the answers to it are lost.
pub fn resign(world: &mut World, i: usize) {
    for b in 1..=MAX_BALLOTS as u8 {
        if world.replicas[i].owns & 1 << slot(b) != 0 && world.ballot(b).role != Role::Idle {
            world.ballots[slot(b)].role = Role::Idle;
            forget_answers(world, b, MAX_ENTRIES_PER_BALLOT);
        }
    }
}

/// Drops the answers to `b` that can decide nothing more.
fn forget_answers(world: &mut World, b: u8, up_to: u8) {
    for replica in &mut world.replicas {
        for answers in [&mut replica.vouched, &mut replica.marked, &mut replica.unproven] {
            let answer = &mut answers[slot(b)];
            *answer = if *answer <= up_to { 0 } else { *answer };
        }
    }
}
