//! Taking a snapshot from a peer or from the archive, and checking it.

use std::collections::HashSet;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net, Replies, blocking};
use kestrel_protocol::ledger::{FollowLedger, GetHead};
use kestrel_protocol::{BlockHash, Params, Position, Role};
use kestrel_state::ReadError;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::slots::{GetArchived, ListArchived};
use super::{GetSnapshot, OPEN_LIMIT, Part, STALL, next_part};
use crate::format::{FormatError, Summary};

/// The receiver gives up on a transfer that is slower than this, by more than one stall.
const LEAST_BYTES_PER_S: f64 = 1e6;
const PEERS_PER_ROUND: usize = 16;
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// While some source is only busy, the node asks again for this many rounds.
const BUSY_ROUNDS: usize = 120;
/// The same, while some source is silent or its snapshot fails.
const FAILED_ROUNDS: usize = 3;
const LIST_LIMIT: Duration = Duration::from_secs(3);

/// The snapshots that would save a starting node time.
pub(crate) struct Wanted {
    pub from_peer: GetSnapshot,
    /// The archive's are older than a peer's, so one that ends here or later will do.
    pub earliest_archived: Position,
    /// Whether replaying would need the archive too, so that the node may as well wait for it.
    pub waits_for_archive: bool,
}

#[derive(Debug, thiserror::Error)]
enum FetchError {
    #[error("the peer is busy")]
    Busy,
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Snapshot(#[from] FormatError),
    #[error("block {0} is not one that was asked for")]
    Unwanted(u64),
    #[error("Harrowgate committed another block {number} than {hash}")]
    NotCommitted { number: u64, hash: BlockHash },
    #[error("block {0} does not start where its parent ends")]
    WrongStart(u64),
    #[error("Harrowgate has not said that block {0} is committed")]
    Unconfirmed(u64),
}

impl FetchError {
    /// Whether the same snapshot may arrive whole another time.
    fn is_interruption(&self) -> bool {
        match self {
            Self::Snapshot(FormatError::Io(error) | FormatError::State(ReadError::Io(error))) => {
                error.kind() != io::ErrorKind::UnexpectedEof
            }
            other => matches!(other, Self::Busy | Self::Call(_) | Self::Unconfirmed(_)),
        }
    }

    /// Whether no honest peer causes it, whatever becomes of the peer or the network.
    fn is_dishonest(&self) -> bool {
        match self {
            Self::Snapshot(
                FormatError::Io(_)
                | FormatError::UnknownVersion(_)
                | FormatError::State(ReadError::Io(_) | ReadError::UnknownVersion(_)),
            ) => false,
            Self::Busy | Self::Call(_) | Self::Unconfirmed(_) => false,
            Self::Snapshot(_)
            | Self::Unwanted(_)
            | Self::NotCommitted { .. }
            | Self::WrongStart(_) => true,
        }
    }
}

/// A checked snapshot, or `None` if neither the peers that were asked nor the archive could give one.
pub(crate) async fn fetch(net: &Net, params: &Params, wanted: &Wanted) -> Option<Block> {
    let archived = GetSnapshot { earliest_end: wanted.earliest_archived, ..wanted.from_peer };
    let mut archive = Archived { net, params, wanted: archived, unusable: HashSet::new() };
    for round in 1.. {
        let (mut is_busy, mut has_failed) = (false, false);
        for peer in peers(net) {
            let take = async {
                let parts = net.peer(&peer).stream(&wanted.from_peer, OPEN_LIMIT).await?;
                read(net, params, parts, &wanted.from_peer).await
            };
            match take.await {
                Ok(block) => {
                    tracing::info!(peer, number = block.header.number, "took a snapshot");
                    return Some(block);
                }
                Err(FetchError::Busy) => is_busy = true,
                Err(FetchError::Call(CallError::Unavailable(_))) => {}
                Err(error) if error.is_dishonest() => {
                    net.accuse(&peer, format_args!("sent a false snapshot: {error}"))
                }
                Err(error) => {
                    tracing::warn!(peer, %error, "cannot use this peer's snapshot");
                    has_failed = true;
                }
            }
        }
        let mut ask_again = round < BUSY_ROUNDS && is_busy || round < FAILED_ROUNDS && has_failed;
        // The log's replicas have payments to carry, so a busy peer is waited for a little first.
        if !is_busy || round >= FAILED_ROUNDS {
            match archive.take().await {
                Ok(Some(block)) => return Some(block),
                Ok(None) => {}
                Err(FetchError::Busy) => ask_again |= round < BUSY_ROUNDS,
                Err(error) => {
                    tracing::warn!(%error, "cannot take a snapshot from the archive");
                    ask_again |= wanted.waits_for_archive || round < FAILED_ROUNDS;
                }
            }
        }
        if !ask_again {
            break;
        }
        sleep(ROUND_PAUSE).await;
    }
    tracing::info!("there is no snapshot to take; replaying the log");
    None
}

/// The newest state in the archive, up to block `latest_number`, that Harrowgate has committed.
/// `None` if there is none, or the archive cannot be read.
pub async fn archived_state(net: &Net, params: &Params, latest_number: u64) -> Option<Block> {
    let wanted = GetSnapshot { generation: 0, earliest_end: Position(0), latest_number };
    let mut archive = Archived { net, params, wanted, unusable: HashSet::new() };
    for _ in 0..BUSY_ROUNDS {
        match archive.take().await {
            Err(FetchError::Busy) => sleep(ROUND_PAUSE).await,
            taken => return taken.ok().flatten(),
        }
    }
    None
}

struct Archived<'a> {
    net: &'a Net,
    params: &'a Params,
    /// Its generation is ignored: a block from before a restore may still be part of the chain.
    wanted: GetSnapshot,
    /// The uploads that have proved damaged, or to be of blocks that a restore undid.
    unusable: HashSet<u64>,
}

