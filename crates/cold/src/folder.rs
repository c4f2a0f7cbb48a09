//! All the runs on this disk. They lie beside the tables, so a copy of those keeps them.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
    time::Instant,
};

use kestrel_machine::runs::Run;
use nix::sys::statvfs::fstatvfs;
use parking_lot::Mutex;

use crate::{Remote, RunFile};

const FOLDER: &str = "cold";
const PARTIAL: &str = "partial";
/// A full disk stops the replica, so no run takes the last of it.
const SPARE_BYTES: u64 = 128 << 20;

/// What the runs of a folder have in common.
#[derive(Default)]
pub(crate) struct Shared {
    remote: OnceLock<Remote>,
    /// Why the last fetch for a call failed, and when.
    pub failure: Mutex<Option<(String, Instant)>>,
}

impl Shared {
    pub fn remote(&self) -> io::Result<&Remote> {
        self.remote.get().ok_or_else(|| io::Error::other("this disk lacks a part of a run"))
    }
}

pub struct RunFolder {
    path: PathBuf,
    pub(crate) shared: Arc<Shared>,
    open: Mutex<HashMap<u64, Weak<RunFile>>>,
}

impl std::fmt::Debug for RunFolder {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.path.fmt(out)
    }
}

pub(crate) fn check_room(on_disk_of: &File, bytes: u64) -> io::Result<()> {
    let (disk, needed) = (fstatvfs(on_disk_of)?, bytes.saturating_add(SPARE_BYTES));
    match disk.blocks_available().saturating_mul(disk.fragment_size()) >= needed {
        true => Ok(()),
        false => Err(io::Error::other(format!("the disk needs {needed} free bytes"))),
    }
}

impl RunFolder {
    /// It touches nothing yet.
    pub fn in_data_dir(data_dir: &Path) -> Arc<Self> {
        let (shared, open) = Default::default();
        Arc::new(Self { path: data_dir.join(FOLDER), shared, open })
    }

    pub fn fetch_from(&self, remote: Remote) {
        self.shared.remote.set(remote).ok();
    }

    fn path_of(&self, id: u64) -> PathBuf {
        self.path.join(format!("{id:016x}"))
    }

    fn create(&self) -> io::Result<()> {
        if !self.path.is_dir() {
            fs::create_dir_all(&self.path)?;
            File::open(self.path.join(".."))?.sync_all()?;
        }
        Ok(())
    }

    pub(crate) fn find(&self, id: u64) -> Option<Arc<RunFile>> {
        self.open.lock().get(&id)?.upgrade()
    }

    /// Its file is kept for as long as the result lasts.
    pub fn open(&self, run: Run) -> io::Result<Arc<RunFile>> {
        self.open_after(run, |_| self.create())
    }

    fn open_after(
        &self,
        run: Run,
        prepare: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<Arc<RunFile>> {
        let (mut open, path) = (self.open.lock(), self.path_of(run.id));
        if let Some(file) = open.get(&run.id).and_then(Weak::upgrade) {
            return Ok(file);
        }
        prepare(&path)?;
        let file = Arc::new(RunFile::open(&path, run, self.shared.clone())?);
        open.insert(run.id, Arc::downgrade(&file));
        Ok(file)
    }

    pub(crate) fn create_partial(&self, id: u64) -> io::Result<(File, PathBuf)> {
        let path = self.path_of(id).with_extension(PARTIAL);
        self.create().and_then(|()| Ok((File::create_new(&path)?, path)))
    }

    pub(crate) fn adopt(&self, partial: &Path, run: Run) -> io::Result<Arc<RunFile>> {
        let file = self.open_after(run, |path| fs::rename(partial, path))?;
        file.mark_whole().map(|()| file)
    }

    pub(crate) fn check_room(&self, bytes: u64) -> io::Result<()> {
        check_room(&File::open(&self.path)?, bytes)
    }

    /// Deletes the runs that nobody has open.
    pub(crate) fn tidy(&self) -> io::Result<()> {
        let mut open = self.open.lock();
        open.retain(|_, file| file.strong_count() > 0);
        let unused = self.files(|id, is_partial| !is_partial && !open.contains_key(&id));
        // Freeing a large file takes long, and happens when these are closed.
        let _held = Vec::from_iter(unused.iter().map(File::open));
        let removed = unused.iter().try_for_each(fs::remove_file);
        drop(open);
        removed
    }

    /// Deletes what an earlier process was writing.
    pub(crate) fn remove_partial(&self) -> io::Result<()> {
        self.files(|_, is_partial| is_partial).iter().try_for_each(fs::remove_file)
    }

    fn files(&self, is_wanted: impl Fn(u64, bool) -> bool) -> Vec<PathBuf> {
        let paths = fs::read_dir(&self.path).into_iter().flatten().flatten().map(|it| it.path());
        let id = |path: &Path| u64::from_str_radix(path.file_stem()?.to_str()?, 16).ok();
        let is_partial = |path: &Path| path.extension().is_some_and(|it| it == PARTIAL);
        paths.filter(|path| id(path).is_some_and(|id| is_wanted(id, is_partial(path)))).collect()
    }
}
