//! The state in a backup, and its way to the followers of the chain that is restored from it.
//!
//! The file is a snapshot and then its Keccak hash. A restore copies it to the log's replica, which
//! serves it until the archive has a state of the restored chain.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, Keccak256};
use anyhow::{bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net, blocking};
use kestrel_node::Node;
use kestrel_protocol::{Params, Position, Proposal, Role, call, ledger::GetHead};
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, time::sleep};
use tokio_util::io::ReaderStream;

use super::read::{FetchError, Reader, SourcePace};
use super::{GetSnapshot, PART_BYTES, Part, STALL, Wanted, fetch};
use crate::cores::Cores;
use crate::format::{Summary, write_snapshot};

/// In the data folder of the log's restored replica.
const FILE: &str = "restored-state";
/// Followers are asked this many times, a second apart, for a state as late as the head.
const ROUNDS: usize = 20;

/// Writes the state of a committed block that ends at `earliest_end` or later. It is checked against
/// Harrowgate's header first, so it must fit in memory.
pub async fn back_up(
    net: &Net,
    params: &Params,
    earliest_end: Position,
    path: &Path,
) -> anyhow::Result<()> {
    let head = net.group(Role::Ledger).call(&GetHead, STALL).await?;
    let (generation, earliest_archived) = (head.generation, earliest_end);
    let from_peer = GetSnapshot {
        generation,
        earliest_end: earliest_end.max(head.end),
        latest_number: u64::MAX,
    };
    let wanted = Wanted { from_peer, earliest_archived, waits_for_archive: false };
    let reader = Reader { net, params, cores: &Cores::default() };
    for _ in 0..ROUNDS {
        if let Some(block) = fetch(reader, &wanted).await {
            let path = path.to_owned();
            return Ok(blocking(move || write(&block, &path)).await?);
        }
        sleep(Duration::from_secs(1)).await;
    }
    bail!("no builder, verifier or rpc node gave the state of block {} or later", head.number)
}

fn write(block: &Block, path: &Path) -> io::Result<()> {
    let file = File::create(path)?;
    write_snapshot(block, BufWriter::new(&file))?;
    append_digest(file, path)
}

/// Ends the `file` that has just been written at `path`, and syncs it.
pub fn append_digest(mut file: File, path: &Path) -> io::Result<()> {
    file.write_all(digest(File::open(path)?)?.as_slice())?;
    file.sync_all()
}

fn digest(mut input: impl Read) -> io::Result<B256> {
    let (mut hasher, mut part) = (Keccak256::new(), vec![0; PART_BYTES]);
    loop {
        match input.read(&mut part)? {
            0 => return Ok(hasher.finalize()),
            count => hasher.update(&part[..count]),
        }
    }
}

/// The block whose state the file holds, if the file is whole.
pub fn check(path: &Path) -> anyhow::Result<Proposal> {
    check_digest(path)?;
    Ok(block_in(path)?)
}

pub fn check_digest(path: &Path) -> anyhow::Result<()> {
    let (mut file, mut stored) = (File::open(path)?, Vec::new());
    let bytes = file.metadata()?.len().saturating_sub(B256::len_bytes() as u64);
    let found = digest((&file).take(bytes))?;
    file.read_to_end(&mut stored)?;
    ensure!(found.as_slice() == stored, "it is damaged or cut short");
    Ok(())
}

fn block_in(path: &Path) -> io::Result<Proposal> {
    let summary = Summary::read(BufReader::new(File::open(path)?));
    Ok(summary.map_err(io::Error::other)?.proposal().clone())
}

/// Gives the log's replica in `data_dir` this state to serve.
pub fn install(path: &Path, data_dir: &Path) -> io::Result<()> {
    copy_into(path, data_dir, FILE)
}

/// Copies a backup's file into a data folder, durably.
pub fn copy_into(path: &Path, data_dir: &Path, name: &str) -> io::Result<()> {
    let mut copy = File::create(data_dir.join(name))?;
    io::copy(&mut File::open(path)?, &mut copy)?;
    copy.sync_all()?;
    File::open(data_dir)?.sync_all()
}

/// Asks whether a replica of the log has a restored state within these bounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct HasRestored(GetSnapshot);
call!(HasRestored => bool, "/log/HasRestoredState", Role::FOLLOWERS);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetRestored;
call!(GetRestored => Part, "/log/RestoredState", Role::FOLLOWERS);

/// The state that a restore has left with this replica, if any.
pub(super) struct Restored(PathBuf);

impl Restored {
    /// Answers followers, and sends to one at a time.
    pub fn serve(node: &Node) -> Self {
        let unavailable = |error: io::Error| CallError::Unavailable(format!("{FILE}: {error}"));
        let (path, turn) = (node.data_dir.join(FILE), Arc::new(Semaphore::new(1)));
        let (listed, sent) = (path.clone(), path.clone());
        node.net.handle(move |_, HasRestored(wanted)| {
            let path = listed.clone();
            blocking(move || match block_in(&path) {
                Ok(block) => Ok(wanted.accepts(block.header.number, block.manifest.end())),
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
                Err(error) => Err(unavailable(error)),
            })
        });
        node.net.handle_stream(move |_, GetRestored| {
            let (path, turn) = (sent.clone(), turn.clone().try_acquire_owned());
            async move {
                let Ok(turn) = turn else { return Ok(stream::iter([Ok(Part::Busy)]).boxed()) };
                let file = tokio::fs::File::open(path).await.map_err(unavailable)?;
                let parts = ReaderStream::with_capacity(file, PART_BYTES).map_ok(Part::Snapshot);
                Ok(parts.map_err(unavailable).inspect(move |_| _ = &turn).boxed())
            }
        });
        Self(path)
    }

    pub fn delete(&self) {
        if let Err(error) = fs::remove_file(&self.0)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot delete the restored state");
        }
    }
}

/// The restored state, if a replica that answers has one that is wanted. A node that needs it and
/// misses it here [asks again](crate::restored).
pub(super) async fn take(
    reader: Reader<'_>,
    wanted: &GetSnapshot,
) -> Result<Option<Block>, FetchError> {
    let topology = reader.net.topology();
    let replicas = Vec::from_iter(topology.of_role(Role::Log).map(|it| reader.net.peer(&it.name)));
    let question = HasRestored(wanted.clone());
    let asked = Vec::from_iter(replicas.iter().map(|replica| replica.call(&question, STALL)));
    let answers = futures::future::join_all(asked).await;
    let Some(holder) = answers.iter().position(|it| *it == Ok(true)) else { return Ok(None) };
    let parts = replicas[holder].for_bulk().stream(&GetRestored, STALL).await?;
    reader.read((parts, Vec::new()), wanted, &SourcePace::Replica).await.map(Some)
}
