//! The thread on which a replica talks to the others of its group.
//!
//! One Raft entry passes through a dozen tasks, each with microseconds of work. On a pool, most of
//! those steps wake another thread, which costs more than the work. On one thread they cost nothing,
//! and no client's request can stand in their way.

use std::{io, thread};

use tokio::{
    net::TcpStream,
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Starts the thread. It ends with the caller's runtime.
pub(crate) fn start() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().thread_name("apply").build()?;
    let handle = runtime.handle().clone();
    let (stop, stopped) = oneshot::channel::<()>();
    let run = move || runtime.block_on(stopped).unwrap_or(());
    let running = Running(Some((stop, thread::Builder::new().name("group".into()).spawn(run)?)));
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
