//! Immutable history in a directory or an S3 bucket.
//!
//! # Invariants
//!
//! - The archive is not trusted. Every read passes its caller's check, such as a hash that a group
//!   has recorded, or is an error.
//! - An object counts as stored only once it has been read back.
//! - A name stands for one content, so storing an object again can only mend it. The exceptions are
//!   a state snapshot, an rpc node's catalog, the scrub's progress and probes, which hold no history.
//! - An object that counts as stored is still there after any [`Move`], and so is the winner of a claim.
//! - A failure is never taken for an absence. See [`Error`] for the kinds.
//! - An archive that hangs holds a few tasks and threads, however many calls are made.
//! - Nothing is ever deleted.

mod bucket;
mod calls;
mod error;
mod folder;
mod following;
mod key_file;
mod large;
mod listings;
mod marks;
mod moving;
mod patience;
mod puts;
mod renames;
mod route;
mod s3;
mod second;
mod settings;
mod store;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod votes;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
pub use error::Error;
pub use large::PART_BYTES;
pub use moving::Move;
use object_store::path::Path;
pub use s3::S3Access;
pub use settings::{LeaseLength, Location, Retention, Settings};
pub use store::Stamp;
use tokio::task::spawn_blocking;

use crate::{
    bucket::Bucket,
    calls::Bounds,
    error::{if_present, unavailable},
    folder::Folder,
    following::Following,
    marks::{Open, Place},
    route::Route,
    store::{Extent, IfPresent, Store},
};

const PROBE: &str = "probe/byte";
const PAST_EVERY_NAME: &str = "\u{10ffff}";
/// An object that is read with no size given counts as damaged if it is larger.
const MOST_UNSIZED_BYTES: u64 = 64 << 20;

/// How [`Archive::create`] ended.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Created {
    /// The object has the caller's bytes, from this call or from an earlier one.
    Ours,
    /// Somebody else was first, with these bytes.
    Taken(Bytes),
}

/// Clones share their bound on calls.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn Store>,
    prefix: String,
    bounds: Bounds,
    second: Option<Box<Self>>,
    /// See [`Archive::listing_both`].
    lists_second: bool,
}

impl Archive {
    /// A folder of the archive that [moves](Move) as one, wherever it is by then, with its second store.
    /// It touches nothing yet, so the archive may be away.
    pub fn follow(settings: &Settings, folder: &str) -> Result<Self, Error> {
        let second = settings.second.as_ref().map(|it| Self::open(it, folder).map(Box::new));
        let start = Place::unread(&settings.url, opener(folder))?;
        Ok(Self { second: second.transpose()?, ..Self::over(Following::new(start), folder) })
    }

    /// Where the folder is now that was once at `start`.
    pub async fn whereabouts(start: &Location, folder: &str) -> Result<Location, Error> {
        Ok(Route::find(&Place::unread(start, insisting_opener(folder))?).await?.home.location)
    }

    /// Where its first store was at the last call, if it [follows](Archive::follow) moves.
    pub fn location(&self) -> Option<Location> {
        self.store.location()
    }

    /// One of its folders, with bounds of its own.
    pub fn part(&self, folder: &str) -> Self {
        Self {
            store: self.store.clone(),
            prefix: format!("{}/{folder}", self.prefix),
            bounds: self.bounds.for_part(),
            second: self.second.as_ref().map(|second| second.part(folder).into()),
            lists_second: self.lists_second,
        }
    }

    /// The part of just this location under `prefix`, whether or not the archive has moved away.
    /// A bucket's endpoint and keys come from the environment.
    pub fn open(location: &Location, prefix: &str) -> Result<Self, Error> {
        Self::open_with(location, prefix, |bucket| {
            S3Access::of_bucket(bucket, |name| std::env::var(name).ok())
        })
    }

    pub fn open_with(
        location: &Location,
        prefix: &str,
        access: impl FnOnce(&str) -> Result<S3Access, Error>,
    ) -> Result<Self, Error> {
        Ok(match location {
            Location::Folder(path) => Self::over(Folder::new(path.clone()), prefix),
            Location::S3 { bucket, path } => {
                Self::over(Bucket::new(access(bucket)?, bucket, path)?, prefix)
            }
        })
    }

