//! The Raft log and the vote.
//!
//! Raft's thread only queues writes, and reads the newest entries from memory. One thread writes
//! the `files` in that order, and all the appends that queue up during a sync share the next.

#[cfg(test)]
mod tests;
mod writer;

use std::{
    collections::VecDeque,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_disk::Loan;
use kestrel_raft_files::{self as files, format_2, records};
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::view::InEntry;
use crate::{
    Fatal,
    quorum::QuorumTracker,
    types::{Entry, LogId, Types, Vote, command_bytes},
};
use files::State;
use writer::{Write, Writer};

/// Entries stay in memory until they are synced, and then within these limits.
const CACHE_BYTES: usize = if cfg!(test) { 1_000 } else { 16 << 20 };
const LEAST_FILE_BYTES: u64 = if cfg!(test) { 2_000 } else { 6 << 20 };
const CACHE_ENTRIES: usize = 4_096;
/// The size at which an append to a follower is closed.
const APPEND_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Log {
    newest: Arc<Mutex<Newest>>,
    writer: Arc<Writer>,
    folder: Arc<Path>,
    quorum: QuorumTracker,
}

/// The log with every queued write.
struct Newest {
    state: State,
    last: Option<LogId>,
    /// Consecutive, and ending at `last`.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    /// Of all the commands since it was opened.
    appended_bytes: u64,
    /// When it began to sync a vote, while it does.
    voting_since: Option<Instant>,
}

impl Newest {
    fn span(&self) -> Range<u64> {
        self.state.first_index()..self.last.map_or(0, |last| last.index + 1)
    }

    fn evict_while(&mut self, is_due: impl Fn(&Self, u64) -> bool) {
        while let Some(oldest) = self.cache.front().filter(|it| is_due(self, it.log_id.index)) {
            self.cache_bytes -= command_bytes(oldest);
            self.cache.pop_front();
        }
    }

    /// Some of the first of the wanted entries. If those are not in memory, the error has the ones
    /// to read from the files.
    fn read(&self, wanted: Range<u64>) -> Result<Vec<Entry>, Range<u64>> {
        let span = self.span();
        let (start, end) = (wanted.start.max(span.start), wanted.end.min(span.end));
        let first = span.end - self.cache.len() as u64;
        if start < first.min(end) {
            return Err(start..first.min(end));
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in (start..end).map(|index| &self.cache[(index - first) as usize]) {
            entries.push(entry.clone());
            bytes += command_bytes(entry);
            if bytes >= APPEND_BYTES {
                break;
            }
        }
        Ok(entries)
    }
}

impl Log {
    /// Reads the log back, dropping a torn last record and refusing a damaged one.
    pub fn open(folder: PathBuf, quorum: QuorumTracker) -> Result<Self, Fatal> {
        let (writer, state, last) = Writer::open(&folder).map_err(|it| Fatal::io(&folder, &it))?;
        let newest = Newest {
            state,
            last,
            cache: VecDeque::new(),
            cache_bytes: 0,
            appended_bytes: 0,
            voting_since: None,
        };
        Ok(Self {
            newest: Arc::new(newest.into()),
            writer: writer.into(),
            folder: folder.into(),
            quorum,
        })
    }

    /// Drops the end of a log that is not open, from an entry with a blank sector on, and says if it
    /// has. A power cut can keep the end of a write and lose its middle. No entry up to one that is
    /// known to have been `synced` is dropped.
    pub fn cut_at_hole(folder: &Path, synced: Option<LogId>) -> Result<bool, Fatal> {
        files::cut_at_hole(folder, synced).map_err(|error| Fatal::io(folder, &error))
    }

    pub fn last(&self) -> Option<LogId> {
        self.newest.lock().last
    }

    /// The indexes of the entries held.
    pub fn span(&self) -> Range<u64> {
        self.newest.lock().span()
    }

    pub fn appended_bytes(&self) -> u64 {
        self.newest.lock().appended_bytes
    }

    pub fn size_bytes(&self) -> u64 {
        self.writer.index.lock().bytes()
    }

    /// How long a vote has been waiting for its sync, if one is.
    pub fn vote_wait(&self) -> Duration {
        self.newest.lock().voting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Writes the entry that a new group starts from.
    pub async fn seed(&self, first: &Entry) -> io::Result<()> {
        self.push(vec![first.clone()]);
        self.synced().await
    }

    fn push(&self, entries: Vec<Entry>) {
        entries.iter().for_each(|entry| self.quorum.appended(entry));
        let synced_end = self.writer.index.lock().end();
        let mut newest = self.newest.lock();
        newest.last = entries.last().map(|last| last.log_id).or(newest.last);
        let bytes: usize = entries.iter().map(command_bytes).sum();
        newest.cache_bytes += bytes;
        newest.appended_bytes += bytes as u64;
        newest.cache.extend(entries.iter().cloned());
        newest.evict_while(|newest, index| {
            index < synced_end
                && (newest.cache_bytes > CACHE_BYTES || newest.cache.len() > CACHE_ENTRIES)
        });
        self.writer.queue(Write::Append(entries));
    }

    /// Waits for all that has been queued.
    async fn synced(&self) -> io::Result<()> {
        let (synced, wait) = oneshot::channel();
        self.writer.queue(Write::Then(Box::new(move || synced.send(()).unwrap_or(()))));
        wait.await.map_err(io::Error::other)
    }

    /// Records that the tables have synced a checkpoint. The tables' own journal drops everything
    /// after a damaged record without a word, and this is how the next start notices.
    pub fn vouch_for(&self, checkpoint_index: u64) {
        self.writer.queue(Write::Checkpoint(checkpoint_index));
    }

    /// As this process found it.
    pub fn vouched_for(&self) -> Option<u64> {
        self.newest.lock().state.checkpoint
    }

    /// Waits until an entry is synced, and says where some bytes of its commands are. A purged entry
    /// is nowhere.
    pub fn lend(&self, InEntry { index, bytes, bytes_after }: InEntry) -> Option<Loan> {
        let find = || self.writer.index.lock().prefix(index);
        let (number, prefix) = find().or_else(|| {
            futures::executor::block_on(self.synced()).ok()?;
            find()
        })?;
        let end = prefix.bytes - (records::TRAILER_BYTES + bytes_after) as u64;
        let path = files::path(&self.folder, number);
        Some(Loan { number, path, prefix, place: end - bytes as u64..end })
    }

    /// Checks the entries in the file after the one numbered `last`, and gives its number and length.
    pub fn check_file_after(&self, last: Option<u64>) -> Option<Result<(u64, u64), Fatal>> {
        let (removals, (number, bytes)) = {
            let index = self.writer.index.lock();
            (index.removals, index.file_after(last)?)
        };
        let is_unchanged = || {
            // A truncation that is under way has yet to count the file that it replaces.
            futures::executor::block_on(self.synced()).is_ok()
                && self.writer.index.lock().removals == removals
        };
        Some(match files::read(&self.folder, number, 0..bytes) {
            Err(error) if is_unchanged() => {
                Err(Fatal::io(&files::path(&self.folder, number), &error))
            }
            _ => Ok((number, bytes)),
        })
    }

    /// Checks the file that has the vote, between two writes.
    pub async fn check_state(&self) -> Result<(), Fatal> {
        let (path, (read, wait)) = (self.folder.join(files::STATE), oneshot::channel());
        let of = path.clone();
        self.writer.queue(Write::Then(Box::new(move || drop(read.send(std::fs::read(of))))));
        let file = wait.await.map_err(Fatal::raft)?;
        if file.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) {
            return Err(Fatal::damaged(&path, "the file is missing"));
        }
        file.and_then(State::parse).map(drop).map_err(|error| Fatal::io(&path, &error))
    }

    /// Tells the quorum tracker of the entries that a start finds unapplied, and returns the latest
    /// time in them, or 0.
    pub fn note_entries_after(&self, applied: Option<LogId>) -> u64 {
        let mut latest_ms = 0;
        let mut entries = self.read_some(applied.map_or(0, |last| last.index + 1)..u64::MAX);
        while let Some(last) = entries.last() {
            for entry in &entries {
                self.quorum.appended(entry);
                if let EntryPayload::Normal(batch) = &entry.payload {
                    latest_ms = latest_ms.max(batch.clock_ms);
                }
            }
            entries = self.read_some(last.log_id.index + 1..u64::MAX);
        }
        latest_ms
    }

    /// The first of the wanted entries that the log has, and more up to about [`APPEND_BYTES`].
    fn read_some(&self, wanted: Range<u64>) -> Vec<Entry> {
        loop {
            let removals = self.writer.index.lock().removals;
            let older = match self.newest.lock().read(wanted.clone()) {
                Ok(entries) => return entries,
                Err(older) => older,
            };
            let span = self.writer.index.lock().span(older, APPEND_BYTES as u64);
            let span = span.ok_or_else(|| records::damaged("an entry is missing"));
            let read = span.and_then(|(number, bytes)| files::read(&self.folder, number, bytes));
            // Otherwise the file may have been replaced or deleted meanwhile.
            if self.writer.index.lock().removals == removals {
                return read.unwrap_or_else(|error| Fatal::io(&self.folder, &error).stop());
            }
        }
    }

    /// The same, and it waits for the disk on another thread.
    async fn fetch_some(&self, wanted: Range<u64>) -> io::Result<Vec<Entry>> {
        if let Ok(entries) = self.newest.lock().read(wanted.clone()) {
            return Ok(entries);
        }
        let this = self.clone();
        Ok(tokio::task::spawn_blocking(move || this.read_some(wanted)).await?)
    }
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
        let mut entries = self.fetch_some(start..end).await?;
        while let Some(next) = entries.last().map(|last| last.log_id.index + 1) {
            let more = self.fetch_some(next..end).await?;
            if more.first().is_none_or(|first| first.log_id.index != next) {
                break;
            }
            entries.extend(more);
        }
        Ok(entries)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.fetch_some(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.newest.lock().state.vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let newest = self.newest.lock();
        Ok(LogState { last_purged_log_id: newest.state.purged, last_log_id: newest.last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // The news that a ballot has won promises nothing, and every earlier write was synced with
        // the ballot. So it needs no sync: see journal/bad-disk-rule.md.
        let is_new_ballot = self.quorum.ballot() != Some(vote.leader_id);
        self.newest.lock().state.vote = Some(*vote);
        self.writer.queue(Write::Vote { vote: *vote, is_synced: is_new_ballot });
        if is_new_ballot {
            self.newest.lock().voting_since = Some(Instant::now());
            self.synced().await?;
            self.newest.lock().voting_since = None;
            self.quorum.voted(vote.leader_id);
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries = Vec::from_iter(entries);
        let (last, quorum) = (entries.last().map(|last| last.log_id), self.quorum.clone());
        let started = Instant::now();
        self.push(entries);
        self.writer.queue(Write::Then(Box::new(move || {
            last.inspect(|last| quorum.synced_locally(*last));
            callback.io_completed(Ok(()));
            metrics::histogram!("kestrel_raft_sync_seconds").record(started.elapsed());
        })));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let end = last.map_or(0, |last| last.index + 1);
        // An earlier append that was synced after this would raise the mark again.
        self.synced().await?;
        self.quorum.truncated(last);
        {
            let mut newest = self.newest.lock();
            while let Some(entry) = newest.cache.pop_back_if(|entry| entry.log_id.index >= end) {
                newest.cache_bytes -= command_bytes(&entry);
            }
            if end < newest.span().end {
                newest.last = last.max(newest.state.purged);
            }
        }
        self.writer.queue(Write::Truncate(end));
        // So no checkpoint can outrun the removal of entries that it contradicts.
        self.synced().await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut newest = self.newest.lock();
        if newest.span().start <= last.index {
            newest.evict_while(|_, index| index <= last.index);
            newest.state.purged = Some(last);
            newest.last = newest.last.filter(|own| own.index > last.index).or(Some(last));
            self.writer.queue(Write::Purge(last));
        }
        Ok(())
    }
}
