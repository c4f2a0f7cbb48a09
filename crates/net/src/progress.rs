//! Judging a transfer by whether it moves, so that no size and no link is too much for it.
//!
//! A time limit here is a limit on silence. A peer that is dead or frozen moves nothing, and is
//! noticed after the limit. One that is slow is waited for, since a retry would start from nothing.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// When a transfer last moved, and how much has arrived. Clones share it, so that several calls
/// can be judged as one transfer.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<Mutex<(Option<Instant>, usize)>>);

impl Progress {
    pub(crate) fn note(&self, bytes: usize) {
        let (moved_at, arrived) = &mut *self.0.lock();
        (*moved_at, *arrived) = (Some(Instant::now()), arrived.saturating_add(bytes));
    }

    pub(crate) fn moved_at(&self) -> Option<Instant> {
        self.0.lock().0
    }

    pub fn has_moved_within(&self, time: Duration) -> bool {
        self.moved_at().is_some_and(|at| at.elapsed() < time)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.lock().1
    }

    /// The output of `work`, or `None` once nothing has moved for `limit`.
    pub async fn unless_silent<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        Wait::new(limit, self).on(work).await
    }
}

/// Lasts until a moment, and beyond it until the transfer has been silent for a while.
#[derive(Clone)]
pub(crate) struct Wait {
    pub until: Instant,
    pub silence: Duration,
    pub progress: Progress,
    /// If set, the silence may also last as long as the transfer has moved since then, which is what
    /// repeating it would cost.
    pub credit_from: Option<Instant>,
    /// If set, the callee is asked this often whether it still has the call.
    pub check_after: Option<Duration>,
    /// Whether the request waits for the others on its connection that do so. It would otherwise share
    /// the connection with them, and all would arrive as late as the last.
    pub takes_turns: bool,
}

impl Wait {
    pub fn new(limit: Duration, progress: &Progress) -> Self {
        let (until, progress) = (Instant::now() + limit, progress.clone());
        Self {
            until,
            silence: limit,
            progress,
            credit_from: None,
            check_after: None,
            takes_turns: false,
        }
    }

    fn end(&self) -> Instant {
        let Some(at) = self.progress.moved_at() else { return self.until };
        let credit = self.credit_from.map_or(Duration::ZERO, |from| at - from);
        self.until.max(at + self.silence + credit)
    }

    pub async fn on<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            match timeout_at(self.end(), &mut work).await {
                Ok(output) => return Some(output),
                Err(_) if self.end() <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }
}
