//! Power cuts that drop all that was not synced, and syncs that fail.

use std::{
    fs::{self, File},
    io::Write,
};

use kestrel_faults::{Fault, Injector, Syncs};

use crate::{
    disks::{files_named, outrun_every_log, outrun_the_log},
    group::{Group, eventually},
    member::control,
};

async fn cut_all_power_and_verify(group: &mut Group) {
    let members = group.running();
    members.iter().for_each(|member| group.cut_power(*member));
    members.iter().for_each(|member| group.start(*member));
    group.verify().await;
}

#[tokio::test]
async fn a_power_cut_of_every_member_under_load_loses_nothing() {
    let mut group = Group::of(5).await;
    let client = group.client.clone();
    let cuts = async {
        for _ in 0..2 {
            client.put(100, 100).await;
            cut_all_power_and_verify(&mut group).await;
        }
    };
    tokio::join!(client.put(2_000, 100), cuts);
    group.verify().await;
}

/// With no other member to fetch them from, whatever one member loses shows.
#[tokio::test]
async fn a_lone_member_keeps_all_that_it_acknowledged_in_its_log_and_then_in_its_tables() {
    let mut group = Group::of(1).await;
    group.client.put(10, 100).await;
    cut_all_power_and_verify(&mut group).await;
    outrun_the_log(&group, 0).await;
    cut_all_power_and_verify(&mut group).await;
    // A start replaces files, and what is then added to them must last too.
    group.client.put(10, 100).await;
    cut_all_power_and_verify(&mut group).await;
}

#[tokio::test]
async fn copied_tables_outlast_a_power_cut() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let emptied = group.roles().await.1[0];
    group.kill(emptied);
    group.wipe(emptied);
    group.start(emptied);
    group.verify().await;
    let copies = |group: &Group| group.output(emptied).matches("copied the tables").count();
    let before = copies(&group);
    cut_all_power_and_verify(&mut group).await;
    assert!(before > 0 && copies(&group) == before, "it had to copy the tables again");
}

/// Fails a member's syncs of these files until it has stopped, and starts it again.
async fn fail_syncs(group: &mut Group, member: usize, files: &str, cuts_power: bool) {
    group.inject(member, Fault::FailSync { only: Syncs::of(files) });
    group.stopped(member).await;
    group.heal(member);
    if cuts_power {
        group.cut_power(member);
    }
    group.start(member);
    group.verify().await;
}

#[tokio::test]
async fn a_lone_member_resumes_after_failed_syncs_and_power_cuts_in_either_order() {
    let mut group = Group::of(1).await;
    let client = group.client.clone();
    let kinds = |cuts_power| [".wal", ".jnl", "/segments"].map(|files| (files, cuts_power));
    for (files, cuts_power) in [false, true].into_iter().flat_map(kinds) {
        tokio::join!(client.put(300, 3_000), fail_syncs(&mut group, 0, files, cuts_power));
        group.client.put(10, 100).await;
        cut_all_power_and_verify(&mut group).await;
    }
}

#[tokio::test]
async fn a_member_stops_when_the_sync_of_its_vote_or_of_a_new_link_fails() {
    let mut group = Group::of(1).await;
    let client = group.client.clone();
    tokio::join!(client.put(300, 40_000), fail_syncs(&mut group, 0, "/links", true));
    group.kill(0);
    group.inject(0, Fault::FailSync { only: Syncs::of("wal/state") });
    group.start(0);
    assert!(group.stopped(0).await.contains("Input/output error"));
    group.heal(0);
    group.start(0);
    cut_all_power_and_verify(&mut group).await;
}

/// A process can die between a failed sync and hearing of it.
#[tokio::test]
async fn a_start_does_not_trust_what_an_earlier_process_failed_to_sync() {
    let mut group = Group::of(1).await;
    group.client.put(10, 100).await;
    group.kill(0);
    // This process writes the second half of the log again, with a sync that fails.
    let last = files_named(&group, 0, ".wal").pop().unwrap();
    let whole = fs::read(&last).unwrap();
    let injector = Injector::default();
    let record = control(&group.file(""), "log-0").0.join("record");
    let caught = injector.catch_syncs(&group.data(0), &record).unwrap();
    let mut file = File::options().append(true).open(&last).unwrap();
    file.set_len(whole.len() as u64 / 2).and_then(|()| file.sync_data()).unwrap();
    let failing = injector.inject(Fault::FailSync { only: Syncs::default() });
    file.write_all(&whole[whole.len() / 2..]).unwrap();
    assert!(file.sync_data().is_err());
    drop((failing, caught));

    group.start(0);
    group.client.put(10, 100).await;
    cut_all_power_and_verify(&mut group).await;
}

#[tokio::test]
async fn a_failed_sync_of_an_arriving_file_only_delays_the_copy() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let emptied = group.roles().await.1[0];
    group.kill(emptied);
    group.wipe(emptied);
    group.inject(emptied, Fault::FailSync { only: Syncs::of(".partial") });
    group.start(emptied);
    let has_failed = async || group.output(emptied).contains("Input/output error").then_some(());
    eventually("an attempt to fail", has_failed).await;
    group.heal(emptied);
    group.verify().await;
    cut_all_power_and_verify(&mut group).await;
}

/// Until they have rejoined, an election and a commit each need all five.
#[tokio::test]
async fn one_slow_disk_only_delays_the_group_after_a_power_cut() {
    let mut group = Group::of(5).await;
    group.client.put(10, 100).await;
    (0..5).for_each(|member| group.cut_power(member));
    group.inject(0, Fault::SlowSync { delay_ms: 1_500, only: Syncs::of("/wal/") });
    (0..5).for_each(|member| group.start(member));
    group.client.put(10, 100).await;
    group.heal(0);
    group.verify().await;
}
