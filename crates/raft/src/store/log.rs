//! The Raft log and the vote, in `raft-log`'s checksummed files.

use std::{
    fmt::Debug,
    io::{self, Read, Write},
    ops::{Bound, Range, RangeBounds},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::RwLock;
use raft_log::{
    RaftLog,
    api::raft_log_writer::RaftLogWriter,
    chunked_wal::{self, ChunkedWal},
    codeq,
    codeq::OffsetSize,
    types::Segment,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::oneshot;

use super::log_files;
use crate::{
    Fatal, decode, encode,
    quorum::QuorumTracker,
    types::{Entry, LogId, Types, Vote},
};

/// Replicas differ, so that they do not all pause for a new file at the same entry.
const FILE_BYTES: Range<usize> = 6 << 20..10 << 20;
const CACHE_BYTES: usize = 32 << 20;
/// Just long enough to take the writes that queued up during the last sync. With no wait at all,
/// `raft-log` syncs each of them by itself.
const GATHER_FOR: Duration = Duration::from_micros(20);
/// The size at which an append to a follower is closed.
const APPEND_BYTES: usize = 2 << 20;

/// A field of a log record: its length, then its postcard encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Field<T>(T);

impl<T: Serialize> codeq::Encode for Field<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = encode(&self.0);
        writer.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes())?;
        writer.write_all(&bytes)?;
        Ok(size_of::<u32>() + bytes.len())
    }
}

impl<T: DeserializeOwned> codeq::Decode for Field<T> {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let length = u64::from(<u32 as codeq::Decode>::decode(&mut reader)?);
        let mut bytes = Vec::new();
        if (reader.take(length).read_to_end(&mut bytes)? as u64) < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let value = postcard::from_bytes(&bytes);
        value.map(Self).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// Runs on the writer's thread after a sync.
struct Synced(Box<dyn FnOnce(io::Result<()>) + Send>);

impl raft_log::Callback for Synced {
    fn send(self, result: io::Result<()>) {
        (self.0)(result);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Records;

impl raft_log::Types for Records {
    type LogId = Field<LogId>;
    type LogPayload = Field<Bytes>;
    type Vote = Field<Vote>;
    type Callback = Synced;
    /// The index of a checkpoint that the tables are known to have synced.
    type UserData = u64;

    fn log_index(log_id: &Field<LogId>) -> u64 {
        log_id.0.index
    }

    fn payload_size(payload: &Field<Bytes>) -> u64 {
        payload.0.len() as u64
    }
}

#[derive(Clone)]
pub struct Log {
    files: Arc<RwLock<RaftLog<Records>>>,
    home: Arc<Home>,
    quorum: QuorumTracker,
}

/// Where the files are, and how much of them is durable.
struct Home {
    config: chunked_wal::Config,
    synced_end: AtomicU64,
}

impl Home {
    fn stop(&self, error: &io::Error) -> ! {
        Fatal::io(self.config.dir.as_ref(), error).stop()
    }

    /// For the writer's thread, which then writes nothing more.
    fn stop_after_failed_sync(&self, error: &io::Error) -> ! {
        // Failing that, the next start still has the pages, or drops those at the end.
        log_files::drop_unsynced(&self.config, self.synced_end.load(Relaxed)).ok();
        self.stop(error)
    }
}

impl Log {
    /// Reads the log back, dropping a torn last record and refusing a damaged one.
    pub fn open(path: PathBuf, quorum: QuorumTracker) -> Result<Self, Fatal> {
        let mut config = raft_log::Config::new(path.display());
        config.wal.chunk_max_size = Some(rand::random_range(FILE_BYTES));
        config.wal.read_buffer_size = Some(1 << 20);
        config.wal.flush_batch_wait = Some(GATHER_FOR);
        config.log_cache_capacity = Some(CACHE_BYTES);
        let wal = config.wal.clone();
        let open = || {
            let alone = ChunkedWal::<raft_log::RaftWalTypes<Records>>::acquire_lock(&wal)?;
            log_files::rewrite_last(&wal, alone)?;
            RaftLog::open(Arc::new(config))
        };
        let files = open().map_err(|error| Fatal::io(&path, &error))?;
        let home = Home { config: wal, synced_end: files.stat().open_chunk.global_end.into() };
        Ok(Self { files: Arc::new(RwLock::new(files)), home: home.into(), quorum })
    }

    fn or_stop<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| self.home.stop(&error))
    }

    /// Writes records, and calls `then` once they are synced.
    fn write(
        &self,
        records: impl FnOnce(&mut RaftLog<Records>) -> io::Result<Segment>,
        then: impl FnOnce() + Send + 'static,
    ) {
        let (mut files, home) = (self.files.write(), self.home.clone());
        let end = self.or_stop(records(&mut files)).end().0;
        let synced = Synced(Box::new(move |result| match result {
            Ok(()) => {
                home.synced_end.fetch_max(end, Relaxed);
                then();
            }
            Err(error) => home.stop_after_failed_sync(&error),
        }));
        self.or_stop(files.flush(true, Some(synced)));
    }

    async fn write_and_wait(
        &self,
        records: impl FnOnce(&mut RaftLog<Records>) -> io::Result<Segment>,
    ) -> io::Result<()> {
        let (synced, wait) = oneshot::channel();
        self.write(records, move || synced.send(()).unwrap_or(()));
        wait.await.map_err(io::Error::other)
    }

    pub fn last(&self) -> Option<LogId> {
        self.files.read().log_state().last().map(|id| id.0)
    }

