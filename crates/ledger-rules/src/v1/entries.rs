//! Applies version 1's entries: its holds, denials and commits. Nobody waits for their replies any more.

use alloy_primitives::{B256, map::B256Set};
use kestrel_machine::{Bytes, ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, Leg, LegKind, Position, Reason, TxLegs, v1 as stored};
use serde::{Deserialize, Serialize};

use super::{holds::LegHold, rows::delete_rows};
use crate::{
    Action, Done, Entry, Ledger, Party, Settlement, Write, Written,
    history::{Key, Subject},
    tables::{DENIALS, LISTINGS},
};

/// A renewal that would gain less than this share of a hold's length is skipped unless it is needed.
const RENEWAL_STEP_DIVISOR: u64 = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    txs: Vec<stored::TxLegs>,
    needed_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examined {
    submission: stored::Submission,
    running_hash: B256,
    confirmers_epoch: u64,
}

/// The transactions of one call that its denials may have undone, and that got no new hold.
#[derive(Default)]
struct Dependents {
    from: Option<Position>,
    senders: Vec<alloy_primitives::Address>,
    has_false_cash: bool,
}

impl Dependents {
    fn add(&mut self, denied: &stored::TxLegs) {
        self.from = Some(self.from.map_or(denied.position, |from| from.min(denied.position)));
        self.senders.extend(denied.legs.iter().map(|leg| leg.sender));
        self.has_false_cash |= denied.legs.iter().any(|leg| leg.kind == LegKind::Deposit);
    }

    fn include(&self, tx: &stored::TxLegs) -> bool {
        self.from.is_some_and(|from| from <= tx.position)
            && (self.has_false_cash || tx.legs.iter().any(|leg| self.senders.contains(&leg.sender)))
    }
}

impl Ledger {
    pub(crate) fn apply_v1(&mut self, now_ms: u64, entry: Entry, tables: &mut dyn Tables) {
        if self.has(Fork::HoldList) {
            // No replica of release 0.1.0 can lead a group that has left version 1.
            return;
        }
        self.now_ms = self.now_ms.max(now_ms);
        self.lapse_v1_holds(tables);
        self.expire_overdue(tables);
        match entry {
            Entry::V1Tick | Entry::V2(_) => {}
            Entry::V1Writes(writes) => writes.iter().for_each(|write| self.write_v1(write, tables)),
            Entry::V1Hold(hold) => self.hold_v1(&hold, tables),
            Entry::V1Commit(examined) => self.commit_v1(*examined, tables),
            Entry::V1Screen(txs) => {
                let end = self.head.end;
                for tx in txs.iter().filter(|tx| tx.position >= end) {
                    if let Some(reason) = self.v1_denial(tx, tables) {
                        remember_denial(tx, reason, tables);
                    }
                }
            }
        }
    }

    /// A write did what it does today, but for where listings and holds were kept.
    fn write_v1(&mut self, write: &Write, tables: &mut dyn Tables) {
        let Written::Applied(Ok(done)) = self.write(write, None, tables) else { return };
        match (&write.action, done) {
            (Action::CreateAllocation { recipient, .. }, Done::Allocation(id, made)) => {
                for party in [made.owner, *recipient].map(Party::Bank) {
                    let key = party.key(&self.feeds[party.index()].last().to_be_bytes());
                    tables.put(LISTINGS, &key, Bytes::copy_from_slice(id.as_slice()));
                    // A replica that restarts learns this place only from the migration.
                    self.book.list(id, party.index(), 0);
                }
            }
            (_, Done::Frozen(bank, true)) => {
                self.release_v1_holds(|ledger, leg| ledger.held_source(leg).involves(bank), tables);
            }
            _ => {}
        }
    }

    /// Does nothing once version 1 has ended.
    pub(crate) fn release_v1_holds(
        &mut self,
        is_hit: impl Fn(&Self, &Leg) -> bool,
        tables: &mut dyn Tables,
    ) {
        self.release_where(|ledger, hold| is_hit(ledger, &hold.leg.clone().into()), tables);
    }

    fn release_where(&mut self, ends: impl Fn(&Self, &LegHold) -> bool, tables: &mut dyn Tables) {
        let holds = self.v1.holds.by_serial.values();
        let ended: Vec<_> = holds.filter(|hold| ends(self, hold)).map(|hold| hold.serial).collect();
        ended.into_iter().for_each(|serial| self.release_serial(serial, tables));
    }

    fn release_serial(&mut self, serial: u64, tables: &mut dyn Tables) {
        let leg = self.v1.holds.remove(serial);
        self.release(&leg, tables);
    }

    fn lapse_v1_holds(&mut self, tables: &mut dyn Tables) {
        let now_ms = self.now_ms;
        if now_ms >= self.v1.holds.first_deadline_ms {
            self.release_where(|_, hold| hold.until_ms <= now_ms, tables);
            let holds = &mut self.v1.holds;
            let deadlines = holds.by_serial.values().map(|hold| hold.until_ms);
            holds.first_deadline_ms = deadlines.min().unwrap_or(u64::MAX);
        }
    }

    fn hold_v1(&mut self, hold: &Hold, tables: &mut dyn Tables) {
        let needed_until_ms = self.now_ms.saturating_add(hold.needed_ms);
        let (end, mut dependents) = (self.head.end, Dependents::default());
        for tx in hold.txs.iter().filter(|tx| tx.position >= end) {
            let unheld = self.unheld(&tx.legs);
            let over_budget = || self.check_leg_budget(&unheld).err().map(|denial| denial.reason);
            let denial = (self.v1_denial(tx, tables).or_else(over_budget))
                .or_else(|| self.end_short_holds(tx, needed_until_ms, tables));
            if let Some(reason) = denial {
                remember_denial(tx, reason, tables);
                dependents.add(tx);
            } else if unheld.is_empty() || !dependents.include(tx) {
                tx.legs.iter().for_each(|leg| self.grant(leg, tx.position, needed_until_ms));
            }
        }
    }

