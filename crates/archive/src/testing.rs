//! A store in memory whose faults a test chooses, call by call.

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::ready};
use object_store::{MultipartUpload, PutPayload, PutResult, UploadPart, path::Path};
use parking_lot::{Mutex, MutexGuard};

use crate::{
    Archive, Error, Location, Move, Stamp,
    error::unavailable,
    following::Following,
    marks::{Open, Place},
    route::Route,
    store::{Extent, IfPresent, Page, Store},
};

/// As in S3.
const PAGE_ENTRIES: usize = 1000;
const MOST_PARTS: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Get,
    Put,
    Create,
    /// One page.
    List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The call fails, and has no effect.
    Away,
    /// A read of an object that exists fails. Other calls work.
    Unreadable,
    /// The call takes effect, and fails.
    ReplyLost,
    /// The call fails, and takes effect at [`Memory::deliver_late`].
    Late,
    /// The call waits this long, so that others overtake it, and then works.
    Slow(Duration),
}

type Faults = Box<dyn FnMut(Op, &str) -> Option<Fault> + Send>;

/// Clones are the same store.
#[derive(Clone, Default)]
pub struct Memory {
    objects: Arc<Mutex<BTreeMap<String, Bytes>>>,
    faults: Arc<Mutex<Option<Faults>>>,
    late: Arc<Mutex<Vec<(String, Bytes, IfPresent)>>>,
}

impl Memory {
    pub fn archive(&self, prefix: &str) -> Archive {
        Archive::over(self.clone(), prefix)
    }

    /// Every object by its whole key, for a test to look at, lose or damage.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.objects.lock()
    }

    /// Another store, with the objects that this one has now and no faults.
    pub fn copy(&self) -> Self {
        Self { objects: Arc::new(self.objects().clone().into()), ..Self::default() }
    }

    /// `faults` is asked before each call, with its whole key.
    pub fn set_faults(&self, faults: impl FnMut(Op, &str) -> Option<Fault> + Send + 'static) {
        *self.faults.lock() = Some(Box::new(faults));
    }

    pub fn deliver_late(&self) {
        for (key, bytes, if_present) in take(&mut *self.late.lock()) {
            self.write(key, bytes, if_present);
        }
    }

    fn write(&self, key: String, bytes: Bytes, if_present: IfPresent) {
        let mut objects = self.objects();
        if if_present == IfPresent::Replace || !objects.contains_key(&key) {
            objects.insert(key, bytes);
        }
    }

    async fn fault(&self, op: Op, key: &Path) -> Option<Fault> {
        let fault = self.faults.lock().as_mut().and_then(|faults| faults(op, key.as_ref()));
        let Some(Fault::Slow(delay)) = fault else { return fault };
        tokio::time::sleep(delay).await;
        None
    }

    async fn object(&self, key: &Path) -> Result<Bytes, Error> {
        match (self.fault(Op::Get, key).await, self.objects().get(key.as_ref())) {
            (None, Some(bytes)) => Ok(bytes.clone()),
            (None | Some(Fault::Unreadable), None) => Err(Error::Missing(key.to_string())),
            (Some(Fault::Unreadable), _) => Err(Error::Unreadable(key.to_string(), PLANNED.into())),
            _ => Err(unavailable(PLANNED)),
        }
    }
}

/// Stores between which one folder of an archive can move. Each is known by its index.
#[derive(Clone)]
pub struct Places {
    pub stores: Vec<Memory>,
    folder: String,
}

impl Places {
    pub fn new(count: usize, folder: &str) -> Self {
        Self { stores: (0..count).map(|_| Memory::default()).collect(), folder: folder.into() }
    }

    /// The archive of a node whose config names `start`.
    pub fn follow(&self, start: usize) -> Archive {
        Archive::over(Following::new(self.place(start)), &self.folder)
    }

    /// As [`Places::follow`], with a second store.
    pub fn follow_with_second(&self, start: usize, second: usize) -> Archive {
        let second = Some(self.stores[second].archive(&self.folder).into());
        Archive { second, ..self.follow(start) }
    }

    /// As [`Archive::whereabouts`].
    pub async fn whereabouts(&self, start: usize) -> Result<usize, Error> {
        Ok(self.index(&Route::find(&self.place(start)).await?.home.location))
    }

