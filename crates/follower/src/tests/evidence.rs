//! Groups that lose history, and groups that an operator restores.

use std::sync::Arc;

use kestrel_chain::{Chain, Mode};
use kestrel_node::Node;
use kestrel_protocol::log::{Entry, Record};
use tokio::time::timeout;

use super::History;
use super::cluster::{Cluster, LIMIT, OPTIONS, eventually, store};
use crate::Options;

/// The same genesis and block 1 as `History::new(0)`, and then other blocks over a longer log.
fn fork() -> History {
    History::new(1)
}

/// Checks that the alarm comes, and is still there after a restart.
async fn assert_alarm(cluster: &Cluster, node: Node, name: &str) {
    let alarm = timeout(LIMIT, node.health.alarmed()).await.expect("an alarm");
    assert_eq!(alarm.name, name, "{alarm}");
    node.net.close();
    assert_eq!(cluster.open(&node.name).await.health.alarm(), Some(alarm));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_goes_back_or_forks_stops_a_running_follower() {
    for lost in [History::new(0).up_to(2), fork().up_to(4), fork()] {
        let cluster = Cluster::new(History::new(0).up_to(4)).await;
        let node = cluster.open("new").await;
        let _follower = cluster.catch_up(&node, OPTIONS).await;
        // A log that ended before the fork's head would rightly raise its own alarm.
        let mut log = History::new(0);
        let timestamp_ms = log.records.last().unwrap().timestamp_ms;
        log.records.resize(fork().records.len(), Record { timestamp_ms, entry: Entry::Cut });
        cluster.log.send_replace((Arc::new(log), 0));
        cluster.ledger.send_replace((Arc::new(lost), 0));
        assert_alarm(&cluster, node, "ledger_contradicted").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_starts_past_the_ledger_never_catches_up() {
    let cluster = Cluster::new(History::new(0)).await;
    cluster.ledger.send_replace((Arc::new(History::new(0).up_to(2)), 0));
    let node = cluster.open("new").await;
    store(&node, &History::new(0), 6);
    let mut follower = crate::start(&node, OPTIONS).await.unwrap();
    assert_alarm(&cluster, node, "ledger_contradicted").await;
    assert!(!follower.inputs.has_caught_up(&Chain::new(follower.head.clone())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_loses_or_replaces_uncommitted_records_stops_a_follower_that_read_them() {
    let mut replaced = History::new(0);
    replaced.records.last_mut().unwrap().timestamp_ms += 1;
    for lost in [History::new(0).up_to(5), replaced] {
        let cluster = Cluster::new(History::new(0)).await;
        cluster.ledger.send_replace((Arc::new(History::new(0).up_to(4)), 0));
        let node = cluster.open("new").await;
        let _follower = cluster.catch_up(&node, OPTIONS).await;
        cluster.log.send_replace((Arc::new(lost), 0));
        assert_alarm(&cluster, node, "log_contradicted").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_loses_records_and_grows_past_the_follower_before_it_asks_stops_it_too() {
    let cluster = Cluster::new(History::new(0).up_to(5)).await;
    cluster.ledger.send_replace((Arc::new(History::new(0).up_to(4)), 0));
    let node = cluster.open("new").await;
    let (_, mut follower) =
        cluster.catch_up(&node, Options { mode: Mode::Speculate, ..OPTIONS }).await;
    let (mut regrown, read_to) = (History::new(0), cluster.log.borrow().0.records.len());
    regrown.records[read_to - 1].timestamp_ms += 1;
    let end = regrown.records.len() as u64;

    cluster.log_is_checked.send_replace(false);
    cluster.log.send_replace((Arc::new(regrown), 0));
    while let Some(input) = follower.inputs.log.recv().await
        && input.first.0 + (input.records.len() as u64) < end
    {}
    cluster.log_is_checked.send_replace(true);
    assert_alarm(&cluster, node, "log_contradicted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_starts_after_a_forced_recovery_compares_the_log_with_the_committed_head() {
    for (head, has_lost) in [(6, true), (6, false), (1, true), (1, false), (0, false)] {
        let cluster = Cluster::new(History::new(0).up_to(head)).await;
        let mut regrown = History::new(0).up_to(head);
        regrown
            .records
            .last_mut()
            .into_iter()
            .for_each(|it| it.timestamp_ms += u64::from(has_lost));
        cluster.log.send_replace((Arc::new(regrown), 0));
        cluster.log_forced_s.send_replace(1);
        let node = cluster.open("new").await;
        if head > 0 {
            store(&node, &History::new(0), head);
        }
        let has_caught_up = tokio::select! {
            _ = cluster.catch_up(&node, OPTIONS) => true,
            _ = node.health.alarmed() => false,
        };
        assert_eq!(has_caught_up, !has_lost, "at block {head}");
        if has_lost {
            assert_alarm(&cluster, node, "log_contradicted").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_ends_before_the_committed_head_stops_even_a_new_follower() {
    let cluster = Cluster::new(History::new(0)).await;
    cluster.log.send_replace((Arc::new(History::new(0).up_to(2)), 0));
    let node = cluster.open("new").await;
    let _follower = crate::start(&node, OPTIONS).await.unwrap();
    assert_alarm(&cluster, node, "log_contradicted").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_a_follower_drops_its_own_data_and_follows_the_new_generation() {
    let cluster = Cluster::new(History::new(0)).await;
    let node = cluster.open("new").await;
    store(&node, &cluster.history(), 6);
    std::fs::write(node.data_dir.join("notes.txt"), "an operator's").unwrap();
    let follower = cluster.catch_up(&node, OPTIONS).await;
    cluster.replace(fork().up_to(3), 2);
    timeout(LIMIT, node.data.left()).await.unwrap();
    assert_eq!(node.health.alarm(), None);
    node.net.close();
    drop(follower);

    let node = cluster.open("new").await;
    assert_eq!((node.data.generation(), cluster.catch_up(&node, OPTIONS).await.0), (2, 0));
    assert!(node.data_dir.join("notes.txt").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_lifts_a_followers_alarm() {
    let cluster = Cluster::new(History::new(0)).await;
    let node = cluster.open("new").await;
    let _follower = cluster.catch_up(&node, OPTIONS).await;
    cluster.ledger.send_replace((Arc::new(History::new(0).up_to(2)), 0));
    timeout(LIMIT, node.health.alarmed()).await.unwrap();
    cluster.replace(History::new(0).up_to(2), 1);
    timeout(LIMIT, crate::until_restored(&node)).await.unwrap();
    node.net.close();
    assert_eq!(cluster.open("new").await.health.alarm(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_generation_is_refused_until_the_right_one_returns() {
    let cluster = Cluster::new(fork()).await;
    let node = cluster.open("new").await;
    node.data.set_generation(1).unwrap();
    store(&node, &History::new(0), 2);
    let refuses = |key| node.health.status().details.contains_key(key);
    let put_right = async {
        let is_following =
            || !refuses("waitingFor") && refuses("olderLedger") && refuses("olderLog");
        eventually("both groups are refused", is_following).await;
        cluster.replace(History::new(0), 1);
    };
    let ((start, _follower), ()) = tokio::join!(cluster.catch_up(&node, OPTIONS), put_right);
    assert_eq!((start, node.health.alarm(), refuses("olderLedger")), (2, None, false));
}
