//! What the voters have measured, and what follows from it: how soon each would commit as the
//! leader, and whether this one is slower than the rest.

mod sites;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
};

use itertools::Itertools;
use kestrel_node::Slowness;
use serde::{Deserialize, Serialize};

use super::width::MEMORY_MS;
use crate::types::{LeaderId, MemberId};

/// Each voter probes each other one this often, without waiting for replies.
pub const PROBE_INTERVAL_MS: u64 = 100;
/// A round trip is the median of this many, so that one or two late replies change nothing.
const SAMPLES: usize = 5;
/// Timeouts stop growing with a round trip or a sync that is longer than this.
pub const LONGEST_MS: u64 = 5_000;
/// A leader commits without its own sync, which only matters once a follower is away.
const OWN_SYNC_DISCOUNT: u64 = 4;
/// An opinion is ignored once its holder has been silent for this long.
const FRESH_MS: u64 = 500;
/// On a full link, a connection's bytes may come this far apart.
pub const TURN_ON_LINK_MS: u64 = 1_000;
/// A log counts as growing for this long, which outlasts an election and a few lost packets.
const GROWING_MS: u64 = 5_000;
/// Syncing and applying that take longer than this are worth timing closely.
const QUICK_MS: u64 = 20;
/// By how much a replica must exceed twice the group's median to be called slow.
const SLOW_LINK_MS: u64 = 100;
const SLOW_DISK_MS: u64 = 250;
/// How far behind the group's median a replica must have applied to be called behind.
const BEHIND_MS: u64 = 500;
/// A voter's longest wait to apply is remembered for one or two spans of this length.
const PEAK_SPAN_MS: u64 = 4_000;

/// What a replica says about itself in each probe and each reply.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub sync_ms: u64,
    /// It includes the time for which a starved process keeps each command waiting.
    pub apply_ms: u64,
    /// The sync of some file, not necessarily the Raft log, has not returned for seconds.
    pub is_stuck: bool,
    /// The group's time at the last entry that it applied.
    pub applied_ms: u64,
    pub vouches: bool,
    pub round_trips_ms: BTreeMap<MemberId, u64>,
    /// The leader that it wants replaced.
    pub opposes: Option<LeaderId>,
    /// It has heard no leader for so long that it would help to elect another.
    pub hears_no_leader: bool,
    /// The bytes a second of the large requests that have lately been slow to reach it.
    pub inflow: u64,
    /// Its parcels are moving.
    pub sends_parcels: bool,
    /// It is about to exit, so it should not lead.
    pub is_draining: bool,
    /// The ballot in which it leads, and wants to be replaced now.
    pub resigns: Option<LeaderId>,
    /// The voter that should then stand first.
    #[serde(default)]
    pub successor: Option<MemberId>,
    /// It would serve nobody, so it should lead only if no other could either.
    #[serde(default)]
    pub lacks_permit: bool,
    /// Where its log ends.
    #[serde(default)]
    pub last_index: Option<u64>,
}

#[derive(Default)]
struct Peer {
    report: Report,
    reported_ms: Option<u64>,
    samples_ms: VecDeque<u64>,
    /// When the newest probe that has been answered was sent.
    answered_ms: u64,
    applying: Peak,
    /// When it last reported a longer log than before.
    grown_ms: Option<u64>,
}

/// The highest recent reading.
#[derive(Default)]
struct Peak {
    span: u64,
    /// In that span, and in the one before.
    highest_ms: [u64; 2],
}

impl Peak {
    fn observe(&mut self, reading_ms: u64, now_ms: u64) {
        let (span, [current, before]) = (now_ms / PEAK_SPAN_MS, self.highest_ms);
        self.highest_ms = match span - std::mem::replace(&mut self.span, span) {
            0 => [current.max(reading_ms), before],
            1 => [reading_ms, current],
            _ => [reading_ms, 0],
        };
    }

    fn ms(&self) -> u64 {
        self.highest_ms[0].max(self.highest_ms[1])
    }
}

impl Peer {
    /// It grows from the moment that a reply is overdue, so a dead peer is merely very far away.
    fn round_trip_ms(&self, now_ms: u64) -> u64 {
        let overdue_ms = now_ms.saturating_sub(self.answered_ms + PROBE_INTERVAL_MS);
        self.usual_ms().max(overdue_ms)
    }

    fn usual_ms(&self) -> u64 {
        median(self.samples_ms.iter().copied())
    }
}

