//! How many request threads may estimate at once.
//!
//! A payment's estimate costs about as much as the rest of its call, and then any thread may. One can be
//! made to take a millisecond, though, and a flood of those must leave most threads free.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::sync::Semaphore;

/// While estimates take less than this on average, they need no permit.
const CHEAP: Duration = Duration::from_micros(200);
/// The average is of about so many.
const AVERAGED: u64 = 256;
/// None computes for longer, so the rest of its time was a wait for a core.
const LONGEST: Duration = Duration::from_millis(2);
/// A round's callers all wake together, so the first try may well fail.
const TRIES: usize = 32;

pub struct Threads {
    permits: Semaphore,
    average_ns: AtomicU64,
}

impl Threads {
    pub fn new(for_costly: usize) -> Self {
        Self { permits: Semaphore::new(for_costly), average_ns: 0.into() }
    }

    /// `None` if it is not run. It never waits in line, where a permit would lie idle until its task ran.
    pub async fn run<T>(&self, estimate: impl FnOnce() -> T) -> Option<T> {
        for _ in 0..TRIES {
            let permit = self.permits.try_acquire();
            if permit.is_ok() || Duration::from_nanos(self.average_ns.load(Relaxed)) < CHEAP {
                let (began, result) = (Instant::now(), estimate());
                self.note(began.elapsed());
                return Some(result);
            }
            tokio::task::yield_now().await;
        }
        None
    }

    /// A time that is lost to another thread's changes nothing that matters.
    fn note(&self, took: Duration) {
        let (old, new) = (self.average_ns.load(Relaxed), took.min(LONGEST).as_nanos() as u64);
        self.average_ns.store((old * (AVERAGED - 1) + new) / AVERAGED, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn estimates_need_a_permit_only_while_they_are_costly() {
        let threads = Threads::new(1);
        let taken = threads.permits.try_acquire();
        threads.note(Duration::from_secs(1));
        assert_eq!(threads.run(|| ()).await, Some(()));
        (0..AVERAGED).for_each(|_| threads.note(2 * CHEAP));
        assert_eq!(threads.run(|| ()).await, None);
        drop(taken);
        assert_eq!(threads.run(|| ()).await, Some(()));
        let _taken = threads.permits.try_acquire();
        (0..AVERAGED).for_each(|_| threads.note(CHEAP / 4));
        assert_eq!(threads.run(|| ()).await, Some(()));
    }
}
