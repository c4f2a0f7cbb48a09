//! The scrub meets decay, objects that cannot be read, and a second store.

use std::{
    fs,
    os::unix::{fs::symlink, net::UnixListener},
    path::Path,
};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;

use super::{
    bring_back, destroy, is_final,
    mending::{first_segments, until_status},
    objects, start_small, until_archived,
};
use crate::{
    archiving::{files_under, flip_a_bit},
    harness::{Devnet, eventually, pay},
};

/// Changes a bit so that no listing shows it.
fn decay(segment: &Path) {
    let (written, copy) = (fs::metadata(segment).unwrap().modified(), segment.with_extension("#1"));
    fs::copy(segment, &copy).unwrap();
    flip_a_bit(&copy);
    fs::File::open(&copy).unwrap().set_modified(written.unwrap()).unwrap();
    fs::rename(copy, segment).unwrap();
}

fn replace_with_link(segment: &Path, target: &Path) {
    symlink(target, segment.with_extension("#1")).unwrap();
    fs::rename(segment.with_extension("#1"), segment).unwrap();
}

/// The age of the ledger's oldest check, and the damage that it reports.
async fn scrubbed(net: &Devnet) -> Option<(u128, Option<String>)> {
    let status = net.client.node_status(net.node("ledger-1")).await?;
    let damage = status.details.get("archiveDamage").map(|it| it.to_string());
    Some((status.details.get("archiveCheckAgeMs")?.as_u64()?.into(), damage))
}

#[tokio::test]
async fn status_fails_for_any_decay_that_is_older_than_the_oldest_check() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let (_, segment) = first_segments(&net).await;
    until_status(&net, 0, "The oldest check of the ledger's").await;
    decay(&segment);
    let decayed = std::time::Instant::now();
    for _ in 0..2 {
        let report = async || {
            let since_ms = decayed.elapsed().as_millis();
            let (age_ms, damage) = scrubbed(&net).await?;
            // The group's clock may differ a little from this one.
            assert!(age_ms + 1_000 >= since_ms, "a check passed over a decayed segment");
            // By then two passes have met it.
            damage.filter(|_| since_ms > 16_000)
        };
        eventually("the report", report).await;
        until_status(&net, 1, "lost 1 of the ledger's segments").await;
        // A new leader knows nothing of the damage, so it must not claim a later check either.
        net.kill("ledger-1").await;
        net.restart("ledger-1");
    }
}

#[tokio::test]
async fn a_scrub_that_hangs_fails_status_past_the_limit_and_a_restart_does_not_reset_its_age() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s", "--check-within", "30s"]).await;
    let ((_, segment), pipe) = (first_segments(&net).await, net.home().join("pipe"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    replace_with_link(&segment, &pipe);
    until_status(&net, 1, "ledger-1 leads, and some archived segments have not been checked").await;
    net.kill("ledger-1").await;
    net.restart("ledger-1");
    let (age_ms, _) = eventually("its age", async || scrubbed(&net).await).await;
    assert!(age_ms > 25_000, "the new leader says {age_ms} ms");
}

#[tokio::test]
async fn a_segment_that_cannot_be_read_is_named_and_the_scrub_goes_on() {
    let net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    let ((_, segment), socket) = (first_segments(&net).await, net.home().join("socket"));
    let (whole, name) = (fs::read(&segment).unwrap(), segment.file_name().unwrap().display());
    // A folder knows the first failure for a file's own. The second could be the whole host's.
    let _socket = UnixListener::bind(&socket).unwrap();
    for (target, words) in [
        (&segment, format!("{name} in the archive cannot be read")),
        (&socket, format!("cannot be checked, such as {name}")),
    ] {
        replace_with_link(&segment, target);
        until_status(&net, 1, &words).await;
        let newest = objects(&net, "/ledger/0").swap_remove(0);
        let good = fs::read(&newest).unwrap();
        decay(&newest);
        let is_mended = async || (fs::read(&newest).unwrap() == good).then_some(());
        eventually("a later segment mended", is_mended).await;
    }
    fs::remove_file(&segment).unwrap();
    fs::write(&segment, whole).unwrap();
    until_status(&net, 0, "").await;
}

#[tokio::test]
async fn a_second_store_mends_a_dropped_segment_and_stands_in_for_it_in_a_restore() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let mut net = start_small(&["--logs", "1", "--retain", "30s", &flag]).await;
    let (_, segment) = first_segments(&net).await;
    let copy = segment.strip_prefix(net.home().join(".kestrel/archive")).unwrap();
    let (whole, copy) = (fs::read(&segment).unwrap(), second.path().join(copy));
    assert_eq!(fs::read(&copy).unwrap(), whole, "it was dropped with one copy");
    let until_mended = async |path| {
        eventually("the mending", async || fs::read(path).ok().filter(|it| *it == whole)).await
    };
    decay(&copy);
    until_mended(&copy).await;

    until_archived(&net).await;
    destroy(&mut net).await;
    decay(&segment);
    bring_back(&mut net, &[]).await;
    until_mended(&segment).await;
    until_status(&net, 0, "").await;
}

