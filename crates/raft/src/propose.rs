//! Gets commands into the Raft log, from the leader or from a follower.
//!
//! A command may hold numbers, such as a bank's, that its replica looked up. After a forced recovery
//! they can mean something else. So each command carries the [number](crate::Replica::forced_s) of the
//! history in which it was made, and the leader of any other refuses it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use kestrel_net::{Net, next_tick};
use kestrel_protocol::{Call, encoding};
use openraft::errors::{ClientWriteError, RaftError};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    Error, Machine, Permit, Status,
    apply::Applier,
    elect::Elections,
    forced,
    queue::{Done, Priority, Queue},
    quorum::QuorumTracker,
    replica::{Raft, metrics_of},
    status::{TICK, deposed, has_applied_own_term},
    types::Batch,
    wire::calls::Forward,
};

/// How long a command is retried. Several elections fit.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// An entry costs every replica a sync and two messages, whatever its size.
const ENTRY_SPACING: Duration = Duration::from_millis(3);
const FORWARD_SPACING: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(3)];
const RETRY_AFTER: Duration = Duration::from_millis(10);
/// A little under a [`TICK`], which allows for the time that the last tick took to commit.
const IDLE_AFTER: Duration = Duration::from_millis(85);

type Outcome<M> = Result<Done<<M as Machine>::Reply>, Error>;

pub struct Proposer<M: Machine> {
    to_raft: Queue<M::Reply>,
    to_leader: Queue<M::Reply>,
    quorum: QuorumTracker,
    status: watch::Receiver<Status>,
    /// See [`crate::Replica::serve_under`].
    pub permit: Arc<Mutex<Permit>>,
    /// See [`crate::Replica::hold_commands`].
    pub is_holding: AtomicBool,
}

impl<M: Machine> Proposer<M> {
    pub fn start(
        raft: Raft<M>,
        applier: Arc<Applier<M>>,
        quorum: QuorumTracker,
        elections: Elections,
        net: Net,
        status: watch::Receiver<Status>,
    ) -> Self {
        let (leading, own) = (status.clone(), quorum.clone());
        let permit = Arc::new(Mutex::new(Permit::Ended));
        let held = permit.clone();
        let spacing = [ENTRY_SPACING, M::CROWDED_SPACING];
        let to_raft = Queue::start(spacing, move |commands: Vec<Bytes>, priority, forced_s| {
            let (is_tick, held) = (commands.is_empty(), held.clone());
            let is_in_time = move || is_tick || held.lock().covers(forced_s);
            let written = (is_in_time()
                && elections.takes_writes()
                && forced::takes_command(own.last_applied(), forced_s))
            .then(|| {
                let (clock_ms, (rejoining, incarnations)) =
                    (applier.clock.now_ms(), own.take_rejoining());
                let batch = Batch { clock_ms, priority, rejoining, commands, incarnations };
                replicate(raft.clone(), batch, leading.clone())
            });
            async move {
                let done = written.ok_or(Error::NoQuorum)?.await?;
                // The process may have been frozen meanwhile, for long enough to be replaced.
                is_in_time().then_some(done).ok_or(Error::InDoubt)
            }
        });
        let leader = status.clone();
        let to_leader = Queue::start(FORWARD_SPACING, move |commands, priority, forced_s| {
            let forward = Forward { batch: (commands, priority), forced_s: Some(forced_s) };
            let done = ask_leader(net.clone(), forward, leader.clone());
            let decode =
                |reply: Bytes| encoding::decode(&reply).expect("it answers a known command");
            async move { Ok(done.await?.map(decode)) }
        });
        Self { to_raft, to_leader, quorum, status, permit, is_holding: false.into() }
    }

    /// One attempt, as the leader.
    pub async fn lead(&self, commands: Vec<Bytes>, priority: Priority) -> Outcome<M> {
        self.lead_in(self.quorum.forced_s(), commands, priority).await
    }

    /// The same for a command that may pass those which are held.
    pub async fn lead_first(&self, command: Bytes) -> Outcome<M> {
        self.to_raft.push(vec![command], Priority::Urgent, self.quorum.forced_s()).await
    }

    fn holds(&self, commands: &[Bytes]) -> bool {
        !commands.is_empty() && self.is_holding.load(SeqCst)
    }

