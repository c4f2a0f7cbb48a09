//! Decides when answers that are held back have their quorum, with a roll call if it takes one.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;

use super::{
    QuorumTracker,
    round::{Decision, Electorate, Round},
};
use crate::{
    Fatal, Machine,
    bootstrap::is_bootstrapping,
    rejoin::{BootId, Sender},
    replica::Raft,
    types::{MemberId, Membership, Vote},
    wire::{calls::RollCall, client::CALL_LIMIT},
};

/// Runs until Raft stops. It sleeps while every replica that answers has rejoined.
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
            let electorate = Electorate { configs, bootstrapping, waiver: &waiver };
            let Some(decision) = round.decide(&electorate) else { continue };
            let (id, me) = (round.id, *raft.node_id());
            let confirmed = match id.vote() {
                Some(vote) if vote != own_vote => None,
                Some(vote) if decision.needs_roll_call => {
                    let ask = async |id, boot| {
                        // This replica has just answered the roll call, by reading its own vote.
                        id == me || confirms(&net, members.membership(), id, boot, vote).await
                    };
                    call_roll(round, &electorate, ask).await
                }
                _ => Some(decision),
            };
            if let Some(decision) = confirmed {
                quorum.release(id, decision.reach);
            }
        }
        changes.changed().await.map_err(Fatal::raft)?;
    }
}

/// Asks everybody who has answered, until those that confirm are a quorum. A replica that has died
/// since its answer holds nothing up, if the others can do without it.
async fn call_roll<F: Future<Output = bool>>(
    mut round: Round,
    electorate: &Electorate<'_>,
    confirms: impl Fn(MemberId, BootId) -> F,
) -> Option<Decision> {
    let ask = |(id, answer): (MemberId, (Sender, u64))| {
        confirms(id, answer.0.boot).map(move |confirmed| confirmed.then_some((id, answer)))
    };
    let mut asked: FuturesUnordered<_> =
        std::mem::take(&mut round.answers).into_iter().map(ask).collect();
    loop {
        round.answers.extend(asked.next().await?);
        if let Some(decision) = round.decide(electorate) {
            return Some(decision);
        }
    }
}

async fn confirms(net: &Net, members: &Membership, id: MemberId, boot: BootId, vote: Vote) -> bool {
    let Some(member) = members.get_node(&id) else { return false };
    let presence = net.peer(&member.name).call(&RollCall, CALL_LIMIT).await;
    presence.is_ok_and(|presence| presence.confirms(boot, &vote))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quorum::round::{Phase, Roll, testing::round};

    /// Each member confirms (`y`), denies (`n`), or never replies (`-`).
    fn reach(answers: &str, replies: &str) -> Option<u64> {
        let (configs, waiver) = (&[(0..5).collect()], &Roll::new());
        let electorate = Electorate { configs, bootstrapping: false, waiver };
        let confirms = async |id, _| match replies.as_bytes()[id as usize] {
            b'-' => std::future::pending().await,
            reply => reply == b'y',
        };
        let called = call_roll(round(Phase::Leading, answers), &electorate, confirms);
        called.now_or_never().expect("it waits for a reply").map(|decision| decision.reach)
    }

    #[test]
    fn only_confirmed_answers_count_and_a_quorum_of_them_waits_for_nobody() {
        assert_eq!(reach("m9 m9 m9 - -", "yyy--"), Some(9));
        assert_eq!(reach("m9 m9 m9 - -", "yny--"), None);
        assert_eq!(reach("V9 V9 m9 m7 -", "y-yy-"), Some(7));
        assert_eq!(reach("V9 V9 u9 u9 u9", "yyyyy"), Some(9));
        assert_eq!(reach("V9 V9 u9 u9 u9", "ynyyy"), None);
    }
}
