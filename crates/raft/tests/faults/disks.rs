//! Disks that are empty, old, torn, damaged or full.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kestrel_faults::Fault;
use kestrel_raft::admin;

use crate::group::{Group, eventually};

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = entries
        .flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] })
        .collect();
    files.sort();
    files
}

pub fn files_named(group: &Group, member: usize, part: &str) -> Vec<PathBuf> {
    let mut files = files_under(&group.data(member));
    files.retain(|file| file.to_string_lossy().contains(part));
    files
}

pub fn change_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Writes until a member has dropped the start of its log.
pub async fn outrun_the_log(group: &Group, member: usize) {
    let first = files_named(group, member, ".wal").remove(0);
    group.client.put(300, 40_000).await;
    eventually("the log to be compacted", async || (!first.exists()).then_some(())).await;
}

pub async fn outrun_every_log(group: &Group) {
    let first = |member| files_named(group, member, ".wal").remove(0);
    let firsts: Vec<_> = group.running().into_iter().map(first).collect();
    outrun_the_log(group, group.running()[0]).await;
    let compacted = async || firsts.iter().all(|first| !first.exists()).then_some(());
    eventually("every log to be compacted", compacted).await;
}

#[tokio::test]
async fn an_emptied_leader_copies_the_tables_under_load_and_can_restart_from_them() {
    let mut group = Group::of(3).await;
    outrun_every_log(&group).await;
    let emptied = group.leader().await;
    group.kill(emptied);
    group.wipe(emptied);
    group.start(emptied);
    tokio::join!(group.client.put(2000, 1000), group.verify());
    assert!(group.output(emptied).contains("copied the tables"));
    group.kill(emptied);
    group.start(emptied);
    group.verify().await;
}

#[tokio::test]
async fn a_frozen_follower_does_not_stop_compaction_and_catches_up_when_it_wakes() {
    let group = Group::of(3).await;
    let (leader, followers) = group.roles().await;
    group.signal(followers[0], "STOP");
    // The second round comes after the leader has begun to offer it a copy.
    for _ in 0..2 {
        outrun_the_log(&group, leader).await;
    }
    group.signal(followers[0], "CONT");
    group.verify().await;
}

#[tokio::test]
async fn a_torn_last_write_is_dropped_and_fetched_again() {
    let mut group = Group::of(3).await;
    group.client.put(200, 1000).await;
    for zeros in [0, 4096] {
        let torn = group.leader().await;
        group.kill(torn);
        change_file(&files_named(&group, torn, ".wal").pop().unwrap(), |bytes| match zeros {
            0 => bytes.truncate(bytes.len() - 7),
            _ => bytes.resize(bytes.len() + zeros, 0),
        });
        group.start(torn);
        group.verify().await;
    }
}

#[tokio::test]
async fn a_hole_in_the_last_write_is_fetched_again_unless_it_was_synced_or_is_the_only_copy() {
    for (size, reboots) in [(3, true), (3, false), (1, true)] {
        let mut group = Group::of(size).await;
        // This takes a checkpoint, from which a start learns who the voters are.
        outrun_the_log(&group, 0).await;
        // A file that has only just begun would be too short for a hole.
        while files_named(&group, 0, ".wal").pop().unwrap().metadata().unwrap().len() < 10_000 {
            group.client.put(1, 10_000).await;
        }
        group.verify().await;
        group.kill(0);
        if reboots {
            admin::erase_mark(&group.data(0)).unwrap();
        }
        let files = files_named(&group, 0, ".wal");
        // The file is replaced, since the tables may have a link to it.
        let (last, copy) = (files.last().unwrap(), group.file("copy"));
        fs::copy(last, &copy).unwrap();
        change_file(&copy, |bytes| {
            let page = (bytes.len() - 5_000) / 4096 * 4096;
            bytes[page..][..4096].fill(0);
        });
        fs::rename(copy, last).unwrap();
        group.start(0);
        if (size, reboots) != (3, true) {
            assert!(group.stopped(0).await.contains("is damaged"));
        }
        group.verify().await;
    }
}

#[tokio::test]
async fn a_hole_that_the_tables_point_into_is_damage_even_after_a_reboot() {
    let said = start_on_damaged_loan(|bytes| bytes[16_384..][..4096].fill(0)).await;
    assert!(said.contains("is damaged") && !said.contains("fetching those entries"), "{said}");
}

#[tokio::test]
async fn zeros_that_the_tables_point_into_are_no_torn_write() {
    let said = start_on_damaged_loan(|bytes| bytes[16_384..].fill(0)).await;
    assert!(said.contains("is damaged") && !said.contains("replica status changed"), "{said}");
}

/// What a rebooted replica says until it stops, if the file that its tables borrowed last is damaged.
async fn start_on_damaged_loan(damage: fn(&mut Vec<u8>)) -> String {
    let mut group = Group::of(3).await;
    group.client.put(1, 40_000).await;
    let is_linked = async || files_named(&group, 0, "/links/").pop();
    let linked = eventually("the tables to borrow the entry", is_linked).await;
    // Each checkpoint is noted in this file once it is synced.
    let state = files_named(&group, 0, "wal/state").remove(0);
    for _ in 0..2 {
        let before = state.metadata().unwrap().len();
        let grows = async || (state.metadata().unwrap().len() > before).then_some(());
        eventually("a checkpoint", grows).await;
    }
    group.kill(0);
    admin::erase_mark(&group.data(0)).unwrap();
    change_file(&linked, damage);
    let said_before = group.output(0).len();
    group.start(0);
    let said = group.stopped(0).await.split_off(said_before);
    group.verify().await;
    said
}

