//! The side of a copy that needs it.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream::FuturesUnordered};
use kestrel_disk::{Error, FileId, Files, Listing, Pool};
use kestrel_net::{CallError, Net, Peer};
use kestrel_node::{Health, Node};
use kestrel_protocol::Role;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{PIECES_AHEAD, source::Sources};
use crate::{
    Fatal, Machine,
    apply::Applier,
    forced,
    store::{
        disk::{BlankDisk, Disk, fatal},
        folder::Folder,
    },
    wire::{
        calls::{FetchFile, Holdings, KeepLog, OrderCopy, PinFiles, Survey},
        client::CALL_LIMIT,
        server::stopped,
    },
};

/// Each has its own connection, so that encrypting, hashing and syncing go on side by side.
const STREAMS: usize = 4;
/// How long the other members are waited for, once one has answered that could be the source.
const SURVEY_GRACE: Duration = Duration::from_millis(300);
/// For the source to write its files, and to send anything of one. Both grow after a timeout.
const PIN_LIMIT: Duration = Duration::from_secs(4);
const SILENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const KEEP_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// With a sync open for this long a copy is not moving, and must not fill the other members' disks.
const STUCK_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Limits {
    pin: Duration,
    silence: Duration,
}

/// Until it is dropped, every member keeps the entries that follow the copy.
pub type KeptLogs = AbortOnDropHandle<()>;

/// What one attempt leaves to the next.
#[derive(Default)]
struct Attempts {
    sources: Sources,
    /// It takes hundreds of syncs to make.
    blank: Option<BlankDisk>,
}

pub struct Fetcher {
    net: Net,
    health: Health,
    role: Role,
    folder: Folder,
    pool: Pool,
    own_tables: Box<dyn Fn() -> Arc<Disk> + Send + Sync>,
    /// Orders come on the group's thread, where a copy has no place.
    runtime: Handle,
    /// Held for the whole of an attempt.
    attempts: Arc<tokio::sync::Mutex<Attempts>>,
    last_piece: Mutex<Option<Instant>>,
}

impl Fetcher {
    pub fn new<M: Machine>(node: &Node, applier: Arc<Applier<M>>) -> Self {
        Self {
            net: node.net.clone(),
            health: node.health.clone(),
            role: node.role,
            folder: applier.folder.clone(),
            pool: Pool(applier.folder.incoming()),
            own_tables: Box::new(move || applier.disk()),
            runtime: Handle::current(),
            attempts: Arc::default(),
            last_piece: Mutex::default(),
        }
    }

    /// Makes one attempt at tables that have the entry in the `order`. It goes on if the caller
    /// gives up, as a deposed leader does, and the next attempt then has little left to fetch.
    pub async fn fetch(self: &Arc<Self>, order: OrderCopy) -> Result<(Disk, KeptLogs), CallError> {
        let (this, mut attempts) = (self.clone(), self.attempts.clone().lock_owned().await);
        let attempt = async move {
            let copied = this.attempt(&mut attempts, &order).await;
            if let Err(error) = &copied {
                tracing::warn!(%error, "the copy of the tables has to wait");
                sleep(RETRY_AFTER).await;
            }
            copied
        };
        self.runtime.spawn(attempt).await.map_err(stopped)?
    }

    async fn attempt(
        self: &Arc<Self>,
        Attempts { sources, blank }: &mut Attempts,
        order: &OrderCopy,
    ) -> Result<(Disk, KeptLogs), CallError> {
        if blank.is_none() {
            // The leader goes on from the entry in its order, however much newer the copy is.
            let _kept_logs = self.keep_logs(Duration::ZERO);
            let create =
                |this: &Self| BlankDisk::create(this.folder.new_tables(), this.folder.schema);
            *blank = Some(self.on_disk(create).await?);
        }
        let source = match sources.current() {
            Some(source) => source,
            None => self.choose(sources, order).await?,
        };
        let limits = Limits { pin: sources.stretch(PIN_LIMIT), silence: sources.stretch(SILENCE) };
        self.copy(&self.net.peer(&source), blank, order.at_least, limits).await.map_err(|error| {
            if error.may_have_applied() {
                sources.timed_out();
            }
            sources.failed(*self.last_piece.lock(), Instant::now());
            stopped(format!("{source}: {error}"))
        })
    }

