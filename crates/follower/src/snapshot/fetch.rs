//! Finding a snapshot at the peers or in the archive.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_chain::Block;
use kestrel_net::{CallError, Net, Peer, Replies};
use kestrel_protocol::ledger::GetHead;
use kestrel_protocol::log::GetLogStart;
use kestrel_protocol::{Params, Position, Role};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::read::{FetchError, Reader, SourcePace};
use super::slots::{GetArchived, ListArchived};
use super::{GetOutline, GetSnapshot, LONGEST_ARCHIVE_LIMIT, OPEN_LIMIT, Part, STALL, backup};
use crate::cores::Cores;

const PEERS_PER_ROUND: usize = 16;
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// While some source is only busy, the node asks again for this many rounds.
const BUSY_ROUNDS: usize = 120;
/// The same, while some source is silent or its snapshot fails.
const FAILED_ROUNDS: usize = 3;
/// For a replica to get an answer from the archive. A node that waits for the archive doubles it
/// after each timeout, up to the longest.
const LIST_LIMIT: Duration = Duration::from_secs(3);

/// The snapshots that would save a starting node time.
pub(crate) struct Wanted {
    pub from_peer: GetSnapshot,
    /// The archive's are older than a peer's, so one that ends here or later will do.
    pub earliest_archived: Position,
    /// Whether replaying would need the archive too, so that the node may as well wait for it.
    pub waits_for_archive: bool,
}

/// A checked snapshot, or `None` if neither the peers that were asked nor the archive could give one.
pub(crate) async fn fetch(reader: Reader<'_>, wanted: &Wanted) -> Option<Block> {
    let archived = GetSnapshot { earliest_end: wanted.earliest_archived, ..wanted.from_peer };
    let mut archive = Archived::new(reader, archived, wanted.waits_for_archive);
    let (net, pace, mut may_share) = (reader.net, SourcePace::Peer(Arc::new(1.into())), true);
    for round in 1.. {
        let (mut is_busy, mut has_failed) = (false, false);
        // A silent peer may only be far away.
        let open_limit = OPEN_LIMIT * (1 << (round.min(FAILED_ROUNDS) - 1));
        for (peer, _) in peers(net) {
            let asked = Instant::now();
            let take = async {
                let source = open(net, &peer, &wanted.from_peer, may_share, open_limit).await?;
                reader.read(source, &wanted.from_peer, &pace).await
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
                    may_share &= !matches!(error, FetchError::Shared(_));
                    has_failed = true;
                }
            }
        }
        let mut ask_again = round < BUSY_ROUNDS && is_busy || round < FAILED_ROUNDS && has_failed;
        // The log's replicas have payments to carry, so a busy peer is waited for a little first.
        if !is_busy || round >= FAILED_ROUNDS {
            let restored = match wanted.from_peer.generation {
                0 => Ok(None),
                _ => backup::take(reader, &archive.wanted).await,
            };
            match restored {
                Ok(Some(block)) => return Some(block),
                Ok(None) => {}
                Err(FetchError::Busy) => ask_again |= round < BUSY_ROUNDS,
                Err(error) => tracing::warn!(%error, "cannot take the state of the backup"),
            }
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

/// A peer's snapshot, and the peers that may send its spans. Blocks wait on builders, so none helps.
async fn open(
    net: &Net,
    peer: &str,
    wanted: &GetSnapshot,
    may_share: bool,
    limit: Duration,
) -> Result<(Replies<Part>, Vec<Peer>), CallError> {
    let source = net.peer(peer);
    if !may_share {
        return Ok((source.stream(wanted, limit).await?, Vec::new()));
    }
    let parts = source.stream(&GetOutline(wanted.clone()), limit).await?;
    let others =
        peers(net).into_iter().filter(|(name, role)| name != peer && *role != Role::Builder);
    Ok((parts, others.map(|(name, _)| net.peer(&name)).chain([source]).collect()))
}

/// The newest state in the archive, up to block `latest_number`, that Harrowgate has committed.
/// `None` if there is none, or if the archive cannot be read and the log can do without it.
pub async fn archived_state(net: &Net, params: &Params, latest_number: u64) -> Option<Block> {
    let wanted = GetSnapshot { generation: 0, earliest_end: Position(0), latest_number };
    let log_start = net.group(Role::Log).call(&GetLogStart, STALL).await;
    let reader = Reader { net, params, cores: &Cores::default() };
    let mut archive = Archived::new(reader, wanted, log_start != Ok(Position(0)));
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
    reader: Reader<'a>,
    /// Its generation is ignored: a block from before a restore may still be part of the chain.
    wanted: GetSnapshot,
    /// The uploads that have proved damaged, or to be of blocks that a restore undid.
    unusable: HashSet<u64>,
    /// Whether the node has no better way than to wait for it.
    is_awaited: bool,
    limit: Duration,
}

impl<'a> Archived<'a> {
    fn new(reader: Reader<'a>, wanted: GetSnapshot, is_awaited: bool) -> Self {
        Self { reader, wanted, unusable: HashSet::new(), is_awaited, limit: LIST_LIMIT }
    }

    /// Asks the log's replicas in turn, until one has read the archive for this node.
    async fn take(&mut self) -> Result<Option<Block>, FetchError> {
        let topology = self.reader.net.topology();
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
        let replica = self.reader.net.peer(replica);
        let mut labels = replica.call(&ListArchived, self.limit).await?;
        labels.retain(|label| {
            self.wanted.accepts(label.number, label.end) && !self.unusable.contains(&label.sequence)
        });
        if labels.is_empty() {
            return Ok(None);
        }
        let head = self.reader.net.group(Role::Ledger).call(&GetHead, STALL).await?.number;
        labels.retain(|label| label.number <= head);
        labels.sort_by_key(|label| label.number);
        while let Some(label) = labels.pop() {
            let (number, sequence) = (label.number, label.sequence);
            let parts = replica.for_bulk().stream(&GetArchived(label), self.limit).await?;
            match self.reader.read((parts, Vec::new()), &self.wanted, &SourcePace::Replica).await {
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
fn peers(net: &Net) -> Vec<(String, Role)> {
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
    peers.into_iter().map(|peer| (peer.name.clone(), peer.role)).collect()
}
