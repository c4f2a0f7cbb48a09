//! Entries have commands and no results. This applies them to their own snapshot, in a scratch folder.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::ensure;
use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_cold::Remote;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::Fork;
use kestrel_raft::{
    Tables,
    admin::{AdminError, Origin, Replay},
};
use kestrel_retention::Segment;
use nix::sys::statvfs::statvfs;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::{
    applied::{Applied, Difference, IsShared, Own, is_sealed_in, segments},
    edits::Allocations,
    record::Record,
};
use crate::{
    backup::{Snapshot, entries::Piece},
    rules::{GenesisConfig, Ledger, may_have_applied},
};

const FOLDER: &str = "lost-history";
/// The running replica shares the disk, so a replay gives up when less than this is free.
const SPARE_BYTES: u64 = 256 << 20;
/// Tables are allowed this many times their snapshot's size, for their indexes and compactions.
const BYTES_PER_SNAPSHOT_BYTE: u64 = 2;

pub(super) struct Replayer {
    pub origin: Origin,
    pub config: Arc<GenesisConfig>,
    /// A replay's thread can outlast the term of the leader that began it.
    folder: Arc<Mutex<PathBuf>>,
}

/// Deletes the folder when it is dropped.
struct Scratch(OwnedMutexGuard<PathBuf>);

impl Drop for Scratch {
    fn drop(&mut self) {
        fs::remove_dir_all(&*self.0).ok();
    }
}

struct Replaying {
    replay: Replay<Ledger>,
    // Last, so that the files are closed before they are deleted.
    scratch: Scratch,
}

impl Replayer {
    /// Deletes what a process that was killed in a replay has left.
    pub async fn new(node: &Node, config: Arc<GenesisConfig>) -> Self {
        let folder = Arc::new(Mutex::new(node.data_dir.join(FOLDER)));
        let left = Scratch(folder.clone().lock_owned().await);
        blocking(move || drop(left)).await;
        Self { origin: Origin { role: node.role, genesis: node.genesis.hash }, config, folder }
    }

    /// The last entry that `pieces` lead to from `snapshot`, and the record there, with what became of the allocations that are open in `own`.
    /// The inner error says why this host cannot replay them. The caller then assumes the worst, which
    /// cannot be undone, so an archive that is only away is always the outer error.
    pub async fn replay(
        &self,
        archive: &Archive,
        snapshot: &Snapshot,
        pieces: Vec<Piece>,
        own: &Own,
    ) -> anyhow::Result<anyhow::Result<(u64, Record)>> {
        let mut copy = match self.begin(archive, snapshot).await? {
            Ok(copy) => copy,
            Err(problem) => return Ok(Err(problem)),
        };
        let (mut fetched, mut early_tokens) = (Piece::fetch_each(archive, pieces), BTreeMap::new());
        while let Some((piece, entries)) = fetched.try_next().await? {
            let Ok(entries) = entries else { continue };
            // Until version 3, a token that was replaced left no row.
            if !copy.replay.machine.has(Fork::TokensRetire) {
                early_tokens.extend(copy.replay.machine.token_hashes().map(|it| (it.1, it.0)));
            }
            let apply = move || {
                let applied = check_room(&copy.scratch.0, 0)
                    .and_then(|()| Ok(copy.replay.apply(&entries, piece.last)?));
                anyhow::Ok(copy.unless_outage(applied)?.map(|()| copy))
            };
            copy = match blocking(apply).await? {
                Ok(copy) => copy,
                Err(problem) => return Ok(Err(problem)),
            };
        }
        let (copy, open) = (Arc::new(parking_lot::Mutex::new(copy)), own.open.clone());
        let finished = copy.clone();
        let (reached, mut record) = blocking(move || finished.lock().finish(&open)).await;
        let edits = compare_edits(&copy, own, archive).await;
        let check = move || {
            let copy = copy.lock();
            copy.unless_outage(copy.replay.check().map_err(Into::into))
        };
        if let Err(problem) = blocking(check).await? {
            return Ok(Err(problem));
        }
        record.edits = Some(edits?);
        early_tokens.retain(|hash, _| !record.tokens.contains_key(hash));
        record.retired.extend(early_tokens);
        Ok(Ok((reached, record)))
    }

