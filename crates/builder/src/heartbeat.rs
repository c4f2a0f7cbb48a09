//! When a builder or a prover next calls the table of jobs, and how far away that is.

use kestrel_protocol::jobs::HEARTBEAT_MS;

use crate::round_trip::{RoundTrip, SAMPLES};

/// News does not wait for earlier calls to end, unless there are this many.
const MOST_IN_FLIGHT: usize = SAMPLES - 1;

#[derive(Default)]
pub struct Heartbeat {
    in_flight: usize,
    due_ms: u64,
    round_trip: RoundTrip,
}

impl Heartbeat {
    /// Whether to call now. If so, the call is in flight until [`Heartbeat::end`].
    pub fn start(&mut self, now_ms: u64, has_news: bool) -> bool {
        let is_due = match has_news {
            true => self.in_flight < MOST_IN_FLIGHT,
            false => self.in_flight == 0 && now_ms >= self.due_ms,
        };
        if is_due {
            (self.in_flight, self.due_ms) = (self.in_flight + 1, now_ms + HEARTBEAT_MS);
        }
        is_due
    }

    /// `took_ms` is `None` if no answer came. That says nothing about the distance.
    pub fn end(&mut self, took_ms: Option<u64>) {
        self.in_flight -= 1;
        if let Some(took_ms) = took_ms {
            self.round_trip.note(took_ms);
        }
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ms().unwrap_or(0)
    }
}