    /// As [`Move::begin`].
    pub async fn begin_move(&self, start: usize, to: usize) -> Result<Option<Move>, Error> {
        Move::begin_with(self.opener(), &location(start), &location(to)).await
    }

    /// Every step of a move. It fails if an object cannot be read.
    pub async fn move_to(&self, start: usize, to: usize) -> Result<(), Error> {
        let Some(moving) = self.begin_move(start, to).await? else { return Ok(()) };
        if let Some(unreadable) = moving.copy(&[], drop).await?.pop() {
            return Err(unreadable);
        }
        moving.finish().await
    }

    fn place(&self, index: usize) -> Place {
        Place::unread(&location(index), self.opener()).expect("a store in memory opens")
    }

    fn index(&self, of: &Location) -> usize {
        (0..self.stores.len()).find(|index| location(*index) == *of).expect("marks name these")
    }

    fn opener(&self) -> Open {
        let this = self.clone();
        Arc::new(move |place| Ok(this.stores[this.index(place)].archive(&this.folder)))
    }
}

fn location(index: usize) -> Location {
    Location::S3 { bucket: format!("place-{index}"), path: String::new() }
}

const PLANNED: &str = "the test makes it fail";

#[async_trait]
impl Store for Memory {
    async fn get(&self, key: &Path, extent: Extent) -> Result<Option<Bytes>, Error> {
        let bytes = self.object(key).await?;
        let range = extent.within(bytes.len() as u64);
        Ok(range.map(|range| bytes.slice(range.start as usize..range.end as usize)))
    }

    async fn size(&self, key: &Path) -> Result<u64, Error> {
        Ok(self.object(key).await?.len() as u64)
    }

    async fn put(&self, key: &Path, bytes: Bytes, if_present: IfPresent) -> Result<(), Error> {
        let op = if if_present == IfPresent::Replace { Op::Put } else { Op::Create };
        let fault = self.fault(op, key).await.filter(|fault| *fault != Fault::Unreadable);
        match fault {
            Some(Fault::Away) => {}
            Some(Fault::Late) => self.late.lock().push((key.to_string(), bytes, if_present)),
            _ => self.write(key.to_string(), bytes, if_present),
        }
        fault.map_or(Ok(()), |_| Err(unavailable(PLANNED)))
    }

    async fn begin_upload(&self, key: &Path) -> Result<Box<dyn MultipartUpload>, Error> {
        Ok(Box::new(Upload { store: self.clone(), key: key.clone(), parts: Vec::new() }))
    }

    async fn list(&self, folder: &Path, after: &str, token: Option<String>) -> Result<Page, Error> {
        if self.fault(Op::List, folder).await.is_some_and(|fault| fault != Fault::Unreadable) {
            return Err(unavailable(PLANNED));
        }
        let (objects, prefix) = (self.objects(), crate::bucket::as_prefix(folder));
        let (mut entries, mut from) = (Vec::new(), token.unwrap_or(format!("{prefix}{after}")));
        while let Some((key, bytes)) = objects.range(from.clone()..).next()
            && let Some(name) = key.strip_prefix(&prefix)
        {
            if entries.len() == PAGE_ENTRIES {
                return Ok(Page { entries, next: Some(from) });
            }
            let stamp = Stamp { written_us: 0, bytes: bytes.len() as u64 };
            // '0' follows '/', so it skips what is in a folder.
            let (name, stamp, past) =
                name.split_once('/').map_or((name, Some(stamp), '\0'), |(it, _)| (it, None, '0'));
            from = format!("{prefix}{name}{past}");
            entries.push((name.to_owned(), stamp));
        }
        Ok(Page { entries, next: None })
    }
}

struct Upload {
    store: Memory,
    key: Path,
    parts: Vec<Bytes>,
}

impl std::fmt::Debug for Upload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.key.fmt(f)
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        self.parts.push(data.into());
        ready(Ok(())).boxed()
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        let parts = take(&mut self.parts);
        let are_equal = parts.iter().rev().skip(1).all(|part| part.len() == parts[0].len());
        let put = match are_equal && parts.len() <= MOST_PARTS {
            true => self.store.put(&self.key, parts.concat().into(), IfPresent::Replace).await,
            false => Err(unavailable("the parts are too many, or of several sizes")),
        };
        put.map_err(|it| object_store::Error::Generic { store: "memory", source: it.into() })?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        Ok(())
    }
}
