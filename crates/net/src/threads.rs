//! Threads that are set apart for one kind of caller. They end with the runtime that started them.

use std::{io, thread};

use rustix::process::{getpriority_process, setpriority_process};
use tokio::{
    net::TcpStream,
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Starts the thread on which a replica talks to the others of its group.
///
/// One Raft entry passes through a dozen tasks, each with microseconds of work. On a pool, most of
/// those steps wake another thread, which costs more than the work. On one thread they cost nothing,
/// and no client's request can stand in their way.
pub fn for_group() -> io::Result<Handle> {
    start(Builder::new_current_thread().thread_name("apply"), "group")
}

pub fn pool(name: &str, threads: usize) -> io::Result<Handle> {
    start(Builder::new_multi_thread().worker_threads(threads).thread_name(name), name)
}

/// Gives what a new thread calls to let those that serve requests and follow the chain go first. A
/// thread inherits its priority, so the aim is fixed here. Only Linux gives each thread its own.
pub fn yielding() -> impl Fn() + Send + Sync + 'static {
    const NICENESS: i32 = 5;
    let own = getpriority_process(None).ok().filter(|_| cfg!(target_os = "linux"));
    move || _ = own.map(|own| setpriority_process(None, own + NICENESS))
}

fn start(runtime: &mut Builder, name: &str) -> io::Result<Handle> {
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
