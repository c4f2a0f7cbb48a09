//! The handle through which a role uses its group.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant},
};

use bytes::Bytes;
use kestrel_net::blocking;
use openraft::{RaftMetrics, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use crate::{
    Applied, Error, Fatal, Identity, Machine, Permit, ReadTables, Status, View,
    admin::members::Newcomer,
    apply::{Applier, StateMachine},
    elect::{Elections, outgrown::Voters},
    encode,
    evidence::HistoryCheck,
    forced,
    propose::{PATIENCE, Proposer},
    queue::{Done, MAX_COMMAND_BYTES, Priority},
    quorum::QuorumTracker,
    read_index::Reads,
    store::disk::Disk,
    types::{LogId, Types},
    wire::parcels::Carriers,
};

/// How long a checkpoint is waited for before one is forced, which holds up applying.
const NEXT_CHECKPOINT: Duration = Duration::from_millis(700);
const CHECKPOINT_POLL: Duration = Duration::from_millis(10);
const PERMIT_POLL: Duration = Duration::from_millis(10);

pub type Raft<M> = openraft::Raft<Types, StateMachine<M>>;

/// A copy, since Raft stands still for as long as its metrics are borrowed.
pub fn metrics_of<M: Machine>(raft: &Raft<M>) -> RaftMetrics<Types> {
    raft.metrics().borrow_watched().clone()
}

pub struct Parts<M: Machine> {
    pub identity: Identity,
    pub raft: Raft<M>,
    pub applier: Arc<Applier<M>>,
    pub proposer: Proposer<M>,
    pub reads: Reads,
    pub history: Arc<HistoryCheck<M>>,
    pub carriers: Carriers,
    pub quorum: QuorumTracker,
    pub elections: Elections,
    pub newcomer: Mutex<Option<Newcomer>>,
    /// The latest that another replica or the archive has told of.
    pub later_voters: Mutex<Option<Voters>>,
    pub status: watch::Receiver<Status>,
    pub failure: watch::Receiver<Option<Fatal>>,
}

/// One member of a group. Clones share it.
pub struct Replica<M: Machine>(pub(crate) Arc<Parts<M>>);

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Replica<M> {
    /// Replicates a command and returns its reply. Only the leader takes it.
    pub async fn propose(&self, command: M::Command) -> Result<M::Reply, Error> {
        let priority = priority::<M>(&command);
        self.0.proposer.lead(vec![checked(command)?], priority).await.map(only_reply)
    }

    /// While this is on, this replica as the leader takes commands only from [`Replica::propose_first`].
    /// Others fail as in an election.
    pub fn hold_commands(&self, is_on: bool) {
        self.0.proposer.is_holding.store(is_on, SeqCst);
    }

    pub fn holds_commands(&self) -> bool {
        self.0.proposer.is_holding.load(SeqCst)
    }

    pub async fn propose_first(&self, command: M::Command) -> Result<M::Reply, Error> {
        self.0.proposer.lead_first(checked(command)?).await.map(only_reply)
    }

    /// Like [`Replica::propose`], on any replica: forwards to the leader and retries through
    /// elections for a few seconds. The command may be applied twice, so it must be idempotent.
    pub async fn submit(&self, command: M::Command) -> Result<M::Reply, Error> {
        Ok(self.submit_in(self.forced_s(), command).await?.0)
    }

    /// Like [`Replica::submit`], for a command that was made from state which was read after
    /// [`Replica::forced_s`] gave `forced_s`. No other history applies it. Also says whether an earlier
    /// attempt may have been applied too.
    pub async fn submit_in(
        &self,
        forced_s: u64,
        command: M::Command,
    ) -> Result<(M::Reply, bool), Error> {
        let priority = priority::<M>(&command);
        let (done, in_doubt) =
            self.0.proposer.anywhere(forced_s, vec![checked(command)?], priority).await?;
        Ok((only_reply(done), in_doubt))
    }

    /// A replica whose chain has an archive needs a permit to put a command in the log, to pass a barrier
    /// and to be ready. Without one it still votes, follows and leads.
    pub fn serve_under(&self, permit: Permit) {
        *self.0.proposer.permit.lock() = permit;
    }

    pub fn may_serve(&self) -> bool {
        let forced_s = self.forced_s();
        self.0.proposer.permit.lock().covers(forced_s)
    }

    /// Whether the group has taken a command since it was last restored or forced.
    pub fn has_served(&self) -> bool {
        self.silence().is_some()
    }

    /// For how long the group has taken no command, unless an operator has made it go on since.
    pub(crate) fn silence(&self) -> Option<Duration> {
        let last = self.0.applier.last_applied_write()?;
        let is_own = forced::unix_s(last.entry.leader_id.term) >= self.forced_s()
            && !self.0.applier.has_jumped_to(last.entry);
        is_own.then(|| Duration::from_millis(self.now_ms().saturating_sub(last.clock_ms)))
    }

    /// Returns once this replica has applied everything acknowledged before the call, so that the
    /// next read is linearizable. It writes nothing, unless the group is in trouble.
    pub async fn barrier(&self) -> Result<(), Error> {
        let began = Instant::now();
        while !self.may_serve() {
            if self.0.status.borrow().recovering {
                return Err(Error::Recovering);
            } else if began.elapsed() >= PATIENCE {
                return Err(Error::NoQuorum);
            }
            kestrel_net::next_tick(PERMIT_POLL).await;
        }
        self.barrier_without_permit().await
    }

    /// The same for the work that decides whether this replica may serve.
    pub async fn barrier_without_permit(&self) -> Result<(), Error> {
        let Status { leading, in_touch, .. } = *self.0.status.borrow();
        let read = if in_touch { self.0.reads.last_commit(leading).await.ok() } else { None };
        match read {
            Some(entry) => self.until(|applied| applied.includes(entry)).await,
            None => self.apply_an_empty_entry().await,
        }
    }

    /// Returns once this replica has applied the large commands that others have put in the leader's
    /// log, so that a copy of one can be recognised before it follows. Only time depends on this.
    pub async fn await_large_commands(&self) -> Result<(), Error> {
        let is_leading = self.0.status.borrow().leading;
        match is_leading && !self.0.elections.compare().awaits_parcels {
            true => Ok(()),
            false => self.apply_an_empty_entry().await,
        }
    }

    async fn apply_an_empty_entry(&self) -> Result<(), Error> {
        let entry = self.commit_an_empty_entry().await?;
        self.until(|applied| applied.includes(entry)).await
    }

    async fn commit_an_empty_entry(&self) -> Result<LogId, Error> {
        match self.0.proposer.anywhere(self.forced_s(), Vec::new(), Priority::Urgent).await {
            Err(Error::InDoubt) => Err(Error::NoQuorum),
            written => Ok(written?.0.entry),
        }
    }

    pub fn cold(&self) -> Arc<kestrel_cold::ColdTables> {
        self.0.applier.cold.lock().clone()
    }

    /// The tables on disk, once they have entry `index`.
    pub(crate) async fn disk_with(&self, index: u64) -> Result<Arc<Disk>, Error> {
        self.until(|applied| applied.index >= index).await?;
        let applier = self.0.applier.clone();
        let wait = move || {
            let started = Instant::now();
            while Applied::from(&applier.durable()).index < index {
                // Checkpoints follow entries, and the group may be committing none until this is done.
                if started.elapsed() >= NEXT_CHECKPOINT {
                    applier.checkpoint_now();
                    break;
                }
                applier.hurry_checkpoint();
                std::thread::sleep(CHECKPOINT_POLL);
            }
            applier.disk()
        };
        Ok(blocking(wait).await)
    }

    async fn until(&self, reached: impl Fn(Applied) -> bool) -> Result<(), Error> {
        let mut applied = self.applied();
        let wait = async {
            loop {
                let now = *applied.borrow_and_update();
                if reached(now) || applied.changed().await.is_err() {
                    break;
                }
            }
        };
        timeout(PATIENCE, wait).await.map_err(|_| Error::NoQuorum)
    }

    /// Reads the machine and its tables between two entries. Applying waits for `reader`, so keep
    /// it short and use [`Replica::view`] for history.
    pub fn read<T>(&self, reader: impl FnOnce(&M, &dyn ReadTables) -> T) -> T {
        let state = self.0.applier.read();
        reader(&state.machine, &state.tables)
    }

    /// The tables as of now, for reads that take long. Applying does not wait for it.
    pub fn view(&self) -> View {
        self.0.applier.read().tables.view().clone()
    }

    /// The time that this replica would stamp on a command now, in Unix milliseconds.
    pub fn now_ms(&self) -> u64 {
        self.0.applier.clock.now_ms()
    }

    /// The history that this replica belongs to. It never changes while the process runs.
    pub fn identity(&self) -> Identity {
        self.0.identity
    }

    /// When the applied history was last restored or forced to go on, in Unix seconds, or 0. It
    /// rises each time.
    pub fn forced_s(&self) -> u64 {
        self.0.quorum.forced_s()
    }

    /// What [`Replica::forced_s`] was before that restore or recovery, if there has been one.
    pub fn forced_before_s(&self) -> Option<u64> {
        self.0.applier.last_left().map(|last| forced::unix_s(last.leader_id.term))
    }

    /// Changes after each entry.
    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.0.applier.applied.subscribe()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.status.clone()
    }

    /// Whether this replica has heard that its group counts it in, with a vote or on the way to one.
    pub fn is_member(&self) -> bool {
        let metrics = self.0.raft.server_metrics();
        let known = metrics.borrow_watched();
        known.membership_config.get_node(&known.id).is_some()
    }

    /// Waits until the replica has to stop, which must end the node.
    pub async fn failed(&self) -> Fatal {
        let mut failure = self.0.failure.clone();
        let fatal = failure.wait_for(Option::is_some).await.ok().and_then(|fatal| fatal.clone());
        fatal.unwrap_or_else(|| Fatal::raft("a task panicked"))
    }

    /// Stops replicating. The folder is free again once the node's network is closed and every
    /// handle is dropped. A process need not call this, since any moment is safe to exit at.
    pub async fn stop(&self) {
        self.0.raft.shutdown().await.ok();
        self.failed().await;
    }
}

fn priority<M: Machine>(command: &M::Command) -> Priority {
    if M::is_routine(command) { Priority::Routine } else { Priority::Urgent }
}

fn checked<C: serde::Serialize>(command: C) -> Result<Bytes, Error> {
    let command = encode(&command);
    match command.len() {
        bytes if bytes > MAX_COMMAND_BYTES => {
            Err(Error::TooLarge { bytes, limit: MAX_COMMAND_BYTES })
        }
        _ => Ok(command),
    }
}

fn only_reply<R>(mut done: Done<R>) -> R {
    done.replies.pop().expect("each command has a reply")
}
