//! Rebuilds a replica's folder from the archive alone.

use std::{path::Path, pin::pin, sync::Arc};

use anyhow::{Context, bail};
use futures::{StreamExt, stream};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::{Genesis, Position, Role};
use kestrel_raft::{
    BackupId,
    admin::{AdminError, Origin, Replay},
};

use super::{
    entries::{Chain, Piece},
    snapshots::Snapshot,
};
use crate::rules::{Entry, GenesisConfig, Ledger};

const PIECES_AHEAD: usize = 8;

#[derive(Debug)]
pub struct Restored {
    pub head: u64,
    /// The ledger's time at its last entry.
    pub now_ms: u64,
    /// Why it is not all that the archive should have held.
    pub warnings: Vec<String>,
}

/// Fills the empty `data_dir` of the node `name` with the newest ledger of the history `id.of` that
/// needs no more of the log than its first `log_end` records.
pub async fn restore(
    archive: &Archive,
    genesis: &Genesis,
    (id, log_end): (BackupId, Position),
    (name, data_dir): (&str, &Path),
) -> anyhow::Result<Restored> {
    let mut snapshots = Snapshot::list(archive).await?;
    snapshots.retain(|it| it.label.lineage.identity == id.of);
    snapshots.sort_by_key(|it| std::cmp::Reverse((it.label.lineage.forced_s, it.label.index)));
    let mut warnings = Vec::new();
    for snapshot in snapshots {
        let replay = match load(archive, &snapshot, genesis, (name, data_dir)).await? {
            Ok(replay) if replay.machine.record().end <= log_end => replay,
            Ok(_) => {
                warnings.push(format!("{} lies past the end of the archived log", snapshot.name));
                continue;
            }
            Err(damage) => {
                warnings.push(damage);
                continue;
            }
        };
        let chain = Chain::find(archive, snapshot.label.lineage, snapshot.label.index).await?;
        let (replay, stopped) = apply(archive, replay, chain, log_end).await?;
        warnings.extend(stopped);
        let (head, now_ms) = (replay.machine.record().number, replay.position().1);
        blocking(move || replay.finish(id, Ledger::drop_absent)).await?;
        return Ok(Restored { head, now_ms, warnings });
    }
    warnings.insert(0, format!("the archive has no usable snapshot of the ledger in {}", id.of));
    bail!("{}", warnings.join("; "))
}

/// The inner error says why this snapshot is of no use.
async fn load(
    archive: &Archive,
    snapshot: &Snapshot,
    genesis: &Genesis,
    (name, data_dir): (&str, &Path),
) -> anyhow::Result<Result<Replay<Ledger>, String>> {
    // Every snapshot has the tokens of its own time.
    let config = Arc::new(GenesisConfig::new(genesis, &Default::default())?);
    let (input, source) = (snapshot.open(archive).await?, snapshot.name.clone());
    let origin = Origin { role: Role::Ledger, genesis: genesis.hash };
    let (name, data_dir) = (name.to_owned(), data_dir.to_owned());
    let begin =
        move || Replay::begin(&config, (input, source.as_ref()), origin, (&name, &data_dir));
    match blocking(begin).await {
        Err(damage @ AdminError::Backup { .. }) => Ok(Err(damage.to_string())),
        begun => Ok(Ok(begun?)),
    }
}

/// Also returns why it stopped before the archive's last entry, if it did.
async fn apply(
    archive: &Archive,
    mut replay: Replay<Ledger>,
    Chain { pieces, has_gap }: Chain,
    log_end: Position,
) -> anyhow::Result<(Replay<Ledger>, Option<String>)> {
    let fetch = |piece: Piece| {
        let archive = archive.clone();
        tokio::spawn(async move { piece.fetch(&archive).await })
    };
    let mut fetched = pin!(stream::iter(pieces).map(fetch).buffered(PIECES_AHEAD));
    while let Some(entries) = fetched.next().await {
        let entries = match entries? {
            Err(damage @ Error::Damaged(_)) => {
                return Ok((replay, Some(format!("{damage}, so all later entries are lost"))));
            }
            // An archive that is only away must not cost what it holds.
            fetched => fetched.context("nothing was restored")?,
        };
        let is_covered = move |entry: &Entry| entry.log_needed() <= log_end;
        let went_on;
        (went_on, replay) = blocking(move || (replay.apply(entries, is_covered), replay)).await;
        if !went_on? {
            return Ok((
                replay,
                Some("the ledger's last entries do not fit the archived log".into()),
            ));
        }
    }
    Ok((replay, has_gap.then(|| "some entries are missing, so all later ones are lost".into())))
}
