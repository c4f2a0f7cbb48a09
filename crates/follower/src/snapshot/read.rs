//! Reading one snapshot as it arrives, and checking it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net, Peer, Replies, blocking};
use kestrel_protocol::ledger::FollowLedger;
use kestrel_protocol::{BlockHash, Params, Position, Proposal};
use kestrel_state::ReadError;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::{GetSnapshot, LONGEST_ARCHIVE_LIMIT, Part, STALL, next_part, spans};
use crate::cores::Cores;
use crate::format::{FormatError, Summary};

/// The receiver leaves the first peer that is slower than this, by more than one stall.
const LEAST_BYTES_PER_S: f64 = 1e6;
/// This node's own link may be to blame. So each later peer may be this many times slower, up to the
/// most, and only a peer that trickles on purpose is always left.
const SLACK_STEP: u32 = 4;
const MOST_SLACK: u32 = 64;

#[derive(Debug, thiserror::Error)]
pub(super) enum FetchError {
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
    #[error("with spans from several peers: {0}")]
    Shared(FormatError),
}

impl FetchError {
    /// Whether the same snapshot may arrive whole another time.
    pub fn is_interruption(&self) -> bool {
        match self {
            Self::Snapshot(FormatError::Io(error) | FormatError::State(ReadError::Io(error))) => {
                error.kind() != io::ErrorKind::UnexpectedEof
            }
            other => matches!(other, Self::Busy | Self::Call(_) | Self::Unconfirmed(_)),
        }
    }

    /// Whether no honest peer causes it, whatever becomes of the peer or the network.
    pub fn is_dishonest(&self) -> bool {
        match self {
            Self::Snapshot(
                FormatError::Io(_)
                | FormatError::UnknownVersion(_)
                | FormatError::State(ReadError::Io(_) | ReadError::UnknownVersion(_)),
            ) => false,
            Self::Busy | Self::Call(_) | Self::Unconfirmed(_) | Self::Shared(_) => false,
            Self::Snapshot(_)
            | Self::Unwanted(_)
            | Self::NotCommitted { .. }
            | Self::WrongStart(_) => true,
        }
    }
}

/// How a snapshot's source is held to time.
#[derive(Clone)]
pub(super) enum SourcePace {
    /// A peer is not trusted to end. This is how many times slower than the least it may be.
    Peer(Arc<AtomicU32>),
    /// A replica is, and pauses for each part that it reads from the archive.
    Replica,
}

impl SourcePace {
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

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub net: &'a Net,
    pub params: &'a Params,
    pub cores: &'a Cores,
}

impl Reader<'_> {
    /// The spans of an outline, if one comes, are taken from `peers`.
    pub(super) async fn read(
        self,
        (mut parts, peers): (Replies<Part>, Vec<Peer>),
        wanted: &GetSnapshot,
        pace: &SourcePace,
    ) -> Result<Block, FetchError> {
        let first = match next_part(&mut parts, pace.stall()).await? {
            Some(Part::Snapshot(first)) => first,
            Some(Part::Busy) => return Err(FetchError::Busy),
            Some(Part::Outline(_)) | None => Bytes::new(),
        };
        let is_shared = Arc::new(AtomicBool::new(false));
        let rest = bytes_of(timed(parts, pace.clone()), peers, is_shared.clone());
        let bytes = stream::iter([Ok(first)]).chain(rest).boxed();
        let mut input = SyncIoBridge::new(StreamReader::new(bytes));
        let (summary, input) = blocking(move || (Summary::read(&mut input), input)).await;
        let summary = summary?;

        let start = self.committed_start(summary.proposal(), wanted, pace).await?;
        let params = self.params.clone();
        match self.cores.run(move || summary.read_block(&params, None, input)).await {
            Ok(block) if block.start != start => Err(FetchError::WrongStart(block.header.number)),
            Err(error) if is_shared.load(Relaxed) => Err(FetchError::Shared(error)),
            read => Ok(read?),
        }
    }

    /// Where the block starts in the log, if it is wanted and Harrowgate has committed it.
    async fn committed_start(
        self,
        proposal: &Proposal,
        wanted: &GetSnapshot,
        pace: &SourcePace,
    ) -> Result<Position, FetchError> {
        let (number, hash) = (proposal.header.number, proposal.header.hash());
        if number == 0 || !wanted.accepts(number, proposal.manifest.end()) {
            return Err(FetchError::Unwanted(number));
        }
        let commits =
            timeout(STALL / 2 * pace.slack(), committed(self.net, self.params, number)).await;
        let commits = commits.inspect_err(|_| pace.relax());
        let (start, committed) = commits.map_err(|_| FetchError::Unconfirmed(number))?;
        (committed == hash).then_some(start).ok_or(FetchError::NotCommitted { number, hash })
    }
}

/// A snapshot says where it ends, so this stream has no good end: reading past the last part fails.
fn bytes_of(
    parts: impl Stream<Item = io::Result<Option<Part>>>,
    mut peers: Vec<Peer>,
    is_shared: Arc<AtomicBool>,
) -> impl Stream<Item = io::Result<Bytes>> {
    parts.flat_map(move |part| match part {
        Ok(Some(Part::Snapshot(bytes))) => stream::iter([Ok(bytes)]).boxed(),
        Ok(Some(Part::Outline(outline))) if !peers.is_empty() => {
            is_shared.store(true, Relaxed);
            spans::gather(std::mem::take(&mut peers), outline).boxed()
        }
        other => stream::iter([other.and(Err(io::ErrorKind::UnexpectedEof.into()))]).boxed(),
    })
}

/// The parts, for as long as they keep pace.
fn timed(parts: Replies<Part>, pace: SourcePace) -> impl Stream<Item = io::Result<Option<Part>>> {
    let next = |(mut parts, mut due, pace): (Replies<Part>, Option<Instant>, SourcePace)| async move {
        let mut part = next_part(&mut parts, pace.stall()).await.map_err(io::Error::other);
        let until = due.unwrap_or_else(|| Instant::now() + STALL);
        match &part {
            Ok(_) if matches!(pace, SourcePace::Peer(_)) && Instant::now() > until => {
                pace.relax();
                part = Err(io::Error::other("the snapshot comes too slowly"));
            }
            Ok(Some(Part::Snapshot(bytes))) => {
                let earned = Duration::from_secs_f64(bytes.len() as f64 / LEAST_BYTES_PER_S);
                due = Some(until + earned * pace.slack());
            }
            // An outline's spans have limits of their own.
            _ => due = None,
        }
        Some((part, (parts, due, pace)))
    };
    stream::unfold((parts, Some(Instant::now() + STALL), pace), next)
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
