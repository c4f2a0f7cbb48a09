//! Linearizable reads that write nothing and need no lease.
//!
//! After a read has begun, the leader notes its last commit, and every voter is asked for its ballot. If a
//! majority that has rejoined has voted for nobody later, no other leader had committed before the read.
//! Those are the very answers that would have committed an empty entry, so the rule in `rejoin`
//! covers them. Any other quorum would take a roll call, and in that rare case an empty entry is
//! committed.
//!
//! A follower asks the leader for that commit, and applies up to it. Far from the leader that would take
//! two round trips, so there it asks the voters itself, at the same time. The answers may come in any
//! order, since each only has to be later than the read's beginning.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use openraft::{async_runtime::WatchReceiver, raft::AppendEntriesRequest};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use crate::{
    Error, Machine, Status,
    elect::Elections,
    evidence::HistoryCheck,
    propose::ask_leader,
    queue::{Done, Priority, Queue},
    quorum::QuorumTracker,
    rejoin::{Count, Quorum, Sender},
    replica::Raft,
    status::deposed,
    types::{LeaderId, LogId, MemberId, Membership, StoredMembership, Vote},
    wire::client::CALL_LIMIT,
};

/// A round is given this long, and beyond that for as long as the replica leads.
const ROUND_TIME: Duration = Duration::from_secs(1);
/// How often a follower looks whether the entry has come that it knows to be committed.
const ARRIVAL_POLL: Duration = Duration::from_millis(2);
/// After that many looks, the leader's own news of the commit is due.
const ARRIVAL_POLLS: usize = 10;

/// Asks a voter for the ballot of its last synced vote. It grants nothing before that sync.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadBallot;
call!(ReadBallot => (Sender, Option<LeaderId>), "/raft/ReadBallot", &[Role::Log, Role::Ledger]);

/// Asks the leader for an entry of its own that is at or after every commit so far.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadIndex;
call!(ReadIndex => Result<LogId, Error>, "/raft/ReadIndex", &[Role::Log, Role::Ledger]);

/// Asks the leader for its last commit, unconfirmed, and for the entry that set its voters.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadCommit {}
call!(ReadCommit => Option<(LogId, Option<LogId>)>, "/raft/ReadCommit", &[Role::Log, Role::Ledger]);

/// Its queues carry no commands. They let all the reads of a millisecond share one round.
pub struct Reads {
    as_leader: Queue<()>,
    as_follower: Queue<()>,
}

impl Reads {
    pub fn start<M: Machine>(
        replica: Arc<HistoryCheck<M>>,
        elections: Elections,
        net: Net,
        status: watch::Receiver<Status>,
    ) -> Self {
        let shared = (replica.clone(), net.clone(), status.clone());
        let as_leader = Queue::start([Duration::ZERO; 2], move |_, _, _| {
            let (leader, net, status) = shared.clone();
            async move {
                let entry = tokio::select! {
                    entry = confirmed_commit(&leader, &net) => entry,
                    () = async { sleep(ROUND_TIME).await; deposed(&status).await } => None,
                };
                Ok(Done { entry: entry.ok_or(Error::NoQuorum)?, replies: vec![] })
            }
        });
        let as_follower = Queue::start([Duration::ZERO; 2], move |_, _, _| {
            let (follower, net, status) = (replica.clone(), net.clone(), status.clone());
            let far_leader = follower.quorum.ballot().filter(|it| elections.is_far(it.node_id));
            async move {
                let (mut changes, term) = (status.clone(), status.borrow().term);
                let confirmed = tokio::select! {
                    entry = async { confirmed_commit_of(far_leader?, &follower, &net).await } => entry,
                    () = changes.wait_for(|it| it.term != term).map(drop) => None,
                };
                let entry = match confirmed {
                    Some(entry) => entry,
                    None => ask_leader(net, ReadIndex, status).await?,
                };
                tokio::spawn(take_news(follower, entry));
                Ok(Done { entry, replies: vec![] })
            }
        });
        Self { as_leader, as_follower }
    }

    /// One attempt to find an entry at or after all that was committed before the call.
    pub async fn last_commit(&self, is_leading: bool) -> Result<LogId, Error> {
        let queue = if is_leading { &self.as_leader } else { &self.as_follower };
        Ok(queue.push(Vec::new(), Priority::Urgent, 0).await?.entry)
    }
}

