//! Holds back votes and acknowledgements until they are a quorum under the rule in `rejoin`.
//!
//! openraft counts plain majorities. It is shown an answer at once if both its sender and this
//! replica have rejoined, and otherwise only when `roll_call` has found a quorum that covers the
//! answer. So a majority that openraft counts has either rejoined throughout, or been checked here.

pub mod keeper;
pub mod mark;
mod own;
pub mod roll_call;

pub use kestrel_raft_rules::{incarnations, round};

use std::collections::BTreeMap;

use openraft::EntryPayload;
use tokio::sync::watch;

use crate::{
    forced,
    rejoin::{BootId, Sender},
    store::disk::Checkpoint,
    types::{Entry, LeaderId, LogId, MemberId, Position},
};
use incarnations::{Incarnations, Recorded};
use mark::{Mark, MarkFile};
use own::OwnDisk;
use round::{Phase, Roll, Round, RoundId};

struct State {
    me: MemberId,
    own: OwnDisk,
    applied: Option<LogId>,
    /// The last entry of the newest copy of the tables that Raft has been given.
    copy: Option<LogId>,
    incarnations: Recorded,
    /// The last round of each [`Phase`]. A pre-vote's requests may go out beside an election's.
    rounds: [Option<Round>; 3],
    /// Each follower as it last answered.
    followers: BTreeMap<MemberId, Sender>,
    /// The followers that have answered since the last batch.
    rejoining: BTreeMap<MemberId, Sender>,
    waiver: Roll,
    /// The term with which the operator gave that.
    waived_term: Option<u64>,
}

impl State {
    fn judged(&self, member: MemberId, sender: Sender) -> Sender {
        sender.judged(self.incarnations.of(member))
    }

    fn sender(&self) -> Sender {
        self.judged(self.me, self.own.sender())
    }

    /// Whether it has yet to rejoin, or its next start could not vouch.
    fn needs_entry(&self, member: MemberId, sender: Sender) -> bool {
        !sender.has_rejoined() || !sender.is_current(self.incarnations.of(member))
    }

    /// The round `id`, which begins now unless it or a later one has begun.
    fn round(&mut self, id: RoundId) -> Option<&mut Round> {
        let last = &mut self.rounds[id.phase as usize];
        last.take_if(|last| last.id.ballot < id.ballot);
        Some(last.get_or_insert_with(|| Round::new(id))).filter(|round| round.id == id)
    }

    /// Counts an answer, and says whether others are waiting for their quorum.
    fn count(&mut self, id: RoundId, member: MemberId, answer: (Sender, u64)) -> bool {
        self.round(id).is_some_and(|round| {
            round.answers.insert(member, answer);
            round.is_holding()
        })
    }

    /// The rounds in which an answer waits.
    fn holding(&self) -> Vec<Round> {
        let rounds = self.rounds.iter().flatten().filter(|round| round.is_holding());
        let mut rounds: Vec<_> = rounds.cloned().collect();
        // This process still holds what it answered, so it can answer again as it is now.
        let own = rounds.iter_mut().filter_map(|round| round.answers.get_mut(&self.me));
        own.for_each(|(sender, _)| *sender = self.sender());
        rounds
    }
}

/// This replica's recovery state, and the answers that it has had as candidate or leader.
#[derive(Clone)]
pub struct QuorumTracker(watch::Sender<State>);

/// This replica's own disk.
impl QuorumTracker {
    pub fn new(me: MemberId, boot: BootId) -> Self {
        Self(watch::Sender::new(State {
            me,
            own: OwnDisk::new(boot),
            applied: None,
            copy: None,
            incarnations: Recorded::default(),
            rounds: Default::default(),
            followers: BTreeMap::new(),
            rejoining: BTreeMap::new(),
            waiver: Roll::new(),
            waived_term: None,
        }))
    }

