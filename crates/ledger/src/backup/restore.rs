//! Finds out what a snapshot and the entries after it hold, and then rebuilds a replica's folder.

use std::{collections::VecDeque, path::Path, sync::Arc};

use anyhow::ensure;
use futures::TryStreamExt;
use kestrel_archive::{Archive, Error};
use kestrel_cold::{Remote, find_loss};
use kestrel_net::blocking;
use kestrel_protocol::{Genesis, Position, Proposal, Role};
use kestrel_raft::{
    Bytes, Machine, MemoryTables, Table, Tables,
    admin::{Contents, Origin, Place, Replay},
    runs,
};
use kestrel_retention::{Segment, epochs::Jump, newest_before};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::{
    commits::{Commits, Link},
    entries::Piece,
    extents::jumps,
    snapshots::Snapshot,
};
use crate::rules::{Command, Entry, GenesisConfig, Ledger, ROOT, read_proposal};

/// How many of a copy's last blocks are kept, to compare with a log.
pub const LAST_BLOCKS: usize = 9;

/// Picks from a copy of the tables what [`Summary::of`] needs.
#[derive(Clone, Default)]
pub struct Picker(Arc<Mutex<VecDeque<(Bytes, Bytes)>>>);

impl Picker {
    pub fn keep(&self, table: Table, key: &Bytes, value: &Bytes) -> bool {
        if table == Ledger::PROPOSALS {
            let mut last = self.0.lock();
            last.push_back((key.clone(), value.clone()));
            if last.len() > LAST_BLOCKS {
                last.pop_front();
            }
        }
        table == ROOT
    }
}

/// The little that says how far a copy of the ledger got.
pub struct Summary {
    /// Its last blocks, the oldest first.
    pub blocks: Vec<Proposal>,
    /// The restores and recoveries that it has been through, the oldest first.
    pub jumps: Vec<Jump>,
    /// The number in the name of its lineage.
    pub forced_s: u64,
}

impl Summary {
    pub fn of(contents: &Contents, picker: Picker, genesis: &Genesis) -> anyhow::Result<Self> {
        Ok(Self::of_ledger(
            &Ledger::load(&config(genesis)?, &contents.tables),
            contents.place,
            picker,
        ))
    }

    fn of_ledger(ledger: &Ledger, at: Place, picker: Picker) -> Self {
        let mut last = MemoryTables::default();
        picker.0.lock().drain(..).for_each(|(key, row)| last.put(Ledger::PROPOSALS, &key, row));
        let head = ledger.record().number;
        let numbers = head.saturating_sub(LAST_BLOCKS as u64)..=head;
        let blocks = numbers.filter_map(|number| read_proposal(number, &last)).collect();
        let forced_s = at.forced_s().max(ledger.recovery().forced_s);
        Self { blocks, jumps: jumps(ledger, at.forced_s()), forced_s }
    }
}

/// A whole snapshot, and the entries that lead on from it.
pub struct Source {
    /// Its blocks go on with those that the entries commit.
    pub summary: Summary,
    /// What is wrong with each piece that would have led further.
    pub lost: Vec<Error>,
    /// For how long it had been closed for review at the snapshot, if it was.
    pub closed_ms: Option<u64>,
    /// Where the snapshot's head ends in the log.
    pub head_end: Position,
    /// Whether any of the entries edits something, or commits a transaction.
    pub has_changes: bool,
    /// Where the entries stand before each of those commits, and then where they end.
    stops: Vec<Place>,
    snapshot: Snapshot,
    /// The store whose copy of the snapshot is whole.
    holder: Archive,
    pieces: Vec<Piece>,
}

