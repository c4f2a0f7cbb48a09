//! What a forced recovery must not leave behind: blocks over lost records, a barred builder, a
//! signing key that was undone, or a review that nobody made.

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256};
use kestrel::wallet::DEV_KEYS;
use kestrel_faults::{Control, Fault};
use kestrel_node::heard::{GetHeardHead, RECOVERED};
use kestrel_protocol::{Role, SecretKey, ledger::GetHead};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    following::{FOLLOWERS, ONE_OF_EACH},
    harness::{Devnet, Ran, coins, eventually, kestrel, outcome, pay},
    limping::set_fault,
    restoring::ask,
};

const PAYEE: Address = Address::repeat_byte(0xaa);

async fn start() -> Devnet {
    let net = Devnet::start(&[ONE_OF_EACH, &["--faults", "--block-time", "1s"]].concat()).await;
    pay(&net.client, DEV_KEYS[0], PAYEE).await;
    net
}

fn names(net: &Devnet, role: Role) -> Vec<String> {
    net.client.cluster.of_role(role).map(|node| node.name.clone()).collect()
}

async fn operator(net: &Devnet, method: &str, params: Value) -> Value {
    ask(&net.client, &net.client.cluster.operator_token, method, params).await.unwrap()
}

/// Cuts the verifier off from the builder, so that blocks are built and proved, and none commits.
/// Returns once each replica of the ledger has the last block that did.
async fn stop_commits(net: &Devnet) {
    set_fault(net, "verifier-1", Some(Fault::cut(["builder-1"]))).await;
    // A confirmation that got through just before may still make a commit.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let is_stuck = async || {
        let status = net.client.node_status(net.node("builder-1")).await?;
        status.details.get("waitingFor")?.as_str()?.contains("confirmation").then_some(())
    };
    eventually("the builder wait for a confirmation", is_stuck).await;
    let head = operator(net, "harrowgate_getHead", json!({})).await["number"].take();
    let head = u64::from_str_radix(&head.as_str().unwrap()[2..], 16).unwrap();
    for name in names(net, Role::Ledger) {
        let has_it = async || {
            (net.client.node_status(net.node(&name)).await?.details.get("head")? == head)
                .then_some(())
        };
        eventually("a replica reach the head", has_it).await;
    }
}