    /// As [`Self::lead`], for commands that were made in the history `forced_s`.
    pub async fn lead_in(
        &self,
        forced_s: u64,
        commands: Vec<Bytes>,
        priority: Priority,
    ) -> Outcome<M> {
        match &*self.status.borrow() {
            Status { leading: true, .. } if self.holds(&commands) => return Err(Error::NoQuorum),
            Status { leading: true, .. } => {}
            Status { recovering: true, .. } => return Err(Error::Recovering),
            Status { in_touch: false, .. } => return Err(Error::NoQuorum),
            Status { leader, .. } => return Err(Error::NotLeader { hint: leader.clone() }),
        }
        self.to_raft.push(commands, priority, forced_s).await
    }

    /// Attempts through whoever leads, until one succeeds or [`PATIENCE`] runs out. Also says
    /// whether an attempt before that one was left in doubt.
    pub async fn anywhere(
        &self,
        forced_s: u64,
        commands: Vec<Bytes>,
        priority: Priority,
    ) -> Result<(Done<M::Reply>, bool), Error> {
        let (deadline, mut in_doubt) = (Instant::now() + PATIENCE, false);
        loop {
            let Status { leading, recovering, .. } = *self.status.borrow();
            let queue = match (recovering || forced_s != self.quorum.forced_s(), leading) {
                (true, _) => return Err(if in_doubt { Error::InDoubt } else { Error::Recovering }),
                (false, true) => &self.to_raft,
                (false, false) => &self.to_leader,
            };
            let pushed = match leading && self.holds(&commands) {
                true => Err(Error::NoQuorum),
                false => queue.push(commands.clone(), priority, forced_s).await,
            };
            match pushed {
                Ok(done) => return Ok((done, in_doubt)),
                Err(Error::InDoubt) => in_doubt = true,
                Err(Error::Busy) if !in_doubt => return Err(Error::Busy),
                Err(_) => {}
            }
            if Instant::now() >= deadline {
                return Err(if in_doubt { Error::InDoubt } else { Error::NoQuorum });
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Commits an empty batch whenever the leader has been idle for a [`TICK`]. It proves the
    /// quorum to every replica, moves the time, and lets recovering replicas rejoin.
    pub async fn tick(&self, raft: &Raft<M>, applier: &Applier<M>) -> ! {
        loop {
            next_tick(TICK / 2).await;
            if applier.applied_at.lock().elapsed() >= IDLE_AFTER && has_taken_office(raft) {
                // A tick that fails shows in the status, and the next one tries again.
                self.to_raft.push(Vec::new(), Priority::Urgent, self.quorum.forced_s()).await.ok();
            }
        }
    }
}

/// Until a leader's first entry is applied, a tick would only make the first commands wait for its sync.
fn has_taken_office<M: Machine>(raft: &Raft<M>) -> bool {
    let now = metrics_of(raft);
    now.state.is_leader() && has_applied_own_term(&now)
}

async fn replicate<M: Machine>(
    raft: Raft<M>,
    batch: Batch,
    status: watch::Receiver<Status>,
) -> Outcome<M> {
    let started = Instant::now();
    // The callers of a leader that is cut off must be free to go elsewhere.
    let deposed = async {
        sleep(TICK).await;
        deposed(&status).await
    };
    let written = tokio::select! {
        written = raft.client_write(batch) => written,
        () = deposed => return Err(Error::InDoubt),
    };
    match written {
        Ok(written) => {
            metrics::histogram!("kestrel_raft_commit_seconds").record(started.elapsed());
            Ok(Done { entry: written.log_id, replies: written.data.into_vec() })
        }
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(to))) => {
            Err(Error::NotLeader { hint: to.leader_node.map(|member| member.name) })
        }
        Err(_) => Err(Error::InDoubt),
    }
}

/// One call to whichever other replica leads, which ends if that changes.
pub async fn ask_leader<T>(
    net: Net,
    call: impl Call<Reply = Result<T, Error>>,
    mut status: watch::Receiver<Status>,
) -> Result<T, Error> {
    let leader = status.borrow().leader.clone().filter(|leader| leader != net.name());
    let leader = leader.ok_or(Error::NoQuorum)?;
    let peer = net.peer(&leader);
    let replaced = status.wait_for(|status| status.leader.as_ref() != Some(&leader));
    tokio::select! {
        reply = peer.call(&call, PATIENCE) => match reply {
            Ok(outcome) => outcome,
            Err(error) if error.may_have_applied() => Err(Error::InDoubt),
            Err(_) => Err(Error::NoQuorum),
        },
        () = async { drop(replaced.await) } => Err(Error::InDoubt),
    }
}
