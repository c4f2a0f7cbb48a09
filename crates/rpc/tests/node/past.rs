//! State, calls and traces at blocks that have left memory.

use std::fs;

use alloy_primitives::TxKind;
use kestrel_archive::{Location, Settings};
use kestrel_chain::testing::{self, unsigned};
use kestrel_faults::{Fault, Injector, Syncs};
use serde_json::{Value, json};

use crate::{
    overriding::{at, returning},
    reference::RandomChain,
    world::{PAYEE, Rpc, World, alice, hex, until},
};

/// More blocks than memory keeps.
const PAST_MEMORY: usize = 135;

async fn balance_at(rpc: &Rpc, number: u64) -> Result<Value, String> {
    let balance = rpc.try_call("eth_getBalance", json!([PAYEE, hex(number)])).await;
    balance.map_err(|error| {
        assert_eq!(error["code"], -32002, "{error}");
        error["message"].as_str().unwrap().into()
    })
}

/// Block `n` leaves the payee with `n` times `amount`.
fn pay_in_each_block(world: &World, count: u64, amount: u128) {
    for _ in 0..count {
        let mut stores = world.stores();
        let nonce = stores.tip().header.number;
        stores.append(alice().pay(nonce, PAYEE, amount));
        let block = stores.propose();
        stores.commit(&block);
    }
}

async fn keeping(world: &World, archive: Option<Settings>) -> Rpc {
    let mut node = world.open("rpc-1").await;
    (node.keeps_past_state, node.archive) = (true, archive);
    world.run(node).ready().await
}

