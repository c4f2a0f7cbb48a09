//! How far the draft may run. Under heavy load it keeps out of the way of rewinds.
//!
//! A denial rewinds the draft to its transaction, and a seal rewinds it to the cut. Both come more
//! often and reach back over more transactions as the rate rises, until each one runs three times.
//! So a loaded draft trails the log by the time that a denial takes to arrive, and waits at a cut
//! for its block. Pace changes when a step runs, and never what it does.

use std::collections::VecDeque;

use kestrel_protocol::Position;

/// The load is heavy when this many records arrive in [`TRAIL_MS`]: 10,000 a second.
pub const HEAVY_RECORDS: u64 = 2_000;
/// Long enough for the leading builder to execute a transaction, ask about it, and log the answer.
const TRAIL_MS: u64 = 200;
/// How long a draft waits at a cut. After that, the block probably ends at a later one.
pub const CUT_WAIT_MS: u64 = 1_000;
/// Steps come due in batches of this long, which are cheaper to read ahead.
const MARK_MS: u64 = 20;

/// Time is the log's stamps.
pub(super) struct Pace {
    pub heavy_records: u64,
    /// The log has had nothing to add since its last record, so the stamps will not move on.
    pub is_log_idle: bool,
    /// The stamp at which a draft that ran ahead of the denials may go on.
    resume_ms: u64,
    /// Stamps and their first positions, from the last [`CUT_WAIT_MS`].
    marks: VecDeque<(u64, Position)>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            heavy_records: HEAVY_RECORDS,
            is_log_idle: false,
            resume_ms: 0,
            marks: VecDeque::new(),
        }
    }
}

impl Pace {
    pub fn arrive(&mut self, position: Position, stamp_ms: u64) {
        if self.marks.back().is_none_or(|(last_ms, _)| stamp_ms >= last_ms + MARK_MS) {
            self.marks.push_back((stamp_ms, position));
            while self.marks.pop_front_if(|(at_ms, _)| *at_ms + CUT_WAIT_MS < stamp_ms).is_some() {}
        }
    }

    /// A deep rewind means that the leading builder is late, and that more denials are on their way.
    pub fn on_denied(&mut self, rewound_records: u64) {
        if 2 * rewound_records >= self.heavy_records {
            self.resume_ms = self.now_ms() + TRAIL_MS;
        }
    }

    pub fn is_resting(&self) -> bool {
        !self.is_log_idle && self.now_ms() < self.resume_ms
    }

    pub fn is_heavy(&self, log_end: Position) -> bool {
        !self.is_log_idle && log_end.0 - self.first_recent(log_end).0 >= self.heavy_records
    }

    /// Where the draft should stop for now. `block_ends` are the places where it could be sealed.
    pub fn limit(
        &self,
        log_end: Position,
        mut block_ends: impl Iterator<Item = Position>,
    ) -> Position {
        if !self.is_heavy(log_end) {
            return log_end;
        }
        let due = self.first_recent(log_end);
        let is_fresh = |end: &Position| self.marks.front().is_some_and(|(_, first)| first < end);
        block_ends.find(is_fresh).map_or(due, |end| end.min(due))
    }

    fn now_ms(&self) -> u64 {
        self.marks.back().map_or(0, |(at_ms, _)| *at_ms)
    }

    /// The first record of the last [`TRAIL_MS`].
    fn first_recent(&self, log_end: Position) -> Position {
        let old = self.marks.partition_point(|(at_ms, _)| at_ms + TRAIL_MS <= self.now_ms());
        self.marks.get(old).map_or(log_end, |(_, position)| *position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace after `for_ms` at `per_ms` records a millisecond, and the end of that log.
    fn after(for_ms: u64, per_ms: u64) -> (Pace, Position) {
        let mut pace = Pace::default();
        (0..for_ms * per_ms).for_each(|at| pace.arrive(Position(at), at / per_ms));
        (pace, Position(for_ms * per_ms))
    }

    fn limit((pace, log_end): &(Pace, Position), block_ends: &[u64]) -> u64 {
        pace.limit(*log_end, block_ends.iter().copied().map(Position)).0
    }

    #[test]
    fn a_lightly_loaded_draft_runs_to_the_end_of_the_log() {
        assert_eq!(limit(&after(3_000, 2), &[5_900]), 6_000);
    }

    #[test]
    fn a_heavily_loaded_draft_trails() {
        assert_eq!(limit(&after(3_000, 50), &[]), 140_000);
    }

    #[test]
    fn it_waits_at_a_cut_for_a_second_at_most() {
        let heavy = after(3_000, 50);
        assert_eq!(limit(&heavy, &[110_000]), 110_000);
        assert_eq!(limit(&heavy, &[90_000]), 140_000);
    }

    #[test]
    fn a_draft_rests_after_a_deep_rewind_only() {
        let (mut pace, log_end) = after(3_000, 50);
        pace.on_denied(100);
        assert!(!pace.is_resting());
        pace.on_denied(5_000);
        assert!(pace.is_resting());
        pace.arrive(log_end, 3_000 + TRAIL_MS);
        assert!(!pace.is_resting());
    }

    #[test]
    fn the_end_of_a_burst_runs_once_the_log_is_idle() {
        let mut heavy = after(3_000, 50);
        heavy.0.is_log_idle = true;
        assert_eq!(limit(&heavy, &[110_000]), 150_000);
    }
}
