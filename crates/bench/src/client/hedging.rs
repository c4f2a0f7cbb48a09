//! When a patient client's send that has had no answer also goes to a second node.
//!
//! A copy costs the log as much as a new send. If copies went at a fixed delay, a chain whose answers
//! took about that long would get every send twice, and become slower still. So the delay follows the
//! answers, and copies have a budget.

use std::time::Duration;

use crate::history::Time;

const LEAST_DELAY: Duration = Duration::from_secs(1);
/// The delay is this many usual answers.
const USUAL_PER_DELAY: u32 = 3;
/// One call in this many may be copied, and this many besides.
const CALLS_PER_COPY: f64 = 20.0;
const FREE_COPIES: f64 = 1_000.0;
/// The budget is that of about this much time.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Hedging {
    /// A moving average of the time that answers take.
    usual: Duration,
    /// The copies that recent calls have paid for, less those that were made.
    credit: f64,
    last_sent: Option<Time>,
}

impl Hedging {
    /// An answer within this time is prompt.
    pub fn delay(&self) -> Duration {
        LEAST_DELAY.max(USUAL_PER_DELAY * self.usual)
    }

    /// One slow node must not make its own pace seem usual at once.
    pub fn note_answer(&mut self, took: Duration) {
        self.usual = (self.usual * 31 + took.min(self.delay())) / 32;
    }

    pub fn note_sent(&mut self, calls: usize, now: Time) {
        let passed = self.last_sent.replace(now).map_or(Duration::ZERO, |last| now - last);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        self.credit = self.credit * kept + calls as f64 / CALLS_PER_COPY;
    }

    /// Takes so many copies from the budget, if it has any left.
    pub fn may_copy(&mut self, calls: usize) -> bool {
        let has_room = self.credit + FREE_COPIES > 0.0;
        self.credit -= if has_room { calls as f64 } else { 0.0 };
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_outgrows_answers_that_are_all_slow() {
        let mut hedging = Hedging::default();
        assert_eq!(hedging.delay(), LEAST_DELAY);
        (0..200).for_each(|_| hedging.note_answer(Duration::from_millis(1_600)));
        assert!(hedging.delay() > Duration::from_secs(4));
    }

    #[test]
    fn a_twentieth_of_the_calls_are_copied_when_all_are_late() {
        let mut hedging = Hedging::default();
        let is_copied = |step: &u64| {
            hedging.note_sent(500, Time::from_ms(10 * step));
            hedging.may_copy(500)
        };
        let copied = (0..6_000).filter(is_copied).count();
        assert!((250..350).contains(&copied), "{copied}");
    }
}
