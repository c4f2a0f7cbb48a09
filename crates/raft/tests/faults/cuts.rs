//! Links that are cut between some members only, or in one direction.

use itertools::Itertools;
use kestrel_faults::Fault;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::group::{ATTEMPT, Group, eventually, name};

impl Group {
    /// Waits until one of these members takes a command.
    async fn commits_through(&self, members: &[usize]) {
        let put = async || {
            let puts = members.iter().map(|member| self.client.try_put(*member, ATTEMPT));
            futures::future::join_all(puts).await.into_iter().flatten().next()
        };
        eventually(&format!("a commit through {members:?}"), put).await;
    }
}

#[tokio::test]
async fn a_leader_that_reaches_one_follower_of_four_is_replaced() {
    let mut group = Group::of(5).await;
    // The followers have to have heard that the leader is close to everybody.
    for _ in 0..100 {
        group.client.put(1, 100).await;
    }
    let (leader, followers) = group.roles().await;
    group.signal(followers[0], "STOP");
    group.inject(leader, Fault::cut(followers[2..].iter().copied().map(name)));
    group.kill(followers[0]);
    group.commits_through(&followers[1..]).await;
    group.heal(leader);
    group.verify().await;
}

/// Draws a majority whose links stay whole. Each other member is cut from some of the rest, or gets
/// their calls and is never heard to answer. The leader is mostly one of those.
async fn a_connected_majority_commits(size: usize, seed: u64) {
    let (group, mut random) = (Group::of(size).await, StdRng::seed_from_u64(seed));
    for _ in 0..4 {
        let (leader, mut members) = group.roles().await;
        members.shuffle(&mut random);
        members.insert(if random.random_ratio(3, 4) { 0 } else { size - 1 }, leader);
        let (minority, majority) = members.split_at(size / 2);
        for &member in minority {
            let calls = ["Probe", "Heartbeat", "Append", "Vote", "RollCall", "ReadBallot"];
            let calls = calls.map(|call| format!("/raft/{call}")).into();
            let others = members.iter().filter(|other| **other != member);
            let cut = others.filter(|_| random.random_ratio(2, 3)).copied().map(name).collect_vec();
            let fault = match random.random_ratio(1, 4) {
                true => Fault::DropReplies { calls, share: 1.0 },
                false => Fault::cut(cut),
            };
            println!("log-{member}, with log-{leader} leading: {fault:?}");
            group.inject(member, fault);
        }
        for _ in 0..3 {
            // A majority's member may be cut from a leader that still commits.
            group.commits_through(majority).await;
        }
        minority.iter().for_each(|member| group.heal(*member));
        group.verify().await;
    }
}

#[tokio::test]
async fn a_connected_majority_of_three_commits_under_partial_and_one_way_cuts() {
    a_connected_majority_commits(3, 1).await;
}

#[tokio::test]
async fn a_connected_majority_of_five_commits_under_partial_and_one_way_cuts() {
    a_connected_majority_commits(5, 2).await;
}
