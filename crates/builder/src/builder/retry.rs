//! Repeating a request, one at a time and ever more slowly.

/// The pause is this share of the time for which the request has been failing. So backing off makes
/// an outage longer by at most that share.
const AGE_PER_PAUSE: u64 = 10;
const LONGEST_PAUSE_MS: u64 = 1_000;

/// The pause before the next try of a request that has been failing since `since_ms`.
fn pause_ms(now_ms: u64, since_ms: u64, least_ms: u64) -> u64 {
    ((now_ms - since_ms) / AGE_PER_PAUSE).min(LONGEST_PAUSE_MS).max(least_ms)
}

/// A request that is repeated until it is no longer needed. The default is due at once.
#[derive(Clone, Copy, Default)]
pub struct Retry {
    is_in_flight: bool,
    at_ms: u64,
    failing_since_ms: Option<u64>,
}

impl Retry {
    pub fn is_due(&self, now_ms: u64) -> bool {
        !self.is_in_flight && now_ms >= self.at_ms
    }

    pub fn is_failing(&self) -> bool {
        self.failing_since_ms.is_some()
    }

    /// Whether to send it now. If so, it is in flight until it succeeds or fails.
    pub fn start(&mut self, now_ms: u64) -> bool {
        let is_due = self.is_due(now_ms);
        self.is_in_flight |= is_due;
        is_due
    }

    pub fn succeed(&mut self) {
        *self = Self::default();
    }

    pub fn fail(&mut self, now_ms: u64, least_pause_ms: u64) {
        let since_ms = *self.failing_since_ms.get_or_insert(now_ms);
        self.is_in_flight = false;
        self.at_ms = now_ms + pause_ms(now_ms, since_ms, least_pause_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_keeps_failing_slows_to_one_a_second_and_a_success_ends_that() {
        let mut retry = Retry::default();
        let mut tries_at = Vec::new();
        for now_ms in 0..60_000 {
            if retry.start(now_ms) {
                assert!(!retry.start(now_ms), "two are in flight");
                tries_at.push(now_ms);
                retry.fail(now_ms, 50);
            }
        }
        let pauses: Vec<_> = tries_at.windows(2).map(|pair| pair[1] - pair[0]).collect();
        assert!(pauses.is_sorted());
        assert_eq!((pauses[0], pauses[pauses.len() - 1]), (50, LONGEST_PAUSE_MS));
        retry.succeed();
        assert!(retry.start(60_000));
    }
}
