//! How far away another node is.

use std::collections::VecDeque;

/// Every call that is in flight may have waited for the same election, or for a connection.
pub const SAMPLES: usize = 5;

/// The shortest of the last few answered calls.
#[derive(Default)]
pub struct RoundTrip(VecDeque<u64>);

impl RoundTrip {
    pub fn note(&mut self, took_ms: u64) {
        self.0.truncate(SAMPLES - 1);
        self.0.push_front(took_ms);
    }

    pub fn ms(&self) -> Option<u64> {
        self.0.iter().copied().min()
    }
}
