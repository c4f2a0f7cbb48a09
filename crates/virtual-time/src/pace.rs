//! Advances the clock at the rate at which the threads that have work to do get on with it.

use std::{collections::HashMap, fs, io::Read, sync::atomic::Ordering::SeqCst};

use crate::{
    calls::{real_ns, sleep_for_real},
    clock::Clock,
};

/// How often the threads are looked at. It is far below the product's shortest timeout.
const TICK_NS: i64 = 10_000_000;

pub fn keep(clock: &Clock) -> ! {
    let (mut before, mut own_before) = (HashMap::new(), 0);
    loop {
        let own = real_ns(libc::CLOCK_THREAD_CPUTIME_ID);
        // This thread is among the busy ones, and its work is none of the test's.
        let (mut busy, mut worked_ns, mut after) = (-1, own_before - own, HashMap::new());
        for place in &clock.processes {
            let process = place.load(SeqCst);
            if process == 0 {
                continue;
            }
            let Some(cpu_ns) = cpu_time_ns(process) else {
                place.store(0, SeqCst);
                continue;
            };
            busy += busy_threads(process);
            worked_ns += cpu_ns - before.get(&process).unwrap_or(&cpu_ns);
            after.insert(process, cpu_ns);
        }
        (before, own_before) = (after, own);
        // Twice the share, so that no time is lost when this thread wakes a little late.
        clock.allow(2 * if busy > 0 { (worked_ns / busy).min(TICK_NS) } else { TICK_NS });
        sleep_for_real(TICK_NS);
    }
}

/// Nothing once the process has gone.
fn cpu_time_ns(process: i32) -> Option<i64> {
    let mut id = 0;
    // SAFETY: The pointer is to a local.
    (unsafe { libc::clock_getcpuclockid(process, &mut id) } == 0).then(|| real_ns(id))
}

/// The threads that run, wait for a core, or wait for the disk.
fn busy_threads(process: i32) -> i64 {
    let is_busy = |thread: fs::DirEntry| {
        // The state follows the thread's ID and its name, which is in brackets.
        let mut start = [0; 40];
        fs::File::open(thread.path().join("stat")).ok()?.read_exact(&mut start).ok()?;
        let state = start.iter().rposition(|&byte| byte == b')')? + 2;
        matches!(start.get(state)?, b'R' | b'D').then_some(1)
    };
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.filter_map(is_busy).sum()
}