/// The voters, as one of them sees them.
pub struct Peers {
    pub me: MemberId,
    pub own: Report,
    is_voter: bool,
    /// It is a voter in the last membership that it knows to be committed.
    pub votes_as_committed: bool,
    others: BTreeMap<MemberId, Peer>,
    /// Each voter's, as the topology has it.
    pub sites: BTreeMap<MemberId, String>,
    measured_ms: u64,
    applying: Peak,
}

impl Peers {
    pub fn new(me: MemberId) -> Self {
        Self {
            me,
            own: Report::default(),
            is_voter: false,
            votes_as_committed: false,
            others: BTreeMap::new(),
            sites: BTreeMap::new(),
            measured_ms: 0,
            applying: Peak::default(),
        }
    }

    pub fn set_voters(&mut self, voters: &[MemberId], now_ms: u64) {
        self.is_voter = voters.contains(&self.me);
        self.others.retain(|id, _| voters.contains(id));
        for id in voters.iter().filter(|id| **id != self.me) {
            self.others.entry(*id).or_insert(Peer { answered_ms: now_ms, ..Peer::default() });
        }
    }

    /// Takes a report, which came with a reply if `asked_ms` says when its probe was sent.
    pub fn hear(&mut self, from: MemberId, report: Report, asked_ms: Option<u64>, now_ms: u64) {
        let Some(peer) = self.others.get_mut(&from) else { return };
        peer.applying.observe(report.apply_ms, now_ms);
        if peer.report.last_index.is_some_and(|before| report.last_index > Some(before)) {
            peer.grown_ms = Some(now_ms);
        }
        (peer.report, peer.reported_ms) = (report, Some(now_ms));
        if let Some(asked_ms) = asked_ms {
            peer.answered_ms = peer.answered_ms.max(asked_ms);
            peer.samples_ms.truncate(SAMPLES - 1);
            peer.samples_ms.push_front(now_ms - asked_ms);
        }
    }

    /// Brings this replica's own round trips up to date.
    pub fn measure(&mut self, now_ms: u64) {
        let round_trips = self.others.iter().map(|(id, peer)| (*id, peer.round_trip_ms(now_ms)));
        self.own.round_trips_ms = round_trips.collect();
        self.measured_ms = now_ms;
        self.applying.observe(self.own.apply_ms, now_ms);
    }

    /// A retiring leader may be alone in having the entry that retires it. Its log is then the
    /// longest, and nobody else can win.
    pub fn may_stand(&self) -> bool {
        self.is_voter || self.votes_as_committed
    }

    pub fn is_only_voter(&self) -> bool {
        self.is_voter && self.others.is_empty()
    }

    fn reports(&self) -> impl Iterator<Item = (MemberId, &Report)> {
        let others = self.others.iter().map(|(id, peer)| (*id, &peer.report));
        others.chain(self.is_voter.then_some((self.me, &self.own)))
    }

    /// The reports of this replica and of those that it has just heard from.
    fn fresh_reports(&self) -> impl Iterator<Item = (MemberId, &Report)> {
        self.reports_within(FRESH_MS)
    }

    fn reports_within(&self, age_ms: u64) -> impl Iterator<Item = (MemberId, &Report)> {
        let is_fresh = move |peer: &Peer| {
            peer.reported_ms.is_some_and(|at_ms| self.measured_ms < at_ms + age_ms)
        };
        self.reports().filter(move |(id, _)| self.others.get(id).is_none_or(is_fresh))
    }

    fn report(&self, id: MemberId) -> &Report {
        self.others.get(&id).map_or(&self.own, |peer| &peer.report)
    }

    /// The worse of the two ends' measurements, since a slow end's own arrives late.
    fn round_trip_ms(&self, a: MemberId, b: MemberId) -> u64 {
        let measured = |from, to| self.report(from).round_trips_ms.get(&to).copied().unwrap_or(0);
        measured(a, b).max(measured(b, a))
    }

    /// The round trip from `id` within which a majority answers.
    pub fn quorum_round_trip_ms(&self, id: MemberId) -> u64 {
        median(self.reports().map(|(other, _)| self.round_trip_ms(id, other)))
    }

    /// The same from this replica as it was while all answered, plus the time by which a majority is now
    /// late. So the loss of its nearer voters does not lengthen it, and an overload does.
    pub fn usual_round_trip_ms(&self) -> u64 {
        let usual_ms = |id| self.others.get(&id).map_or(0, Peer::usual_ms);
        let late_ms = |id| self.round_trip_ms(self.me, id).saturating_sub(usual_ms(id));
        let voters = || self.reports().map(|(id, _)| id);
        let sum_ms = median(voters().map(usual_ms)) + median(voters().map(late_ms));
        sum_ms.min(self.quorum_round_trip_ms(self.me))
    }