    /// Why a transaction was denied before, or why its legs could not settle now.
    fn v1_denial(&self, tx: &stored::TxLegs, tables: &dyn ReadTables) -> Option<Reason> {
        let earlier = tables.get(DENIALS, &denial_key(tx));
        let earlier = earlier.map(|row| decode::<(Reason, Position)>(&row).0);
        earlier.or_else(|| self.test_v1(&tx.legs, tables).err())
    }

    /// A leg that is held passes unasked.
    fn test_v1(&self, legs: &[stored::Leg], tables: &dyn ReadTables) -> Result<(), Reason> {
        if legs.iter().map(|leg| leg.id).collect::<B256Set>().len() < legs.len() {
            return Err(Reason::AlreadySettled);
        }
        self.judge(&self.unheld(legs), self.now_ms, tables).map_err(|denial| denial.reason)
    }

    fn unheld(&self, legs: &[stored::Leg]) -> Vec<Leg> {
        let unheld = legs.iter().filter(|leg| self.v1.holds.get(leg).is_none());
        unheld.map(|leg| leg.clone().into()).collect()
    }

    /// Why no hold on a leg's source may be renewed.
    fn bars_renewal(&self, leg: &stored::Leg) -> Option<Reason> {
        let allocation = self.held_source(&leg.clone().into());
        let is_overdue = allocation.is_overdue(self.now_ms);
        allocation.source().closed_for.or(is_overdue.then_some(Reason::AllocationExpired))
    }

    /// Ends those of a transaction's holds that are too short to be of use and cannot be renewed.
    fn end_short_holds(
        &mut self,
        tx: &stored::TxLegs,
        needed_until_ms: u64,
        tables: &mut dyn Tables,
    ) -> Option<Reason> {
        let mut denial = None;
        for leg in &tx.legs {
            if let Some(hold) = self.v1.holds.get(leg)
                && hold.until_ms < needed_until_ms
                && let Some(reason) = self.bars_renewal(leg)
            {
                denial = denial.or(Some(reason));
                self.release_serial(hold.serial, tables);
            }
        }
        denial
    }

    /// Holds a leg that has passed the test, or renews its hold if no edit waits on it.
    fn grant(&mut self, leg: &stored::Leg, position: Position, needed_until_ms: u64) {
        let hold_ms = self.params().hold_ms;
        let (full_term_ms, current) = (self.now_ms + hold_ms, Leg::from(leg.clone()));
        let hold = match self.v1.holds.get(leg).cloned() {
            Some(old) => {
                let worthwhile_ms = full_term_ms - hold_ms / RENEWAL_STEP_DIVISOR;
                let renews = old.until_ms < needed_until_ms.max(worthwhile_ms)
                    && self.bars_renewal(leg).is_none();
                let until_ms = if renews { full_term_ms } else { old.until_ms };
                LegHold { position: position.max(old.position), until_ms, ..old }
            }
            None => {
                self.hold(current.clone());
                self.v1.holds_granted += 1;
                let serial = self.v1.holds_granted;
                LegHold { serial, leg: leg.clone(), position, until_ms: full_term_ms }
            }
        };
        let mut allocation = self.held_source(&current);
        allocation.closes_by_ms = allocation.closes_by_ms.max(hold.until_ms);
        self.book.store(current.source(), allocation);
        self.v1.holds.put(hold);
    }

    fn commit_v1(&mut self, old: Examined, tables: &mut dyn Tables) {
        let Examined { submission, running_hash, confirmers_epoch } = old;
        let (legs, number, end) =
            (submission.legs.clone(), submission.header.number, submission.manifest.end);
        let submission = submission.into();
        let examined = crate::Examined { submission, running_hash, confirmers_epoch };
        let checked = self
            .check(&examined, tables)
            .and_then(|()| self.check_backing(&examined.submission.legs));
        if checked.is_err() || self.test_v1(&legs, tables).is_err() {
            return;
        }
        let backing_before = self.cash.backing;
        for leg in &legs {
            if self.v1.holds.get(leg).is_none() {
                self.grant(leg, self.head.end, 0);
            }
        }
        for leg in legs {
            let own = self.v1.holds.get(&leg).expect("every leg is held now").serial;
            let leg = self.v1.holds.remove(own);
            // Holds on this ID with other terms can never settle now.
            let rivals = self.v1.holds.by_id.get(&leg.id).cloned().unwrap_or_default();
            rivals.into_iter().for_each(|serial| self.release_serial(serial, tables));
            let held = self.as_held(leg);
            let row = encode(&Settlement::new(&held, number, self.now_ms));
            self.record_history(Key(Subject::Settlement, held.leg.id.as_slice()), &row, tables);
            self.settle(&held, None, number, tables);
        }
        self.release_where(|_, hold| hold.position < end, tables);
        delete_rows(DENIALS, |row| decode::<(Reason, Position)>(row).1 < end, tables);
        self.move_head(&examined, backing_before, tables);
        self.record_submission(&examined.submission, tables);
    }
}

fn denial_key(tx: &stored::TxLegs) -> kestrel_machine::Bytes {
    encode(&(tx.tx, TxLegs::from(tx.clone()).digest()))
}

/// A denial stands until the head passes the highest position that it was asked at.
fn remember_denial(tx: &stored::TxLegs, reason: Reason, tables: &mut dyn Tables) {
    let key = denial_key(tx);
    let (reason, position) =
        tables.get(DENIALS, &key).map_or((reason, tx.position), |r| decode(&r));
    tables.put(DENIALS, &key, encode(&(reason, position.max(tx.position))));
}
