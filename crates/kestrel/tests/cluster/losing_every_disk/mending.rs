//! While the chain runs, its leaders mend what the archive loses, and `status` fails until they have.

use std::{
    fs,
    path::{Path, PathBuf},
};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_node::config::Config;

use super::{bring_back, destroy, is_final, objects, restore, start_small, until_archived};
use crate::{
    archiving::until_logged,
    archiving::{files_under, flip_a_bit},
    harness::{Devnet, eventually, pay},
};

/// It prints what it saw now and then, which a failed test shows.
pub(super) async fn until_status(net: &Devnet, code: i32, words: &str) {
    let mut looks = 0;
    eventually(&format!("a status of {code} that says {words:?}"), async || {
        let ran = net.run(&["status"]).await;
        looks += 1;
        if looks % 200 == 0 {
            eprintln!("{}{}", ran.stdout, ran.stderr);
        }
        (ran.code == Some(code) && ran.stdout.contains(words)).then_some(())
    })
    .await;
}

/// The first position of the segment that this file of a replica's folder holds, if it holds one.
fn segment_number(file: &Path) -> Option<u64> {
    let name = file.file_name().filter(|_| file.parent().unwrap().ends_with("segments"))?;
    name.to_str()?.parse().ok()
}

#[tokio::test]
async fn lost_pieces_and_a_damaged_snapshot_are_replaced() {
    let mut net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    fs::remove_file(objects(&net, "/log/tail/").pop().unwrap()).unwrap();
    let snapshots = || objects(&net, "/ledger/snapshots/");
    // The newest piece may not have been read back yet, and would then just be stored again.
    for (part, newer) in [("/ledger/entries/", 1), ("/ledger/snapshots/", 0)] {
        let count = snapshots().len();
        flip_a_bit(&objects(&net, part)[newer]);
        eventually("a new snapshot", async || (snapshots().len() > count).then_some(())).await;
    }
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    until_status(&net, 0, "").await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

/// Returns the log's first segment, and the ledger's once only the archive has that.
pub(super) async fn first_segments(net: &Devnet) -> (PathBuf, PathBuf) {
    let first = |role| objects(net, &format!("/{role}/{:020}-", 0)).pop();
    let both = eventually("a segment of each group", async || first("log").zip(first("ledger")));
    let both = both.await;
    let is_first = |file: &PathBuf| segment_number(file) == Some(0);
    let is_dropped =
        async || (!files_under(&net.node("ledger-1").data_dir).iter().any(is_first)).then_some(());
    eventually("the first segment go", is_dropped).await;
    both
}

#[tokio::test]
async fn a_segment_that_is_written_over_is_found_by_the_next_listing_and_fails_status() {
    let net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let (_, segment) = first_segments(&net).await;
    until_status(&net, 0, "").await;
    flip_a_bit(&segment);
    // A pass over so few segments finds it as well, but over many that would take hours.
    until_logged(&net, &["ledger-1"], "a listing has led to a damaged segment").await;
    until_status(&net, 1, "lost 1 of the ledger's segments").await;
}

#[tokio::test]
async fn a_segment_that_only_the_archive_has_fails_status_and_a_restore_while_it_is_damaged() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    // The ledger drops its first segment after its only snapshot, so the entries do so again.
    let (log, ledger) = first_segments(&net).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    for (name, segment) in [("log-1", &log), ("ledger-1", &ledger)] {
        flip_a_bit(segment);
        restore(&net, name).await.failed_naming(&["is damaged", "--accept-loss"]);
        flip_a_bit(segment);
    }
    bring_back(&mut net, &[]).await;
    until_status(&net, 0, "").await;

    [&log, &ledger].into_iter().for_each(|segment| flip_a_bit(segment));
    until_status(&net, 1, "lost 1 of the log's segments").await;
    until_status(&net, 1, "lost 1 of the ledger's segments").await;
    [&log, &ledger].into_iter().for_each(|segment| flip_a_bit(segment));
    until_status(&net, 0, "").await;
}

#[tokio::test]
async fn status_fails_while_the_archive_is_away_or_a_leader_has_none() {
    let mut net = start_small(&["--logs", "1"]).await;
    let [archive, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    fs::rename(&archive, &away).unwrap();
    until_status(&net, 1, "the log cannot be restored from the archive").await;
    fs::rename(&away, &archive).unwrap();
    until_status(&net, 0, "").await;

    let path = net.node("log-1").config.clone();
    let config = Config { archive: None, ..Config::read(&path).unwrap() };
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    net.kill("log-1").await;
    net.restart("log-1");
    until_status(&net, 1, "log-1 leads and archives nothing").await;
    eventually("the chain move", async || (net.status().await["stalled"] == false).then_some(()))
        .await;
    assert_eq!(net.status().await["unrestorable"], true);
}

#[tokio::test]
async fn status_fails_until_the_last_of_several_missing_segments_is_mended() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let three = async || Some(objects(&net, "/log/0")).filter(|found| found.len() >= 3);
    let mut segments = eventually("three segments", three).await;
    // With this window no segment is dropped, and so none is mended for that reason.
    net.stop().await;
    net.resume(&["--retain", "1d"]).await;
    until_status(&net, 0, "").await;
    let kept = files_under(&net.node("log-1").data_dir);
    segments.retain(|segment| {
        let first = segment.file_name().unwrap().to_str().unwrap().split('-').next().unwrap();
        kept.iter().any(|file| segment_number(file) == first.parse().ok())
    });
    segments.iter().for_each(|segment| fs::remove_file(segment).unwrap());

    let has_begun = async || segments.iter().any(|segment| segment.exists()).then_some(());
    eventually("a mended segment", has_begun).await;
    until_status(&net, 0, "").await;
    assert!(segments.iter().all(|segment| segment.exists()), "status passed too soon");
}
