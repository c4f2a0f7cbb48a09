//! When a call that has had no answer may be sent again, so that repeats never multiply an overload.

use std::time::Duration;

/// How long an attempt is alone, at least, before another replica is tried beside it.
pub const LEAST_DELAY: Duration = Duration::from_millis(100);
/// How long an attempt stays open before its reply is taken for lost.
const LEAST_TIMEOUT: Duration = Duration::from_secs(1);
pub const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// One hedge in this many calls may prove needless, after a burst of as many hedges.
const CALLS_PER_HEDGE: u32 = 10;
const MOST_DEBT: u32 = 2 * CALLS_PER_HEDGE * CALLS_PER_HEDGE;

/// What one node has learnt about one kind of call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hedging {
    /// A moving average of the time that answered attempts took.
    usual: Duration,
    /// The calls that are still needed to pay for needless hedges.
    debt: u32,
    /// The least timeout since calls last went unanswered. Without it, a group that takes longer than
    /// the timeout would never be heard, and so never raise what is usual.
    backed_off: Duration,
}

impl Hedging {
    /// How long the first attempt is alone.
    pub fn delay(&self) -> Duration {
        match self.debt < MOST_DEBT / 2 {
            true => (2 * self.usual).clamp(LEAST_DELAY, LONGEST_TIMEOUT),
            false => self.timeout(),
        }
    }

    pub fn timeout(&self) -> Duration {
        (4 * self.usual).max(self.backed_off).clamp(LEAST_TIMEOUT, LONGEST_TIMEOUT)
    }

    /// Notes a call whose attempts ran out of time.
    pub fn unanswered(&mut self) {
        self.backed_off = 2 * self.timeout();
    }

    /// Notes what an attempt took after others had run out of time, so that the next call's do not.
    pub fn outlasted(&mut self, took: Duration) {
        self.backed_off = 2 * took;
    }

    /// Notes an attempt that was answered, and how many were made after it.
    pub fn answered(&mut self, took: Duration, needless: u32) {
        self.backed_off = self.backed_off.min(2 * took);
        self.usual = (self.usual * 7 + took) / 8;
        self.debt = MOST_DEBT.min(self.debt.saturating_sub(1) + needless * CALLS_PER_HEDGE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 calls are hedged, if they take these times in turn.
    fn hedged(times_ms: &[u64]) -> usize {
        let mut hedging = Hedging::default();
        let times = times_ms.iter().cycle().take(1_000).map(|ms| Duration::from_millis(*ms));
        let is_hedged = |took: &Duration| {
            let is_hedged = *took > hedging.delay();
            hedging.answered(*took, is_hedged.into());
            is_hedged
        };
        times.filter(is_hedged).count()
    }

    #[test]
    fn calls_that_are_all_slow_are_soon_left_alone() {
        assert!(hedged(&[400]) < 10 && hedged(&[3_000]) < 10);
    }

    #[test]
    fn calls_that_are_often_slow_are_hedged_within_the_budget_and_rare_ones_always() {
        assert!((90..=115).contains(&hedged(&[1, 1, 1, 1, 500])));
        let mut rare = [1; 50];
        rare[0] = 500;
        assert_eq!(hedged(&rare), 20);
    }
}
