//! The Raft log's folder: entries in files named by their first index, and the rest in `state`.
//!
//! A file holds entries and nothing else, and where it ends depends only on them. So replicas write
//! the same files, and a copy of the tables that have borrowed one need not fetch it.
//!
//! A file gets its first entry only once the one before is synced, so only the last can be torn.

mod appender;
pub mod format_2;
pub mod records;

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    thread::JoinHandle,
};

use bytes::Bytes;
use kestrel_disk::{FileId, sync_folder};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use self::{appender::Appender, records::damaged};
use kestrel_raft_rules::types::{Entry, LogId, Vote};

pub const STATE: &str = "state";
/// That file is written afresh at this size.
const STATE_BYTES: u64 = 1 << 20;

/// The last record in [`STATE`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// The index of a checkpoint that the tables are known to have synced.
    pub checkpoint: Option<u64>,
}

impl State {
    pub fn first_index(&self) -> u64 {
        self.purged.map_or(0, |last| last.index + 1)
    }

    pub fn parse(file: Vec<u8>) -> io::Result<Self> {
        let file = records::mend(file.into());
        // Checkpoints are noted with no sync, so a power cut can lose a sector among them. Each record
        // is the whole state, so those in the hole are of no use beside a later one.
        let last = match records::before_hole(&file) {
            Some(_) => records::last_whole(&file),
            None => records::split(&file, true)?.pop(),
        };
        let last = last.ok_or_else(|| damaged("its state is empty"))?;
        postcard::from_bytes(records::body(&last)).map_err(damaged)
    }

    pub fn record(&self) -> Vec<u8> {
        let mut record = Vec::new();
        records::push(&mut record, self, &[]);
        record
    }
}

/// Where the synced entries are.
#[derive(Default)]
pub struct Index {
    files: VecDeque<Indexed>,
    /// Rises whenever an entry leaves its file.
    pub removals: u64,
}

struct Indexed {
    first: u64,
    /// The file as far as each entry.
    prefixes: Vec<FileId>,
}

impl Indexed {
    fn end(&self) -> u64 {
        self.first + self.prefixes.len() as u64
    }
}

impl Index {
    pub fn end(&self) -> u64 {
        self.files.back().map_or(0, Indexed::end)
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().filter_map(|file| Some(file.prefixes.last()?.bytes)).sum()
    }

    fn holding(&self, index: u64) -> Option<&Indexed> {
        let file = self.files.get(self.files.partition_point(|file| file.end() <= index))?;
        (file.first <= index).then_some(file)
    }

    /// The number of an entry's file, and that file as far as the entry's end.
    pub fn prefix(&self, index: u64) -> Option<(u64, FileId)> {
        let file = self.holding(index)?;
        Some((file.first, file.prefixes[(index - file.first) as usize]))
    }

    /// The number and the synced length of the first file after the one numbered `last`.
    pub fn file_after(&self, last: Option<u64>) -> Option<(u64, u64)> {
        let file = self.files.iter().find(|file| Some(file.first) > last)?;
        Some((file.first, file.prefixes.last()?.bytes))
    }

    /// The file and the bytes of the first of these entries, and of more until they reach `limit`.
    pub fn span(&self, entries: Range<u64>, limit: u64) -> Option<(u64, Range<u64>)> {
        let Indexed { first, prefixes } = self.holding(entries.start)?;
        let (before, rest) = prefixes.split_at((entries.start - first) as usize);
        let start = before.last().map_or(0, |prefix| prefix.bytes);
        let within_limit = rest.partition_point(|prefix| prefix.bytes - start < limit) + 1;
        let last = rest.iter().take(within_limit).zip(entries).last()?.0;
        Some((*first, start..last.bytes))
    }

    fn push(&mut self, number: u64, prefix: FileId) {
        match self.files.back_mut().filter(|file| file.first == number) {
            Some(file) => file.prefixes.push(prefix),
            None => self.files.push_back(Indexed { first: number, prefixes: vec![prefix] }),
        }
    }
}

pub fn path(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:020}.wal"))
}

