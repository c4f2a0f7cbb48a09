//! Replacing a replica, restoring a backup, and recovering a group by force.

use std::{fs, time::Duration};

use alloy_primitives::{Address, U64, U256};
use kestrel::{client::Client, wallet::DEV_KEYS};
use kestrel_protocol::{Role, activation::GetSupport};
use serde_json::{Value, json};

use crate::{
    archiving::until_logged,
    harness::{Devnet, client_of, coins, eventually, kestrel, outcome, pay},
    hosts::{Hosts, REPLICAS, WORKERS},
    restoring::{ask, rotate_leaked_token, until_ended, updates},
};

const PAYEE: Address = Address::repeat_byte(0xaa);
const LEDGERS: [&str; 3] = ["ledger-1", "ledger-2", "ledger-3"];

async fn paid(client: &Client) -> U256 {
    client.rpc("eth_getBalance", json!([PAYEE, "latest"])).await.unwrap()
}

/// The number by which a wallet tells a forced recovery, if the method and the header agree on it.
async fn recovery(client: &Client) -> Option<u64> {
    let number: U64 = client.rpc("kestrel_getRecovery", json!([])).await.ok()?;
    let response = reqwest::get(format!("{}/ready", client.cluster.rpc[0])).await.ok()?;
    (response.headers()["kestrel-recovery"] == number.to_string()).then(|| number.to())
}

fn config(net: &Devnet, name: &str) -> String {
    net.node(name).config.display().to_string()
}

#[tokio::test]
async fn a_backup_takes_the_chain_back_to_when_it_was_made() {
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net.run(&["backup", "monday"]).await.succeeded();
    net.run(&["backup", "monday"]).await.failed_naming(&["ledger.backup", "exists"]);
    pay(&net.client, DEV_KEYS[1], PAYEE).await;
    net.stop().await;

    let [log, ledger, rpc] = ["log-2", "ledger-3", "rpc-1"].map(|name| config(&net, name));
    net.run(&["restore", "monday", "--config", &log]).await.failed_naming(&["move it aside"]);
    net.run(&["restore", "monday", "--config", &rpc]).await.failed_naming(&["needs no backup"]);
    for node in &net.client.cluster.nodes {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    net.run(&["restore", "monday", "--config", &log]).await.succeeded();
    net.run(&["restore", "monday", "--config", &ledger]).await.succeeded();
    net.resume(&[]).await;
    crate::restoring::reopen(&net).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}

#[tokio::test]
async fn the_ledger_is_forced_back_from_its_one_surviving_disk() {
    let mut net = Devnet::start(&[]).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let survivor = net.leader(Role::Ledger).await;
    let survivor_config = config(&net, &survivor);
    let recover = ["replica", "recover", "--config", &survivor_config, "--force"];
    net.run(&recover).await.failed_naming(&["a running node is using it"]);

    for name in LEDGERS {
        net.kill(name).await;
        if name != survivor {
            fs::remove_dir_all(&net.node(name).data_dir).unwrap();
        }
    }
    assert!(net.run(&recover[..4]).await.succeeded().contains("Nothing was changed"));
    net.run(&recover).await.failed_naming(&["a second chain", "--replace 1"]);
    net.force(&recover).await.succeeded();
    LEDGERS.into_iter().for_each(|name| net.restart(name));
    crate::restoring::reopen_without_consent(&net).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&net.client).await, coins(2));
}

#[tokio::test]
async fn recover_says_which_disks_may_hold_what_an_earlier_recovery_gave_up() {
    let mut net = Devnet::start(&[]).await;
    let [survivor, lost @ ..] = LEDGERS;
    net.kill(survivor).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    let folders = lost.map(|name| net.node(name).data_dir.clone());
    for (name, folder) in lost.iter().zip(&folders) {
        net.kill(name).await;
        fs::rename(folder, folder.with_extension("lost")).unwrap();
    }
    let config = config(&net, survivor);
    net.force(&["replica", "recover", "--config", &config, "--force"]).await.succeeded();
    LEDGERS.into_iter().for_each(|name| net.restart(name));
    for name in LEDGERS {
        net.until_ready(name).await;
    }
    for name in LEDGERS {
        net.kill(name).await;
    }
    for folder in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("lost"), folder).unwrap();
    }
    LEDGERS.into_iter().for_each(|name| net.restart(name));
    let says_so = async || {
        net.run(&["replica", "recover"]).await.stdout.find("ledger-2, ledger-3 is from before")
    };
    eventually("the command to name those disks", says_so).await;
    net.force(&["replica", "recover", "--force"]).await.failed_naming(&["history_lost"]);
}

/// Waits until some rpc node has every block so far on its disk, which it writes in the background.
pub async fn until_stored(net: &Devnet) {
    let head = async || net.client.rpc::<U64>("eth_blockNumber", json!([])).await.ok();
    let head: u64 = eventually("the head", head).await.to();
    let files = kestrel_history::BlockFiles::new(net.node("rpc-1").data_dir.join("history"));
    let is_stored = async || files.backwards(head..u64::MAX).next();
    eventually("its file", is_stored).await;
}

