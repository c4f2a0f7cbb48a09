//! Calls to the archive. They run on threads of their own at a low priority, so that neither its
//! delays nor its TLS and checksums take time from requests.

use std::{
    cell::RefCell,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use kestrel_archive::{Archive, Error};
use kestrel_net::threads;
use tokio::{
    runtime::Runtime,
    sync::{Mutex, Semaphore, SemaphorePermit},
};

use crate::{
    HistoryError,
    error::Result,
    storage::{Page, hash},
};

/// One search reads from every part at once.
const READS_AT_ONCE: usize = 128;
/// How many of those may be ones that [give way](giving_way), while the archive keeps up.
const HEAVY_READS: usize = 96;
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A read that times out while others are answered has only been in a queue, and has this many tries.
const TRIES: usize = 3;
/// A read that takes longer than this shows that too many are being made at once.
const SLOW_READ: Duration = Duration::from_secs(1);
const MOST_CONGESTION: usize = 16;
/// Any name will do to see whether the archive answers.
const PROBE: &str = "catalogs/-";
const UNTRIED: &str = "its last read failed";
const PROBE_PAUSE: Duration = Duration::from_millis(500);

thread_local! {
    static IS_HEAVY: RefCell<Option<Box<dyn Fn() -> bool>>> = const { RefCell::new(None) };
}

/// Runs `work` so that, whenever `is_heavy`, its reads wait in a line of their own. One search makes
/// many, and on the way to the archive everybody else's would queue behind them.
pub fn giving_way<T>(is_heavy: impl Fn() -> bool + 'static, work: impl FnOnce() -> T) -> T {
    IS_HEAVY.set(Some(Box::new(is_heavy)));
    let result = work();
    IS_HEAVY.take();
    result
}

pub(crate) struct Remote {
    /// `None` only while it is being dropped.
    runtime: Option<Runtime>,
    /// For whole objects.
    bulk: Archive,
    /// For pages, which a client may be waiting for.
    quick: Archive,
    /// While this holds, reads fail at once.
    is_away: Arc<AtomicBool>,
    answered_reads: AtomicUsize,
    /// It rises with each slow read, and falls with each quick one.
    congestion: AtomicUsize,
    heavy_reads: Semaphore,
    /// Its holder is the next heavy read, which so goes by the latest congestion.
    heavy_line: Mutex<()>,
    /// False in a drill, whose checks mend nothing.
    may_upload: bool,
}

impl Remote {
    pub fn new(bulk: Archive, may_upload: bool) -> std::io::Result<Self> {
        let (mut runtime, yield_to_others) = (threads::runtime(), threads::yielding());
        runtime.worker_threads(2).thread_name("archive").on_thread_start(move || {
            yield_to_others();
            kestrel_faults::leave_syncs_unwatched();
        });
        let quick = bulk.with_limits(READS_AT_ONCE, READ_TIMEOUT);
        let runtime = Some(runtime.enable_all().build()?);
        Ok(Self {
            runtime,
            bulk,
            quick,
            is_away: Arc::default(),
            answered_reads: 0.into(),
            congestion: 1.into(),
            heavy_reads: Semaphore::new(HEAVY_READS),
            heavy_line: Mutex::default(),
            may_upload,
        })
    }

    pub fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("it has not been dropped")
    }

    async fn run<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T> {
        Ok(self.runtime().spawn(call).await.map_err(|_| HistoryError::Closed)??)
    }

    pub async fn read<T: Send + 'static>(
        &self,
        name: String,
        range: Range<u64>,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let _turn = self.turn_if_heavy().await;
        if self.is_away.load(Relaxed) {
            return Err(Error::Unavailable(UNTRIED.into()).into());
        }
        metrics::counter!("kestrel_rpc_archive_reads_total").increment(1);
        let mut tries = 1..TRIES;
        let (read, is_only_crowded) = loop {
            let (began, answered) = (Instant::now(), self.answered_reads.load(Relaxed));
            let (archive, name, range, check) =
                (self.quick.clone(), name.clone(), range.clone(), check.clone());
            let read =
                self.run(async move { archive.fetch_range(&name, range, check).await }).await;
            let has_company =
                self.answered_reads.fetch_add(read.is_ok().into(), Relaxed) != answered;
            self.note_pace(began.elapsed());
            let is_only_crowded = read.is_err() && has_company && began.elapsed() >= READ_TIMEOUT;
            if !is_only_crowded || tries.next().is_none() {
                break (read, is_only_crowded);
            }
        };
        if let Err(HistoryError::Archive(error)) = &read {
            metrics::counter!("kestrel_rpc_archive_read_failures_total").increment(1);
            // Damage is for the scrub to report. It says nothing about other objects.
            if matches!(error, Error::Unavailable(_))
                && !is_only_crowded
                && !self.is_away.swap(true, Relaxed)
            {
                tracing::warn!(%error, "old history cannot be read until the archive answers");
                self.runtime().spawn(probe(self.quick.clone(), self.is_away.clone()));
            }
        }
        read
    }

    async fn turn_if_heavy(&self) -> Option<SemaphorePermit<'_>> {
        IS_HEAVY.with_borrow(|it| it.as_ref().is_some_and(|is_heavy| is_heavy())).then_some(())?;
        let _first = self.heavy_line.lock().await;
        self.heavy_reads.acquire_many(self.congestion() as u32).await.ok()
    }

    fn note_pace(&self, took: Duration) {
        let moved = |it: usize| match took {
            _ if took > SLOW_READ => Some(MOST_CONGESTION.min(it + 1)),
            _ => (took < SLOW_READ / 2 && it > 1).then(|| it - 1),
        };
        self.congestion.fetch_update(Relaxed, Relaxed, moved).ok();
    }

    pub fn congestion(&self) -> usize {
        self.congestion.load(Relaxed)
    }

    /// Whether there is an object of this size, which is not read.
    pub async fn has(&self, name: &str, whole: Page) -> Result<bool> {
        let (archive, name) = (self.bulk.clone(), name.to_owned());
        let size = self.run(async move { unless_lost(archive.find(&name).await) }).await?;
        Ok(size == Some(whole.len.into()))
    }

    pub async fn answers(&self) -> bool {
        let archive = self.quick.clone();
        let answers =
            self.run(async move { Ok(archive.answers(PROBE).await) }).await.unwrap_or(false);
        self.is_away.fetch_and(!answers, Relaxed);
        answers
    }

    /// Whether a read failed only because an earlier one had, which says nothing about its object.
    pub fn was_untried(error: &Error) -> bool {
        matches!(error, Error::Unavailable(why) if why == UNTRIED)
    }

    /// Reads an object, and fails unless it is `whole`, or the second store can mend it.
    pub async fn check(&self, name: &str, whole: Page) -> Result<()> {
        let (archive, name) = (self.bulk.clone(), name.to_owned());
        let is_good = move |bytes: &Bytes| hash(bytes) == whole.hash;
        if !self.may_upload {
            let (size, check) = (u64::from(whole.len), move |it| is_good(&it).then_some(()));
            return self.run(async move { archive.fetch(&name, size, check).await }).await;
        }
        self.run(async move { archive.scrub(&name, Some(whole.len.into()), is_good).await }).await
    }

    /// Sees to it that the archive has an object, and reads it back. `bytes` gives it if it is lacking.
    pub async fn confirm(
        &self,
        name: &str,
        whole: Page,
        bytes: impl FnOnce() -> Result<Bytes>,
    ) -> Result<()> {
        if self.has(name, whole).await? {
            match self.check(name, whole).await {
                Err(HistoryError::Archive(error)) if error.is_loss() => {
                    tracing::warn!(%error, "archiving an object again");
                }
                checked => return checked,
            }
        }
        self.store(name, bytes()?).await?;
        if self.bulk.has_second() { self.check(name, whole).await } else { Ok(()) }
    }

    pub async fn store(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (archive, name) = (self.bulk.clone(), name.to_owned());
        self.run(async move { archive.store(&name, bytes).await }).await
    }

    /// An object of unknown contents, unless there is none of at most this size.
    pub async fn fetch(&self, name: &str, most_bytes: u64) -> Result<Option<Bytes>> {
        let (archive, name) = (self.quick.clone(), name.to_owned());
        self.run(async move {
            match unless_lost(archive.find(&name).await)?.filter(|size| *size <= most_bytes) {
                Some(size) => unless_lost(archive.fetch(&name, size, Some).await.map(Some)),
                None => Ok(None),
            }
        })
        .await
    }
}

