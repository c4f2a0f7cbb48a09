//! Copies of the tables, and whatever can interrupt one.

use std::time::Duration;

use kestrel_faults::{Fault, Syncs};

use crate::{
    disks::{change_file, files_named, outrun_every_log, outrun_the_log},
    group::{Group, eventually},
    member::arrived,
};

const STARTED: &str = "copying tables";
const FINISHED: &str = "copied the tables";

/// The value of `field` in the last line in which `member` said `what`.
fn reported(group: &Group, member: usize, what: &str, field: &str) -> String {
    let output = group.output(member);
    let line = output.lines().rfind(|line| line.contains(what)).unwrap();
    let value = line.split(' ').find_map(|word| word.strip_prefix(field)?.strip_prefix('='));
    value.unwrap().trim_matches('"').to_owned()
}

fn source(group: &Group, member: usize, what: &str) -> usize {
    reported(group, member, what, "source").trim_start_matches("log-").parse().unwrap()
}

/// A group of five in which a follower has lost its disk, and is not yet running again.
async fn with_an_emptied_follower() -> (Group, usize) {
    let mut group = Group::of(5).await;
    outrun_every_log(&group).await;
    let emptied = group.roles().await.1[0];
    group.kill(emptied);
    group.wipe(emptied);
    (group, emptied)
}

#[tokio::test]
async fn a_copy_goes_on_after_an_election_and_a_restart() {
    let (mut group, emptied) = with_an_emptied_follower().await;
    group.start_and_cut_off_midway(emptied).await;
    let leader = group.leader().await;
    group.kill(emptied);
    assert!(!group.output(emptied).contains(FINISHED));

    group.signal(leader, "STOP");
    eventually("an election", async || (group.leader().await != leader).then_some(())).await;
    group.signal(leader, "CONT");
    group.heal(emptied);
    group.start(emptied);
    group.verify().await;
    let [fetched, all] = ["fetched_bytes", "bytes"]
        .map(|field| reported(&group, emptied, FINISHED, field).parse::<u64>().unwrap());
    assert!(fetched < all, "it fetched again what it had");
    let tidy = async || arrived(&group.data(emptied)).is_empty().then_some(());
    eventually("the arrived files to be let go", tidy).await;
}

#[tokio::test]
async fn a_copy_outlives_its_source() {
    let (mut group, emptied) = with_an_emptied_follower().await;
    group.start_and_cut_off_midway(emptied).await;
    let first = source(&group, emptied, STARTED);
    group.signal(first, "STOP");
    group.heal(emptied);
    group.client.put(100, 100).await;
    eventually("it to answer", async || group.client.try_read(emptied).await.ok()).await;
    assert_ne!(source(&group, emptied, FINISHED), first);
    group.signal(first, "CONT");
    group.verify().await;
}

#[tokio::test]
async fn a_source_with_a_flipped_bit_stops_and_the_copy_comes_from_another() {
    let (mut group, emptied) = with_an_emptied_follower().await;
    group.start_and_cut_off_midway(emptied).await;
    group.kill(emptied);
    let damaged = source(&group, emptied, STARTED);
    let files = files_named(&group, damaged, "/keyspaces/").into_iter();
    change_file(&files.max_by_key(|file| file.metadata().unwrap().len()).unwrap(), |bytes| {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 4;
    });
    // So the damaged file has yet to arrive, and no other member is chosen, whoever leads.
    group.wipe(emptied);
    let others = group.running().into_iter().filter(|member| *member != damaged);
    let bars = Vec::from_iter(others.map(|member| group.bar_from_serving(member)));
    group.heal(emptied);
    group.start(emptied);
    assert!(group.stopped(damaged).await.contains("does not match its checksum"));
    bars.into_iter().for_each(|lift| lift());
    group.verify().await;
    assert_ne!(source(&group, emptied, FINISHED), damaged);
}

#[tokio::test]
async fn a_leader_that_keeps_running_refills_every_other_member() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let (_, followers) = group.roles().await;
    for &member in &followers {
        group.kill(member);
        group.wipe(member);
    }
    for &member in &followers {
        group.start(member);
    }
    group.verify().await;
}

#[tokio::test]
async fn a_distant_member_copies_the_tables() {
    let (mut group, emptied) = with_an_emptied_follower().await;
    group.inject(emptied, Fault::SlowLink { delay_ms: 200, except: Default::default() });
    group.start(emptied);
    eventually("the copy", async || group.output(emptied).contains(FINISHED).then_some(())).await;
    group.heal(emptied);
    group.verify().await;
}

#[tokio::test]
async fn a_member_behind_a_narrow_link_catches_up_from_the_log() {
    let mut group = Group::of(3).await;
    let (leader, followers) = group.roles().await;
    group.client.aim_at(leader);
    group.kill(followers[0]);
    // These take the link 14 s. They all travel at once, so none arrives much sooner.
    group.client.put(7, 500_000).await;
    group.inject(followers[0], Fault::CappedLink { kbit_s: 2_000.try_into().unwrap() });
    group.start(followers[0]);
    group.verify().await;
}

