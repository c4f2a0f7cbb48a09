//! Choosing the block to start from, and starting everything that runs beside a role.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use bytes::Bytes;
use kestrel_chain::{Block, GenesisError, Mode, genesis_block};
use kestrel_net::SetupError;
use kestrel_node::Node;
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::{BlockHash, Genesis, Position, Proposal, Role, log::GetLogStart};
use rayon::prelude::*;
use tokio::{sync::watch, time::timeout};

use super::checkpoints::Offered;
use super::cores::Cores;
use super::snapshot::{self, GetSnapshot, Wanted};
use super::store::{self, Offer, ProvisionalStart, Store};
use super::watchdog::{Watchdog, ask};
use super::{Checkpoints, Fate, Inputs, missed, restored};

/// A node that is further behind than this many records looks for a snapshot.
const LONGEST_REPLAY: u64 = 300_000;
/// A snapshot brings this many bytes in the time that replaying a record takes, so a node with a
/// large state replays more.
const SNAPSHOT_BYTES_PER_RECORD: u64 = 2_048;
/// What a genesis wallet's account and token balance take in a snapshot.
const WALLET_BYTES: u64 = 94;
/// A state this large is not built, or kept, while a snapshot may replace it.
const LARGE_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 64 << 20 };
/// How long a node with a checkpoint waits to hear how far behind it is.
const HEAD_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub mode: Mode,
    /// The highest block number to start from, for a role whose own files must have no gap.
    pub latest_start: Option<u64>,
}

