//! Threads that are set apart for one kind of caller. They end with the runtime that started them.

use std::{io, thread, time::Duration};

use rustix::process::{getpriority_process, setpriority_process};
use tokio::{
    net::TcpStream,
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// How a node builds each of its runtimes with several threads.
///
/// A thread for blocking work holds some MiB of the allocator's until it ends. Idle ones take turns,
/// so under Tokio's own limit of 10 s, a trickle of work would keep all that any burst had started.
pub fn runtime() -> Builder {
    const IDLE_LIMIT: Duration = Duration::from_millis(100);
    let mut runtime = Builder::new_multi_thread();
    runtime.thread_keep_alive(IDLE_LIMIT);
    runtime
}

/// As [`runtime`], but its threads outlast the half second between a replica's looks at its disk, each of
/// which would otherwise start one. A replica has little other blocking work, so few are kept.
pub fn runtime_for_replica() -> Builder {
    const IDLE_LIMIT: Duration = Duration::from_millis(600);
    let mut runtime = runtime();
    runtime.thread_keep_alive(IDLE_LIMIT);
    runtime
}

/// Starts the thread on which a replica talks to the others of its group.
///
/// One Raft entry passes through a dozen tasks, each with microseconds of work. On a pool, most of
/// those steps wake another thread, which costs more than the work. On one thread they cost nothing,
/// and no client's request can stand in their way.
pub fn for_group() -> io::Result<Handle> {
    start(Builder::new_current_thread().thread_name("apply"), "group")
}

pub fn single(name: &str) -> io::Result<Handle> {
    start(&mut Builder::new_current_thread(), name)
}

pub fn pool(name: &str, threads: usize) -> io::Result<Handle> {
    start(runtime_for_replica().worker_threads(threads).thread_name(name), name)
}

/// Gives what a new thread calls to let those that serve requests and follow the chain go first. A
/// thread inherits its priority, so the aim is fixed here. Only Linux gives each thread its own.
pub fn yielding() -> impl Fn() + Send + Sync + 'static {
    const NICENESS: i32 = 5;
    let own = getpriority_process(None).ok().filter(|_| cfg!(target_os = "linux"));
    move || _ = own.map(|own| setpriority_process(None, own + NICENESS))
}

pub(crate) fn start(runtime: &mut Builder, name: &str) -> io::Result<Handle> {
    let runtime = runtime.enable_all().build()?;
    let handle = runtime.handle().clone();
    let (stop, stopped) = oneshot::channel::<()>();
    let run = move || runtime.block_on(stopped).unwrap_or(());
    let running = Running(Some((stop, thread::Builder::new().name(name.into()).spawn(run)?)));
    tokio::spawn(async move {
        let _running = running;
        std::future::pending::<()>().await
    });
    Ok(handle)
}

struct Running(Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>);

impl Drop for Running {
    /// Waits, so that the files and sockets of the thread's tasks are closed on return.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

/// Makes `runtime` the one that watches a socket.
pub(crate) fn adopt(runtime: &Handle, socket: &mut TcpStream) -> io::Result<()> {
    let copy = std::os::fd::AsFd::as_fd(socket).try_clone_to_owned()?;
    let _inside = runtime.enter();
    *socket = TcpStream::from_std(copy.into())?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{Arc, Barrier, mpsc},
        time::Instant,
    };

    use super::*;

    #[test]
    fn a_trickle_of_blocking_work_does_not_keep_the_threads_of_a_burst() {
        const BURST: usize = 32;
        let (stop, stops) = mpsc::channel();
        let mut runtime = runtime();
        runtime.worker_threads(1).on_thread_stop(move || stop.send(()).unwrap_or(()));
        let (runtime, together) = (runtime.build().unwrap(), Arc::new(Barrier::new(BURST + 1)));
        for together in vec![together.clone(); BURST] {
            runtime.spawn_blocking(move || together.wait());
        }
        together.wait();

        let (began, mut ended) = (Instant::now(), 0);
        while ended < BURST / 2 {
            assert!(began.elapsed() < Duration::from_secs(60), "only {ended} threads have ended");
            runtime.spawn_blocking(|| ());
            thread::sleep(Duration::from_millis(50));
            ended += stops.try_iter().count();
        }
    }
}
