//! Taking a snapshot from a peer or from the archive, and checking it.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net, Replies, blocking};
use kestrel_protocol::ledger::{FollowLedger, GetHead};
use kestrel_protocol::log::GetLogStart;
use kestrel_protocol::{BlockHash, Params, Position, Role};
use kestrel_state::ReadError;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::slots::{GetArchived, ListArchived};
use super::{GetSnapshot, OPEN_LIMIT, Part, STALL, next_part};
use crate::format::{FormatError, Summary};

/// The receiver leaves the first peer that is slower than this, by more than one stall.
const LEAST_BYTES_PER_S: f64 = 1e6;
/// This node's own link may be to blame. So each later peer may be this many times slower, up to the
/// most, and only a peer that trickles on purpose is always left.
const SLACK_STEP: u32 = 4;
const MOST_SLACK: u32 = 64;
const PEERS_PER_ROUND: usize = 16;
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// While some source is only busy, the node asks again for this many rounds.
const BUSY_ROUNDS: usize = 120;
/// The same, while some source is silent or its snapshot fails.
const FAILED_ROUNDS: usize = 3;
/// For a replica to get an answer from the archive. A node that waits for the archive doubles it
/// after each timeout, up to the longest.
const LIST_LIMIT: Duration = Duration::from_secs(3);
/// A replica ends its own calls to the archive, and pings show if it is dead or frozen.
const LONGEST_ARCHIVE_LIMIT: Duration = Duration::from_secs(20 * 60);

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

/// How a snapshot's source is held to time.
#[derive(Clone)]
enum Pace {
    /// A peer is not trusted to end. This is how many times slower than the least it may be.
    Peer(Arc<AtomicU32>),
    /// A replica is, and pauses for each part that it reads from the archive.
    Replica,
}

impl Pace {
    fn stall(&self) -> Duration {
        match self {
            Self::Peer(_) => STALL,
            Self::Replica => LONGEST_ARCHIVE_LIMIT,
        }
    }

    fn slack(&self) -> u32 {
        match self {
            Self::Peer(slack) => slack.load(Relaxed),
            Self::Replica => SLACK_STEP,
        }
    }

    fn relax(&self) {
        if let Self::Peer(slack) = self {
            slack.store(MOST_SLACK.min(self.slack() * SLACK_STEP), Relaxed);
        }
    }
}

