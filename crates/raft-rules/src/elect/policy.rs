//! When a replica stands for election, and when it stops listening to a slow leader. It is a pure
//! state machine: time, measurements and chance are its inputs.

use std::cmp::Ordering;

use kestrel_node::excess::{Tolerance, excess_ms};

use super::{
    peers::{LONGEST_MS, Peers, TURN_ON_LINK_MS},
    width::Trials,
};
use crate::types::{LeaderId, MemberId};

/// The step while the group [is calm](Policy::is_calm). It is far shorter than any timeout.
pub const CALM_STEP_MS: u64 = 50;
/// A follower refuses pre-votes for this long after it last heard its leader, plus two round trips.
const LOYALTY_MS: u64 = 250;
/// A leader that has been silent for this long has missed a heartbeat.
const CALM_SILENCE_MS: u64 = 100;
/// The first stands this much later. One that fails pauses for one or two of these and round trips.
const PAUSE_MS: u64 = 100;
/// Each further replica stands this much later, plus a round trip.
const TURN_MS: u64 = 40;
/// A much quicker replica gets time to try again.
const TURNS_FOR_QUICKER: u64 = 5;
/// The wait for an election doubles with each ballot that gives no leader, up to this many times.
const MOST_DOUBLINGS: u32 = 3;
/// A leader is opposed once its excess, summed over time, comes to this: 100 ms for 0.5 s, for example.
const TOLERANCE_MS2: u64 = 50_000;

/// What this replica knows of the highest ballot that it has seen.
#[derive(Default)]
struct Ballot {
    id: Option<LeaderId>,
    /// When it last heard from the ballot's leader, or else when it learnt of the ballot.
    heard_ms: u64,
    has_leader: bool,
    stood_ms: Option<u64>,
    /// When it first granted a pre-vote in this silence.
    deferred_ms: Option<u64>,
    /// Since when it has ignored the leader.
    deserted_ms: Option<u64>,
}

/// How far a replica has got with giving up the lead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Resignation {
    /// It takes no write, so that the others' logs become as long as its own.
    Settling,
    Announced,
}

pub struct Policy {
    pub peers: Peers,
    pub trials: Trials,
    /// Only a trial can tell whether the leader is slow.
    wants_trial: bool,
    ballot: Ballot,
    /// Ballots in a row that gave no leader.
    failed: u32,
    has_stood: bool,
    /// From 0 to 1, drawn afresh for each attempt.
    chance: f64,
    tolerance: Tolerance,
    stepped_ms: u64,
    resignation: Option<Resignation>,
}

/// What the leader and other candidates say.
impl Policy {
    pub fn new(peers: Peers, chance: f64) -> Self {
        let ballot = Ballot::default();
        Self {
            peers,
            trials: Trials::default(),
            wants_trial: false,
            ballot,
            failed: 0,
            has_stood: false,
            chance,
            tolerance: Tolerance::new(TOLERANCE_MS2),
            stepped_ms: 0,
            resignation: None,
        }
    }

    /// Notes a ballot that this replica has voted for or heard of.
    pub fn saw(&mut self, ballot: LeaderId, now_ms: u64) {
        if Some(ballot) > self.ballot.id {
            self.failed += u32::from(self.ballot.id.is_some() && !self.ballot.has_leader);
            self.ballot = Ballot { id: Some(ballot), heard_ms: now_ms, ..Ballot::default() };
            self.tolerance.clear();
            self.peers.own.opposes = None;
        }
    }

    /// Notes a message from `leader`, and says whether Raft may see it.
    pub fn listens_to(&mut self, leader: LeaderId, now_ms: u64) -> bool {
        self.saw(leader, now_ms);
        let ballot = &mut self.ballot;
        if ballot.id != Some(leader) {
            // Raft's refusal tells it that it has been deposed.
            return true;
        }
        if ballot.deserted_ms.is_none() {
            (ballot.heard_ms, ballot.has_leader, self.failed) = (now_ms, true, 0);
            (ballot.stood_ms, ballot.deferred_ms) = (None, None);
        }
        ballot.deserted_ms.is_none()
    }

    /// Whether it refuses pre-votes, for the sake of a leader or of an election that is under way.
    pub fn is_loyal(&self, now_ms: u64) -> bool {
        // Raft decides for a leader, which knows whether a majority still answers it.
        self.leader() != Some(self.peers.me)
            && self.ballot.deserted_ms.is_none()
            && now_ms < self.loyal_until_ms()
    }

