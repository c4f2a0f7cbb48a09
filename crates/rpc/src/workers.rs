//! The threads for reads that take real work: calls, estimates, log searches and whole blocks.
//! A flood of them queues here, and so leaves admission and the pushes their share of the machine.

use std::{sync::LazyLock, time::Duration};

use kestrel_admission::{Budget, Reserve, Shape};
use kestrel_history::Reach;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    error::{Error, Result},
    limits::READ_QUEUE_TIME,
    read::reach,
};

/// A quarter of the cores, and at least two.
pub fn quarter_of_cores() -> usize {
    std::thread::available_parallelism().map_or(2, |cores| (cores.get() / 4).max(2))
}

/// Runs `work` where its parallel iterators get threads that reads share. The chain's own pool must
/// never wait behind a read.
pub fn spread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        let pool = ThreadPoolBuilder::new().num_threads(quarter_of_cores());
        pool.thread_name(|index| format!("render-{index}")).build().expect("threads can be started")
    });
    POOL.install(work)
}

/// A connection whose reads have lately taken less than this in all need not wait for a thread.
const LIGHT_USE: Duration = Duration::from_millis(250);

pub struct Workers(Budget);

impl Workers {
    pub fn new() -> Self {
        let threads = quarter_of_cores();
        Self(Budget::new(Shape {
            name: "workers",
            // One client can keep a quarter of the cores busy, and never all the threads.
            capacity: threads + 1,
            client_share: threads,
            reserve: Reserve { capacity: 4, per_connection: 1, longest_use: Some(LIGHT_USE) },
            longest_wait: READ_QUEUE_TIME,
        }))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn =
            self.0.take(1).await.or(Err(Error::Busy("too many reads are waiting at this node")))?;
        take_turn(turn, work).await
    }

    /// Waits for as long as it takes. It is for subscriptions, whose number is bounded.
    pub async fn run_patiently<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        take_turn(self.0.take_patiently(1).await, work).await
    }
}

/// The turn moves to the thread, so a client that hangs up does not free it early.
async fn take_turn<T: Send + 'static>(
    turn: impl Send + 'static,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    off_thread(move || {
        let _turn = turn;
        work()
    })
    .await
}

/// Runs `work` at once on a thread of its own, where it may read the disk. The caller bounds how many do.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let done = tokio::task::spawn_blocking(|| reach::with(Reach::Disk, work)).await;
    done.map_err(|error| Error::Unavailable(format!("the read failed: {error}")))?
}
