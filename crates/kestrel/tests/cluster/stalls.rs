//! Notices when the machine keeps a test from running, so that a test which judges one look or one
//! try can excuse it then, and only then.

use std::{
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use rustix::thread::{CpuSet, sched_setaffinity};

use crate::harness::eventually;

const TICK: Duration = Duration::from_millis(25);
/// A quiet machine wakes a thread far sooner than this.
const SHORTEST_STALL: Duration = Duration::from_millis(100);
/// How long the elections and the catching up that follow a stall may take.
const AFTERMATH: Duration = Duration::from_secs(15);

static LAST_ENDED: Mutex<Option<Instant>> = Mutex::new(None);

/// A host may take only some cores, so each has its own watcher.
pub fn watch(core: usize) {
    thread::spawn(move || {
        let mut own = CpuSet::new();
        own.set(core);
        sched_setaffinity(None, &own).unwrap();
        let mut ticked = Instant::now();
        loop {
            thread::sleep(TICK);
            let before = std::mem::replace(&mut ticked, Instant::now());
            if ticked - before > TICK + SHORTEST_STALL {
                *LAST_ENDED.lock().unwrap() = Some(ticked);
            }
        }
    });
}

pub fn has_stalled_since(time: Instant) -> bool {
    // After a stall, the caller may be the first to wake.
    thread::sleep(TICK);
    LAST_ENDED.lock().unwrap().is_some_and(|ended| ended > time)
}

pub fn has_stalled_lately() -> bool {
    has_stalled_since(Instant::now() - AFTERMATH)
}

/// Judges the first look, unless the machine stalled during it or just before. A look that fails
/// gives what it saw.
pub async fn first_look<T>(what: &str, look: impl AsyncFn() -> Result<T, String>) -> T {
    eventually(what, async || {
        let since = Instant::now() - AFTERMATH;
        let seen = look().await;
        seen.inspect_err(|seen| assert!(has_stalled_since(since), "wanted {what}: {seen}")).ok()
    })
    .await
}
