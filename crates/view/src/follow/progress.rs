//! How far this node has followed the two stores, and how far behind it is.
//!
//! Lag is measured without comparing clocks: whenever the log says where it ends, this node notes
//! its own time, and the lag is the age of the oldest such end that it has not reached.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use kestrel_protocol::{Position, ledger::Heartbeat};
use kestrel_rpc_types::cpu::within;
use parking_lot::Mutex;
use tokio::sync::watch;

/// A feed that has been silent for this long counts as unreachable. It outlasts an election, so
/// that losing one replica shows no wallet an `unknown`.
pub const SILENCE: Duration = Duration::from_secs(3);

/// A node that has not heard from the log for this long was frozen or cut off. It has no more to
/// catch up on than others have already carried, so its lag starts again.
const ABSENCE: Duration = Duration::from_secs(1);

/// The log's feed has then left out several heartbeats.
const PAUSE: Duration = Duration::from_millis(400);

/// Ends heard closer together than this share a mark.
const MARK_SPACING: Duration = Duration::from_millis(50);
/// Past this many marks the lag is over any threshold, and more add nothing.
const MAX_MARKS: usize = 1_024;

/// A wall clock that is further than this from Harrowgate's time has leapt.
const LEAP_MS: u64 = 60_000;

/// Harrowgate's time loses less than one part in this many against any machine's monotonic clock.
const SLOWEST_PACE: u64 = 50;

/// So many waits of 2 s still end before viem gives up on a call.
const CATCH_UP_ROUNDS: usize = 4;

pub struct Progress {
    /// Every record before this position shows in the published view, or waits for the hold list.
    applied: watch::Sender<Position>,
    /// Every transaction before this has a status, whether or not it has been executed.
    read: watch::Sender<Position>,
    /// The timestamp of the last of those records.
    read_ms: AtomicU64,
    /// How far the published view has been executed. It goes back when a block is lost.
    executed: AtomicU64,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    marks: VecDeque<(Position, Instant)>,
    log_end: Position,
    log_at: Option<Instant>,
    /// When it last heard from the log after an absence.
    returned_at: Option<Instant>,
    heartbeat: Option<(Heartbeat, Instant)>,
    /// The least that Harrowgate's time can have been when that heartbeat was heard.
    least_ms: u64,
}

impl Heard {
    fn was_absent(&self, now: Instant) -> bool {
        self.log_at.is_some_and(|at| now.saturating_duration_since(at) > ABSENCE)
    }
}

impl Progress {
    pub fn new(applied: Position) -> Self {
        let executed = applied.0.into();
        let [applied, read] = [applied; 2].map(watch::Sender::new);
        Self { applied, read, read_ms: 0.into(), executed, heard: Mutex::default() }
    }

    pub fn applied(&self) -> Position {
        *self.applied.borrow()
    }

    pub fn set_applied(&self, end: Position) {
        self.applied
            .send_if_modified(|applied| std::mem::replace(applied, end.max(*applied)) < end);
        let mut heard = self.heard.lock();
        while heard.marks.pop_front_if(|(mark, _)| *mark <= end).is_some() {}
    }

    /// Waits until every record before `end` is applied. False if that takes longer than `time`.
    pub async fn reach(&self, end: Position, time: Duration) -> bool {
        reach(&self.applied, end, time).await
    }

    /// As [`Self::reach`], but `time` starts again, a few times, if the node has got further meanwhile.
    pub async fn reach_while_moving(&self, end: Position, time: Duration) -> bool {
        let place = || (self.read().min(end), self.applied(), self.executed());
        for _ in 0..CATCH_UP_ROUNDS {
            let before = place();
            if self.reach(end, time).await {
                return true;
            } else if place() == before {
                break;
            }
        }
        false
    }

    pub fn executed(&self) -> Position {
        Position(self.executed.load(Ordering::Acquire))
    }

    pub fn set_executed(&self, end: Position) {
        self.executed.store(end.0, Ordering::Release);
    }

    pub fn read(&self) -> Position {
        *self.read.borrow()
    }

    /// Every record that this node has yet to read is at least this late.
    pub fn read_ms(&self) -> u64 {
        self.read_ms.load(Ordering::Acquire)
    }

    pub fn set_read_ms(&self, time_ms: u64) {
        self.read_ms.store(time_ms, Ordering::Release);
    }

    pub fn set_read(&self, end: Position) {
        self.read.send_if_modified(|read| std::mem::replace(read, end) != end);
    }

    /// As [`Self::reach`], for records that are only read.
    pub async fn read_to(&self, end: Position, time: Duration) -> bool {
        reach(&self.read, end, time).await
    }

