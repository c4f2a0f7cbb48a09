//! The leader checks that a restore would take its own lineage, and would find that whole.

use std::{collections::HashSet, time::Duration};

use futures::future::try_join_all;
use kestrel_archive::Archive;
use kestrel_raft::{Replica, admin::Origin};
use kestrel_retention::{Lineage, RESTORE_LOSS};
use tokio::time::Instant;

use super::{
    Histories, History, Jump,
    entries::{Piece, reach},
    lineage_of,
};
use crate::rules::Ledger;

const PIECES_PER_CHECK: usize = 8;
const BYTES_PER_CHECK: u64 = 4 << 20;
/// A snapshot is read again after this long, and as long again for each `SNAPSHOT_BYTES` of it.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(8);
const SNAPSHOT_BYTES: u64 = 8 << 20;

pub(super) enum Finding {
    /// Only a new snapshot mends this.
    Broken(String),
    Contested(String),
}

#[derive(Default)]
pub(super) struct Checker {
    /// The snapshot that was read last, and when it is due again.
    snapshot: Option<(String, Instant)>,
    /// The last piece that was read.
    piece: String,
    damaged: HashSet<String>,
    /// What the operator must know for a restore, although nothing is wrong.
    pub note: Option<String>,
}

impl Checker {
    /// `stored` is the last entry that the archive should be able to restore, if any yet.
    pub async fn check(
        &mut self,
        (archive, replica, origin): (&Archive, &Replica<Ledger>, Origin),
        own: Lineage,
        stored: Option<u64>,
    ) -> anyhow::Result<Option<Finding>> {
        let mut histories = Histories::read(archive).await?;
        // Only a lineage that still runs may say that it has outlived another.
        replica.barrier().await?;
        if lineage_of(replica) != own {
            return Ok(None);
        }
        let moving = histories.note_seen(archive, own).await?;
        let forced_s = replica.forced_s();
        let jumps = replica.read(|ledger, _| Jump::all(ledger, forced_s));
        // An earlier lineage got further than this one went on from, as after a backup's restore.
        let has_gone_back = histories.all.iter().any(|History { life, .. }| {
            let jump = Jump::past(life.lineage, &jumps).filter(|_| life.lineage != own);
            let left_ms = jump.map(|jump| jump.from_ms);
            left_ms.is_some_and(|left_ms| life.last_ms > left_ms + RESTORE_LOSS.as_millis() as u64)
        });
        let outlived = histories
            .all
            .iter()
            .rfind(|it| it.life.lineage != own && histories.older_survivors(it).next().is_some());
        self.note = advice(own, outlived.map(|it| it.life.lineage), has_gone_back);
        let Some(stored) = stored else { return Ok(None) };
        if let Some(why) = self.find_break((archive, origin), &histories, own, stored).await? {
            return Ok(Some(Finding::Broken(why)));
        }
        let is_current = histories.current().is_some_and(|it| it.life.lineage == own);
        Ok(match moving {
            Some(other) => Some(format!("the history {other} is writing to it too")),
            None if is_current => None,
            None => Some(format!("it would take --history {own} to tell this one from another")),
        }
        .map(Finding::Contested))
    }

    async fn find_break(
        &mut self,
        (archive, origin): (&Archive, Origin),
        histories: &Histories,
        own: Lineage,
        stored: u64,
    ) -> anyhow::Result<Option<String>> {
        let Some(snapshot) = histories.get(own).and_then(|it| it.snapshots.first()) else {
            return Ok(Some("it has no snapshot".into()));
        };
        let is_read = |(name, due): &(_, _)| *name == snapshot.name && Instant::now() < *due;
        if !self.snapshot.as_ref().is_some_and(is_read) {
            if let Err(damage) = snapshot.scan(archive, origin, |_, _, _| false).await? {
                return Ok(Some(damage));
            }
            let pause = SNAPSHOT_INTERVAL.mul_f64(1.0 + (snapshot.bytes / SNAPSHOT_BYTES) as f64);
            self.snapshot = Some((snapshot.name.clone(), Instant::now() + pause));
        }

        let mut pieces = Piece::after(archive, own, snapshot.label.index).await?;
        self.damaged.retain(|name| pieces.iter().any(|piece| piece.name == *name));
        let (next, mut bytes) = (pieces.iter().position(|it| it.name == self.piece), 0);
        let (earlier, later) = pieces.split_at(next.map_or(0, |last| last + 1));
        let has_room = |piece: &&Piece| {
            bytes += piece.bytes;
            bytes - piece.bytes < BYTES_PER_CHECK
        };
        let due = later.iter().chain(earlier).take(PIECES_PER_CHECK).take_while(has_room);
        let due = Vec::from_iter(due);
        let read = try_join_all(due.iter().map(|piece| piece.fetch_whole(archive))).await?;
        for (piece, entries) in due.into_iter().zip(read) {
            self.piece.clone_from(&piece.name);
            self.damaged.extend(entries.is_none().then(|| piece.name.clone()));
        }
        pieces.retain(|piece| !self.damaged.contains(&piece.name));
        let reached = reach(snapshot.label.index, &pieces).last().map(|piece| piece.last);
        let reached = reached.unwrap_or(snapshot.label.index);
        Ok((reached < stored)
            .then(|| format!("its entries after {reached} are missing or damaged")))
    }
}

/// Which history to name in a restore. A later one comes first, since it may have been the chain.
fn advice<L: std::fmt::Display>(
    own: L,
    outlived: Option<L>,
    has_gone_back: bool,
) -> Option<String> {
    match outlived {
        Some(other) => Some(format!(
            "The archive also has the history {other}, after which older folders went on. If \
             that was a drill or was given up, restore with --history {own}. If it was the \
             chain, stop these nodes and restore it"
        )),
        None if has_gone_back => Some(format!(
            "The archive has more of an earlier history, so restore with --history {own}"
        )),
        None => None,
    }
}

#[cfg(test)]
mod tests {
    use super::advice;

    #[test]
    fn a_past_restore_of_a_backup_does_not_hide_a_later_history() {
        assert!(advice("1-a", Some("2-b"), true).unwrap().contains("2-b"));
        assert!(advice("1-a", None, true).unwrap().ends_with("--history 1-a"));
        assert_eq!(advice("1-a", None, false), None);
    }
}
