//! `kestrel archive move`, and what `status` says when nodes are moved by hand.

use std::{fs, path::Path};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_archive::Location;
use kestrel_node::config::Config;
use kestrel_protocol::Role;
use nix::sys::signal::Signal;

use super::{
    bring_back, destroy, is_final,
    mending::{first_segments, until_status},
    objects, restore_with, start_small,
};
use crate::{
    archiving::files_under,
    harness::{Devnet, eventually, pay},
};

fn point_at(net: &Devnet, name: &str, folder: &Path) {
    let path = &net.node(name).config;
    let mut config = Config::read(path).unwrap();
    config.archive.as_mut().unwrap().url = Location::Folder(folder.into());
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
}

/// The archive begins elsewhere, and moves to where the other tests' helpers look for it.
#[tokio::test]
async fn a_move_misses_no_node_and_a_restore_refuses_the_place_that_was_left() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s", "--archive", "old"]).await;
    let [old, new] = ["old", ".kestrel/archive"].map(|path| net.home().join(path));
    let before = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    let command = ["archive", "move", ".kestrel/archive"];
    net.run(&command).await.failed_naming(&["cannot write to"]);
    fs::create_dir(&new).unwrap();
    net.kill("rpc-1").await;
    assert!(net.run(&command).await.succeeded().contains("when they start: rpc-1"));
    net.run(&command).await.succeeded();

    // The node was down, and its host has not been given the new config either.
    let left = files_under(&old);
    point_at(&net, "rpc-1", &old);
    net.restart("rpc-1");
    net.until_ready("rpc-1").await;
    let blocks = |all: &[std::path::PathBuf]| {
        all.iter().filter(|it| it.to_string_lossy().contains("/history/blocks/")).count()
    };
    let has_more = async || (blocks(&files_under(&new)) > blocks(&left)).then_some(());
    eventually("its blocks in the new place", has_more).await;
    assert_eq!(blocks(&files_under(&old)), blocks(&left));

    fs::rename(&old, net.home().join("away")).unwrap();
    let after = pay(&net.client, DEV_KEYS[1], Address::repeat_byte(1)).await;
    super::until_archived(&net).await;
    until_status(&net, 0, "").await;
    destroy(&mut net).await;
    fs::rename(net.home().join("away"), &old).unwrap();
    for name in ["log-1", "ledger-1"] {
        point_at(&net, name, &old);
        let refusal = restore_with(&net, name, &["--accept-loss"]).await;
        refusal.failed_naming(&["has moved", ".kestrel/archive"]);
        point_at(&net, name, &new);
    }
    fs::remove_dir_all(old).unwrap();
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, before).await && is_final(&net, after).await);
}

