//! Keeps descriptors for the replica's own files, since a store that cannot open one has to stop.

use std::{fs::File, path::Path, time::Duration};

use kestrel_net::CallError;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

/// This many are held open for nothing, and closed when the process runs short.
const RESERVED: usize = 64;
const SHORT: usize = 16;
/// A copy writes out every table, and holds a connection and a file for each stream. The reserve
/// counts toward this.
const NEEDED_FOR_COPY: usize = 2 * RESERVED;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The limit is the process's, and so is the reserve.
static RESERVE: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// Counts free descriptors, up to `enough`, without taking one. The highest are taken last.
fn spare(enough: usize) -> usize {
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
    let is_free = |number: &u64| !Path::new(&format!("/proc/self/fd/{number}")).is_symlink();
    (0..limit).rev().filter(is_free).take(enough).count()
}

/// Refuses work for another member that could leave this one short.
pub fn check_enough_for_copy() -> Result<(), CallError> {
    match spare(NEEDED_FOR_COPY) + RESERVE.lock().len() {
        NEEDED_FOR_COPY.. => Ok(()),
        spare => Err(CallError::Unavailable(format!(
            "only {spare} file descriptors are spare, and a copy needs {NEEDED_FOR_COPY}"
        ))),
    }
}

pub async fn keep_reserve() -> ! {
    loop {
        // Counting never waits, but opening many files can, while the kernel grows its table.
        if RESERVE.try_lock().is_none_or(|reserve| reserve.is_empty()) || (kestrel_net::k!("K_FD", 0) == 0 && spare(SHORT) < SHORT) {
            tokio::task::spawn_blocking(adjust_reserve).await.ok();
        }
        kestrel_net::next_tick(CHECK_INTERVAL).await;
    }
}

fn adjust_reserve() {
    let mut reserve = RESERVE.lock();
    if reserve.is_empty() && spare(NEEDED_FOR_COPY) == NEEDED_FOR_COPY {
        reserve.extend((0..RESERVED).filter_map(|_| File::open("/dev/null").ok()));
    } else if !reserve.is_empty() && spare(SHORT) < SHORT {
        reserve.clear();
        tracing::warn!("file descriptors are running out; raise this process's limit");
    }
}
