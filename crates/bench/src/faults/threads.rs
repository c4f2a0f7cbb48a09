//! Faults on a node's threads. They work from outside, and so on the nodes of every release.
//!
//! Each lasts until its future is dropped, and follows the node through its restarts.

use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    sync::mpsc::{self, RecvTimeoutError},
    time::{Duration, Instant},
};

use kestrel_protocol::Role;
use nix::{
    errno::Errno,
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    sys::{
        ptrace,
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::Pid,
};
use tokio::time::sleep;

use super::{FaultError, process::Process};

/// How often a slowed thread's time is read, and the least that it is stopped for.
const SLICE: Duration = Duration::from_millis(1);
/// How often a node is looked at for a restart.
const RECHECK: Duration = Duration::from_millis(100);
/// How long a node that is ready may lack its executing thread before that is an error.
const START_LIMIT: Duration = Duration::from_secs(5);

/// Makes all that the node's executing thread does take `factor` times as long.
pub async fn slow_execution(process: &Process, factor: f64) -> Result<Infallible, FaultError> {
    const DOING: &str = "slow the execution of";
    let name = if process.node.role == Role::Rpc { "driver" } else { "chain" };
    let mut expected_by = None;
    loop {
        if let Some(thread) = process.pid().await?.and_then(|pid| Thread::named(pid, name)) {
            let (_wanted, until_dropped) = mpsc::channel();
            process.blocking(DOING, move || thread.slow(factor, &until_dropped)).await?;
            expected_by = None;
        } else if process.status().await.is_some_and(|status| status.ready)
            && *expected_by.get_or_insert(Instant::now() + START_LIMIT) < Instant::now()
        {
            let missing = format!("it has no thread named `{name}`");
            return Err(process.failed(DOING)(io::Error::other(missing)));
        }
        sleep(RECHECK).await;
    }
}

/// Keeps the node on so many of the bench's own cores. Each `turn` gets others, while there are any.
pub async fn confine(
    process: &Process,
    turn: usize,
    cores: usize,
) -> Result<Infallible, FaultError> {
    let failed = |errno: Errno| process.failed("choose the cores of")(errno.into());
    let chosen = some_cores(turn, cores).map_err(failed)?;
    let mut confined: Option<Confined> = None;
    loop {
        let pid = process.pid().await?;
        if let Some(ended) = confined.take_if(|it| Some(it.pid) != pid) {
            ended.forget();
        }
        if let Some(pid) = pid
            && let Ok(before) = sched_getaffinity(pid)
        {
            confined.get_or_insert_with(|| Confined { pid, before: Some(before) });
            // A thread that started during the last round may have been missed.
            set_cores(pid, &chosen).map_err(failed)?;
        }
        sleep(RECHECK).await;
    }
}

/// Counts from the last core, since the kernel favours the first for its own work.
fn some_cores(turn: usize, count: usize) -> nix::Result<CpuSet> {
    let (own, mut chosen) = (sched_getaffinity(Pid::this())?, CpuSet::new());
    let usable = (0..CpuSet::count()).rev().filter(|core| own.is_set(*core) == Ok(true));
    usable.cycle().skip(turn * count).take(count).try_for_each(|core| chosen.set(core))?;
    Ok(chosen)
}

/// Gives a process its cores back when it is dropped.
struct Confined {
    pid: Pid,
    before: Option<CpuSet>,
}

impl Confined {
    /// The process has ended, and another may get its ID.
    fn forget(mut self) {
        self.before = None;
    }
}

impl Drop for Confined {
    fn drop(&mut self) {
        self.before.map(|before| set_cores(self.pid, &before));
    }
}

fn set_cores(pid: Pid, cores: &CpuSet) -> nix::Result<()> {
    threads(pid).try_for_each(|thread| unless_ended(sched_setaffinity(thread, cores)))
}

/// The oldest first. A process that has ended has none.
fn threads(pid: Pid) -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some(Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)))
}

fn unless_ended(result: nix::Result<()>) -> nix::Result<()> {
    result.or_else(|errno| if errno == Errno::ESRCH { Ok(()) } else { Err(errno) })
}

struct Thread {
    id: Pid,
    /// Reading it fails once the thread has ended, even if another has its ID by then.
    schedstat: File,
}

impl Thread {
    fn named(pid: Pid, name: &str) -> Option<Self> {
        let path = |id: Pid, file: &str| format!("/proc/{pid}/task/{id}/{file}");
        let is_it =
            |id: &Pid| fs::read_to_string(path(*id, "comm")).is_ok_and(|it| it.trim() == name);
        let id = threads(pid).find(is_it)?;
        Some(Self { id, schedstat: File::open(path(id, "schedstat")).ok()? })
    }

