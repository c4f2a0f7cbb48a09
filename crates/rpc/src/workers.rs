//! The threads for reads that take real work: calls, estimates, log searches and whole blocks.
//! A flood of them queues here, and so leaves admission and the pushes their share of the machine.

use std::sync::{Arc, LazyLock};

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

use crate::{
    error::{Error, Result},
    limits::{QUEUED_READS, READ_QUEUE_TIME},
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

pub struct Workers {
    running: Arc<Semaphore>,
    waiting: Semaphore,
}

impl Workers {
    pub fn new() -> Self {
        Self {
            running: Arc::new(Semaphore::new(quarter_of_cores())),
            waiting: Semaphore::new(QUEUED_READS),
        }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        const BUSY: Error = Error::Busy("too many reads are waiting at this node");
        let place = self.waiting.try_acquire().map_err(|_| BUSY)?;
        let turn = tokio::time::timeout(READ_QUEUE_TIME, self.running.clone().acquire_owned());
        let turn = turn.await.map_err(|_| BUSY)?;
        drop(place);
        take_turn(turn, work).await
    }

    /// Waits for as long as it takes. It is for subscriptions, whose number is bounded.
    pub async fn run_patiently<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        take_turn(self.running.clone().acquire_owned().await, work).await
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

/// Runs `work` on a thread of its own at once. The caller bounds how many do.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|error| Error::Unavailable(format!("the read failed: {error}")))?
}
