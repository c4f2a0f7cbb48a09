//! Noticing a relay that falls no further behind, but never delivers what its group is known to have.

use std::time::Duration;

/// How long a relay may be waited for on the way to one known end.
const ALLOWED: Duration = Duration::from_secs(4);

/// Only time spent waiting counts, so a follower that is itself slow blames nobody. The allowance
/// doubles with each relay that is left, since on a narrow link none does better.
pub(super) struct Overdue {
    end: u64,
    waited: Duration,
    allowed: Duration,
}

impl Overdue {
    pub fn new() -> Self {
        Self { end: 0, waited: Duration::ZERO, allowed: ALLOWED }
    }

    /// Notes a batch that took `waited` and brought the feed to `cursor`. True if the relay must go.
    pub fn note(&mut self, waited: Duration, cursor: u64, known_end: u64) -> bool {
        self.waited += waited;
        if cursor >= self.end {
            let allowed = if cursor >= known_end { ALLOWED } else { self.allowed };
            *self = Self { end: known_end, waited: Duration::ZERO, allowed };
        } else if self.waited > self.allowed {
            (self.waited, self.allowed) = (Duration::ZERO, self.allowed.saturating_mul(2));
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a relay is left, if each takes one and the end is this far ahead.
    fn leaves(behind: u64) -> Vec<u64> {
        let mut overdue = Overdue::new();
        let is_left = |second: &u64| overdue.note(Duration::from_secs(1), *second, second + behind);
        (0..600).filter(is_left).collect()
    }

    #[test]
    fn a_relay_that_keeps_up_stays_and_a_slow_link_changes_relays_ever_less_often() {
        assert_eq!(leaves(3), [0; 0]);
        assert_eq!(leaves(100), [5, 14, 31, 64, 165]);
    }
}
