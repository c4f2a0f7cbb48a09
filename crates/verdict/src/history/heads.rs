//! What the reads of Harrowgate's head say about a moment. Reads are linearizable, and may overlap.

use std::time::Duration;

use super::{History, Time};

/// A moment is unwatched if the chain then went on for this long before a read of the head began that was
/// answered. An outage, or a stall of the generator's own, hides no block and so must not count. Each gap
/// between two blocks therefore counts for `LONGEST_STEP` at most.
const LONGEST_UNWATCHED: Duration = Duration::from_secs(8);
const LONGEST_STEP: Duration = Duration::from_secs(1);

pub struct Heads<'a> {
    history: &'a History,
    /// When each read began, and the lowest head that it or any later one gave.
    asked: Vec<(Time, u64)>,
    /// When each was answered, and the highest head that it or any earlier one gave.
    answered: Vec<(Time, u64)>,
}

impl<'a> Heads<'a> {
    pub fn of(history: &'a History) -> Self {
        let mut asked = Vec::from_iter(history.heads.iter().map(|it| (it.asked, it.number)));
        let mut answered = Vec::from_iter(history.heads.iter().map(|it| (it.answered, it.number)));
        asked.sort_unstable();
        answered.sort_unstable();
        for later in 1..answered.len() {
            answered[later].1 = answered[later].1.max(answered[later - 1].1);
        }
        for later in (1..asked.len()).rev() {
            asked[later - 1].1 = asked[later - 1].1.min(asked[later].1);
        }
        Self { history, asked, answered }
    }

    fn next_read(&self, time: Time) -> Option<(Time, u64)> {
        self.asked.get(self.asked.partition_point(|(asked, _)| *asked <= time)).copied()
    }

    /// The highest that the head can have been.
    pub fn most_at(&self, time: Time) -> u64 {
        self.next_read(time).map_or(u64::MAX, |(_, number)| number)
    }

    /// The lowest that it can have been.
    pub fn least_at(&self, time: Time) -> u64 {
        let earlier = &self.answered[..self.answered.partition_point(|(at, _)| *at < time)];
        earlier.last().map_or(self.history.opening.number, |(_, number)| *number)
    }

    /// When a read first showed that this block was committed.
    pub fn first_showing(&self, number: u64) -> Option<Time> {
        let first = self.answered.partition_point(|(_, head)| *head < number);
        self.answered.get(first).map(|(at, _)| *at)
    }

    /// Whether [`Self::most_at`] rests on a read that came too late to prove anything.
    pub fn is_unwatched(&self, time: Time) -> bool {
        let (blocks, next) = (&self.history.blocks, self.next_read(time));
        let since = &blocks[blocks.partition_point(|block| block.seen < time)..];
        let steps =
            since.windows(2).take_while(|pair| next.is_none_or(|(at, _)| pair[1].seen < at));
        let mut passed = Duration::ZERO;
        steps.map(|pair| LONGEST_STEP.min(pair[1].seen - pair[0].seen)).any(|step| {
            passed += step;
            passed > LONGEST_UNWATCHED
        })
    }
}