pub struct Follower {
    /// A committed block, unless the role [saves its tip](Checkpoints::offer_tip). It may lack its
    /// transactions and receipts.
    pub head: Arc<Block>,
    /// What was saved with that tip.
    pub note: Bytes,
    /// The log and the commits from `head` on.
    pub inputs: Inputs,
    pub checkpoints: Checkpoints,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    File(#[from] SetupError),
    #[error("genesis: {0}")]
    Genesis(#[from] GenesisError),
    #[error("genesis: hash is {stated}, but the contents give {found}; was a genesis file edited?")]
    GenesisHash { stated: BlockHash, found: BlockHash },
}

/// Finds a committed block to start from, and follows the log and the commits from there.
///
/// A node with no checkpoint waits here until Harrowgate answers.
pub async fn start(node: &Node, options: Options) -> Result<Follower, StartError> {
    let generation = node.data.generation();
    node.net.follow_only(generation);
    node.net.relay_when_chosen(&node.genesis.params);
    let (Start { store, head, provisional }, watchdog) = choose(node, options).await?;
    let known = last_committed(&head, provisional.as_ref());
    let to_check = missed::to_check(node, options.mode, &head, watchdog.committed_end()).await;
    node.health.set("waitingFor", ());
    tracing::info!(number = head.header.number, position = %head.manifest.end(), "following");

    let head = Arc::new(head);
    let (fate, committed) = match provisional {
        Some(_) => (Fate::InFlight, known.map_or(0, |it| it.header.number)),
        None => (Fate::Committed, head.header.number),
    };
    let note = provisional.map(|it| it.note).unwrap_or_default();
    let block_interval = Duration::from_millis(node.genesis.params.block_interval_ms);
    let offer = Offer { block: head.clone(), committed, note: note.clone() };
    let last = node.health.drain().hold_last("its last checkpoint");
    let checkpoints = Checkpoints::spawn(store, offer, block_interval, last);
    let caught_up = watchdog.until_caught_up();
    let inputs = Inputs::spawn(node, &head, fate, (options.mode, to_check), watchdog);
    serve_once_committed(node, inputs.fate_of_start(), checkpoints.offered());
    let rescue = restored::get_past_a_gap(node.clone(), options.mode, checkpoints.offered());
    // A node that has caught up is past any gap, however long its role takes to offer a block.
    node.net.spawn(async move {
        tokio::select! { biased; () = caught_up => {}, () = rescue => {} }
    });
    Ok(Follower { head, note, inputs, checkpoints })
}

/// A block, and the files that lead to it.
struct Start {
    store: Store,
    head: Block,
    provisional: Option<ProvisionalStart>,
}

fn last_committed(head: &Block, provisional: Option<&ProvisionalStart>) -> Option<Proposal> {
    provisional.map_or(Some(head.proposal()), |it| it.committed.clone())
}

/// The node's own last block, or a snapshot if that would save time.
async fn choose(node: &Node, options: Options) -> Result<(Start, Watchdog), StartError> {
    let (latest, folder) = (options.latest_start.unwrap_or(u64::MAX), store::folder(node));
    if let Err(error) = restored::take_back_checkpoints(node, latest).await {
        tracing::warn!(%error, "cannot use the checkpoints from before the restore");
    }
    std::fs::create_dir_all(&folder).map_err(SetupError::io(&folder))?;
    let bytes = stored_bytes(node);
    let cores = Cores::for_state(bytes, node.cores);
    let mut own = match bytes < LARGE_BYTES || store::has_checkpoint(&folder) {
        true => Some(load(node, &cores, latest).await?),
        false => None,
    };

    node.health.set("waitingFor", "Harrowgate");
    let known = own.as_ref().and_then(|it| last_committed(&it.head, it.provisional.as_ref()));
    let mut watchdog = Watchdog::spawn(node, known.as_ref());
    let end = own.as_ref().filter(|it| it.head.header.number > 0).map(|it| it.head.end());
    let loaded = if own.is_some() { bytes } else { 0 };
    if let Some(wanted) = wanted_snapshot(node, &mut watchdog, (end, loaded), latest).await {
        node.health.set("waitingFor", "a snapshot");
        own.take_if(|_| bytes >= LARGE_BYTES);
        if let Some(head) = missed::fetch_snapshot(node, &cores, options.mode, wanted).await {
            watchdog.witness.start_from(&head);
            own = Some(Start { store: Store::new(folder), head, provisional: None });
        }
    }
    match own {
        Some(start) => Ok((start, watchdog)),
        None => Ok((load(node, &cores, latest).await?, watchdog)),
    }
}

/// Reads the checkpoints up to block `latest`, or builds genesis.
async fn load(node: &Node, cores: &Cores, latest: u64) -> Result<Start, StartError> {
    node.health.set("waitingFor", "its checkpoint");
    let (folder, genesis, genesis_dir) =
        (store::folder(node), node.genesis.clone(), node.genesis_dir.clone());
    let (began, genesis_bytes) = (Instant::now(), genesis_bytes(node));
    let open = move || {
        let genesis_block = || load_genesis(&genesis, &genesis_dir);
        let (store, head) = Store::open(folder.clone(), &genesis.params, latest, genesis_block)?;
        let provisional = store.provisional_start().map_err(SetupError::io(&folder))?;
        tracing::info!(seconds = began.elapsed().as_secs_f32(), "loaded the state");
        Ok(Start { store: store.with_genesis_bytes(genesis_bytes), head, provisional })
    };
    cores.run(open).await
}

/// A peer would take a block that is then lost for a lie.
fn serve_once_committed(node: &Node, mut fate: watch::Receiver<Fate>, offered: Offered) {
    let (net, generation) = (node.net.clone(), node.data.generation());
    node.net.spawn(async move {
        if fate.wait_for(|fate| *fate == Fate::Committed).await.is_ok() {
            snapshot::serve(&net, generation, offered);
        }
    });
}

/// About how large the state that [`start`] will load is, as a checkpoint.
pub fn stored_bytes(node: &Node) -> u64 {
    let files = store::list(&store::folder(node)).unwrap_or_default();
    let sizes = files.iter().filter_map(|path| Some(path.metadata().ok()?.len()));
    sizes.fold(genesis_bytes(node), u64::max)
}

fn genesis_bytes(node: &Node) -> u64 {
    node.genesis.wallets.as_ref().map_or(0, |bulk| bulk.count) * WALLET_BYTES
}

/// Which snapshots would be a better start than the node's own, if the chain has come far enough for
/// any. That ends at `end` in the log unless it is genesis, and `bytes` of it are already loaded.
async fn wanted_snapshot(
    node: &Node,
    watchdog: &mut Watchdog,
    (end, bytes): (Option<Position>, u64),
    latest_number: u64,
) -> Option<Wanted> {
    let (is_new, end) = (end.is_none(), end.unwrap_or_default());
    let limit = if is_new { Duration::MAX } else { HEAD_WAIT };
    let committed = timeout(limit, watchdog.ledger_head()).await.ok()?.end;
    if committed <= end {
        return None;
    }
    // A silent log may have dropped any part, so a long replay is no alternative to the archive.
    let log_start = timeout(limit, ask(node, Role::Log, &GetLogStart)).await.ok();
    let (is_known, log_start) = (log_start.is_some(), log_start.unwrap_or_default());
    let longest_replay = LONGEST_REPLAY.max(bytes / SNAPSHOT_BYTES_PER_RECORD);
    let far = Position(end.0 + longest_replay);
    // However short the replay, it should not depend on the archive.
    let is_before_window = log_start > end;
    let earliest_end = match is_before_window {
        // A log that was restored from the archive can start past the committed head.
        true if committed < far => log_start.min(committed),
        true => far.max(log_start).min(committed),
        false => far,
    };
    (committed >= earliest_end).then(|| Wanted {
        from_peer: GetSnapshot { generation: node.data.generation(), earliest_end, latest_number },
        earliest_archived: if is_before_window { end.next() } else { far },
        waits_for_archive: is_before_window || !is_known,
    })
}

/// Builds block 0 from a genesis and the wallets' file in `folder`, and checks it against `genesis.hash`.
pub fn load_genesis(genesis: &Genesis, folder: &Path) -> Result<Block, StartError> {
    let path = folder.join(BulkWallets::FILE);
    let bytes = match &genesis.wallets {
        Some(bulk) if bulk.count > 0 => std::fs::read(&path).map_err(SetupError::io(&path))?,
        _ => Vec::new(),
    };
    let (addresses, []) = bytes.as_chunks::<20>() else {
        return Err(SetupError::file(path, "is not a whole number of 20-byte addresses").into());
    };
    let wallets: Vec<_> = addresses.par_iter().map(Address::from).collect();
    drop(bytes);
    let block = genesis_block(genesis, &wallets)?;
    if block.hash() != genesis.hash {
        return Err(StartError::GenesisHash { stated: genesis.hash, found: block.hash() });
    }
    Ok(block)
}
