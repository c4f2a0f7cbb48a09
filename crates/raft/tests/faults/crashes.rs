//! Members that die, stall or are cut off, with their disks intact.

use std::time::Duration;

use crate::group::{Group, eventually};

#[tokio::test]
async fn large_appends_keep_their_order_while_their_connections_break_and_leaders_die() {
    let mut group = Group::of(3).await;
    let client = group.client.clone();
    let faults = async {
        for _ in 0..2 {
            let (leader, followers) = group.roles().await;
            client.put(20, 200_000).await;
            group.kill(followers[0]);
            group.start(followers[0]);
            client.put(20, 200_000).await;
            group.kill(leader);
            group.start(leader);
        }
    };
    // These stay in the stream, between the large ones.
    tokio::join!(client.put(2_000, 10), faults);
    group.verify().await;
}

#[tokio::test]
async fn a_group_of_one_serves_and_restarts() {
    let mut group = Group::of(1).await;
    group.client.put(100, 100).await;
    group.kill(0);
    group.start(0);
    group.verify().await;
}

#[tokio::test]
async fn killing_each_leader_in_turn_under_load_loses_nothing() {
    let mut group = Group::of(3).await;
    let client = group.client.clone();
    for _ in 0..3 {
        let leader = group.leader().await;
        let fault = async {
            client.put(50, 100).await;
            group.kill(leader);
        };
        tokio::join!(client.put(1000, 100), fault);
        group.start(leader);
        group.verify().await;
    }
}

#[tokio::test]
async fn a_leader_that_wakes_from_a_pause_serves_no_stale_read() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    group.signal(leader, "STOP");
    group.client.put(100, 100).await;
    let wake = async { group.signal(leader, "CONT") };
    // The read may fail. If it succeeds, it has been checked.
    let _ = tokio::join!(group.client.try_read(leader), wake);
    group.verify().await;
}

#[tokio::test]
async fn an_isolated_leader_stops_leading_and_acknowledges_nothing() {
    let group = Group::of(3).await;
    let leader = group.leader().await;
    group.cut_off(leader);
    assert!(group.client.try_put(leader, Duration::from_secs(10)).await.is_err());
    let gave_up = async || group.client.look(leader).await.filter(|s| !s.leading && !s.in_touch);
    eventually("the isolated leader to give up", gave_up).await;
    group.client.put(20, 100).await;
    assert!(group.client.try_read(leader).await.is_err());
    group.heal(leader);
    group.verify().await;
}
