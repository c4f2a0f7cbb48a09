//! A follower that was away comes back, and must not cost the group its leader.

use crate::{
    group::{Group, eventually, name},
    member::slow_marker,
};

/// A follower can depose a leader only by standing for election, which raises its term. A busy
/// machine may make any follower stand that is up to date, but one that has missed a commit never may.
async fn it_never_stands(leave: fn(&mut Group, usize), come_back: fn(&mut Group, usize)) {
    let mut group = Group::of(3).await;
    let away = group.roles().await.1[0];
    group.cut_off(away);
    let left_at = group.last_index(away).await;
    leave(&mut group, away);
    group.client.put(20, 100).await;
    let said_before = group.output(away).len();
    come_back(&mut group, away);

    // It tries for an election twice while it hears nothing, and is still trying when the cut heals.
    let asked = async || group.counter(away, "kestrel_raft_vote_requests_total").await;
    let enough = asked().await + 4;
    eventually("it to ask for votes", async || (asked().await >= enough).then_some(())).await;
    group.heal(away);
    group.verify().await;
    for line in group.output(away)[said_before..].lines() {
        if let Some((_, index)) =
            line.split_once(" last_index=").filter(|_| line.contains("standing"))
        {
            assert!(index.parse::<u64>().unwrap() > left_at, "{line}");
        }
    }
}

#[tokio::test]
async fn a_follower_that_was_cut_off_does_not_depose_the_leader() {
    it_never_stands(|_, _| (), |_, _| ()).await;
}

#[tokio::test]
async fn a_follower_that_was_frozen_does_not_depose_the_leader() {
    it_never_stands(|group, at| group.signal(at, "STOP"), |group, at| group.signal(at, "CONT"))
        .await;
}

#[tokio::test]
async fn a_follower_that_restarts_does_not_depose_the_leader() {
    it_never_stands(Group::kill, Group::start).await;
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