    /// Writes the entry that a new group starts from.
    pub async fn seed(&self, first: &Entry) -> io::Result<()> {
        self.write_and_wait(|files| files.append([record(first)])).await
    }

    pub fn size_bytes(&self) -> u64 {
        self.files.read().on_disk_size()
    }

    /// The indexes of the entries held.
    pub fn span(&self) -> Range<u64> {
        let files = self.files.read();
        let next = <Records as raft_log::Types>::next_log_index;
        next(files.log_state().purged())..next(files.log_state().last())
    }

    /// Records that the tables have synced a checkpoint. The tables' own journal drops everything
    /// after a damaged record without a word, and this is how the next start notices.
    pub fn vouch_for(&self, checkpoint_index: u64) {
        let mut files = self.files.write();
        self.or_stop(files.save_user_data(Some(checkpoint_index)));
    }

    pub fn vouched_for(&self) -> Option<u64> {
        self.files.read().log_state().user_data
    }

    /// Tells the quorum tracker of the entries that a start finds unapplied.
    pub fn note_entries_after(&self, applied: Option<LogId>) {
        let span = self.span();
        for index in span.start.max(applied.map_or(0, |id| id.index + 1))..span.end {
            self.read(index, index + 1, 0).iter().for_each(|entry| self.quorum.appended(entry));
        }
    }

    fn read(&self, start: u64, end: u64, limit_bytes: usize) -> Vec<Entry> {
        let files = self.files.read();
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for record in files.read(start, end.max(start)) {
            let (Field(log_id), Field(payload)) = self.or_stop(record);
            // An entry of format 2 lacks only its last field, which a zero makes empty.
            let whole = postcard::from_bytes(&payload);
            let whole = whole.unwrap_or_else(|_| decode(&[&payload[..], &[0]].concat()));
            entries.push(Entry { log_id, payload: whole });
            bytes += payload.len();
            if bytes >= limit_bytes {
                break;
            }
        }
        entries
    }
}

fn record(entry: &Entry) -> (Field<LogId>, Field<Bytes>) {
    (Field(entry.log_id), Field(encode(&entry.payload)))
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index + 1,
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.read(start, end, usize::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.read(start, end, APPEND_BYTES))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.files.read().log_state().vote().map(|vote| vote.0))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let files = self.files.read();
        let state = files.log_state();
        let last_purged_log_id = state.purged().map(|id| id.0);
        Ok(LogState { last_purged_log_id, last_log_id: state.last().map(|id| id.0) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        if self.quorum.ballot() == Some(vote.leader_id) {
            // Only the news that the ballot has won. That promises nothing, and every earlier write
            // was synced with the ballot, so it needs no sync. See journal/bad-disk-rule.md.
            self.or_stop(self.files.write().save_vote(Field(*vote)));
            return Ok(());
        }
        self.write_and_wait(|files| files.save_vote(Field(*vote))).await?;
        self.quorum.voted(vote.leader_id);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries = entries.into_iter().inspect(|entry| self.quorum.appended(entry));
        let records: Vec<_> = entries.map(|entry| record(&entry)).collect();
        let (last, quorum) = (records.last().map(|(id, _)| id.0), self.quorum.clone());
        let started = Instant::now();
        let acknowledge = move || {
            last.inspect(|last| quorum.synced_locally(*last));
            callback.io_completed(Ok(()));
            metrics::histogram!("kestrel_raft_sync_seconds").record(started.elapsed());
        };
        self.write(|files| files.append(records), acknowledge);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        // Synced, so that no checkpoint can outrun the removal of entries that it contradicts.
        let end = last.map_or(0, |last| last.index + 1);
        self.quorum.truncated(end);
        self.write_and_wait(|files| files.truncate(end)).await
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        self.write(|files| files.purge(Field(upto)), || ());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::rejoin::BootId;

    #[tokio::test]
    async fn a_new_ballot_is_synced_with_all_before_it_and_the_news_that_it_won_with_the_next_write()
     {
        let dir = tempfile::tempdir().unwrap();
        let mut log = Log::open(dir.path().into(), QuorumTracker::new(0, BootId(0))).unwrap();
        let is_synced = |log: &Log| {
            log.home.synced_end.load(Relaxed) == log.files.read().stat().open_chunk.global_end
        };
        for vote in [Vote::new_committed(1, 7), Vote::new(2, 7)] {
            log.vouch_for(1);
            log.save_vote(&vote).await.unwrap();
            assert!(is_synced(&log));
        }
        let won = Vote::new_committed(2, 7);
        log.save_vote(&won).await.unwrap();
        // Replication reads the vote back, and stops unless it has won.
        assert_eq!(log.read_vote().await.unwrap(), Some(won));
        let blank = openraft::EntryPayload::Blank;
        log.seed(&Entry { log_id: LogId::new(won.leader_id, 0), payload: blank }).await.unwrap();
        assert!(is_synced(&log));
    }

    #[test]
    fn writes_that_queue_behind_a_sync_share_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let log = Log::open(dir.path().into(), QuorumTracker::new(0, BootId(0))).unwrap();
        let syncs = || log.files.read().stat().flush_metrics.sync_batch_count;

        let (release, slow_disk) = mpsc::channel();
        log.write(|files| files.save_user_data(None), move || slow_disk.recv().unwrap());
        (0..500).for_each(|number| log.write(|files| files.save_user_data(Some(number)), || ()));
        release.send(()).unwrap();
        log.files.read().wait_worker_idle().unwrap();
        assert!(syncs() < 400, "{} syncs", syncs());
    }
}
