//! Makes what a start is about to read durable, whatever became of the last process's syncs.
//!
//! When a sync fails, Linux keeps the pages readable and marks them clean. A later sync then succeeds
//! without writing them, and they are gone after a power cut. A start cannot tell whether that has
//! happened, since the process may have died before it saw the error. So each file that is still
//! appended to is written afresh. Any other file is used only after its own sync has succeeded.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use crate::Error;

const PIECE_BYTES: u64 = 1 << 20;
/// As many zeros as a record can end with, which is with a checksum.
const KEPT_ZEROS: u64 = 8;
/// Each needs a file descriptor.
const SYNCS_AT_ONCE: usize = 16;
/// The least that a disk writes or loses.
pub const SECTOR_BYTES: usize = 512;
/// The last bytes of each batch in a journal.
pub(crate) const BATCH_END: &[u8] = b"FJL\x03";

/// Replaces a file of appended records with a synced copy of what can be read of it now.
///
/// The copy leaves out the zeros that pad the file or stand for lost pages, so a record that they
/// have cut into looks like any other torn one.
pub fn rewrite(path: &Path) -> io::Result<()> {
    let temporary = path.with_file_name("rewrite.tmp");
    let copied = copy_without_padding(path, &temporary);
    // A full disk gets its space back.
    copied.inspect_err(|_| drop(fs::remove_file(&temporary)))?;
    fs::rename(temporary, path)?;
    sync_folder(path.parent().unwrap_or(path))
}

/// It passes the bytes through memory, since a copy in the kernel may share the old file's blocks.
fn copy_without_padding(from: &Path, to: &Path) -> io::Result<()> {
    let (from, mut to) = (File::open(from)?, File::create(to)?);
    let (mut piece, mut zeros) = (Vec::with_capacity(PIECE_BYTES as usize), 0);
    while (&from).take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
        let end = piece.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        if end > 0 {
            io::copy(&mut io::repeat(0).take(std::mem::take(&mut zeros)), &mut to)?;
            to.write_all(&piece[..end])?;
        }
        zeros += (piece.len() - end) as u64;
        piece.clear();
    }
    io::copy(&mut io::repeat(0).take(zeros.min(KEPT_ZEROS)), &mut to)?;
    to.sync_all()
}

/// Makes a folder's names durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Readies a store that is not open, if there is one.
pub(crate) fn prepare(store: &Path) -> Result<(), Error> {
    // fjall writes this file before the first table, and takes a folder without it for a new one.
    let tables = store.join("keyspaces");
    if !store.join("version").try_exists()? && tables.try_exists()? && !entries(&tables)?.is_empty()
    {
        return Err(Error::Damaged(format!("{} has lost its file `version`", store.display())));
    }
    let lock = match File::open(store.join("lock")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        lock => lock?,
    };
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => Error::InUse,
        TryLockError::Error(error) => error.into(),
    })?;
    let prepared = prepare_locked(store);
    lock.unlock()?;
    Ok(prepared?)
}

/// By number.
pub(crate) fn journals(store: &Path) -> io::Result<BTreeMap<u64, PathBuf>> {
    let number = |path: &PathBuf| path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse().ok();
    Ok(entries(store)?.into_iter().filter_map(|path| Some((number(&path)?, path))).collect())
}

fn newest_journal(store: &Path) -> io::Result<Option<PathBuf>> {
    Ok(journals(store)?.into_values().next_back())
}

/// Cuts off the end of the newest journal's last batch if a sector of it is blank, and says so.
///
/// A journal has its full length from the start, so a power cut can keep the end of a write and
/// lose its middle. fjall takes that for damage, but drops a batch that has no end.
pub(crate) fn cut_torn_batch(store: &Path) -> io::Result<bool> {
    let Some(path) = newest_journal(store)? else { return Ok(false) };
    let journal = fs::read(&path)?;
    let written = journal.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    let Some(rest) = journal[..written].strip_suffix(BATCH_END) else { return Ok(false) };
    let start = rest.windows(BATCH_END.len()).rposition(|bytes| bytes == BATCH_END).unwrap_or(0);
    let mut sectors = rest.chunks_exact(SECTOR_BYTES).skip(start.div_ceil(SECTOR_BYTES));
    let is_torn = sectors.any(|sector| sector.iter().all(|byte| *byte == 0));
    if is_torn {
        // fjall syncs the journal when it drops the rest of the batch.
        File::options().write(true).open(&path)?.set_len(rest.len() as u64)?;
    }
    Ok(is_torn)
}

