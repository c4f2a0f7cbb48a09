//! Known issues of restores and recoveries. Each test fails with its symptom until that is fixed.

use std::{fs, process::Command};

use alloy_primitives::Address;
use kestrel::wallet::DEV_KEYS;
use kestrel_raft::admin::{last_recovery, number_recovery};

use super::{bring_back, choosing::start_a_drill, destroy, is_final, start_small, until_archived};
use crate::harness::pay;

#[tokio::test]
#[should_panic(expected = "the drill was restored")]
async fn a_drill_that_begins_after_the_chain_has_stopped_does_not_take_its_place() {
    let mut net = start_small(&["--logs", "1"]).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let paid = pay(&net.client, DEV_KEYS[0], Address::repeat_byte(1)).await;
    until_archived(&net).await;
    start_a_drill(&mut net).await;
    net.run(&["operator", "reopen"]).await.succeeded();
    until_archived(&net).await;
    destroy(&mut net).await;
    bring_back(&mut net, &[]).await;
    assert!(is_final(&net, paid).await, "the drill was restored");
}

#[tokio::test]
#[should_panic(expected = "the recovery's number fell")]
async fn with_no_archive_a_survivor_that_missed_a_recovery_still_outnumbers_it() {
    let mut net = start_small(&["--logs", "1"]).await;
    let (ledger, ahead_s) = (net.node("ledger-1").clone(), kestrel_net::unix_ms() / 1000 + 86_400);
    let old = ledger.data_dir.with_extension("old");
    let force = ["replica", "recover", "--config", ledger.config.to_str().unwrap(), "--force"];
    net.kill("ledger-1").await;
    assert!(
        Command::new("cp").arg("-R").args([&ledger.data_dir, &old]).status().unwrap().success()
    );
    net.run(&force).await.succeeded();
    // This is what the command writes on a machine whose clock is a day ahead.
    number_recovery(&ledger.data_dir, ahead_s).unwrap();
    net.restart("ledger-1");
    net.until_ready("ledger-1").await;

    net.stop().await;
    fs::remove_dir_all(net.home().join(".kestrel/archive")).unwrap();
    fs::remove_dir_all(&ledger.data_dir).unwrap();
    fs::rename(old, &ledger.data_dir).unwrap();
    net.run(&force).await.succeeded();
    assert!(last_recovery(&ledger.data_dir).unwrap() > Some(ahead_s), "the recovery's number fell");
}