#[tokio::test]
async fn a_second_store_that_hangs_holds_up_no_upload() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let net = start_small(&["--logs", "1", "--retain", "30s", &flag]).await;
    let segment = eventually("a segment", async || objects(&net, "/log/0").pop()).await;
    let name = segment.strip_prefix(net.home().join(".kestrel/archive")).unwrap();
    let (copy, pipe) = (second.path().join(name), net.home().join("pipe"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    eventually("its copy", async || copy.exists().then_some(())).await;
    replace_with_link(&copy, &pipe);
    // Its drop hangs from the fifth segment on, and is reported only when that call times out.
    let uploads = async || {
        let count = objects(&net, "/log/0").len();
        let status = net.client.node_status(net.node("log-1")).await?;
        assert_eq!(status.details.get("archiveProblem"), None, "uploads waited at segment {count}");
        (count >= 7).then_some(())
    };
    eventually("later segments", uploads).await;
}

#[tokio::test]
async fn a_second_store_stands_in_for_pieces_and_snapshots_that_are_lost_with_the_disks() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let mut net = start_small(&["--logs", "1", &flag]).await;
    let snapshot =
        eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    until_archived(&net).await;
    let [log, ledger] = ["/log/tail/", "/ledger/entries/"].map(|part| objects(&net, part));
    let (cut, removed) = ([&snapshot, &log[0], &ledger[0]], [&log[1], &ledger[1]]);
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    for object in cut.iter().chain(&removed) {
        let name = object.strip_prefix(net.home().join(".kestrel/archive")).unwrap();
        eventually("a second copy", async || second.path().join(name).exists().then_some(())).await;
    }
    destroy(&mut net).await;
    cut.iter().for_each(|object| fs::write(object, "cut").unwrap());
    removed.iter().for_each(|object| fs::remove_file(object).unwrap());
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn the_manuals_way_to_remove_old_pieces_spares_a_chain_that_is_down() {
    let mut net = start_small(&["--logs", "1"]).await;
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    destroy(&mut net).await;
    let pieces = objects(&net, "/log/tail/");
    for piece in &pieces {
        fs::File::open(piece).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let (chain, _) = pieces[0].to_str().unwrap().split_once("/log/tail/").unwrap();
    let manual = include_str!("../../../../../docs/archive.md");
    let advice = manual.lines().find(|line| line.ends_with("-delete")).unwrap();
    let script = advice.replace("/mnt/kestrel/GENESIS_HASH", chain);
    let script = format!("kestrel() {{ '{}' \"$@\"; }}\n{script}", crate::harness::program());
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", &script]).current_dir(net.home()).output().await.unwrap();
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn a_restore_takes_the_newest_pieces_from_the_second_store_though_the_first_shows_no_gap() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let mut net = start_small(&["--logs", "1", &flag]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    until_archived(&net).await;
    let pieces =
        |net: &Devnet| ["/log/tail/", "/ledger/entries/"].map(|part| objects(net, part)).concat();
    let earlier = pieces(&net);
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    for piece in pieces(&net).iter().filter(|it| !earlier.contains(it)) {
        let name = piece.strip_prefix(net.home().join(".kestrel/archive")).unwrap();
        eventually("a second copy", async || second.path().join(name).exists().then_some(())).await;
    }
    destroy(&mut net).await;
    let later = pieces(&net).into_iter().filter(|it| !earlier.contains(it));
    later.for_each(|piece| fs::remove_file(piece).unwrap());
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await, "the payment is lost");
}

#[tokio::test]
async fn a_restore_has_what_came_while_only_the_second_store_was_there() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    // So short a window has the log seal a segment every few seconds.
    let mut net = start_small(&["--logs", "1", "--retain", "30s", &flag]).await;
    let copies = |part: &str| {
        let names = files_under(second.path()).into_iter().map(|it| it.display().to_string());
        names.filter(|it| it.contains(part) && !it.contains('#')).count()
    };
    let until_more = async |part, more| {
        let wanted = copies(part) + more;
        eventually(part, async || (copies(part) >= wanted).then_some(())).await;
    };
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    until_archived(&net).await;
    until_more("/ledger/entries/", 1).await;

    let [archive, away] = ["archive", "away"].map(|it| net.home().join(".kestrel").join(it));
    fs::rename(&archive, &away).unwrap();
    until_more("/log/0", 2).await;
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    // The ledger's last piece must show the commit, and the log's must reach as far.
    until_more("/ledger/entries/", 3).await;
    until_more("/log/tail/", 2).await;
    destroy(&mut net).await;
    fs::rename(away, archive).unwrap();
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await, "the payment is lost");
}

