//! Protocol version 1's holds and denials, for the entries that release 0.1.0 had written but not
//! yet checkpointed. Clients have had their answers, so they must apply exactly as they did then.
//!
//! Nobody waits for their replies any more, and the first entry of version 2 ends all of this.

use std::collections::BTreeMap;

use alloy_primitives::{
    B256,
    map::{B256Map, B256Set},
};
use kestrel_protocol::{
    Leg, LegKind, Position, Reason, TxLegs,
    v1::{self as stored},
};
use kestrel_raft::{ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    Entry, Ledger, Migration,
    sources::Changes,
    tables::{DENIALS, FIRST_KEY, HOLDS},
};

const PAGE: u64 = 64;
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LegHold {
    serial: u64,
    leg: stored::Leg,
    /// The highest log position at which the leg executes.
    position: Position,
    until_ms: u64,
}

/// The holds in force. One ID may be held on several sets of terms.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Holds {
    /// Holds that end together end in the order of their serials.
    by_serial: BTreeMap<u64, LegHold>,
    by_id: B256Map<Vec<u64>>,
    /// No hold ends before this, so most entries need not look for lapsed ones.
    first_deadline_ms: u64,
}

impl Holds {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let mut holds = Self::default();
        for (_, page) in tables.range(HOLDS, FIRST_KEY, None) {
            decode::<Vec<Option<LegHold>>>(&page).into_iter().flatten().for_each(|h| holds.put(h));
        }
        holds
    }

    pub fn checkpoint(&self, tables: &mut dyn Tables) {
        let mut pages = BTreeMap::<u64, Vec<Option<&LegHold>>>::new();
        for (serial, hold) in &self.by_serial {
            pages.entry(serial / PAGE).or_default().push(Some(hold));
        }
        delete_rows(HOLDS, |_| true, tables);
        for (number, page) in pages {
            tables.put(HOLDS, &number.to_be_bytes(), encode(&page));
        }
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    fn get(&self, leg: &stored::Leg) -> Option<&LegHold> {
        let serials = self.by_id.get(&leg.id).into_iter().flatten();
        serials.map(|serial| &self.by_serial[serial]).find(|hold| hold.leg == *leg)
    }

    fn put(&mut self, hold: LegHold) {
        let (serial, id) = (hold.serial, hold.leg.id);
        self.first_deadline_ms = self.first_deadline_ms.min(hold.until_ms);
        if self.by_serial.insert(serial, hold).is_none() {
            self.by_id.entry(id).or_default().push(serial);
        }
    }

    fn remove(&mut self, serial: u64) -> Leg {
        let hold = self.by_serial.remove(&serial).expect("the hold is in force");
        let mut rivals = self.by_id.remove(&hold.leg.id).unwrap_or_default();
        rivals.retain(|rival| *rival != serial);
        if !rivals.is_empty() {
            self.by_id.insert(hold.leg.id, rivals);
        }
        hold.leg.into()
    }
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
    pub(super) fn apply_v1(&mut self, now_ms: u64, entry: Entry, tables: &mut dyn Tables) {
        if self.v1.is_none() {
            // No replica of release 0.1.0 can lead a group that has left version 1.
            return;
        }
        self.set_time(now_ms, tables);
        self.lapse_v1_holds(tables);
        self.expire_overdue(tables);
        match entry {
            Entry::V1Tick | Entry::V2(_) => {}
            Entry::V1Writes(writes) => {
                writes.iter().for_each(|write| _ = self.write(write, None, tables))
            }
            Entry::V1Hold(hold) => self.hold_v1(&hold, tables),
            Entry::V1Commit(examined) => self.commit_v1(*examined, tables),
            Entry::V1Screen(txs) => {
                let end = self.root.record.end;
                for tx in txs.iter().filter(|tx| tx.position >= end) {
                    if let Some(reason) = self.v1_denial(tx, tables) {
                        remember_denial(tx, reason, tables);
                    }
                }
            }
        }
    }

    /// Discards every hold and denial, which completes the edits that waited for them.
    pub(super) fn leave_v1(&mut self, tables: &mut dyn Tables) {
        self.release_v1_holds(|_, _| true, tables);
        [HOLDS, DENIALS].into_iter().for_each(|table| delete_rows(table, |_| true, tables));
        // Replicas have saved different shares of these, and must agree on the old tables.
        self.save(usize::MAX, tables);
        self.feeds.iter_mut().for_each(|feed| feed.leave_version_1(tables));
        self.history.migration = Migration::starting(0);
        self.v1 = None;
        self.v2.first_block = self.root.record.number + 1;
        // Each replica has counted from wherever it was loaded.
        self.book.changes = Changes::default();
    }

    /// Does nothing once version 1 has ended.
    pub(super) fn release_v1_holds(
        &mut self,
        is_hit: impl Fn(&Self, &Leg) -> bool,
        tables: &mut dyn Tables,
    ) {
        self.release_where(|ledger, hold| is_hit(ledger, &hold.leg.clone().into()), tables);
    }

    fn release_where(&mut self, ends: impl Fn(&Self, &LegHold) -> bool, tables: &mut dyn Tables) {
        let holds = self.v1.iter().flat_map(|holds| holds.by_serial.values());
        let ended: Vec<_> = holds.filter(|hold| ends(self, hold)).map(|hold| hold.serial).collect();
        ended.into_iter().for_each(|serial| self.release_serial(serial, tables));
    }

    fn release_serial(&mut self, serial: u64, tables: &mut dyn Tables) {
        let leg = self.v1_holds_mut().remove(serial);
        self.release(&leg, tables);
    }

    fn lapse_v1_holds(&mut self, tables: &mut dyn Tables) {
        let now_ms = self.root.now_ms;
        if now_ms >= self.v1_holds().first_deadline_ms {
            self.release_where(|_, hold| hold.until_ms <= now_ms, tables);
            let holds = self.v1_holds_mut();
            let deadlines = holds.by_serial.values().map(|hold| hold.until_ms);
            holds.first_deadline_ms = deadlines.min().unwrap_or(u64::MAX);
        }
    }

    fn hold_v1(&mut self, hold: &Hold, tables: &mut dyn Tables) {
        let needed_until_ms = self.root.now_ms.saturating_add(hold.needed_ms);
        let (end, mut dependents) = (self.root.record.end, Dependents::default());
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
        self.judge(&self.unheld(legs), self.root.now_ms, tables).map_err(|denial| denial.reason)
    }

    fn unheld(&self, legs: &[stored::Leg]) -> Vec<Leg> {
        let unheld = legs.iter().filter(|leg| self.v1_holds().get(leg).is_none());
        unheld.map(|leg| leg.clone().into()).collect()
    }

    /// Why no hold on a leg's source may be renewed.
    fn bars_renewal(&self, leg: &stored::Leg) -> Option<Reason> {
        let allocation = self.held_source(&leg.clone().into());
        let is_overdue = allocation.is_overdue(self.root.now_ms);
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
            if let Some(hold) = self.v1_holds().get(leg)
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
        let hold_ms = self.genesis_config.params.hold_ms;
        let (full_term_ms, current) = (self.root.now_ms + hold_ms, Leg::from(leg.clone()));
        let hold = match self.v1_holds().get(leg).cloned() {
            Some(old) => {
                let worthwhile_ms = full_term_ms - hold_ms / RENEWAL_STEP_DIVISOR;
                let renews = old.until_ms < needed_until_ms.max(worthwhile_ms)
                    && self.bars_renewal(leg).is_none();
                let until_ms = if renews { full_term_ms } else { old.until_ms };
                LegHold { position: position.max(old.position), until_ms, ..old }
            }
            None => {
                self.hold(current.clone());
                self.root.v1_holds_granted += 1;
                let serial = self.root.v1_holds_granted;
                LegHold { serial, leg: leg.clone(), position, until_ms: full_term_ms }
            }
        };
        let mut allocation = self.held_source(&current);
        allocation.closes_by_ms = allocation.closes_by_ms.max(hold.until_ms);
        self.book.store(current.source(), allocation);
        self.v1_holds_mut().put(hold);
    }

    fn commit_v1(&mut self, old: Examined, tables: &mut dyn Tables) {
        let Examined { submission, running_hash, confirmers_epoch } = old;
        let (legs, number, end) =
            (submission.legs.clone(), submission.header.number, submission.manifest.end);
        let submission = submission.into();
        let examined = super::Examined { submission, running_hash, confirmers_epoch };
        let checked =
            self.check(&examined).and_then(|()| self.check_backing(&examined.submission.legs));
        if checked.is_err() || self.test_v1(&legs, tables).is_err() {
            return;
        }
        let backing_before = self.root.backing;
        for leg in &legs {
            if self.v1_holds().get(leg).is_none() {
                self.grant(leg, self.root.record.end, 0);
            }
        }
        for leg in legs {
            let own = self.v1_holds().get(&leg).expect("every leg is held now").serial;
            let leg = self.v1_holds_mut().remove(own);
            // Holds on this ID with other terms can never settle now.
            let rivals = self.v1_holds().by_id.get(&leg.id).cloned().unwrap_or_default();
            rivals.into_iter().for_each(|serial| self.release_serial(serial, tables));
            let held = self.as_held(leg);
            self.record_settlement(&held, number, tables);
            self.settle(&held, number, tables);
        }
        self.release_where(|_, hold| hold.position < end, tables);
        delete_rows(DENIALS, |row| decode::<(Reason, Position)>(row).1 < end, tables);
        self.move_head(&examined, backing_before, tables);
        self.record_submission(&examined.submission, tables);
    }

    fn v1_holds(&self) -> &Holds {
        self.v1.as_ref().expect("only version 1's entries come here")
    }

    fn v1_holds_mut(&mut self) -> &mut Holds {
        self.v1.as_mut().expect("only version 1's entries come here")
    }
}

fn denial_key(tx: &stored::TxLegs) -> kestrel_raft::Bytes {
    encode(&(tx.tx, TxLegs::from(tx.clone()).digest()))
}

/// A denial stands until the head passes the highest position that it was asked at.
fn remember_denial(tx: &stored::TxLegs, reason: Reason, tables: &mut dyn Tables) {
    let key = denial_key(tx);
    let (reason, position) =
        tables.get(DENIALS, &key).map_or((reason, tx.position), |r| decode(&r));
    tables.put(DENIALS, &key, encode(&(reason, position.max(tx.position))));
}

fn delete_rows(table: Table, is_hit: impl Fn(&[u8]) -> bool, tables: &mut dyn Tables) {
    let rows = tables.range(table, FIRST_KEY, None).filter(|(_, row)| is_hit(row));
    let keys: Vec<_> = rows.map(|(key, _)| key).collect();
    keys.iter().for_each(|key| tables.delete(table, key));
}