    fn over(store: impl Store + 'static, prefix: &str) -> Self {
        Self {
            store: Arc::new(store),
            prefix: prefix.to_owned(),
            bounds: Bounds::default(),
            second: None,
            lists_second: false,
        }
    }

    /// Stores an object durably in the first store, and reads it back from there.
    pub async fn store(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.put(name, bytes.clone(), IfPresent::Replace).await?;
        self.first()
            .fetch(name, bytes.len() as u64, move |found| (found == bytes).then_some(()))
            .await
    }

    /// Stores an object durably unless one has that name, and says whose bytes it has then.
    ///
    /// The answer comes from reading the object, since a put whose reply was lost is refused when it
    /// is repeated. So callers who must be told apart need different bytes. After an error the object
    /// may still appear: call again with the same bytes.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<Created, Error> {
        self.put_new(name, bytes, IfPresent::Lose).await
    }

    /// As [`Archive::create`] in fewer calls, where it does no harm if two callers at once both win.
    pub async fn fill(&self, name: &str, bytes: Bytes) -> Result<Created, Error> {
        self.put_new(name, bytes, IfPresent::Keep).await
    }

    async fn put_new(
        &self,
        name: &str,
        bytes: Bytes,
        if_taken: IfPresent,
    ) -> Result<Created, Error> {
        self.put(name, bytes.clone(), if_taken).await?;
        let vanished = || unavailable(format!("{} was stored but is not there", self.key(name)));
        let found = self.read(name).await?.ok_or_else(vanished)?;
        Ok(if found == bytes { Created::Ours } else { Created::Taken(found) })
    }

    async fn put(&self, name: &str, bytes: Bytes, if_taken: IfPresent) -> Result<(), Error> {
        let size = bytes.len() as u64;
        self.call(name, move |store, key| async move { store.put(&key, bytes, if_taken).await })
            .await?;
        metrics::counter!("kestrel_archive_stored_bytes_total").increment(size);
        Ok(())
    }

    /// Stores one byte. After a failure this comes first, so that a retry prepares no megabytes for an
    /// archive that is still away or full.
    pub async fn probe(&self) -> Result<(), Error> {
        self.store(PROBE, Bytes::from_static(b"\n")).await
    }

    /// An object of up to 64 MiB, which the caller must check. `None` means that the store says that
    /// there is none. It is for objects that never change: use [`Archive::fetch`] for the others.
    pub async fn read(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let read = self.call(name, |store, key| async move {
            if_present(store.get_lasting(&key, Extent::Whole(MOST_UNSIZED_BYTES)).await)
        });
        read.await?.map(|bytes| bytes.ok_or_else(|| self.damaged(name))).transpose()
    }

    /// Reads an object of this size, or with `None` of up to 64 MiB, and returns what `check` makes of
    /// it. `check` may block.
    pub async fn fetch<T: Send + 'static>(
        &self,
        name: &str,
        size: impl Into<Option<u64>>,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let size = size.into();
        let fits = move |bytes: &Bytes| size.is_none_or(|size| bytes.len() as u64 == size);
        let check = move |bytes| Some(bytes).filter(fits).and_then(check);
        self.checked(name, Extent::Whole(size.unwrap_or(MOST_UNSIZED_BYTES)), check).await
    }

    /// As [`Archive::fetch`], where only a listing gives the size, which damage may have changed.
    pub async fn fetch_listed<T: Send + 'static>(
        &self,
        name: &str,
        size: u64,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        self.checked(name, Extent::Whole(size.max(MOST_UNSIZED_BYTES)), check).await
    }

    /// As [`Archive::fetch`], for one part of an object.
    pub async fn fetch_range<T: Send + 'static>(
        &self,
        name: &str,
        range: Range<u64>,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        self.checked(name, Extent::Part(range), check).await
    }

    /// The second store stands in for an object that the first has lost.
    async fn checked<T: Send + 'static>(
        &self,
        name: &str,
        extent: Extent,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        match (self.checked_here(name, extent.clone(), check.clone()).await, &self.second) {
            (Err(loss), Some(second)) if loss.is_loss() => {
                let read = second.checked_here(name, extent, check).await;
                read.map_err(|error| if error.is_loss() { loss } else { second::of_second(error) })
            }
            (read, _) => read,
        }
    }

    async fn checked_here<T: Send + 'static>(
        &self,
        name: &str,
        extent: Extent,
        check: impl FnOnce(Bytes) -> Option<T> + Send + 'static,
    ) -> Result<T, Error> {
        let bytes =
            self.call(name, |store, key| async move { store.get(&key, extent).await }).await?;
        let checked = spawn_blocking(|| check(bytes?)).await.map_err(unavailable)?;
        checked.ok_or_else(|| self.damaged(name))
    }

    /// What lies directly in `folder`, in order of name: each object with its size, and each folder.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, Option<u64>)>, Error> {
        self.list_after(folder, "").await
    }

    /// As [`Archive::list`], for the names that sort after `after`. A bucket skips the others unread.
    pub async fn list_after(
        &self,
        folder: &str,
        after: &str,
    ) -> Result<Vec<(String, Option<u64>)>, Error> {
        self.list_between(folder, after, PAST_EVERY_NAME).await
    }

    /// As [`Archive::list_after`], for the names that also sort before `before`.
    pub async fn list_between(
        &self,
        folder: &str,
        after: &str,
        before: &str,
    ) -> Result<Vec<(String, Option<u64>)>, Error> {
        let all = self.entries(folder, after, before).await?.into_iter();
        Ok(all.map(|(name, stamp)| (name, stamp.map(|it| it.bytes))).collect())
    }

    /// As [`Archive::list`], with when each object was last written too.
    pub async fn list_stamped(&self, folder: &str) -> Result<Vec<(String, Option<Stamp>)>, Error> {
        self.entries(folder, "", PAST_EVERY_NAME).await
    }

    /// An object that both stores have gets the first one's stamp.
    async fn entries(
        &self,
        folder: &str,
        after: &str,
        before: &str,
    ) -> Result<Vec<(String, Option<Stamp>)>, Error> {
        let mut all = self.pages(folder, after, before).await?;
        if let Some(second) = self.second().filter(|_| self.lists_second) {
            all.extend(second.pages(folder, after, before).await.map_err(second::of_second)?);
            all.sort_by(|a, b| a.0.cmp(&b.0));
            all.dedup_by(|a, b| a.0 == b.0 && a.1.is_some() == b.1.is_some());
        }
        Ok(all)
    }

    /// Each page is a call, so that the time limit and the retries fit a listing of any length.
    async fn pages(
        &self,
        folder: &str,
        after: &str,
        before: &str,
    ) -> Result<Vec<(String, Option<Stamp>)>, Error> {
        let (mut all, mut token) = (Vec::new(), None);
        loop {
            let (from, asked) = (after.to_owned(), token.clone());
            let list =
                |store: Arc<dyn Store>, key| async move { store.list(&key, &from, asked).await };
            let page = self.call(folder, list).await?;
            // S3's pages follow each other in order of key.
            let has_passed = page.entries.iter().map(|(name, _)| &**name).min() >= Some(before);
            all.extend(page.entries.into_iter().filter(|(it, _)| **it > *after && **it < *before));
            match page.next.filter(|_| !has_passed) {
                None => break,
                next if next == token => return Err(unavailable("a listing repeats its page")),
                next => token = next,
            }
        }
        // A page may be in any order, and a folder may be named on several pages.
        all.sort();
        all.dedup();
        Ok(all)
    }

    /// The size of an object, which is not read.
    pub async fn size(&self, name: &str) -> Result<u64, Error> {
        self.call(name, |store, key| async move { store.size(&key).await }).await
    }

    /// As [`Archive::size`], for an object that need not exist.
    pub async fn find(&self, name: &str) -> Result<Option<u64>, Error> {
        self.call(name, |store, key| async move { if_present(store.size(&key).await) }).await
    }

    /// A name that could leave the archive's folder, such as `..`, is escaped.
    fn key(&self, name: &str) -> Path {
        let key = format!("{}/{name}", self.prefix);
        Path::parse(&key).unwrap_or_else(|_| key.into())
    }

    fn damaged(&self, name: &str) -> Error {
        Error::Damaged(self.key(name).to_string()).counted()
    }
}

fn opener(folder: &str) -> Open {
    let folder = folder.to_owned();
    Arc::new(move |location| Archive::open(location, &folder))
}

/// For commands.
fn insisting_opener(folder: &str) -> Open {
    let open = opener(folder);
    Arc::new(move |location| Ok(open(location)?.insisting()))
}
