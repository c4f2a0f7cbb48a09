//! State snapshots go to the archive through a replica of the log, and come back the same way.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use kestrel_archive::{Archive, Location};
use kestrel_chain::Block;
use kestrel_net::CallError;
use kestrel_protocol::Position;
use kestrel_protocol::ledger::Heartbeat;
use kestrel_protocol::log::GetLogStart;

use super::History;
use super::cluster::{Cluster, LIMIT, OPTIONS};
use super::starting::LONG;
use crate::snapshot::{self, ListArchived, Slots};
use crate::{Checkpoints, archived_state};

struct Archived {
    cluster: Cluster,
    slots: Slots,
    blocks: Vec<Arc<Block>>,
}

impl Archived {
    async fn new() -> Self {
        let cluster = Cluster::new(History::new(LONG)).await;
        let folder = Location::Folder(cluster.dir.path().into());
        let slots = Slots(Archive::open(&folder, "state").unwrap());
        Slots::serve(Some(slots.clone()), &cluster.net);
        Self { blocks: cluster.history().blocks.clone(), cluster, slots }
    }

    /// Two followers each finalize their own copy of a block, and stop once the upload has ended.
    async fn upload(&self, sequence: u64, copies: [&Block; 2]) -> anyhow::Result<()> {
        let mut followers = Vec::new();
        for (name, block) in ["old", "other"].into_iter().zip(copies) {
            let net = self.cluster.open(name).await.net;
            let checkpoints = Checkpoints::unsaved(self.blocks[0].clone());
            snapshot::serve(&net, 0, checkpoints.offered());
            followers.push((net, checkpoints, Arc::new(block.clone())));
        }
        let (number, end) = (copies[0].header.number - 2, copies[0].end());
        let head = Heartbeat { number, end, ..Heartbeat::default() };
        let largest = &mut 0;
        let upload =
            snapshot::upload(&self.cluster.net, &self.slots, sequence, &head, 2_000, largest);
        let finalize = async {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                if followers.iter().all(|(_, checkpoints, _)| checkpoints.is_awaited()) {
                    followers.iter().for_each(|(_, it, block)| it.offer(block.clone()));
                }
            }
        };
        let uploaded = tokio::select! { uploaded = upload => uploaded, never = finalize => never };
        followers.iter().for_each(|(net, ..)| net.close());
        uploaded
    }

    /// Tries again while the replica has yet to notice that the followers are back.
    async fn keep(&self, sequence: u64, block: &Block) {
        while let Err(error) = self.upload(sequence, [block, block]).await {
            assert!(error.to_string().contains("fewer than two"), "{error}");
        }
    }

    async fn numbers(&self) -> Vec<u64> {
        self.slots.list().await.unwrap().iter().map(|label| label.number).collect()
    }

    fn slot(&self, name: &str) -> PathBuf {
        self.cluster.dir.path().join("state").join(name)
    }

    async fn start_of_a_new_node(&self) -> u64 {
        let node = self.cluster.open("new").await;
        let (start, _) = self.cluster.catch_up(&node, OPTIONS).await;
        assert!(node.net.accused().is_empty());
        start
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_thin_out_with_age_and_a_node_with_no_peer_takes_the_newest() {
    let archive = Archived::new().await;
    for number in 2..=6 {
        archive.keep(number as u64 - 1, &archive.blocks[number]).await;
    }
    assert_eq!(archive.numbers().await, [6, 3, 5]);
    assert_eq!(archive.start_of_a_new_node().await, 6);

    let reader = archive.cluster.open("other").await;
    for (latest, found) in [(6, Some(6)), (4, Some(3)), (2, None)] {
        let block = archived_state(&reader.net, &reader.genesis.params, latest).await;
        assert_eq!(block.map(|it| it.hash()), found.map(|it: usize| archive.blocks[it].hash()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_broken_follower_changes_nothing_in_the_archive() {
    let archive = Archived::new().await;
    let mut wrong = (*archive.blocks[5]).clone();
    wrong.state = archive.blocks[4].state.clone();
    let refused = archive.upload(1, [&archive.blocks[5], &wrong]).await.unwrap_err();
    assert!(refused.to_string().contains("sent different snapshots"), "{refused}");
    assert!(archive.numbers().await.is_empty());

    archive.keep(1, &archive.blocks[3]).await;
    assert!(archive.upload(3, [&wrong, &archive.blocks[5]]).await.is_err());
    assert_eq!(archive.start_of_a_new_node().await, 3);
    assert_eq!(fs::read_dir(archive.slot("")).unwrap().count(), 1);
}

/// An earlier release left such code where a deployment was rolled back.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_code_that_no_account_has_still_agrees_with_the_others() {
    let archive = Archived::new().await;
    let mut stale = (*archive.blocks[5]).clone();
    let changes = kestrel_state::Changes { code: vec![vec![0x2a].into()], ..Default::default() };
    stale.state = stale.state.apply(&changes);
    archive.upload(1, [&archive.blocks[5], &stale]).await.unwrap();
    assert_eq!(archive.start_of_a_new_node().await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_passes_over_snapshots_that_are_damaged_cut_short_or_undone_by_a_restore() {
    let archive = Archived::new().await;
    let rival = History::new(LONG + 1).blocks[6].clone();
    let blocks = [&archive.blocks[2], &archive.blocks[3], &archive.blocks[4], &archive.blocks[5]];
    for (slot, block) in blocks.into_iter().chain([&rival]).enumerate() {
        archive.keep(1 << slot, block).await;
    }
    let damage = |slot, change: fn(&mut Vec<u8>)| {
        let mut bytes = fs::read(archive.slot(slot)).unwrap();
        change(&mut bytes);
        fs::write(archive.slot(slot), bytes).unwrap();
    };
    damage("03", |bytes| *bytes.iter_mut().nth_back(50).unwrap() ^= 1);
    damage("02", |bytes| bytes.truncate(bytes.len() - 1));
    damage("01", |label| label[30] ^= 1);
    assert_eq!(archive.numbers().await, [2, 4, 5, 6]);
    assert_eq!(archive.start_of_a_new_node().await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_away_and_then_slow_is_waited_for_once_the_log_has_dropped_records() {
    let archive = Archived::new().await;
    archive.keep(1, &archive.blocks[4]).await;
    let (net, slots) = (&archive.cluster.net, archive.slots.clone());
    net.handle(|_, GetLogStart| async { Ok(Position(1)) });
    let is_away = Arc::new(AtomicBool::new(true));
    net.handle(move |_, ListArchived| {
        let (slots, is_away) = (slots.clone(), is_away.swap(false, SeqCst));
        async move {
            if is_away {
                return Err(CallError::Unavailable("the archive is away".into()));
            }
            tokio::time::sleep(Duration::from_secs(4)).await;
            Ok(slots.list().await.unwrap())
        }
    });
    let reader = archive.cluster.open("other").await;
    let block = archived_state(&reader.net, &reader.genesis.params, 6);
    let block = tokio::time::timeout(LIMIT, block).await.unwrap();
    assert_eq!(block.map(|it| it.hash()), Some(archive.blocks[4].hash()));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archived_state_is_taken_when_a_restored_log_starts_past_the_committed_head() {
    let archive = Archived::new().await;
    archive.keep(1, &archive.blocks[4]).await;
    let start = archive.cluster.history().head().end().next();
    archive.cluster.net.handle(move |_, GetLogStart| async move { Ok(start) });
    assert_eq!(archive.start_of_a_new_node().await, 4);
}