    /// How the log of `id` compares with this replica's, if both have said.
    pub fn compare_log(&self, id: MemberId) -> Ordering {
        let ends = self.report(id).last_index.zip(self.own.last_index);
        ends.map_or(Ordering::Equal, |(theirs, own)| theirs.cmp(&own))
    }

    /// Where the logs of the other voters end, if they are growing.
    pub fn growing_logs(&self) -> impl Iterator<Item = u64> {
        let grows =
            |peer: &&Peer| peer.grown_ms.is_some_and(|at_ms| self.measured_ms < at_ms + GROWING_MS);
        self.others.values().filter(grows).filter_map(|peer| peer.report.last_index)
    }

    /// How long a majority takes to sync what `id` sends, and to say so.
    pub fn quorum_sync_ms(&self, id: MemberId) -> u64 {
        median(self.reports().map(|(other, report)| self.round_trip_ms(id, other) + report.sync_ms))
    }

    /// How long a quorum of the running voters takes to sync what this replica sends. That is a
    /// majority that vouches, or else all of them, as after a power cut.
    pub fn vouching_sync_ms(&self) -> u64 {
        let sync_ms = |(id, report): (_, &Report)| self.round_trip_ms(self.me, id) + report.sync_ms;
        let vouching = self.fresh_reports().filter(|(_, report)| report.vouches);
        let of_majority = vouching.map(sync_ms).sorted_unstable().nth(self.reports().count() / 2);
        of_majority.or_else(|| self.fresh_reports().map(sync_ms).max()).unwrap_or(0)
    }

    /// How long a command would take if `id` led.
    pub fn commit_ms(&self, id: MemberId) -> u64 {
        self.commit_ms_with(id, self.quorum_sync_ms(id))
    }

    /// The same if its links took no time.
    pub fn work_ms(&self, id: MemberId) -> u64 {
        self.commit_ms_with(id, median(self.reports().map(|(_, report)| report.sync_ms)))
    }

    fn commit_ms_with(&self, id: MemberId, quorum_sync_ms: u64) -> u64 {
        let Report { sync_ms, apply_ms, is_stuck, .. } = *self.report(id);
        let own_sync_ms = if is_stuck { sync_ms.max(LONGEST_MS) } else { sync_ms };
        quorum_sync_ms.max(own_sync_ms / OWN_SYNC_DISCOUNT) + apply_ms
    }

    /// The reports that are as fresh as a full link allows.
    fn recent_reports(&self) -> impl Iterator<Item = (MemberId, &Report)> {
        self.reports_within(TURN_ON_LINK_MS)
    }

    /// The bytes a second that `leader`'s link carries in slow transfers, in its busier direction.
    pub fn load(&self, leader: MemberId) -> u64 {
        let followers = self.recent_reports().filter(|(id, _)| *id != leader);
        // A full link holds up the leader's reports, so one stands for as long as the rate in it would.
        let own = self.reports_within(MEMORY_MS).find(|(id, _)| *id == leader);
        let own = own.map_or(0, |(_, report)| report.inflow);
        own.max(followers.map(|(_, report)| report.inflow).sum())
    }

    /// Whether `leader` and the voters that hear it are a majority.
    pub fn majority_follows(&self, leader: MemberId) -> bool {
        let follows = |(id, report): &(_, &Report)| *id != leader && !report.hears_no_leader;
        1 + self.recent_reports().filter(follows).count() > self.reports().count() / 2
    }

    /// Whether `leader` is passing on large entries slowly, and nobody has applied more than this replica.
    pub fn awaits_parcels(&self, leader: MemberId) -> bool {
        self.recent_reports().any(|(id, report)| id == leader && report.sends_parcels)
            && self.load(leader) > 0
            && self.majority_follows(leader)
            && self.recent_reports().all(|(_, report)| report.applied_ms <= self.own.applied_ms)
    }

    /// The longest that one of the last probes of `id` took.
    pub fn longest_probe_ms(&self, id: MemberId) -> u64 {
        self.others.get(&id).and_then(|peer| peer.samples_ms.iter().copied().max()).unwrap_or(0)
    }

