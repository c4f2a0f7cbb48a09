//! Known issues of restores and recoveries. Each test fails with its symptom until that is fixed.

use std::{fs, process::Command};

use kestrel_raft::admin::{last_recovery, number_recovery};

use super::start_small;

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
