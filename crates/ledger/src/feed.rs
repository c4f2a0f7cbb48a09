//! The stream of commits and heartbeats that Kestrel's nodes follow.

use futures::stream;
use kestrel_net::{CallError, Caller, HEARTBEAT_INTERVAL, Net, blocking};
use kestrel_protocol::ledger::{CommitBatch, FollowCommits, Heartbeat};
use kestrel_raft::Replica;
use tokio::{
    sync::watch,
    time::{MissedTickBehavior, interval},
};

use crate::rules::{Ledger, read_proposal};

/// Even if every manifest is a full block of denials (4 MiB), a batch fits in one message.
const MAX_COMMITS_PER_BATCH: usize = 16;

/// Serves the feed. One task watches the machine, so followers cost it nothing.
pub async fn serve(net: &Net, replica: &Replica<Ledger>) -> ! {
    let heartbeat = || replica.read(|ledger, _| ledger.heartbeat());
    let (publish, heartbeats) = watch::channel(heartbeat());
    let source = replica.clone();
    net.handle_stream(move |caller: Caller, FollowCommits { from }| {
        let (replica, mut heartbeats) = (source.clone(), heartbeats.clone());
        heartbeats.mark_changed();
        let follower = Follower { replica, heartbeats, from, last_resort: caller.last_resort };
        async move {
            follower.check_source()?;
            Ok(stream::try_unfold(follower, async |mut follower| {
                Ok(Some((follower.next().await?, follower)))
            }))
        }
    });

    let mut applied = replica.applied();
    let mut beat = interval(HEARTBEAT_INTERVAL);
    beat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let due = tokio::select! {
            _ = beat.tick() => true,
            Ok(()) = applied.changed() => false,
        };
        let new = heartbeat();
        publish.send_if_modified(|sent| {
            let old = std::mem::replace(sent, new);
            due || Heartbeat { time_ms: new.time_ms, ..old } != new
        });
    }
}

struct Follower {
    replica: Replica<Ledger>,
    heartbeats: watch::Receiver<Heartbeat>,
    from: u64,
    last_resort: bool,
}

impl Follower {
    /// A heartbeat says that Harrowgate is alive, so only a replica that knows it may send one.
    fn check_source(&self) -> Result<(), CallError> {
        let status = self.replica.status().borrow().clone();
        let problem = match status.in_touch {
            true => status.drawback().filter(|_| !self.last_resort),
            false => Some("this replica is not in touch with a leader"),
        };
        problem.map_or(Ok(()), |problem| Err(CallError::Unavailable(problem.into())))
    }

    async fn next(&mut self) -> Result<CommitBatch, CallError> {
        // Block 0 has no commit.
        let from = self.from.max(1);
        if self.heartbeats.borrow().number < from {
            let stopped = |_| CallError::Unavailable("this replica is stopping".into());
            self.heartbeats.changed().await.map_err(stopped)?;
        }
        self.check_source()?;
        let heartbeat = *self.heartbeats.borrow_and_update();
        let mut commits = Vec::new();
        if from <= heartbeat.number {
            let (view, numbers) = (self.replica.view(), from..=heartbeat.number);
            let read = move |number| read_proposal(number, &view);
            commits =
                blocking(|| numbers.take(MAX_COMMITS_PER_BATCH).map_while(read).collect()).await;
        }
        self.from = from + commits.len() as u64;
        Ok(CommitBatch { commits, heartbeat })
    }
}
