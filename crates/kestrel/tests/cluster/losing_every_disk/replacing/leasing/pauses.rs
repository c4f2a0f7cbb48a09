//! A group that has paused serves again only after a renewal, however much of its lease is left.

use kestrel_retention::epochs::lease::LONGEST_PAUSE;

use super::*;

/// A replica must have been frozen for more than that.
const PAUSE: Duration = LONGEST_PAUSE.saturating_add(Duration::from_secs(1));

/// With the default lease, the new hosts are still waiting when the old ones wake.
#[tokio::test]
async fn replaced_hosts_that_wake_during_the_takeovers_wait_acknowledge_nothing() {
    let (mut old, new) = start_with_spare_hosts(&[]).await;
    use_a_mount(&mut old, &REPLICAS).await;
    signal(&old, Signal::SIGSTOP);
    unmount(&old);
    tokio::join!(bootstrap(&new, &[]), sleep(PAUSE)).0.succeeded();
    until_it_needs(&new, "ledger-1", "time").await;
    wake_to_waiting_requests(&old).await;
    let (is_accepted, ()) = tokio::join!(accepts(&old), assert_serves_nobody(&old, RESTORE_LOSS));
    assert!(!is_accepted, "a replaced log has accepted a transaction");
    until_status_says(&old, 1, "serves nobody").await;
    mount(&old);
    until_superseded(&old).await;
}

#[tokio::test]
async fn a_paused_replica_borrows_the_lease_but_a_paused_majority_has_to_renew_it() {
    let net = Devnet::start(ONE_OF_EACH).await;
    let pause = async |names: &[&str]| {
        names.iter().for_each(|name| net.signal(name, Signal::SIGSTOP));
        sleep(PAUSE).await;
    };
    let wake = |names: &[&str]| names.iter().for_each(|name| net.signal(name, Signal::SIGCONT));
    move_archive(&net, "archive", "away");
    pause(&["ledger-1"]).await;
    wake(&["ledger-1"]);
    net.until_ready("ledger-1").await;

    // The replica that stays awake must keep no lease for the others.
    let majority = ["ledger-2", "ledger-3"];
    pause(&majority).await;
    until_it_needs(&net, "ledger-1", "archive").await;
    wake(&majority);
    assert_serves_nobody(&net, RESTORE_LOSS).await;
    move_archive(&net, "away", "archive");
    until_it_transfers(&net).await;
}
