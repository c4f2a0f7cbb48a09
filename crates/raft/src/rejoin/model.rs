//! An exhaustive search of small groups in which one disk forgets.
//!
//! A step is one request with its answer. An answer stays counted after its sender has forgotten
//! it, and a leader goes on leading until it hears of a higher ballot. Answers are stored with
//! their sender, so members differ only in their state and sorting them removes symmetry.

use std::{
    collections::{HashSet, VecDeque},
    hash::{BuildHasher, RandomState},
};

use super::{BootId, Grant, RecoveryState, is_elected, is_new_ballot, is_quorum};

const MAX_BALLOTS: usize = 3;

/// The rule as built, and the ways of weakening it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    RejoinAtCommitIndex,
    RejoinAtLeadersLastEntry,
    RejoinAfterHearingFromEveryone,
    RejoinWithoutBootId,
    CommitByPlainMajority,
    GrantABallotTwice,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    members: usize,
    ballots: u8,
    entries: usize,
    /// Restarts that keep the disk, beside the one that does not.
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    ballot: u8,
    /// It carries the boot IDs of this many starts, which also tells it from a namesake.
    boots: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Part {
    Follower,
    Candidate,
    Leader { commit: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// A ballot, and whether it is known to have won.
    vote: (u8, bool),
    log: Vec<Entry>,
    recovery: RecoveryState,
    part: Part,
    /// The ballots that are its own, as (term, node) pairs are.
    owns: [bool; MAX_BALLOTS + 1],
    /// What each ballot's owner has heard from it.
    grants: [Option<Grant>; MAX_BALLOTS + 1],
    acks: [Option<(usize, RecoveryState)>; MAX_BALLOTS + 1],
}

impl Member {
    fn ballot(&self) -> usize {
        self.vote.0.into()
    }

    fn last(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.ballot), self.log.len())
    }

    /// Its recovery state as others count it. Which boot ID it has makes no difference to them.
    fn claim(&self) -> RecoveryState {
        match self.recovery {
            RecoveryState::Recovering(_) => RecoveryState::Recovering(BootId(0)),
            RecoveryState::Rejoined => RecoveryState::Rejoined,
        }
    }

    fn grant(&mut self, ballot: u8) {
        let empty = self.log.is_empty() && self.recovery != RecoveryState::Rejoined;
        self.vote = (ballot, false);
        self.grants[self.ballot()] = Some(Grant { recovery: self.claim(), empty });
    }
}

#[derive(Clone, Debug, Hash)]
struct World {
    members: Vec<Member>,
    /// All that any leader has committed.
    committed: Vec<Entry>,
    boots: u8,
    forgot: bool,
    broken: bool,
}

struct Search {
    rule: Rule,
    bounds: Bounds,
}

