//! What this replica knows about its own disk, and says with each answer.

use super::mark::{Mark, MarkFile};
use crate::{
    rejoin::{BootId, RecoveryState, Sender, rejoins},
    types::{LogId, Position},
};

pub struct OwnDisk {
    boot: BootId,
    recovery: RecoveryState,
    /// That of the mark, while this process keeps it up.
    incarnation: Option<BootId>,
    /// The furthest that this process has found or synced.
    synced: Position,
    /// What an earlier process marked.
    earlier: Option<Position>,
    /// An applied entry on which it rejoins once that is synced, and the incarnation that it records.
    rejoins_on: Option<(Option<LogId>, Option<BootId>)>,
    file: Option<MarkFile>,
}

impl OwnDisk {
    pub fn new(boot: BootId) -> Self {
        let (recovery, synced) = (RecoveryState::Unproven, Position::default());
        Self {
            boot,
            recovery,
            incarnation: None,
            synced,
            earlier: None,
            rejoins_on: None,
            file: None,
        }
    }

    /// Compares the disk with the mark, and rewrites or voids the mark. It precedes every answer.
    pub fn start(&mut self, disk: Position, file: Option<MarkFile>, mark: Option<Mark>) {
        (self.synced, self.earlier, self.file) = (disk, mark.map(|mark| mark.position), file);
        let covered = mark.filter(|mark| disk.covers(&mark.position));
        self.incarnation = covered.and_then(|mark| mark.incarnation);
        if self.incarnation.is_some() {
            self.recovery = RecoveryState::Marked;
        }
        self.write_mark();
    }

    pub fn sender(&self) -> Sender {
        // No leader wrote the first entry.
        let is_empty = self.synced.last.is_none_or(|last| last.index == 0);
        let lost_data = !self.vouches() && (is_empty || self.missing().is_some());
        Sender {
            boot: self.boot,
            recovery: self.recovery,
            incarnation: self.incarnation,
            lost_data,
        }
    }

    /// The last entry that an earlier process synced, if the disk no longer has it.
    pub fn missing(&self) -> Option<LogId> {
        self.earlier?.last.filter(|last| Some(*last) > self.synced.last)
    }

    pub fn position(&self) -> Position {
        self.synced
    }

    fn vouches(&self) -> bool {
        self.recovery != RecoveryState::Unproven
    }

    pub fn synced(&mut self, position: Position) {
        self.synced = self.synced.raised_to(position);
        if let Some((_, recorded)) =
            self.rejoins_on.take_if(|(entry, _)| *entry <= self.synced.last)
        {
            (self.recovery, self.earlier) = (RecoveryState::Rejoined, None);
            self.incarnation = recorded.filter(|it| *it == self.boot).or(self.incarnation);
        }
        if self.vouches() {
            self.write_mark();
        }
    }

    /// Lowers the mark, before the entries after `last`, which a leader contradicts, are dropped.
    pub fn cut_back(&mut self, last: Option<LogId>) {
        if self.vouches() {
            (self.synced, self.earlier) = (self.synced.cut_back_to(last), None);
            self.write_mark();
        }
    }

    /// Rejoins if the committed entry `applied`, which carries `boots`, allows it. `recorded` is this
    /// member's incarnation as of that entry.
    pub fn applied(&mut self, applied: Option<LogId>, boots: &[BootId], recorded: Option<BootId>) {
        if rejoins(self.boot, boots) {
            // An entry can be applied before it is synced here, and a disk without it proves nothing.
            let (entry, _) = self.rejoins_on.unwrap_or((applied, None));
            self.rejoins_on = Some((entry, recorded));
            self.synced(Position::default());
        }
    }

    pub fn has_mark_in_place(&self) -> bool {
        self.file.as_ref().is_some_and(MarkFile::is_in_place)
    }

    pub fn move_mark_to(&mut self, file: MarkFile) {
        self.file.replace(file).into_iter().for_each(MarkFile::void);
        self.write_mark();
    }

    pub fn write_mark(&self) {
        let position = if self.vouches() { self.synced } else { self.earlier.unwrap_or_default() };
        let mark = Mark { position, incarnation: self.incarnation };
        self.file.as_ref().inspect(|file| file.write(&mark));
    }
}
