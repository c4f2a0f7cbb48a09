//! One replica's idea of its group's time, as a state machine with no clock of its own.
//!
//! The group's time is this machine's *uptime* plus an offset. Uptime is monotonic, and counts from
//! the boot. Wall clocks have two effects on the offset, and no other:
//!
//! - It *slews* toward the time that a majority of them have steadily shown, by at most 1%.
//! - It is *set* from them when no replica has one, which is so only after they have all rebooted.
//!   If they nearly agree with the other group's time, the step goes to that. If that group has none either,
//!   nothing on these machines can tell an outage from a leap, however short. So the step waits
//!   until an *outside* clock agrees: the time sources', or an operator's. So does a step that the
//!   other group contradicts. Only a new group takes its wall clocks as they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The group's time runs faster or slower than uptime by at most one part in this many.
pub const SLEW_DIVISOR: u64 = 100;
/// A wall clock counts once it has kept pace with uptime for this long.
pub const STEADY_MS: u64 = 60_000;
/// The same when there is no time to go on from, and the group waits.
pub const STEADY_TO_SET_MS: u64 = 5_000;
/// The longest step forward from the last entry's time that is taken without that wait.
pub const SHORT_DOWNTIME_MS: u64 = 10_000;
/// An outside clock confirms a time that is this close to what its reading can mean.
const OUTSIDE_AGREEMENT_MS: u64 = 5_000;
/// Wall clocks agree if they are this close.
const AGREEMENT_MS: i64 = 2_000;
/// A wall clock has leapt if it gains or loses this much between two readings.
const LEAP_MS: u64 = 250;
/// A wall clock is known exactly enough if it was read to within this.
const EXACT_MS: u64 = 25;
/// An answer gives the group's time by itself if its round trip is this short.
const QUICK_MS: u64 = 2 * EXACT_MS;
/// A member that has not answered for this long does not count, and starts afresh.
const SILENCE_MS: u64 = 5_000;

/// What a replica tells the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub wall_ms: u64,
    /// The group's time if `is_set`, and otherwise that of its last entry.
    pub group_ms: u64,
    pub is_set: bool,
    pub leads: bool,
}

/// A reading of a clock that is not a replica's, as the least and the most that its offset can be.
#[derive(Clone, Copy)]
pub struct Outside([i64; 2]);

impl Outside {
    /// The clock showed a time in `shown_ms`, at some moment between these two uptimes.
    pub fn new(shown_ms: [u64; 2], [asked_ms, heard_ms]: [u64; 2]) -> Self {
        Self([shown_ms[0] as i64 - heard_ms as i64, shown_ms[1] as i64 - asked_ms as i64])
    }

    /// The least by which a clock with this offset is ahead of it, or behind it if that is negative.
    pub fn lead_of(self, offset_ms: i64) -> i64 {
        offset_ms - offset_ms.clamp(self.0[0], self.0[1])
    }

    pub fn confirms(self, offset_ms: i64) -> bool {
        self.lead_of(offset_ms).unsigned_abs() <= OUTSIDE_AGREEMENT_MS
    }
}

/// One member's wall clock, against this machine's uptime.
struct Wall {
    offset_ms: i64,
    /// How far out that may be, which is half a round trip.
    error_ms: u64,
    steady_since_ms: u64,
    heard_ms: u64,
}

/// The quickest answer so far from a member that has the group's time.
#[derive(Clone, Copy)]
struct Answer {
    /// The least and the most that the offset can be.
    span_ms: [i64; 2],
    first_heard_ms: u64,
}

pub struct GroupClock {
    offset_ms: Option<i64>,
    answer: Option<Answer>,
    /// The time of the latest entry that is known. The group's time has reached it.
    floor_ms: u64,
    walls: BTreeMap<String, Wall>,
    adjusted_ms: u64,
    /// The most that the offset of the other group's time can be.
    witness_ms: Option<i64>,
    /// The least that it can be.
    least_witness_ms: i64,
    is_founder: bool,
    operator: Option<Outside>,
    /// The time sources that answered when they were last asked.
    sources: Vec<Outside>,
    /// When this replica was first seen to have rejoined.
    rejoined_ms: Option<u64>,
}

impl GroupClock {
    /// `offset_ms` is what an earlier process had, in this boot.
    pub fn new(offset_ms: Option<i64>, uptime_ms: u64) -> Self {
        let (floor_ms, walls, witness_ms, rejoined_ms) = Default::default();
        Self {
            offset_ms,
            answer: None,
            floor_ms,
            walls,
            adjusted_ms: uptime_ms,
            witness_ms,
            least_witness_ms: i64::MIN,
            is_founder: false,
            operator: None,
            sources: Vec::new(),
            rejoined_ms,
        }
    }

    /// Notes that this process has started its group from nothing.
    pub fn found_group(&mut self) {
        self.is_founder = true;
    }

    pub fn hear_operator(&mut self, clock: Outside) {
        self.operator = Some(clock);
    }