    async fn begin(
        &self,
        archive: &Archive,
        snapshot: &Snapshot,
    ) -> anyhow::Result<anyhow::Result<Replaying>> {
        let scratch = Scratch(self.folder.clone().lock_owned().await);
        let (input, snapshot) = (snapshot.open(archive).await?, snapshot.clone());
        let (config, origin) = (self.config.clone(), self.origin);
        let remote = Remote::archive(archive.clone());
        let begin = move || {
            check_room(&scratch.0, snapshot.bytes.saturating_mul(BYTES_PER_SNAPSHOT_BYTE))?;
            let input = (input, snapshot.name.as_ref());
            let replay = Replay::begin((&config, remote), input, origin, (FOLDER, &scratch.0))?;
            anyhow::Ok(Replaying { replay, scratch })
        };
        match blocking(begin).await {
            // It was whole a moment ago, so the archive has failed, and another try may succeed.
            Err(error) if matches!(error.downcast_ref(), Some(AdminError::Backup { .. })) => {
                Err(error)
            }
            begun => Ok(begun),
        }
    }
}

impl Replaying {
    /// A step's failure is the outer error, if an old row could not be read while the archive was away.
    fn unless_outage(&self, step: anyhow::Result<()>) -> anyhow::Result<anyhow::Result<()>> {
        if self.replay.cold().has_met_outage() { step.map(Ok) } else { Ok(step) }
    }

    fn finish(&mut self, open: &Allocations) -> (u64, Record) {
        let end = self.replay.place();
        self.replay.edit(|ledger, tables| {
            // A bank's last writes may still be queued.
            ledger.apply_waiting_writes(tables);
            let found = open.keys().filter_map(|id| Some((*id, ledger.allocation(*id, tables)?)));
            let record = Record { allocations: found.collect(), ..Record::read(ledger, tables) };
            (end.index(), record)
        })
    }
}

async fn compare_edits(
    copy: &Arc<parking_lot::Mutex<Replaying>>,
    own: &Own,
    archive: &Archive,
) -> anyhow::Result<Difference> {
    let (replayed, compared) = (copy.clone(), own.clone());
    let is_in_lost: IsShared = Arc::new(move |key, action| {
        let has_it = |it: &mut Ledger, tables: &mut dyn Tables| {
            may_have_applied(key, action, compared.forgotten_ms(it), tables)
        };
        replayed.lock().replay.edit(has_it)
    });
    let (is_kept, copy, compared) = (own.kept(), copy.clone(), own.clone());
    let tests = (is_kept.clone(), is_in_lost.clone());
    let read = move || {
        let (view, open) = (compared.replica.view(), &*compared.open);
        let (lost, parted) = copy.lock().replay.edit(|_, tables| {
            // That time is too late if the group had run on old disks before it was forced.
            let is_lost = |it: &Segment| {
                it.bytes == 0
                    || it.last_ms >= compared.lost_ms
                    || it.last_ms >= compared.reopened_ms && !is_sealed_in(it, &view)
            };
            let lost =
                Applied::read(segments(tables).take_while(is_lost), tables, (open, &tests.0));
            (lost, Vec::from_iter(segments(&view).take_while(|it| !is_sealed_in(it, tables))))
        });
        (lost, Applied::read(parted.into_iter(), &view, (open, &tests.1)))
    };
    let (lost, kept) = blocking(read).await;
    let lost = lost.fetch(archive, (&own.open, &is_kept)).await?;
    Ok(Difference { lost, own: kept.fetch(archive, (&own.open, &is_in_lost)).await? })
}

fn check_room(folder: &Path, bytes: u64) -> anyhow::Result<()> {
    fs::create_dir_all(folder)?;
    let (disk, needed) = (statvfs(folder)?, bytes.saturating_add(SPARE_BYTES));
    let free = u128::from(disk.blocks_available()) * u128::from(disk.fragment_size());
    ensure!(free >= needed.into(), "{} needs {needed} free bytes", folder.display());
    Ok(())
}
