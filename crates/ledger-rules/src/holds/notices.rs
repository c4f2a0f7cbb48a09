//! Edits on notice, so that none overtakes a leg that a builder has predicted.
//!
//! An edit or an expiry is first *announced*: builders' copies show its source as it will be. It
//! applies when a builder's call *passes* it, which is just before the first entry that was predicted
//! with such a copy. Only then is the bank answered. Legs are still judged on the real book, so a
//! builder that names a false version changes when an edit applies, and no answer.
//!
//! If a notice waits too long, all apply and notices go *off*, until a builder has seen all of those.
//! `journal/edits-on-notice.md` compares the alternatives.

mod admission;
mod passed;
mod queue;

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Position,
    encoding::Extensible,
    judge::Source,
    notices::{OLD_NOTICE_MS, Waiting},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::passed::Passed;
use self::{
    admission::{Admission, bank_of},
    queue::{Change, Notice, Pending, Queue},
};
use crate::{
    Action, Allocation, Closure, LONGEST_EDIT_WAIT_MS, Ledger, Write, Written,
    ledger::MAX_EXPIRIES_PER_COMMAND, tables::ROOT,
};

const ROW: &[u8] = b"notices";
/// A longer gap between two commands is an election or an outage, in which no builder could call.
pub const LONGEST_NOTICE_STEP_MS: u64 = 150;
/// A bank's further writes are [turned away](Written::Busy) while it has this many waiting.
pub const MAX_NOTICES_PER_BANK: usize = 8_192;
/// Once this many wait in all, the same goes for any bank with more than a few.
const MAX_NOTICES: usize = 65_536;
const FEW_NOTICES: usize = 16;
/// One call may pass all of them, so a mass expiry goes in rounds of this many.
const MAX_WAITING_EXPIRIES: usize = 8_192;

