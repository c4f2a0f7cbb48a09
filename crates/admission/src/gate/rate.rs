//! A rate in which the past fades.

use std::time::Duration;

use tokio::time::Instant;

use crate::usage::faded;

/// The past fades by a factor of e in this time. It is the default block interval, over which
/// execution's pauses even out.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub struct Rate(Option<(f64, Instant)>);

impl Rate {
    pub fn per_s(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(per_s, at)| faded(per_s, now - at, MEMORY))
    }

    /// Returns the new rate.
    pub fn add(&mut self, units: usize, now: Instant) -> f64 {
        let per_s = self.per_s(now) + units as f64 / MEMORY.as_secs_f64();
        self.0.insert((per_s, now)).0
    }
}
