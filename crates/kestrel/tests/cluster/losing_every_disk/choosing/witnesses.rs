//! A restore asks every witness how far the chain got, and takes none's silence for proof.

use std::{fs, os::unix::fs::symlink, path::PathBuf};

use alloy_primitives::{Address, U64};
use kestrel::wallet::DEV_KEYS;
use kestrel_archive::Location;
use kestrel_node::config::Config;
use kestrel_raft::admin::number_recovery;
use kestrel_retention::{PIECE_INTERVAL, RESTORE_LOSS};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    harness::{Devnet, eventually, pay},
    losing_every_disk::{
        destroy, objects, restore, restore_backup, restore_with_only, start_small, until_archived,
    },
};

/// Gives a replica a link of its own to the archive, whose removal fails only its uploads.
async fn mount_apart(net: &mut Devnet, name: &str) -> PathBuf {
    let (mount, path) = (net.home().join("mount"), net.node(name).config.clone());
    symlink(".kestrel/archive", &mount).unwrap();
    let mut config = Config::read(&path).unwrap();
    config.archive.as_mut().unwrap().url = Location::Folder(mount.clone());
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    net.kill(name).await;
    net.restart(name);
    mount
}

async fn run_longer_than_a_restore_may_lose(net: &Devnet) {
    sleep(RESTORE_LOSS + 3 * PIECE_INTERVAL).await;
    pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
}

pub(super) async fn until_more_objects(net: &Devnet, part: &str, more: usize) {
    let count = objects(net, part).len() + more;
    eventually(part, async || (objects(net, part).len() >= count).then_some(())).await;
}

