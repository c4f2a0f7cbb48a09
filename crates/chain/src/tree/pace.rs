//! How far the pending block may run. Under heavy load it keeps out of the way of rewinds.
//!
//! A denial rewinds the pending block to its transaction, and a seal rewinds it to the cut. Both
//! come more often and reach back over more transactions as the rate rises, until each one runs
//! three times. So a loaded pending block trails the log by the time that a denial takes to arrive,
//! and waits at a cut for its block. Pace changes when a step runs, and never what it does.

use std::collections::VecDeque;

use kestrel_protocol::Position;

/// The log is rushing when this many records arrive in [`TRAIL_MS`]: 10,000 a second. Twice as many
/// are a large backlog, and half as many a deep rewind.
const RUSH_RECORDS: u64 = 2_000;
/// Long enough for the leading builder to execute a transaction, ask about it, and log the answer.
const TRAIL_MS: u64 = 200;
/// How long a pending block waits at a cut. After that, the block probably ends at a later one.
pub const CUT_WAIT_MS: u64 = 1_000;
/// Steps come due in batches of this long, which are cheaper to read ahead.
const MARK_MS: u64 = 20;

/// Time is the log's timestamps.
pub(super) struct Pace {
    pub rush_records: u64,
    /// The log has had nothing to add since its last record, so the timestamps will not move on.
    pub is_log_idle: bool,
    /// Where the leading builder has had legs screened to. It overrides all the rest.
    pub stop: Option<Position>,
    log_end: Position,
    /// The furthest that any pending block has run.
    reached: Position,
    /// The timestamp at which a pending block that ran ahead of the denials may go on.
    resume_ms: u64,
    /// Timestamps and their first positions, from the last [`CUT_WAIT_MS`].
    marks: VecDeque<(u64, Position)>,
}

impl Pace {
    pub fn new(start: Position) -> Self {
        Self {
            rush_records: RUSH_RECORDS,
            is_log_idle: false,
            stop: None,
            log_end: start,
            reached: start,
            resume_ms: 0,
            marks: VecDeque::new(),
        }
    }

    /// Where a pending block that ends at `pending_end` should stop for now. `block_ends` are the
    /// places where it could be sealed.
    pub fn limit(
        &self,
        pending_end: Position,
        mut block_ends: impl Iterator<Item = Position>,
    ) -> Position {
        match self.stop {
            Some(stop) => stop,
            None if self.is_resting() => pending_end,
            None if !self.is_rushing() => self.log_end,
            None => {
                let due = self.first_recent();
                let is_fresh = |end: &_| self.marks.front().is_some_and(|(_, first)| first < end);
                // A rewound pending block goes back to where it was, since readers have seen that.
                block_ends.find(is_fresh).map_or(due, |end| end.min(due)).max(self.reached)
            }
        }
    }

    /// Whether rewinds are worth avoiding. A backlog counts as well as a rush, since closed
    /// admission stops arrivals just when the backlog is largest.
    pub fn is_load_heavy(&self, pending_end: Position) -> bool {
        self.is_rushing() || self.log_end.0 - pending_end.0 >= 2 * self.rush_records
    }

    pub fn is_resting(&self) -> bool {
        !self.is_log_idle && self.now_ms() < self.resume_ms
    }

    pub fn on_record(&mut self, timestamp_ms: u64) {
        if self.marks.back().is_none_or(|(last_ms, _)| timestamp_ms >= last_ms + MARK_MS) {
            self.marks.push_back((timestamp_ms, self.log_end));
            while self
                .marks
                .pop_front_if(|(at_ms, _)| *at_ms + CUT_WAIT_MS < timestamp_ms)
                .is_some()
            {}
        }
        self.log_end = self.log_end.next();
    }

    pub fn on_executed(&mut self, pending_end: Position) {
        self.reached = self.reached.max(pending_end);
    }

    /// A deep rewind by a denial from the log means that the leading builder is late, and that more
    /// are on their way.
    pub fn on_denied(&mut self, rewound_records: u64) {
        if 2 * rewound_records >= self.rush_records {
            self.resume_ms = self.now_ms() + TRAIL_MS;
        }
    }

    fn is_rushing(&self) -> bool {
        !self.is_log_idle && self.log_end.0 - self.first_recent().0 >= self.rush_records
    }

    fn now_ms(&self) -> u64 {
        self.marks.back().map_or(0, |(at_ms, _)| *at_ms)
    }

    /// The first record of the last [`TRAIL_MS`].
    fn first_recent(&self) -> Position {
        let old = self.marks.partition_point(|(at_ms, _)| at_ms + TRAIL_MS <= self.now_ms());
        self.marks.get(old).map_or(self.log_end, |(_, position)| *position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PENDING_END: u64 = 1_000;

    /// The pace after `for_ms` at `per_ms` records a millisecond.
    fn after(for_ms: u64, per_ms: u64) -> Pace {
        let mut pace = Pace::new(Position(0));
        (0..for_ms * per_ms).for_each(|at| pace.on_record(at / per_ms));
        pace
    }

    fn limit(pace: &Pace, block_ends: &[u64]) -> u64 {
        pace.limit(Position(PENDING_END), block_ends.iter().copied().map(Position)).0
    }

    #[test]
    fn a_lightly_loaded_pending_block_runs_to_the_end_of_the_log() {
        assert_eq!(limit(&after(3_000, 2), &[5_900]), 6_000);
    }

    #[test]
    fn in_a_rush_a_pending_block_trails_but_goes_back_to_where_it_was() {
        let mut pace = after(3_000, 50);
        assert_eq!(limit(&pace, &[]), 140_000);
        pace.on_executed(Position(145_000));
        assert_eq!(limit(&pace, &[]), 145_000);
    }

    #[test]
    fn it_waits_at_a_cut_for_a_second_at_most() {
        let pace = after(3_000, 50);
        assert_eq!(limit(&pace, &[110_000]), 110_000);
        assert_eq!(limit(&pace, &[90_000]), 140_000);
    }

    #[test]
    fn a_pending_block_rests_after_a_deep_rewind_only() {
        let mut pace = after(3_000, 2);
        pace.on_denied(100);
        assert_eq!(limit(&pace, &[]), 6_000);
        pace.on_denied(5_000);
        assert_eq!(limit(&pace, &[]), PENDING_END);
        pace.on_record(3_000 + TRAIL_MS);
        assert_eq!(limit(&pace, &[]), 6_001);
    }

    #[test]
    fn the_end_of_a_burst_runs_once_the_log_is_idle() {
        let mut pace = after(3_000, 50);
        pace.on_denied(5_000);
        pace.is_log_idle = true;
        assert_eq!(limit(&pace, &[110_000]), 150_000);
    }

    #[test]
    fn a_stop_overrides_the_rest() {
        let mut pace = after(3_000, 50);
        pace.on_executed(Position(150_000));
        pace.on_denied(5_000);
        pace.stop = Some(Position(120_000));
        assert_eq!(limit(&pace, &[110_000]), 120_000);
    }

    #[test]
    fn the_load_is_heavy_in_a_rush_or_with_a_large_backlog() {
        assert!(after(3_000, 50).is_load_heavy(Position(150_000)));
        let is_heavy = |pending_end| after(3_000, 2).is_load_heavy(Position(pending_end));
        assert_eq!([2_000, 2_001].map(is_heavy), [true, false]);
    }
}