#[tokio::test]
async fn a_restore_has_a_ledger_that_was_forced_while_only_the_second_store_was_there() {
    let second = tempfile::tempdir().unwrap();
    let flag = format!("--second-archive={}", second.path().display());
    let mut net = start_small(&["--logs", "1", &flag]).await;
    let copies = |part: &str| {
        let names = files_under(second.path()).into_iter().map(|it| it.display().to_string());
        names.filter(|it| it.contains(part) && !it.contains('#')).count()
    };
    let until = async |part, wanted| {
        eventually(part, async || (copies(part) >= wanted).then_some(())).await;
    };
    until("/ledger/snapshots/", 1).await;
    until_archived(&net).await;

    let [archive, away] = ["archive", "away"].map(|it| net.home().join(".kestrel").join(it));
    net.kill("ledger-1").await;
    fs::rename(&archive, &away).unwrap();
    let (config, snapshots) =
        (net.node("ledger-1").config.to_str().unwrap(), copies("/snapshots/"));
    net.force(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
    net.restart_as_the_chain("ledger-1").await;
    let reopen = ["operator", "reopen", "--accept-lost-refusals", "--without-archive"];
    net.run(&reopen).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until("/snapshots/", snapshots + 1).await;
    until("/ledger/entries/", copies("/ledger/entries/") + 3).await;
    until("/log/tail/", copies("/log/tail/") + 2).await;
    destroy(&mut net).await;
    fs::rename(away, archive).unwrap();
    // Only the first store has epochs, so none says that the forced history is the chain.
    let snapshots = files_under(second.path())
        .into_iter()
        .filter(|it| it.parent().unwrap().ends_with("snapshots"));
    let newest = snapshots.max().unwrap().file_name().unwrap().display().to_string();
    let history = newest.split('_').next().unwrap();
    super::restore(&net, "ledger-1").await.failed_naming(&["--history", history]);
    bring_back(&mut net, &["--history", history]).await;
    assert!(is_final(&net, paid).await, "the payment is lost");
}
