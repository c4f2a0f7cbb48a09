//! Replicas that still have a history which a forced recovery has undone.

use std::time::Duration;

use kestrel_faults::{Fault, Syncs};
use kestrel_net::unix_ms;
use kestrel_protocol::Role;
use kestrel_raft::{
    Identity,
    admin::{self, GroupSurvey},
};
use tokio::time::{Instant, sleep};

use crate::{
    group::{ATTEMPT, Group, copy_folder, eventually, name},
    member::Numbering,
};

/// Longer than any election takes.
const NO_ELECTION_WITHIN: Duration = Duration::from_secs(12);

/// Undoes entries that a paused member has applied, and has the leader that it knows lead again.
/// That member can call the others, but they have a wrong address for it, so it never hears of this.
async fn recover_without_a_paused_member() -> (Group, usize) {
    let mut group = Group::of(3).await;
    let (_, followers) = group.roles().await;
    let behind = followers[0];
    group.kill(behind);
    for _ in 0..1_000 {
        group.client.put(1, 100).await;
    }
    group.verify().await;
    let (leader, followers) = group.roles().await;
    let paused = followers[0];
    group.signal(paused, "STOP");
    group.kill(leader);
    group.wipe(leader);
    group.client.acknowledged.lock().clear();
    let operator = group.client.net.clone();
    group.start_without_a_way_to(leader, paused);
    group.start_without_a_way_to(behind, paused);
    let survey = async || Some(GroupSurvey::take(&operator, Role::Log).await);
    let survey = eventually("a majority", async || survey().await.filter(GroupSurvey::can_go_on));
    survey.await.go_on(&operator, unix_ms() / 1000).await.unwrap();
    group.client.aim_at(leader);
    group.client.put(1, 100).await;
    // Of two members that are left, one that has just been silent gives way only now and then.
    while !group.client.look(leader).await.is_some_and(|seen| seen.leading) {
        group.kill(behind);
        sleep(Duration::from_millis(rand::random_range(600..1_200))).await;
        group.start(behind);
        eventually("it to rejoin", async || group.client.try_read(behind).await.ok()).await;
    }
    group.client.put(1, 100).await;
    (group, paused)
}

/// Wakes a member once a call waits for it.
async fn wake(group: &Group, member: usize) {
    sleep(Duration::from_millis(200)).await;
    group.signal(member, "CONT");
}

#[tokio::test]
async fn a_member_that_slept_through_a_recovery_reads_nothing_from_the_undone_history() {
    let (group, paused) = recover_without_a_paused_member().await;
    // The answer to a pre-vote would make it forget its leader, and so fail the read for another reason.
    let calls = ["/raft/Vote"].map(String::from).into();
    let fault = Fault::DropReplies { calls, share: 1.0 };
    (0..3).filter(|it| *it != paused).for_each(|member| group.inject(member, fault.clone()));
    let (read, ()) = tokio::join!(group.client.try_read(paused), wake(&group, paused));
    assert!(read.is_err() && group.client.try_read(paused).await.is_err());
}

#[tokio::test]
async fn no_command_that_was_made_in_an_undone_history_is_applied() {
    let (mut group, paused) = recover_without_a_paused_member().await;
    let (put, ()) = tokio::join!(group.client.try_put(paused, ATTEMPT), wake(&group, paused));
    assert!(put.is_err(), "the leader took a command from the undone history");
    group.kill(paused);
    let leader = group.leader().await;
    let ids = eventually("a read", async || group.client.try_read(leader).await.ok()).await;
    assert_eq!(ids.len(), 2);
}

#[tokio::test]
async fn the_history_that_was_given_up_elects_nobody_while_the_forced_member_is_away() {
    let mut group = Group::of(3).await;
    group.client.put(10, 100).await;
    group.verify().await;
    let (forced, others) = group.roles().await;
    let aside = |group: &Group, member: usize| group.file(&format!("aside-{member}"));
    // The others' folders are put back after the forced start, and before its election.
    for &member in &others {
        group.kill(member);
        std::fs::rename(group.data(member), aside(&group, member)).unwrap();
        group
            .inject(member, Fault::DropReplies { calls: ["/raft/Vote".into()].into(), share: 1.0 });
    }
    group.kill(forced);
    admin::force_recovery::<Numbering>(&group.data(forced)).unwrap();
    (0..3).for_each(|member| group.start(member));
    eventually("the forced start", async || group.output(forced).find("the group anew")).await;
    let said_before = Vec::from_iter(others.iter().map(|it| (*it, group.output(*it).len())));
    for &member in &others {
        group.kill(member);
        group.wipe(member);
        std::fs::rename(aside(&group, member), group.data(member)).unwrap();
        group.heal(member);
        group.inject(member, Fault::StuckSync { only: Syncs::of(".partial") });
    }
    group.inject(others[0], Fault::cut([name(others[1])]));
    others.iter().for_each(|member| group.start(*member));
    for (member, from) in said_before {
        eventually("a copy", async || group.output(member)[from..].find("copying tables")).await;
    }
    (0..3).for_each(|member| group.kill(member));
    for member in others {
        group.heal(member);
        group.start(member);
    }
    let end = Instant::now() + NO_ELECTION_WITHIN;
    while Instant::now() < end {
        let put = group.client.try_put(1, ATTEMPT).await;
        assert!(put.is_err(), "the history that was given up has elected a leader");
        sleep(Duration::from_millis(100)).await;
    }
    group.start(forced);
    group.client.put(10, 100).await;
    group.verify().await;
}

#[tokio::test]
async fn a_disk_of_a_restore_that_was_undone_stops_no_other_member() {
    let mut group = Group::lay_out(3);
    let first = Identity::random();
    for generation in [1, 0] {
        (0..3).for_each(|member| group.start(member));
        group.bootstrap(0, Identity { generation, ..first }, None).await;
        group.verify().await;
        (0..3).for_each(|member| group.kill(member));
        if generation == 1 {
            copy_folder(&group.data(2), &group.file("undone"));
            (0..3).for_each(|member| group.wipe(member));
        }
    }
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    (1..3).for_each(|member| group.wipe(member));
    (0..3).for_each(|member| group.start(member));
    group.client.put(10, 100).await;
    group.verify().await;

    group.kill(2);
    group.wipe(2);
    copy_folder(&group.file("undone"), &group.data(2));
    group.start(2);
    eventually("it to start", async || group.client.look(2).await).await;
    sleep(Duration::from_secs(2)).await;
    assert!((0..2).all(|member| !group.output(member).contains("superseded")));
    group.kill(2);
    group.verify().await;
}
