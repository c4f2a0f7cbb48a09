//! A store that follows the archive's moves, so that no node has to be told of one.
//!
//! Each call acts where the archive was last known to be, and *then* looks for a new mark. If there is
//! one, the call is repeated on the new route. A move leaves its mark and *then* lists what to copy.
//! So either the move sees an object, or the writer of that object sees the move.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::try_join_all};
use object_store::{MultipartUpload, PutPayload, PutResult, UploadPart, path::Path};
use parking_lot::Mutex;

use crate::{
    Error,
    error::{if_present, unavailable},
    marks::Place,
    route::Route,
    store::{Extent, IfPresent, Page, Store},
};

/// A whole move adds two marks to each place.
const MOST_ROUTES: usize = 5;
const MOVED_MEANWHILE: &str = "it was moved meanwhile";

pub(crate) struct Following(Mutex<Arc<Route>>);

impl Following {
    pub fn new(start: Place) -> Self {
        Self(Arc::new(Route::at(start)).into())
    }

    async fn renew(&self, old: &Arc<Route>) -> Result<Arc<Route>, Error> {
        let new = Arc::new(Route::find(&old.home).await?);
        let mut known = self.0.lock();
        if Arc::ptr_eq(&known, old) {
            *known = new.clone();
        }
        Ok(new)
    }

    /// The result of `work` on a route that was still current afterwards, or one that `holds_anywhere`.
    async fn follow<T, Work: Future<Output = Result<T, Error>>>(
        &self,
        holds_anywhere: fn(&T) -> bool,
        work: impl Fn(Arc<dyn Store>, Arc<Route>) -> Work,
    ) -> Result<T, Error> {
        let mut route = self.0.lock().clone();
        for attempt in 0..MOST_ROUTES {
            if attempt > 0 || !route.home.is_read() {
                route = self.renew(&route).await?;
            }
            let done = work(route.home.archive.store.clone(), route.clone()).await;
            if done.as_ref().is_ok_and(holds_anywhere) {
                return done;
            }
            match route.home.is_unchanged().await {
                Ok(true) => return done,
                Ok(false) => {}
                Err(error) => return Err(done.err().filter(|it| !it.is_loss()).unwrap_or(error)),
            }
        }
        Err(unavailable(MOVED_MEANWHILE))
    }
}

fn never<T>(_: &T) -> bool {
    false
}

#[async_trait]
impl Store for Following {
    fn is_remote(&self) -> bool {
        let route = self.0.lock();
        let is_to_folder = route.leaving().is_some_and(|id| id.to.folder().is_some());
        route.home.archive.store.is_remote() && !is_to_folder
    }

    fn location(&self) -> Option<crate::Location> {
        Some(self.0.lock().home.location.clone())
    }

    /// The caller checks the bytes, so it does not matter which place they come from.
    async fn get(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        let extent = &extent;
        self.follow(Option::is_some, |home, _| async move { home.get(key, extent.clone()).await })
            .await
    }

    /// Whoever made the object may have died before copying it, so nobody acts on it until it is copied.
    async fn get_lasting(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        let extent = &extent;
        self.follow(never, |home, route| async move {
            let Some(bytes) = &home.get(key, extent.clone()).await? else { return Ok(None) };
            let copy = |target: Arc<dyn Store>| async move {
                let mut there = if_present(target.get(key, extent.clone()).await)?;
                if there.is_none() {
                    target.put(key, bytes.clone(), IfPresent::Keep).await?;
                    there = Some(target.get(key, extent.clone()).await?);
                }
                let differs = || Error::Setup(format!("the two places differ in {key}"));
                (there.flatten().as_ref() == Some(bytes)).then_some(()).ok_or_else(differs)
            };
            route.at_target(copy).await.map(|_| Some(bytes.clone()))
        })
        .await
    }

    async fn size(&self, key: &Path) -> Result<u64, Error> {
        self.follow(never, |home, _| async move { home.size(key).await }).await
    }

    async fn put(&self, key: &Path, bytes: Bytes, if_present: IfPresent) -> Result<(), Error> {
        let bytes = &bytes;
        let put =
            |store: Arc<dyn Store>| async move { store.put(key, bytes.clone(), if_present).await };
        self.follow(never, |home, route| async move {
            put(home).await?;
            match if_present {
                IfPresent::Replace => route.at_target(put).await.map(drop),
                // Only the home decides a claim. The read that follows copies the winner.
                IfPresent::Keep | IfPresent::Lose => Ok(()),
            }
        })
        .await
    }

    async fn begin_upload(&self, key: &Path) -> Result<Box<dyn MultipartUpload>, Error> {
        let route = self.follow(never, |_, route| async { Ok(route) }).await?;
        let begin = |store: Arc<dyn Store>| async move { store.begin_upload(key).await };
        let mut uploads = Vec::from_iter(route.at_target(begin).await?);
        uploads.insert(0, begin(route.home.archive.store.clone()).await?);
        Ok(Box::new(Upload { uploads, route }))
    }

    async fn list(&self, folder: &Path, after: &str, token: Option<String>) -> Result<Page, Error> {
        let token = token.as_deref();
        self.follow(never, |home, route| async move {
            // A token means nothing to another store, so it starts with the name of its own.
            let own = format!("{}\n", route.home.location);
            let strip = |it: &str| it.strip_prefix(&own).map(str::to_owned);
            let token = token.map(|it| strip(it).ok_or_else(|| unavailable(MOVED_MEANWHILE)));
            let page = home.list(folder, after, token.transpose()?).await?;
            Ok(Page { next: page.next.map(|next| format!("{own}{next}")), ..page })
        })
        .await
    }
}

/// Sends each part to every place on its route. Parts cannot be sent again, so it fails if that changes.
struct Upload {
    uploads: Vec<Box<dyn MultipartUpload>>,
    route: Arc<Route>,
}

impl std::fmt::Debug for Upload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.uploads.fmt(f)
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        let parts = self.uploads.iter_mut().map(|upload| upload.put_part(data.clone()));
        try_join_all(Vec::from_iter(parts)).map_ok(drop).boxed()
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        let mut results = Vec::new();
        for upload in &mut self.uploads {
            results.push(upload.complete().await?);
        }
        let failure = match self.route.home.is_unchanged().await {
            Ok(true) => return Ok(results.swap_remove(0)),
            Ok(false) => unavailable(MOVED_MEANWHILE),
            Err(error) => error,
        };
        Err(object_store::Error::Generic { store: "archive", source: failure.into() })
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        try_join_all(self.uploads.iter_mut().map(|upload| upload.abort())).await.map(drop)
    }
}