    /// Whether a pre-vote should wait for its answer. A voter that is far from a silent leader gives it up
    /// later than the candidate did, and a refusal would cost the candidate its turn.
    pub fn is_undecided(&self, now_ms: u64) -> bool {
        self.is_loyal(now_ms) && self.has_fallen_silent(now_ms)
    }

    fn has_fallen_silent(&self, at_ms: u64) -> bool {
        self.ballot.has_leader && at_ms >= self.ballot.heard_ms + LOYALTY_MS
    }

    /// Gives the candidate time to sync its own vote, which nobody else sees. That is done once,
    /// so that a candidate which cannot win holds nobody up for good.
    pub fn granted_pre_vote(&mut self, now_ms: u64) {
        self.ballot.deferred_ms.get_or_insert(now_ms);
    }

    fn leader(&self) -> Option<u64> {
        self.ballot.id.filter(|_| self.ballot.has_leader).map(|ballot| ballot.node_id)
    }
}

/// Timeouts. They follow the time to a majority, so a slow minority does not lengthen them.
impl Policy {
    fn round_trip_ms(&self) -> u64 {
        self.peers.quorum_round_trip_ms(self.peers.me).min(LONGEST_MS)
    }

    /// How long a quorum takes to sync an entry or a vote.
    pub fn sync_ms(&self) -> u64 {
        self.peers.quorum_sync_ms(self.peers.me).max(self.peers.vouching_sync_ms()).min(LONGEST_MS)
    }

    /// How long a candidate is given to win.
    pub fn election_ms(&self) -> u64 {
        self.election_ms_with(self.sync_ms())
    }

    /// The same among the voters that answer. It does not grow with the silence of those that have exited.
    pub fn running_election_ms(&self) -> u64 {
        self.election_ms_with(self.peers.vouching_sync_ms().min(LONGEST_MS))
    }

    fn election_ms_with(&self, sync_ms: u64) -> u64 {
        (LOYALTY_MS + 2 * sync_ms) << self.failed.min(MOST_DOUBLINGS)
    }

    fn loyal_until_ms(&self) -> u64 {
        // Heartbeats wait their turn on the leader's link, as probes do.
        let loaded = self.leader().filter(|leader| self.peers.load(*leader) > 0);
        let queued_ms = loaded.map_or(0, |it| self.peers.longest_probe_ms(it).min(TURN_ON_LINK_MS));
        let round_trip_ms = self.peers.usual_round_trip_ms().min(LONGEST_MS);
        let silence_ms = LOYALTY_MS + 2 * round_trip_ms.max(queued_ms);
        self.ballot.heard_ms + if self.ballot.has_leader { silence_ms } else { self.election_ms() }
    }

    /// Whether it is time to ask for pre-votes.
    pub fn should_stand(&self, now_ms: u64) -> bool {
        let (Ballot { stood_ms, deferred_ms, deserted_ms, .. }, peers) =
            (&self.ballot, &self.peers);
        if peers.is_only_voter() && !self.has_stood {
            return true;
        }
        let first_ms = (self.loyal_until_ms() + PAUSE_MS).min(deserted_ms.unwrap_or(u64::MAX));
        let pause_ms = (PAUSE_MS + self.round_trip_ms()) as f64 * (1.0 + self.chance);
        let after_ms = [
            stood_ms.map(|at_ms| at_ms + pause_ms as u64),
            deferred_ms.map(|at_ms| at_ms + pause_ms as u64 + 2 * self.sync_ms()),
        ];
        let turn_ms = first_ms + (TURN_MS + self.round_trip_ms()) * self.turns_ahead(now_ms);
        peers.may_stand() && after_ms.into_iter().flatten().fold(turn_ms, u64::max) <= now_ms
    }

    /// Those that would commit much sooner go first, and equals in [their order](Peers::succession). Two
    /// that stand at once cost the voters a second sync.
    ///
    /// After a silence the logs have stood still for long enough to be compared. The longer then goes
    /// first, since it would refuse the shorter its vote.
    fn turns_ahead(&self, now_ms: u64) -> u64 {
        let (me, own_ms) = (self.peers.me, self.peers.commit_ms(self.peers.me));
        let rivals = self.peers.rivals(me).filter(|(id, _)| Some(*id) != self.leader());
        let place = |id| self.peers.succession(id, self.leader());
        let are_still = self.has_fallen_silent(self.ballot.deserted_ms.unwrap_or(now_ms));
        let goes_first = |id| {
            let by_log = if are_still { self.peers.compare_log(id) } else { Ordering::Equal };
            by_log.then_with(|| place(me).cmp(&place(id))).is_gt()
        };
        let is_leaving = self.resignation.is_some() || self.peers.own.is_draining;
        let is_last = is_leaving || self.peers.should_give_way();
        let turns = rivals.map(|(id, rival_ms)| match excess_ms(own_ms, rival_ms) {
            _ if is_last => TURNS_FOR_QUICKER,
            0 => u64::from(goes_first(id) && excess_ms(rival_ms, own_ms) == 0),
            _ => TURNS_FOR_QUICKER,
        });
        turns.sum()
    }

