//! A permit to serve, which runs out even while a process cannot run.

use std::time::Duration;

use kestrel_net::unix_ms;

use crate::clock::uptime_ms;

/// A reading of both of a machine's clocks. The monotonic clock would stop while the machine is
/// suspended, and a virtual machine that is paused may see the pause only in its wall clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    pub uptime_ms: u64,
    pub unix_ms: u64,
}

impl Moment {
    pub fn now() -> Self {
        Self { uptime_ms: uptime_ms(), unix_ms: unix_ms() }
    }

    pub fn after(self, time: Duration) -> Self {
        let later = |ms: u64| ms.saturating_add(time.as_millis().try_into().unwrap_or(u64::MAX));
        Self { uptime_ms: later(self.uptime_ms), unix_ms: later(self.unix_ms) }
    }

    /// The time until `end`, by whichever clock gets there first.
    pub fn until(self, end: Self) -> Duration {
        let by_uptime = end.uptime_ms.saturating_sub(self.uptime_ms);
        Duration::from_millis(by_uptime.min(end.unix_ms.saturating_sub(self.unix_ms)))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Permit {
    Ended,
    /// For one history, since a running replica can be forced into another.
    Until {
        end: Moment,
        forced_s: u64,
    },
    Endless,
}

impl Permit {
    pub(crate) fn covers(self, history: u64) -> bool {
        match self {
            Self::Ended => false,
            Self::Until { end, forced_s } => {
                forced_s == history && !Moment::now().until(end).is_zero()
            }
            Self::Endless => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_covers_one_history_until_either_clock_has_passed_its_end() {
        let (now, later) = (Moment::now(), Moment::now().after(Duration::from_secs(3600)));
        let until = |end| Permit::Until { end, forced_s: 7 };
        assert!(until(later).covers(7) && !until(later).covers(8));
        assert!(!until(Moment { uptime_ms: now.uptime_ms, ..later }).covers(7));
        assert!(!until(Moment { unix_ms: now.unix_ms - 60_000, ..later }).covers(7));
    }
}
