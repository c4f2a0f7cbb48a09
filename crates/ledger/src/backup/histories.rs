//! The ledger's lineages in the archive, and which of them is the chain.
//!
//! Neither the highest generation nor the latest clock says that: a drill, or a restore that was given
//! up, has a higher generation than the chain that goes on, and clocks can be wrong. So each leader
//! notes how far it has seen every other lineage get, as an empty object `seen/OWN_OTHER_INDEX`.

use std::collections::BTreeMap;

use kestrel_archive::{Archive, Error};
use kestrel_retention::{Life, Lineage, PIECE_INTERVAL, RESTORE_LOSS};

use super::{History, entries::Piece};

const SEEN: &str = "seen";
/// A later lineage that has run beside an earlier one may be a drill, until it has outlived it by this.
const SETTLED_AFTER_MS: u64 = 24 * 3_600_000;
/// As many pieces as a restore may lose. Counting them measures a silence with no clock.
const MISSED_PIECES: u128 = RESTORE_LOSS.as_millis() / PIECE_INTERVAL.as_millis();

#[derive(Debug, Default)]
pub struct Histories {
    pub all: Vec<History>,
    /// Each index at which the first lineage has seen the second, in order.
    seen: BTreeMap<(Lineage, Lineage), Vec<u64>>,
}

impl Histories {
    pub async fn read(archive: &Archive) -> Result<Self, Error> {
        let mut found = Self { all: History::all(archive).await?, ..Self::default() };
        for (name, _) in archive.list(SEEN).await? {
            let parse = || {
                let [own, other, index] = Vec::from_iter(name.split('_')).try_into().ok()?;
                Some(((own.parse().ok()?, other.parse().ok()?), index.parse().ok()?))
            };
            // The names are in order.
            if let Some((pair, index)) = parse() {
                found.seen.entry(pair).or_default().push(index);
            }
        }
        Ok(found)
    }

    pub fn get(&self, lineage: Lineage) -> Option<&History> {
        self.all.iter().find(|it| it.life.lineage == lineage)
    }

    /// The indexes at which `by` has seen `of`, in order.
    fn notes(&self, by: Lineage, of: Lineage) -> &[u64] {
        self.seen.get(&(by, of)).map_or(&[], Vec::as_slice)
    }

    /// Whether `own` ran for all of `other`'s life, as a chain does beside a drill. Folders that
    /// were given up for `other`, and have merely run again, have missed some of it.
    pub async fn ran_beside(
        &self,
        archive: &Archive,
        own: Lineage,
        other: Lineage,
    ) -> Result<bool, Error> {
        let pieces = Piece::after(archive, other, 0).await?;
        Ok(saw_all(self.notes(own, other), pieces.iter().map(|piece| piece.last)))
    }

    /// Notes how far `own` has seen the others get. Returns one that has moved since the last note.
    pub(super) async fn note_seen(
        &mut self,
        archive: &Archive,
        own: Lineage,
    ) -> Result<Option<Lineage>, Error> {
        let mut moving = None;
        for History { life: Life { lineage: other, .. }, last_index, .. } in &self.all {
            let before = self.notes(own, *other).last().copied();
            if *other != own && before < Some(*last_index) {
                let name = format!("{SEEN}/{own}_{other}_{last_index:020}");
                archive.store(&name, Default::default()).await?;
                self.seen.entry((own, *other)).or_default().push(*last_index);
                moving = moving.or(before.and(Some(*other)));
            }
        }
        Ok(moving)
    }

    /// The lineage that has taken the place of every other, if one has.
    pub fn current(&self) -> Option<&History> {
        let others = |of: Lineage| self.all.iter().filter(move |it| it.life.lineage != of);
        let is_current = |it: &&History| others(it.life.lineage).all(|old| self.replaces(it, old));
        let mut current = self.all.iter().filter(is_current);
        current.next().filter(|_| current.next().is_none())
    }