/// Its row is absent until a builder first turns notices on.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Notices {
    state: State,
    queue: Queue,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct State {
    is_on: bool,
    /// While they are off, a call must pass this version to turn them on.
    off_at: u64,
    /// The time for which they have been on, less Harrowgate's outages.
    clock_ms: u64,
    /// The allocations up to this one, in the order of expiry, have had their notices.
    expired_to: (u64, B256),
    /// The run of the lead's that the list ends with, and the list's length then.
    run: Option<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
struct NoticesRow {
    state: State,
    #[serde(with = "kestrel_protocol::encoding::packed")]
    notices: Vec<Notice>,
}

impl Notices {
    pub fn read(tables: &dyn ReadTables) -> Self {
        let Some(row) = tables.get(ROOT, ROW) else { return Self::default() };
        let (row, mut queue) = (decode::<Extensible<NoticesRow>>(&row), Queue::default());
        row.notices.iter().for_each(|notice| queue.push(notice.clone()));
        Self { state: row.state, queue }
    }

    pub fn checkpoint(&self, tables: &mut dyn Tables) {
        if self.state != State::default() {
            let notices = self.queue.notices().iter().cloned().collect();
            let row = Extensible::from(NoticesRow { state: self.state, notices });
            tables.put(ROOT, ROW, encode(&row));
        }
    }

    pub fn run(&self) -> Option<(u64, u64)> {
        self.state.run
    }

    pub fn set_run(&mut self, run: Option<(u64, u64)>) {
        self.state.run = run;
    }

    fn waiting(&self) -> Waiting {
        Waiting {
            newest: self.queue.notices().back().map_or(0, |notice| notice.version),
            longest_ms: self.queue.earliest_ms().map_or(0, |ms| self.state.clock_ms - ms),
        }
    }
}

impl Ledger {
    pub fn are_notices_on(&self) -> bool {
        self.holds.notices.state.is_on
    }

    pub fn waiting_notices(&self) -> Waiting {
        self.holds.notices.waiting()
    }

    /// Every notice before this version has had its turn.
    pub fn oldest_notice(&self) -> u64 {
        let first = self.holds.notices.queue.notices().front();
        first.map_or(self.sources_version() + 1, |notice| notice.version)
    }

    /// The version of the notice that waits under this write's command ID, if one does.
    pub fn notice_of(&self, write: &Write) -> Option<u64> {
        self.holds.notices.queue.of_bank(write.party)?.commands.get(&write.command_id).copied()
    }

    /// Brings the sources of the first notices up to this version into the cache, as many as stay there.
    pub(crate) fn read_notices_ahead(&self, version: u64) {
        const MOST: usize = 1_024;
        let first = self.holds.notices.queue.notices().iter().take(MOST);
        let due = first.take_while(|notice| notice.version <= version);
        self.book.read_ahead(due.filter_map(|notice| Some(notice.pending.shown()?.0)));
    }

    /// An open source as builders see it, which is after its notices.
    pub(crate) fn announced(&self, id: B256, open: &Allocation) -> Option<Source> {
        let Some(waiting) = self.holds.notices.queue.of_source(id) else {
            return Some(open.source());
        };
        let mut after = *open;
        for change in &waiting.changes {
            match change {
                // One that is refused changes nothing.
                Change::Edit(edit) => _ = after.ask(*edit),
                Change::Expiry if after.closure.is_none() => after.close(Closure::Expire),
                Change::Expiry => {}
            }
            after.resolve();
            if after.ended {
                return None;
            }
        }
        Some(after.source())
    }

    /// `since_ms` is given if it has waited already.
    pub(super) fn write_on_notice(
        &mut self,
        write: Write,
        (screened, since_ms): (Option<Position>, Option<u64>),
        tables: &mut dyn Tables,
    ) -> Written {
        let Some(bank) = bank_of(&write).filter(|_| self.check_admission(&write).is_ok()) else {
            return self.write(&write, screened, tables);
        };
        // Otherwise this one would make the waiting one a repeat.
        if let Some(version) = self.notice_of(&write) {
            return Written::Noticed { version };
        }
        if let Action::Edit(id, _) = write.action
            && self.book.open(id).is_some_and(|it| it.involves(bank) && it.is_overdue(self.now_ms))
        {
            self.announce_expiry(id);
        }
        let admission = self.admission(bank, &write);
        if admission == Admission::AtOnce || self.has_applied(&write, screened, tables) {
            return self.write(&write, screened, tables);
        }
        let Notices { state, queue } = &self.holds.notices;
        let (own, since_ms) = (queue.of_bank(write.party), since_ms.unwrap_or(state.clock_ms));
        let most =
            if queue.notices().len() < MAX_NOTICES { MAX_NOTICES_PER_BANK } else { FEW_NOTICES };
        // With more turns, a bank's own writes could keep one waiting until notices went off.
        let is_late = state.clock_ms >= since_ms + OLD_NOTICE_MS;
        if is_late || own.is_some_and(|it| it.commands.len() >= most) {
            return Written::Busy;
        }
        let pending = match admission {
            Admission::Shown => Pending::Shown(write),
            _ => Pending::Unshown(write),
        };
        Written::Noticed { version: self.announce(pending, since_ms) }
    }

    fn announce(&mut self, pending: Pending, since_ms: u64) -> u64 {
        self.book.changes.record(pending.shown().map(|(id, _)| id));
        let version = self.sources_version();
        self.holds.notices.queue.push(Notice { version, since_ms, pending });
        version
    }

    fn announce_expiry(&mut self, id: B256) {
        if !self.holds.notices.queue.of_source(id).is_some_and(|it| it.is_expiring) {
            self.announce(Pending::Expiry(id), self.holds.notices.state.clock_ms);
        }
    }

    /// The next allocation whose expiry is due to be announced, with its time.
    pub(crate) fn next_to_expire(&self) -> Option<(u64, B256)> {
        let Notices { state, queue } = &self.holds.notices;
        let next = self.book.next_overdue(state.expired_to, self.now_ms);
        next.filter(|_| queue.expiries() < MAX_WAITING_EXPIRIES)
    }

    pub(crate) fn announce_expiries(&mut self) {
        for _ in 0..MAX_EXPIRIES_PER_COMMAND {
            let Some((at_ms, id)) = self.next_to_expire() else { break };
            self.holds.notices.state.expired_to = (at_ms, id);
            self.announce_expiry(id);
        }
    }

    /// Applies the notices that a copy at this version shows, for a builder that will predict with no
    /// older one.
    pub(super) fn pass(&mut self, version: u64, tables: &mut dyn Tables) {
        if !self.are_notices_on() && version >= self.holds.notices.state.off_at {
            self.end_edit_wait(tables);
            self.holds.notices.state.is_on = true;
        }
        self.apply_notices(version, 0, tables);
    }

    /// Otherwise a lead that kept every other builder's calls stale could keep every edit waiting.
    pub(super) fn pass_old(&mut self, version: u64, tables: &mut dyn Tables) {
        self.apply_notices(version, OLD_NOTICE_MS, tables);
    }

    fn apply_notices(&mut self, version: u64, least_age_ms: u64, tables: &mut dyn Tables) {
        // What is announced anew meanwhile has to wait for another call.
        let (version, clock_ms) =
            (version.min(self.sources_version()), self.holds.notices.state.clock_ms);
        let is_due = |it: &Notice| it.version <= version && clock_ms >= it.since_ms + least_age_ms;
        while let Some(Notice { version, since_ms, pending }) =
            self.holds.notices.queue.pop_if(is_due)
        {
            // No write has had this one's command ID since it was looked up.
            let (screened, shown) = (Some(self.history.end()), pending.shown());
            // The result is stored under the command ID, where the caller reads it.
            match pending {
                Pending::Unshown(write) if self.are_notices_on() => {
                    self.write_on_notice(write, (screened, Some(since_ms)), tables);
                }
                Pending::Shown(write) | Pending::Unshown(write) => {
                    match (self.write_or_hold(&write, (screened, false), tables), shown) {
                        (Written::Applied(Ok(done)), _) => {
                            self.seen.passed.add(version, write, done)
                        }
                        // An edit that has failed after all must no longer be shown.
                        (_, Some((id, _))) => self.book.changes.record(Some(id)),
                        (_, None) => {}
                    }
                }
                Pending::Expiry(id)
                    if self.book.open(id).is_some_and(|it| it.closure.is_none()) =>
                {
                    self.expire(id, tables);
                }
                Pending::Expiry(_) => {}
            }
        }
    }

    /// Notices go off if no builder passes them, or if none can.
    pub(super) fn age_notices(&mut self, step_ms: u64, tables: &mut dyn Tables) {
        if self.are_notices_on() {
            self.holds.notices.state.clock_ms += step_ms.min(LONGEST_NOTICE_STEP_MS);
            if self.waiting_notices().longest_ms >= LONGEST_EDIT_WAIT_MS
                || self.is_closed()
                || self.awaits_lost_order()
            {
                self.turn_notices_off(tables);
            }
        }
    }

    pub(super) fn turn_notices_off(&mut self, tables: &mut dyn Tables) {
        if self.are_notices_on() {
            let newest = self.waiting_notices().newest;
            (self.holds.notices.state.is_on, self.holds.notices.state.off_at) = (false, newest);
            self.apply_notices(u64::MAX, 0, tables);
        }
    }
}
