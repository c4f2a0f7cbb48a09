//! One run on this disk. Its file has a hole for each object that has not been fetched yet.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use kestrel_machine::runs::{Object, Run};
use kestrel_net::blocking;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Remote,
    filter::{self, KeyHash},
    folder::{Shared, check_room},
    format::{CHECKSUM_BYTES, ObjectRange, Outline},
    parity::Group,
};

/// Half of the calls that an archive takes at once, so that a read which waits gets a turn.
pub(crate) const OBJECTS_AT_ONCE: usize = 4;
/// The extension of an empty file which says that every object has been written and synced.
const WHOLE: &str = "whole";
const STAT_BLOCK_BYTES: u64 = 512;

pub struct RunFile {
    pub run: Run,
    file: File,
    path: PathBuf,
    pub(crate) shared: Arc<Shared>,
    outline: OnceLock<Outline>,
    is_whole: AtomicBool,
    /// The offsets of the objects that this process has seen in the file, until that is whole.
    seen: Mutex<HashSet<u64>>,
    /// Many reads may lack one object, and only the first fetches it.
    fetching: [Arc<tokio::sync::Mutex<()>>; 64],
    rebuilding: tokio::sync::Mutex<()>,
}

/// What a read does about a block that this disk lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    /// It fails at once, so its future never pends.
    Disk,
    /// It asks the other replicas for that block alone, and then fetches the whole object.
    Blocks,
    /// It fetches the whole object, which this disk then keeps.
    Objects,
}

/// Ends a read whose reach is [`Reach::Disk`]. `None` if it needs more.
pub(crate) fn at_once<T>(read: impl Future<Output = io::Result<T>>) -> Option<T> {
    read.now_or_never().expect("only a fetch makes a read pend").ok()
}

pub(crate) fn is_object(object: Object, bytes: &[u8]) -> bool {
    blake3::hash(bytes) == object.hash
}

