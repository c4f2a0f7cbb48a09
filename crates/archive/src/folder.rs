//! An archive in a folder, which is never made here: one that is missing may be a volume that is not
//! mounted.
//!
//! `object_store` has a store for folders too. But its writes make every folder on their path, and
//! its listings silently leave out a file that cannot be examined (`journal/object-store-audit.md`).

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::{Path as FilePath, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use object_store::{MultipartUpload, PutPayload, PutResult, UploadPart, path::Path};
use rustix::io::Errno;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

use crate::{
    Error, Stamp,
    error::unavailable,
    store::{Extent, IfPresent, Page, Store},
};

/// Ends the name of a file that is still being written.
const STAGED: &str = "#1";
/// The failures that one file can cause. Others, such as running out of descriptors, are the host's.
const FAULTS_OF_A_FILE: [Errno; 6] =
    [Errno::NOENT, Errno::ACCESS, Errno::PERM, Errno::IO, Errno::LOOP, Errno::BADMSG];

#[derive(Clone)]
pub(crate) struct Folder {
    root: PathBuf,
}

impl Folder {
    pub fn new(root: PathBuf) -> Self {
        Self { root }
    }

    async fn at<T: Send + 'static>(
        &self,
        key: &Path,
        work: impl FnOnce(&Self, &FilePath) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (folder, path) = (self.clone(), self.root.join(key.as_ref()));
        spawn_blocking(move || work(&folder, &path)).await.map_err(unavailable)?
    }

    async fn read<T: Send + 'static>(
        &self,
        key: &Path,
        read: impl FnOnce(File, u64) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let name = key.to_string();
        self.at(key, move |folder, path| {
            let opened = File::open(path).and_then(|file| Ok((file.metadata()?, file)));
            if opened.as_ref().is_ok_and(|(about, _)| about.is_dir()) {
                return Err(Error::Missing(name));
            }
            let read = opened.and_then(|(about, file)| read(file, about.len()));
            read.or_else(|error| Err(folder.explain(name, path, &error)?))
        })
        .await
    }

    /// Why a read of `path` failed. That is the object's fault only if its folder can be listed.
    fn explain(&self, name: String, path: &FilePath, error: &io::Error) -> Result<Error, Error> {
        self.entries(path.parent().unwrap_or(&self.root))?;
        let is_its_fault =
            Errno::from_io_error(error).is_some_and(|it| FAULTS_OF_A_FILE.contains(&it));
        Ok(match error.kind() {
            ErrorKind::NotFound if !path.is_symlink() => Error::Missing(name),
            _ if is_its_fault => Error::Unreadable(name, error.to_string()),
            _ => failed(path, error),
        })
    }

    /// `None` means that nothing was ever stored in `folder`, and not that it has gone away with its
    /// volume, or is behind a link to a volume that has.
    fn entries(&self, folder: &FilePath) -> Result<Option<fs::ReadDir>, Error> {
        match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let links = self.down_to(folder).into_iter().filter(|it| it.is_symlink());
                for place in links.chain([&*self.root]) {
                    place.metadata().map_err(|error| failed(place, &error))?;
                }
                Ok(None)
            }
            entries => entries.map(Some).map_err(|error| failed(folder, &error)),
        }
    }

    /// Each path below the root on the way to `path`, and then that.
    fn down_to<'a>(&self, path: &'a FilePath) -> Vec<&'a FilePath> {
        let mut paths = Vec::from_iter(path.ancestors().take_while(|it| *it != self.root));
        paths.reverse();
        paths
    }

    /// An empty file beside `target`, under a name that listings leave out.
    fn stage(&self, target: &FilePath) -> Result<NamedTempFile, Error> {
        self.root.metadata().map_err(|error| failed(&self.root, &error))?;
        let parent = target.parent().unwrap_or(&self.root);
        for folder in self.down_to(parent) {
            match fs::create_dir(folder).and_then(|()| sync_parent(folder)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => made.map_err(|error| failed(folder, &error))?,
            }
        }
        let mut name = target.file_name().unwrap_or_default().to_owned();
        name.push(".");
        let mut staged = tempfile::Builder::new();
        staged.prefix(&name).suffix(STAGED).permissions(fs::Permissions::from_mode(0o666));
        staged.tempfile_in(parent).map_err(|error| failed(target, &error))
    }

    /// Gives `file` the name `target`, unless that is taken.
    fn create(&self, file: NamedTempFile, target: &FilePath) -> io::Result<()> {
        file.as_file().sync_all()?;
        match file.persist_noclobber(target) {
            Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
            // Whoever made the file or one of its folders may have died before syncing it.
            _ => self.down_to(target).into_iter().try_for_each(sync_parent),
        }
    }
}