/// This replica's last commit and its voters, if it takes itself for the leader.
pub async fn own_commit<M: Machine>(
    raft: &Raft<M>,
    quorum: &QuorumTracker,
) -> Option<(LogId, Arc<StoredMembership>)> {
    let state = raft.with_raft_state(|state| {
        (state.local_committed().copied(), state.membership_state.effective().clone())
    });
    let (commit, members) = state.await.ok()?;
    // Until it has committed an entry of its own, it does not know how far earlier leaders got.
    let commit = commit.filter(|commit| commit.leader_id.node_id == *raft.node_id())?;
    (raft.is_leader() && quorum.ballot() == Some(commit.leader_id)).then_some((commit, members))
}

/// This replica's last commit, if it leads and a majority that has rejoined confirms that.
async fn confirmed_commit<M: Machine>(leader: &HistoryCheck<M>, net: &Net) -> Option<LogId> {
    let (commit, members) = own_commit(&leader.raft, &leader.quorum).await?;
    confirm(leader, net, members.membership(), commit.leader_id).await.map(|()| commit)
}

/// The last commit of `leader`, which this follower asks for while it asks the voters to confirm it.
async fn confirmed_commit_of<M: Machine>(
    leader: LeaderId,
    follower: &HistoryCheck<M>,
    net: &Net,
) -> Option<LogId> {
    let members = follower.raft.server_metrics().borrow_watched().membership_config.clone();
    let peer = net.peer(&members.get_node(&leader.node_id)?.name);
    let (noted, confirmed) = tokio::join!(
        peer.call(&ReadCommit {}, CALL_LIMIT),
        confirm(follower, net, members.membership(), leader)
    );
    let ((commit, its_members), ()) = noted.ok()?.zip(confirmed)?;
    // A majority of other voters than the leader's would prove nothing.
    (commit.leader_id == leader && its_members == *members.log_id()).then_some(commit)
}

/// Succeeds if a majority that has rejoined has voted for nobody after `leader`.
async fn confirm<M: Machine>(
    asker: &HistoryCheck<M>,
    net: &Net,
    members: &Membership,
    leader: LeaderId,
) -> Option<()> {
    let me = *asker.raft.node_id();
    let ask = |id| {
        let peer = net.peer(&members.get_node(&id)?.name);
        // A call that is dropped resets its stream, so the slower ones run to their end.
        Some(tokio::spawn(async move { (id, peer.call(&ReadBallot, CALL_LIMIT).await) }))
    };
    let others = members.voter_ids().filter(|id| *id != me);
    let mut asked: FuturesUnordered<_> = others.filter_map(ask).collect();
    let own = Some((me, asker.quorum.sender())).filter(|_| asker.quorum.ballot() == Some(leader));
    let mut loyal = BTreeMap::from_iter(own);
    while !is_quorum(members, &loyal) {
        if let Ok((id, Ok((sender, ballot)))) = asked.next().await?
            && ballot == Some(leader)
        {
            loyal.insert(id, sender);
        }
    }
    metrics::counter!("kestrel_raft_read_rounds_total").increment(1);
    Some(())
}

fn is_quorum(members: &Membership, answers: &BTreeMap<MemberId, Sender>) -> bool {
    members.get_joint_config().iter().all(|voters| {
        Count::of(voters.iter().map(|id| answers.get(id).copied())).quorum()
            == Some(Quorum::Rejoined)
    })
}

/// Tells Raft of a commit, as its leader's heartbeat would. That leader tells of routine entries
/// only now and then.
async fn take_news<M: Machine>(follower: Arc<HistoryCheck<M>>, commit: LogId) {
    let vote = Vote { leader_id: commit.leader_id, committed: true };
    let (prev_log_id, leader_commit) = (Some(commit), Some(commit));
    let news = AppendEntriesRequest { vote, prev_log_id, entries: vec![], leader_commit };
    for _ in 0..ARRIVAL_POLLS {
        if follower.quorum.last_applied() >= Some(commit) {
            return;
        }
        if follower.quorum.last_synced() >= Some(commit) && follower.append(&news).is_ok() {
            return drop(follower.raft.append_entries(news).await);
        }
        sleep(ARRIVAL_POLL).await;
    }
}