async fn until_balance(rpc: &Rpc, number: u64, expected: u64) {
    until(async || {
        balance_at(rpc, number).await.inspect(|it| assert_eq!(*it, hex(expected))).is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_past_is_the_reference_executors_after_a_restart_and_after_a_wipe() {
    let mut chain = RandomChain::new(1).await;
    let rpc = chain.launch("rpc-1").await;
    chain.grow(6, 25);
    chain.grow(PAST_MEMORY, 1);
    chain.grow(2, 25);
    chain.until_recorded(&rpc).await;
    let last = chain.head();
    chain.check(&rpc, [1, 2, 3, last - 1]).await;

    chain.checkpoint(&rpc).await;
    rpc.stop().await;
    chain.grow(2, 25);
    chain.world.stores().was_read_from_start = false;
    let rpc = chain.launch("rpc-1").await;
    chain.until_recorded(&rpc).await;
    chain.check(&rpc, [4, 5, last, chain.head()]).await;
    assert!(!chain.world.stores().was_read_from_start, "a restart derived the chain again");

    rpc.stop().await;
    fs::remove_dir_all(chain.world.data_dir("rpc-1").join("history")).unwrap();
    let rpc = chain.launch("rpc-1").await;
    chain.until_recorded(&rpc).await;
    let newest = json!([hex(last), false]);
    rpc.wait_for("eth_getBlockByNumber", newest, |_| true).await;
    rpc.wait_for("eth_getTransactionReceipt", json!([alice().pay(9_999, PAYEE, 1).hash]), |_| true)
        .await;
    chain.check(&rpc, [1, 6, last, chain.head()]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_past_is_the_reference_executors_on_other_traffic() {
    for seed in 2..5 {
        let mut chain = RandomChain::new(seed).await;
        chain.grow(3, 30);
        chain.grow(PAST_MEMORY, 0);
        let rpc = chain.launch("rpc-1").await;
        chain.until_recorded(&rpc).await;
        chain.check(&rpc, 1..=3).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_keeps_no_past_state_says_so_and_still_traces_what_is_in_memory() {
    let mut chain = RandomChain::new(5).await;
    let rpc = chain.world.launch("rpc-1").await.ready().await;
    chain.grow(PAST_MEMORY, 1);
    chain.grow(1, 30);
    // A block leaves memory when a later one is finalized, once the history has it.
    until(async || chain.world.block_file("rpc-1", chain.head()).exists()).await;
    chain.grow(1, 0);
    let says = |it: String| it.contains("not set to keep past_state");
    until(async || balance_at(&rpc, 1).await.is_err_and(says)).await;
    rpc.wait_for("eth_blockNumber", json!([]), |head| *head == hex(chain.head())).await;
    chain.check(&rpc, [PAST_MEMORY as u64 + 1]).await;
    let listed = rpc.error("kestrel_getTransfers", json!([{ "address": PAYEE }])).await;
    assert!(listed["message"].as_str().unwrap().contains("wallet_index"), "{listed}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_rebuild_its_past_says_so_until_it_can() {
    let (world, rpc) = World::start().await;
    pay_in_each_block(&world, 5, 1);
    world.checkpoint(&rpc).await;
    rpc.stop().await;
    world.stores().hides_start = true;
    let rpc = keeping(&world, None).await;
    assert!(balance_at(&rpc, 3).await.unwrap_err().contains("still rebuilding"));
    world.stores().hides_start = false;
    until_balance(&rpc, 3, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn past_state_from_another_history_or_with_damage_is_never_served_and_is_made_again() {
    let mut stopped = Vec::new();
    for amount in [1, 1_000] {
        let world = World::new(testing::params()).await;
        pay_in_each_block(&world, 5, amount);
        let rpc = keeping(&world, None).await;
        world.checkpoint(&rpc).await;
        rpc.stop().await;
        stopped.push(world);
    }
    let [own, other] = [0, 1].map(|at| stopped[at].data_dir("rpc-1").join("history/past-state"));
    // A store's threads outlive its node a little.
    until(async || fs::rename(&own, own.with_extension("old")).is_ok()).await;
    fs::rename(other, &own).unwrap();
    let rpc = keeping(&stopped[0], None).await;
    let is_right = async |rpc: &Rpc| {
        let balance = rpc.try_call("eth_getBalance", json!([PAYEE, "0x3"])).await;
        balance.inspect(|it| assert_eq!(*it, hex(3))).is_ok()
    };
    until(async || is_right(&rpc).await).await;

    rpc.stop().await;
    let is_journal = |path: &std::path::PathBuf| path.extension().is_some_and(|it| it == "jnl");
    for journal in fs::read_dir(&own).unwrap().map(|it| it.unwrap().path()).filter(is_journal) {
        let mut bytes = fs::read(&journal).unwrap();
        bytes[..600].iter_mut().step_by(7).for_each(|byte| *byte ^= 0x10);
        fs::write(journal, bytes).unwrap();
    }
    let rpc = keeping(&stopped[0], None).await;
    until(async || is_right(&rpc).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn state_is_kept_for_the_window_and_then_given_up() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(testing::params()).await);
    // A block takes 2 s, so the window has 300.
    let archive = Settings::new(Location::Folder(folder.path().into()), "10m".parse().unwrap());
    let rpc = keeping(&world, Some(archive)).await;
    pay_in_each_block(&world, 400, 1);
    until(async || balance_at(&rpc, 50).await.is_err_and(|it| it.contains("no longer kept"))).await;
    let oldest = balance_at(&rpc, 50).await.unwrap_err();
    let oldest: u64 = oldest.rsplit(' ').next().unwrap().parse().unwrap();
    assert!((51..=100).contains(&oldest), "{oldest}");
    for number in oldest..=400 {
        until_balance(&rpc, number, number).await;
    }
    // Its ancestors have left the window, and a call still sees their hashes.
    let reader = at(PAYEE, json!({ "code": returning("600140") }));
    let hash = rpc.call("eth_call", json!([{ "to": PAYEE }, hex(100), reader])).await;
    assert_eq!(hash, rpc.call("eth_getBlockByNumber", json!(["0x1", false])).await["hash"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_block_takes_estimates_and_simulations_by_its_own_rules_but_no_proofs() {
    let world = World::new(testing::params()).await;
    pay_in_each_block(&world, 2, 1);
    world.stores().amend(|params| params.limits.tx_gas = 1_000_000);
    pay_in_each_block(&world, 4, 1);
    let rpc = keeping(&world, None).await;
    world.checkpoint(&rpc).await;
    rpc.stop().await;
    let rpc = keeping(&world, None).await;
    until_balance(&rpc, 1, 1).await;
    let gas_left = async |block| {
        let code = at(PAYEE, json!({ "code": returning("5a") }));
        let left = rpc.call("eth_call", json!([{ "to": PAYEE }, hex(block), code])).await;
        u64::from_str_radix(&left.as_str().unwrap()[50..], 16).unwrap()
    };
    assert!(gas_left(1).await > 1_000_000 && gas_left(6).await < 1_000_000);
    let paying = |value| json!({ "from": PAYEE, "to": alice().address, "value": hex(value) });
    assert_eq!(rpc.call("eth_estimateGas", json!([paying(2), "0x2"])).await, hex(21_000));
    assert_eq!(rpc.error("eth_estimateGas", json!([paying(3), "0x2"])).await["code"], -32000);
    let payload = json!({ "blockStateCalls": [{ "calls": [paying(2)] }] });
    let simulated = rpc.call("eth_simulateV1", json!([payload, "0x2"])).await;
    let real = rpc.call("eth_getBlockByNumber", json!(["0x2", false])).await;
    assert_eq!((&simulated[0]["parentHash"], &simulated[0]["number"]), (&real["hash"], &hex(3)));
    assert_eq!(rpc.error("eth_getProof", json!([PAYEE, [], "0x2"])).await["code"], -32002);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn contracts_that_an_upgrade_installs_are_absent_before_it() {
    let wallets = [alice().address];
    let (genesis, block) = testing::genesis_of_version(3, testing::params(), &wallets);
    let world = World::of(&genesis, block, &wallets).await;
    world.stores().amend(|_| ());
    pay_in_each_block(&world, 1, 1);
    let deployer = "0x4e59b44847b379578588920cA78FbF26c0B4956C".parse().unwrap();
    let salted = alice().sign(unsigned(1, TxKind::Call(deployer), 0, vec![0; 33]));
    world.stores().append(salted.clone());
    let rpc = keeping(&world, None).await;
    world.checkpoint(&rpc).await;
    rpc.stop().await;
    let rpc = keeping(&world, None).await;
    until_balance(&rpc, 1, 1).await;
    assert_eq!(rpc.call("eth_getCode", json!([deployer, "0x1"])).await, "0x");
    let options = json!({ "tracer": "callTracer" });
    let trace = rpc.call("debug_traceTransaction", json!([salted.hash, options])).await;
    assert_eq!(trace["calls"][0]["type"], "CREATE2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_cannot_be_made_stops_no_block_and_is_reported_and_catches_up_later() {
    let world = World::new(testing::params()).await;
    let obstacle = world.data_dir("rpc-1").join("history/past-state");
    let mut node = world.open("rpc-1").await;
    fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
    fs::write(&obstacle, "").unwrap();
    node.keeps_past_state = true;
    let rpc = world.run(node).ready().await;
    let is_reported = || rpc.node.health.status().details.contains_key("archiveProblem");
    until(async || is_reported()).await;
    pay_in_each_block(&world, PAST_MEMORY as u64, 1);
    until(async || world.block_file("rpc-1", PAST_MEMORY as u64).exists()).await;
    world.finalize(&rpc).await;
    assert!(balance_at(&rpc, 2).await.unwrap_err().starts_with("missing trie node"));

    fs::remove_file(obstacle).unwrap();
    until_balance(&rpc, 2, 2).await;
    until(async || !is_reported()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_final_transaction_does_not_count_as_open_while_its_block_waits_for_the_disk() {
    let ((world, rpc), injector) = (World::start().await, Injector::default());
    let (folder, record) = (rpc.node.data_dir.join("history"), tempfile::tempdir().unwrap());
    let _machine = injector.catch_syncs(&folder, record.path()).unwrap();
    let _stuck = injector.inject(Fault::StuckSync { only: Syncs::default() });
    let [paid, next, queued] = [0, 1, 5].map(|nonce| alice().pay(nonce, PAYEE, 1));
    [&paid, &queued].into_iter().for_each(|tx| _ = world.stores().append(tx.clone()));
    let block = world.stores().propose();
    world.stores().append(next.clone());
    world.stores().commit(&block);
    rpc.wait_for_status(&paid, "finalized").await;
    rpc.wait_for_status(&next, "accepted").await;
    assert_eq!(rpc.call("kestrel_getPipeline", json!([])).await["openTransactions"], hex(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recorder_that_is_stuck_is_reported_and_no_state_is_said_to_be_gone() {
    let (world, injector) = (World::new(testing::params()).await, Injector::default());
    let rpc = keeping(&world, None).await;
    pay_in_each_block(&world, 5 + PAST_MEMORY as u64, 1);
    until(async || rpc.call("eth_blockNumber", json!([])).await == hex(5 + PAST_MEMORY as u64))
        .await;
    until_balance(&rpc, 2, 2).await;
    let (folder, record) =
        (rpc.node.data_dir.join("history/past-state"), tempfile::tempdir().unwrap());
    let _machine = injector.catch_syncs(&folder, record.path()).unwrap();
    let stuck = injector.inject(Fault::StuckSync { only: Syncs::default() });
    let is_reported = || rpc.node.health.status().details.contains_key("archiveProblem");
    until(async || {
        pay_in_each_block(&world, 5, 1);
        balance_at(&rpc, 2).await.is_err() && is_reported()
    })
    .await;
    assert!(balance_at(&rpc, 2).await.unwrap_err().contains("cannot be read yet"));
    drop(stuck);
    until_balance(&rpc, 2, 2).await;
    until(async || !is_reported()).await;
}