impl Archived<'_> {
    /// Asks the log's replicas in turn, until one has read the archive for this node.
    async fn take(&mut self) -> Result<Option<Block>, FetchError> {
        let topology = self.net.topology();
        let mut replicas = Vec::from_iter(topology.of_role(Role::Log));
        replicas.shuffle(&mut rand::rng());
        let mut outcome = Ok(None);
        for replica in replicas {
            match self.take_through(&replica.name).await {
                Ok(taken) => return Ok(taken),
                Err(_) if matches!(outcome, Err(FetchError::Busy)) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn take_through(&mut self, replica: &str) -> Result<Option<Block>, FetchError> {
        let replica = self.net.peer(replica);
        let mut labels = replica.call(&ListArchived, LIST_LIMIT).await?;
        labels.retain(|label| {
            self.wanted.accepts(label.number, label.end) && !self.unusable.contains(&label.sequence)
        });
        if labels.is_empty() {
            return Ok(None);
        }
        let head = self.net.group(Role::Ledger).call(&GetHead, STALL).await?.number;
        labels.retain(|label| label.number <= head);
        labels.sort_by_key(|label| label.number);
        while let Some(label) = labels.pop() {
            let (number, sequence) = (label.number, label.sequence);
            let parts = replica.for_bulk().stream(&GetArchived(label), LIST_LIMIT).await?;
            match read(self.net, self.params, parts, &self.wanted).await {
                Ok(block) => {
                    tracing::info!(number, "took a snapshot from the archive");
                    return Ok(Some(block));
                }
                Err(error) if error.is_interruption() => return Err(error),
                Err(error) => {
                    tracing::warn!(number, %error, "cannot use the archive's snapshot of this block");
                    self.unusable.insert(sequence);
                }
            }
        }
        Ok(None)
    }
}

/// Other followers at random, this site's first, and builders last since blocks wait on them.
fn peers(net: &Net) -> Vec<String> {
    let topology = net.topology();
    let site = topology.node(net.name()).map(|me| &me.site);
    let mut peers: Vec<_> =
        Role::FOLLOWERS.iter().flat_map(|&role| topology.of_role(role)).collect();
    peers.retain(|peer| peer.name != net.name() && !net.shuns(&peer.name));
    peers.shuffle(&mut rand::rng());
    // Half are from anywhere, in case the whole site is starting afresh.
    let anywhere = peers.split_off(peers.len().saturating_sub(PEERS_PER_ROUND / 2));
    let order =
        |peer: &&kestrel_net::NodeInfo| (Some(&peer.site) != site, peer.role == Role::Builder);
    peers.sort_by_key(order);
    peers.truncate(PEERS_PER_ROUND / 2);
    peers.extend(anywhere);
    peers.sort_by_key(order);
    peers.into_iter().map(|peer| peer.name.clone()).collect()
}

async fn read(
    net: &Net,
    params: &Params,
    mut parts: Replies<Part>,
    wanted: &GetSnapshot,
) -> Result<Block, FetchError> {
    let first = match next_part(&mut parts, STALL).await? {
        Some(Part::Snapshot(first)) => first,
        Some(Part::Busy) => return Err(FetchError::Busy),
        None => Bytes::new(),
    };
    let mut input = SyncIoBridge::new(StreamReader::new(snapshot_bytes(first, parts).boxed()));
    let (summary, input) = blocking(move || (Summary::read(&mut input), input)).await;
    let summary = summary?;

    let proposal = summary.proposal();
    let (number, hash) = (proposal.header.number, proposal.header.hash());
    if number == 0 || !wanted.accepts(number, proposal.manifest.end()) {
        return Err(FetchError::Unwanted(number));
    }
    let commits = timeout(STALL / 2, committed(net, params, number)).await;
    let (start, committed) = commits.map_err(|_| FetchError::Unconfirmed(number))?;
    if committed != hash {
        return Err(FetchError::NotCommitted { number, hash });
    }
    let params = params.clone();
    let block = blocking(move || summary.read_block(&params, None, input)).await?;
    (block.start == start).then_some(block).ok_or(FetchError::WrongStart(number))
}

/// A snapshot says where it ends, so this stream has no good end: reading past the last part fails.
fn snapshot_bytes(first: Bytes, parts: Replies<Part>) -> impl Stream<Item = io::Result<Bytes>> {
    let rest = stream::unfold((parts, Instant::now() + STALL), |(mut parts, due)| async move {
        let bytes = match next_part(&mut parts, STALL).await {
            Ok(_) if Instant::now() > due => Err(io::Error::other("the snapshot comes too slowly")),
            Ok(Some(Part::Snapshot(bytes))) => Ok(bytes),
            Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Err(io::Error::other(error)),
        };
        let earned = bytes.as_ref().map_or(0.0, |bytes| bytes.len() as f64 / LEAST_BYTES_PER_S);
        Some((bytes, (parts, due + Duration::from_secs_f64(earned))))
    });
    stream::iter([Ok(first)]).chain(rest)
}

/// Where Harrowgate says that block `number` starts in the log, and its hash.
async fn committed(net: &Net, params: &Params, number: u64) -> (Position, BlockHash) {
    // Block 0 covers none of the log, and is no commit.
    let from = FollowLedger { commit: (number - 1).max(1), holds_epoch: 0, holds_len: 0 };
    let (mut feed, mut start) = (net.ledger_feed(from, params), Position(0));
    loop {
        for commit in feed.next().await.update.commits {
            if commit.header.number == number {
                return (start, commit.header.hash());
            }
            start = commit.manifest.end();
        }
    }
}
