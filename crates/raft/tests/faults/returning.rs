//! A follower that was away comes back, and must not cost the group its leader.

use std::time::Duration;

use tokio::time::sleep;

use crate::{
    group::{Group, eventually, name},
    member::slow_marker,
};

/// Time for a follower that hears nothing to try for an election several times.
const AWAY: Duration = Duration::from_millis(1_500);
/// A busy machine causes elections too, but a follower that deposes its leader does so every time.
const RETURNS: usize = 5;

async fn term(group: &Group, member: usize) -> u64 {
    eventually("a member to answer", async || group.client.look(member).await).await.term
}

async fn the_leader_stays(leave: fn(&mut Group, usize), come_back: fn(&mut Group, usize)) {
    let mut group = Group::of(3).await;
    for _ in 0..RETURNS {
        let (leader, followers) = group.roles().await;
        let before = term(&group, leader).await;
        leave(&mut group, followers[0]);
        tokio::join!(group.client.put(20, 100), sleep(AWAY));
        come_back(&mut group, followers[0]);
        group.verify().await;
        if term(&group, followers[0]).await == before {
            return;
        }
    }
    panic!("each of {RETURNS} returns brought an election");
}

#[tokio::test]
async fn a_follower_that_was_cut_off_does_not_depose_the_leader() {
    the_leader_stays(|group, member| group.cut_off(member), |group, member| group.heal(member))
        .await;
}

#[tokio::test]
async fn a_follower_that_was_frozen_does_not_depose_the_leader() {
    the_leader_stays(|group, at| group.signal(at, "STOP"), |group, at| group.signal(at, "CONT"))
        .await;
}

#[tokio::test]
async fn a_follower_that_restarts_does_not_depose_the_leader() {
    the_leader_stays(Group::kill, Group::start).await;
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
