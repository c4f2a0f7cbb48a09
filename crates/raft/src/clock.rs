//! The time that a leader stamps on entries.

use std::time::Instant;

use parking_lot::Mutex;

/// The wall clock, unless the group's time is ahead of it. Then time runs on from the group's at
/// the normal rate, so a leader with a slow clock does not freeze every timer.
#[derive(Default)]
pub struct Clock {
    /// A time that the group had reached, and when.
    anchor: Mutex<Option<(u64, Instant)>>,
}

fn run_on(anchor: Option<(u64, Instant)>) -> u64 {
    anchor.map_or(0, |(then_ms, then)| then_ms + then.elapsed().as_millis() as u64)
}

impl Clock {
    pub fn now_ms(&self) -> u64 {
        run_on(*self.anchor.lock()).max(kestrel_net::unix_ms())
    }

    /// Notes the time of an applied entry.
    pub fn observe(&self, group_ms: u64) {
        let mut anchor = self.anchor.lock();
        if group_ms > run_on(*anchor) {
            *anchor = Some((group_ms, Instant::now()));
        }
    }
}
