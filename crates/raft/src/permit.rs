//! A permit to serve, which runs out while a process cannot run.

use std::time::Duration;

use kestrel_net::unix_ms;

use crate::clock::uptime_ms;

/// It ends by whichever clock gets there first. The monotonic clock stops while a machine is suspended,
/// and a virtual machine that is paused may see the pause only in its wall clock.
#[derive(Clone, Copy, Debug)]
pub struct Permit {
    uptime_ms: u64,
    unix_ms: u64,
}

impl Permit {
    pub const ENDED: Self = Self { uptime_ms: 0, unix_ms: 0 };
    pub(crate) const ENDLESS: Self = Self { uptime_ms: u64::MAX, unix_ms: u64::MAX };

    pub fn lasting(time: Duration) -> Self {
        let time_ms = time.as_millis() as u64;
        Self { uptime_ms: uptime_ms() + time_ms, unix_ms: unix_ms() + time_ms }
    }

    pub fn has_ended(self) -> bool {
        uptime_ms() >= self.uptime_ms || unix_ms() >= self.unix_ms
    }
}
