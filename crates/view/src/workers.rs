//! The threads for reads that take real work: calls, estimates, log searches and whole blocks.
//! A flood of them queues here, and so leaves admission and the pushes their share of the machine.

use std::{
    cell::Cell,
    sync::{LazyLock, mpsc},
    time::Duration,
};

use kestrel_admission::{Budget, Permit, Request, Reserve, Resource, Shape};
use kestrel_history::Reach;
use kestrel_rpc_types::{
    cpu::quarter_of_cores,
    error::{Error, Result},
    limits::READ_QUEUE_TIME,
};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
    task::JoinHandle,
};

use crate::read::reach;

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
    pub(crate) fn new() -> Self {
        // A thread inherits its priority, so a heavy read must not be the one to start these.
        spread(|| ());
        LazyLock::force(&STARTER);
        let threads = quarter_of_cores();
        Self(Budget::new(Shape {
            name: "workers",
            resource: Resource::Cpu,
            // One client can keep a quarter of the cores busy, and never all the threads.
            capacity: threads + 1,
            client_share: threads,
            reserve: Reserve { capacity: 4, per_connection: 1, longest_use: Some(LIGHT_USE) },
            longest_wait: READ_QUEUE_TIME,
        }))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        request: &Request,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let running = self.0.take_for(request, 1, starting(work)).await;
        started(running.or(Err(Error::Busy("too many reads are waiting at this node")))?).await
    }

    /// Waits for as long as it takes. It is for subscriptions, whose number is bounded.
    pub async fn run_patiently<T: Send + 'static>(
        &self,
        request: &Request,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        started(self.0.take_patiently_for(request, 1, starting(work)).await).await
    }
}

/// The worker that ends one read starts the next. The turn moves to the thread, so a client that hangs
/// up does not free it early.
fn starting<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> impl FnOnce(Permit) -> Started<T> + Send + 'static {
    let own = Handle::current();
    move |turn| {
        let (is_light, (tell, started)) = (turn.is_light(), oneshot::channel());
        let threads = if is_light { own.clone() } else { YIELDING.handle().clone() };
        let held_work = move || {
            let _held = (turn, own.enter());
            work()
        };
        let start = move || drop(tell.send(start_on(&threads, held_work)));
        match is_light && IS_YIELDING.get() {
            true => STARTER.send(Box::new(start)).expect("its thread never ends"),
            false => start(),
        }
        started
    }
}

type Started<T> = oneshot::Receiver<JoinHandle<Result<T>>>;

async fn started<T>(read: Started<T>) -> Result<T> {
    ended(read.await.expect("every start is run")).await
}

thread_local! {
    static IS_YIELDING: Cell<bool> = const { Cell::new(false) };
}

/// Starts the light reads that follow heavy ones, since that may make a thread, which inherits its maker's
/// priority for good. Each that waits here holds a turn, so few do.
static STARTER: LazyLock<mpsc::Sender<Box<dyn FnOnce() + Send>>> = LazyLock::new(|| {
    let (sender, starts) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
    let thread = std::thread::Builder::new().name("read-starter".into());
    thread.spawn(|| starts.into_iter().for_each(|start| start())).expect("threads can be started");
    sender
});

/// Threads for the connections that read much. They yield to the machine's other work.
static YIELDING: LazyLock<Runtime> = LazyLock::new(|| {
    let (mut threads, give_way) = (Builder::new_current_thread(), kestrel_net::threads::yielding());
    threads.on_thread_start(move || {
        give_way();
        IS_YIELDING.set(true);
    });
    threads.thread_name("heavy-read").build().expect("it needs nothing of the system")
});

/// Runs `work` at once on a thread of its own, where it may read the disk. The caller bounds how many do.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    ended(start_on(&Handle::current(), work)).await
}

fn start_on<T: Send + 'static>(
    threads: &Handle,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> JoinHandle<Result<T>> {
    threads.spawn_blocking(|| reach::with(Reach::Disk, work))
}

async fn ended<T>(read: JoinHandle<Result<T>>) -> Result<T> {
    let done = read.await;
    done.inspect_err(|panic| kestrel_rpc_types::causes::log(panic))
        .map_err(|_| Error::Unavailable("the read failed".into()))?
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_light_read_that_a_heavy_one_starts_has_the_usual_priority() {
        let niceness = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit(") ").next().unwrap().split(' ').nth(16).unwrap().to_owned()
        };
        let (workers, request) = (Workers::new(), Request::default());
        let mut held = Vec::from_iter(std::iter::from_fn(|| workers.0.take_if_free(&request, 1)));
        let mut read = workers.run(&request, move || Ok(niceness())).boxed();
        assert!((&mut read).now_or_never().is_none());
        YIELDING.spawn_blocking(move || held.clear()).await.unwrap();
        assert_eq!(read.await.unwrap(), niceness());
    }

    /// After a stall, the request threads come back to a task only about once a second.
    #[tokio::test]
    async fn every_waiting_read_is_done_without_the_request_threads() {
        const READS: usize = 1_000;
        let (workers, request) = (Workers::new(), Request::default());
        let held = Vec::from_iter(std::iter::from_fn(|| workers.0.take_if_free(&request, 1)));
        let (done, ends) = mpsc::channel();
        let read =
            |done: mpsc::Sender<()>| workers.run(&request, move || Ok(done.send(()).is_ok()));
        let mut reads = Vec::from_iter((0..READS).map(|_| read(done.clone()).boxed()));
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        drop(held);
        for count in 0..READS {
            assert!(ends.recv_timeout(Duration::from_secs(60)).is_ok(), "only {count} were done");
        }
        assert!(join_all(reads).await.into_iter().all(|it| it.is_ok_and(|was_sent| was_sent)));
    }
}
