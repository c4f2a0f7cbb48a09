//! How much may wait in a queue, if it is to be served within a given delay.
//!
//! The age of a queue's oldest item shows an overload only once that item has waited, and by then
//! many times as much has been let in behind it. So the delay is predicted instead, from the
//! queue's length and the rate at which it drains. Nothing here remembers an overload, so there is
//! room again as soon as the queue is short.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{
    Rate,
    shortfall::{Pressure, Shortfall},
};
use crate::usage::faded;

/// Until a queue has stood for this long, its rate shows what was offered and not what it can do.
const STANDING: Duration = Duration::from_millis(100);
/// A pause in the service should not shrink the window at once, so the best rate fades this slowly.
const PEAK_MEMORY: Duration = Duration::from_secs(10);
/// This much may always wait.
const LEAST_LIMIT: usize = 512;
const MARK_SPACING: Duration = Duration::from_millis(10);
/// Past this many marks the queue is far too long, and more add nothing.
const MOST_MARKS: usize = 1_024;

#[derive(Default)]
pub struct Window {
    arrived: u64,
    served: u64,
    /// The moments from which something still waits.
    marks: VecDeque<Mark>,
    rate: Rate,
    peak: Option<(f64, Instant)>,
    shortfall: Shortfall,
}

struct Mark {
    arrived: u64,
    served: u64,
    at: Instant,
}

/// How much waits in a queue, and how much may.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fill {
    pub waiting: usize,
    pub limit: usize,
}

impl Fill {
    pub fn room(self) -> usize {
        self.limit.saturating_sub(self.waiting)
    }

    /// 1 when it is full.
    pub fn share(self) -> f64 {
        self.waiting as f64 / self.limit as f64
    }
}

impl Window {
    /// Takes the totals that have ever arrived and been served. A total that goes back counts as
    /// standing still.
    pub fn note(&mut self, arrived: u64, served: u64, now: Instant) {
        if served > self.served {
            // The first total may be a position that others reached long ago.
            let newly = if self.arrived == 0 { 0 } else { served - self.served };
            self.peak = Some((self.rate.add(newly as usize, now).max(self.peak_per_s(now)), now));
        }
        let (arrived, served) = (arrived.max(self.arrived), served.max(self.served));
        (self.arrived, self.served) = (arrived, served);
        while self.marks.pop_front_if(|mark| mark.arrived <= served).is_some() {}
        let is_new = |last: &Mark| arrived > last.arrived && now - last.at >= MARK_SPACING;
        if arrived > served && self.marks.len() < MOST_MARKS && self.marks.back().is_none_or(is_new)
        {
            self.marks.push_back(Mark { arrived, served, at: now });
        }
    }

    /// A queue that keeps up has no limit, unless `is_shedding` says that this is only because it has one.
    pub fn fill(&mut self, delay: Duration, is_shedding: bool, now: Instant) -> Fill {
        let Fill { waiting, limit } = self.usual_fill(delay, is_shedding, now);
        let pressure = match waiting < limit {
            _ if is_shedding => Pressure::Shedding,
            true => Pressure::Within,
            false => Pressure::Over,
        };
        let owed = self.shortfall.update(self.served, self.rate.per_s(now), pressure, now);
        Fill { waiting, limit: limit.saturating_add(owed) }
    }

    /// The service that a recent stall has cost.
    pub(super) fn owed(&self) -> Duration {
        self.shortfall.time()
    }

    fn usual_fill(&self, delay: Duration, is_shedding: bool, now: Instant) -> Fill {
        let waiting = self.arrived.saturating_sub(self.served) as usize;
        let standing = self.marks.front().filter(|oldest| now - oldest.at >= STANDING);
        let lately_per_s = match standing {
            Some(oldest) => (self.served - oldest.served) as f64 / (now - oldest.at).as_secs_f64(),
            None if is_shedding => 0.0,
            None => return Fill { waiting, limit: usize::MAX },
        };
        let limit = lately_per_s.max(self.peak_per_s(now)) * delay.as_secs_f64();
        Fill { waiting, limit: LEAST_LIMIT.max(limit as usize) }
    }

    fn peak_per_s(&self, now: Instant) -> f64 {
        self.peak.map_or(0.0, |(per_s, at)| faded(per_s, now - at, PEAK_MEMORY))
    }
}
