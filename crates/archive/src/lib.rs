//! Immutable history in a directory or an S3 bucket.
//!
//! # Invariants
//!
//! - The archive is not trusted. Every read passes its caller's check, such as a hash that a group
//!   has recorded, or is an error.
//! - An object counts as stored only once it has been read back.
//! - A name stands for one content, so storing an object again can only mend it. The exceptions are
//!   a state snapshot and an rpc node's catalog, which only save time, and replace older ones.
//! - An archive that hangs holds a few tasks and threads, however many calls are made.
//! - Nothing is ever deleted.

mod bucket;
mod folder;
mod large;
mod patience;
mod s3;
mod settings;
#[cfg(test)]
mod tests;

use std::{
    ops::Range,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bucket::Bucket;
use bytes::Bytes;
use folder::Folder;
pub use large::PART_BYTES;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
pub use s3::S3Access;
pub use settings::{Location, Retention, Settings};
use tokio::{
    runtime::{Handle, Runtime},
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::timeout,
};

use crate::{patience::Patience, s3::unmasked};

/// For one call, its wait for a turn included. It grows while calls need longer.
const TIMEOUT: Duration = Duration::from_secs(60);
const CALLS_AT_ONCE: usize = 8;
const PROBE: &str = "probe/byte";

static APART: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = kestrel_net::threads::runtime();
    runtime.worker_threads(1).thread_name("archive").enable_all();
    runtime.on_thread_start(kestrel_faults::leave_syncs_unwatched).build().expect("a thread starts")
});

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Setup(String),
    #[error("the archive has no {0}")]
    Missing(String),
    #[error("{0} in the archive is damaged")]
    Damaged(String),
    #[error("the archive cannot be used: {0}")]
    Unavailable(String),
    /// What was being stored stopped short, through no fault of the archive.
    #[error("{0}")]
    Source(String),
}

/// What a listing says of an object. Any write changes it, but decay does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// By the archive's own clock.
    pub written_us: i64,
    pub bytes: u64,
}

#[derive(Clone)]
enum Backend {
    Folder(PathBuf),
    Bucket(Arc<Bucket>),
}

/// Clones share their bound on calls.
#[derive(Clone)]
pub struct Archive {
    backend: Backend,
    prefix: String,
    turns: Arc<Semaphore>,
    patience: Arc<Patience>,
    is_apart: bool,
    last_stored: Arc<watch::Sender<Option<String>>>,
}

impl Archive {
    /// The part of `location` under `prefix`. It touches nothing yet, so the archive may be away.
    /// A bucket's endpoint and keys come from the environment.
    pub fn open(location: &Location, prefix: &str) -> Result<Self, Error> {
        Self::open_with(location, prefix, || S3Access::read(|name| std::env::var(name).ok()))
    }

    pub fn open_with(
        location: &Location,
        prefix: &str,
        access: impl FnOnce() -> Result<S3Access, Error>,
    ) -> Result<Self, Error> {
        let backend = match location {
            Location::Folder(path) => Backend::Folder(path.clone()),
            Location::S3 { bucket, path } => {
                Backend::Bucket(Bucket::new(access()?.connect(bucket)?, path, prefix).into())
            }
        };
        Ok(Self {
            backend,
            prefix: prefix.to_owned(),
            turns: Arc::new(Semaphore::new(CALLS_AT_ONCE)),
            patience: Patience::new(TIMEOUT).into(),
            is_apart: false,
            last_stored: Arc::default(),
        })
    }

    /// Makes its calls on threads that do nothing else, so that a sync which hangs in the archive is
    /// not taken for one of the node's own disk.
    pub fn apart(self) -> Self {
        Self { is_apart: true, ..self }
    }

    /// The same archive, with bounds of its own.
    pub fn with_limits(&self, calls_at_once: usize, timeout: Duration) -> Self {
        let (turns, patience) = (Semaphore::new(calls_at_once), Patience::new(timeout));
        Self { turns: turns.into(), patience: patience.into(), ..self.clone() }
    }

    /// Stores an object durably, and reads it back.
    pub async fn store(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let payload = bytes.clone().into();
        self.call(name, |store, path| async move { store.put(&path, payload).await }).await?;
        metrics::counter!("kestrel_archive_stored_bytes_total").increment(bytes.len() as u64);
        self.fetch(name, bytes.len() as u64, move |found| (found == bytes).then_some(())).await?;
        if name != PROBE {
            self.last_stored.send_replace(Some(name.to_owned()));
        }
        Ok(())
    }

    /// The object that [`Archive::store`] stored last, through this or a clone.
    pub fn last_stored(&self) -> Option<String> {
        self.last_stored.borrow().clone()
    }

    /// Stores one byte. After a failure this comes first, so that a retry prepares no megabytes for an
    /// archive that is still away or full.
    pub async fn probe(&self) -> Result<(), Error> {
        self.store(PROBE, Bytes::from_static(b"\n")).await
    }

