//! How long a send may wait for its signature check.
//!
//! A burst drains by itself, so its sends may wait. A queue that never empties is overload. Waiting
//! then gains nobody a place, and makes wallets send again, so that the door checks every copy.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::limits::{CHECK_QUEUE_TIME, STANDING_QUEUE_TIME};

#[derive(Default)]
pub struct Patience {
    /// Since when every batch has left sends behind it.
    standing_since: Mutex<Option<Instant>>,
}

impl Patience {
    /// The longest wait to allow in a batch that starts `now`.
    pub fn for_batch(&self, now: Instant, has_emptied_queue: bool) -> Duration {
        let mut since = self.standing_since.lock();
        *since = since.or(Some(now)).filter(|_| !has_emptied_queue);
        match *since {
            Some(since) if now - since >= CHECK_QUEUE_TIME => STANDING_QUEUE_TIME,
            _ => CHECK_QUEUE_TIME,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_stands_shortens_the_wait() {
        let (patience, start) = (Patience::default(), Instant::now());
        let at = |halves| start + CHECK_QUEUE_TIME / 2 * halves;
        let batches = [(0, false), (1, false), (2, false), (3, true), (4, false), (5, false)];
        let is_short = batches
            .map(|(time, emptied)| patience.for_batch(at(time), emptied) == STANDING_QUEUE_TIME);
        assert_eq!(is_short, [false, false, true, false, false, false]);
    }
}
