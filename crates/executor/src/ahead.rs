//! Handing the next waves to other threads to plan, and taking them back when their turn comes.
//!
//! Those threads go on between calls, so an execution that stops often, or waits for an answer,
//! loses nothing.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Weak};

use kestrel_protocol::Position;
use kestrel_rules::{Step, Tx};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Tuning;
use crate::wave::{Planner, Wave};

/// The most steps that are handed out. More are when half of them are left.
pub const STEPS_AHEAD: usize = 4096;
/// How many steps early the processor is asked for a transaction.
const PREFETCH_STEPS: usize = 8;
/// Planning takes about five times as long as the executing thread's part, and speculating longer.
const MOST_THREADS: usize = 8;

/// Not rayon's global pool, whose threads take no new job while a block is being sealed.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = (rayon::current_num_threads() / 2).clamp(1, MOST_THREADS);
    let pool = ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(|index| format!("speculate-{index}")).build();
    pool.expect("the system has room for a few more threads")
});

/// The waves whose turn has not come.
#[derive(Default)]
pub(crate) struct Ahead {
    /// The end of the last.
    end: Position,
    /// Each with its first position. Whoever works on one holds its lock.
    waves: VecDeque<(Position, Arc<Mutex<Job>>)>,
}

struct Job {
    planner: Arc<Planner>,
    /// Empty once the wave has been planned.
    txs: Vec<Arc<Tx>>,
    wave: Wave,
}

impl Ahead {
    /// Whether it has a wave of `upcoming`, which starts at `position`, to hand out.
    #[inline]
    pub fn is_due(&self, position: Position, upcoming: &[&Step], tuning: &Tuning) -> bool {
        prefetch(upcoming.get(PREFETCH_STEPS));
        let ahead = self.end.0.saturating_sub(position.0) as usize;
        ahead < tuning.steps_ahead / 2 && has_wave(ahead, upcoming, tuning)
    }

    pub fn hand_out(&mut self, position: Position, upcoming: &[&Step], planner: Arc<Planner>) {
        let (mut later, tuning) = (Vec::new(), &planner.tuning);
        let mut ahead = self.end.0.saturating_sub(position.0) as usize;
        while ahead < tuning.steps_ahead && has_wave(ahead, upcoming, tuning) {
            let steps = ahead..upcoming.len().min(ahead + tuning.batch_steps);
            let mut txs = Vec::with_capacity(steps.len());
            for index in steps.clone() {
                prefetch(upcoming.get(index + PREFETCH_STEPS));
                txs.extend(upcoming[index].tx().cloned());
            }
            let job = Job { planner: planner.clone(), txs, wave: Wave::default() };
            let job = Arc::new(Mutex::new(job));
            if ahead > 0 {
                later.push(Arc::downgrade(&job));
            }
            self.waves.push_back((Position(position.0 + ahead as u64), job));
            ahead = steps.end.max(1);
            self.end = Position(position.0 + ahead as u64);
        }
        if !later.is_empty() && !tuning.always_speculates {
            // Waking a thread is a system call, so this thread wakes one, which wakes the rest.
            POOL.spawn(|| later.into_iter().for_each(plan_in_pool));
        }
    }

    /// The wave that starts by `position`. If no other thread has begun it, this one plans it, but runs
    /// nothing on the EVM, since that would be the same work twice.
    #[inline]
    pub fn take_due(&mut self, position: Position, tuning: &Tuning) -> Option<Wave> {
        let (_, job) = self.waves.pop_front_if(|(first, _)| *first <= position)?;
        let mut job = job.lock();
        job.plan(tuning.always_speculates);
        Some(std::mem::take(&mut job.wave))
    }
}

/// A short wave waits for more of the log, until its turn has come.
#[inline]
fn has_wave(ahead: usize, upcoming: &[&Step], tuning: &Tuning) -> bool {
    ahead == 0 || ahead + tuning.batch_steps <= upcoming.len()
}

impl Job {
    fn plan(&mut self, speculates: bool) {
        let txs = std::mem::take(&mut self.txs);
        if !txs.is_empty() {
            self.wave = self.planner.plan(&txs, speculates).unwrap_or_default();
        }
    }
}

/// A wave whose executor has gone by then is skipped.
fn plan_in_pool(job: Weak<Mutex<Job>>) {
    rayon::spawn_fifo(move || job.upgrade().iter().for_each(|job| job.lock().plan(true)));
}

fn prefetch(step: Option<&&Step>) {
    if let Some(Step::Tx(tx)) = step {
        kestrel_state::prefetch(&**tx);
    }
}