#[tokio::test]
async fn blocks_that_are_rebuilt_after_a_forced_recovery_run_nothing_that_was_finally_refused() {
    undo_a_refusal(false).await;
}

#[tokio::test]
async fn reopening_gets_the_report_of_an_rpc_node_that_has_an_alarm() {
    undo_a_refusal(true).await;
}

async fn undo_a_refusal(reopens_before_emptying: bool) {
    let mut net = Devnet::start(&[]).await;
    let (client, [survivor, lost @ ..]) = (net.client.clone(), LEDGERS);
    let allocation = client.live_allocation(0, 1, coins(1)).await.unwrap();
    let bank = &client.cluster.banks[0].token;
    on_every_replica(&client, bank, "harrowgate_getBalance").await.unwrap();
    net.kill(survivor).await;
    net.run(&["bank", "--as", "bank-01", "revoke", &allocation.to_string()]).await.succeeded();
    let (refused, _) = client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(1)).await.unwrap();
    assert_eq!(outcome(&client, refused).await.status, "refused");
    let instead = pay(&client, DEV_KEYS[0], PAYEE).await;
    for name in lost {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    let config = config(&net, survivor);
    net.force(&["replica", "recover", "--config", &config, "--force"]).await.succeeded();
    LEDGERS.into_iter().for_each(|name| net.restart(name));

    until_logged(&net, &LEDGERS, "the record of the undone blocks has no known gap").await;
    if reopens_before_emptying {
        // The recovery may have undone an activation, which every node must then agree to again.
        // The restart only makes sure that the process which answers has started with its alarm.
        for name in ["builder-1", "verifier-1"] {
            let alarm = net.node(name).data_dir.join("alarm.json");
            eventually("its alarm", async || fs::metadata(&alarm).ok()).await;
            net.kill(name).await;
            net.restart(name);
            let (node, limit) = (net.acting_as(survivor).peer(name), Duration::from_secs(5));
            eventually("its promise", async || node.call(&GetSupport {}, limit).await.ok()).await;
        }
        let ran = net.run(&["operator", "reopen", "--confirm-end"]).await;
        assert!(ran.code == Some(0) && ran.stderr.is_empty(), "{ran:?}");
    }
    let followers = client.cluster.nodes.iter().filter(|it| Role::FOLLOWERS.contains(&it.role));
    for node in followers.clone() {
        net.kill(&node.name).await;
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    followers.for_each(|node| net.restart(&node.name));
    if !reopens_before_emptying {
        net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();
    }
    assert_eq!(outcome(&client, refused).await.reason.as_deref(), Some("refused_before"));
    assert_eq!(outcome(&client, instead).await.status, "finalized");
}

pub async fn force_the_log(net: &mut Devnet) {
    let survivor = net.leader(Role::Log).await;
    // The leader goes last, so it has all that anybody has read.
    let others = ["log-1", "log-2", "log-3"].into_iter().filter(|name| *name != survivor);
    for name in others.clone() {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    net.kill(&survivor).await;
    let config = config(net, &survivor);
    net.force(&["replica", "recover", "--config", &config, "--force"]).await.succeeded();
    others.chain([survivor.as_str()]).for_each(|name| net.restart(name));
}

#[tokio::test]
async fn wallets_can_tell_that_the_log_was_forced() {
    let mut net = Devnet::start(&[]).await;
    let client = net.client.clone();
    assert_eq!(recovery(&client).await, Some(0));
    force_the_log(&mut net).await;
    eventually("wallets to be told", async || recovery(&client).await.filter(|it| *it > 0)).await;
}

fn for_each_replica(client: &Client) -> impl Iterator<Item = Client> {
    client.cluster.ledger.iter().map(|url| {
        let mut cluster = kestrel_node::cluster::Cluster::clone(&client.cluster);
        cluster.ledger = vec![url.clone()];
        client_of(cluster)
    })
}

/// Every ledger replica gives this same answer to `token`.
async fn on_every_replica(client: &Client, token: &str, method: &str) -> Result<Value, Value> {
    let mut answers = Vec::new();
    for replica in for_each_replica(client) {
        answers.push(ask(&replica, token, method, json!({})).await);
    }
    answers.dedup();
    assert_eq!(answers.len(), 1, "{answers:#?}");
    answers.remove(0)
}

/// Leaves only a disk that lacks an allocation and a token's rotation. `force` starts the group from it.
async fn banks_can_tell_what_was_lost(force: impl AsyncFnOnce(&mut Devnet)) {
    let mut net = Devnet::start(&[]).await;
    let client = net.client.clone();
    let [leaked, payee] = [0, 1].map(|bank| client.cluster.banks[bank].token.clone());
    let allocation = client.live_allocation(0, 1, coins(10)).await.unwrap();
    on_every_replica(&client, &payee, "harrowgate_getBalance").await.unwrap();
    let kept = updates(&client, &payee, &json!("0x0")).await.unwrap();
    assert_eq!(recovery(&client).await, Some(0));
    // With no builder there is no block to lose, and so no follower raises an alarm.
    let builders: Vec<_> = client.cluster.of_role(Role::Builder).collect();
    for builder in &builders {
        net.kill(&builder.name).await;
    }
    on_every_replica(&client, &payee, "harrowgate_getBalance").await.unwrap();
    net.kill(LEDGERS[0]).await;
    let lost = client.live_allocation(2, 1, coins(1)).await.unwrap();
    rotate_leaked_token(&net).await;
    let seen = updates(&client, &payee, &json!("0x0")).await.unwrap();
    for name in &LEDGERS[1..] {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }

    // No replica lets the leaked token in, however early it asks.
    let shut_out = for_each_replica(&client).map(async |replica| {
        until_ended(async || ask(&replica, &leaked, "harrowgate_getBalance", json!({})).await)
            .await;
    });
    tokio::join!(futures::future::join_all(shut_out), force(&mut net));
    let later = on_every_replica(&client, &payee, "harrowgate_getBalance").await;
    assert_eq!(later.unwrap_err()["reason"], "closed_for_review");
    let says_so = async || net.run(&["status"]).await.stdout.contains("reopen").then_some(());
    eventually("the status to ask for a review", says_so).await;
    eventually("wallets to be told", async || recovery(&client).await.filter(|it| *it > 0)).await;
    net.run(&["operator", "reopen", "--confirm-end"]).await.succeeded();

    assert_ne!(client.live_allocation(2, 1, coins(1)).await.unwrap(), lost);
    let undone = updates(&client, &payee, &seen.last().unwrap()["seq"]).await.unwrap_err();
    assert_eq!(undone["reason"], "history_restored");
    assert_eq!(undone["resumeAfter"], kept.last().unwrap()["seq"]);
    let whole = on_every_replica(&client, &payee, "harrowgate_getUpdates").await.unwrap();
    let (before, since) = whole["updates"].as_array().unwrap().split_at(kept.len());
    assert_eq!((before, &since[0]["kind"]), (&kept[..], &json!("restored")));
    assert!(since.iter().all(|new| seen.iter().all(|old| old["seq"] != new["seq"])));

    builders.iter().for_each(|builder| net.restart(&builder.name));
    let (leg, _) = client.withdraw(DEV_KEYS[0], allocation, "bank-02", coins(3)).await.unwrap();
    assert_eq!(outcome(&client, leg).await.status, "finalized");
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn banks_can_tell_what_forcing_a_stopped_replica_lost() {
    banks_can_tell_what_was_lost(async |net| {
        let config = config(net, LEDGERS[0]);
        net.force(&["replica", "recover", "--config", &config, "--force"]).await.succeeded();
        LEDGERS.into_iter().for_each(|name| net.restart(name));
    })
    .await;
}

#[tokio::test]
async fn banks_can_tell_what_forcing_the_running_replicas_lost() {
    banks_can_tell_what_was_lost(async |net| {
        LEDGERS.into_iter().for_each(|name| net.restart(name));
        let all_answer = async || {
            let shown = net.run(&["replica", "recover"]).await;
            (shown.code == Some(0) && !shown.stdout.contains("no answer")).then_some(())
        };
        eventually("every replica to answer", all_answer).await;
        net.force(&["replica", "recover", "--force"]).await.succeeded();
    })
    .await;
}

#[tokio::test]
async fn the_only_replicas_move_to_another_host_while_the_chain_runs() {
    let hosts = Hosts::new().await;
    let layout = [("workers", WORKERS), ("old", REPLICAS), ("new", REPLICAS)];
    let cluster = hosts.init(&layout[..2]).await;
    let (_workers, old) =
        tokio::join!(hosts.start(&cluster, "workers"), hosts.start(&cluster, "old"));
    let client = client_of(cluster);
    pay(&client, DEV_KEYS[0], PAYEE).await;

    let cluster = hosts.init(&layout).await;
    let _new = hosts.spawn(&cluster, "new");
    for [old, new] in [["log-1", "log-2"], ["ledger-1", "ledger-2"]] {
        let replace = ["replica", "replace", old, new, "--cluster", "deployment"];
        kestrel(hosts.home(), &replace).await.succeeded();
    }
    for mut child in old {
        child.kill().await.unwrap();
    }
    let list = kestrel(hosts.home(), &["replica", "list", "--cluster", "deployment"]).await;
    let list = list.succeeded();
    assert!(list.contains("ledger-2") && list.contains("log-2") && !list.contains("-1"), "{list}");
    pay(&client, DEV_KEYS[0], PAYEE).await;
    assert_eq!(paid(&client).await, coins(2));
}
