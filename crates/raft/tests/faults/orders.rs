//! An order for a forced recovery is carried out only beside empty replicas, and only soon.

use std::fs;

use kestrel_faults::{Fault, Syncs};
use kestrel_raft::admin;

use crate::{
    group::{Group, eventually},
    member::Numbering,
};

const HAS_ENDED: &str = "bootstrapped the group anew";
const IS_VOID: &str = "another replica has run with its own data";

fn order(group: &Group, member: usize) {
    admin::force_recovery::<Numbering>(&group.data(member)).unwrap();
}

async fn until_it_says(group: &Group, member: usize, words: &str) {
    eventually(words, async || group.output(member).contains(words).then_some(())).await;
}

/// Member 0 has an order, and the others have a write that it lacks. All are stopped.
async fn with_an_order_that_lacks_a_write() -> Group {
    let mut group = Group::of(3).await;
    group.client.put(1, 100).await;
    group.verify().await;
    group.kill(0);
    order(&group, 0);
    group.client.put(1, 100).await;
    group.verify().await;
    (1..3).for_each(|member| group.kill(member));
    group
}

fn call_off(group: &mut Group, member: usize) {
    assert!(!group.output(member).contains(HAS_ENDED));
    group.kill(member);
    group.wipe(member);
    group.start(member);
}

#[tokio::test]
async fn an_order_undoes_nothing_while_the_others_keep_their_folders() {
    let mut group = with_an_order_that_lacks_a_write().await;
    group.start(0);
    until_it_says(&group, 0, "waiting for log-1, log-2 to run on empty data folders").await;
    (1..3).for_each(|member| group.start(member));
    group.client.put(10, 100).await;
    call_off(&mut group, 0);
    group.verify().await;
}

#[tokio::test]
async fn an_order_ends_for_good_once_another_replica_runs_with_its_data() {
    let mut group = with_an_order_that_lacks_a_write().await;
    (0..3).for_each(|member| group.start(member));
    group.client.put(10, 100).await;
    until_it_says(&group, 0, IS_VOID).await;

    // Not even beside empty replicas, and after a restart, does it undo those writes.
    (0..3).for_each(|member| group.kill(member));
    let folders = [1, 2].map(|it| (group.data(it), group.data(it).with_extension("aside")));
    folders.iter().for_each(|(data, aside)| fs::rename(data, aside).unwrap());
    let said_before = group.output(0).len();
    (0..3).for_each(|member| group.start(member));
    let says_so = async || group.output(0)[said_before..].contains(IS_VOID).then_some(());
    eventually("it to say so again", says_so).await;
    (1..3).for_each(|member| group.kill(member));
    (1..3).for_each(|member| group.wipe(member));
    folders.iter().for_each(|(data, aside)| fs::rename(aside, data).unwrap());
    (1..3).for_each(|member| group.start(member));
    call_off(&mut group, 0);
    group.verify().await;
}

#[tokio::test]
async fn of_two_orders_the_one_whose_folder_is_left_prevails() {
    let mut group = with_an_order_that_lacks_a_write().await;
    group.wipe(2);
    [0, 2].into_iter().for_each(|member| group.start(member));
    until_it_says(&group, 0, "waiting for log-1 to run").await;
    order(&group, 1);
    group.start(1);
    until_it_says(&group, 1, "waiting for log-0 to run").await;
    call_off(&mut group, 0);
    group.verify().await;
}

/// A replica stops at a sync that fails, and leaves its files as a kill at that moment would.
#[tokio::test]
async fn a_forced_start_that_was_killed_half_way_ends_at_the_next() {
    let mut group = Group::of(3).await;
    for after in 0.. {
        group.client.put(1, 100).await;
        group.verify().await;
        (0..3).for_each(|member| group.kill(member));
        (1..3).for_each(|member| group.wipe(member));
        order(&group, 0);
        let said_before = group.output(0).len();
        let says = |group: &Group, words| group.output(0)[said_before..].contains(words);
        group.start(0);
        let waits = async || says(&group, "waiting for log-1, log-2").then_some(());
        eventually("it to wait", waits).await;
        group.inject(0, Fault::FailSync { only: Syncs { path: String::new(), after } });
        (1..3).for_each(|member| group.start(member));
        eventually("its start to fail", async || group.has_stopped(0).then_some(())).await;
        group.kill(0);
        let had_ended = says(&group, HAS_ENDED);
        group.heal(0);
        group.start(0);
        group.verify().await;
        if had_ended {
            return assert!(after > 2, "a forced start has several syncs");
        }
    }
}

#[tokio::test]
async fn a_forced_replica_stops_waiting_for_those_that_leave_the_topology() {
    let mut group = Group::of(3).await;
    group.client.put(1, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    order(&group, 0);
    group.start(0);
    until_it_says(&group, 0, "waiting for log-1, log-2").await;
    group.cluster.topology.nodes.truncate(1);
    group.cluster.publish_topology();
    group.verify().await;
}

#[tokio::test]
async fn an_order_that_is_over_an_hour_old_has_to_be_given_again() {
    let mut group = Group::of(1).await;
    group.client.put(1, 100).await;
    group.kill(0);
    order(&group, 0);
    group.inject(0, Fault::Clock { offset_ms: 61 * 60_000 });
    group.start(0);
    until_it_says(&group, 0, "over an hour old").await;
    assert!(!group.output(0).contains(HAS_ENDED));
    group.kill(0);
    order(&group, 0);
    group.inject(0, Fault::Clock { offset_ms: 55 * 60_000 });
    group.start(0);
    group.verify().await;
    assert!(group.output(0).contains(HAS_ENDED));
}
