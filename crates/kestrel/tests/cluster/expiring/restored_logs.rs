//! A review spares positions of the log, and the restored log may have other records there.

use kestrel_protocol::log::{CheckLog, GetLogEnd};

use super::*;

const A_LONG_LIMIT: [&str; 2] = ["--settle-within", "1h"];
const BUILDERS: [&str; 2] = ["builder-1", "builder-2"];

async fn kill_builders(net: &mut Devnet) {
    for name in BUILDERS {
        net.kill(name).await;
    }
}

async fn start_followers_afresh(net: &mut Devnet) {
    BUILDERS.into_iter().for_each(|name| net.restart(name));
    empty_followers(net).await;
}

#[tokio::test]
async fn a_payment_that_a_forced_log_had_lost_expires_when_a_backup_brings_it_back() {
    let mut net = Devnet::start(&A_LONG_LIMIT).await;
    pay_in_time(&net).await;
    kill_builders(&mut net).await;
    // The survivor must have every record of a committed block.
    let end = harrowgates_head(&net).await.end;
    let (log, call) = (net.acting_as("rpc-1").peer("log-3"), CheckLog { before: end });
    let has_them = async || log.call(&call, Duration::from_secs(5)).await.ok();
    eventually("the survivor catch up", has_them).await;
    net.kill("log-3").await;
    let tx = Wallet::new(0).pay(0, NEVER_PAID, 1);
    send(&net, &tx).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let lost_end = log_end(&net).await;

    force(&mut net, Role::Log, "log-3").await;
    let has_reported = async || harrowgates_head(&net).await.log_forced_s.filter(|it| *it > 0);
    eventually("the log report", has_reported).await;
    start_followers_afresh(&mut net).await;
    while harrowgates_head(&net).await.end < lost_end {
        pay_in_time(&net).await;
    }

    restore(&mut net).await;
    reopen(&net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.reason.as_deref(), Some("expired"));
    assert_nothing_was_paid(&net).await;
}

/// The blocks of the first restore rest on a log that the second knows nothing of.
#[tokio::test]
async fn a_final_payment_runs_again_each_time_that_its_backup_is_restored() {
    let mut net = Devnet::start(&A_LONG_LIMIT).await;
    pay_in_time(&net).await;
    kill_builders(&mut net).await;
    let tx = Wallet::new(0).pay(0, PAYEE, 1);
    send(&net, &tx).await;
    net.run(&["backup", "monday"]).await.succeeded();
    net.restart("builder-1");
    for is_last in [false, false, true] {
        assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
        pay_in_time(&net).await;
        if !is_last {
            restore(&mut net).await;
            reopen(&net).await;
        }
    }
}

/// The backup's last block rests on the log from before the recovery, and its records on the one after.
#[tokio::test]
async fn a_final_payment_runs_again_from_a_backup_that_was_taken_just_after_a_forced_log() {
    let mut net = Devnet::start(&A_LONG_LIMIT).await;
    pay_in_time(&net).await;
    kill_builders(&mut net).await;
    let survivor = net.leader(Role::Log).await;
    net.kill(&survivor).await;
    force(&mut net, Role::Log, &survivor).await;
    let has_reported = async || harrowgates_head(&net).await.log_forced_s.filter(|it| *it > 0);
    eventually("the log report", has_reported).await;
    let tx = Wallet::new(0).pay(0, PAYEE, 1);
    send_past_the_gate(&net, &tx).await;
    net.run(&["backup", "monday"]).await.succeeded();
    start_followers_afresh(&mut net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");

    restore(&mut net).await;
    reopen(&net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
}

#[tokio::test]
async fn a_payment_that_first_became_final_after_a_forced_log_runs_again_from_an_earlier_backup() {
    let mut net = Devnet::start(&A_LONG_LIMIT).await;
    pay_in_time(&net).await;
    kill_builders(&mut net).await;
    let tx = Wallet::new(0).pay(0, PAYEE, 1);
    send(&net, &tx).await;
    net.run(&["backup", "monday"]).await.succeeded();
    let call = CheckLog { before: log_end(&net).await };
    let log = net.acting_as("rpc-1").peer("log-3");
    let has_it = async || log.call(&call, Duration::from_secs(5)).await.ok()?.record;
    eventually("the survivor catch up", has_it).await;
    net.kill("log-3").await;
    force(&mut net, Role::Log, "log-3").await;
    let has_reported = async || harrowgates_head(&net).await.log_forced_s.filter(|it| *it > 0);
    eventually("the log report", has_reported).await;
    start_followers_afresh(&mut net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");

    restore(&mut net).await;
    reopen(&net).await;
    assert_eq!(outcome(&net.client, tx.hash).await.status, "finalized");
}

async fn log_end(net: &Devnet) -> Position {
    let log = net.acting_as("rpc-1").group(Role::Log);
    eventually("the log's end", async || log.call(&GetLogEnd, Duration::from_secs(5)).await.ok())
        .await
}