    /// `None` once it has ended.
    fn cpu_time(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.schedstat.read_at(&mut text, 0).ok()?;
        let nanos = str::from_utf8(&text[..length]).ok()?.split(' ').next()?;
        nanos.parse().ok().map(Duration::from_nanos)
    }

    /// Stops the thread for `factor - 1` times as long as it runs, until it ends or the channel closes.
    fn slow(&self, factor: f64, wanted: &mpsc::Receiver<Infallible>) -> io::Result<()> {
        let pause = |time| wanted.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let (mut counted, mut owed_s) = (self.cpu_time().unwrap_or_default(), 0.0);
        while pause(SLICE)
            && let Some(used) = self.cpu_time()
        {
            owed_s += (used - std::mem::replace(&mut counted, used)).as_secs_f64() * (factor - 1.0);
            if owed_s >= SLICE.as_secs_f64() {
                let began = Instant::now();
                match self.stop_during(|| _ = pause(Duration::from_secs_f64(owed_s))) {
                    // A thread that is ending cannot be traced either.
                    Err(errno) if pause(RECHECK) && self.cpu_time().is_some() => {
                        return Err(io::Error::other(format!("ptrace failed: {}", errno.desc())));
                    }
                    _ => owed_s -= began.elapsed().as_secs_f64(),
                }
            }
        }
        Ok(())
    }

    /// Only a tracer can stop one thread of a process. If the tracer dies, the thread runs on.
    fn stop_during(&self, wait: impl FnOnce()) -> nix::Result<()> {
        let next_event = || waitpid(self.id, Some(WaitPidFlag::__WALL));
        ptrace::seize(self.id, ptrace::Options::empty())?;
        unless_ended(ptrace::interrupt(self.id))?;
        let intercepted = match next_event()? {
            WaitStatus::Exited(..) | WaitStatus::Signaled(..) => return Ok(()),
            WaitStatus::Stopped(_, signal) => Some(signal),
            _ => None,
        };
        wait();
        // A thread that was killed meanwhile keeps its process from ending until its tracer has heard.
        ptrace::detach(self.id, intercepted).or_else(|_| next_event().map(drop))
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Child, Command};

    use super::*;

    /// A process that uses all the time that it can get, until it is dropped.
    struct Spinner(Child);

    impl Spinner {
        fn start() -> Self {
            Self(Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap())
        }

        fn pid(&self) -> Pid {
            Pid::from_raw(self.0.id().cast_signed())
        }
    }

    impl Drop for Spinner {
        fn drop(&mut self) {
            self.0.kill().and_then(|()| self.0.wait()).ok();
        }
    }

    /// Waits until the thread has run for so much longer.
    fn until_it_has_run(thread: &Thread, more: Duration) {
        let (aim, began) = (thread.cpu_time().unwrap() + more, Instant::now());
        while thread.cpu_time().unwrap() < aim {
            assert!(began.elapsed() < Duration::from_secs(120), "it has stopped for good");
            std::thread::sleep(SLICE);
        }
    }

    #[test]
    fn a_slowed_thread_takes_longer_over_its_work_and_then_runs_on() {
        const WORK: Duration = Duration::from_millis(400);
        let spinner = Spinner::start();
        let find =
            || std::iter::repeat_with(|| Thread::named(spinner.pid(), "sh")).flatten().next();
        let (slowed, watched) = (find().unwrap(), find().unwrap());
        let (wanted, until_dropped) = mpsc::channel();
        let slowing = std::thread::spawn(move || slowed.slow(20.0, &until_dropped));
        let began = Instant::now();
        until_it_has_run(&watched, WORK);
        // The last of the work is not paid for yet, and on a busy machine that may be much of it.
        assert!(began.elapsed() > 5 * WORK, "{:?}", began.elapsed());

        drop(wanted);
        slowing.join().unwrap().unwrap();
        until_it_has_run(&watched, WORK / 10);
    }

    #[test]
    fn a_confined_process_gets_its_cores_back() {
        let spinner = Spinner::start();
        let cores = || sched_getaffinity(spinner.pid()).unwrap();
        let (before, one) = (cores(), some_cores(3, 1).unwrap());
        let confined = Confined { pid: spinner.pid(), before: Some(before) };
        set_cores(spinner.pid(), &one).unwrap();
        let count = (0..CpuSet::count()).filter(|core| cores().is_set(*core).unwrap()).count();
        assert_eq!((cores(), count), (one, 1));
        drop(confined);
        assert_eq!(cores(), before);
    }
}
