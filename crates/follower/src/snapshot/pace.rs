//! The rate at which a node sends snapshots, which leaves the rest of its link to payments.

use std::time::{Duration, Instant};

/// A third of a 10 Gbit/s link, and under one core's work.
const BYTES_PER_S: f64 = 400e6;
/// A sender may make up for this much time that it has spent otherwise.
const CREDIT: Duration = Duration::from_millis(20);

pub(super) struct Pacer {
    next_at: Instant,
}

impl Pacer {
    pub fn new() -> Self {
        Self { next_at: Instant::now() }
    }

    /// How long to wait before sending this many bytes.
    pub fn delay(&mut self, bytes: usize) -> Duration {
        let (now, cost) = (Instant::now(), Duration::from_secs_f64(bytes as f64 / BYTES_PER_S));
        let delay = self.next_at.saturating_duration_since(now + CREDIT);
        self.next_at = self.next_at.max(now) + cost;
        delay
    }
}
