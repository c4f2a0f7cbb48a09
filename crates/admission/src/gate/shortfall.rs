//! Tells the backlog of a fault from that of an overload.
//!
//! In an overload a queue grows while its server works at its best pace. In an election it grows
//! because the server has stopped, and will shrink by itself. So the queue may hold, beyond its usual
//! limit, what the server has lately fallen short of its usual pace.
//! `journal/a-backlog-after-an-election.md` has the figures.

use std::time::Duration;

use tokio::time::Instant;

use crate::usage::faded;

/// The most service that can be owed. A longer stop is an outage, and no election.
const LONGEST: Duration = Duration::from_secs(2);
/// A shortfall beside a short queue may only mean that the load has fallen, so it fades. It must
/// outlast an election further up, after which the missing work arrives all at once.
const MEMORY: Duration = Duration::from_secs(3);
/// While work is being shed, one unit in this many that are served goes to end the backlog.
const SERVED_PER_REPAID: f64 = 8.0;

/// How a queue stands against its usual limit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pressure {
    Within,
    Over,
    Shedding,
}

#[derive(Default)]
pub struct Shortfall {
    owed: f64,
    /// The server's pace before it fell short.
    usual_per_s: f64,
    /// What may still be owed, once work is being shed.
    ceiling: f64,
    /// The total that had been served at the last update, and its time.
    last: Option<(u64, Instant)>,
}

impl Shortfall {
    /// For how long the server has stood still, less what it has made up.
    pub fn time(&self) -> Duration {
        Duration::try_from_secs_f64(self.owed / self.usual_per_s).unwrap_or_default().min(LONGEST)
    }

    /// Takes the total that has been served and its recent rate, and returns the units that are owed.
    pub fn update(&mut self, served: u64, per_s: f64, pressure: Pressure, now: Instant) -> usize {
        let (before, at) = self.last.replace((served, now)).unwrap_or((served, now));
        let (newly, passed) = ((served - before) as f64, now.saturating_duration_since(at));
        if pressure == Pressure::Within {
            self.usual_per_s = per_s + faded(self.usual_per_s - per_s, passed, MEMORY);
            self.owed = faded(self.owed, passed, MEMORY);
        }
        let most = match pressure {
            Pressure::Shedding => (self.ceiling - newly / SERVED_PER_REPAID).max(0.0),
            _ => self.usual_per_s * LONGEST.as_secs_f64(),
        };
        self.owed = (self.owed + self.usual_per_s * passed.as_secs_f64() - newly).clamp(0.0, most);
        self.ceiling = if pressure == Pressure::Shedding { most } else { self.owed };
        if self.owed == 0.0 {
            self.usual_per_s = per_s;
        }
        self.owed as usize
    }
}
