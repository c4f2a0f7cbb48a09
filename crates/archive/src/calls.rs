//! The bounds on calls to a store: how many run at once, how long each may take, and how often a
//! command repeats one.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use object_store::path::Path;
use tokio::{
    runtime::{Handle, Runtime},
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{Archive, Error, error::unavailable, patience::Patience, store::Store};

/// For one call, its wait for a turn included. It grows while calls need longer.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const CALLS_AT_ONCE: usize = 8;
/// How long after its first failure a command's call is still repeated.
pub(crate) const INSIST_FOR: Duration = Duration::from_secs(120);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

static APART: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = kestrel_net::threads::runtime();
    runtime.worker_threads(1).thread_name("archive").enable_all();
    runtime.on_thread_start(kestrel_faults::leave_syncs_unwatched).build().expect("a thread starts")
});

#[derive(Clone)]
pub(crate) struct Bounds {
    turns: Arc<Semaphore>,
    patience: Arc<Patience>,
    is_apart: bool,
    insist_for: Duration,
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            turns: Semaphore::new(CALLS_AT_ONCE).into(),
            patience: Patience::new(TIMEOUT).into(),
            is_apart: false,
            insist_for: Duration::ZERO,
        }
    }
}

impl Bounds {
    /// A command that insists on an archive means its parts too.
    pub(crate) fn for_part(&self) -> Self {
        Self { insist_for: self.insist_for, ..Self::default() }
    }
}

impl Archive {
    /// Makes its calls on threads that do nothing else, so that a sync which hangs in the archive is
    /// not taken for one of the node's own disk.
    pub fn apart(self) -> Self {
        self.bounded(&|bounds| bounds.is_apart = true)
    }

    /// The same, with calls that wait for none of this one's.
    pub fn with_own_turns(&self) -> Self {
        self.clone().bounded(&|bounds| bounds.turns = Semaphore::new(CALLS_AT_ONCE).into())
    }

    /// Repeats each call for up to two minutes while the store is unavailable. This is for commands,
    /// which throttling must not end. A node has loops of its own, which report the failure meanwhile.
    pub fn insisting(&self) -> Self {
        self.clone().bounded(&|bounds| bounds.insist_for = INSIST_FOR)
    }

    /// The same archive, with bounds of its own.
    pub fn with_limits(&self, calls_at_once: usize, timeout: Duration) -> Self {
        self.clone().bounded(&|bounds| {
            bounds.turns = Semaphore::new(calls_at_once).into();
            bounds.patience = Patience::new(timeout).into();
        })
    }

    /// The same, with turns of its own, and a limit that never grows. It is for calls that are small,
    /// so that one which takes long has been lost.
    pub fn with_fixed_limit(&self, timeout: Duration) -> Self {
        self.with_own_turns().bounded(&|bounds| bounds.patience = Patience::fixed(timeout).into())
    }

    fn bounded(mut self, change: &impl Fn(&mut Bounds)) -> Self {
        change(&mut self.bounds);
        self.second = self.second.map(|second| second.bounded(change).into());
        self
    }

    /// `work` must be safe to repeat.
    pub(crate) async fn call<T, Work>(
        &self,
        name: &str,
        work: impl FnOnce(Arc<dyn Store>, Path) -> Work + Clone + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Work: Future<Output = Result<T, Error>> + Send,
    {
        let (mut failing_since, mut pause) = (None, FIRST_PAUSE);
        loop {
            let error = match self.call_once(name, work.clone()).await {
                Err(error @ Error::Unavailable(_)) if self.store.is_remote() => error,
                done => return done,
            };
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= self.bounds.insist_for {
                return Err(error);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// The work keeps its turn until it really ends, since a call on a hung mount cannot be cancelled.
    /// One to a bucket can, and ends at the limit.
    pub(crate) async fn call_once<T, Work>(
        &self,
        name: &str,
        work: impl FnOnce(Arc<dyn Store>, Path) -> Work + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Work: Future<Output = Result<T, Error>> + Send,
    {
        let Bounds { turns, patience, is_apart, .. } = &self.bounds;
        let (store, key) = (self.store.clone(), self.key(name));
        let limit = if store.is_remote() { patience.limit() } else { Duration::MAX };
        let call = async {
            let turn = turns.clone().acquire_owned().await.map_err(unavailable)?;
            let runtime = if *is_apart { APART.handle().clone() } else { Handle::current() };
            let task = runtime.spawn(async move {
                let _turn = turn;
                timeout(limit, work(store, key)).await.map_err(|_| late(limit))?
            });
            task.await.map_err(unavailable)?
        };
        patience.wait_for(call).await.map_err(late).flatten().map_err(Error::counted)
    }
}

fn late(limit: Duration) -> Error {
    unavailable(format!("no answer in {} s", limit.as_secs()))
}
