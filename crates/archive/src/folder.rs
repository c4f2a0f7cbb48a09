//! An archive in a folder, which is never made here: one that is missing may be a volume that is not
//! mounted. The library's writes make every folder on their path, so only its reads are used.

use std::{
    fmt,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path as FilePath, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use futures::{FutureExt, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
    local::LocalFileSystem, path::Path,
};
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

#[derive(Debug)]
pub(crate) struct Folder {
    root: PathBuf,
    reads: LocalFileSystem,
}

impl Folder {
    pub async fn open(root: PathBuf) -> Result<Self> {
        let open = move || {
            let root = root.canonicalize().map_err(|error| named(&root, error))?;
            Ok(Self { reads: LocalFileSystem::new_with_prefix(&root)?, root })
        };
        blocking(open).await
    }

    async fn begin(&self, location: &Path) -> Result<Upload> {
        let (root, target) = (self.root.clone(), self.reads.path_to_filesystem(location)?);
        blocking(move || {
            let file = stage(&root, &target).map_err(|error| named(&target, error))?;
            Ok(Upload { file: Some(Arc::new(file)), target, bytes: 0 })
        })
        .await
    }

    /// What a read has not found may only have gone away with the volume.
    async fn unless_away<T>(&self, read: Result<T>) -> Result<T> {
        let root = self.root.clone();
        blocking(move || root.metadata().map_err(|error| named(&root, error))).await?;
        read
    }
}

/// A file beside `target`, under a name that the library's listings leave out.
fn stage(root: &FilePath, target: &FilePath) -> io::Result<NamedTempFile> {
    let folders = Vec::from_iter(target.ancestors().skip(1).take_while(|it| *it != root));
    for folder in folders.into_iter().rev() {
        match fs::create_dir(folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| sync_parent(folder))?,
        }
    }
    let mut name = target.file_name().unwrap_or_default().to_owned();
    name.push(".");
    let mut staged = tempfile::Builder::new();
    staged.prefix(&name).suffix("#1").permissions(fs::Permissions::from_mode(0o666));
    staged.tempfile_in(target.parent().unwrap_or(root))
}

fn sync_parent(path: &FilePath) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn named(path: &FilePath, error: io::Error) -> io::Error {
    io::Error::other(format!("{}: {error}", path.display()))
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let done = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into()));
    done.map_err(|error| Error::Generic { store: "folder", source: error.into() })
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
        let (file, mut offset) = (self.file.clone(), self.bytes);
        self.bytes += data.content_length() as u64;
        let write = move || {
            let file = file.ok_or(ErrorKind::BrokenPipe)?;
            for bytes in data {
                file.as_file().write_all_at(&bytes, offset)?;
                offset += bytes.len() as u64;
            }
            Ok(())
        };
        blocking(write).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let (file, target) = (self.file.take().and_then(Arc::into_inner), self.target.clone());
        blocking(move || {
            let file = file.ok_or(ErrorKind::BrokenPipe)?;
            file.as_file().sync_all()?;
            file.persist(&target)?;
            sync_parent(&target)
        })
        .await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn abort(&mut self) -> Result<()> {
        let file = self.file.take();
        blocking(move || Ok(file.map(drop))).await.map(drop)
    }
}

#[async_trait]
impl ObjectStore for Folder {
    async fn put_opts(&self, at: &Path, payload: PutPayload, _: PutOptions) -> Result<PutResult> {
        let mut upload = self.begin(at).await?;
        upload.put_part(payload).await?;
        upload.complete().await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Ok(Box::new(self.begin(at).await?))
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        match self.reads.get_opts(at, options).await {
            missing @ Err(Error::NotFound { .. }) => self.unless_away(missing).await,
            read => read,
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.unless_away(self.reads.list_with_delimiter(prefix).await).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.reads.list(prefix)
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.reads.delete_stream(all)
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotImplemented { operation: "copy".into(), implementer: self.to_string() })
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;

    use crate::Backend;

    #[tokio::test]
    async fn a_volume_that_goes_away_in_the_middle_of_a_call_is_not_made_anew_or_taken_for_empty() {
        let dir = tempfile::tempdir().unwrap();
        let (volume, name) = (dir.path().join("volume"), "chain/log/first".into());
        std::fs::create_dir_all(volume.join("kestrel")).unwrap();
        let store = Backend::Folder(volume.join("kestrel")).open().await.unwrap();
        store.put(&name, "history".into()).await.unwrap();
        std::fs::rename(&volume, dir.path().join("unmounted")).unwrap();

        assert!(store.put(&name, "history".into()).await.is_err());
        assert!(store.put_multipart(&name).await.is_err());
        assert!(!volume.exists());
        assert!(matches!(store.get(&name).await, Err(object_store::Error::Generic { .. })));
        assert!(store.list_with_delimiter(Some(&"chain".into())).await.is_err());
    }
}