    pub fn stood(&mut self, chance: f64, now_ms: u64) {
        (self.ballot.stood_ms, self.has_stood, self.chance) = (Some(now_ms), true, chance);
    }
}

/// Giving up the lead.
impl Policy {
    pub fn set_resignation(&mut self, stage: Option<Resignation>) {
        self.resignation = stage;
        self.peers.own.resigns = self.ballot.id.filter(|_| stage == Some(Resignation::Announced));
    }

    pub fn takes_writes(&self) -> bool {
        self.resignation.is_none()
    }

    pub fn has_leader_resigned(&self) -> bool {
        self.ballot.id.is_some_and(|leader| self.peers.has_resigned(leader))
    }
}

/// Judging the leader.
impl Policy {
    /// Whether it follows a leader that nobody has reason to replace. No timeout is near then.
    pub fn is_calm(&self, now_ms: u64) -> bool {
        self.ballot.has_leader
            && self.ballot.deserted_ms.is_none()
            && now_ms < self.ballot.heard_ms + CALM_SILENCE_MS
            && self.peers.are_content()
    }

    /// Moves time on. True if this replica has just deserted its leader.
    pub fn step(&mut self, now_ms: u64) -> bool {
        let step_ms = now_ms - std::mem::replace(&mut self.stepped_ms, now_ms);
        self.peers.measure(now_ms);
        self.wants_trial = false;
        self.peers.own.hears_no_leader = now_ms >= self.loyal_until_ms();
        let Some(leader) = self.ballot.id.filter(|_| self.ballot.has_leader) else { return false };
        if let Some(deserted_ms) = self.ballot.deserted_ms {
            // No successor has come of it, and a slow leader is better than none.
            if now_ms > deserted_ms + 4 * self.election_ms() {
                (self.ballot.deserted_ms, self.peers.own.opposes) = (None, None);
                self.tolerance.clear();
            }
            return false;
        }
        if self.has_leader_resigned() && leader.node_id != self.peers.me {
            self.ballot.deserted_ms = Some(now_ms);
            return true;
        }
        self.judge(leader, step_ms, now_ms);
        // Those that the leader cannot reach have nothing to judge it by, and wait for this replica.
        let own = &self.peers.own;
        let is_awaited =
            own.opposes.is_some() && !own.hears_no_leader && self.peers.majority_wants_a_leader();
        let deserts = is_awaited || self.peers.majority_opposes(leader);
        if deserts {
            self.tolerance.grow();
            if leader.node_id != self.peers.me {
                self.peers.own.opposes = Some(leader);
            }
            self.ballot.deserted_ms = Some(now_ms);
        }
        deserts && leader.node_id != self.peers.me
    }

    fn judge(&mut self, leader: LeaderId, step_ms: u64, now_ms: u64) {
        let (id, peers) = (leader.node_id, &self.peers);
        let best_ms = peers.best_rival_ms(id);
        let excess_of = |leader_ms| best_ms.map_or(0, |best_ms| excess_ms(leader_ms, best_ms));
        let (is_own, mut excess_ms) = (id == peers.me, excess_of(peers.commit_ms(id)));
        // A load is no excuse for a leader that most voters do not hear.
        if !self.trials.links_count(peers.load(id), now_ms) && peers.majority_follows(id) {
            self.wants_trial = excess_ms > 0 && !is_own;
            excess_ms = excess_of(peers.work_ms(id));
        }
        let is_too_slow = self.tolerance.is_exceeded(excess_ms, step_ms);
        self.peers.own.opposes = (is_too_slow && !is_own).then_some(leader);
    }

    /// Starts a trial if one is due, and says with whom and against what load.
    pub fn start_trial(&mut self, chance: usize, now_ms: u64) -> Option<(MemberId, u64)> {
        let leader = self.leader().filter(|_| self.wants_trial)?;
        let fellows: Vec<_> = self.peers.fellows(leader).collect();
        let fellow = fellows[chance.checked_rem(fellows.len())?];
        self.trials.start(now_ms).then(|| (fellow, self.peers.load(leader)))
    }

    /// Whether the group's next entry is large, and on its way.
    pub fn awaits_parcels(&self) -> bool {
        self.leader().is_some_and(|leader| self.peers.awaits_parcels(leader))
    }
}