    pub fn hear_sources(&mut self, sources: Vec<Outside>) {
        self.sources = sources;
    }

    /// Notes that this replica has rejoined, so its group can go on without whoever is still away.
    pub fn rejoined(&mut self, uptime_ms: u64) {
        self.rejoined_ms.get_or_insert(uptime_ms);
    }

    /// Takes a reading that a replica of the other group made between these two uptimes.
    pub fn hear_witness(&mut self, reading: Reading, [asked_ms, heard_ms]: [u64; 2]) {
        if reading.is_set {
            let least_ms = reading.group_ms as i64 - heard_ms as i64;
            self.least_witness_ms = self.least_witness_ms.max(least_ms);
            self.limit_step(reading.group_ms as i64 - asked_ms as i64);
        }
    }

    /// Notes that the offset is no more than this, whatever the wall clocks show.
    pub fn limit_step(&mut self, offset_ms: i64) {
        self.witness_ms = Some(offset_ms.min(self.witness_ms.unwrap_or(i64::MAX)));
    }

    /// The step that the wall clocks ask for, while only an outside clock can let it be taken.
    pub fn unconfirmed_step_ms(&self, voters: usize, uptime_ms: u64) -> Option<i64> {
        self.offset_ms.or_else(|| self.first_offset(voters, uptime_ms)).is_none().then_some(())?;
        self.answer.is_none().then_some(())?;
        Some(self.step_ms(self.wall_offset(voters, uptime_ms)?, uptime_ms))
    }

    /// `None` until it is set. Until then the replica must serve nobody.
    pub fn offset_ms(&self) -> Option<i64> {
        self.offset_ms
    }

    pub fn now_ms(&self, uptime_ms: u64) -> u64 {
        let own_ms = self.offset_ms.map(|offset_ms| uptime_ms.saturating_add_signed(offset_ms));
        own_ms.unwrap_or(0).max(self.floor_ms)
    }

    pub fn reading(&self, wall_ms: u64, leads: bool, uptime_ms: u64) -> Reading {
        let (group_ms, is_set) = (self.now_ms(uptime_ms), self.offset_ms.is_some());
        Reading { wall_ms, group_ms, is_set, leads }
    }

    /// Notes the time of an entry.
    pub fn observe(&mut self, entry_ms: u64) {
        self.floor_ms = self.floor_ms.max(entry_ms);
    }

    /// Takes a member's reading, which it made between these two uptimes of this machine. This
    /// replica's own wall clock comes in the same way.
    pub fn hear(&mut self, member: &str, reading: Reading, [asked_ms, heard_ms]: [u64; 2]) {
        let error_ms = (heard_ms - asked_ms).div_ceil(2);
        let offset_ms = reading.wall_ms as i64 - asked_ms.midpoint(heard_ms) as i64;
        let kept_pace = |last: &&Wall| {
            last.offset_ms.abs_diff(offset_ms) <= LEAP_MS + last.error_ms + error_ms
                && heard_ms <= last.heard_ms + SILENCE_MS
        };
        let last = self.walls.get(member).filter(kept_pace);
        let steady_since_ms = last.map_or(heard_ms, |last| last.steady_since_ms);
        self.walls.insert(member.into(), Wall { offset_ms, error_ms, steady_since_ms, heard_ms });

        let [least, most] = [heard_ms, asked_ms].map(|at| reading.group_ms as i64 - at as i64);
        match self.offset_ms {
            _ if !reading.is_set => self.observe(reading.group_ms),
            None => {
                let span_ms = [least, most];
                let best = self.answer.get_or_insert(Answer { span_ms, first_heard_ms: heard_ms });
                if most - least < best.span_ms[1] - best.span_ms[0] {
                    best.span_ms = span_ms;
                }
                self.offset_ms = self.answered_offset(heard_ms);
            }
            // So whoever leads next goes on from the leader's time, however long it has been away.
            Some(own) if reading.leads => self.offset_ms = Some(own.clamp(least, most)),
            Some(_) => {}
        }
    }

    /// Sets or slews the offset. It is to be called at least once a second.
    pub fn adjust(&mut self, voters: &[String], uptime_ms: u64) {
        self.walls
            .retain(|name, wall| voters.contains(name) && uptime_ms <= wall.heard_ms + SILENCE_MS);
        let Some(offset_ms) = self.offset_ms.or_else(|| self.first_offset(voters.len(), uptime_ms))
        else {
            self.adjusted_ms = uptime_ms;
            return;
        };
        // Time must not stand still at the floor until this clock has caught up with it.
        let offset_ms = offset_ms.max(self.floor_ms as i64 - uptime_ms as i64);
        // A process that was frozen does not make up for it in one step.
        self.adjusted_ms = self.adjusted_ms.max(uptime_ms.saturating_sub(1_000));
        let allowed_ms = (uptime_ms - self.adjusted_ms) / SLEW_DIVISOR;
        self.adjusted_ms += allowed_ms * SLEW_DIVISOR;
        let target = self.majority(voters.len(), STEADY_MS, uptime_ms);
        let gap_ms = target.map_or(0, |[least, most]| offset_ms.clamp(least, most) - offset_ms);
        self.offset_ms = Some(offset_ms + gap_ms.clamp(-(allowed_ms as i64), allowed_ms as i64));
    }