#[tokio::test]
async fn a_member_copies_from_sources_with_slow_disks() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let emptied = group.roles().await.1[0];
    group.kill(emptied);
    group.wipe(emptied);
    for member in group.running() {
        group.inject(member, Fault::SlowSync { delay_ms: 250, only: Default::default() });
    }
    group.start(emptied);
    // A source that has taken writes has to write its files again for each attempt.
    let copied = async || {
        group.client.put(1, 100).await;
        group.output(emptied).contains(FINISHED).then_some(())
    };
    eventually("the copy", copied).await;
    group.running().into_iter().filter(|it| *it != emptied).for_each(|it| group.heal(it));
    group.verify().await;
}

#[tokio::test]
async fn a_source_that_waits_for_its_disk_still_notices_a_cut() {
    let (mut group, emptied) = with_an_emptied_follower().await;
    let sources = group.running();
    // A table is locked while `vN`, the list of its files, is synced.
    for &member in &sources {
        group.inject(member, Fault::StuckSync { only: Syncs::of("keyspaces/1/v") });
    }
    group.start(emptied);
    let timed_out = async || {
        let output = group.output(emptied);
        let waits = output.lines().filter(|line| line.contains("has to wait"));
        let mut errors = waits.filter(|line| line.contains("outcome unknown"));
        errors.find_map(|line| line.split_once(": log-")?.1[..1].parse::<usize>().ok())
    };
    let stuck = eventually("a source to be too slow", timed_out).await;
    let others = sources.iter().copied().filter(|member| *member != stuck);
    others.clone().for_each(|member| group.signal(member, "STOP"));
    let noticed = async || group.client.look(stuck).await.filter(|seen| !seen.in_touch);
    eventually("it to notice that it is alone", noticed).await;
    others.for_each(|member| group.signal(member, "CONT"));
    sources.into_iter().for_each(|member| group.heal(member));
    group.verify().await;
}

#[tokio::test]
async fn logs_are_kept_for_as_long_as_a_slow_disk_takes_to_open_its_copy() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let emptied = group.roles().await.1[0];
    group.kill(emptied);
    group.wipe(emptied);
    group.inject(emptied, Fault::StuckSync { only: Syncs::of(".partial") });
    group.start(emptied);
    eventually("a copy", async || group.output(emptied).contains(STARTED).then_some(())).await;
    group.inject(emptied, Fault::StuckSync { only: Syncs::of("/tables-") });
    // This is longer than the members heed one request to keep their logs.
    check_that_logs_are_kept(&group, emptied, Duration::from_secs(35)).await;
}

#[tokio::test]
async fn logs_are_kept_while_a_slow_disk_makes_the_tables_for_its_copy() {
    let (group, late) = with_a_follower_stuck_at_its_new_tables().await;
    check_that_logs_are_kept(&group, late, Duration::from_secs(8)).await;
}

#[tokio::test]
async fn logs_are_not_kept_for_ever_for_a_disk_that_is_stuck() {
    let (group, late) = with_a_follower_stuck_at_its_new_tables().await;
    // It asks for a minute, and is heeded for half a minute more.
    tokio::join!(tokio::time::sleep(Duration::from_secs(60)), group.client.put(600, 40_000));
    for other in group.running().into_iter().filter(|other| *other != late) {
        let is_trimmed = async || {
            let bytes = group.counter(other, "kestrel_raft_log_bytes").await;
            (1..500 * 40_000).contains(&bytes).then_some(())
        };
        eventually("a log to be trimmed", is_trimmed).await;
    }
    group.heal(late);
    group.verify().await;
}

async fn with_a_follower_stuck_at_its_new_tables() -> (Group, usize) {
    let group = Group::of(3).await;
    let (leader, followers) = group.roles().await;
    let late = followers[0];
    group.cut_off(late);
    outrun_the_log(&group, leader).await;
    // It replaces the cut.
    group.inject(late, Fault::StuckSync { only: Syncs::of("/tables-") });
    let has_begun = async || {
        let names = group.data(late).join("raft").read_dir().unwrap().flatten();
        names.filter(|it| it.file_name().to_string_lossy().starts_with("tables-")).nth(1)
    };
    eventually("new tables", has_begun).await;
    (group, late)
}

/// Writes far more than a log usually keeps, while `member` waits for its disk.
async fn check_that_logs_are_kept(group: &Group, member: usize, wait: Duration) {
    tokio::join!(tokio::time::sleep(wait), group.client.put(300, 40_000));
    assert!(!group.output(member).contains(FINISHED));
    for other in group.running().into_iter().filter(|other| *other != member) {
        // The first request to keep it may have come late. No log that is compacted grows so at this pace.
        let is_kept = async || {
            group.client.put(1, 40_000).await;
            (group.counter(other, "kestrel_raft_log_bytes").await >= 300 * 40_000).then_some(())
        };
        eventually("a log that is kept", is_kept).await;
    }
    group.heal(member);
    group.verify().await;
}