    /// Reads an object of this size, and returns what `check` makes of it. `check` may block.
    pub async fn fetch<T: Send + 'static>(
        &self,
        name: &str,
        size: u64,
        check: impl FnOnce(Bytes) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let read = self.call(name, move |store, path| async move {
            let object = unmasked(&store, &path, store.get(&path).await).await?;
            match object.meta.size == size {
                true => object.bytes().await.map(Some),
                false => Ok(None),
            }
        });
        self.checked(name, read.await?, check).await
    }

    /// As [`Archive::fetch`], for one part of an object.
    pub async fn fetch_range<T: Send + 'static>(
        &self,
        name: &str,
        range: Range<u64>,
        check: impl FnOnce(Bytes) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let read = self.call(name, |store, path| async move {
            match unmasked(&store, &path, store.get_range(&path, range.clone()).await).await {
                // An object that has been cut short is damaged, which is no outage.
                Err(_) if store.head(&path).await.is_ok_and(|it| it.size < range.end) => Ok(None),
                read => read.map(Some),
            }
        });
        self.checked(name, read.await?, check).await
    }

    async fn checked<T: Send + 'static>(
        &self,
        name: &str,
        bytes: Option<Bytes>,
        check: impl FnOnce(Bytes) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let checked = spawn_blocking(|| check(bytes?)).await.map_err(unavailable)?;
        checked.ok_or_else(|| counted(Error::Damaged(self.path(name).to_string())))
    }

    /// What lies directly in `folder`, in order of name: each object with its size, and each folder.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, Option<u64>)>, Error> {
        let all = self.list_stamped(folder).await?.into_iter();
        Ok(all.map(|(name, stamp)| (name, stamp.map(|it| it.bytes))).collect())
    }

    /// As [`Archive::list`], with when each object was last written too.
    pub async fn list_stamped(&self, folder: &str) -> Result<Vec<(String, Option<Stamp>)>, Error> {
        let list = |store: Arc<dyn ObjectStore>, path| async move {
            store.list_with_delimiter(Some(&path)).await
        };
        let found = self.call(folder, list).await?;
        let objects = found.objects.into_iter().map(|object| {
            let written_us = object.last_modified.timestamp_micros();
            (object.location, Some(Stamp { written_us, bytes: object.size }))
        });
        let all = objects.chain(found.common_prefixes.into_iter().map(|path| (path, None)));
        let mut all: Vec<_> =
            all.filter_map(|(path, stamp)| Some((path.filename()?.to_owned(), stamp))).collect();
        all.sort();
        Ok(all)
    }

    /// The size of an object, which is not read.
    pub async fn size(&self, name: &str) -> Result<u64, Error> {
        let head = |store: Arc<dyn ObjectStore>, path| async move {
            unmasked(&store, &path, store.head(&path).await).await
        };
        Ok(self.call(name, head).await?.size)
    }

    /// As [`Archive::size`], for an object that need not exist.
    pub async fn find(&self, name: &str) -> Result<Option<u64>, Error> {
        let find = |store: Arc<dyn ObjectStore>, path| async move {
            match unmasked(&store, &path, store.head(&path).await).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(|object| Some(object.size)),
            }
        };
        self.call(name, find).await
    }

    fn path(&self, name: &str) -> Path {
        Path::from(format!("{}/{name}", self.prefix))
    }

    /// The work keeps its turn until it really ends, since a call on a hung mount cannot be cancelled.
    /// One to a bucket can, and ends at the limit.
    async fn call<T, Work>(
        &self,
        name: &str,
        work: impl FnOnce(Arc<dyn ObjectStore>, Path) -> Work + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Work: Future<Output = object_store::Result<T>> + Send,
    {
        let (backend, path) = (self.backend.clone(), self.path(name));
        let is_bucket = matches!(backend, Backend::Bucket(_));
        let limit = if is_bucket { self.patience.limit() } else { Duration::MAX };
        let call = async {
            let turn = self.turns.clone().acquire_owned().await.map_err(unavailable)?;
            let runtime = if self.is_apart { APART.handle().clone() } else { Handle::current() };
            let task = runtime.spawn(async move {
                let _turn = turn;
                let done = timeout(limit, work(backend.open().await?, path.clone())).await;
                done.map_err(|_| late(limit))?.map_err(|error| match error {
                    object_store::Error::NotFound { .. } => Error::Missing(path.to_string()),
                    other => unavailable(other),
                })
            });
            task.await.map_err(unavailable)?
        };
        self.patience.wait_for(call).await.map_err(late).flatten().map_err(counted)
    }
}

impl Backend {
    async fn open(self) -> Result<Arc<dyn ObjectStore>, Error> {
        match self {
            Self::Bucket(bucket) => bucket.open().await.map_err(unavailable),
            Self::Folder(path) => Ok(Arc::new(Folder::open(path).await.map_err(unavailable)?)),
        }
    }
}

fn late(limit: Duration) -> Error {
    unavailable(format!("no answer in {} s", limit.as_secs()))
}

fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}

fn counted(error: Error) -> Error {
    metrics::counter!("kestrel_archive_failures_total").increment(1);
    error
}