    /// Deletes what earlier attempts have left, unless one is under way.
    pub async fn forget(self: &Arc<Self>) {
        if let Ok(mut attempts) = self.attempts.try_lock() {
            let left = std::mem::take(&mut *attempts);
            let clear = |this: &Self| {
                drop(left);
                this.pool.clear()
            };
            self.on_disk(clear).await.ok();
        }
    }

    /// Over the connections that they have anyway, so that asking costs them no descriptor.
    fn others(&self) -> Vec<Peer> {
        let topology = self.net.topology();
        let others = topology.of_role(self.role).filter(|node| node.name != self.net.name());
        others.map(|node| self.net.peer(&node.name)).collect()
    }

    /// Runs `work` off the runtime. It touches only what is arriving, so an error fails only the
    /// attempt, unless the disk is full.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, CallError> {
        let this = self.clone();
        let done = spawn_blocking(move || work(&this)).await.map_err(stopped)?;
        done.map_err(|error| match fatal(&self.folder.path, error) {
            full @ Fatal::DiskFull { .. } => full.stop(),
            Fatal::Damaged { cause, .. } => stopped(cause),
            other => stopped(other),
        })
    }

    /// The files that this replica has, which only save it from fetching them.
    fn own_files(&self) -> Files {
        (self.own_tables)().files().unwrap_or_default()
    }

    /// What the members hold, and why the others do not say.
    async fn survey(&self, order: &OrderCopy) -> (Vec<(String, Holdings)>, Vec<String>) {
        // Of the tables from before a forced recovery, only the leader's are known not to be undone.
        let may_be_undone = |it: &Holdings| {
            !it.leading
                && it.term.is_some_and(|term| forced::leaps(term, order.vote.leader_id.term))
        };
        let ask = async |peer: Peer| (peer.name().to_owned(), peer.call(&Survey, CALL_LIMIT).await);
        let mut answers = FuturesUnordered::from_iter(self.others().into_iter().map(ask));
        let (mut members, mut refusals) = (Vec::new(), Vec::new());
        let mut deadline = tokio::time::Instant::now() + CALL_LIMIT;
        while let Ok(Some((name, answer))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(holdings) if may_be_undone(&holdings) => {
                    refusals.push(format!("{name}: its tables are from before a forced recovery"));
                }
                Ok(holdings) => {
                    if holdings.applied >= order.at_least {
                        deadline = deadline.min(tokio::time::Instant::now() + SURVEY_GRACE);
                    }
                    members.push((name, holdings));
                }
                Err(why) => refusals.push(format!("{name}: {why}")),
            }
        }
        // Among equals the choice follows the names, and not who happened to answer first.
        members.sort_by(|(one, _), (other, _)| one.cmp(other));
        (members, refusals)
    }

    async fn choose(
        self: &Arc<Self>,
        sources: &mut Sources,
        order: &OrderCopy,
    ) -> Result<String, CallError> {
        let (members, refusals) = self.survey(order).await;
        let files = members.iter().flat_map(|(_, holdings)| holdings.files.clone());
        let mut arrived: HashSet<_> = files.collect();
        let look = move |this: &Self| {
            arrived.retain(|file| this.pool.has(*file));
            Ok((arrived, this.own_files().ids().collect()))
        };
        let (arrived, own) = self.on_disk(look).await?;
        let source = sources.choose(members, order.at_least, [&arrived, &own], Instant::now());
        source.ok_or_else(|| {
            stopped(format!("no member that is far enough on can serve it: {refusals:?}"))
        })
    }

    async fn copy(
        self: &Arc<Self>,
        source: &Peer,
        blank: &mut Option<BlankDisk>,
        at_least: u64,
        limits: Limits,
    ) -> Result<(Disk, KeptLogs), CallError> {
        let started = Instant::now();
        // A source that declines may be short of room, so only one that is slow has logs kept early.
        let early = self.keep_logs(PIN_LIMIT);
        let pin = PinFiles { formats: self.folder.schema.formats(), at_least };
        let listing = source.for_bulk().call(&pin, limits.pin).await?;
        drop(early);
        let kept_logs = self.keep_logs(Duration::ZERO);
        let (listing, fetched_bytes) = self.gather(source, listing, limits).await?;
        let blank = blank.take().expect("the attempt has made one");
        let bytes: u64 = listing.files().map(|file| file.bytes).sum();
        let disk = self.on_disk(move |this| {
            blank
                .fill(&listing, &this.pool, &this.folder.runs)
                .inspect_err(|_| drop(this.pool.clear()))
        });
        let disk = disk.await?;
        let (source, took) = (source.name(), started.elapsed());
        tracing::info!(source, bytes, fetched_bytes, ?took, "copied the tables");
        Ok((disk, kept_logs))
    }

    /// Gets all of a checkpoint's files into the pool. Returns also how many bytes that took.
    async fn gather(
        self: &Arc<Self>,
        source: &Peer,
        listing: Listing,
        limits: Limits,
    ) -> Result<(Listing, u64), CallError> {
        let prepare =
            move |this: &Self| Ok((this.pool.prepare(&listing, &this.own_files())?, listing));
        let (mut missing, listing) = self.on_disk(prepare).await?;
        let bytes = missing.iter().map(|file| file.bytes).sum();
        tracing::info!(source = source.name(), bytes, "too far behind for the log; copying tables");
        // The largest go first, so that the streams end together.
        missing.sort_by_key(|file| file.bytes);
        let missing = Arc::new(Mutex::new(missing));
        let stream =
            |_| tokio::spawn(self.clone().drain(source.for_bulk(), missing.clone(), limits));
        let streams = join_all((0..STREAMS).map(stream)).await;
        streams.into_iter().try_for_each(|stream| stream.map_err(stopped)?)?;
        Ok((listing, bytes))
    }

    /// Fetches files until none is left, or until this or another stream has failed.
    async fn drain(
        self: Arc<Self>,
        source: Peer,
        missing: Arc<Mutex<Vec<FileId>>>,
        limits: Limits,
    ) -> Result<(), CallError> {
        for file in std::iter::from_fn(|| missing.lock().pop()) {
            self.fetch_file(&source, file, limits).await.inspect_err(|_| missing.lock().clear())?;
        }
        Ok(())
    }

    async fn fetch_file(
        self: &Arc<Self>,
        source: &Peer,
        id: FileId,
        limits: Limits,
    ) -> Result<(), CallError> {
        let mut pieces = source.download(&FetchFile(id), limits.silence).await?;
        let (sender, mut arrived) = mpsc::channel::<Bytes>(PIECES_AHEAD);
        let receive = async move {
            while let Some(piece) = pieces.try_next().await? {
                *self.last_piece.lock() = Some(Instant::now());
                sender.send(piece).await.map_err(stopped)?;
            }
            Ok(())
        };
        let write = self.on_disk(move |this| {
            let mut file = this.pool.receive(id)?;
            std::iter::from_fn(|| arrived.blocking_recv())
                .try_for_each(|piece| file.write(&piece))?;
            file.finish()
        });
        let (received, written) = tokio::join!(receive, write);
        received.and(written)
    }

    fn keep_logs(&self, after: Duration) -> KeptLogs {
        let (members, health) = (self.others(), self.health.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(after).await;
            loop {
                let is_moving = health.longest_open_sync() < STUCK_AFTER;
                for member in members.clone().into_iter().filter(|_| is_moving) {
                    tokio::spawn(async move { member.call(&KeepLog, CALL_LIMIT).await });
                }
                sleep(KEEP_LOG_INTERVAL).await;
            }
        }))
    }
}
