//! How long a send may wait for its signature check.
//!
//! A burst drains by itself, so its sends may wait. A queue that never empties is overload. Waiting
//! then gains nobody a place, and makes wallets send again, so that admission checks every copy.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits::{CHECK_QUEUE_TIME, STANDING_QUEUE_TIME};

#[derive(Default)]
pub struct QueueTimeout {
    /// The first and the latest of a run of batches that have all left sends behind them.
    standing: Mutex<Option<(Instant, Instant)>>,
}

impl QueueTimeout {
    /// The longest wait to allow in a batch that starts `now`.
    pub fn for_batch(&self, now: Instant, has_emptied_queue: bool) -> Duration {
        let mut standing = self.standing.lock();
        // A full batch may have taken the last send, and that shows only in the pause after it.
        let unbroken = standing.filter(|(_, latest)| now - *latest < CHECK_QUEUE_TIME);
        let since = unbroken.map_or(now, |(since, _)| since);
        *standing = (!has_emptied_queue).then_some((since, now));
        let has_stood = !has_emptied_queue && now - since >= CHECK_QUEUE_TIME;
        if has_stood { STANDING_QUEUE_TIME } else { CHECK_QUEUE_TIME }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_stands_shortens_the_wait() {
        let (queue_timeout, start) = (QueueTimeout::default(), Instant::now());
        let at = |halves| start + CHECK_QUEUE_TIME / 2 * halves;
        let batches = [(0, false), (1, false), (2, false), (3, true), (4, false), (5, false)];
        let is_short = batches.map(|(time, emptied)| {
            queue_timeout.for_batch(at(time), emptied) == STANDING_QUEUE_TIME
        });
        assert_eq!(is_short, [false, false, true, false, false, false]);
    }

    #[test]
    fn a_burst_is_not_judged_by_one_that_ended_long_ago_on_a_full_batch() {
        let (queue_timeout, start) = (QueueTimeout::default(), Instant::now());
        queue_timeout.for_batch(start, false);
        assert_eq!(queue_timeout.for_batch(start + 10 * CHECK_QUEUE_TIME, false), CHECK_QUEUE_TIME);
    }
}
