//! Noticing a relay that is slow, or that keeps a follower waiting with old batches.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

/// How much a relay may delay a follower.
const LONGEST_LAG: Duration = Duration::from_secs(2);
/// How long a relay that delayed it more is passed over.
const PASSED_OVER_FOR: Duration = Duration::from_secs(60);

/// Compares the time spent waiting for a relay with how far the signed times in its batches move.
/// No two machines' clocks are compared, and a follower that is itself slow does not wait.
#[derive(Default)]
pub(super) struct Lag {
    latest_sent_ms: u64,
    lag: Duration,
    slow_since: HashMap<String, Instant>,
}

impl Lag {
    pub fn start_on_new_source(&mut self) {
        self.lag = Duration::ZERO;
    }

    /// Notes a batch from `relay` that took `waited` to come.
    pub fn note(&mut self, relay: &str, waited: Duration, sent_ms: u64) {
        let progress = Duration::from_millis(sent_ms.saturating_sub(self.latest_sent_ms));
        self.latest_sent_ms = self.latest_sent_ms.max(sent_ms);
        self.lag = (self.lag + waited).saturating_sub(progress);
        if self.is_too_long() {
            self.slow_since.insert(relay.to_owned(), Instant::now());
        }
    }

    pub fn is_too_long(&self) -> bool {
        self.lag > LONGEST_LAG
    }

    pub fn passes_over(&self, relay: &str) -> bool {
        self.slow_since.get(relay).is_some_and(|since| since.elapsed() < PASSED_OVER_FOR)
    }
}
