//! A forced recovery of Harrowgate undoes blocks that a node has stored.

use std::{fs, path::Path};

use kestrel_chain::testing;
use kestrel_protocol::log::SignedTx;
use serde_json::{Value, json};

use crate::{
    archived::{launch, pass_window},
    world::{PAYEE, Rpc, TIMEOUT, World, bob, hex, until},
};

/// The payments in block 20 before and after the recovery.
fn payments() -> [SignedTx; 2] {
    [1, 2].map(|amount| bob().pay(0, PAYEE, amount))
}

/// A chain of `length` blocks, which has been forced once. All such share their first 19.
async fn chain_with(tx: &SignedTx, length: u64) -> World {
    let world = World::new(testing::params()).await;
    world.stores().forced_s = 1;
    for number in 1..=length {
        if number == 20 {
            world.stores().append(tx.clone());
        }
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    world
}

/// Leaves `rpc-1` with the history of all the world's blocks.
async fn follow(world: &World) {
    let rpc = world.launch("rpc-1").await.ready().await;
    let head = world.stores().tip().header.number;
    until(async || world.block_file("rpc-1", head).exists()).await;
    rpc.stop().await;
}

async fn assert_alarm(rpc: Rpc) {
    let health = rpc.node.health.clone();
    tokio::select! {
        alarm = health.alarmed() => assert_eq!(alarm.name, "ledger_contradicted", "{alarm}"),
        () = until(async || health.is_ready()) => panic!("the node serves"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_history_is_undone_past_its_checkpoint_raises_an_alarm_before_it_serves() {
    let [undone, kept] = payments();
    // Harrowgate's head is before the history's, at it, or past it.
    for length in [19, 21, 30] {
        let old = chain_with(&undone, 21).await;
        follow(&old).await;
        let new = chain_with(&kept, length).await;
        fs::create_dir(new.data_dir("rpc-1")).unwrap();
        let history = |world: &World| world.data_dir("rpc-1").join("history");
        fs::rename(history(&old), history(&new)).unwrap();
        assert_alarm(new.launch("rpc-1").await).await;
    }
}

/// A history as release 0.2.0 left it: blocks 20 and 21 are undone, and new ones follow them.
async fn mixed_history() -> World {
    let [undone, kept] = payments();
    let (old, new) = (chain_with(&undone, 21).await, chain_with(&kept, 70).await);
    follow(&old).await;
    follow(&new).await;
    for number in [20, 21] {
        fs::copy(old.block_file("rpc-1", number), new.block_file("rpc-1", number)).unwrap();
    }
    // The blocks are indexed again, and nothing says that they are one chain.
    fs::remove_file(new.data_dir("rpc-1").join("history/catalog")).unwrap();
    new
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_history_that_an_earlier_release_mixed_raises_an_alarm() {
    assert_alarm(mixed_history().await.launch("rpc-1").await).await;
}

/// The end of the blocks that the node's catalog in the archive covers.
async fn archived_below(node: &kestrel_node::Node) -> u64 {
    let folder = tempfile::tempdir().unwrap();
    let setup = kestrel_history::Setup {
        folder: folder.path().into(),
        chain: node.genesis.hash,
        node: node.name.clone(),
        secret: node.own_secret,
        archive: node.open_archive().unwrap(),
        may_upload: false,
        window: Default::default(),
        turn: (0, 1),
        check_limit: std::time::Duration::MAX,
        more_keys: Box::new(|_| Vec::new()),
    };
    let recall = || kestrel_history::History::open(setup).unwrap().recall().unwrap();
    kestrel_net::blocking(recall).await.parts.last().map_or(0, |part| part.blocks.end)
}

/// Takes off what release 0.2.0 did not write, and seals the catalog again.
fn as_release_2_wrote(catalog: &Path) {
    let sealed = fs::read(catalog).unwrap();
    // That is the mark of one chain, and an empty list of parts that the archive may lack.
    let bytes = sealed[..sealed.len() - 32].strip_suffix(&[1, 0]).unwrap();
    let seal = blake3::keyed_hash(&alloy_primitives::keccak256("rpc-1").0, bytes);
    fs::write(catalog, [bytes, seal.as_bytes()].concat()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mixed_catalog_is_taken_back_from_the_archive_only_up_to_its_first_undone_block() {
    let (world, archive) = (mixed_history().await, tempfile::tempdir().unwrap());
    let [undone, kept] = payments();
    // A node that knows of no recovery, and starts past the seam, archives the mixed history.
    world.stores().forced_s = 0;
    fs::remove_dir_all(world.data_dir("rpc-1").join("checkpoints")).unwrap();
    let checkpoints = world.data_dir("rpc-2").join("checkpoints");
    let peer = world.launch("rpc-2").await.ready().await;
    world.checkpoint(&peer).await;
    peer.stop().await;
    fs::copy(world.block_file("rpc-2", 71), world.block_file("rpc-1", 71)).unwrap();
    fs::rename(checkpoints, world.data_dir("rpc-1").join("checkpoints")).unwrap();
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    assert_eq!(rpc.status(&undone).await["status"], "finalized");
    let catalog = format!("{:x}/history/catalogs/rpc-1", rpc.node.genesis.hash);
    let catalog = archive.path().join(catalog);
    // The first catalog that it uploads may end before the undone blocks.
    pass_window(&world, &rpc).await;
    until(async || archived_below(&rpc.node).await > 21).await;
    rpc.stop().await;
    as_release_2_wrote(&catalog);

    world.stores().forced_s = 1;
    fs::remove_dir_all(world.data_dir("rpc-1").join("history")).unwrap();
    let rpc = launch(&world, "rpc-1", archive.path()).await;
    let status = |tx: &SignedTx| rpc.try_call("kestrel_getTransactionStatus", json!([tx.hash]));
    until(async || status(&undone).await.is_ok()).await;
    assert_eq!(status(&undone).await, Ok(Value::Null));
    assert_eq!(rpc.status(&kept).await["blockNumber"], hex(20));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_finds_the_head_undone_is_not_answered() {
    let (world, rpc) = World::start().await;
    world.finalize(&rpc).await;
    world.stores().disowns_head = true;
    let reading = rpc.try_call("eth_getBlockByNumber", json!(["latest", false]));
    assert_eq!(reading.await.unwrap_err()["code"], -32002);
    tokio::time::timeout(TIMEOUT, rpc.node.health.alarmed()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_names_a_new_recovery_gives_no_outcome_that_it_has_yet_to_compare() {
    let (world, rpc) = World::start().await;
    let [paid, _] = payments();
    world.stores().append(paid.clone());
    world.finalize(&rpc).await;
    world.stores().ledger_is_down = true;
    // It stays in the moment between hearing of a recovery and comparing its head.
    rpc.node.data.note_forced(kestrel_protocol::Role::Ledger, 1);
    assert_eq!(rpc.call("kestrel_getRecovery", json!([])).await, hex(1));
    assert_eq!(rpc.error("eth_getTransactionReceipt", json!([paid.hash])).await["code"], -32002);

    world.stores().forced_s = 1;
    world.stores().ledger_is_down = false;
    rpc.wait_for_status(&paid, "finalized").await;
    world.finalize(&rpc).await;
    world.stores().ledger_is_down = true;
    assert_eq!(rpc.status(&paid).await["status"], "finalized");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_has_read_what_the_log_has_lost_never_names_that_recovery() {
    let (world, rpc) = World::start().await;
    let [lost, _] = payments();
    rpc.send(&lost).await;
    rpc.wait_for_status(&lost, "accepted").await;
    world.stores().log_is_lost = true;
    tokio::time::timeout(TIMEOUT, rpc.node.health.alarmed()).await.unwrap();
    assert_eq!(rpc.node.data.recovery(), 0);
}
