//! Reads what is no longer in memory: from this replica's disk, or before that from the archive.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kestrel_archive::Archive;
use kestrel_net::{CallError, blocking};
use kestrel_protocol::{Position, log::Record};
use kestrel_raft::ReadTables;
use kestrel_retention::{Segment, holding};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};

use crate::history::{self, StoredBatch};

/// Followers that catch up take turns, which leaves the disk and the cores to replication.
const DISK_READERS: usize = 2;
/// How many archived segments are in memory or on their way, and for how long.
const CACHED_SEGMENTS: usize = 6;
const CACHED_FOR: Duration = Duration::from_secs(30);
/// A failure is kept too, so that followers which keep asking do not multiply it.
const FAILURE_CACHED_FOR: Duration = Duration::from_secs(1);

/// Gives the tables as they are now.
pub(crate) type ViewTables = Arc<dyn Fn() -> Box<dyn ReadTables + Send> + Send + Sync>;
type Fetch = Shared<BoxFuture<'static, Result<Arc<[StoredBatch]>, CallError>>>;

pub(crate) struct Reader {
    tables: ViewTables,
    disk_readers: Arc<Semaphore>,
    archive: Option<Archive>,
    /// By each segment's first position, the least recently used first.
    fetched: Arc<Mutex<VecDeque<(Position, Fetch)>>>,
}

impl Reader {
    pub fn new(tables: ViewTables, archive: Option<Archive>) -> Self {
        let disk_readers = Arc::new(Semaphore::new(DISK_READERS));
        Self { tables, disk_readers, archive, fetched: Arc::default() }
    }

    /// One message's batches, from the one that holds `from`. There are none past the log's end.
    pub async fn batches(&self, from: Position) -> Result<Vec<StoredBatch>, CallError> {
        let turn = self.disk_readers.clone().acquire_owned().await;
        let tables = self.tables.clone();
        let found = blocking(move || {
            let (_turn, tables) = (turn, tables());
            history::find(&*tables, from).one_frame().map_err(|segment| {
                let next = holding(&*tables, segment.end);
                Box::new((*segment, next.filter(|next| next.is_dropped)))
            })
        });
        metrics::counter!("kestrel_log_disk_batches_total").increment(1);
        let (segment, next) = match found.await {
            Ok(batches) => return Ok(batches),
            Err(archived) => *archived,
        };
        let fetch = self.fetch(segment)?;
        // A follower leaves a source that is silent for as long as a fetch can take.
        next.map(|next| self.fetch(next));
        let batches = fetch.await?;
        let start = batches.partition_point(|batch| batch.end <= from);
        Ok(history::one_frame(batches[start..].iter().cloned()))
    }

    /// The record just before `position`, if the log has one there.
    pub async fn record_before(&self, position: Position) -> Result<Option<Record>, CallError> {
        let Some(at) = position.0.checked_sub(1).map(Position) else { return Ok(None) };
        let batch = self.batches(at).await?.into_iter().next();
        Ok(blocking(move || batch?.record(at)).await)
    }

    /// The fetch goes on if its callers give up, so one that comes back finds the segment here.
    fn fetch(&self, segment: Segment) -> Result<Fetch, CallError> {
        let unavailable = |why: &str| CallError::Unavailable(why.into());
        if segment.is_span() {
            return Err(unavailable(
                "the restored log has not found these records in the archive yet",
            ));
        }
        let mut fetched = self.fetched.lock();
        let found = fetched.iter().position(|(first, _)| *first == segment.first);
        if let Some(found) = found.and_then(|index| fetched.remove(index)) {
            fetched.push_back(found.clone());
            return Ok(found.1);
        }
        if fetched.len() >= CACHED_SEGMENTS {
            let done = fetched.iter().position(|(_, fetch)| fetch.peek().is_some());
            fetched.remove(done.ok_or_else(|| unavailable("the archive is slow"))?);
        }
        let archive = self.archive.clone();
        let fetch = async move {
            let read = match archive {
                Some(archive) => kestrel_retention::fetch_segment(segment, &archive)
                    .await
                    .map_err(|error| error.to_string()),
                None => Err("this replica's config names no archive".into()),
            };
            read.map(|rows| rows.into_iter().map(StoredBatch::from_row).collect()).map_err(
                |error| {
                    tracing::warn!(first = %segment.first, %error, "cannot serve archived records");
                    metrics::counter!("kestrel_log_archive_read_failures_total").increment(1);
                    unavailable(&error)
                },
            )
        };
        let fetch = fetch.boxed().shared();
        fetched.push_back((segment.first, fetch.clone()));
        let (fetched, this) = (self.fetched.clone(), fetch.clone());
        tokio::spawn(async move {
            let lasts = if this.await.is_ok() { CACHED_FOR } else { FAILURE_CACHED_FOR };
            sleep(lasts).await;
            fetched
                .lock()
                .retain(|(first, fetch)| *first != segment.first || fetch.peek().is_none());
        });
        Ok(fetch)
    }
}