    /// The lineages of a lower rank that have had the last word over `newer`.
    pub fn older_survivors<'a>(&'a self, newer: &'a History) -> impl Iterator<Item = Lineage> {
        let survivors = self.all.iter().filter(|it| self.outlived(it, newer));
        survivors.map(|it| it.life.lineage).filter(|it| it.rank() < newer.life.lineage.rank())
    }

    /// Whether `by` was running when `of` had stored its last entry.
    fn outlived(&self, by: &History, of: &History) -> bool {
        self.notes(by.life.lineage, of.life.lineage).last() >= Some(&of.last_index)
    }

    fn replaces(&self, new: &History, old: &History) -> bool {
        let outlived = |by, of| self.outlived(by, of);
        let rank = |it: &History| it.life.lineage.rank();
        if !self.notes(old.life.lineage, new.life.lineage).is_empty() {
            let is_settled = new.life.last_ms > old.life.last_ms + SETTLED_AFTER_MS;
            return outlived(new, old)
                && !outlived(old, new)
                && (rank(new) < rank(old) || is_settled);
        }
        // Release 0.2.0 took no notes, and a new lineage needs a moment for its first.
        let began_after = new.life.first_ms + RESTORE_LOSS.as_millis() as u64 >= old.life.last_ms;
        outlived(new, old) || rank(new) > rank(old) && began_after
    }
}

/// Whether `notes` show a lineage moving, and none came after more than [`MISSED_PIECES`] of its `ends`.
fn saw_all(notes: &[u64], ends: impl Iterator<Item = u64>) -> bool {
    let mut missed = vec![0; notes.len() + 1];
    ends.for_each(|end| missed[notes.partition_point(|note| *note < end)] += 1);
    notes.len() > 1 && missed.iter().all(|count| *count <= MISSED_PIECES)
}

#[cfg(test)]
mod tests {
    use kestrel_raft::Identity;

    use super::*;

    /// Each lineage is a generation, a recovery, and its first and last second, which is its last
    /// index too. Each note is who saw whom, and how far.
    fn current(all: &[(u64, u64, u64, u64)], notes: &[(usize, usize, u64)]) -> Option<usize> {
        let history = |&(generation, forced_s, first_s, last_s): &(u64, u64, u64, u64)| {
            let identity = Identity { id: Default::default(), generation };
            let (first_ms, last_ms) = (first_s * 1000, last_s * 1000);
            let life = Life { lineage: Lineage { identity, forced_s }, first_ms, last_ms };
            History { life, snapshots: Vec::new(), log_reach: None, last_index: last_s }
        };
        let all = Vec::from_iter(all.iter().map(history));
        let name = |index: usize| all[index].life.lineage;
        let seen =
            notes.iter().map(|&(by, of, index)| ((name(by), name(of)), vec![index])).collect();
        let histories = Histories { all: all.clone(), seen };
        let current = histories.current()?.life.lineage;
        all.iter().position(|it| it.life.lineage == current)
    }

    #[test]
    fn a_restore_replaces_what_it_came_from_whatever_its_clock_shows() {
        assert_eq!(current(&[(0, 0, 0, 100), (1, 5, 150, 151)], &[]), Some(1));
        assert_eq!(current(&[(0, 0, 0, 100), (1, 5, 20, 30)], &[(1, 0, 100)]), Some(1));
        // The first recovery's clock was ahead, and the second undid it.
        let forced = [(0, 0, 0, 100), (0, 9000, 110, 120), (0, 130, 130, 140)];
        assert_eq!(current(&forced, &[(1, 0, 100), (2, 0, 100), (2, 1, 120)]), Some(2));
    }

    #[test]
    fn a_chain_that_goes_on_replaces_a_drill_or_a_restore_that_was_given_up() {
        let all = [(0, 0, 0, 100), (1, 5, 50, 60)];
        assert_eq!(current(&all, &[(1, 0, 58), (0, 1, 60)]), Some(0));
    }

    #[test]
    fn a_lineage_that_was_silent_for_part_of_anothers_life_did_not_run_beside_it() {
        let saw = |notes: &[u64], last| saw_all(notes, 1..=last);
        assert!(saw(&[1, 2, 7, 9, 12], 12));
        // It missed the start, the middle, the end, or the whole of a short life.
        assert!(!saw(&[9, 10, 12], 12) && !saw(&[1, 2, 11, 12], 12) && !saw(&[1, 2], 12));
        assert!(!saw(&[3], 3));
    }

    #[test]
    fn nothing_is_current_if_a_drill_may_have_outlived_the_chain() {
        let notes = [(1, 0, 100), (0, 1, 98)];
        assert_eq!(current(&[(0, 0, 0, 100), (1, 5, 50, 200)], &notes), None);
        assert_eq!(current(&[(0, 0, 0, 100), (1, 5, 50, 90_000)], &notes), Some(1));
        // With no notes, the clocks and the generations disagree.
        assert_eq!(current(&[(0, 0, 0, 100), (1, 5, 50, 60)], &[]), None);
    }
}