impl Source {
    /// Changes nothing. The inner error says why the snapshot is of no use.
    pub async fn read(
        archive: &Archive,
        genesis: &Genesis,
        snapshot: &Snapshot,
    ) -> anyhow::Result<Result<Self, String>> {
        let mut scanned = scan(archive.first(), genesis, snapshot).await?;
        if let (Err(damage), Some(second)) = (&scanned, archive.second()) {
            scanned = scan(second.clone(), genesis, snapshot).await?.or(Err(damage.clone()));
        }
        let (holder, contents, picker) = match scanned {
            Ok(whole) => whole,
            Err(damage) => return Ok(Err(damage)),
        };
        if let Some(loss) = find_loss(archive, &runs::read(ROOT, &contents.tables)).await? {
            return Ok(Err(format!("{} needs a run of old rows, but {loss}", snapshot.name)));
        }
        let (ledger, mut at) = (Ledger::load(&config(genesis)?, &contents.tables), contents.place);
        let (mut summary, mut commits) =
            (Summary::of_ledger(&ledger, at, picker), Commits::after(&ledger));
        let (mut stops, mut pieces, mut unread) = (Vec::new(), Vec::new(), Vec::new());
        let (closed_ms, mut has_changes) = (ledger.review().map(|(_, age_ms)| age_ms), false);
        let listed = Piece::after(archive, snapshot.label.lineage, at.index()).await?;
        let (mut fetched, mut listed_end) = (Piece::fetch_each(archive, listed), at.index());
        while let Some((piece, entries)) = fetched.try_next().await? {
            if piece.after > listed_end {
                let gap = format!("entries {} to {} of the ledger", listed_end + 1, piece.after);
                unread.push((piece.after, Error::Missing(gap)));
            }
            listed_end = listed_end.max(piece.last);
            let Ok(entries) = entries.map_err(|lost| unread.push((piece.last, lost))) else {
                continue;
            };
            let before = at;
            for (place, commands) in entries.after(before) {
                for command in commands {
                    match postcard::from_bytes(command)? {
                        Entry::V2(command) if command.is_routine() => has_changes = true,
                        Entry::V2(Command::NoteLogRecovery(log)) => commits.note_log_recovery(log),
                        entry => {
                            if let Some(block) = entry.into_commit() {
                                commits.ask(Link::of(&block), (block, at));
                            }
                        }
                    }
                }
                at = place;
            }
            pieces.extend((at != before).then_some(piece));
        }
        for (block, before) in commits.finish() {
            has_changes |= block.header.gas_used > 0;
            summary.blocks.push(block);
            stops.push(before);
        }
        stops.push(at);
        unread.retain(|(last, _)| *last > at.index());
        Ok(Ok(Self {
            summary,
            lost: unread.into_iter().map(|(_, lost)| lost).collect(),
            closed_ms,
            head_end: ledger.record().end,
            has_changes,
            stops,
            snapshot: snapshot.clone(),
            holder,
            pieces,
        }))
    }

    /// How far the entries may be applied if only the first `count` of the blocks may be committed.
    /// `None` if the snapshot itself has more.
    pub fn stop(&self, count: usize) -> Option<Place> {
        let left_out = self.summary.blocks.len() - count;
        self.stops.iter().rev().nth(left_out).copied()
    }

    /// The last block that the entries show to have been committed by `stop`, without applying them.
    /// Only a child of the head is ever admitted, so each vouches for its parent.
    pub fn least_head(&self, stop: Place) -> u64 {
        let asked = self.summary.blocks.iter().rev().zip(self.stops.iter().rev().skip(1));
        let by_then = asked.filter(|(_, before)| before.index() <= stop.index());
        by_then.map(|(block, _)| block.header.number - 1).max().unwrap_or(0)
    }

    /// Rebuilds the ledger at `stop` in the empty `data_dir` of the node `name`, which stays unused
    /// until the replay is finished. Also returns the newest segments that only the archive has.
    /// The rules read `config`, so it must be the one that the replicas ran with.
    pub async fn replay(
        self,
        (archive, config): (&Archive, Arc<GenesisConfig>),
        stop: Place,
        (name, data_dir): (&str, &Path),
    ) -> anyhow::Result<(Replay<Ledger>, Vec<Segment>)> {
        let origin = Origin { role: Role::Ledger, genesis: config.genesis_hash() };
        let (input, source) = (self.snapshot.open(&self.holder).await?, self.snapshot.name);
        let (name, data_dir) = (name.to_owned(), data_dir.to_owned());
        let remote = Remote::archive(archive.clone());
        let begin = move || {
            Replay::begin((&config, remote), (input, source.as_ref()), origin, (&name, &data_dir))
        };
        let mut replay: Replay<Ledger> = blocking(begin).await?;
        // The entries need a few of them, and the restored ledger all. It fetches what this leaves.
        let _filters = AbortOnDropHandle::new(tokio::spawn(replay.cold().fetch_filters()));
        let mut fetched = Piece::fetch_each(archive, self.pieces);
        while let Some((_, Ok(entries))) = fetched.try_next().await? {
            let apply = move || replay.apply(&entries, stop.index()).map(|()| replay);
            replay = blocking(apply).await?;
        }
        ensure!(replay.place() == stop, "the archive has changed, so nothing was restored");
        let dropped = |ledger: &mut Ledger, tables: &mut dyn Tables| {
            ledger.drop_absent(tables);
            newest_before(tables, ledger.retention().unwrap_or_default().kept_from)
        };
        let (dropped, replay) = blocking(move || (replay.edit(dropped), replay)).await;
        Ok((replay, dropped))
    }
}

async fn scan(
    store: Archive,
    genesis: &Genesis,
    snapshot: &Snapshot,
) -> anyhow::Result<Result<(Archive, Contents, Picker), String>> {
    let picker = Picker::default();
    let picking = picker.clone();
    let keep = move |table, key: &Bytes, value: &Bytes| picking.keep(table, key, value);
    let scanned = snapshot.scan(&store, origin(genesis), keep).await?;
    Ok(scanned.map(|contents| (store, contents, picker)))
}

fn origin(genesis: &Genesis) -> Origin {
    Origin { role: Role::Ledger, genesis: genesis.hash }
}

/// Enough to look at a copy, but not to apply entries to it, since it lacks the first tokens.
fn config(genesis: &Genesis) -> anyhow::Result<Arc<GenesisConfig>> {
    Ok(Arc::new(GenesisConfig::new(genesis, &Default::default())?))
}
