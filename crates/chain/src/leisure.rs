//! Threads of low priority, on which a verifier that is on time seals large blocks.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rayon::{ThreadPool, ThreadPoolBuilder};

static POOL: OnceLock<ThreadPool> = OnceLock::new();
static HAS_TIME: AtomicBool = AtomicBool::new(false);

/// Says whether the next seals can wait. Each thread of the pool starts by calling `give_way`.
pub fn seal_at_leisure(has_time: bool, give_way: impl Fn() + Send + Sync + 'static) {
    if has_time {
        POOL.get_or_init(|| {
            let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
            let pool = pool.thread_name(|_| "leisure".into()).start_handler(move |_| give_way());
            pool.build().expect("the system has room for a few more threads")
        });
    }
    HAS_TIME.store(has_time, Relaxed);
}

pub(crate) fn run<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    match POOL.get().filter(|_| HAS_TIME.load(Relaxed)) {
        Some(pool) => pool.install(work),
        None => work(),
    }
}