    /// The log has records up to `end` at least.
    pub fn heard_log(&self, end: Position, now: Instant) {
        let mut heard = self.heard.lock();
        if heard.was_absent(now) {
            heard.returned_at = Some(now);
        }
        heard.log_at = Some(now);
        drop(heard);
        self.heard_of_log(end, now);
    }

    /// The same from a front, which does not show that this node reaches the log.
    pub fn heard_of_log(&self, end: Position, now: Instant) {
        let mut heard = self.heard.lock();
        heard.log_end = end.max(heard.log_end);
        let spaced = heard.marks.back().is_none_or(|&(last, at)| {
            end > last && now.saturating_duration_since(at) >= MARK_SPACING
        });
        if spaced && end > self.applied() && heard.marks.len() < MAX_MARKS {
            heard.marks.push_back((end, now));
        }
    }

    pub fn heard_harrowgate(&self, heartbeat: Heartbeat, now: Instant) {
        let mut heard = self.heard.lock();
        // A heartbeat may have waited out a pause of this node, or its catching up.
        let last = heard.heartbeat.filter(|(last, _)| last.recovery() == heartbeat.recovery());
        let by_last = last.map_or(0, |(_, at)| {
            let passed_ms = now.saturating_duration_since(at).as_millis() as u64;
            heard.least_ms + passed_ms - passed_ms.div_ceil(SLOWEST_PACE)
        });
        heard.least_ms = by_last.max(heartbeat.time_ms);
        let newest = match heard.heartbeat {
            Some((earlier, _)) if earlier.number > heartbeat.number => earlier,
            _ => heartbeat,
        };
        heard.heartbeat = Some((newest, now));
    }

    /// The newest head that Harrowgate has reported.
    pub fn heartbeat(&self) -> Heartbeat {
        self.heard.lock().heartbeat.map(|(heartbeat, _)| heartbeat).unwrap_or_default()
    }

    /// The time to show beside the groups' times. It is this machine's, which a node that is behind
    /// still has right, unless that has leapt away from Harrowgate's.
    pub fn unix_ms(&self) -> u64 {
        let (wall_ms, heard) = (kestrel_net::unix_ms(), self.heard.lock().heartbeat);
        let theirs_ms = heard.map(|(beat, at)| beat.time_ms + at.elapsed().as_millis() as u64);
        theirs_ms.filter(|theirs_ms| theirs_ms.abs_diff(wall_ms) > LEAP_MS).unwrap_or(wall_ms)
    }

    /// Harrowgate's time by its heartbeats, and the time since. Before the first it is this machine's.
    pub fn harrowgate_ms(&self) -> u64 {
        let heard = self.heard.lock();
        let now = |(_, at): (_, Instant)| heard.least_ms + at.elapsed().as_millis() as u64;
        heard.heartbeat.map_or_else(kestrel_net::unix_ms, now)
    }

    pub fn lag(&self, now: Instant) -> Duration {
        let heard = self.heard.lock();
        let oldest = heard.marks.front().map(|(_, at)| *at).filter(|_| !heard.was_absent(now));
        let since = oldest.map(|at| heard.returned_at.map_or(at, |returned| at.max(returned)));
        since.map_or(Duration::ZERO, |at| now.saturating_duration_since(at))
    }

    /// Whether this node has read the log as far as where its lag began, so that only execution lags.
    pub fn has_read_past_lag(&self) -> bool {
        self.heard.lock().marks.front().is_none_or(|(oldest, _)| *oldest <= self.read())
    }

    /// The furthest that the log has been heard to reach.
    pub fn log_end(&self) -> Position {
        self.heard.lock().log_end
    }

    pub fn log_reachable(&self, now: Instant) -> bool {
        recent(self.heard.lock().log_at, SILENCE, now)
    }

    pub fn misses_log(&self, now: Instant) -> bool {
        !recent(self.heard.lock().log_at, PAUSE, now)
    }

    pub fn harrowgate_reachable(&self, now: Instant) -> bool {
        self.has_heard_harrowgate(SILENCE, now)
    }

    pub fn has_heard_harrowgate(&self, within: Duration, now: Instant) -> bool {
        recent(self.heard.lock().heartbeat.map(|(_, at)| at), within, now)
    }
}

async fn reach(cursor: &watch::Sender<Position>, end: Position, time: Duration) -> bool {
    within(time, cursor.subscribe().wait_for(|at| *at >= end)).await.is_some()
}