/// A checked snapshot, or `None` if neither the peers that were asked nor the archive could give one.
pub(crate) async fn fetch(net: &Net, params: &Params, wanted: &Wanted) -> Option<Block> {
    let archived = GetSnapshot { earliest_end: wanted.earliest_archived, ..wanted.from_peer };
    let mut archive = Archived::new(net, params, archived, wanted.waits_for_archive);
    let pace = Pace::Peer(Arc::new(1.into()));
    for round in 1.. {
        let (mut is_busy, mut has_failed) = (false, false);
        // A silent peer may only be far away.
        let open_limit = OPEN_LIMIT * (1 << (round.min(FAILED_ROUNDS) - 1));
        for peer in peers(net) {
            let asked = Instant::now();
            let take = async {
                let parts = net.peer(&peer).stream(&wanted.from_peer, open_limit).await?;
                read(net, params, parts, &wanted.from_peer, &pace).await
            };
            match take.await {
                Ok(block) => {
                    tracing::info!(peer, number = block.header.number, "took a snapshot");
                    return Some(block);
                }
                Err(FetchError::Busy) => is_busy = true,
                Err(FetchError::Call(CallError::Unavailable(_)))
                    if asked.elapsed() < open_limit => {}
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
/// `None` if there is none, or if the archive cannot be read and the log can do without it.
pub async fn archived_state(net: &Net, params: &Params, latest_number: u64) -> Option<Block> {
    let wanted = GetSnapshot { generation: 0, earliest_end: Position(0), latest_number };
    let log_start = net.group(Role::Log).call(&GetLogStart, STALL).await;
    let mut archive = Archived::new(net, params, wanted, log_start != Ok(Position(0)));
    for round in 1.. {
        match archive.take().await {
            Ok(taken) => return taken,
            Err(FetchError::Busy) if round < BUSY_ROUNDS => {}
            Err(error) if archive.is_awaited => tracing::warn!(%error, "waiting for the archive"),
            Err(_) => break,
        }
        sleep(ROUND_PAUSE).await;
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
    /// Whether the node has no better way than to wait for it.
    is_awaited: bool,
    limit: Duration,
}

impl<'a> Archived<'a> {
    fn new(net: &'a Net, params: &'a Params, wanted: GetSnapshot, is_awaited: bool) -> Self {
        Self { net, params, wanted, unusable: HashSet::new(), is_awaited, limit: LIST_LIMIT }
    }

    /// Asks the log's replicas in turn, until one has read the archive for this node.
    async fn take(&mut self) -> Result<Option<Block>, FetchError> {
        let topology = self.net.topology();
        let mut replicas = Vec::from_iter(topology.of_role(Role::Log));
        replicas.shuffle(&mut rand::rng());
        let mut outcome = Ok(None);
        for replica in replicas {
            match self.take_through(&replica.name).await {
                Ok(taken) => return Ok(taken),
                // The replicas share the archive, so the peers get their turn before the next one.
                Err(late @ FetchError::Call(CallError::InDoubt(_))) if self.is_awaited => {
                    self.limit = LONGEST_ARCHIVE_LIMIT.min(2 * self.limit);
                    return Err(late);
                }
                Err(_) if matches!(outcome, Err(FetchError::Busy)) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn take_through(&mut self, replica: &str) -> Result<Option<Block>, FetchError> {
        let replica = self.net.peer(replica);
        let mut labels = replica.call(&ListArchived, self.limit).await?;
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
            let parts = replica.for_bulk().stream(&GetArchived(label), self.limit).await?;
            match read(self.net, self.params, parts, &self.wanted, &Pace::Replica).await {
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
    pace: &Pace,
) -> Result<Block, FetchError> {
    let first = match next_part(&mut parts, pace.stall()).await? {
        Some(Part::Snapshot(first)) => first,
        Some(Part::Busy) => return Err(FetchError::Busy),
        None => Bytes::new(),
    };
    let bytes = snapshot_bytes(first, parts, pace.clone()).boxed();
    let mut input = SyncIoBridge::new(StreamReader::new(bytes));
    let (summary, input) = blocking(move || (Summary::read(&mut input), input)).await;
    let summary = summary?;

    let proposal = summary.proposal();
    let (number, hash) = (proposal.header.number, proposal.header.hash());
    if number == 0 || !wanted.accepts(number, proposal.manifest.end()) {
        return Err(FetchError::Unwanted(number));
    }
    let commits = timeout(STALL / 2 * pace.slack(), committed(net, params, number)).await;
    let commits = commits.inspect_err(|_| pace.relax());
    let (start, committed) = commits.map_err(|_| FetchError::Unconfirmed(number))?;
    if committed != hash {
        return Err(FetchError::NotCommitted { number, hash });
    }
    let params = params.clone();
    let block = blocking(move || summary.read_block(&params, None, input)).await?;
    (block.start == start).then_some(block).ok_or(FetchError::WrongStart(number))
}

/// A snapshot says where it ends, so this stream has no good end: reading past the last part fails.
fn snapshot_bytes(
    first: Bytes,
    parts: Replies<Part>,
    pace: Pace,
) -> impl Stream<Item = io::Result<Bytes>> {
    let next = |(mut parts, due, pace): (Replies<Part>, Instant, Pace)| async move {
        let bytes = match next_part(&mut parts, pace.stall()).await {
            Ok(_) if matches!(pace, Pace::Peer(_)) && Instant::now() > due => {
                pace.relax();
                Err(io::Error::other("the snapshot comes too slowly"))
            }
            Ok(Some(Part::Snapshot(bytes))) => Ok(bytes),
            Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => Err(io::Error::other(error)),
        };
        let earned = bytes.as_ref().map_or(0.0, |bytes| bytes.len() as f64 / LEAST_BYTES_PER_S);
        Some((bytes, (parts, due + Duration::from_secs_f64(earned) * pace.slack(), pace)))
    };
    stream::iter([Ok(first)]).chain(stream::unfold((parts, Instant::now() + STALL, pace), next))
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
