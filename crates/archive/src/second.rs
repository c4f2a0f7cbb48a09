//! The optional second store, which has a copy of each object that no node keeps any more, and of the
//! newest pieces and snapshots. The rpc nodes also write their records of refusals to it, and the
//! leaders their newest data while the first store is behind.
//!
//! No upload waits for it, and it decides no claim. [`Archive::scrub`] fills it, and mends either store
//! from the other.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use futures::{TryStreamExt, future::OptionFuture};

use crate::{Archive, Error, error::unavailable};

const PROBE: &str = "probe/place";

impl Archive {
    pub fn has_second(&self) -> bool {
        self.second.is_some()
    }

    /// Whether every store answers a question about `name`, which need not exist.
    pub async fn answers(&self, name: &str) -> bool {
        let second = OptionFuture::from(self.second.as_ref().map(|second| second.find(name)));
        self.find(name).await.is_ok() && second.await.is_none_or(|found| found.is_ok())
    }

    /// Whether the two stores are one under two names, such as a folder and a link to it.
    pub async fn is_own_second(&self) -> Result<bool, Error> {
        let Some(second) = &self.second else { return Ok(false) };
        self.first().shows_in(second).await
    }

    /// Whether what is stored here appears in `other`.
    pub async fn shows_in(&self, other: &Self) -> Result<bool, Error> {
        let token = Bytes::from(RandomState::new().hash_one(PROBE).to_string());
        self.store(PROBE, token.clone()).await?;
        match other.fetch(PROBE, None, move |found| Some(found == token)).await {
            Err(error) if error.is_loss() => Ok(false),
            found => found,
        }
    }

    /// The same without its second store.
    pub fn first(&self) -> Self {
        Self { second: None, ..self.clone() }
    }

    /// Each store by itself, the first one first.
    pub fn stores(&self) -> impl Iterator<Item = Self> + use<> {
        [self.first()].into_iter().chain(self.second().cloned())
    }

    /// The same, with listings that have the objects of both stores, and fail if either does. Whoever
    /// looks for the end of a history needs this, since the loss of the newest objects leaves no gap.
    pub fn listing_both(&self) -> Self {
        Self { lists_second: true, ..self.clone() }
    }

    /// Its second store alone.
    pub fn second(&self) -> Option<&Self> {
        self.second.as_deref()
    }

    /// Copies a large object from the first store to the second. The caller must check the copy.
    pub async fn copy_to_second(&self, name: &str) -> Result<(), Error> {
        let Some(second) = &self.second else { return Ok(()) };
        let (size, parts) = (self.size(name).await?, self.first().read_parts(name).await?);
        let stored = second.store_parts(name, size, parts.map_err(std::io::Error::other)).await;
        stored.map(drop).map_err(of_second)
    }

    /// Succeeds once each store has a copy of the object that `is_good`. `size` is as for
    /// [`Archive::fetch`]. A [loss](Error::is_loss) is always the first store's.
    pub async fn scrub(
        &self,
        name: &str,
        size: Option<u64>,
        is_good: impl Fn(&Bytes) -> bool + Clone + Send + 'static,
    ) -> Result<(), Error> {
        let check = move |bytes| Some(bytes).filter(is_good);
        let first = self.first().fetch(name, size, check.clone()).await;
        let answers = first.as_ref().err().is_none_or(Error::is_loss);
        let Some(second) = self.second.as_ref().filter(|_| answers) else { return first.map(drop) };
        match (first, second.fetch(name, size, check).await) {
            (Ok(_), Ok(_)) => Ok(()),
            (Ok(good), Err(error)) if error.is_loss() => {
                second.store(name, good).await.map_err(of_second)
            }
            (Ok(_), Err(error)) => Err(of_second(error)),
            (Err(loss), Ok(good)) => {
                tracing::warn!(error = %loss, "mending an object from the second store");
                metrics::counter!("kestrel_archive_mended_total").increment(1);
                self.store(name, good).await.or(Err(loss))
            }
            (Err(loss), Err(_)) => Err(loss),
        }
    }
}

pub(crate) fn of_second(error: Error) -> Error {
    unavailable(format!("its second store fails: {error}"))
}