/// It may fill any part of `bytes`, or none.
fn read_if_cached(file: &File, bytes: &mut [u8], offset: u64) {
    #[cfg(target_os = "linux")]
    {
        use rustix::io::{ReadWriteFlags, preadv2};
        preadv2(file, &mut [io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT).ok();
    }
    #[cfg(not(target_os = "linux"))]
    file.read_at(bytes, offset).ok();
}

impl RunFile {
    pub(crate) fn open(path: &Path, run: Run, shared: Arc<Shared>) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let marker = path.with_extension(WHOLE);
        if file.metadata()?.len() != run.bytes() {
            fs::remove_file(&marker).ok();
            file.set_len(run.bytes())?;
        }
        Ok(Self {
            run,
            file,
            path: path.into(),
            shared,
            outline: OnceLock::new(),
            is_whole: marker.try_exists()?.into(),
            seen: Mutex::default(),
            fetching: std::array::from_fn(|_| Default::default()),
            rebuilding: Default::default(),
        })
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole.load(SeqCst)
    }

    pub(crate) fn mark_whole(&self) -> io::Result<()> {
        self.file.sync_all()?;
        File::create(self.path.with_extension(WHOLE))?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.is_whole.store(true, SeqCst);
        *self.seen.lock() = HashSet::new();
        Ok(())
    }

    fn read_at(&self, offset: u64, len: u32) -> Option<Bytes> {
        let mut bytes = vec![0; len as usize];
        self.file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes.into())
    }

    /// Some blocks, unchecked. If they end in a hole, they are not read.
    pub(crate) fn read_if_written(&self, offset: u64, len: u32) -> Option<Bytes> {
        let last = offset.checked_add(len.into())?.checked_sub(CHECKSUM_BYTES as u64)?;
        let checksum = self.read_at(last, CHECKSUM_BYTES as u32)?;
        checksum.iter().any(|byte| *byte != 0).then(|| self.read_at(offset, len))?
    }

    fn read_object(&self, object: Object) -> Option<Bytes> {
        self.read_if_written(object.offset, object.len).filter(|it| is_object(object, it))
    }

    pub(crate) fn remote(&self) -> io::Result<&Remote> {
        self.shared.remote()
    }

    /// Runs `work` on the threads that fetch, until its caller gives up. All that takes a turn runs
    /// there, so a node whose own threads are stuck behind the applier cannot keep one from it.
    pub(crate) async fn apart<T: Send + 'static>(
        &self,
        work: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let runtime = self.remote().map_or_else(|_| Handle::current(), Remote::runtime);
        AbortOnDropHandle::new(runtime.spawn(work)).await?
    }

    /// As [`Self::stored_object`], and one that nobody has is rebuilt from its parity.
    pub(crate) async fn object(self: &Arc<Self>, object: Object) -> io::Result<Bytes> {
        self.apart(self.clone().stored_or_rebuilt(object)).await
    }

    async fn stored_or_rebuilt(self: Arc<Self>, object: Object) -> io::Result<Bytes> {
        let lost = match self.stored_object(object).await {
            Err(lost) if lost.kind() == io::ErrorKind::NotFound => lost,
            fetched => return fetched,
        };
        let (_turn, this) = (self.rebuilding.lock().await, self.clone());
        if let Some(bytes) = blocking(move || this.read_object(object)).await {
            return Ok(bytes);
        }
        let groups = self.outline.get().into_iter().flat_map(|it| Group::all(self.run, it));
        let group = groups.filter(|it| it.members.contains(&object)).last();
        match self.rebuild(group.unwrap_or(Group::of_outline(self.run)), object).await {
            Ok(bytes) => {
                tracing::warn!(error = %lost, "rebuilt an object of a run from its parity");
                self.keep(object, bytes).await
            }
            Err(why) => Err(io::Error::new(why.kind(), format!("{lost}, and {why}"))),
        }
    }

    /// From this disk if that has it whole. Otherwise it is fetched, and written there.
    pub(crate) async fn stored_object(self: &Arc<Self>, object: Object) -> io::Result<Bytes> {
        let turn = self.fetching[usize::from(object.hash[0]) % self.fetching.len()].clone();
        let this = self.clone();
        self.apart(async move {
            let turn = turn.lock_owned().await;
            // A fetch that has begun outlasts its caller, or impatient ones would only ever begin it.
            tokio::spawn(async move { (this.read_or_fetch(object).await, turn).0 }).await?
        })
        .await
    }

    async fn read_or_fetch(self: &Arc<Self>, object: Object) -> io::Result<Bytes> {
        let this = self.clone();
        if let Some(bytes) = blocking(move || this.read_object(object)).await {
            return Ok(bytes);
        }
        if self.is_whole() {
            tracing::warn!(path = %self.path.display(), object.offset, "a run is damaged on this disk");
        }
        self.keep(object, self.remote()?.object(self.run.id, object).await?).await
    }

    async fn keep(self: &Arc<Self>, object: Object, bytes: Bytes) -> io::Result<Bytes> {
        let this = self.clone();
        let write = move || {
            check_room(&this.file, bytes.len() as u64)?;
            this.file.write_all_at(&bytes, object.offset)?;
            this.file.sync_data().map(|()| bytes)
        };
        blocking(write).await
    }

    pub(crate) async fn fetch_outline(self: &Arc<Self>) -> io::Result<&Outline> {
        if let Some(outline) = self.outline.get() {
            return Ok(outline);
        }
        let (this, object) = (self.clone(), self.object(self.run.outline).await?);
        blocking(move || _ = this.keep_outline(&object)).await;
        Ok(self.outline.wait())
    }

    fn keep_outline(&self, object: &[u8]) -> &Outline {
        self.outline.get_or_init(|| Outline::of_object(object))
    }

    /// All its objects, in the order of the file.
    pub(crate) async fn objects(self: &Arc<Self>) -> io::Result<Vec<Object>> {
        let mut objects = self.fetch_outline().await?.objects.clone();
        objects.push(self.run.outline);
        objects.sort_unstable_by_key(|it| it.offset);
        Ok(objects)
    }

    /// It may block.
    pub(crate) fn outline(self: &Arc<Self>) -> io::Result<&Outline> {
        if let Some(outline) = at_once(self.read_outline(Reach::Disk)) {
            return Ok(outline);
        }
        let this = self.clone();
        self.remote()?.wait(async move { this.read_outline(Reach::Blocks).await.map(drop) })?;
        Ok(self.outline.wait())
    }

    pub(crate) async fn read_outline(self: &Arc<Self>, reach: Reach) -> io::Result<&Outline> {
        if let Some(outline) = self.outline.get() {
            return Ok(outline);
        }
        let object = self.run.outline;
        let check = move |bytes: Bytes| Some(bytes).filter(|it| is_object(object, it));
        let bytes = match self.read_object(object) {
            Some(bytes) => bytes,
            None => self.fetch_range(object, (0, object.len), check, reach).boxed().await?,
        };
        Ok(self.keep_outline(&bytes))
    }

    /// Whether what is in memory shows that this run lacks the key. If the filter's block is not in the
    /// kernel's cache, this starts reading it.
    pub(crate) fn rules_out_at_once(&self, table: &str, key: &[u8]) -> bool {
        let Some(outline) = self.outline.get() else { return false };
        let Some(part) = outline.part_for(table, key) else { return true };
        let (hash, mut block) = (KeyHash::new(self.run.id, key), [0; filter::BLOCK_BYTES]);
        let span = hash.span_in(part.filter);
        let offset = outline.objects[span.object as usize].offset + u64::from(span.offset);
        read_if_cached(&self.file, &mut block, offset);
        span.is_block(self.run.id, &block) && !hash.passes(&block)
    }

    /// A block's content. It may block.
    pub(crate) fn block(self: &Arc<Self>, span: ObjectRange) -> io::Result<Bytes> {
        if let Some(content) = at_once(self.read_block(span, Reach::Disk)) {
            return Ok(content);
        }
        let this = self.clone();
        self.remote()?.wait(async move { this.read_block(span, Reach::Blocks).await })
    }

    pub(crate) async fn read_block(
        self: &Arc<Self>,
        span: ObjectRange,
        reach: Reach,
    ) -> io::Result<Bytes> {
        let object = self.read_outline(reach).await?.objects[span.object as usize];
        let (id, offset) = (self.run.id, object.offset + u64::from(span.offset));
        let check = move |bytes| span.check(id, bytes);
        match self.read_at(offset, span.len).and_then(check) {
            Some(content) => Ok(content),
            None => self.fetch_range(object, (span.offset, span.len), check, reach).boxed().await,
        }
    }

    /// What `check` makes of a part of an object that this disk lacks.
    async fn fetch_range(
        self: &Arc<Self>,
        object: Object,
        (start, len): (u32, u32),
        check: impl Fn(Bytes) -> Option<Bytes> + Copy + Send,
        reach: Reach,
    ) -> io::Result<Bytes> {
        if reach == Reach::Disk {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let range = (object.offset + u64::from(start), len);
        if reach == Reach::Blocks
            && let Some(content) = self.remote()?.block(self.run.id, range, check).await
        {
            return Ok(content);
        }
        let part = &self.object(object).await?[start as usize..][..len as usize];
        Ok(check(Bytes::copy_from_slice(part)).expect("the object has its hash"))
    }

    pub(crate) async fn fetch_filters(self: &Arc<Self>) -> io::Result<()> {
        match self.is_whole() {
            true => Ok(()),
            false => self.fetch_each(self.fetch_outline().await?.filters()).await,
        }
    }

    /// It begins only if the rest fits. A part would free no older run, and leave no room for the replica's
    /// own writes.
    pub(crate) async fn fetch_all(self: &Arc<Self>) -> io::Result<()> {
        if !self.is_whole() {
            let this = self.clone();
            blocking(move || {
                let stored = this.file.metadata()?.blocks() * STAT_BLOCK_BYTES;
                check_room(&this.file, this.run.bytes().saturating_sub(stored))
            })
            .await?;
            self.fetch_each(self.objects().await?).await?;
            let this = self.clone();
            blocking(move || this.mark_whole()).await?;
        }
        Ok(())
    }

    /// It goes on past a lost object, since the others may be within reach for only so long.
    async fn fetch_each(self: &Arc<Self>, mut objects: Vec<Object>) -> io::Result<()> {
        objects.retain(|it| !self.seen.lock().contains(&it.offset));
        let fetch = |object: Object| async move {
            self.object(object).await.map(|_| _ = self.seen.lock().insert(object.offset))
        };
        let (mut fetched, mut result) =
            (stream::iter(objects).map(fetch).buffer_unordered(OBJECTS_AT_ONCE), Ok(()));
        while let Some(one) = fetched.next().await {
            match one {
                Err(lost) if lost.kind() == io::ErrorKind::NotFound => result = Err(lost),
                one => one?,
            }
        }
        result
    }
}