    /// Changes the state, and wakes nobody.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.0.send_if_modified(|state| {
            result = Some(change(state));
            false
        });
        result.expect("the change has run")
    }

    /// See [`OwnDisk::start`].
    pub fn start(&self, disk: Position, file: Option<MarkFile>, mark: Option<Mark>) {
        self.update(|state| state.own.start(disk, file, mark));
    }

    pub fn sender(&self) -> Sender {
        self.0.borrow().sender()
    }

    /// The ballot of the last vote that has been synced.
    pub fn ballot(&self) -> Option<LeaderId> {
        self.0.borrow().own.position().ballot
    }

    pub fn last_synced(&self) -> Option<LogId> {
        self.0.borrow().own.position().last
    }

    pub fn last_applied(&self) -> Option<LogId> {
        self.0.borrow().applied
    }

    /// See [`Replica::forced_s`](crate::Replica::forced_s).
    pub fn forced_s(&self) -> u64 {
        forced::history_of(self.last_applied())
    }

    /// See [`OwnDisk::missing`].
    pub fn missing(&self) -> Option<LogId> {
        self.0.borrow().own.missing()
    }

    /// Notes a synced vote. It must be called before Raft hears of the sync.
    pub fn voted(&self, ballot: LeaderId) {
        self.update(|state| state.own.synced(Position { ballot: Some(ballot), last: None }));
    }

    /// Notes and counts synced entries. It must be called before Raft hears of the sync.
    pub fn synced_locally(&self, last: LogId) {
        self.0.send_if_modified(|state| {
            let before = state.own.sender();
            state.own.synced(Position { ballot: None, last: Some(last) });
            let round = RoundId { phase: Phase::Leading, ballot: last.leader_id };
            let is_awaited = last.leader_id.node_id == state.me
                && state.count(round, state.me, (state.sender(), last.index));
            is_awaited || state.own.sender() != before
        });
    }

    /// Notes an entry of this replica's log. It must be called before Raft acts on the entry.
    pub fn appended(&self, entry: &Entry) {
        if let EntryPayload::Normal(batch) = &entry.payload
            && !batch.incarnations.is_empty()
        {
            let begun = batch.incarnations.clone();
            self.update(|state| state.incarnations.appended(entry.log_id.index, begun));
        }
    }

    /// Forgets the entries after `last`. It must be called before they leave the disk.
    pub fn truncated(&self, last: Option<LogId>) {
        self.update(|state| {
            state.incarnations.truncated(last.map_or(0, |last| last.index + 1));
            // To make way for a copy, Raft also drops entries that may well be committed.
            if state.copy <= state.applied {
                state.own.cut_back(last);
            }
        });
    }

    /// Notes a copy of the tables as of the entry `last`. It must be called before Raft gets it.
    pub fn expect_copy(&self, last: Option<LogId>) {
        self.update(|state| state.copy = state.copy.max(last));
    }

    /// Notes how far this replica has applied, and that entry's boot IDs, which may let it rejoin.
    pub fn applied(&self, at: &Checkpoint, boots: &[BootId]) {
        self.0.send_if_modified(|state| {
            state.applied = at.applied;
            state.incarnations.applied(at.applied, &at.incarnations);
            state.own.applied(at.applied, boots, at.incarnations.get(&state.me).copied());
            !boots.is_empty()
        });
    }
}

/// Other replicas' answers.
impl QuorumTracker {
    /// Whether `member` had rejoined when it last acknowledged an entry.
    pub fn has_rejoined(&self, member: MemberId) -> bool {
        let state = self.0.borrow();
        let own = (member == state.me).then(|| state.own.sender());
        own.or(state.followers.get(&member).copied()).is_some_and(|sender| sender.has_rejoined())
    }

    /// The boot IDs for a leader's next batch, and those of them that begin an incarnation.
    pub fn take_rejoining(&self) -> (Vec<BootId>, Incarnations) {
        self.update(|state| {
            let mut all = std::mem::take(&mut state.rejoining);
            all.insert(state.me, state.sender());
            all.retain(|member, sender| state.needs_entry(*member, *sender));
            let boots = all.values().map(|sender| sender.boot).collect();
            all.retain(|member, sender| !sender.is_current(state.incarnations.of(*member)));
            (boots, all.into_iter().map(|(member, sender)| (member, sender.boot)).collect())
        })
    }

    /// Lets these processes stand for every voter. That ends when one of them does.
    pub fn waive(&self, present: Roll, term: u64) {
        self.0.send_modify(|state| (state.waiver, state.waived_term) = (present, Some(term)));
    }

    pub fn waived_term(&self) -> Option<u64> {
        self.0.borrow().waived_term
    }

    /// Counts a candidate's vote for itself. True if that begins the round.
    pub fn stand(&self, id: RoundId) -> bool {
        self.update(|state| {
            let (me, own) = (state.me, state.sender());
            state.round(id).is_some_and(|round| round.answers.insert(me, (own, 0)).is_none())
        })
    }

    /// Counts a granted vote, and waits until Raft may count it. False if a later round began.
    pub async fn granted(&self, round: RoundId, voter: MemberId, sender: Sender) -> bool {
        self.hold(round, voter, sender, 0).await
    }

    /// The same for a follower's acknowledgement, to `leader`, of everything up to `last`.
    pub async fn acknowledged(
        &self,
        leader: LeaderId,
        follower: MemberId,
        sender: Sender,
        last: LogId,
    ) -> bool {
        self.update(|state| {
            state.followers.insert(follower, sender);
            state.rejoining.insert(follower, sender);
        });
        let round = RoundId { phase: Phase::Leading, ballot: leader };
        // Raft never commits an earlier leader's entry by counting acknowledgements.
        last.leader_id != leader || self.hold(round, follower, sender, last.index).await
    }

    async fn hold(&self, id: RoundId, member: MemberId, sender: Sender, reach: u64) -> bool {
        let mut both_rejoined = false;
        self.0.send_if_modified(|state| {
            let sender = state.judged(member, sender);
            both_rejoined = sender.has_rejoined() && state.sender().has_rejoined();
            if let Some(round) = state.round(id).filter(|_| !both_rejoined) {
                round.held = round.held.max(Some(reach));
            }
            state.count(id, member, (sender, reach))
        });
        if both_rejoined {
            return true;
        }
        let is_released = |state: &State| {
            let round = state.rounds[id.phase as usize].as_ref().filter(|round| round.id == id);
            round.map(|round| round.released >= Some(reach))
        };
        let mut changes = self.0.subscribe();
        let over = changes.wait_for(|state| is_released(state) != Some(false)).await;
        over.is_ok_and(|state| is_released(&state) == Some(true))
    }

    fn release(&self, id: RoundId, reach: u64) {
        self.0.send_modify(|state| {
            if let Some(round) = state.round(id) {
                round.released = round.released.max(Some(reach));
            }
        });
    }
}
