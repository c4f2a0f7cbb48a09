//! Applies committed entries to the machine, and checkpoints its tables.

use std::{
    io,
    ops::Range,
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use kestrel_cold::ColdTables;
use kestrel_net::unix_ms;
use openraft::{
    EntryPayload, RaftLogReader, RaftSnapshotBuilder, Snapshot, SnapshotMeta,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::{SnapshotMetaOf, SnapshotOf},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::watch,
    task::{block_in_place, spawn_blocking},
};

use crate::{
    Fatal, Machine,
    bootstrap::is_bootstrapping,
    clock::Clock,
    evidence::Write,
    forced,
    quorum::QuorumTracker,
    store::{
        disk::{Checkpoint, Disk},
        folder::Folder,
        log::Log,
        view::{InEntry, LiveTables},
    },
    types::{Entry, LogId, Replies, StoredMembership, Types, command_bytes},
};

/// Drawn for each checkpoint, so that replicas do not all sync theirs at once.
const CHECKPOINT_INTERVAL_MS: Range<u64> = 200..300;
/// A checkpoint costs a thread and several syncs whatever its size, and rewrites each busy bank's newest
/// updates. So with less than this to write, it waits for this many intervals.
const LITTLE_BYTES: usize = 32 << 20;
const INTERVALS_FOR_LITTLE: u32 = 4;
/// With this much unwritten, applying waits for the disk.
const MAX_OPEN_BYTES: usize = 128 << 20;
/// A reader that has waited this long for an entry to be applied hands its other tasks over.
const LONG_WAIT: Duration = Duration::from_millis(50);

/// How far this replica has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The index of the last Raft entry.
    pub index: u64,
    /// The group's time at that entry. It moves about ten times a second, even with no commands.
    pub now_ms: u64,
    entry: Option<LogId>,
}

impl Applied {
    /// Whether this is at or after the committed `entry`. A history that was undone may be longer
    /// than the one that replaced it, but its terms are lower.
    pub(crate) fn includes(self, entry: LogId) -> bool {
        self.index >= entry.index && self.entry >= Some(entry)
    }
}

impl From<&Checkpoint> for Applied {
    fn from(at: &Checkpoint) -> Self {
        Self { index: at.applied.map_or(0, |id| id.index), now_ms: at.now_ms, entry: at.applied }
    }
}

/// The machine and its tables, between two entries.
pub struct State<M> {
    pub machine: M,
    pub tables: LiveTables,
    at: Checkpoint,
}

impl<M: Machine> State<M> {
    fn load(config: &M::Config, disk: Disk) -> Self {
        let at = disk.checkpoint(&disk.snapshot());
        let tables = LiveTables::of::<M>(disk);
        Self { machine: M::load(config, &tables), tables, at }
    }
}

/// The checkpoint that was started last.
struct Writer {
    started: Instant,
    interval: Duration,
    at: Checkpoint,
    thread: Option<JoinHandle<()>>,
    /// A copy or a backup waits for the next one.
    is_awaited: bool,
}

impl Writer {
    fn new(at: Checkpoint, thread: Option<JoinHandle<()>>) -> Self {
        let interval = Duration::from_millis(rand::random_range(CHECKPOINT_INTERVAL_MS));
        Self { started: Instant::now(), interval, at, thread, is_awaited: false }
    }

    fn is_due<M: Machine>(&self, state: &State<M>) -> bool {
        let is_little = state.tables.open_bytes() < LITTLE_BYTES && !self.is_awaited;
        let intervals = if is_little { INTERVALS_FOR_LITTLE } else { 1 };
        let intervals = intervals + u32::from(state.machine.would_checkpoint_slowly());
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
            && self.started.elapsed() >= self.interval * intervals
    }

    fn finish(&mut self) {
        if let Some(thread) = self.thread.take() {
            thread.join().expect("writing a checkpoint stops the process or succeeds");
        }
    }
}

pub struct Applier<M: Machine> {
    pub state: RwLock<State<M>>,
    pub applied: watch::Sender<Applied>,
    /// When `applied` last changed.
    pub applied_at: Mutex<Instant>,
    /// Those of `state`, for whoever must not wait while an entry waits for them.
    pub cold: Mutex<Arc<ColdTables>>,
    pub folder: Folder,
    pub clock: Clock,
    config: M::Config,
    writer: Mutex<Writer>,
    log: Log,
    quorum: QuorumTracker,
}

impl<M: Machine> Applier<M> {
    pub fn new(
        config: M::Config,
        folder: Folder,
        disk: Disk,
        log: Log,
        quorum: QuorumTracker,
    ) -> Result<Self, Fatal> {
        let index = disk.checkpoint(&disk.snapshot()).applied.map(|id| id.index);
        if index < log.vouched_for() {
            return Err(Fatal::damaged(disk.path(), "it has lost a checkpoint that it had synced"));
        }
        let cold = Mutex::new(disk.cold.clone());
        let state = State::load(&config, disk);
        let applied = watch::Sender::new(Applied::from(&state.at));
        let writer = Mutex::new(Writer::new(state.at.clone(), None));
        // Before its first checkpoint, a group that went by its tables would take itself for new.
        let last_ms = log.note_entries_after(state.at.applied).max(state.at.now_ms);
        quorum.applied(&state.at, &[]);
        let clock = Clock::open(&folder.clock(), last_ms)?;
        let (state, applied_at) = (RwLock::new(state), Mutex::new(Instant::now()));
        Ok(Self { state, applied, applied_at, cold, folder, clock, config, writer, log, quorum })
    }