#[tokio::test]
async fn a_stopped_chain_moves_with_the_segments_that_only_its_archive_has() {
    let mut net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    first_segments(&net).await;
    net.stop().await;
    fs::create_dir(net.home().join("new")).unwrap();
    let [old, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    fs::rename(&old, &away).and_then(|()| fs::create_dir(&old)).unwrap();
    net.run(&["archive", "move", "new"]).await.failed_naming(&["has no log of this chain"]);
    fs::rename(away, &old).unwrap();
    net.run(&["archive", "move", "new"]).await.failed_naming(&["drill", "--while-stopped"]);
    assert!(objects(&net, "/moves/").is_empty());
    net.run(&["archive", "move", "new", "--while-stopped"]).await.succeeded();
    fs::remove_dir_all(old).unwrap();
    net.resume(&[]).await;
    until_status(&net, 0, "").await;
    net.run(&["audit", "--from-genesis"]).await.succeeded();
}

async fn move_by_hand(net: &mut Devnet, name: &str) {
    point_at(net, name, &net.home().join("moved"));
    net.kill(name).await;
    net.restart(name);
    net.until_ready(name).await;
}

/// A devnet in which only the log's replicas have moved to a copy of the archive.
async fn half_moved() -> Devnet {
    let mut net = start_small(&["--logs", "3"]).await;
    let [old, new] = [".kestrel/archive", "moved"].map(|path| net.home().join(path));
    until_status(&net, 0, "").await;
    // An upload's temporary file can go while it is copied.
    for file in files_under(&old) {
        let copy = new.join(file.strip_prefix(&old).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).ok();
    }
    for name in ["log-1", "log-2", "log-3"] {
        move_by_hand(&mut net, name).await;
    }
    net
}

#[tokio::test]
async fn status_fails_while_a_move_of_the_archive_has_missed_the_rpc_nodes() {
    let mut net = half_moved().await;
    until_status(&net, 1, "its archive is not that of ledger-1").await;
    move_by_hand(&mut net, "ledger-1").await;
    let verdict = async || {
        let ran = net.run(&["status"]).await;
        let names_one = ran.stdout.contains("its archive is not that of rpc-");
        (ran.code == Some(0) || names_one).then_some(names_one)
    };
    let fails = eventually("a verdict", verdict).await;
    assert!(fails, "status passed with every rpc node on the old archive");
    move_by_hand(&mut net, "rpc-1").await;
    until_status(&net, 0, "").await;
}

#[tokio::test]
async fn status_keeps_failing_through_a_stall_and_an_election_while_the_archive_is_not_shared() {
    let mut net = half_moved().await;
    for is_election in [false, true, false, true] {
        until_status(&net, 1, "its archive is not that of ledger-1").await;
        let leader = net.leader(Role::Log).await;
        if is_election {
            net.kill(&leader).await;
            net.restart(&leader);
        } else {
            let followers = ["log-1", "log-2", "log-3"].into_iter().filter(|it| *it != leader);
            followers.clone().for_each(|name| net.signal(name, Signal::SIGSTOP));
            let is_out_of_touch = async || {
                let details = net.client.node_status(net.node(&leader)).await?.details;
                (details["leader"] == false && details.contains_key("archivePending")).then_some(())
            };
            eventually("the leader to lose touch", is_out_of_touch).await;
            followers.for_each(|name| net.signal(name, Signal::SIGCONT));
        }
        let names_it = async || {
            let ran = net.run(&["status"]).await;
            assert_eq!(ran.code, Some(1), "the status has forgotten its problem: {ran:?}");
            ran.stdout.find("its archive is not that of")
        };
        eventually("the problem again", names_it).await;
    }
}

#[tokio::test]
async fn status_fails_when_a_node_leaves_the_archive_under_a_leader_that_stays() {
    let mut net = start_small(&["--logs", "1"]).await;
    eventually("a token", async || objects(&net, "/probe/ledger-1").pop()).await;
    until_status(&net, 0, "").await;
    fs::create_dir(net.home().join("moved")).unwrap();
    move_by_hand(&mut net, "ledger-1").await;
    until_status(&net, 1, "its archive is not that of ledger-1").await;
}

#[tokio::test]
async fn the_old_place_may_be_deleted_once_the_configs_name_the_new_one() {
    let net = start_small(&["--logs", "1", "--archive", "old"]).await;
    let [old, new] = ["old", ".kestrel/archive"].map(|path| net.home().join(path));
    until_status(&net, 0, "").await;
    fs::create_dir(&new).unwrap();
    net.run(&["archive", "move", ".kestrel/archive"]).await.succeeded();
    fs::remove_dir_all(&old).unwrap();
    // Each of the leader's checks stores a token. The second began after the deletion, and has ended
    // by the third.
    let token = || fs::read(objects(&net, "/probe/ledger-1-for-log-1").pop()?).ok();
    for _ in 0..3 {
        let before = token();
        eventually("another check", async || (token() != before).then_some(())).await;
    }
    until_status(&net, 0, "").await;

    // A restore on this host would not find the archive.
    point_at(&net, "log-1", &old);
    until_status(&net, 1, "the log cannot be restored").await;
}

#[tokio::test]
async fn status_fails_when_the_marks_of_a_move_are_lost() {
    let mut net = start_small(&["--logs", "1"]).await;
    until_status(&net, 0, "").await;
    fs::create_dir(net.home().join("moved")).unwrap();
    net.run(&["archive", "move", "moved"]).await.succeeded();
    net.stop().await;
    fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
    net.resume(&[]).await;
    until_status(&net, 0, "").await;
    let marks = files_under(&net.home().join("moved")).into_iter();
    let marks = Vec::from_iter(marks.filter(|it| it.parent().unwrap().ends_with("moves")));
    marks.iter().filter(|it| !it.ends_with("1")).for_each(|it| fs::write(it, "{}").unwrap());
    until_status(&net, 1, "remove the marks in").await;
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    until_status(&net, 0, "").await;
}

#[tokio::test]
async fn status_fails_when_the_second_store_is_a_link_to_the_first() {
    let mut net = start_small(&["--logs", "1"]).await;
    let link = net.home().join("link");
    std::os::unix::fs::symlink(net.home().join(".kestrel/archive"), &link).unwrap();
    let path = &net.node("log-1").config;
    let mut config: Config = toml::from_str(&fs::read_to_string(path).unwrap()).unwrap();
    config.archive.as_mut().unwrap().second = Some(Location::Folder(link));
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    net.kill("log-1").await;
    net.restart("log-1");
    until_status(&net, 1, "the first under another name").await;
}
