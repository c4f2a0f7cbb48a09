//! The generator's clock.

use std::{
    num::NonZeroU64,
    ops::{Add, Sub},
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Serialize};

/// Unix microseconds, advanced by a monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(NonZeroU64);

impl Time {
    pub const MIN: Self = Self(NonZeroU64::MIN);
    pub const MAX: Self = Self(NonZeroU64::MAX);

    pub fn from_ms(unix_ms: u64) -> Self {
        Self::MIN + Duration::from_millis(unix_ms)
    }

    pub fn ms(self) -> u64 {
        self.0.get() / 1000
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// Zero if the right side is later.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.get().saturating_sub(earlier.0.get()))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
    at: Time,
}

impl Clock {
    pub fn start() -> Self {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { started: Instant::now(), at: Time::MIN + unix }
    }

    pub fn now(&self) -> Time {
        self.at + self.started.elapsed()
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.started + (time - self.at)
    }
}