    pub fn log(&self) -> Log {
        self.log.clone()
    }

    /// The state between two entries. Applying one can wait for the disk, and a worker that waited
    /// with it could leave its runtime's sockets and timers unwatched.
    pub fn read(&self) -> RwLockReadGuard<'_, State<M>> {
        self.state.try_read_for(LONG_WAIT).unwrap_or_else(|| {
            match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
                Ok(RuntimeFlavor::MultiThread) => block_in_place(|| self.state.read()),
                _ => self.state.read(),
            }
        })
    }

    pub fn disk(&self) -> Arc<Disk> {
        self.read().tables.disk().clone()
    }

    /// The last checkpoint that the disk has synced. It waits for a flush that is ending.
    pub fn durable(&self) -> Checkpoint {
        let disk = self.disk();
        disk.checkpoint(&disk.snapshot())
    }

    /// The last entry with commands that this replica holds, whether or not it is committed.
    pub async fn last_write(&self) -> io::Result<Option<Write>> {
        let (mut log, applied) = (self.log(), self.applied.borrow().index);
        for index in log.span().rev().take_while(|index| *index > applied) {
            let entries = log.try_get_log_entries(index..=index).await?;
            if let Some(write) = entries.first().and_then(Write::of) {
                return Ok(Some(write));
            }
        }
        Ok(self.last_applied_write())
    }

    /// Whether a forced start put `entry` in the log.
    pub fn has_jumped_to(&self, entry: LogId) -> bool {
        self.read().at.recoveries.last_reached() == Some(entry)
    }

    pub fn last_applied_write(&self) -> Option<Write> {
        self.read().at.last_write
    }

    pub fn apply(&self, entry: Entry) -> Replies {
        let commands: Vec<(M::Command, _)> = match &entry.payload {
            EntryPayload::Normal(batch) => {
                let decoded = |raw: &Bytes| (decode_command(raw, entry.log_id), raw.clone());
                batch.commands.iter().map(decoded).collect()
            }
            _ => Vec::new(),
        };
        let (index, mut bytes_after) = (entry.log_id.index, command_bytes(&entry));
        let mut state = self.state.write();
        let State { machine, tables, at } = &mut *state;
        let before = at.applied.replace(entry.log_id);
        if before.is_some_and(|before| forced::lies_between(before, entry.log_id)) {
            machine.go_on_by_force(None, forced::unix_s(entry.log_id.leader_id.term), tables);
        }
        at.authors.applied(entry.log_id);
        at.last_write = Write::of(&entry).or(at.last_write);
        let mut boot_ids = Vec::new();
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                at.membership = StoredMembership::new(at.applied, membership);
            }
            EntryPayload::Normal(batch) => {
                at.now_ms = at.now_ms.max(batch.clock_ms);
                at.incarnations.extend(batch.incarnations);
                boot_ids = batch.rejoining;
            }
        }
        self.quorum.applied(at, &boot_ids);
        let replies = commands.into_iter().map(|(command, raw)| {
            bytes_after -= raw.len();
            tables.command = Some((raw.clone(), InEntry { index, bytes: raw.len(), bytes_after }));
            machine.apply(at.now_ms, command, tables)
        });
        let replies = Replies::new(replies.collect());
        tables.command = None;
        let applied = Applied::from(&*at);
        drop(state);
        self.publish(applied);
        replies
    }

    fn publish(&self, applied: Applied) {
        self.clock.observe(applied.now_ms);
        *self.applied_at.lock() = Instant::now();
        self.applied.send_replace(applied);
    }

    fn checkpoint_if_due(&self) {
        let is_full = self.state.read().tables.open_bytes() >= MAX_OPEN_BYTES;
        // A backup or a copy holds the lock while it waits for the disk.
        let writer = if is_full { Some(self.writer.lock()) } else { self.writer.try_lock() };
        let Some(mut writer) = writer else { return };
        // Until this is on disk, a restart would take the group for one still being bootstrapped.
        if is_bootstrapping(writer.at.applied) {
            self.checkpoint(&mut writer);
            return writer.finish();
        }
        if is_full || writer.is_due(&self.state.read()) {
            self.checkpoint(&mut writer);
        }
    }

    fn checkpoint(&self, writer: &mut Writer) {
        writer.finish();
        let mut state = self.state.write();
        let State { machine, tables, at } = &mut *state;
        machine.checkpoint(tables);
        let (layer, disk, at, log) = (
            tables.seal_retiring(machine.retired(), machine.expired()),
            tables.disk().clone(),
            at.clone(),
            self.log.clone(),
        );
        drop(state);
        let written = at.clone();
        let thread = std::thread::spawn(move || {
            disk.write(&layer, &at, Some(&log)).unwrap_or_else(|fatal| fatal.stop());
            log.vouch_for(Applied::from(&at).index);
        });
        *writer = Writer::new(written, Some(thread));
    }

    /// Tells the machine that its tables go on in this forced `term`. The next checkpoint stores that.
    pub fn go_on_by_force(&self, generation: u64, term: u64) {
        let State { machine, tables, .. } = &mut *self.state.write();
        machine.go_on_by_force(Some(generation), forced::unix_s(term), tables);
    }

    /// The entry from which the last [`Applier::jump`] went on.
    pub fn last_left(&self) -> Option<LogId> {
        self.read().at.recoveries.last_left()
    }

    /// Gives the present state another place in the log and other members, durably.
    pub fn jump(&self, to: LogId, membership: StoredMembership) {
        let mut state = self.state.write();
        let from = state.at.applied.replace(to);
        state.at.membership = membership;
        state.at.recoveries.add(from, to);
        state.at.authors.applied(to);
        let clock_ms = if self.clock.is_set() { self.clock.now_ms() } else { unix_ms() };
        state.at.last_write = Some(Write { entry: to, clock_ms });
        let applied = Applied::from(&state.at);
        self.quorum.applied(&state.at, &[]);
        drop(state);
        self.publish(applied);
        self.checkpoint_now();
    }

    /// Has the next checkpoint come soon, however little it has to write.
    pub fn hurry_checkpoint(&self) {
        self.writer.lock().is_awaited = true;
    }

    /// Returns once all that has been applied is on disk.
    pub fn checkpoint_now(&self) {
        let mut writer = self.writer.lock();
        self.checkpoint(&mut writer);
        writer.finish();
    }

    fn install(&self, disk: Disk) {
        let mut writer = self.writer.lock();
        writer.finish();
        self.folder.select(&disk).unwrap_or_else(|fatal| fatal.stop());
        *self.cold.lock() = disk.cold.clone();
        let state = State::load(&self.config, disk);
        let applied = Applied::from(&state.at);
        // Whoever has seen the copy's history named must not read the replaced state afterwards.
        let mut current = self.state.write();
        self.quorum.applied(&state.at, &[]);
        let replaced = std::mem::replace(&mut *current, state);
        drop(current);
        replaced.tables.disk().keep(false);
        self.publish(applied);
        // Deleting large tables takes seconds.
        std::thread::spawn(|| drop(replaced));
    }
}