    /// The other voters but `leader` that this replica hears from.
    pub fn fellows(&self, leader: MemberId) -> impl Iterator<Item = MemberId> {
        self.recent_reports().map(|(id, _)| id).filter(move |id| ![leader, self.me].contains(id))
    }

    /// Each voter but `except` whose vote counts in full and that will stay, with its [`Peers::commit_ms`].
    /// One with no permit counts only for another that has none.
    pub fn rivals(&self, except: MemberId) -> impl Iterator<Item = (MemberId, u64)> {
        let rivals = self.reports().filter(move |(id, report)| *id != except && report.vouches);
        let staying = rivals.filter(|(_, report)| !report.is_draining);
        let serving = staying.filter(|(_, report)| !report.lacks_permit || self.own.lacks_permit);
        serving.map(|(id, _)| (id, self.commit_ms(id)))
    }

    /// Whether this replica has no permit to serve, while another that could lead has one.
    pub fn should_give_way(&self) -> bool {
        let serves = |it: &Report| it.vouches && !it.is_draining && !it.lacks_permit;
        self.own.lacks_permit && self.fresh_reports().any(|(_, report)| serves(report))
    }

    /// How soon the best of them would commit in place of `leader`, under the present load.
    ///
    /// A heavy load makes each voter late now and then, and at any moment one of them is not. So none is
    /// trusted to apply sooner than most followers have at their recent worst.
    pub fn best_rival_ms(&self, leader: MemberId) -> Option<u64> {
        let followers = self.fresh_reports().filter(|(id, _)| *id != leader);
        let peak = |id| self.others.get(&id).map_or(&self.applying, |peer| &peer.applying).ms();
        let peaks_ms = followers.map(|(id, _)| peak(id)).sorted_unstable().collect_vec();
        // With two followers it is the lesser, so that one slow follower excuses no leader.
        let usual_ms = peaks_ms.get(peaks_ms.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let under_load = |(id, ms)| ms + usual_ms.saturating_sub(self.report(id).apply_ms);
        self.rivals(leader).map(under_load).min()
    }

    /// Whether all the running voters are quick, and none wants another leader.
    pub fn are_content(&self) -> bool {
        self.fresh_reports().all(|(_, report)| {
            report.sync_ms + report.apply_ms < QUICK_MS
                && report.opposes.or(report.resigns).is_none()
                && !report.hears_no_leader
        })
    }

    pub fn has_resigned(&self, leader: LeaderId) -> bool {
        self.report(leader.node_id).resigns == Some(leader)
    }

    /// Whether the other voters that are not draining could elect a leader by themselves.
    pub fn others_can_go_on(&self) -> bool {
        self.is_majority(|report| !report.is_draining && !std::ptr::eq(report, &self.own))
    }

    /// Whether those that oppose `leader` could elect another by themselves.
    pub fn majority_opposes(&self, leader: LeaderId) -> bool {
        self.is_majority(|report| report.opposes == Some(leader))
    }

    /// The same for those that oppose the leader that they hear, or hear none.
    pub fn majority_wants_a_leader(&self) -> bool {
        self.is_majority(|report| report.opposes.is_some() || report.hears_no_leader)
    }

    fn is_majority(&self, holds: impl Fn(&Report) -> bool) -> bool {
        let counts = |report: &Report| holds(report) && report.vouches && !report.is_stuck;
        self.fresh_reports().filter(|(_, report)| counts(report)).count()
            > self.reports().count() / 2
    }

    /// How far this replica has applied behind the median voter, so never for more than a minority.
    pub fn behind_ms(&self) -> u64 {
        let applied = self.reports().map(|(_, report)| report.applied_ms);
        median(applied).saturating_sub(self.own.applied_ms)
    }

    /// In what way this replica is much slower than the median voter.
    pub fn slowness(&self) -> Option<Slowness> {
        let usual_link_ms = median(self.reports().map(|(id, _)| self.quorum_round_trip_ms(id)));
        let usual_sync_ms = median(self.reports().map(|(_, report)| report.sync_ms));
        // A replica at a distant site is not slow while it has a neighbour there.
        let nearest_ms = self.own.round_trips_ms.values().copied().min()?;
        if nearest_ms > 2 * usual_link_ms + SLOW_LINK_MS {
            Some(Slowness::Link)
        } else if self.own.sync_ms > 2 * usual_sync_ms + SLOW_DISK_MS {
            Some(Slowness::Disk)
        } else {
            (self.behind_ms() > BEHIND_MS).then_some(Slowness::Behind)
        }
    }
}

/// The least value that a majority of them do not exceed.
fn median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