#[tokio::test]
async fn an_empty_replica_joins_from_far_away() {
    let mut group = Group::of(3).await;
    group.kill(0);
    group.wipe(0);
    group.inject(0, Fault::SlowLink { delay_ms: 300, except: ["test".to_owned()].into() });
    group.start(0);
    group.verify().await;
}

/// The first place from `start` in a linked file that a segment points to. The file also has entries'
/// headers and commands that were sent twice, which only the scrub reads.
fn pointed_to(group: &Group, member: usize, linked: &[u8], start: usize) -> usize {
    let read = |kind| Vec::from_iter(files_named(group, member, kind).iter().flat_map(fs::read));
    let (links, segments, blobs) = (read("/links/"), read("/segments/"), read("/blobs/"));
    let is_only_copy_of_a_row = |at: &usize| {
        let count = |files: &[Vec<u8>]| {
            let windows = files.iter().flat_map(|file| file.windows(32));
            windows
                .filter(|window| window[0] == linked[*at] && **window == linked[*at..][..32])
                .count()
        };
        count(&links) == 1 && count(&segments) == 0 && count(&blobs) > 0
    };
    (start..linked.len() - 32).chain(0..start).step_by(50_000).find(is_only_copy_of_a_row).unwrap()
}

/// Flips a bit in the middle of the written part of a member's largest file of one kind.
async fn a_flipped_bit_stops_the_replica(mut group: Group, member: usize, kind: &str) {
    group.kill(member);
    let files = files_named(&group, member, kind).into_iter();
    change_file(&files.max_by_key(|file| file.metadata().unwrap().len()).unwrap(), |bytes| {
        let written = bytes.iter().rposition(|byte| *byte != 0).unwrap();
        let at = match kind {
            "/links/" => pointed_to(&group, member, bytes, written / 2),
            _ => written / 2,
        };
        bytes[at] ^= 4;
    });
    group.start(member);
    let read = async || match group.client.try_read(member).await {
        Ok(_) => panic!("a damaged replica answered"),
        Err(_) => group.output(member).contains("is damaged").then_some(()),
    };
    eventually("the damage to be found", read).await;
    group.stopped(member).await;
    group.verify().await;
    group.wipe(member);
    group.start(member);
    group.verify().await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_log_is_found() {
    let group = Group::of(3).await;
    group.client.put(100, 10_000).await;
    group.verify().await;
    a_flipped_bit_stops_the_replica(group, 0, ".wal").await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_tables_journal_is_found() {
    let group = Group::of(3).await;
    outrun_every_log(&group).await;
    group.verify().await;
    a_flipped_bit_stops_the_replica(group, 0, ".jnl").await;
}

async fn a_flipped_bit_in_a_copied_file_is_found(kind: &str) {
    let mut group = Group::of(3).await;
    // These are too small for blob files.
    group.client.put(300, 1_500).await;
    outrun_every_log(&group).await;
    // A copy of the tables goes straight into table files.
    let (_, followers) = group.roles().await;
    group.kill(followers[0]);
    group.wipe(followers[0]);
    group.start(followers[0]);
    group.verify().await;
    a_flipped_bit_stops_the_replica(group, followers[0], kind).await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_table_is_found() {
    a_flipped_bit_in_a_copied_file_is_found("/tables/").await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_blob_file_is_found() {
    a_flipped_bit_in_a_copied_file_is_found("/blobs/").await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_segment_is_found() {
    a_flipped_bit_in_a_copied_file_is_found("/segments/").await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_file_that_segments_point_into_is_found() {
    a_flipped_bit_in_a_copied_file_is_found("/links/").await;
}

/// A limit on file size stands in for a full disk, since it needs no root.
#[tokio::test]
async fn a_full_disk_stops_the_replica_by_name_and_loses_nothing() {
    let mut group = Group::of(3).await;
    group.kill(0);
    group.start_after(0, "trap '' XFSZ; ulimit -f 2000");
    group.verify().await;
    group.client.put(100, 40_000).await;
    let output = group.stopped(0).await;
    assert!(output.contains("is full"), "{output}");
    group.start(0);
    group.verify().await;
}

#[tokio::test]
async fn an_unknown_format_is_refused_by_name() {
    let mut group = Group::of(1).await;
    group.kill(0);
    change_file(&files_named(&group, 0, "manifest.json")[0], |json| {
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(json).unwrap();
        fields.remove("checksum");
        fields["table_format"] = 9.into();
        *json = kestrel_net::checked::encode(&fields).into();
    });
    group.start(0);
    assert!(group.stopped(0).await.contains("has table format 9"));
}

#[tokio::test]
async fn a_lost_header_stops_the_replica_and_leaves_its_tables() {
    let mut group = Group::of(1).await;
    group.client.put(10, 100).await;
    group.kill(0);
    let header = files_named(&group, 0, "manifest.json").remove(0);
    fs::rename(&header, group.file("kept")).unwrap();
    group.start(0);
    assert!(group.stopped(0).await.contains("manifest.json is damaged"));
    fs::rename(group.file("kept"), header).unwrap();
    group.start(0);
    group.verify().await;
}
