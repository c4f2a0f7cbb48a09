//! An order for a forced recovery that is used too late.

use std::time::Duration;

use kestrel_faults::{Fault, Syncs};
use kestrel_net::unix_ms;
use kestrel_raft::admin;

use crate::{
    group::{Group, eventually},
    member::Numbering,
};

#[tokio::test]
async fn an_order_to_force_a_recovery_lapses_once_the_group_has_gone_on_without_it() {
    let mut group = Group::of(3).await;
    group.client.put(10, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    (1..3).for_each(|member| group.start(member));
    for _ in 0..7 {
        group.client.put(10, 100).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    group.start(0);
    group.verify().await;
    assert!(group.output(0).contains("has lapsed"));
}

#[tokio::test]
async fn a_write_between_an_order_to_force_and_the_forced_start_is_kept() {
    let mut group = Group::of(3).await;
    group.client.put(1, 100).await;
    group.verify().await;
    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.client.put(1, 100).await;
    (1..3).for_each(|member| group.kill(member));
    (0..3).for_each(|member| group.start(member));
    group.verify().await;
}

#[tokio::test]
async fn a_forced_replica_waits_for_the_one_that_has_a_later_write() {
    let mut group = Group::of(3).await;
    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.client.put(1, 100).await;
    (1..3).for_each(|member| group.kill(member));
    group.wipe(1);
    (0..2).for_each(|member| group.start(member));
    let waits = async || group.output(0).contains("waiting for log-2 to run").then_some(());
    eventually("the forced replica to wait", waits).await;
    group.start(2);
    group.verify().await;
}

#[tokio::test]
async fn of_two_orders_the_later_prevails_although_the_earlier_is_already_waiting() {
    let mut group = Group::of(3).await;
    group.kill(0);
    group.client.put(1, 100).await;
    group.verify().await;
    (1..3).for_each(|member| group.kill(member));
    group.wipe(2);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    [0, 2].into_iter().for_each(|member| group.start(member));
    let waits = async || group.output(0).contains("waiting for log-1 to run").then_some(());
    eventually("the first to wait", waits).await;
    admin::force_recovery::<Numbering>(&group.data(1)).unwrap();
    group.start(1);
    group.verify().await;
    assert!(group.output(0).contains("has lapsed"));
}

#[tokio::test]
async fn no_step_of_a_wall_clock_lets_the_earlier_of_two_orders_prevail() {
    let mut group = Group::of(3).await;
    // The last makes the later order lapse before the earlier one can see it.
    for offset_ms in [60_000, -60_000, 3_600_000] {
        group.kill(0);
        group.client.put(1, 100).await;
        group.verify().await;
        (1..3).for_each(|member| group.kill(member));
        for member in 0..2 {
            tokio::time::sleep(Duration::from_millis(300)).await;
            admin::force_recovery::<Numbering>(&group.data(member)).unwrap();
        }
        group.inject(1, Fault::Clock { offset_ms });
        [1, 0, 2].into_iter().for_each(|member| group.start(member));
        group.verify().await;
    }
}

#[tokio::test]
async fn no_wall_clock_makes_a_write_seem_older_than_an_order_on_a_disk_that_has_lost_the_time() {
    let mut group = Group::of(3).await;
    for offset_ms in [-60_000, 60_000] {
        group.kill(0);
        admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
        group.client.put(1, 100).await;
        group.verify().await;
        (1..3).for_each(|member| group.kill(member));
        group.wipe(2);
        std::fs::write(group.data(1).join("raft/clock"), "damaged").unwrap();
        group.inject(1, Fault::Clock { offset_ms });
        let said_before = group.output(0).len();
        (0..3).for_each(|member| group.start(member));
        let ends = async || group.output(0)[said_before..].find("replica status changed");
        eventually("the order to be judged", ends).await;
        group.heal(1);
        group.verify().await;
    }
}

#[tokio::test]
async fn a_step_of_the_groups_time_does_not_make_a_write_seem_older_than_an_order() {
    let mut group = Group::of(3).await;
    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.client.put(1, 100).await;
    (1..3).for_each(|member| group.kill(member));
    for member in 1..3 {
        std::fs::remove_file(group.data(member).join("raft/clock")).unwrap();
        group.inject(member, Fault::Clock { offset_ms: 600_000 });
        group.start(member);
    }
    let confirm = async || {
        let answers = admin::confirm_time_by(&group.client.net, || unix_ms() + 600_000).await;
        answers.into_iter().find_map(|(_, answer)| answer.ok())
    };
    eventually("the step to be confirmed", confirm).await;
    group.verify().await;
    group.start(0);
    group.verify().await;
}

#[tokio::test]
async fn a_write_from_before_a_reboot_is_no_older_than_the_boot_however_fast_the_wall_clock_is() {
    let mut group = Group::of(3).await;
    group.kill(0);
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.client.put(1, 100).await;
    for member in 1..3 {
        group.cut_power(member);
        group.inject(member, Fault::Clock { offset_ms: 600_000 });
    }
    (0..3).for_each(|member| group.start(member));
    group.verify().await;
}

/// A replica stops at a sync that fails, and leaves its files as a kill at that moment would.
#[tokio::test]
async fn a_later_order_prevails_over_a_forced_start_that_was_killed_half_way() {
    let mut group = Group::of(3).await;
    for after in 0.. {
        group.kill(0);
        group.client.put(1, 100).await;
        group.verify().await;
        (1..3).for_each(|member| group.kill(member));
        tokio::time::sleep(Duration::from_millis(300)).await;
        admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
        let said_before = group.output(0).len();
        let says = |group: &Group, words| group.output(0)[said_before..].contains(words);
        group.start(0);
        let waits = async || says(&group, "waiting for log-1, log-2").then_some(());
        eventually("the first to wait", waits).await;
        group.inject(0, Fault::FailSync { only: Syncs { path: String::new(), after } });
        (1..3).for_each(|member| group.start(member));
        eventually("its start to fail", async || group.has_stopped(0).then_some(())).await;
        (0..3).for_each(|member| group.kill(member));
        assert!(!says(&group, "has lapsed"));
        let had_ended = says(&group, "bootstrapped the group anew");

        group.heal(0);
        // A forced start counts as a write, and an order within milliseconds of a write may lapse.
        tokio::time::sleep(Duration::from_millis(300)).await;
        admin::force_recovery::<Numbering>(&group.data(1)).unwrap();
        [1, 0, 2].into_iter().for_each(|member| group.start(member));
        group.verify().await;
        if had_ended {
            return assert!(after > 2, "a forced start has several syncs");
        }
    }
}

#[tokio::test]
async fn a_disk_that_was_given_up_and_then_given_an_order_is_kept_although_that_lapses() {
    let mut group = Group::of(3).await;
    group.kill(0);
    group.client.put(1, 100).await;
    group.verify().await;
    (1..3).for_each(|member| group.kill(member));
    tokio::time::sleep(Duration::from_millis(300)).await;
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.inject(1, Fault::StuckSync { only: Syncs::of(".partial") });
    (0..3).for_each(|member| group.start(member));
    let ends = async || group.output(0).contains("bootstrapped the group anew").then_some(());
    eventually("the forced start to end", ends).await;
    group.leader().await;
    group.kill(1);
    group.heal(1);
    admin::force_recovery::<Numbering>(&group.data(1)).unwrap();
    group.client.put(1, 100).await;
    group.start(1);
    let said = group.stopped(1).await;
    assert!(said.contains("has lapsed") && said.contains("history_lost"), "{said}");
}

#[tokio::test]
async fn a_forced_replica_stops_waiting_for_those_that_leave_the_topology() {
    let mut group = Group::of(3).await;
    group.client.put(1, 100).await;
    group.verify().await;
    (0..3).for_each(|member| group.kill(member));
    admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
    group.start(0);
    let waits = async || group.output(0).contains("waiting for log-1, log-2").then_some(());
    eventually("it to wait", waits).await;
    group.cluster.topology.nodes.truncate(1);
    group.cluster.publish_topology();
    group.verify().await;
}

#[tokio::test]
async fn an_order_lapses_after_ten_minutes_and_not_before() {
    let mut group = Group::of(1).await;
    for (minutes, lapses) in [(5, false), (11, true)] {
        group.kill(0);
        admin::force_recovery::<Numbering>(&group.data(0)).unwrap();
        group.inject(0, Fault::Clock { offset_ms: minutes * 60_000 });
        let said_before = group.output(0).len();
        group.start(0);
        group.verify().await;
        let said = &group.output(0)[said_before..];
        assert_eq!(said.contains("over ten minutes old"), lapses, "{said}");
        assert_eq!(said.contains("bootstrapped the group anew"), !lapses, "{said}");
    }
}
