//! Decides when answers that are held back have their quorum, with a roll call if it takes one.

use futures::future::join_all;
use kestrel_net::Net;

use super::{
    QuorumTracker,
    round::{Electorate, Roll},
};
use crate::{
    Fatal, Machine,
    bootstrap::is_bootstrapping,
    replica::Raft,
    types::{Membership, Vote},
    wire::{calls::RollCall, client::CALL_LIMIT},
};

/// Runs until Raft stops. It sleeps while every replica that answers vouches.
pub async fn run<M: Machine>(quorum: QuorumTracker, raft: Raft<M>, net: Net) -> Result<(), Fatal> {
    let mut changes = quorum.0.subscribe();
    loop {
        let (rounds, bootstrapping, waiver) = {
            let state = changes.borrow_and_update();
            (state.holding(), is_bootstrapping(state.applied), state.waiver.clone())
        };
        for round in rounds {
            // Read after the answers, so the membership is no older than any entry that they cover.
            let state = raft.with_raft_state(|state| {
                (*state.vote_ref(), state.membership_state.effective().clone())
            });
            let (own_vote, members) = state.await.map_err(Fatal::raft)?;
            let configs = members.get_joint_config();
            let Some(mut decision) =
                round.decide(&Electorate { configs, bootstrapping, waiver: &waiver })
            else {
                continue;
            };
            // This replica has just answered the roll call, by reading its own vote.
            decision.roll.remove(raft.node_id());
            let is_confirmed = match round.id.vote() {
                None => true,
                Some(vote) if vote != own_vote => false,
                Some(vote) => all_confirm(&net, members.membership(), decision.roll, vote).await,
            };
            if is_confirmed {
                quorum.release(round.id, decision.reach);
            }
        }
        changes.changed().await.map_err(Fatal::raft)?;
    }
}

async fn all_confirm(net: &Net, members: &Membership, roll: Roll, vote: Vote) -> bool {
    let confirms = async |(id, boot)| {
        let Some(member) = members.get_node(&id) else { return false };
        let presence = net.peer(&member.name).call(&RollCall, CALL_LIMIT).await;
        presence.is_ok_and(|presence| presence.confirms(boot, &vote))
    };
    join_all(roll.into_iter().map(confirms)).await.into_iter().all(|confirmed| confirmed)
}
