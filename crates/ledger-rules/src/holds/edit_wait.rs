//! Before [notices](super::notices): after a few wrong predictions, banks' writes and expiries wait for
//! the builder to catch up. Old entries are replayed under these rules, so they stay.
//!
//! A wrong prediction costs the builder a round trip. Without the wait, a bank that keeps editing
//! could make it pay that for every transaction. The writes wait inside the machine, and all apply
//! when the wait ends, so none can miss its turn between two waits.

use kestrel_machine::Tables;
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Action, Ledger, Outcome, Party, Write};

/// The next command ends a wait that is this old, which keeps every wait under a second.
pub const LONGEST_EDIT_WAIT_MS: u64 = 900;
/// A wait begins with this many wrong predictions since the builder last caught up. Under load, chance
/// alone makes one or two a second, and a wait for each would delay more than one edit in a hundred.
pub const WRONG_PREDICTIONS_BEFORE_WAIT: u32 = 3;
/// A wait ends early once this many writes are queued.
const MAX_QUEUED_WRITES: usize = 16_384;

/// What became of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Written {
    Applied(Outcome),
    /// Its command ID has been used, so its answer is [`Write::first_outcome`].
    Repeated,
    /// It applies when the wait with this number ends, and is then answered like a repeat.
    Queued {
        wait: u64,
    },
    /// It has its turn when the notice with this version is passed. It may then have to wait again.
    Noticed {
        version: u64,
    },
    /// It has not applied and leaves no record, since too much of its bank's is waiting.
    Busy,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EditWait {
    /// When the wait in progress began.
    since_ms: Option<u64>,
    /// No wait begins before this. Each is followed by a pause as long as itself, so edits flow
    /// freely for half of the time, whatever a builder does.
    pause_until_ms: u64,
    /// Since a builder last caught up.
    wrong_predictions: u32,
    /// How many waits have ended.
    ended: u64,
    queued: Vec<Write>,
}

impl EditWait {
    /// May begin a wait, but never extends one.
    pub fn on_wrong_prediction(&mut self, now_ms: u64) {
        self.wrong_predictions = self.wrong_predictions.saturating_add(1);
        if self.wrong_predictions >= WRONG_PREDICTIONS_BEFORE_WAIT && now_ms >= self.pause_until_ms
        {
            self.since_ms.get_or_insert(now_ms);
        }
    }

    pub fn is_on(&self) -> bool {
        self.since_ms.is_some()
    }

    pub fn is_overdue(&self, now_ms: u64) -> bool {
        self.since_ms.is_some_and(|since_ms| now_ms >= since_ms + LONGEST_EDIT_WAIT_MS)
    }
}

impl Ledger {
    pub(crate) fn do_edits_wait(&self) -> bool {
        self.holds.edit_wait.is_on()
    }

    /// The number of the last wait that has ended.
    pub fn edit_waits_ended(&self) -> u64 {
        self.holds.edit_wait.ended
    }

    pub(crate) fn write_or_queue(
        &mut self,
        write: Write,
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Written {
        if self.are_notices_on() {
            return self.write_on_notice(write, (screened, None), tables);
        }
        if self.holds.edit_wait.queued.len() >= MAX_QUEUED_WRITES {
            self.end_edit_wait(tables);
        }
        let must_wait = self.holds.edit_wait.is_on()
            && !self.is_closed()
            && self.has_rejoined(write.party)
            && matches!(write.party, Party::Bank(_))
            // The old token could not read the result afterwards.
            && !matches!(write.action, Action::RotateOwnToken(_))
            && self.check_admission(&write).is_ok()
            && !self.has_applied(&write, screened, tables);
        if !must_wait {
            return self.write(&write, screened, tables);
        }
        self.holds.edit_wait.queued.push(write);
        Written::Queued { wait: self.edit_waits_ended() + 1 }
    }

    pub(super) fn on_caught_up(&mut self, tables: &mut dyn Tables) {
        self.holds.edit_wait.wrong_predictions = 0;
        self.end_edit_wait(tables);
    }

    pub(super) fn end_edit_wait(&mut self, tables: &mut dyn Tables) {
        let (wait, now_ms) = (&mut self.holds.edit_wait, self.now_ms);
        let Some(since_ms) = wait.since_ms.take() else { return };
        wait.pause_until_ms = now_ms + (now_ms - since_ms).min(LONGEST_EDIT_WAIT_MS);
        wait.ended += 1;
        for write in std::mem::take(&mut wait.queued) {
            // It is stored under its command ID, where the caller reads it.
            let _ = self.write(&write, None, tables);
        }
    }
}
