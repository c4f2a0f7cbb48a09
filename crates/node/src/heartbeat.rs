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
    /// Watches the task that polls this, and its runtime's pool of blocking threads, until it is dropped.
    pub async fn beat(&self) -> ! {
        let last = Arc::new(Mutex::new(Instant::now()));
        self.0.lock().push(Arc::downgrade(&last));
        loop {
            kestrel_net::next_tick(INTERVAL).await;
            kestrel_net::blocking(|| ()).await;
            *last.lock() = Instant::now();
        }
    }

    pub fn any_frozen(&self) -> bool {
        let watched = self.0.lock();
        watched.iter().filter_map(Weak::upgrade).any(|last| last.lock().elapsed() >= FROZEN_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_whose_blocking_threads_are_all_taken_is_frozen() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
            let (heartbeats, (release, held)) = (Heartbeats::default(), std::sync::mpsc::channel());
            tokio::task::spawn_blocking(move || held.recv());
            let until = async |is_frozen| {
                while heartbeats.any_frozen() != is_frozen {
                    tokio::time::sleep(INTERVAL).await;
                }
            };
            let watch = async {
                until(true).await;
                release.send(()).unwrap();
                until(false).await;
            };
            tokio::select! {
                never = heartbeats.beat() => never,
                ended = tokio::time::timeout(12 * FROZEN_AFTER, watch) => ended.unwrap(),
            }
        });
    }
}
