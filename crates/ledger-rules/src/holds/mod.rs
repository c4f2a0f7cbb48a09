//! The blocks in flight: the hold list, and all else that decides how it grows and shrinks.
//!
//! Only this module changes [`Holds`]. The rest of the ledger reads the list, and reports events:
//!
//! | Event | Enters by | Module |
//! | --- | --- | --- |
//! | A builder's call | `continue_holds`, `extend` | `extend`, and `lost_blocks` for the order that a rebuild must keep |
//! | A bank's write | `write_or_queue` | `notices`, or `edit_wait` before those; `hold_time` says how long it may then wait for holds |
//! | Time passes | `stop_time_at_deadline`, `pass_time_for_holds` | this one, and `deadlines` for blocks that are late |
//! | A block commits | `commit_holds`, `on_new_head` | this one |
//! | A freeze, a recovery or a verifier's word | `break_holds_of`, `abandon_list`, `object`, `report_order` | `cut_back` |
//!
//! Every loss of blocks has a [`LossCause`], and all but an objection go through `lose_blocks` or
//! `abandon_list`.

mod cut_back;
mod deadlines;
mod edit_wait;
mod extend;
mod hold_time;
mod list;
mod lost_blocks;
mod notices;

use std::{borrow::Cow, collections::BTreeMap};

use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{Fork, HoldPoint, Manifest};

pub use cut_back::{Bar, LossCause};
pub(crate) use deadlines::DeadlineState;
pub use deadlines::{Grant, LostDeadlines};
pub(crate) use edit_wait::EditWait;
pub use edit_wait::{LONGEST_EDIT_WAIT_MS, WRONG_PREDICTIONS_BEFORE_WAIT, Written};
pub use extend::extension_size;
pub(crate) use hold_time::HoldTimer;
pub use hold_time::{HoldTime, NewHoldTime};
pub(crate) use list::{Held, HoldList, ListRoot, Listed, Note};
pub(crate) use notices::Passed;
pub use notices::{LONGEST_NOTICE_STEP_MS, MAX_NOTICES_PER_BANK};

use crate::{Ledger, book::Book};
use lost_blocks::Remembered;
use notices::Notices;

/// Time moves only with commands, so holds lapse this much before an edit's deadline. An idle leader
/// ticks several times in it.
const LAPSE_AHEAD_MS: u64 = 250;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Holds {
    list: HoldList,
    notices: Notices,
    edit_wait: EditWait,
    hold_timer: HoldTimer,
    lost_blocks: Option<Remembered>,
    /// Whether a builder's word has emptied the list since the last commit.
    has_lapsed_early: bool,
    /// By the builder's name.
    bars: BTreeMap<String, Bar>,
}

/// The fields that lie in the ledger's frozen rows. Each other one has a row of its own.
pub(crate) struct InRoot<'a> {
    pub list: Cow<'a, ListRoot>,
    pub edit_wait: Cow<'a, EditWait>,
    pub bars: Cow<'a, BTreeMap<String, Bar>>,
    pub has_lapsed_early: bool,
}

impl Holds {
    /// Also loads the book, whose allocations must know what is held of them.
    pub fn load(root: InRoot, tables: &dyn ReadTables) -> (Self, Book) {
        let mut list = HoldList::load(root.list.into_owned(), tables);
        let book = Book::load(list.holds(), tables);
        list.find_slots(&book);
        let holds = Self {
            list,
            notices: Notices::read(tables),
            edit_wait: root.edit_wait.into_owned(),
            hold_timer: HoldTimer::read(tables),
            lost_blocks: Remembered::read(tables),
            has_lapsed_early: root.has_lapsed_early,
            bars: root.bars.into_owned(),
        };
        (holds, book)
    }

    pub fn in_root(&self) -> InRoot<'_> {
        InRoot {
            list: Cow::Borrowed(&self.list.root),
            edit_wait: Cow::Borrowed(&self.edit_wait),
            bars: Cow::Borrowed(&self.bars),
            has_lapsed_early: self.has_lapsed_early,
        }
    }

    pub fn checkpoint(&mut self, tables: &mut dyn Tables) {
        self.list.checkpoint(tables);
        self.notices.checkpoint(tables);
    }

    pub fn list(&self) -> &HoldList {
        &self.list
    }

    /// See [`HoldList::take_unfiled`].
    pub fn take_unfiled(&mut self, count: usize) -> Vec<Listed> {
        self.list.take_unfiled(count)
    }

    /// Begins a new epoch of the list, which is `least` or later.
    pub fn raise_epoch(&mut self, least: u64) {
        self.list.root.epoch = least.max(self.list.root.epoch + 1);
    }
}

impl Ledger {
    /// No command comes during an election or an outage, so time stops at a deadline inside one.
    pub(crate) fn stop_time_at_deadline(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        if let Some(deadline_ms) = self.deadline_before(now_ms)
            && self.has(Fork::TimeStopsAtDeadlines)
        {
            self.now_ms = self.now_ms.max(deadline_ms);
            self.lapse_holds_within(0, tables);
        }
    }

    /// Ends the holds and the wait whose time has come.
    pub(crate) fn pass_time_for_holds(&mut self, step_ms: u64, tables: &mut dyn Tables) {
        let ahead_ms = if self.has(Fork::LapseAhead) { LAPSE_AHEAD_MS } else { 0 };
        self.lapse_holds_within(ahead_ms, tables);
        self.lose_late_blocks(tables);
        if self.holds.edit_wait.is_overdue(self.now_ms) {
            self.end_edit_wait(tables);
        }
        self.age_notices(step_ms, tables);
    }

    /// Applies every write that waits, for a copy of the ledger that takes no further command.
    pub fn apply_waiting_writes(&mut self, tables: &mut dyn Tables) {
        self.end_edit_wait(tables);
        self.turn_notices_off(tables);
        self.history.end_row(self.now_ms, tables);
    }

    /// Moves the list's head to `point`, which it [backs](HoldList::backs). `settle` finds the entries
    /// that this commits as the list's [unfiled](HoldList::unfiled) ones, and must lose no block.
    pub(crate) fn commit_holds(
        &mut self,
        point: HoldPoint,
        settle: impl FnOnce(&mut Self, &HoldList),
    ) {
        let mut list = std::mem::take(&mut self.holds.list);
        list.commit(point);
        settle(self, &list);
        self.holds.list = list;
    }

    /// Takes the manifest of the block that has just become the head.
    pub(crate) fn on_new_head(&mut self, manifest: &Manifest, tables: &mut dyn Tables) {
        self.holds.has_lapsed_early = false;
        self.relax_hold_time(manifest, tables);
        self.relax_deadlines(manifest, tables);
    }
}