async fn start() -> Devnet {
    let net = start_small(&["--logs", "1", "--retain", "30s"]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    net
}

#[tokio::test]
async fn a_new_leader_of_the_log_does_not_hide_that_the_ledger_ran_on() {
    let mut net = start().await;
    let mount = mount_apart(&mut net, "ledger-1").await;
    until_archived(&net).await;
    fs::remove_file(&mount).unwrap();
    run_longer_than_a_restore_may_lose(&net).await;
    net.kill("ledger-1").await;
    net.kill("log-1").await;
    net.restart("log-1");
    until_more_objects(&net, "/log/0", 2).await;
    destroy(&mut net).await;
    symlink(".kestrel/archive", &mount).unwrap();
    for name in ["log-1", "ledger-1"] {
        restore(&net, name).await.failed_naming(&["final blocks", "--accept-loss"]);
    }
}

/// Both groups run on without the archive. Then one is lost, and the other's new leader catches up.
async fn assert_loss_in_an_outage_is_told(lost: &str, (kept, pieces): (&str, &str), words: &str) {
    let mut net = start().await;
    // With no further blocks, only a witness can show the loss.
    net.kill("builder-1").await;
    until_archived(&net).await;
    let [archive, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    fs::rename(&archive, &away).unwrap();
    sleep(RESTORE_LOSS + 3 * PIECE_INTERVAL).await;
    net.kill(lost).await;
    net.kill(kept).await;
    fs::rename(&away, &archive).unwrap();
    net.restart(kept);
    until_more_objects(&net, pieces, 4).await;
    destroy(&mut net).await;
    restore(&net, lost).await.failed_naming(&[words, "may have run", "--accept-loss"]);
}

#[tokio::test]
async fn a_ledger_that_is_lost_while_the_archive_is_away_may_have_run_on() {
    assert_loss_in_an_outage_is_told("ledger-1", ("log-1", "/log/tail/"), "banks' edits").await;
}

#[tokio::test]
async fn a_log_that_is_lost_while_the_archive_is_away_may_have_run_on() {
    let kept = ("ledger-1", "/ledger/entries/");
    assert_loss_in_an_outage_is_told("log-1", kept, "accepted transactions").await;
}

#[tokio::test]
async fn a_follower_shows_that_the_archive_is_an_old_copy_even_after_a_restart() {
    let mut net = start_small(&["--logs", "1"]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    until_archived(&net).await;
    let copied = objects(&net, "");
    run_longer_than_a_restore_may_lose(&net).await;
    for name in ["builder-1", "rpc-1", "log-1", "ledger-1"] {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    let later = objects(&net, "").into_iter().filter(|it| !copied.contains(it));
    later.for_each(|object| fs::remove_file(object).unwrap());
    for name in ["log-1", "ledger-1"] {
        restore(&net, name).await.succeeded();
    }
    ["log-1", "ledger-1"].into_iter().for_each(|name| net.restart(name));
    let verifier = net.client.cluster.of_role(kestrel_protocol::Role::Verifier).next();
    let verifier = verifier.unwrap().clone();
    for _ in 0..2 {
        let ran = net.run(&["bootstrap", "--replace", "1"]).await;
        ran.failed_naming(&[&verifier.name, "old copy", "--accept-loss"]);
        net.kill(&verifier.name).await;
        net.restart(&verifier.name);
        let heard = async || net.client.node_status(&verifier).await?.details.remove("lastHeard");
        eventually("what the verifier has kept", heard).await;
    }
    net.run(&["bootstrap", "--replace", "1", "--accept-loss"]).await.succeeded();
}

#[tokio::test]
async fn a_follower_shows_that_the_log_ran_on_without_harrowgate_even_after_a_restart() {
    let mut net = start_small(&["--logs", "1"]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    until_archived(&net).await;
    let [archive, away] = [".kestrel/archive", "away"].map(|path| net.home().join(path));
    net.kill("ledger-1").await;
    fs::rename(&archive, &away).unwrap();
    sleep(RESTORE_LOSS + 3 * PIECE_INTERVAL).await;
    net.kill("log-1").await;
    fs::rename(&away, &archive).unwrap();
    for name in ["log-1", "ledger-1"] {
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        restore(&net, name).await.succeeded();
    }
    ["log-1", "ledger-1"].into_iter().for_each(|name| net.restart(name));
    for _ in 0..2 {
        let ran = net.run(&["bootstrap", "--replace", "1"]).await;
        ran.failed_naming(&["accepted transactions", "--accept-loss"]);
        for name in crate::following::FOLLOWERS {
            net.kill(name).await;
            net.restart(name);
            let heard = async || {
                net.client.node_status(net.node(name)).await?.details.remove("lastHeardLog")
            };
            eventually("what the follower has kept", heard).await;
        }
    }
    net.run(&["bootstrap", "--replace", "1", "--accept-loss"]).await.succeeded();
}

/// Groups that ran on while cut off from every witness would have left this very archive.
#[tokio::test]
async fn only_the_operator_can_say_that_the_chain_ended_with_the_archive() {
    let mut net = start().await;
    let ran = kestrel_retention::epochs::date(kestrel_net::unix_ms()).to_string();
    until_archived(&net).await;
    destroy(&mut net).await;
    for (name, flags) in [("log-1", &["--not-before", &ran][..]), ("ledger-1", &["--accept-loss"])]
    {
        let refused = restore_with_only(&net, name, &[]).await;
        refused.failed_naming(&["Nothing was changed", "--not-before", "--accept-loss"]);
        restore_with_only(&net, name, flags).await.succeeded();
    }
}

#[tokio::test]
async fn a_restore_outnumbers_a_recovery_that_only_followers_remember() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let ahead_s = kestrel_net::unix_ms() / 1000 + 86_400;
    for (name, number) in [("ledger-1", ahead_s), ("log-1", ahead_s + 86_400)] {
        let node = net.node(name).clone();
        net.kill(name).await;
        let config = node.config.to_str().unwrap();
        net.force(&["replica", "recover", "--config", config, "--force"]).await.succeeded();
        number_recovery(&node.data_dir, number).unwrap();
        net.restart_as_the_chain(name).await;
    }
    let client = net.client.clone();
    let number = async |method| Some(client.rpc::<U64>(method, json!([])).await.ok()?.to::<u64>());
    let both = async || number("kestrel_getRecovery").await.filter(|it| *it > 2 * ahead_s);
    let seen = eventually("both recoveries", both).await;

    for name in ["log-1", "ledger-1"] {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    let archive = net.home().join(".kestrel/archive");
    fs::rename(&archive, net.home().join("lost")).and_then(|()| fs::create_dir(archive)).unwrap();
    restore_backup(&net).await;
    ["log-1", "ledger-1"].into_iter().for_each(|name| net.restart(name));
    net.run(&["bootstrap", "--old-hosts-off"]).await.succeeded();
    eventually("the restore", async || number("kestrel_getGeneration").await.filter(|it| *it == 1))
        .await;
    net.until_ready("rpc-1").await;
    assert!(number("kestrel_getRecovery").await.unwrap() > seen, "the recovery's number fell");
}