/// The numbers of the files of entries, in order.
pub fn list(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        numbers
            .extend(name.to_str().and_then(|name| name.strip_suffix(".wal")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Follows a file's records.
#[derive(Default)]
struct Tally {
    hasher: Box<Xxh3Default>,
    bytes: u64,
    is_full: bool,
}

impl Tally {
    fn add(&mut self, record: &[u8], least_bytes: u64) -> FileId {
        self.hasher.update(record);
        self.bytes += record.len() as u64;
        let is_drawn = records::checksum(record) % (least_bytes / 3) < record.len() as u64;
        self.is_full = self.bytes >= if is_drawn { least_bytes } else { 5 * least_bytes / 3 };
        FileId { checksum: self.hasher.digest128(), bytes: self.bytes }
    }
}

/// The last file, which takes the next entry unless it is full.
struct Open {
    number: u64,
    file: Appender,
    tally: Tally,
    /// Entries that are written and not synced.
    unsynced: Vec<FileId>,
    is_name_synced: bool,
}

/// The side that writes. After an error it must not be used again.
pub struct Files {
    folder: PathBuf,
    /// Past this size each byte has the same chance to end a file, so that a replica which began in the
    /// middle of one soon falls in step. A file has a third more on average, and two thirds at most.
    least_bytes: u64,
    pub index: Arc<Mutex<Index>>,
    pub state: State,
    state_file: Option<Appender>,
    open: Option<Open>,
    record: Vec<u8>,
    /// Deletes purged files, which appends must not wait for. A start deletes whatever it leaves.
    deleting: Option<JoinHandle<()>>,
}

impl Drop for Files {
    fn drop(&mut self) {
        self.deleting.take().map(JoinHandle::join);
    }
}

impl Files {
    /// It has no state file until [`Files::save`].
    pub fn empty(folder: &Path, least_bytes: u64) -> Self {
        let (index, state, state_file, open, record, deleting) = Default::default();
        Self {
            folder: folder.to_owned(),
            least_bytes,
            index,
            state,
            state_file,
            open,
            record,
            deleting,
        }
    }

    /// Checks every record, drops a torn last one, and returns also the last entry's ID. All that it
    /// has read is then durable, whatever became of the last process's syncs.
    pub fn open(folder: &Path, least_bytes: u64) -> io::Result<(Self, Option<LogId>)> {
        let (mut files, numbers) = (Self::empty(folder, least_bytes), list(folder)?);
        let state = match fs::read(folder.join(STATE)) {
            Err(error) if error.kind() == ErrorKind::NotFound && numbers.is_empty() => {
                State::default()
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(damaged("its state is missing"))?
            }
            read => State::parse(read?)?,
        };
        files.save(state, true)?;
        let mut last = state.purged;
        for (place, number) in numbers.iter().enumerate() {
            let is_last = place + 1 == numbers.len();
            let contents = Bytes::from(fs::read(path(folder, *number))?);
            let contents = if is_last { records::mend(contents) } else { contents };
            let naming = |error| damaged(format!("{number:020}.wal: {error}"));
            let records = records::split(&contents, is_last).map_err(naming)?;
            let end = number + records.len() as u64;
            if end <= state.first_index() || (is_last && records.is_empty()) {
                fs::remove_file(path(folder, *number))?;
                continue;
            }
            let due = last.map_or(0, |last| last.index + 1);
            let last_here = records.last().map(records::entry).transpose()?.map(|it| it.log_id);
            let follows = *number == due || (last == state.purged && *number < due);
            if !follows || last_here.is_none_or(|last| last.index + 1 != end) {
                return Err(damaged(format!("entry {due} is missing")));
            }
            last = last_here;
            files.take(*number, &contents, &records, is_last)?;
        }
        // A file that is gone must not come back beside a later one of the same entries.
        sync_folder(folder)?;
        Ok((files, last))
    }

    /// Indexes these first `records` of a file. The last file is rewritten with only those.
    fn take(
        &mut self,
        number: u64,
        file: &[u8],
        records: &[Bytes],
        is_last: bool,
    ) -> io::Result<()> {
        let mut tally = Tally::default();
        let prefixes = records.iter().map(|record| tally.add(record, self.least_bytes)).collect();
        if is_last {
            let file =
                Appender::replace(&path(&self.folder, number), &file[..tally.bytes as usize])?;
            self.open = Some(Open { number, file, tally, unsynced: vec![], is_name_synced: true });
        }
        let mut index = self.index.lock();
        index.files.pop_back_if(|file| file.first == number);
        index.files.push_back(Indexed { first: number, prefixes });
        Ok(())
    }

    pub fn append(&mut self, entry: Entry) -> io::Result<()> {
        if self.open.as_ref().is_none_or(|open| open.tally.is_full) {
            self.sync()?;
            let (number, tally, unsynced) = (entry.log_id.index, Tally::default(), Vec::new());
            let file = Appender::create(&path(&self.folder, number))?;
            self.open = Some(Open { number, file, tally, unsynced, is_name_synced: false });
        }
        let open = self.open.as_mut().expect("a file is open");
        self.record.clear();
        records::push_entry(&mut self.record, entry);
        open.unsynced.push(open.tally.add(&self.record, self.least_bytes));
        open.file.write(&self.record)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        open.file.sync()?;
        if !std::mem::replace(&mut open.is_name_synced, true) {
            sync_folder(&self.folder)?;
        }
        let mut index = self.index.lock();
        open.unsynced.drain(..).for_each(|prefix| index.push(open.number, prefix));
        Ok(())
    }

    pub fn save(&mut self, state: State, is_synced: bool) -> io::Result<()> {
        self.state = state;
        let Some(file) = self.state_file.as_mut().filter(|file| file.bytes < STATE_BYTES) else {
            self.state_file = Some(Appender::replace(&self.folder.join(STATE), &state.record())?);
            return Ok(());
        };
        file.write(&state.record())?;
        if is_synced { file.sync() } else { Ok(()) }
    }

    /// Removes the entries from the index `end` on, durably, and the last of them first.
    pub fn truncate(&mut self, end: u64) -> io::Result<()> {
        self.sync()?;
        if self.index.lock().end() <= end {
            return Ok(());
        }
        self.open = None;
        self.index.lock().removals += 1;
        let pop = |index: &Mutex<Index>| index.lock().files.pop_back_if(|file| file.first >= end);
        while let Some(file) = pop(&self.index) {
            fs::remove_file(path(&self.folder, file.first))?;
            sync_folder(&self.folder)?;
        }
        let Some(number) = self.index.lock().files.back().map(|file| file.first) else {
            return Ok(());
        };
        let contents = Bytes::from(fs::read(path(&self.folder, number))?);
        let mut records = records::split(&contents, false)?;
        records.truncate((end - number) as usize);
        self.take(number, &contents, &records, true)?;
        self.index.lock().removals += 1;
        Ok(())
    }

    /// Forgets the entries up to `last`, and deletes the files that hold no others.
    pub fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.sync()?;
        let mut index = self.index.lock();
        let count = index.files.partition_point(|file| file.end() <= last.index + 1);
        let gone: Vec<_> =
            index.files.drain(..count).map(|it| path(&self.folder, it.first)).collect();
        let is_empty = index.files.is_empty();
        index.removals += 1;
        drop(index);
        self.open.take_if(|_| is_empty);
        // Otherwise a start would find a gap.
        self.save(State { purged: Some(last), ..self.state }, is_empty || count > 0)?;
        if count > 0 {
            let earlier = self.deleting.take();
            self.deleting = Some(std::thread::spawn(move || {
                earlier.map(JoinHandle::join);
                gone.iter().for_each(|path| drop(fs::remove_file(path)));
            }));
        }
        Ok(())
    }
}

/// Cuts the last file at a hole that lies past `synced`, and says whether it did.
pub fn cut_at_hole(folder: &Path, synced: Option<LogId>) -> io::Result<bool> {
    let Some(number) = list(folder)?.pop() else { return Ok(false) };
    let contents = Bytes::from(fs::read(path(folder, number))?);
    let Some(kept) = records::before_hole(&contents) else { return Ok(false) };
    let first_lost = number + kept.len() as u64;
    if synced.is_some_and(|last| last.index >= first_lost) {
        return Ok(false);
    }
    tracing::warn!(
        first_lost,
        "the Raft log's last write has a hole; fetching those entries again"
    );
    Appender::replace(&path(folder, number), &kept.concat()).map(|_| true)
}

/// The entries in these bytes of a file.
pub fn read(folder: &Path, number: u64, bytes: Range<u64>) -> io::Result<Vec<Entry>> {
    let mut contents = vec![0; (bytes.end - bytes.start) as usize];
    let file = File::open(path(folder, number))?;
    std::os::unix::fs::FileExt::read_exact_at(&file, &mut contents, bytes.start)?;
    records::split(&contents.into(), false)?.iter().map(records::entry).collect()
}
