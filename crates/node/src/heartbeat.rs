//! Noticing that part of a process has stopped running while the rest goes on.
//!
//! A replica talks to its group on a thread of its own, so it would keep the lead although a blocking
//! call had frozen the tasks that do its work. See `journal/calls-that-can-block.md`.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_millis(500);
/// A task is frozen once it has not run for this long.
const FROZEN_AFTER: Duration = Duration::from_secs(5);

/// When each watched task last ran.
#[derive(Debug, Default)]
pub(crate) struct Heartbeats(Mutex<Vec<Weak<Mutex<Instant>>>>);

impl Heartbeats {
    /// Watches the task that polls this, until it is dropped.
    pub async fn beat(&self) -> ! {
        let last = Arc::new(Mutex::new(Instant::now()));
        self.0.lock().push(Arc::downgrade(&last));
        loop {
            kestrel_net::next_tick(INTERVAL).await;
            *last.lock() = Instant::now();
        }
    }

    pub fn any_frozen(&self) -> bool {
        let watched = self.0.lock();
        watched.iter().filter_map(Weak::upgrade).any(|last| last.lock().elapsed() >= FROZEN_AFTER)
    }
}
