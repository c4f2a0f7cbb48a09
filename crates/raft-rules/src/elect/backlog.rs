//! Times a stage that entries pass through in order, from how far its input and output have got.

use std::collections::VecDeque;

/// With this many waiting, the oldest one's age already says all that there is to say.
const MAX_MARKS: usize = 1_024;

#[derive(Default)]
pub struct TimedBacklog {
    /// Indexes that have gone in and not come out, each with when it was first seen.
    marks: VecDeque<(u64, u64)>,
    entered: u64,
    last_took_ms: u64,
}

impl TimedBacklog {
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// Counts a wait of the same stage that no entry shows, until the next entry has passed.
    pub fn waited(&mut self, for_ms: u64) {
        self.last_took_ms = self.last_took_ms.max(for_ms);
    }

    /// How long the last entries took, or the oldest has waited if that is longer.
    pub fn observe(&mut self, entered: u64, left: u64, now_ms: u64) -> u64 {
        // The log may have been truncated.
        while self.marks.pop_back_if(|(index, _)| *index > entered).is_some() {}
        if std::mem::replace(&mut self.entered, entered) < entered && self.marks.len() < MAX_MARKS {
            self.marks.push_back((entered, now_ms));
        }
        while let Some((_, at_ms)) = self.marks.pop_front_if(|(index, _)| *index <= left) {
            self.last_took_ms = now_ms - at_ms;
        }
        self.last_took_ms.max(self.marks.front().map_or(0, |(_, at_ms)| now_ms - at_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_stage_shows_at_once_and_a_slow_one_is_remembered_while_idle() {
        let mut backlog = TimedBacklog::default();
        let steps = [(1, 1, 0), (2, 1, 10), (3, 1, 310), (3, 3, 810), (3, 3, 9_000), (4, 4, 9_010)];
        let times = steps.map(|(entered, left, now_ms)| backlog.observe(entered, left, now_ms));
        assert_eq!(times, [0, 0, 300, 500, 500, 0]);
    }

    #[test]
    fn truncated_entries_are_not_waited_for() {
        let mut backlog = TimedBacklog::default();
        backlog.observe(9, 5, 0);
        assert_eq!(backlog.observe(5, 5, 1_000), 0);
    }
}
