//! Shares the machine between the clusters of one `cargo test`, as `.ci/isolate` does for nextest.
//!
//! A node starts threads for every core that it can see, so each cluster sees only a few.

use std::sync::{LazyLock, Mutex};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::{Semaphore, SemaphorePermit};

const CORES_IN_SET: usize = 4;
const CORES_FOR_SEAT: usize = 2;

struct Seats {
    free: Mutex<Vec<CpuSet>>,
    count: Semaphore,
}

static SEATS: LazyLock<Seats> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).unwrap();
    // A container may see more cores than its quota lets it use.
    let usable = std::thread::available_parallelism().unwrap().get();
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(usable);
    let (cores, mut free) = (Vec::from_iter(cores), Vec::new());
    cores.iter().copied().for_each(crate::stalls::watch);
    // The sets alternate, so that a few tests do not crowd into one.
    for seat in 0..CORES_IN_SET / CORES_FOR_SEAT {
        for cores in cores.chunks(CORES_IN_SET).filter(|it| seat * CORES_FOR_SEAT < it.len()) {
            let mut set = CpuSet::new();
            cores.iter().for_each(|core| set.set(*core));
            free.push(set);
        }
    }
    Seats { count: Semaphore::new(free.len()), free: free.into() }
});

/// A cluster's place on a set of cores.
pub struct Seat {
    cores: CpuSet,
    _permit: SemaphorePermit<'static>,
}

impl Seat {
    /// Waits for one, and moves the test's thread there, with every process that it then starts.
    pub async fn take() -> Self {
        let _permit = SEATS.count.acquire().await.unwrap();
        let cores = SEATS.free.lock().unwrap().remove(0);
        sched_setaffinity(None, &cores).unwrap();
        Self { cores, _permit }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        SEATS.free.lock().unwrap().push(self.cores);
    }
}
