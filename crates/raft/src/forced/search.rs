//! A seeded search over forced recoveries, with replicas that are killed during one or sleep through one.
//!
//! Raft is modelled, with whole logs for messages. The terms of recoveries, who may stand, when a
//! read may be answered and which commands a leader takes are the replica's own rules.

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    Applied,
    elect::standing::awaits_forced_history,
    store::disk::Checkpoint,
    types::{LeaderId, LogId, Vote},
};

const SEEDS: u64 = 1_000;
const STEPS: usize = 400;

#[derive(Clone)]
struct Member {
    ballot: LeaderId,
    log: Vec<LogId>,
    /// The log of the folder that was last moved aside.
    aside: Vec<LogId>,
    applied: usize,
    waived_term: Option<u64>,
    leads: bool,
    /// It is neither dead nor paused.
    runs: bool,
}

struct Group {
    seed: u64,
    rng: StdRng,
    members: Vec<Member>,
    /// Where the survivor went on from, if the last recovery was forced from one.
    chosen: Option<LogId>,
    reads_after_recoveries: usize,
}

impl Member {
    fn last(&self) -> Option<LogId> {
        self.log.last().copied()
    }

    fn append(&mut self) {
        self.log.push(LogId::new(self.ballot, self.last().map_or(0, |last| last.index + 1)));
    }

    fn restart(&mut self) {
        (self.leads, self.waived_term, self.runs) = (false, None, true);
    }
}

impl Group {
    fn new(seed: u64) -> Self {
        let (ballot, log) = (LeaderId { term: 0, node_id: 0 }, Vec::new());
        let member = Member {
            ballot,
            log,
            aside: Vec::new(),
            applied: 0,
            waived_term: None,
            leads: false,
            runs: true,
        };
        let (rng, members) = (StdRng::seed_from_u64(seed), vec![member; 3 + seed as usize % 2 * 2]);
        Self { seed, rng, members, chosen: None, reads_after_recoveries: 0 }
    }

    fn step(&mut self) {
        let [own, other] = [(); 2].map(|()| self.rng.random_range(0..self.members.len()));
        // A disk that forgets what it has acknowledged is the business of the rule in `rejoin`.
        let may_return = self.members[own].log.is_empty();
        let member = &mut self.members[own];
        match self.rng.random_range(0..100) {
            0..4 => member.runs = false,
            4..12 => member.runs = true,
            12..15 => member.restart(),
            // Its mark keeps its ballot.
            17..20 if !member.aside.is_empty() && may_return => {
                (member.log, member.applied) = (std::mem::take(&mut member.aside), 0);
                member.restart();
            }
            _ if !member.runs => {}
            15 => self.force_from(own),
            16 => self.go_on(),
            17..25 => self.stand(own),
            25..45 => self.serve(own),
            _ if !member.leads => {}
            45..60 => member.append(),
            _ => self.replicate(own, other),
        }
    }

    /// The running members that `agree`, if they are a majority.
    fn majority(&self, agree: impl Fn(&Member) -> bool) -> Option<Vec<usize>> {
        let all = self.members.iter().enumerate();
        let found = Vec::from_iter(all.filter(|(_, it)| it.runs && agree(it)).map(|(at, _)| at));
        (2 * found.len() > self.members.len()).then_some(found)
    }

    fn stand(&mut self, own: usize) {
        let (Member { ballot, waived_term, .. }, last) =
            (&self.members[own], self.members[own].last());
        if awaits_forced_history(Vote { leader_id: *ballot, committed: false }, last, *waived_term)
        {
            return;
        }
        let ballot = LeaderId { term: ballot.term + 1, node_id: own as u64 + 1 };
        let Some(voters) = self.majority(|it| it.ballot < ballot && it.last() <= last) else {
            return;
        };
        for voter in voters {
            (self.members[voter].ballot, self.members[voter].leads) = (ballot, voter == own);
        }
        self.members[own].append();
    }

    /// The follower takes the leader's ballot at once, but a copy may never finish.
    fn replicate(&mut self, own: usize, other: usize) {
        let leader = self.members[own].clone();
        let follower = &mut self.members[other];
        if other != own && follower.runs && follower.ballot <= leader.ballot {
            (follower.ballot, follower.leads) = (leader.ballot, false);
            if self.rng.random_bool(0.7) {
                (follower.log, follower.applied) = (leader.log.clone(), leader.applied);
            }
        }
        if self.majority(|it| it.ballot == leader.ballot && it.last() == leader.last()).is_some() {
            let is_chosen = self.chosen.is_none_or(|entry| leader.log.contains(&entry));
            assert!(is_chosen, "seed {}: a history that was given up has gone on", self.seed);
            self.members[own].applied = leader.log.len();
        }
    }

    fn forced_ballot(&self) -> LeaderId {
        let known = self.members.iter().map(|it| it.ballot.term).max().unwrap();
        LeaderId { term: super::term(super::unix_s(known) + 60, known), node_id: 0 }
    }

    /// It goes on only beside members that are empty, whose folders may be put back later.
    fn force_from(&mut self, own: usize) {
        self.members.iter_mut().for_each(Member::restart);
        for (_, other) in self.members.iter_mut().enumerate().filter(|(at, _)| *at != own) {
            (other.aside, other.applied) = (std::mem::take(&mut other.log), 0);
        }
        let logs = self.members.iter().flat_map(|it| it.log.last().max(it.aside.last()));
        let index = logs.map(|it| it.index + 1).max();
        let jump = LogId::new(self.forced_ballot(), index.unwrap_or(0));
        self.members[own].log.push(jump);
        (self.members[own].ballot, self.chosen) = (jump.leader_id, Some(jump));
        self.stand(own);
    }

    /// The running members go on, and some of them on empty disks.
    fn go_on(&mut self) {
        let ballot = self.forced_ballot();
        for own in self.majority(|_| true).unwrap_or_default() {
            let member = &mut self.members[own];
            if self.rng.random() {
                (member.log, member.applied) = (Vec::new(), 0);
            }
            (member.ballot, member.waived_term, member.leads) = (ballot, Some(ballot.term), false);
            self.chosen = None;
        }
    }

    /// The member forwards a command that it has made from its state, and answers a read.
    fn serve(&mut self, own: usize) {
        let confirmed_commit = |leader: &Member| {
            self.majority(|it| leader.leads && it.ballot == leader.ballot)?;
            leader.log[..leader.applied].last().copied().filter(|it| it.leader_id == leader.ballot)
        };
        let confirmed = self.members.iter().find_map(|it| Some((it, confirmed_commit(it)?)));
        let Some((leader, commit)) = confirmed else { return };
        let state = &self.members[own].log[..self.members[own].applied];
        if super::takes_command(Some(commit), super::history_of(state.last().copied())) {
            assert!(
                leader.log.starts_with(state),
                "seed {}: a command of an undone history",
                self.seed
            );
        }
        let at = Checkpoint { applied: state.last().copied(), ..Checkpoint::default() };
        if Applied::from(&at).includes(commit) {
            assert!(state.contains(&commit), "seed {}: a read of an undone history", self.seed);
            self.reads_after_recoveries += usize::from(super::unix_s(commit.leader_id.term) > 0);
        }
    }
}

#[test]
fn every_seed_keeps_undone_histories_out_of_elections_and_reads() {
    let run = |seed| {
        let mut group = Group::new(seed);
        (0..STEPS).for_each(|_| group.step());
        group.reads_after_recoveries
    };
    assert!((0..SEEDS).map(run).sum::<usize>() > SEEDS as usize, "recovered groups seldom serve");
}
