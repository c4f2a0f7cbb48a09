//! Lets a busy pool look at its sockets on a beat, in place of waking for each small request.
//!
//! A wake-up and its cold caches cost more than a small request does. So while requests are frequent, one
//! worker naps between rounds of work and the others rest, as a network card holds back its interrupts. A
//! round that outlasts the beat has no nap, and the others then join in. So the pool can do as much as
//! before, and a request waits for at most one beat at each step.
//!
//! Naps and rests take place in Tokio's parking hook, where a worker has no tasks. Tokio counts that worker
//! as searching, and so wakes nobody for a new task. A timer therefore keeps the napper from parking for long.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tokio::{runtime::Handle, sync::Notify, time::sleep};

use crate::threads;

/// Requests are counted over spans of this length. The beat goes on for two of them.
const SPAN: Duration = Duration::from_millis(250);
/// How often a resting worker looks whether it is needed. It is, if the last nap began three beats ago.
const REST: Duration = Duration::from_millis(20);
const BEATS_BEFORE_HELP: u32 = 3;

/// Clones share it.
#[derive(Clone)]
pub struct Beat(Arc<Shared>);

struct Shared {
    period: Duration,
    /// The requests in a span that start the beat.
    crowd: u32,
    state: Mutex<State>,
    has_stopped: Condvar,
    has_started: Notify,
}

struct State {
    counted: (u32, Instant),
    crowded_until: Instant,
    pauses: usize,
    is_napping: bool,
    /// When the last round of work began.
    round_began: Instant,
}

impl State {
    fn is_on(&self) -> bool {
        self.pauses == 0 && Instant::now() < self.crowded_until
    }
}

/// While it is held, the pool wakes at once for everything.
pub struct Pause(Beat);

impl Beat {
    /// Starts a pool that keeps a beat of `period` while it [notes](Self::note) `least_per_s` or more.
    pub fn pool(
        name: &str,
        workers: usize,
        period: Duration,
        least_per_s: u32,
    ) -> io::Result<(Handle, Self)> {
        let beat = Self::new(period, (f64::from(least_per_s) * SPAN.as_secs_f64()) as u32);
        let (mut runtime, parking) = (threads::runtime_for_replica(), beat.clone());
        runtime.worker_threads(workers).thread_name(name).on_thread_park(move || parking.0.wait());
        let pool = threads::start(&mut runtime, name)?;
        pool.spawn(beat.clone().keep_polling());
        Ok((pool, beat))
    }

    fn new(period: Duration, crowd: u32) -> Self {
        let now = Instant::now();
        let state = State {
            counted: (0, now),
            crowded_until: now,
            pauses: 0,
            is_napping: false,
            round_began: now,
        };
        Self(Arc::new(Shared {
            period,
            crowd,
            state: state.into(),
            has_stopped: Condvar::new(),
            has_started: Notify::new(),
        }))
    }

    /// Counts one request.
    pub fn note(&self) {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        if now - state.counted.1 >= SPAN {
            state.counted = (0, now);
        }
        state.counted.0 += 1;
        if state.counted.0 == self.0.crowd {
            state.crowded_until = now + 2 * SPAN;
            self.0.has_started.notify_one();
        }
    }

    /// For work of many steps on other threads, each of which would wait for a beat.
    pub fn pause(&self) -> Pause {
        self.0.state.lock().pauses += 1;
        self.0.has_stopped.notify_all();
        Pause(self.clone())
    }

    async fn keep_polling(self) {
        loop {
            self.0.has_started.notified().await;
            while Instant::now() < self.0.state.lock().crowded_until {
                sleep(Duration::from_millis(1)).await;
            }
        }
    }
}

/// One that belongs to no pool.
impl Default for Beat {
    fn default() -> Self {
        Self::new(Duration::ZERO, 0)
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.0.state.lock().pauses -= 1;
    }
}

impl Shared {
    /// Runs on a worker that has run out of tasks. One rests only beside a napper, which then watches the
    /// sockets.
    fn wait(&self) {
        let mut state = self.state.lock();
        if !state.is_on() {
            self.has_stopped.notify_all();
        } else if state.is_napping {
            while state.is_on() && state.round_began.elapsed() < BEATS_BEFORE_HELP * self.period {
                self.has_stopped.wait_for(&mut state, REST);
            }
        } else if let Some(nap) = self.period.checked_sub(state.round_began.elapsed()) {
            state.is_napping = true;
            self.has_stopped.wait_for(&mut state, nap);
            (state.is_napping, state.round_began) = (false, Instant::now());
        } else {
            state.round_began = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    const LONG: Duration = Duration::from_secs(60);
    /// One request starts the beat.
    const ONE_IN_A_SPAN: u32 = 4;

    async fn until_napping(beat: &Beat) {
        while !beat.0.state.lock().is_napping {
            beat.note();
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test]
    async fn work_waits_for_the_beat_unless_that_is_paused() {
        let (pool, beat) = Beat::pool("test", 1, 10 * LONG, ONE_IN_A_SPAN).unwrap();
        timeout(LONG, pool.spawn(async {})).await.expect("nothing has been noted").unwrap();
        until_napping(&beat).await;
        let mut task = pool.spawn(async {});
        assert!(timeout(REST, &mut task).await.is_err());
        // The pool is stopped after this returns, and would first finish a nap that had begun by then.
        std::mem::forget(beat.pause());
        timeout(LONG, task).await.expect("a pause ends the nap").unwrap();
    }

    #[tokio::test]
    async fn a_resting_worker_takes_over_from_one_that_is_stuck() {
        let (pool, beat) = Beat::pool("test", 2, Duration::from_millis(4), ONE_IN_A_SPAN).unwrap();
        for _ in 0..10 {
            until_napping(&beat).await;
            // The beat does not end meanwhile.
            beat.0.state.lock().crowded_until = Instant::now() + 2 * LONG;
            let ((began, has_begun), (free, freed)) =
                (tokio::sync::oneshot::channel(), mpsc::channel());
            let stuck = pool.spawn(async move {
                began.send(()).unwrap();
                freed.recv_timeout(LONG)
            });
            has_begun.await.unwrap();
            pool.spawn(async move { free.send(()) });
            assert_eq!(stuck.await.unwrap(), Ok(()));
        }
    }

    #[tokio::test]
    async fn no_task_is_left_waiting_as_the_beat_starts_pauses_and_ends() {
        let (pool, beat) = Beat::pool("test", 2, Duration::from_millis(4), ONE_IN_A_SPAN).unwrap();
        for step in 0..150 {
            (step % 75 == 0).then(|| beat.note());
            let _pause = (step % 7 == 0).then(|| beat.pause());
            let crowd = [(); 3].map(|()| pool.spawn(sleep(Duration::from_millis(1))));
            timeout(LONG, futures::future::join_all(crowd)).await.expect("a task was left");
            sleep(Duration::from_millis(8)).await;
        }
    }
}
