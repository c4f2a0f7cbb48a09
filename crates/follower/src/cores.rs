//! The threads that build a starting node's state.

use std::sync::Arc;

use kestrel_net::{blocking, threads::yielding};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Each thread costs some MiB, so it must have this much of a snapshot to read.
const BYTES_PER_THREAD: u64 = 16 << 20;

/// A role's own pool is small, because its idle threads spin. So a large state gets a pool with every
/// core, which ends with the start. It gives way to the nodes that already serve on the machine. The
/// default, which only a tiny state gets, is the role's own.
#[derive(Clone, Default)]
pub(super) struct Cores(Option<Arc<ThreadPool>>);

impl Cores {
    pub fn for_state(bytes: u64, cores: usize) -> Self {
        let (threads, yield_to_others) =
            (cores.min((bytes / BYTES_PER_THREAD) as usize), yielding());
        // One more waits for the disk or the network.
        let pool = ThreadPoolBuilder::new().num_threads(threads + 1).thread_name(|_| "load".into());
        let pool = pool.start_handler(move |_| yield_to_others());
        let build = || Arc::new(pool.build().expect("the system has room for a few more threads"));
        Self((threads > 0).then(build))
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.0.clone() {
            Some(pool) => blocking(move || pool.install(work)).await,
            None => blocking(work).await,
        }
    }
}
