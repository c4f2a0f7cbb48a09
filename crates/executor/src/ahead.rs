//! Handing the next transactions to other threads, and taking them back when their turn comes.
//!
//! Those threads go on between calls, so an execution that stops often, or waits for an answer,
//! loses nothing.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, Weak};

use kestrel_protocol::Position;
use kestrel_rules::{BlockEnv, Step, Tx};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Tuning;
use crate::speculation::Speculations;
use crate::view::View;
use crate::writes::Writes;

/// The most steps that are handed out. More are when half of them are left.
pub const STEPS_AHEAD: usize = 4096;
/// How many steps early the processor is asked for a transaction.
const PREFETCH_STEPS: usize = 8;
/// Speculating takes about four times as long as the executing thread's part.
const MOST_THREADS: usize = 6;

/// Not rayon's global pool, whose threads take no new job while a block is being sealed.
pub(crate) static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = (rayon::current_num_threads() / 2).clamp(1, MOST_THREADS);
    let pool = ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(|index| format!("speculate-{index}")).build();
    pool.expect("the system has room for a few more threads")
});

/// The batches whose turn has not come.
#[derive(Default)]
pub(crate) struct Ahead {
    /// The end of the last batch.
    end: Position,
    /// Each with its first position. Whoever works on one holds its lock.
    batches: VecDeque<(Position, Arc<Mutex<Batch>>)>,
}

struct Batch {
    /// The state when it was handed out, and that view's number.
    view: Arc<View>,
    frozen: usize,
    env: BlockEnv,
    tuning: Tuning,
    /// Empty once the batch has been prepared.
    txs: Vec<Arc<Tx>>,
    speculations: Speculations,
}

impl Ahead {
    /// Hands out batches of `upcoming`, which starts at `position`.
    #[inline]
    pub fn look_at(
        &mut self,
        (position, upcoming): (Position, &[&Step]),
        writes: &Writes,
        (env, tuning): (&BlockEnv, &Tuning),
    ) {
        prefetch(upcoming.get(PREFETCH_STEPS));
        let mut ahead = self.end.0.saturating_sub(position.0) as usize;
        if ahead >= tuning.steps_ahead / 2 {
            return;
        }
        let (mut later, size) = (Vec::new(), tuning.batch_steps);
        // A short batch waits for more of the log, until its turn has come.
        while ahead < tuning.steps_ahead && (ahead == 0 || ahead + size <= upcoming.len()) {
            let steps = ahead..upcoming.len().min(ahead + size);
            let mut txs = Vec::with_capacity(steps.len());
            for index in steps.clone() {
                prefetch(upcoming.get(index + PREFETCH_STEPS));
                txs.extend(upcoming[index].tx().cloned());
            }
            let ((view, frozen), speculations) = (writes.frozen(), Speculations::default());
            let batch = Batch {
                view: view.clone(),
                frozen,
                env: env.clone(),
                tuning: *tuning,
                txs,
                speculations,
            };
            let batch = Arc::new(Mutex::new(batch));
            if ahead > 0 {
                later.push(Arc::downgrade(&batch));
            }
            self.batches.push_back((Position(position.0 + ahead as u64), batch));
            ahead = steps.end.max(1);
            self.end = Position(position.0 + ahead as u64);
        }
        if !later.is_empty() && !tuning.always_speculates {
            // Waking a thread is a system call, so this thread wakes one, which wakes the rest.
            POOL.spawn(|| later.into_iter().for_each(prepare_in_pool));
        }
    }

    /// The batch that starts by `position`, and the number of the view that it read. If no other
    /// thread has begun it, this one runs nothing on the EVM, since that would be the same work twice.
    #[inline]
    pub fn take_due(
        &mut self,
        position: Position,
        tuning: &Tuning,
    ) -> Option<(Speculations, usize)> {
        let (_, batch) = self.batches.pop_front_if(|(first, _)| *first <= position)?;
        let mut batch = batch.lock();
        batch.prepare(tuning.always_speculates);
        Some((std::mem::take(&mut batch.speculations), batch.frozen))
    }
}

impl Batch {
    fn prepare(&mut self, speculates: bool) {
        let txs = std::mem::take(&mut self.txs);
        if !txs.is_empty() {
            self.speculations =
                Speculations::new(&self.view, (&self.env, &self.tuning), &txs, speculates);
        }
    }
}

/// A batch whose executor has gone by then is skipped.
fn prepare_in_pool(batch: Weak<Mutex<Batch>>) {
    rayon::spawn_fifo(move || batch.upgrade().iter().for_each(|batch| batch.lock().prepare(true)));
}

fn prefetch(step: Option<&&Step>) {
    if let Some(Step::Tx(tx)) = step {
        kestrel_state::prefetch(&**tx);
    }
}