fn prepare_locked(store: &Path) -> io::Result<()> {
    let newest = newest_journal(store)?;
    let tables = entries(&store.join("keyspaces"))?;
    // fjall cannot go on from a store that it has half made. Its own table, 0, comes first.
    if tables.iter().all(|table| table.ends_with("0"))
        && newest.as_ref().map_or(Ok(true), |journal| is_blank(journal))?
    {
        return fs::remove_dir_all(store);
    }
    // A table's list of files is replaced by a rename, and a start deletes the files not on it.
    std::thread::scope(|scope| {
        let syncs: Vec<_> = tables.iter().map(|table| scope.spawn(|| sync_folder(table))).collect();
        syncs.into_iter().try_for_each(|sync| sync.join().expect("it does not panic"))
    })?;
    // fjall starts a new journal only once the last one is synced.
    newest.map_or(Ok(()), |journal| rewrite(&journal))
}

/// Whether this is a store's first journal, with no batch in it.
fn is_blank(journal: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    File::open(journal)?.take(KEPT_ZEROS).read_to_end(&mut start)?;
    Ok(journal.ends_with("0.jnl") && start.iter().all(|byte| *byte == 0))
}

/// Makes the folders of a store and of its tables durable, which fjall leaves undone.
pub(crate) fn sync_new_folders(store: &Path) -> io::Result<()> {
    sync_folder(&store.join("keyspaces"))?;
    sync_folder(&store.join(".."))
}

/// Makes all of a new store durable.
pub(crate) fn sync_tree(store: &Path) -> io::Result<()> {
    let all = parking_lot::Mutex::new([tree(store)?, vec![store.join("..")]].concat());
    let next = || all.lock().pop();
    let sync = || {
        let files = std::iter::from_fn(next).map(File::open);
        files.filter(|file| !is_gone(file)).try_for_each(|file| file?.sync_all())
    };
    std::thread::scope(|scope| {
        let syncs: Vec<_> = (0..SYNCS_AT_ONCE).map(|_| scope.spawn(sync)).collect();
        syncs.into_iter().try_for_each(|sync| sync.join().expect("it does not panic"))
    })
}

/// fjall deletes its outdated files when it likes.
pub(crate) fn is_gone<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// A path and all that is under it.
pub(crate) fn tree(path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut all = vec![path.to_owned()];
    let metadata = fs::metadata(path);
    if !is_gone(&metadata) && metadata?.is_dir() {
        for entry in entries(path)? {
            all.extend(tree(&entry)?);
        }
    }
    Ok(all)
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rewritten_file_outlasts_a_power_cut() {
        let [data, record] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let injector = kestrel_faults::Injector::default();
        let machine = injector.catch_syncs(data.path(), record.path()).unwrap();
        let path = data.path().join("records");
        fs::write(&path, "never synced").unwrap();
        rewrite(&path).unwrap();
        machine.cut_power().unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "never synced");
    }

    #[test]
    fn a_rewrite_keeps_zeros_within_a_file_and_only_a_few_at_its_end() {
        let dir = tempfile::tempdir().unwrap();
        let (path, gap) = (dir.path().join("records"), vec![0; 2 * PIECE_BYTES as usize + 5]);
        for (zeros, kept) in [(0, 0), (3, 3), (3 << 20, KEPT_ZEROS as usize)] {
            let file = |zeros| [&gap[..], b"one", &gap, b"two", &vec![0; zeros]].concat();
            fs::write(&path, file(zeros)).unwrap();
            rewrite(&path).unwrap();
            assert!(fs::read(&path).unwrap() == file(kept));
        }
    }
}
