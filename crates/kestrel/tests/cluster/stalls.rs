//! Notices when the machine keeps a test from running, so that a test which judges one look or one
//! try can excuse it then, and only then.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use rustix::thread::{CpuSet, sched_setaffinity};

use crate::harness::eventually;

const TICK: Duration = Duration::from_millis(25);
/// A quiet machine wakes a thread far sooner than this.
const SHORTEST_DELAY: Duration = Duration::from_millis(50);
/// Nodes lose touch after 0.7 s, some of which pass between two heartbeats anyway.
const SHORTEST_STALL: Duration = Duration::from_millis(500);
/// Delays within this time add up, since a node may get nothing done between them.
const WINDOW: Duration = Duration::from_secs(1);
/// How long the elections and the catching up that follow a stall may take.
const AFTERMATH: Duration = Duration::from_secs(15);

struct Watched {
    /// When each core's watcher last ran.
    ticks: BTreeMap<usize, Instant>,
    /// From a watcher's last run to its late one.
    delays: Vec<(Instant, Instant)>,
}

static WATCHED: Mutex<Watched> = Mutex::new(Watched { ticks: BTreeMap::new(), delays: Vec::new() });

fn is_delay(&(from, to): &(Instant, Instant)) -> bool {
    to - from > TICK + SHORTEST_DELAY
}

/// A host may take only some cores, so each has its own watcher.
pub fn watch(core: usize) {
    thread::spawn(move || {
        let mut own = CpuSet::new();
        own.set(core);
        sched_setaffinity(None, &own).unwrap();
        loop {
            let (mut watched, now) = (WATCHED.lock().unwrap(), Instant::now());
            let last = watched.ticks.insert(core, now);
            watched.delays.extend(last.map(|last| (last, now)).filter(is_delay));
            drop(watched);
            thread::sleep(TICK);
        }
    });
}

/// The most of any one window that the delays have taken since `time`.
fn worst_window(mut delays: Vec<(Instant, Instant)>, time: Instant) -> Duration {
    delays.retain(|&(_, to)| to > time);
    delays.sort();
    let taken_from = |start: Instant| {
        let (mut counted_to, mut sum) = (start, Duration::ZERO);
        for &(from, to) in &delays {
            sum += to.min(start + WINDOW).saturating_duration_since(from.max(counted_to));
            counted_to = counted_to.max(to);
        }
        sum
    };
    delays.iter().map(|&(from, _)| taken_from(from)).max().unwrap_or_default()
}

/// Whether a stall has ended after `time`, which then excuses `what` in the test's output.
pub fn excuses(what: &str, time: Instant) -> bool {
    let (watched, now) = (WATCHED.lock().unwrap(), Instant::now());
    // After a stall, the caller may wake before the watchers.
    let unended = watched.ticks.values().map(|&last| (last, now)).filter(is_delay);
    let delays = watched.delays.iter().copied().chain(unended).collect();
    drop(watched);
    let has_stalled = worst_window(delays, time) >= SHORTEST_STALL;
    if has_stalled {
        eprintln!("A stall of the machine excuses {what}.");
    }
    has_stalled
}

pub fn excuses_lately(what: &str) -> bool {
    excuses(what, Instant::now() - AFTERMATH)
}

/// Judges the first look, unless the machine stalled during it or just before. A look that fails
/// gives what it saw.
pub async fn first_look<T>(what: &str, look: impl AsyncFn() -> Result<T, String>) -> T {
    eventually(what, async || {
        let (since, miss) = (Instant::now() - AFTERMATH, format!("a wait for {what}"));
        let seen = look().await;
        seen.inspect_err(|seen| assert!(excuses(&miss, since), "wanted {what}: {seen}")).ok()
    })
    .await
}

#[test]
fn delays_add_up_only_within_a_window_and_once_for_all_cores() {
    let began = Instant::now();
    let at = |ms| began + Duration::from_millis(ms);
    let worst_ms = |delays: &[(u64, u64)], since| {
        let delays = delays.iter().map(|&(from, to)| (at(from), at(to))).collect();
        worst_window(delays, at(since)).as_millis()
    };
    assert_eq!(worst_ms(&[(0, 300), (0, 300), (100, 400)], 0), 400);
    assert_eq!(worst_ms(&[(2_000, 2_300), (0, 300), (4_000, 4_300)], 0), 300);
    assert_eq!(worst_ms(&[(0, 300), (400, 700)], 0), 600);
    assert_eq!(worst_ms(&[(0, 3_000)], 2_999), 1_000);
    assert_eq!(worst_ms(&[(0, 3_000)], 3_000), 0);
}
