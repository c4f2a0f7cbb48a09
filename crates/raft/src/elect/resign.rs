//! A leader that is draining gives up the lead before it exits.
//!
//! It takes no more writes, lets those in flight commit, and then tells the voters in its probes that
//! it resigns. They ignore it at once, and hold an ordinary election. So no write is left in doubt,
//! and nobody waits for a timeout.

use std::time::Duration;

use kestrel_node::drain::Hold;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::{STEP, index, policy::Resignation};
use crate::{Machine, Replica};

/// After this many that bring no successor, its exit is left to cause the election.
const ATTEMPTS: usize = 3;
/// Each wait of an attempt is given the time of this many elections.
const ELECTIONS: u32 = 4;

pub async fn when_draining<M: Machine>(replica: &Replica<M>, hold: Hold) -> ! {
    hold.due().await;
    let (raft, elections) = (&replica.0.raft, &replica.0.elections);
    let set = |stage| elections.with(|policy, _| policy.set_resignation(stage));
    let has_successor = || {
        let status = replica.0.status.borrow();
        !raft.is_leader() && status.leader.is_some() && status.in_touch
    };
    let is_all_committed = || {
        let metrics = raft.metrics();
        let now = metrics.borrow_watched();
        now.last_log_index <= Some(index(now.last_applied))
    };
    // Later it would grow with the silence of replicas that have exited, as at a full stop.
    let patience = ELECTIONS * elections.election_time();
    set(Resignation::Intended);
    // A ledger serves banks for a while yet, and may be elected again.
    let (mut hold, mut attempts) = (Some(hold), 0);
    loop {
        let can_resign = || raft.is_leader() && elections.with(|it, _| it.peers.others_can_go_on());
        // A group that will halt anyway, as at a full stop, has nothing to wait for.
        if !raft.is_leader() || !wait_until(patience, can_resign).await {
            hold = None;
            sleep(STEP).await;
            continue;
        }
        let began = Instant::now();
        set(Resignation::Settling);
        wait_until(patience, is_all_committed).await;
        set(Resignation::Announced);
        let is_replaced = wait_until(patience, has_successor).await;
        set(Resignation::Intended);
        tracing::info!(is_replaced, seconds = began.elapsed().as_secs_f32(), "resigned");
        attempts += 1;
        hold.take_if(|_| attempts >= ATTEMPTS);
        if !is_replaced {
            sleep(patience).await;
        }
    }
}

/// False if it takes too long.
async fn wait_until(patience: Duration, is_done: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while Instant::now() < deadline {
        sleep(STEP / 2).await;
        if is_done() {
            return true;
        }
    }
    false
}
