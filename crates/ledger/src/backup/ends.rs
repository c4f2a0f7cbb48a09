//! The last blocks that each of the archive's lineages is known to have committed and opened.

use std::sync::Arc;

use futures::TryStreamExt;
use kestrel_archive::Archive;
use kestrel_net::blocking;
use kestrel_protocol::{
    BlockHash, Position, Proposal, Question,
    holds::ExtendHolds,
    ledger::{Heartbeat, Recovery},
};
use kestrel_raft::{
    Bytes, Machine,
    admin::{Entries, Origin},
};
use kestrel_refusals::Commit;
use kestrel_retention::PIECE_INTERVAL;

use super::{History, Snapshot, entries::Piece};
use crate::rules::{Command, Entry, GenesisConfig, Ledger, ROOT};

/// The builder seals a block before anybody else. So an opening counts only if its history went on
/// for this long, in which the rpc nodes too have sealed its parent.
const SEALING_MS: u64 = PIECE_INTERVAL.as_millis() as u64;

/// Reads them from the ledger's folder of the archive.
#[derive(Clone)]
pub(crate) struct Ends {
    pub archive: Archive,
    pub origin: Origin,
    pub config: Arc<GenesisConfig>,
}

#[derive(Default)]
pub(crate) struct End {
    /// Its number and hash, and a time at which the history was running.
    pub head: Option<(u64, BlockHash, u64)>,
    /// Blocks that it has surely committed: those that its pieces name, and the head's parent or else a
    /// snapshot's head.
    pub commits: Vec<Commit>,
    /// Where in the log the last block starts that it opened.
    pub opened_at: Option<Position>,
}

impl Ends {
    /// `is_wanted` gets each history, and its last time.
    pub async fn read(
        &self,
        is_wanted: impl Fn(Recovery, u64) -> bool,
    ) -> anyhow::Result<Vec<(Recovery, End)>> {
        let mut ends = Vec::new();
        for history in History::all(&self.archive).await? {
            let (generation, forced_s) = history.life.lineage.rank();
            let id = Recovery { generation, forced_s };
            if is_wanted(id, history.life.last_ms) {
                ends.push((id, self.end_of(&history).await?));
            }
        }
        Ok(ends)
    }

    async fn end_of(&self, history: &History) -> anyhow::Result<End> {
        let snapshot = history.snapshots.first();
        let from = snapshot.map_or(0, |it| it.label.index);
        let mut pieces = Piece::after(&self.archive, history.life.lineage, from).await?;
        pieces.sort_by_key(|piece| std::cmp::Reverse(piece.last));
        let commits = pieces.iter().filter_map(Piece::head).collect();
        let (mut end, mut fetched) =
            (End { commits, ..End::default() }, Piece::fetch_each(&self.archive, pieces));
        let opened_by_ms = history.life.last_ms.saturating_sub(SEALING_MS);
        let (mut parent, mut committed) = (None, None);
        while (committed.is_none() || end.opened_at.is_none())
            && let Some((_, entries)) = fetched.try_next().await?
        {
            let Ok(entries) = entries else { continue };
            let (commits, opened_at) = blocking(move || scan(&entries, opened_by_ms)).await?;
            end.opened_at = end.opened_at.or(opened_at);
            for Proposal { header, manifest } in commits.into_iter().rev() {
                let hash = header.hash();
                end.head.get_or_insert((header.number, hash, header.timestamp * 1000));
                // Only a child of the head is replicated, even if it is then rejected.
                if *parent.get_or_insert(header.parent_hash) == hash {
                    let by_ms = manifest.v2().map_or(0, |it| it.end_ms);
                    committed =
                        Some(Commit { number: header.number, hash, end: manifest.end(), by_ms });
                }
            }
        }
        if let Some(snapshot) = snapshot.filter(|_| committed.is_none())
            && let Some(head) = self.head_in(snapshot).await?
        {
            // The snapshot may be from long after that commit, so its time says nothing of blocks.
            end.head.get_or_insert((head.number, head.hash, 0));
            committed = Some(Commit::from(&head));
        }
        end.commits.extend(committed);
        Ok(end)
    }

    async fn head_in(&self, snapshot: &Snapshot) -> anyhow::Result<Option<Heartbeat>> {
        let keep = |table, _: &Bytes, _: &Bytes| table == ROOT;
        let Ok(contents) = snapshot.scan(&self.archive, self.origin, keep).await? else {
            return Ok(None);
        };
        let config = self.config.clone();
        Ok(Some(blocking(move || Ledger::load(&config, &contents.tables).heartbeat()).await))
    }
}

/// The commits among these entries, and the last opening. A commit that the ledger went on to reject
/// counts too, since nothing here replays it.
fn scan(
    entries: &Entries,
    opened_by_ms: u64,
) -> postcard::Result<(Vec<Proposal>, Option<Position>)> {
    let (mut commits, mut opened_at) = (Vec::new(), None);
    for (time_ms, command) in entries.commands_after(0) {
        let entry = postcard::from_bytes(command)?;
        if let Entry::V2(command) = &entry {
            opened_at = opening(command).filter(|_| time_ms <= opened_by_ms).or(opened_at);
        }
        commits.extend(entry.into_commit());
    }
    Ok((commits, opened_at))
}

fn opening(command: &Command) -> Option<Position> {
    let last_in = |call: &ExtendHolds| {
        call.predictions.iter().rev().find_map(|it| match it.0 {
            Question::Open { position, .. } => Some(position),
            _ => None,
        })
    };
    match command {
        Command::Screened(_, command) => opening(command),
        Command::Extend { call, .. } => last_in(call),
        Command::Continue { call, .. } => last_in(&call.call),
        _ => None,
    }
}
