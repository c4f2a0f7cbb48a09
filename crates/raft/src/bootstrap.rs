//! How a group begins: from nothing, or by force from one survivor's data.

use std::{collections::BTreeMap, time::SystemTime};

use kestrel_node::Node;
use openraft::{EntryPayload, RaftLogReader, storage::RaftLogStorage};

use crate::{
    Fatal, Machine,
    apply::Applier,
    forced,
    order::Founders,
    store::log::Log,
    types::{
        Entry, LeaderId, LogId, Member, MemberId, Membership, StoredMembership, Vote, member_id,
    },
};

/// Marks the author of an entry that bootstraps a group. No member's ID has this bit.
const BOOTSTRAP_AUTHOR: MemberId = 1 << 63;
const REPLAY_ENTRIES: u64 = 1024;

/// Whether a ballot with this ID is a member's. A bootstrap's is not, and an operator's has 0.
pub fn is_member(id: MemberId) -> bool {
    id != 0 && id & BOOTSTRAP_AUTHOR == 0
}

/// Whether a replica at this entry has nothing that a leader of the present group wrote.
pub fn is_bootstrapping(last: Option<LogId>) -> bool {
    last.is_none_or(|last| last.leader_id.node_id & BOOTSTRAP_AUTHOR != 0)
}

/// The group's first members, and an author for an entry that lists them. Another list gets
/// another author, so Raft replaces the entry if the leader's differs.
fn first_members(node: &Node, mut voters: Vec<String>) -> Result<(MemberId, Membership), Fatal> {
    // Releases up to 0.3.0 did not record them.
    if voters.is_empty() {
        voters.extend(node.net.topology().of_role(node.role).map(|peer| peer.name.clone()));
    }
    let mut members = BTreeMap::new();
    for name in &voters {
        if let Some(other) = members.insert(member_id(name), Member { name: name.clone() }) {
            return Err(Fatal::raft(format!("{name} and {} hash alike; rename one", other.name)));
        }
    }
    let author = BOOTSTRAP_AUTHOR | member_id(&format!("{members:?}"));
    let voters = vec![members.keys().copied().collect()];
    Ok((author, Membership::new(voters, members).map_err(Fatal::raft)?))
}

/// Writes the first entry, unless an interrupted start has. Only the group's first member does, so
/// no other can stand for election until a leader has sent it entries.
pub async fn from_nothing(node: &Node, log: &Log, voters: Vec<String>) -> Result<(), Fatal> {
    if log.last().is_some() {
        return Ok(());
    }
    let (node_id, members) = first_members(node, voters)?;
    let log_id = LogId::new(LeaderId { term: 0, node_id }, 0);
    log.seed(&Entry { log_id, payload: EntryPayload::Membership(members) })
        .await
        .map_err(Fatal::raft)
}

/// Takes all that this replica holds as committed, and moves it far ahead in term and index. Only
/// it can then be elected, and every other member has to copy its tables.
pub async fn by_force<M: Machine>(
    node: &Node,
    mut log: Log,
    applier: &Applier<M>,
    founders: Founders,
) -> Result<(), Fatal> {
    let (from, end) = (applier.durable().applied.map_or(0, |id| id.index + 1), log.span().end);
    for start in (from..end).step_by(REPLAY_ENTRIES as usize) {
        let entries = log.try_get_log_entries(start..start + REPLAY_ENTRIES).await;
        entries.map_err(Fatal::raft)?.into_iter().for_each(|entry| drop(applier.apply(entry)));
    }
    // The lost members may have been further on, by an unknown amount. No group has had an
    // entry every microsecond, so the time is beyond them.
    let now = SystemTime::UNIX_EPOCH.elapsed().map_err(Fatal::raft)?;
    let vote = log.read_vote().await.map_err(Fatal::raft)?.map(|vote| vote.leader_id);
    let known = vote.max(applier.durable().applied.map(|id| id.leader_id));
    let unix_s = forced::last_recovery(&node.data_dir)?.unwrap_or(now.as_secs());
    let term = forced::term(unix_s, known.map_or(0, |leader| leader.term).max(founders.term));
    let index = (now.as_micros() as u64).max(end).max(from);

    let (node_id, members) = first_members(node, founders.voters)?;
    let log_id = LogId::new(LeaderId { term, node_id }, index);
    applier.go_on_by_force(node.data.generation(), term);
    applier.jump(log_id, StoredMembership::new(Some(log_id), members));
    vote_for_jump(log, applier).await?;
    applier.folder.set_order(None)?;
    tracing::warn!(term, index, "bootstrapped the group anew from this replica's data");
    Ok(())
}

/// Raises the vote to that of a forced start, which may have been killed just after its checkpoint.
/// The vote comes second, so that a start which is killed sooner has changed nothing.
pub async fn vote_for_jump<M: Machine>(mut log: Log, applier: &Applier<M>) -> Result<(), Fatal> {
    let vote = log.read_vote().await.map_err(Fatal::raft)?.map(|vote| vote.leader_id);
    match applier.durable().applied {
        Some(jump) if is_bootstrapping(Some(jump)) && vote < Some(jump.leader_id) => {
            let vote = Vote { leader_id: jump.leader_id, committed: false };
            log.save_vote(&vote).await.map_err(Fatal::raft)
        }
        _ => Ok(()),
    }
}
