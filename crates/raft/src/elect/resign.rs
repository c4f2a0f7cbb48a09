//! A leader gives up the lead: before it exits or is removed, while it cannot serve, or to bring two
//! leaders to one site.
//!
//! It takes no more writes, lets those in flight commit, and then tells the voters in its probes that
//! it resigns. They ignore it at once, and hold an ordinary election. So no write is left in doubt,
//! and nobody waits for a timeout.

use std::time::Duration;

use kestrel_net::Net;
use kestrel_node::drain::Hold;
use kestrel_protocol::Role;
use tokio::time::{Instant, sleep};

use super::{STEP, index, policy::Resignation};
use crate::{Machine, Replica, replica::metrics_of, types::MemberId};

/// After this many that bring no successor, its exit is left to cause the election.
const ATTEMPTS: usize = 3;
/// Each wait of an attempt is given the time of this many elections.
const ELECTIONS: u32 = 4;
/// How long the two leaders are left apart. It grows with each move to the same leader of the ledger,
/// since a move that was undone shows that its site cannot bear both.
const LEAST_APART: Duration = Duration::from_secs(2);
const MOST_APART: Duration = Duration::from_secs(3_600);
const APART_GROWTH: u32 = 4;
const POLL: Duration = Duration::from_millis(500);
/// A leader with no permit has so many polls to get one, as when it has just started or woken.
const POLLS_FOR_A_PERMIT: u32 = 4;

pub async fn when_draining<M: Machine>(replica: &Replica<M>, hold: Hold) -> ! {
    hold.due().await;
    let (raft, elections) = (&replica.0.raft, &replica.0.elections);
    elections.with(|policy, _| policy.peers.own.is_draining = true);
    // A ledger serves banks for a while yet, and may be elected again.
    let (mut hold, mut attempts) = (Some(hold), 0);
    loop {
        let patience = patience(replica);
        // A group that will halt anyway, as at a full stop, has nothing to wait for.
        if !raft.is_leader() || !wait_until(patience, || can_resign(replica)).await {
            hold = None;
            sleep(STEP).await;
            continue;
        }
        let is_replaced = resign(replica, None, patience).await;
        attempts += 1;
        hold.take_if(|_| attempts >= ATTEMPTS);
        if !is_replaced {
            sleep(patience).await;
        }
    }
}

/// A leader with no permit would stop a group whose other replicas could serve.
pub async fn when_it_cannot_serve<M: Machine>(replica: &Replica<M>) -> ! {
    let mut polls = 0;
    loop {
        sleep(POLL).await;
        let is_in_the_way = replica.0.raft.is_leader()
            && replica.0.elections.with(|it, _| it.peers.should_give_way());
        polls = if is_in_the_way { polls + 1 } else { 0 };
        if polls == POLLS_FOR_A_PERMIT {
            tracing::warn!("handing the lead to a replica that has a lease");
            hand_over(replica, None).await;
            polls = 0;
        }
    }
}

/// Has another voter lead, if one can. It goes on to its end even if its caller gives up.
pub async fn hand_over<M: Machine>(replica: &Replica<M>, successor: Option<MemberId>) -> bool {
    let (replica, patience) = (replica.clone(), patience(replica));
    let attempt = async move {
        // The others' reports may be a probe old, as when they have only just rejoined.
        wait_until(patience, || can_resign(&replica)).await
            && resign(&replica, successor, patience).await
    };
    tokio::spawn(attempt).await.unwrap_or(false)
}

/// Moves the log's lead to the site of the ledger's leader, while that is far away. Every block passes
/// from the one to the other, and the lead builder comes to wherever the log's leader is.
pub async fn to_join_ledger<M: Machine>(replica: &Replica<M>, net: &Net) -> ! {
    if net.topology().node(net.name()).is_none_or(|me| me.role != Role::Log) {
        std::future::pending::<()>().await;
    }
    let (mut joined, mut allowed, mut apart_for) = (None, LEAST_APART, Duration::ZERO);
    loop {
        sleep(POLL).await;
        // The log's leader calls the ledger several times a second.
        let ledger = net.group(Role::Ledger).leader().filter(|_| replica.0.status.borrow().leading);
        let topology = net.topology();
        let site = ledger.as_ref().and_then(|name| topology.site(name));
        let successor =
            site.and_then(|site| replica.0.elections.with(|it, _| it.peers.successor_at(site)));
        apart_for = successor.map_or(Duration::ZERO, |_| apart_for + POLL);
        let due = if ledger == joined { allowed } else { LEAST_APART };
        if apart_for >= due {
            tracing::info!(site, "handing the lead to the site of Harrowgate's leader");
            hand_over(replica, successor).await;
            (joined, allowed, apart_for) =
                (ledger, MOST_APART.min(due * APART_GROWTH), Duration::ZERO);
        }
    }
}

/// For each wait of an attempt. Only the replicas that still answer can give a successor.
fn patience<M: Machine>(replica: &Replica<M>) -> Duration {
    ELECTIONS * Duration::from_millis(replica.0.elections.with(|it, _| it.running_election_ms()))
}

fn can_resign<M: Machine>(replica: &Replica<M>) -> bool {
    replica.0.raft.is_leader() && replica.0.elections.with(|it, _| it.peers.others_can_go_on())
}

/// One attempt. Says whether it has brought a successor.
async fn resign<M: Machine>(
    replica: &Replica<M>,
    successor: Option<MemberId>,
    patience: Duration,
) -> bool {
    let (raft, elections) = (&replica.0.raft, &replica.0.elections);
    let set = |stage: Option<Resignation>| {
        elections.with(|policy, _| {
            policy.set_resignation(stage);
            policy.peers.own.successor = stage.and(successor);
        });
    };
    let has_successor = || {
        let status = replica.0.status.borrow().clone();
        !raft.is_leader() && status.leader.is_some() && status.in_touch
    };
    let is_all_committed = || {
        let now = metrics_of(raft);
        now.last_log_index <= Some(index(now.last_applied))
    };
    let (_only, began) = (elections.resigning.lock().await, Instant::now());
    set(Some(Resignation::Settling));
    wait_until(patience, is_all_committed).await;
    set(Some(Resignation::Announced));
    let is_replaced = wait_until(patience, has_successor).await;
    set(None);
    tracing::info!(is_replaced, seconds = began.elapsed().as_secs_f32(), "resigned");
    is_replaced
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
