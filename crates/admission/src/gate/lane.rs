//! The way past a full gate, for those who ask for least.
//!
//! It is one token bucket. The less a caller has lately asked for, the deeper it may reach into it.
//! So the level settles where the heavier callers find nothing, and what lies below is always there
//! for the lighter ones. That orders any number of callers with no queue, and at a constant cost.

use std::time::Duration;

use tokio::time::Instant;

use crate::Caller;

/// The lane carries this share of all that the gate lets in. It is below 1, so a gate that stays
/// full lets in less and less.
const SHARE: f64 = 0.5;
const LEAST_PER_S: f64 = 500.0;
/// A full bucket holds the lane's rate for this long.
const DEPTH: Duration = Duration::from_secs(2);

pub struct Lane {
    /// From 0 to 1, as it stood at that time.
    level: (f64, Instant),
}

impl Lane {
    pub fn new(now: Instant) -> Self {
        Self { level: (1.0, now) }
    }

    /// `room` is the share of the gate's room for the lane that would be left. That too goes by rank.
    pub fn take(
        &mut self,
        caller: &Caller,
        units: usize,
        admitted_per_s: f64,
        room: f64,
        now: Instant,
    ) -> bool {
        let ((level, at), rank) = (self.level, caller.rank_in_writes(now));
        let level = (level + (now - at).div_duration_f64(DEPTH)).min(1.0);
        let depth = (SHARE * admitted_per_s).max(LEAST_PER_S) * DEPTH.as_secs_f64();
        let rest = level - units as f64 / depth;
        let fits = rest.min(room) >= rank;
        if fits {
            self.level = (rest, now);
        }
        fits
    }
}