/// An object that cannot be read is as good as none, and is stored again in the same way.
fn unless_lost<T>(read: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    read.or_else(|error| if error.is_loss() { Ok(None) } else { Err(error) })
}

/// Lets reads through again, once the archive answers.
async fn probe(archive: Archive, is_away: Arc<AtomicBool>) {
    while archive.find(PROBE).await.is_err() {
        tokio::time::sleep(PROBE_PAUSE).await;
    }
    is_away.store(false, Relaxed);
}

impl Drop for Remote {
    fn drop(&mut self) {
        // A call on a hung mount may never end.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, executor::block_on, stream::FuturesUnordered};
    use kestrel_archive::testing::{Fault, Memory};

    use super::*;

    #[test]
    fn a_read_that_times_out_while_others_are_answered_fails_nobody() {
        let store = Memory::default();
        let remote = Remote::new(store.archive("history"), true).unwrap();
        for name in ["queued", "quick"] {
            block_on(remote.store(name, "page".into())).unwrap();
        }
        let mut delay = Some(Fault::Slow(20 * READ_TIMEOUT));
        store.set_faults(move |_, name| delay.take_if(|_| name.ends_with("queued")));
        let read = |name: &str| remote.read(name.into(), 0..4, Some);
        let (queued, quick) = block_on(futures::future::join(read("queued"), read("quick")));
        assert_eq!([queued, quick, block_on(read("quick"))].map(Result::unwrap), ["page"; 3]);
    }

    #[test]
    fn a_read_overtakes_a_crowd_of_reads_that_give_way() {
        for gives_way in [false, true] {
            let store = Memory::default();
            let remote = Remote::new(store.archive("history"), true).unwrap();
            block_on(remote.store("page", "page".into())).unwrap();
            store.set_faults(|_, _| Some(Fault::Slow(Duration::from_millis(100))));
            let read = || Box::pin(remote.read("page".into(), 0..4, Some));
            let mut crowd = Vec::from_iter((0..1_000).map(|_| read()));
            giving_way(move || gives_way, || crowd.retain_mut(|it| it.now_or_never().is_none()));
            let ahead = block_on(FuturesUnordered::from_iter(crowd).take_until(read()).count());
            assert_eq!(ahead < 500, gives_way, "{ahead} went ahead");
        }
    }
}
