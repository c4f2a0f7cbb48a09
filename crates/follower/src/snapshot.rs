//! Sending a committed block and its whole state to a peer, and fetching one.
//!
//! The sender is not trusted. The header must be the one that Harrowgate committed at its height,
//! and everything else is checked against the header. A peer that fails a check is named.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Caller, Net, Replies, blocking};
use kestrel_protocol::ledger::FollowLedger;
use kestrel_protocol::{BlockHash, Params, Position, Role, call};
use kestrel_state::ReadError;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::format::{self, FormatError, Summary};

/// A node sends one snapshot at a time, no faster than this.
const BYTES_PER_S: f64 = 64e6;
const PART_BYTES: usize = 256 << 10;
/// Either end gives up after the other has done nothing for this long.
const STALL: Duration = Duration::from_secs(10);
/// The receiver also gives up on a transfer that is slower than this, by more than one such wait.
const LEAST_BYTES_PER_S: f64 = 1e6;
const OPEN_LIMIT: Duration = Duration::from_secs(1);
const PEERS_PER_ROUND: usize = 16;
/// While some peer is only busy, the node asks again each second, for this many rounds.
const BUSY_ROUNDS: usize = 120;
/// The same, while some peer is silent or its snapshot fails.
const FAILED_ROUNDS: usize = 3;

/// Asks for the peer's newest committed block, if it is within these bounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GetSnapshot {
    pub generation: u64,
    pub earliest_end: Position,
    pub latest_number: u64,
}
call!(GetSnapshot => Part, "/follower/Snapshot", Role::FOLLOWERS);

#[derive(Serialize, Deserialize)]
pub(super) enum Part {
    /// The only part: the peer has a snapshot, and is sending it to another node.
    Busy,
    Snapshot(Bytes),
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

impl GetSnapshot {
    fn accepts(&self, number: u64, end: Position) -> bool {
        end >= self.earliest_end && number <= self.latest_number
    }
}

pub(super) fn serve(net: &Net, generation: u64, newest: watch::Receiver<Arc<Block>>) {
    let turn = Arc::new(Semaphore::new(1));
    net.handle_stream(move |_: Caller, wanted: GetSnapshot| {
        let (block, turn) = (newest.borrow().clone(), turn.clone());
        async move {
            if wanted.generation != generation
                || !wanted.accepts(block.header.number, block.manifest.end())
            {
                return Err(CallError::Unavailable(format!(
                    "this node is at block {} of generation {generation}",
                    block.header.number
                )));
            }
            let Ok(turn) = turn.try_acquire_owned() else {
                return Ok(stream::iter([Ok(Part::Busy)]).boxed());
            };
            let (sender, mut parts) = mpsc::channel(4);
            let out = PacedWriter { sender, runtime: Handle::current(), next_at: Instant::now() };
            tokio::task::spawn_blocking(move || {
                let _turn = turn;
                if let Err(error) = format::write(&block, None, out) {
                    tracing::info!(%error, "a peer stopped reading a snapshot");
                }
            });
            Ok(stream::poll_fn(move |context| parts.poll_recv(context)).map(Ok).boxed())
        }
    });
}

struct PacedWriter {
    sender: mpsc::Sender<Part>,
    runtime: Handle,
    next_at: Instant,
}

impl Write for PacedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        /// The sender may make up for this much time spent walking the state.
        const CREDIT: Duration = Duration::from_millis(100);
        let bytes = &bytes[..bytes.len().min(PART_BYTES)];
        std::thread::sleep(self.next_at.saturating_duration_since(Instant::now()));
        let cost = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_S);
        self.next_at = self.next_at.max(Instant::now() - CREDIT) + cost;

        let send = self.sender.send_timeout(Part::Snapshot(Bytes::copy_from_slice(bytes)), STALL);
        self.runtime.block_on(send).map_err(|error| io::Error::other(error.to_string()))?;
        metrics::counter!("kestrel_snapshot_sent_bytes_total").increment(bytes.len() as u64);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A checked snapshot from some peer, or `None` if none of those asked could give one.
pub(super) async fn fetch(net: &Net, params: &Params, wanted: &GetSnapshot) -> Option<Block> {
    for round in 1..=BUSY_ROUNDS {
        let mut ask_again = false;
        for peer in peers(net) {
            match fetch_from(net, params, &peer, wanted).await {
                Ok(block) => {
                    tracing::info!(peer, number = block.header.number, "took a snapshot");
                    return Some(block);
                }
                Err(FetchError::Busy) => ask_again = true,
                Err(FetchError::Call(CallError::Unavailable(_))) => {}
                Err(error) if error.is_dishonest() => {
                    net.accuse(&peer, format_args!("sent a false snapshot: {error}"))
                }
                Err(error) => {
                    tracing::warn!(peer, %error, "cannot use this peer's snapshot");
                    ask_again |= round < FAILED_ROUNDS;
                }
            }
        }
        if !ask_again {
            break;
        }
        sleep(Duration::from_secs(1)).await;
    }
    tracing::info!("no peer has a snapshot; replaying the log");
    None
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

async fn fetch_from(
    net: &Net,
    params: &Params,
    peer: &str,
    wanted: &GetSnapshot,
) -> Result<Block, FetchError> {
    let mut parts = net.peer(peer).stream(wanted, OPEN_LIMIT).await?;
    let Part::Snapshot(first) = next_part(&mut parts).await? else { return Err(FetchError::Busy) };
    let mut input = SyncIoBridge::new(StreamReader::new(snapshot_bytes(first, parts).boxed()));
    let (summary, input) = blocking(move || (Summary::read(&mut input), input)).await;
    let summary = summary?;

    let proposal = &summary.checkpoint.proposal;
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

async fn next_part(parts: &mut Replies<Part>) -> Result<Part, CallError> {
    let part = timeout(STALL, parts.next()).await.ok().flatten();
    part.unwrap_or_else(|| Err(CallError::Unavailable("the snapshot stopped short".into())))
}

/// A snapshot says where it ends, so this stream has no good end: reading past the last part fails.
fn snapshot_bytes(first: Bytes, parts: Replies<Part>) -> impl Stream<Item = io::Result<Bytes>> {
    let rest = stream::unfold((parts, Instant::now() + STALL), |(mut parts, due)| async move {
        let bytes = match next_part(&mut parts).await {
            Ok(_) if Instant::now() > due => Err(io::Error::other("the snapshot comes too slowly")),
            Ok(Part::Snapshot(bytes)) => Ok(bytes),
            Ok(Part::Busy) => Err(io::Error::other(FetchError::Busy)),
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
