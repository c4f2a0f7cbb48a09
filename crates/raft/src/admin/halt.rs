//! Lets a halted group go on with the replicas that are running, on an operator's word.
//!
//! Those replicas then stand for every voter. An election takes all their votes, so the one with
//! the newest log wins. Whatever none of them holds is lost.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{join_all, try_join_all};
use kestrel_net::{CallError, Net};
use kestrel_protocol::{Role, call};
use openraft::raft::AppendEntriesRequest;
use serde::{Deserialize, Serialize};

use super::Holding;
use crate::{
    Machine, Replica, forced,
    quorum::round::Roll,
    rejoin::BootId,
    types::{LogId, Vote, member_id},
    wire::server::stopped,
};

const LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inspect;
call!(Inspect => Inspection, "/raft/Inspect", &[Role::Operator]);

/// What one running replica knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub in_touch: bool,
    pub vouches: bool,
    pub lost_data: bool,
    /// The last entry that it knows to be committed.
    pub committed: Option<Holding>,
    /// An entry that it once synced, and that its disk no longer has.
    pub missing: Option<Holding>,
    last: Option<LogId>,
    /// The voters' names: two sets while the membership changes.
    configs: Vec<BTreeSet<String>>,
    term: u64,
    boot: BootId,
}

impl Inspection {
    /// The end of its log, unless that holds nothing that a leader wrote.
    pub fn last(&self) -> Option<Holding> {
        self.last.filter(|last| last.index > 0).map(Holding::from)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GoOn {
    present: Roll,
    term: u64,
}
call!(GoOn => (), "/raft/GoOn", &[Role::Operator]);

pub(crate) async fn inspect<M: Machine>(replica: &Replica<M>) -> Result<Inspection, CallError> {
    let (own, missing) = (replica.0.quorum.sender(), replica.0.quorum.missing());
    let in_touch = replica.0.status.borrow().in_touch;
    let read = replica.0.raft.with_raft_state(move |state| {
        let members = state.membership_state.effective();
        let name = |id| members.get_node(id).map(|member| member.name.clone());
        let configs = members.get_joint_config().iter();
        Inspection {
            in_touch,
            vouches: own.vouches(),
            lost_data: own.lost_data,
            committed: state.local_committed().copied().map(Holding::from),
            missing: missing.map(Holding::from),
            last: state.log_ids.last().copied(),
            configs: configs.map(|ids| ids.iter().filter_map(name).collect()).collect(),
            term: state.vote_ref().leader_id.term,
            boot: own.boot,
        }
    });
    read.await.map_err(stopped)
}

pub(crate) async fn go_on<M: Machine>(replica: &Replica<M>, order: GoOn) -> Result<(), CallError> {
    let (raft, quorum) = (&replica.0.raft, &replica.0.quorum);
    if order.present.get(raft.node_id()) != Some(&quorum.sender().boot) {
        return Err(stopped("the replica has restarted since it was inspected"));
    }
    // An append is the one message whose term a replica takes even while it follows a leader.
    let vote = Vote::new_committed(order.term, 0);
    let raise =
        AppendEntriesRequest { vote, prev_log_id: None, entries: vec![], leader_commit: None };
    // If it is refused, the replica is past that term already.
    raft.append_entries(raise).await.map_err(stopped)?.ok();
    quorum.waive(order.present);
    tracing::warn!(term = order.term, "an operator lets the group go on with the running replicas");
    Ok(())
}

/// What each listed replica of one group says, if it answers.
pub struct GroupSurvey(pub Vec<(String, Option<Inspection>)>);

impl GroupSurvey {
    pub async fn take(net: &Net, role: Role) -> Self {
        let ask = async |name: String| {
            let inspection = net.peer(&name).call(&Inspect, LIMIT).await.ok();
            (name, inspection)
        };
        Self(join_all(net.topology().of_role(role).map(|node| ask(node.name.clone()))).await)
    }

    pub fn present(&self) -> impl Iterator<Item = (&str, &Inspection)> {
        self.0.iter().filter_map(|(name, inspection)| Some((name.as_str(), inspection.as_ref()?)))
    }

    pub fn is_running(&self) -> bool {
        self.present().any(|(_, replica)| replica.in_touch)
    }

    /// The replica whose log the group would go on from.
    pub fn newest(&self) -> Option<(&str, &Inspection)> {
        let holding = self.present().filter(|(_, replica)| replica.last().is_some());
        holding.max_by_key(|(_, replica)| replica.last)
    }

    /// The replicas whose logs end before a forced recovery that the newest has been through.
    pub fn older_than_a_recovery(&self) -> Vec<&str> {
        let newest = self.newest().and_then(|(_, best)| best.last);
        let is_before = |(_, replica): &(&str, &Inspection)| {
            let last = replica.last.filter(|last| last.index > 0);
            last.zip(newest).is_some_and(|(last, newest)| forced::lies_between(last, newest))
        };
        self.present().filter(is_before).map(|(name, _)| name).collect()
    }

    /// The voters that do not answer.
    pub fn absent(&self) -> BTreeSet<&str> {
        let voters = self.newest().into_iter().flat_map(|(_, best)| best.configs.iter().flatten());
        let is_absent = |voter: &&str| self.present().all(|(name, _)| name != *voter);
        voters.map(String::as_str).filter(is_absent).collect()
    }

    /// Whether a majority of the voters answers, without which Raft elects nobody.
    pub fn can_go_on(&self) -> bool {
        let absent = self.absent();
        let has_majority = |voters: &BTreeSet<String>| {
            voters.iter().filter(|name| !absent.contains(name.as_str())).count() > voters.len() / 2
        };
        self.newest().is_some_and(|(_, best)| best.configs.iter().all(has_majority))
    }

    /// Gives up whatever the replicas that answered do not hold, in the recovery numbered `unix_s`.
    /// It can be repeated.
    pub async fn go_on(&self, net: &Net, unix_s: u64) -> Result<(), CallError> {
        // The absent may have won terms that nobody here knows of, and no log ID may be used twice.
        let term =
            forced::term(unix_s, self.present().map(|(_, replica)| replica.term).fold(0, u64::max));
        let present = self.present().map(|(name, replica)| (member_id(name), replica.boot));
        let order = GoOn { present: present.collect(), term };
        let tell = async |(name, _)| net.peer(name).call(&order, LIMIT).await;
        try_join_all(self.present().map(tell)).await.map(drop)
    }
}
