//! Histories that get their epochs late: a new archive, and one that was away.

use std::{fs, time::Duration};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_net::unix_ms;
use kestrel_retention::epochs::date;
use nix::sys::signal::Signal;
use tokio::time::sleep;

use super::{bring_back, destroy, is_final, objects, restore_with, start_small, until_archived};
use crate::harness::{Devnet, eventually, pay};

const PAYEE: Address = Address::repeat_byte(1);

async fn until_epochs_are_used(net: &Devnet, count: usize) {
    eventually("epochs", async || (objects(net, ".mark").len() >= count).then_some(())).await;
}

#[tokio::test]
async fn a_log_that_was_forced_while_the_archive_was_away_is_restored_with_no_flag() {
    assert_restored_after_forcing(start_archived().await, 1).await;
}

#[tokio::test]
async fn a_log_that_was_forced_twice_while_the_archive_was_away_needs_no_history_named() {
    assert_restored_after_forcing(start_archived().await, 2).await;
}

/// A cut has the time at which it was due, and the archive knows the time at which it was written.
#[tokio::test]
async fn a_log_whose_last_archived_row_is_a_late_cut_needs_no_history_named() {
    const BLOCK_MS: u64 = 3000;
    let mut net = start_small(&["--logs", "1", "--block-time", "3s"]).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    // With no builder, the log writes only cuts.
    net.kill("builder-1").await;
    let archived_ms = || -> Option<u64> {
        let pieces = objects(&net, "/log/tail/").into_iter();
        pieces.filter_map(|it| it.file_name()?.to_str()?.split('-').nth(1)?.parse().ok()).max()
    };
    eventually("a late cut at the archive's end", async || {
        net.signal("log-1", Signal::SIGSTOP);
        let due_ms = (unix_ms() + 1).next_multiple_of(BLOCK_MS) + BLOCK_MS;
        sleep(Duration::from_millis(due_ms + 100 - unix_ms())).await;
        net.signal("log-1", Signal::SIGCONT);
        eventually("a piece", async || archived_ms().filter(|it| *it >= due_ms)).await;
        net.signal("log-1", Signal::SIGSTOP);
        archived_ms().filter(|it| it % BLOCK_MS != 0)
    })
    .await;
    net.restart("builder-1");
    assert_restored_after_forcing(net, 2).await;
}

async fn start_archived() -> Devnet {
    let net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    net
}

async fn assert_restored_after_forcing(mut net: Devnet, times: usize) {
    let [archive, away] = ["archive", "away"].map(|name| net.home().join(".kestrel").join(name));
    net.kill("log-1").await;
    fs::rename(&archive, &away).unwrap();
    for earlier in 0..times {
        if earlier > 0 {
            net.restart_as_the_chain("log-1").await;
            net.kill("log-1").await;
        }
        let config = net.node("log-1").config.to_str().unwrap();
        let forced = net.force(&["replica", "recover", "--config", config, "--force"]).await;
        assert!(forced.stderr.contains("once it is back"), "{forced:?}");
    }
    fs::rename(&away, &archive).unwrap();
    net.restart_as_the_chain("log-1").await;
    until_epochs_are_used(&net, 2).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    until_archived(&net).await;
    destroy(&mut net).await;

    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await);
}

#[tokio::test]
async fn a_new_archive_with_fewer_epochs_is_not_taken_for_an_old_copy() {
    let mut net = start_small(&["--logs", "1"]).await;
    until_archived(&net).await;
    for _ in 0..2 {
        net.run(&["bootstrap", "--replace", "1"]).await.succeeded();
    }
    net.stop().await;
    let archive = net.home().join(".kestrel/archive");
    fs::remove_dir_all(&archive).and_then(|()| fs::create_dir(&archive)).unwrap();
    net.resume(&[]).await;
    until_epochs_are_used(&net, 2).await;
    let paid = pay(&net.client, DEV_KEYS[0], PAYEE).await;
    eventually("a snapshot", async || objects(&net, "/ledger/snapshots/").pop()).await;
    let ran = date(unix_ms()).to_string();
    until_archived(&net).await;
    destroy(&mut net).await;

    for name in ["log-1", "ledger-1"] {
        restore_with(&net, name, &["--not-before", &ran]).await.succeeded();
        net.restart(name);
    }
    net.run(&["bootstrap", "--replace", "1,2", "--old-hosts-off"]).await.succeeded();
    for name in ["log-1", "ledger-1"] {
        net.until_ready(name).await;
        net.kill(name).await;
    }
    net.resume(&[]).await;
    crate::restoring::reopen(&net).await;
    assert!(is_final(&net, paid).await);
}