    /// Nothing says where in its round trip a slow answer was made, unless a wall clock agrees with
    /// it. So a quicker one is waited for, until the link has shown that it gives none.
    fn answered_offset(&self, uptime_ms: u64) -> Option<i64> {
        let Answer { span_ms: [least, most], first_heard_ms } = self.answer?;
        let is_best =
            most.abs_diff(least) <= QUICK_MS || first_heard_ms + STEADY_TO_SET_MS <= uptime_ms;
        self.exactly([least, most]).or(is_best.then_some(least))
    }

    fn first_offset(&self, voters: usize, uptime_ms: u64) -> Option<i64> {
        if self.answer.is_some() {
            return self.answered_offset(uptime_ms);
        }
        let offset_ms = self.wall_offset(voters, uptime_ms)?;
        // An empty disk has no dated entry either. One that has rejoined has all that there are.
        let is_new = self.floor_ms == 0 && (self.is_founder || self.rejoined_ms.is_some());
        if is_new || self.operator.is_some_and(|it| it.confirms(offset_ms)) {
            return Some(offset_ms);
        }
        let is_reached = |witness_ms: &i64| offset_ms + SHORT_DOWNTIME_MS as i64 >= *witness_ms;
        if let Some(witness_ms) = self.witness_ms.filter(is_reached) {
            // A log that started behind Harrowgate would take that out of every payment's time to settle.
            return Some(offset_ms.max(self.least_witness_ms).min(witness_ms));
        }
        let agreeing = self.sources.iter().filter(|it| it.confirms(offset_ms)).count();
        (2 * agreeing > self.sources.len()).then_some(offset_ms)
    }

    /// How far an offset would take the time past the last entry's.
    fn step_ms(&self, offset_ms: i64, uptime_ms: u64) -> i64 {
        uptime_ms as i64 + offset_ms - self.floor_ms as i64
    }

    /// The larger the step, and the less the wall clocks agree, the longer they are watched first.
    fn wall_offset(&self, voters: usize, uptime_ms: u64) -> Option<i64> {
        let agreed = |steady_ms| {
            let [least, most] = self.majority(voters, steady_ms, uptime_ms)?;
            (most - least <= AGREEMENT_MS).then_some(least)
        };
        let is_harmless = |offset_ms: &i64| {
            let step_ms = self.step_ms(*offset_ms, uptime_ms);
            self.floor_ms == 0 || (0..=SHORT_DOWNTIME_MS as i64).contains(&step_ms)
        };
        // The clock of a voter that is away would settle it, and after a power cut the group waits
        // for that voter anyway. Once it is back, its clock takes a while to count.
        let goes_on =
            self.rejoined_ms.is_some_and(|at_ms| at_ms + 2 * STEADY_TO_SET_MS <= uptime_ms);
        let disputed = || {
            let [least, most] = self.majority(voters, STEADY_MS, uptime_ms).filter(|_| goes_on)?;
            Some(self.witness_ms.map_or(least, |witness_ms| witness_ms.clamp(least, most)))
        };
        agreed(0).filter(is_harmless).or_else(|| agreed(STEADY_TO_SET_MS)).or_else(disputed)
    }

    /// An answer gives an offset only to within its round trip. This is the place in that span of a
    /// wall clock that agrees with the answer and is known exactly, as this machine's own is.
    fn exactly(&self, [least, most]: [i64; 2]) -> Option<i64> {
        let nearest = |wall: &Wall| wall.offset_ms.clamp(least, most);
        let agrees = |wall: &&Wall| {
            wall.error_ms <= EXACT_MS && nearest(wall).abs_diff(wall.offset_ms) <= LEAP_MS
        };
        self.walls.values().filter(agrees).map(nearest).min()
    }

    /// The offsets that a majority of all voters' wall clocks are at or past, and at or before,
    /// counting those that have been steady for this long. With every voter, both are the median.
    fn majority(&self, voters: usize, steady_ms: u64, uptime_ms: u64) -> Option<[i64; 2]> {
        let steady =
            self.walls.values().filter(|wall| wall.steady_since_ms + steady_ms <= uptime_ms);
        let offset = |&Wall { offset_ms, error_ms, .. }: &Wall| {
            let span = [offset_ms - error_ms as i64, offset_ms + error_ms as i64];
            self.exactly(span).filter(|_| error_ms > EXACT_MS).unwrap_or(offset_ms)
        };
        let mut offsets: Vec<_> = steady.map(offset).collect();
        offsets.sort_unstable();
        let majority = voters / 2 + 1;
        Some([offsets[offsets.len().checked_sub(majority)?], offsets[majority - 1]])
    }
}

#[cfg(test)]
mod tests;
