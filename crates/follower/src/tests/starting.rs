//! Where a follower starts: at genesis, at its own checkpoint, or at a peer's snapshot.

use std::{sync::Arc, time::Duration};

use kestrel_chain::{Block, Chain, Mode};
use kestrel_node::set_aside::SetAside;
use kestrel_protocol::{Position, genesis::BulkWallets, log::GetLogStart};

use super::History;
use super::cluster::{Cluster, OPTIONS, saved};
use crate::store::{self, Offer, Store};
use crate::{Checkpoints, Fate, Options, StartError, snapshot};

/// Enough records that a new builder prefers a snapshot.
pub const LONG: u64 = 300_000;

/// Where a new node starts when its only peer offers `block`, and whether it names that peer.
async fn start_beside(
    cluster: &Cluster,
    generation: u64,
    block: Block,
    options: Options,
) -> (u64, bool) {
    let offered = Checkpoints::unsaved(Arc::new(block)).offered();
    snapshot::serve(&cluster.open("old").await.net, generation, offered);
    let node = cluster.open("new").await;
    (cluster.catch_up(&node, options).await.0, node.net.accused().contains_key("old"))
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_replays_another_takes_its_snapshot_and_both_restart_from_disk() {
    let cluster = Cluster::new(History::new(LONG)).await;
    let (old, new) = (cluster.open("old").await, cluster.open("new").await);
    let (replayed_from, first) = cluster.catch_up(&old, OPTIONS).await;
    let (joined_at, second) = cluster.catch_up(&new, OPTIONS).await;
    assert_eq!((replayed_from, joined_at), (0, 6));

    saved(&old, "delta").await;
    saved(&new, "image").await;
    drop((first, second));
    [old, new].iter().for_each(|node| node.net.close());
    let old = cluster.open("old").await;
    assert!(cluster.catch_up(&old, OPTIONS).await.0 >= 2);
    old.net.close();
    assert_eq!(cluster.catch_up(&cluster.open("new").await, OPTIONS).await.0, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_harrowgate_did_not_commit_is_not_used() {
    let rival = History::new(LONG + 1).blocks[4].clone();
    let cluster = Cluster::new(History::new(LONG)).await;
    assert_eq!(start_beside(&cluster, 0, (*rival).clone(), OPTIONS).await, (0, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_with_another_state_is_not_used() {
    let cluster = Cluster::new(History::new(LONG)).await;
    let blocks = cluster.history().blocks.clone();
    let mut wrong = (*blocks[4]).clone();
    wrong.state = blocks[3].state.clone();
    assert_eq!(start_beside(&cluster, 0, wrong, OPTIONS).await, (0, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_with_another_start_is_not_used() {
    let cluster = Cluster::new(History::new(LONG)).await;
    let mut wrong = (*cluster.history().blocks[4]).clone();
    wrong.start = Position(0);
    assert_eq!(start_beside(&cluster, 0, wrong, OPTIONS).await, (0, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_of_another_generation_gives_no_snapshot_and_is_not_blamed() {
    let rival = History::new(LONG + 1).blocks[4].clone();
    let cluster = Cluster::new(History::new(LONG)).await;
    assert_eq!(start_beside(&cluster, 1, (*rival).clone(), OPTIONS).await, (0, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_used_only_up_to_the_latest_start() {
    for (latest, start) in [(3, 0), (4, 4)] {
        let cluster = Cluster::new(History::new(LONG)).await;
        let block = (*cluster.history().blocks[4]).clone();
        let options = Options { mode: Mode::Speculate, latest_start: Some(latest) };
        assert_eq!(start_beside(&cluster, 0, block, options).await, (start, false));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_genesis_is_refused() {
    let cluster = Cluster::new(History::new(0)).await;
    std::fs::write(cluster.dir.path().join(BulkWallets::FILE), Vec::from_iter(100..160)).unwrap();
    let refusal = crate::start(&cluster.open("new").await, OPTIONS).await.err();
    assert!(matches!(refusal, Some(StartError::GenesisHash { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_from_a_block_in_flight_is_told_its_fate_and_is_no_evidence_against_harrowgate() {
    for (idle_cuts, expected) in [(0, Fate::Committed), (1, Fate::Lost)] {
        let cluster = Cluster::new(History::new(0).up_to(3)).await;
        let (node, sealed) = (cluster.open("new").await, History::new(idle_cuts).blocks);
        let (folder, params) = (store::folder(&node), &node.genesis.params);
        let (mut saved, _) = Store::open(folder, params, 0, || Ok((*sealed[0]).clone())).unwrap();
        saved.save(&sealed[1].clone().into()).unwrap();
        saved.save(&Offer { block: sealed[5].clone(), committed: 1, note: "note".into() }).unwrap();

        let follower = crate::start(&node, OPTIONS).await.unwrap();
        assert_eq!((follower.head.hash(), &follower.note[..]), (sealed[5].hash(), &b"note"[..]));
        let mut fate = follower.inputs.fate_of_start();
        assert_eq!(*fate.borrow(), Fate::InFlight);
        cluster.replace(History::new(0), 0);
        assert_eq!(*fate.wait_for(|fate| *fate != Fate::InFlight).await.unwrap(), expected);
        assert_eq!(node.health.alarm(), None);

        drop(follower);
        crate::discard_provisional(&node).unwrap();
        assert_eq!(cluster.catch_up(&node, OPTIONS).await.0, 1);
    }
}

/// Whether a restored node that offers no block starts over, once a peer has a snapshot and the log's
/// window has moved past the node's start.
async fn starts_over(catches_up: bool) -> bool {
    let cluster = Cluster::new(History::new(100)).await;
    let (node, head) = (cluster.open("new").await, cluster.history().head().clone());
    SetAside::checkpoints(&node.data_dir).next_copy().unwrap();
    let mut follower = crate::start(&node, OPTIONS).await.unwrap();
    let mut chain = Chain::new(follower.head.clone());
    while catches_up && !follower.inputs.has_caught_up(&chain) {
        follower.inputs.next(&chain).await.feed(&mut chain);
        while chain.has_work() {
            chain.advance().unwrap();
        }
    }
    cluster.net.handle(|_, GetLogStart| async { Ok(Position(1)) });
    let peer = cluster.open("old").await;
    snapshot::serve(&peer.net, 0, Checkpoints::unsaved(head).offered());
    tokio::time::timeout(Duration::from_secs(30), node.data.left()).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_node_starts_over_from_a_snapshot_only_until_it_has_caught_up() {
    assert_eq!(tokio::join!(starts_over(false), starts_over(true)), (true, false));
}