#[async_trait]
impl Store for Folder {
    fn is_remote(&self) -> bool {
        false
    }

    async fn get(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        self.read(key, move |file, size| {
            let Some(range) = extent.within(size) else { return Ok(None) };
            let mut bytes = vec![0; range.end.saturating_sub(range.start) as usize];
            file.read_exact_at(&mut bytes, range.start)?;
            Ok(Some(bytes.into()))
        })
        .await
    }

    async fn size(&self, key: &Path) -> Result<u64, Error> {
        self.read(key, |_, size| Ok(size)).await
    }

    async fn put(&self, key: &Path, bytes: Bytes, if_present: IfPresent) -> Result<(), Error> {
        self.at(key, move |folder, target| {
            let file = folder.stage(target)?;
            let put = file.as_file().write_all_at(&bytes, 0).and_then(|()| match if_present {
                IfPresent::Replace => replace(file, target),
                IfPresent::Keep | IfPresent::Lose => folder.create(file, target),
            });
            put.map_err(|error| failed(target, &error))
        })
        .await
    }

    async fn begin_upload(&self, key: &Path) -> Result<Box<dyn MultipartUpload>, Error> {
        let begin = |folder: &Self, target: &FilePath| {
            Ok(Upload { file: Some(folder.stage(target)?.into()), target: target.into(), bytes: 0 })
        };
        Ok(Box::new(self.at(key, begin).await?))
    }

    async fn list(&self, folder: &Path, after: &str, _: Option<String>) -> Result<Page, Error> {
        let after = after.to_owned();
        self.at(folder, move |folder, path| {
            let mut entries = Vec::new();
            for entry in folder.entries(path)?.into_iter().flatten() {
                let entry = entry.map_err(|error| failed(path, &error))?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if name > after && !name.ends_with(STAGED) {
                    entries.push((name, stamp(&entry.path())));
                }
            }
            // If the volume went away meanwhile, no file could be examined.
            folder.entries(path)?;
            Ok(Page { entries, next: None })
        })
        .await
    }
}

/// A file that cannot be examined is listed all the same, and reading it gives the cause.
fn stamp(path: &FilePath) -> Option<Stamp> {
    let Ok(about) = path.metadata() else { return Some(Stamp::default()) };
    let written_us = about.mtime().saturating_mul(1_000_000) + about.mtime_nsec() / 1000;
    (!about.is_dir()).then_some(Stamp { written_us, bytes: about.len() })
}

fn replace(file: NamedTempFile, target: &FilePath) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist(target)?;
    sync_parent(target)
}

fn sync_parent(path: &FilePath) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn failed(path: &FilePath, error: &io::Error) -> Error {
    unavailable(format!("{}: {error}", path.display()))
}

/// Its file is removed unless it is completed.
#[derive(Debug)]
struct Upload {
    file: Option<Arc<NamedTempFile>>,
    target: PathBuf,
    bytes: u64,
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        let (file, offset) = (self.file.clone(), self.bytes);
        self.bytes += data.content_length() as u64;
        let write = move || {
            let file = file.ok_or(ErrorKind::BrokenPipe)?;
            file.as_file().write_all_at(&Bytes::from(data), offset)?;
            // One sync of gigabytes at the end would hold up every other sync on this disk.
            file.as_file().sync_data()
        };
        blocking(write).boxed()
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        let (file, target) = (self.file.take().and_then(Arc::into_inner), self.target.clone());
        blocking(move || replace(file.ok_or(ErrorKind::BrokenPipe)?, &target)).await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        let file = self.file.take().and_then(Arc::into_inner);
        blocking(move || file.map_or(Ok(()), NamedTempFile::close)).await
    }
}

async fn blocking(
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> object_store::Result<()> {
    let done = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into()));
    done.map_err(|error| object_store::Error::Generic { store: "folder", source: error.into() })
}