pub async fn lose_all_but(net: &mut Devnet, role: Role, survivor: &str) {
    for name in names(net, role).iter().filter(|name| *name != survivor) {
        net.kill(name).await;
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
}

pub async fn order(net: &Devnet, survivor: &str, flags: &[&str]) -> Ran {
    let config = net.node(survivor).config.to_str().unwrap();
    net.force(&[&["replica", "recover", "--config", config, "--force"], flags].concat()).await
}

pub async fn start_group(net: &mut Devnet, role: Role) {
    names(net, role).iter().for_each(|name| net.restart(name));
    net.leader(role).await;
}

/// Loses every disk of a group but that of `survivor`, which has been killed, and goes on from it.
pub async fn force(net: &mut Devnet, role: Role, survivor: &str) {
    lose_all_but(net, role, survivor).await;
    order(net, survivor, &[]).await.succeeded();
    start_group(net, role).await;
}

/// Has Harrowgate hold a withdrawal that `log-3` lacks, in a block that has been sealed.
async fn hold_what_will_be_lost(net: &mut Devnet) -> (B256, B256) {
    let allocation = net.client.live_allocation(0, 1, coins(10)).await.unwrap();
    stop_commits(net).await;
    net.kill("log-3").await;
    let send =
        async || net.client.withdraw(DEV_KEYS[1], allocation, "bank-02", coins(1)).await.ok();
    let (hash, id) = eventually("a send", send).await;
    let is_held = async || {
        let shown = operator(net, "harrowgate_getAllocation", json!({ "id": allocation })).await;
        (shown["held"] != "0x0").then_some(())
    };
    eventually("the hold", is_held).await;
    net.client.wait_for(hash, |seen| seen.block_number.is_some()).await;
    (allocation, id)
}

/// Starts the followers on empty disks, as the manual says, and checks that the chain goes on.
async fn go_on_with_new_followers(net: &mut Devnet, allocation: B256) {
    for name in FOLLOWERS {
        net.kill(name).await;
        Control::beside(&net.node(name).config).remove("test").ok();
        fs::remove_dir_all(&net.node(name).data_dir).unwrap();
    }
    FOLLOWERS.into_iter().for_each(|name| net.restart(name));
    net.until_ready("rpc-1").await;
    let (hash, _) =
        net.client.withdraw(DEV_KEYS[2], allocation, "bank-02", coins(1)).await.unwrap();
    let ends = async || {
        assert_eq!(operator(net, "harrowgate_listBars", json!({})).await["bars"], json!([]));
        let status: Value =
            net.client.rpc("kestrel_getTransactionStatus", json!([hash])).await.ok()?;
        (status["status"] == "finalized").then_some(())
    };
    eventually("a new withdrawal settle", ends).await;
    assert_eq!(outcome(&net.client, hash).await.status, "finalized");
    net.run(&["audit"]).await.succeeded();
}

#[tokio::test]
async fn followers_that_are_cut_off_from_a_forced_log_commit_nothing_over_its_lost_records() {
    let mut net = start().await;
    let (allocation, id) = hold_what_will_be_lost(&mut net).await;
    let head = operator(&net, "harrowgate_getHead", json!({})).await["number"].take();
    // The verifier seals the block, and its proof reaches the builder.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let logs = names(&net, Role::Log);
    set_fault(&net, "builder-1", Some(Fault::cut(&logs))).await;
    let both = logs.iter().map(String::as_str).chain(["builder-1"]);
    set_fault(&net, "verifier-1", Some(Fault::cut(both))).await;
    force(&mut net, Role::Log, "log-3").await;
    let ledger = net.client.cluster.operator_net().unwrap().group(Role::Ledger);
    let has_heard = async || {
        let head = ledger.call(&GetHead, Duration::from_secs(5)).await.ok()?;
        head.log_forced_s.filter(|forced_s| *forced_s > 0)
    };
    eventually("Harrowgate hear of the recovery", has_heard).await;

    set_fault(&net, "verifier-1", Some(Fault::cut(&logs))).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(operator(&net, "harrowgate_getHead", json!({})).await["number"], head);
    go_on_with_new_followers(&mut net, allocation).await;
    assert_eq!(operator(&net, "harrowgate_getWithdrawal", json!({ "id": id })).await, Value::Null);
}

/// Nothing shows when the verifier has sealed the block, and a cut before that shows nothing. So
/// three tests wait for different times.
async fn no_block_commits_before_a_forced_log_has_reached_harrowgate(wait_s: u64) {
    let mut net = start().await;
    let (_, id) = hold_what_will_be_lost(&mut net).await;
    tokio::time::sleep(Duration::from_secs(wait_s)).await;
    let logs = names(&net, Role::Log);
    let ledgers = names(&net, Role::Ledger);
    for name in ledgers.iter().map(String::as_str).chain(["builder-1"]) {
        set_fault(&net, name, Some(Fault::cut(&logs))).await;
    }
    let both = logs.iter().map(String::as_str).chain(["builder-1"]);
    set_fault(&net, "verifier-1", Some(Fault::cut(both))).await;
    lose_all_but(&mut net, Role::Log, "log-3").await;
    let unheard = order(&net, "log-3", &[]).await;
    if unheard.code != Some(0) {
        unheard.failed_naming(&["Nothing was changed", "--without-harrowgate"]);
        // The command reaches Harrowgate, and the forced log never does.
        for name in &ledgers {
            set_fault(&net, name, None).await;
        }
        order(&net, "log-3", &[]).await.succeeded();
        for name in &ledgers {
            set_fault(&net, name, Some(Fault::cut(&logs))).await;
        }
    }
    start_group(&mut net, Role::Log).await;
    set_fault(&net, "verifier-1", Some(Fault::cut(&logs))).await;
    for _ in 0..60 {
        let paid = operator(&net, "harrowgate_getWithdrawal", json!({ "id": id })).await;
        assert!(paid.is_null(), "a block committed over lost records");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn no_block_commits_over_lost_records_after_a_wait_of_2_s() {
    no_block_commits_before_a_forced_log_has_reached_harrowgate(2).await;
}

#[tokio::test]
async fn no_block_commits_over_lost_records_after_a_wait_of_10_s() {
    no_block_commits_before_a_forced_log_has_reached_harrowgate(10).await;
}

#[tokio::test]
async fn no_block_commits_over_lost_records_after_a_wait_of_30_s() {
    no_block_commits_before_a_forced_log_has_reached_harrowgate(30).await;
}

#[tokio::test]
async fn a_builder_is_not_barred_for_records_that_the_log_lost_even_before_harrowgate_has_heard() {
    let mut net = start().await;
    let (allocation, _) = hold_what_will_be_lost(&mut net).await;
    let ledgers = names(&net, Role::Ledger);
    for name in &ledgers {
        set_fault(&net, name, Some(Fault::cut(names(&net, Role::Log)))).await;
    }
    lose_all_but(&mut net, Role::Log, "log-3").await;
    order(&net, "log-3", &["--without-harrowgate"]).await.succeeded();
    start_group(&mut net, Role::Log).await;
    net.kill("verifier-1").await;
    fs::remove_dir_all(&net.node("verifier-1").data_dir).unwrap();
    net.restart("verifier-1");
    net.until_ready("verifier-1").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    for name in &ledgers {
        set_fault(&net, name, None).await;
    }
    go_on_with_new_followers(&mut net, allocation).await;
}

#[tokio::test]
async fn a_verifier_goes_back_to_its_key_when_a_forced_ledger_undoes_a_change() {
    let mut net = start().await;
    let seed = B256::repeat_byte(7);
    let keys = net.node("verifier-1").config.with_file_name("participant.keys");
    fs::write(keys, seed.to_string()).unwrap();
    net.kill("verifier-1").await;
    net.restart("verifier-1");
    net.until_ready("verifier-1").await;
    stop_commits(&net).await;
    net.kill("ledger-3").await;

    let confirmers = operator(&net, "harrowgate_getConfirmers", json!({})).await;
    let participant = confirmers["confirmers"].as_object().unwrap().keys().next().unwrap();
    let key = B256::from(SecretKey::from(seed).public()).to_string();
    net.run(&["operator", "set-confirmer", participant, &key]).await.succeeded();
    // Nothing shows when the builder and the verifier have taken up the new key.
    tokio::time::sleep(Duration::from_secs(2)).await;
    force(&mut net, Role::Ledger, "ledger-3").await;
    set_fault(&net, "verifier-1", None).await;
    crate::restoring::until_review_has_begun(&net.client.cluster).await;
    net.run(&["operator", "reopen", "--confirm-end"])
        .await
        .failed_naming(&[participant, "set-confirmer"]);
    // The key that it has already raises no epoch, so only the recovery tells the verifier.
    let old = confirmers["confirmers"][participant].as_str().unwrap();
    net.run(&["operator", "set-confirmer", participant, old]).await.succeeded();
    tokio::join!(
        crate::restoring::reopen_without_consent(&net),
        pay(&net.client, DEV_KEYS[0], PAYEE)
    );
}

#[tokio::test]
async fn a_reopen_that_was_waiting_does_not_open_the_recovery_that_ends_its_wait() {
    let mut net = start().await;
    stop_commits(&net).await;
    net.kill("ledger-3").await;
    for name in ["ledger-1", "ledger-2"] {
        net.signal(name, Signal::SIGSTOP);
    }
    let home = net.home().to_owned();
    let (waited, ()) =
        tokio::join!(kestrel(&home, &["operator", "reopen", "--confirm-end"]), async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            force(&mut net, Role::Ledger, "ledger-3").await;
        });
    assert_ne!(waited.code, Some(0), "{waited:?}");
    let balance = async || {
        ask(&net.client, &net.client.cluster.banks[0].token, "harrowgate_getBalance", json!({}))
            .await
    };
    assert_eq!(balance().await.unwrap_err()["reason"], "closed_for_review");
    kestrel(&home, &["operator", "reopen", "--confirm-end"]).await.succeeded();
    balance().await.unwrap();
}

/// An rpc node may reach only one of them.
#[tokio::test]
async fn every_replica_of_the_log_tells_of_a_forced_ledger() {
    let mut net = start().await;
    let (rpc, limit) = (net.acting_as("rpc-1"), Duration::from_secs(5));
    let ask_head = async || rpc.group(Role::Ledger).call(&GetHead, limit).await.ok();
    let question = GetHeardHead(eventually("the head", ask_head).await.recovery());
    net.kill("ledger-1").await;
    force(&mut net, Role::Ledger, "ledger-1").await;
    for name in names(&net, Role::Log) {
        let tells = async || {
            rpc.peer(&name).call(&question, limit).await.ok().filter(|it| *it == RECOVERED)
        };
        eventually("a replica tell of the recovery", tells).await;
    }
}