impl Search {
    fn successors(&self, world: &World) -> Vec<World> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut World)| {
            let mut world = world.clone();
            change(&mut world);
            self.settle(&mut world);
            next.push(world);
        };
        for (i, member) in world.members.iter().enumerate() {
            if i > 0 && world.members[i - 1] == *member {
                continue;
            }
            self.campaigns(world, i, &mut step);
            self.answers(world, i, &mut step);
            self.restarts(world, i, &mut step);
            if matches!(member.part, Part::Leader { .. }) && member.log.len() < self.bounds.entries
            {
                step(&|world| append(world, i));
            }
            if member.recovery != RecoveryState::Rejoined {
                self.rejoins(world, i, &mut step);
            }
        }
        next
    }

    fn campaigns(&self, world: &World, i: usize, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        for ballot in world.members[i].vote.0 + 1..=self.bounds.ballots {
            let owner = world.members.iter().position(|member| member.owns[usize::from(ballot)]);
            if owner.is_none_or(|owner| owner == i) {
                step(&|world| {
                    let member = &mut world.members[i];
                    member.owns[usize::from(ballot)] = true;
                    member.part = Part::Candidate;
                    member.grant(ballot);
                });
            }
        }
    }

    /// Member `i` answers a candidate or a leader.
    fn answers(&self, world: &World, i: usize, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        let member = &world.members[i];
        for (j, asker) in world.members.iter().enumerate() {
            let ballot = asker.vote.0;
            let repeated = self.rule == Rule::GrantABallotTwice && member.vote == asker.vote;
            let new = i != j && (is_new_ballot(&member.vote.0, &ballot) || repeated);
            match asker.part {
                Part::Candidate if new && asker.last() >= member.last() => step(&|world| {
                    world.members[i].part = Part::Follower;
                    world.members[i].grant(ballot);
                }),
                Part::Leader { .. } if asker.vote >= member.vote => {
                    // A leader may send any prefix, but a shorter one than this changes nothing.
                    let shared = member.log.iter().zip(&asker.log).take_while(|(a, b)| a == b);
                    for length in shared.count().max(1)..=asker.log.len() {
                        step(&|world| accept(world, i, j, length));
                    }
                }
                _ => {}
            }
        }
    }

    fn restarts(&self, world: &World, i: usize, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        let restart = |world: &mut World| {
            world.boots += 1;
            world.members[i].recovery = RecoveryState::Recovering(BootId(world.boots.into()));
            world.members[i].part = Part::Follower;
        };
        if world.boots - u8::from(world.forgot) < self.bounds.restarts {
            step(&restart);
        }
        if world.forgot {
            return;
        }
        // An old disk has any prefix of the log, and any earlier vote that could go with it.
        let member = &world.members[i];
        for length in 0..=member.log.len() {
            let lowest = member.log[..length].last().map_or(0, |entry| entry.ballot);
            for ballot in lowest..=member.vote.0 {
                step(&|world| {
                    restart(world);
                    world.forgot = true;
                    world.members[i].log.truncate(length);
                    world.members[i].vote = (ballot, ballot == lowest);
                });
            }
        }
    }

    fn rejoins(&self, world: &World, i: usize, step: &mut impl FnMut(&dyn Fn(&mut World))) {
        let member = &world.members[i];
        let applied = member.log.iter().zip(&world.committed).take_while(|(a, b)| a == b);
        let boot_ids = |(entry, _): (&Entry, _)| (0..=entry.boots).map(|boot| BootId(boot.into()));
        let boot_ids: Vec<_> = applied.flat_map(boot_ids).collect();
        let leader = world.members.iter().find_map(|other| match other.part {
            Part::Leader { commit } if other.vote == member.vote => Some((&other.log, commit)),
            _ => None,
        });
        let early = match self.rule {
            Rule::RejoinAtCommitIndex => {
                leader.is_some_and(|(log, commit)| member.log.starts_with(&log[..commit]))
            }
            Rule::RejoinAtLeadersLastEntry => leader.is_some_and(|(log, _)| member.log == *log),
            Rule::RejoinWithoutBootId => !boot_ids.is_empty(),
            Rule::RejoinAfterHearingFromEveryone => {
                world.members.iter().all(|other| other.vote <= member.vote)
            }
            _ => false,
        };
        if early || member.recovery.after_applying(&boot_ids) == RecoveryState::Rejoined {
            step(&|world| world.members[i].recovery = RecoveryState::Rejoined);
        }
    }

    /// Lets candidates win and leaders commit, and drops answers that nobody counts any more.
    fn settle(&self, world: &mut World) {
        for i in 0..world.members.len() {
            let ballot = world.members[i].ballot();
            let grants = world.members.iter().filter_map(|member| member.grants[ballot]);
            if world.members[i].part == Part::Candidate
                && is_elected(self.bounds.members, true, grants)
            {
                world.members[i].part = Part::Leader { commit: 0 };
                world.members[i].vote.1 = true;
                append(world, i);
            }
            if let Part::Leader { .. } = world.members[i].part {
                self.commit(world, i);
            }
        }
        for ballot in 1..=MAX_BALLOTS {
            let active =
                |member: &&Member| member.ballot() == ballot && member.part != Part::Follower;
            let part = world.members.iter().find(active).map(|member| member.part);
            for member in &mut world.members {
                member.grants[ballot].take_if(|_| part != Some(Part::Candidate));
                member.acks[ballot].take_if(|_| !matches!(part, Some(Part::Leader { .. })));
            }
        }
        world.members.sort();
    }

    fn commit(&self, world: &mut World, i: usize) {
        let leader = &world.members[i];
        let acknowledged = |length: &usize| {
            let acks = world.members.iter().filter_map(|member| member.acks[leader.ballot()]);
            let acks = acks.filter(|(held, _)| held >= length).map(|(_, recovery)| recovery);
            let own = leader.log[length - 1].ballot == leader.vote.0;
            own && match self.rule {
                Rule::CommitByPlainMajority => acks.count() > self.bounds.members / 2,
                _ => is_quorum(self.bounds.members, acks),
            }
        };
        let Some(commit) = (1..=leader.log.len()).rev().find(acknowledged) else { return };
        let log = leader.log[..commit].to_vec();
        world.members[i].part = Part::Leader { commit };
        if log.starts_with(&world.committed) {
            world.committed = log;
        } else if !world.committed.starts_with(&log) {
            world.broken = true;
        }
    }

    /// The number of states if none is broken, or else the nearest broken one.
    fn run(&self) -> Result<usize, World> {
        let start = |recovery| {
            let (owns, grants, acks) = Default::default();
            let (vote, log, part) = ((0, true), Vec::new(), Part::Follower);
            let members =
                vec![Member { vote, log, recovery, part, owns, grants, acks }; self.bounds.members];
            World { members, committed: Vec::new(), boots: 0, forgot: false, broken: false }
        };
        let mut queue = VecDeque::from(
            [RecoveryState::Rejoined, RecoveryState::Recovering(BootId(0))].map(start),
        );
        let (fingerprint, mut seen) = (RandomState::new(), HashSet::new());
        while let Some(world) = queue.pop_front() {
            for next in self.successors(&world) {
                if next.broken {
                    return Err(next);
                }
                if seen.insert(fingerprint.hash_one(&next)) {
                    queue.push_back(next);
                }
            }
        }
        Ok(seen.len())
    }
}

