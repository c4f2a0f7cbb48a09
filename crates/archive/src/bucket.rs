//! An archive in the part of an S3 bucket that its URL names.

use std::{collections::HashMap, error::Error as StdError, iter::successors, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    GetOptions, MultipartUpload, ObjectStore, ObjectStoreExt, RetryError,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use parking_lot::Mutex;

use crate::{
    Error, S3Access, Stamp,
    error::{if_present, unavailable},
    key_file::KeyFile,
    puts::Puts,
    renames,
    store::{Extent, IfPresent, Page, Store},
    votes,
};

const PART_DEPTH: usize = 2;

pub(crate) struct Bucket {
    s3: AmazonS3,
    puts: Puts,
    key_file: Option<Arc<KeyFile>>,
    /// The URL's path as release 0.2.0 read it, which escaped it a second time.
    escaped: Path,
    /// What the path means, if that differs.
    plain: Option<Path>,
    /// The root that each part of a chain, such as `GENESIS_HASH/log`, has been found to use.
    roots: Mutex<HashMap<Path, Path>>,
}

impl Bucket {
    pub fn new(access: S3Access, bucket: &str, path: &str) -> Result<Self, Error> {
        let (key_file, builder) = (access.key_file.clone(), access.builder(bucket));
        let unusable = |error: object_store::Error| Error::Setup(error.to_string());
        let s3 = builder.clone().build().map_err(unusable)?;
        let puts = Puts::new(s3.clone(), builder).map_err(unusable)?;
        let escaped = Path::from(path);
        let plain = Path::from_url_path(path).ok().filter(|plain| *plain != escaped);
        Ok(Self { s3, puts, key_file, escaped, plain, roots: Mutex::default() })
    }

    /// A bucket says only that it refuses the keys, so this adds why they were not renewed.
    fn failure(&self, error: impl ToString) -> Error {
        match self.key_file.as_ref().and_then(|file| file.problem()) {
            Some(problem) => unavailable(format!("{problem}: {}", error.to_string())),
            None => unavailable(error),
        }
    }

    /// The whole key in the bucket. What release 0.2.0 has stored under its path stays in use.
    async fn locate(&self, key: &Path) -> Result<Path, Error> {
        let Some(plain) = &self.plain else { return Ok(join(&self.escaped, key)) };
        let part = Path::from_iter(key.parts().take(PART_DEPTH));
        if let Some(root) = self.roots.lock().get(&part) {
            return Ok(join(root, key));
        }
        let old = self.page(&as_prefix(&join(&self.escaped, &part)), "", None).await?;
        let root = if old.entries.is_empty() && old.next.is_none() { plain } else { &self.escaped };
        self.roots.lock().insert(part, root.clone());
        Ok(join(root, key))
    }

    /// The object's first key, and how often it has been [renamed](renames) since.
    async fn locate_object(&self, name: &Path) -> Result<(Path, u32), Error> {
        let key = self.locate(name).await?;
        let later = match renames::apply_to(name) {
            true => self.all_pages(&format!("{key}{}", renames::MARK)).await?,
            false => Vec::new(),
        };
        Ok((key, later.iter().map(|(name, _)| renames::split(name).1).max().unwrap_or(0)))
    }

    async fn key_of(&self, name: &Path) -> Result<Path, Error> {
        self.locate_object(name).await.map(|(key, times)| renames::renamed(&key, times))
    }

    /// Any failure is the store's. "Not found" here means that the bucket does not exist.
    async fn page(&self, prefix: &str, after: &str, token: Option<String>) -> Result<Page, Error> {
        let options = PaginatedListOptions {
            offset: (!after.is_empty()).then(|| format!("{prefix}{after}")),
            delimiter: Some("/".into()),
            page_token: token,
            ..Default::default()
        };
        let page =
            self.s3.list_paginated(Some(prefix), options).await.map_err(|it| self.failure(it))?;
        let objects = page.result.objects.into_iter().map(|object| {
            let written_us = object.last_modified.timestamp_micros();
            (object.location, Some(Stamp { written_us, bytes: object.size }))
        });
        let all = objects.chain(page.result.common_prefixes.into_iter().map(|key| (key, None)));
        // Consoles and copying tools put an empty object under the folder's own key.
        let all = all.filter(|(key, _)| as_prefix(key) != prefix);
        let entries = all.filter_map(|(key, stamp)| Some((key.filename()?.to_owned(), stamp)));
        Ok(Page { entries: entries.collect(), next: page.page_token.filter(|it| !it.is_empty()) })
    }

    async fn read(&self, key: &Path, extent: &Extent) -> object_store::Result<Option<Bytes>> {
        let range = match extent {
            Extent::Whole(_) => None,
            Extent::Part(range) => Some(range.clone().into()),
        };
        match self.s3.get_opts(key, GetOptions { range, ..Default::default() }).await {
            Ok(object) if extent.within(object.meta.size).is_none() => Ok(None),
            Ok(object) => object.bytes().await.map(Some),
            Err(error) if matches!(reply(&error), Some((416, _))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn all_pages(&self, prefix: &str) -> Result<Vec<(String, Option<Stamp>)>, Error> {
        let Page { mut entries, mut next } = self.page(prefix, "", None).await?;
        while next.is_some() {
            let page = self.page(prefix, "", next).await?;
            entries.extend(page.entries);
            next = page.next;
        }
        Ok(entries)
    }

    async fn is_listed(&self, key: &Path) -> Result<bool, Error> {
        let entries = self.all_pages(key.as_ref()).await?;
        Ok(entries.iter().any(|(name, stamp)| stamp.is_some() && Some(&**name) == key.filename()))
    }
}

#[async_trait]
impl Store for Bucket {
    async fn get(&self, name: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        let key = self.key_of(name).await?;
        let error = match self.read(&key, &extent).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        // Only `NoSuchKey` speaks for itself. A 404 may come from a proxy or mean the bucket, a 403 is
        // how S3 hides a missing object from keys that may list only part of a bucket, and a 500 may
        // be the whole server's. A listing tells these apart.
        let status = match reply(&error) {
            Some((404, body)) if body.contains("NoSuchKey") => {
                return Err(Error::Missing(name.to_string()));
            }
            Some((status @ (400 | 403 | 404 | 500), _)) => status,
            _ => return Err(self.failure(error)),
        };
        match (self.is_listed(&key).await?, status) {
            (false, 403 | 404) => Err(Error::Missing(name.to_string())),
            (false, _) => Err(self.failure(error)),
            // The store may have come back between the read and the listing.
            (true, _) => self.read(&key, &extent).await.map_err(|error| match reply(&error) {
                Some((again, body)) if again == status => {
                    Error::Unreadable(name.to_string(), describe(status, body))
                }
                _ => self.failure(error),
            }),
        }
    }

    async fn size(&self, name: &Path) -> Result<u64, Error> {
        let key = self.key_of(name).await?;
        let head = match self.s3.head(&key).await {
            // The reply to a HEAD has no body to give the reason, so a read asks for it.
            Err(error) if reply(&error).is_some() => {
                self.get(name, Extent::Whole(0)).await?;
                self.s3.head(&key).await
            }
            head => head,
        };
        Ok(head.map_err(|it| self.failure(it))?.size)
    }

    async fn put(&self, name: &Path, bytes: Bytes, if_taken: IfPresent) -> Result<(), Error> {
        let only_if_absent = if_taken != IfPresent::Replace;
        if only_if_absent && if_present(self.get(name, Extent::Whole(0)).await)?.is_some() {
            return Ok(());
        }
        let bytes = match if_taken {
            IfPresent::Lose => votes::agree(self, name, bytes).await?,
            IfPresent::Replace | IfPresent::Keep => bytes,
        };
        let (key, times) = self.locate_object(name).await?;
        let put = async |times| {
            self.puts.put(&renames::renamed(&key, times), bytes.clone(), only_if_absent).await
        };
        let stored = match put(times).await {
            Err(full) if renames::is_full(&full) && renames::apply_to(name) => put(times + 1).await,
            stored => stored,
        };
        stored.map_err(|it| self.failure(it))
    }

    async fn begin_upload(&self, name: &Path) -> Result<Box<dyn MultipartUpload>, Error> {
        self.puts.begin_upload(&self.key_of(name).await?).await.map_err(|it| self.failure(it))
    }

    async fn list(&self, folder: &Path, after: &str, token: Option<String>) -> Result<Page, Error> {
        if renames::are_in(folder) {
            let entries = self.all_pages(&as_prefix(&self.locate(folder).await?)).await?;
            return Ok(Page { entries: renames::fold(entries), next: None });
        }
        let Some(plain) = self.plain.as_ref().filter(|_| folder.parts().count() < PART_DEPTH)
        else {
            return self.page(&as_prefix(&self.locate(folder).await?), after, token).await;
        };
        // A chain's few parts may lie under either root.
        let [old, new] = [&self.escaped, plain].map(|root| as_prefix(&join(root, folder)));
        let (old, new) = tokio::try_join!(self.all_pages(&old), self.all_pages(&new))?;
        Ok(Page { entries: [old, new].concat(), next: None })
    }
}

fn join(folder: &Path, key: &Path) -> Path {
    folder.parts().chain(key.parts()).collect()
}

pub(crate) fn as_prefix(folder: &Path) -> String {
    folder.parts().map(|part| format!("{}/", part.as_ref())).collect()
}

/// The status and body of the server's last reply, if the failure was one.
pub(crate) fn reply(error: &object_store::Error) -> Option<(u16, &str)> {
    let mut causes = successors(Some(error as &(dyn StdError + 'static)), |&it| it.source());
    let failure = causes.find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((failure.status()?.as_u16(), failure.body().unwrap_or_default()))
}

/// Leaves out the request's ID and time, so that the same fault always reads the same.
fn describe(status: u16, body: &str) -> String {
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    format!("the store answers {status} {:.64}", code.unwrap_or_default().0).trim_end().to_owned()
}