fn recent(at: Option<Instant>, within: Duration, now: Instant) -> bool {
    at.is_some_and(|at| now.saturating_duration_since(at) < within)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn lag_is_the_age_of_the_oldest_end_not_reached() {
        let (progress, start) = (Progress::new(Position(0)), Instant::now());
        progress.heard_log(Position(10), start);
        for seconds in 1..=3 {
            progress.heard_log(Position(20), start + seconds * SECOND);
        }
        assert_eq!(progress.lag(start + 3 * SECOND), 3 * SECOND);
        progress.set_applied(Position(15));
        assert_eq!(progress.lag(start + 3 * SECOND), 2 * SECOND);
        progress.set_applied(Position(20));
        progress.heard_log(Position(20), start + 3 * SECOND);
        assert_eq!(progress.lag(start + 3 * SECOND), Duration::ZERO);
    }

    #[test]
    fn a_lag_is_executions_alone_once_its_start_is_read() {
        let (progress, start) = (Progress::new(Position(0)), Instant::now());
        progress.heard_log(Position(500), start);
        progress.heard_log(Position(900), start + SECOND);
        for (read, expected) in [(499, false), (500, true)] {
            progress.set_read(Position(read));
            assert_eq!(progress.has_read_past_lag(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn time_spent_frozen_is_not_time_to_catch_up() {
        let progress = Progress::new(Position(0));
        let waking = async {
            tokio::time::advance(30 * SECOND).await;
            tokio::time::sleep(SECOND).await;
            progress.set_applied(Position(1));
        };
        assert!(tokio::join!(biased; progress.reach(Position(1), 2 * SECOND), waking).0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_goes_on_only_while_the_node_moves_and_never_for_long() {
        for (steps, seconds) in [(0, 2), (1, 4), (100, 8)] {
            let (progress, start) = (Progress::new(Position(0)), tokio::time::Instant::now());
            let moving = async {
                for step in 1..=steps {
                    tokio::time::sleep(SECOND).await;
                    progress.set_applied(Position(step));
                }
            };
            let waiting = async {
                (progress.reach_while_moving(Position(1_000), 2 * SECOND).await, start.elapsed())
            };
            assert_eq!(tokio::join!(waiting, moving).0, (false, seconds * SECOND));
        }
    }

    #[test]
    fn time_spent_frozen_is_not_lag() {
        let (progress, start) = (Progress::new(Position(0)), Instant::now());
        progress.heard_log(Position(10), start);
        assert_eq!(progress.lag(start + 30 * SECOND), Duration::ZERO);
        progress.heard_log(Position(9_000), start + 30 * SECOND);
        assert_eq!(progress.lag(start + 31 * SECOND), SECOND);
    }

    #[test]
    fn a_wall_clock_that_has_leapt_gives_way_to_harrowgates_time() {
        let wall_ms = kestrel_net::unix_ms();
        for (behind_ms, expected_ms) in [(50_000, wall_ms), (3_600_000, wall_ms - 3_600_000)] {
            let progress = Progress::new(Position(0));
            let heartbeat = Heartbeat { time_ms: wall_ms - behind_ms, ..Heartbeat::default() };
            progress.heard_harrowgate(heartbeat, Instant::now());
            assert!((expected_ms..expected_ms + LEAP_MS).contains(&progress.unix_ms()));
        }
    }

    #[test]
    fn a_heartbeat_that_is_read_late_does_not_take_harrowgates_time_back() {
        let (progress, start) = (Progress::new(Position(0)), Instant::now());
        let time_after = |seconds: u32, time_ms, forced_s| {
            let heartbeat = Heartbeat { time_ms, forced_s, ..Heartbeat::default() };
            progress.heard_harrowgate(heartbeat, start + seconds * SECOND);
            progress.harrowgate_ms()
        };
        time_after(100, 1_000_000, 0);
        assert_eq!(time_after(400, 1_000_100, 0), 1_294_000, "after a pause");
        assert_eq!(time_after(400, 1_300_000, 0), 1_300_000);
        assert_eq!(time_after(500, 1_399_000, 0), 1_399_000, "its time is being slewed");
        assert_eq!(time_after(500, 7, 1), 7, "another history");
    }

    #[test]
    fn harrowgate_is_unreachable_once_its_heartbeats_stop() {
        let (progress, start) = (Progress::new(Position(0)), Instant::now());
        assert!(!progress.harrowgate_reachable(start));
        progress.heard_harrowgate(Heartbeat::default(), start);
        assert!(progress.harrowgate_reachable(start + SECOND));
        assert!(!progress.harrowgate_reachable(start + SILENCE));
    }
}