fn append(world: &mut World, leader: usize) {
    let entry = Entry { ballot: world.members[leader].vote.0, boots: world.boots };
    world.members[leader].log.push(entry);
    accept(world, leader, leader, world.members[leader].log.len());
}

/// `follower` takes the first `length` of `leader`'s entries. Like Raft, it compares only their IDs.
fn accept(world: &mut World, follower: usize, leader: usize, length: usize) {
    let (vote, log) = (world.members[leader].vote, world.members[leader].log[..length].to_vec());
    let member = &mut world.members[follower];
    let namesakes = member.log.iter().zip(&log).any(|(a, b)| a.ballot == b.ballot && a != b);
    world.broken |= namesakes;
    if !member.log.starts_with(&log) {
        member.log = log;
    }
    if follower != leader {
        (member.vote, member.part) = (vote, Part::Follower);
    }
    member.acks[member.ballot()] = Some((length, member.claim()));
}

const THREE: Bounds = Bounds { members: 3, ballots: 2, entries: 2, restarts: 1 };
const FIVE: Bounds = Bounds { members: 5, ballots: 2, entries: 1, restarts: 0 };

fn assert_safe(bounds: Bounds) {
    match (Search { rule: Rule::AsBuilt, bounds }).run() {
        Ok(states) => println!("{bounds:?}: no loss in {states} states"),
        Err(world) => panic!("{bounds:?}: an entry was lost in {world:#?}"),
    }
}

fn assert_unsafe(rule: Rule, bounds: Bounds) {
    assert!((Search { rule, bounds }).run().is_err(), "{rule:?} lost nothing");
}

#[test]
fn three_replicas_lose_nothing() {
    assert_safe(THREE);
}

#[test]
fn five_replicas_lose_nothing() {
    assert_safe(FIVE);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn nor_within_wider_bounds() {
    assert_safe(Bounds { entries: 3, ..THREE });
    assert_safe(Bounds { ballots: 3, ..THREE });
    assert_safe(Bounds { entries: 2, ..FIVE });
}

/// The leader still counts the acknowledgement that was wiped.
#[test]
fn catching_up_to_the_commit_index_is_not_enough() {
    assert_unsafe(Rule::RejoinAtCommitIndex, FIVE);
}

/// A forgotten vote elects a second leader.
#[test]
fn catching_up_to_the_leaders_last_entry_is_not_enough() {
    assert_unsafe(Rule::RejoinAtLeadersLastEntry, FIVE);
}

/// It knows the highest term, and then votes with an empty log.
#[test]
fn hearing_from_everyone_is_not_enough() {
    assert_unsafe(Rule::RejoinAfterHearingFromEveryone, THREE);
}

/// It rejoins on an entry from before its start, and misses the later ones.
#[test]
fn the_boot_id_is_needed() {
    assert_unsafe(Rule::RejoinWithoutBootId, THREE);
}

#[test]
fn a_large_election_does_not_make_a_majority_of_acknowledgements_enough() {
    assert_unsafe(Rule::CommitByPlainMajority, FIVE);
}

/// Plain Raft repeats a vote when asked again.
#[test]
fn a_ballot_must_not_be_granted_twice() {
    assert_unsafe(Rule::GrantABallotTwice, FIVE);
}