/// Checksums have vouched for the bytes, so a command that does not decode is of a later version.
fn decode_command<C: serde::de::DeserializeOwned>(raw: &[u8], entry: LogId) -> C {
    postcard::from_bytes(raw)
        .unwrap_or_else(|_| Fatal::UnknownCommand { index: entry.index }.stop())
}

/// Tables that have arrived from another member. A leader's own snapshot is only a position, since
/// a follower fetches the files for itself.
pub type Arrived = Option<Disk>;

pub fn snapshot(at: Checkpoint, tables: Arrived) -> SnapshotOf<Types, Arrived> {
    let meta = SnapshotMeta { last_log_id: at.applied, last_membership: at.membership };
    Snapshot { meta, snapshot: tables }
}

/// The applier as openraft sees it.
pub struct StateMachine<M: Machine>(pub Arc<Applier<M>>);

impl<M: Machine> StateMachine<M> {
    async fn durable(&self) -> io::Result<Checkpoint> {
        let applier = self.0.clone();
        Ok(spawn_blocking(move || applier.durable()).await?)
    }
}

impl<M: Machine> RaftStateMachine<Types> for StateMachine<M> {
    type SnapshotData = Arrived;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let at = self.0.state.read().at.clone();
        Ok((at.applied, at.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let entries: Vec<_> = entries.try_collect().await?;
        let applier = self.0.clone();
        let apply_all = move || {
            for (entry, responder) in entries {
                let started = Instant::now();
                let replies = applier.apply(entry);
                if let Some(responder) = responder {
                    responder.send(replies);
                }
                applier.checkpoint_if_due();
                metrics::histogram!("kestrel_raft_apply_seconds").record(started.elapsed());
            }
        };
        Ok(spawn_blocking(apply_all).await?)
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self(self.0.clone())
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        disk: Arrived,
    ) -> io::Result<()> {
        let disk = disk.ok_or_else(|| io::Error::other("a snapshot came without tables"))?;
        let applier = self.0.clone();
        Ok(spawn_blocking(move || applier.install(disk)).await?)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Arrived>>> {
        let at = self.durable().await?;
        Ok(at.applied.is_some().then(|| snapshot(at, None)))
    }
}

impl<M: Machine> RaftSnapshotBuilder<Types> for StateMachine<M> {
    type SnapshotData = Arrived;

    /// Every checkpoint is a snapshot already.
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Arrived>> {
        Ok(snapshot(self.durable().await?, None))
    }
}
