//! A follower that was away comes back, and must not cost the group its leader.

use std::time::Duration;

use crate::{
    group::{Group, eventually, name},
    member::slow_marker,
};

/// Several times the silence after which a follower tries for an election.
const AWAY: Duration = Duration::from_millis(1_500);
/// A busy machine causes elections too, but a follower that deposes its leader does so every time.
const RETURNS: usize = 5;

async fn term(group: &Group, member: usize) -> u64 {
    eventually("a member to answer", async || group.client.look(member).await).await.term
}

/// Where a member's log ended, each time that it stood for election in this part of its output.
fn candidacies(output: &str) -> Vec<u64> {
    let lines = output.lines().filter(|line| line.contains("standing for election"));
    lines.map(|line| line.split_once(" last_index=").expect(line).1.parse().expect(line)).collect()
}

/// A busy machine may make any follower stand that is up to date, but one that has missed a commit
/// never may. And some return must leave the term as it was.
async fn the_leader_stays(
    leave: fn(&mut Group, usize),
    come_back: impl AsyncFn(&mut Group, usize),
) {
    let mut group = Group::of(3).await;
    for _ in 0..RETURNS {
        let (leader, followers) = group.roles().await;
        assert!(!candidacies(&group.output(leader)).is_empty(), "a candidacy must be noticed");
        let (away, before) = (followers[0], term(&group, leader).await);
        let left_at = group.last_index(away).await;
        leave(&mut group, away);
        tokio::join!(group.client.put(20, 100), tokio::time::sleep(AWAY));
        let said_before = group.output(away).len();
        come_back(&mut group, away).await;
        group.verify().await;
        let stood_at = candidacies(&group.output(away)[said_before..]);
        assert!(stood_at.iter().all(|index| *index > left_at), "{stood_at:?}, left at {left_at}");
        if term(&group, away).await == before {
            return;
        }
    }
    panic!("each of {RETURNS} returns brought an election");
}

/// It tries for an election twice while it hears nothing, and is still trying when the cut heals.
async fn heal_while_it_asks(group: &mut Group, away: usize) {
    let before = term(group, away).await;
    let asked = async || group.counter(away, "kestrel_raft_vote_requests_total").await;
    let enough = asked().await + 4;
    eventually("it to ask for votes", async || (asked().await >= enough).then_some(())).await;
    assert_eq!(term(group, away).await, before, "asking must not raise its term");
    group.heal(away);
}

#[tokio::test]
async fn a_follower_that_was_cut_off_does_not_depose_the_leader() {
    the_leader_stays(|group, at| group.cut_off(at), heal_while_it_asks).await;
}

#[tokio::test]
async fn a_follower_that_was_frozen_does_not_depose_the_leader() {
    let wake = async |group: &mut Group, at| group.signal(at, "CONT");
    the_leader_stays(|group, at| group.signal(at, "STOP"), wake).await;
}

#[tokio::test]
async fn a_follower_that_restarts_does_not_depose_the_leader() {
    the_leader_stays(Group::kill, async |group: &mut Group, at| group.start(at)).await;
}

#[tokio::test]
async fn a_follower_that_restarts_while_cut_off_does_not_depose_the_leader() {
    let restart = async |group: &mut Group, at| {
        group.cut_off(at);
        group.start(at);
        heal_while_it_asks(group, at).await;
    };
    the_leader_stays(Group::kill, restart).await;
}

#[tokio::test]
async fn a_replica_with_much_left_to_apply_leaves_elections_to_the_others() {
    let group = Group::of(3).await;
    let (mut leader, followers) = group.roles().await;
    let slow = slow_marker(&group.file(""), &name(followers[0]));
    std::fs::write(&slow, "").unwrap();
    for _ in 0..6 {
        for _ in 0..200 {
            group.client.put(1, 10).await;
        }
        group.signal(leader, "STOP");
        let successor = group.leader().await;
        assert_ne!(successor, followers[0]);
        group.signal(std::mem::replace(&mut leader, successor), "CONT");
    }
    std::fs::remove_file(slow).unwrap();
    group.verify().await;
}
