//! The holds and denials in force. `holding` decides them; this file only keeps them.

use std::collections::BTreeMap;

use alloy_primitives::{B256, map::B256Map};
use kestrel_protocol::{Leg, Position, Reason, TxHash, TxLegs};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::tables::{DENIALS, FIRST_KEY, HOLDS};

/// One leg's amount, earmarked in its allocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LegHold {
    /// Holds that end together end in the order of their serials, so that replicas agree.
    pub serial: u64,
    pub leg: Leg,
    /// The highest log position at which the leg executes.
    pub position: Position,
    pub until_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Holds {
    /// By leg ID. Rival blocks may hold one ID on different terms.
    by_id: B256Map<Vec<LegHold>>,
    /// No hold ends before this, so most commands need not look for lapsed ones.
    first_deadline_ms: u64,
}

impl PartialEq for Holds {
    fn eq(&self, other: &Self) -> bool {
        self.by_id == other.by_id
    }
}

impl Holds {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let mut holds = Self::default();
        for (_, row) in tables.range(HOLDS, FIRST_KEY, None) {
            let hold: LegHold = decode(&row);
            holds.by_id.entry(hold.leg.id).or_default().push(hold);
        }
        holds
    }

    /// How many leg IDs are held.
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, leg: &Leg) -> Option<&LegHold> {
        self.by_id.get(&leg.id)?.iter().find(|hold| hold.leg == *leg)
    }

    /// Adds a hold, or replaces the one with its serial.
    pub fn put(&mut self, hold: LegHold, tables: &mut dyn Tables) {
        tables.put(HOLDS, &hold.serial.to_be_bytes(), encode(&hold));
        self.first_deadline_ms = self.first_deadline_ms.min(hold.until_ms);
        let rivals = self.by_id.entry(hold.leg.id).or_insert_with(|| Vec::with_capacity(1));
        match rivals.iter_mut().find(|rival| rival.serial == hold.serial) {
            Some(old) => *old = hold,
            None => rivals.push(hold),
        }
    }

    /// Removes those holds on one leg ID that `ends` picks.
    pub fn take_id(
        &mut self,
        id: B256,
        ends: impl Fn(&LegHold) -> bool,
        tables: &mut dyn Tables,
    ) -> Vec<LegHold> {
        let (ended, kept): (Vec<_>, Vec<_>) =
            self.by_id.remove(&id).into_iter().flatten().partition(ends);
        if !kept.is_empty() {
            self.by_id.insert(id, kept);
        }
        forget(ended, tables)
    }

    /// Removes every hold that `ends` picks.
    pub fn take(
        &mut self,
        ends: impl Fn(&LegHold) -> bool,
        tables: &mut dyn Tables,
    ) -> Vec<LegHold> {
        let mut ended = Vec::new();
        let mut first_deadline_ms = u64::MAX;
        self.by_id.retain(|_, rivals| {
            ended.extend(rivals.extract_if(.., |hold| ends(hold)));
            first_deadline_ms = rivals.iter().fold(first_deadline_ms, |t, h| t.min(h.until_ms));
            !rivals.is_empty()
        });
        self.first_deadline_ms = first_deadline_ms;
        forget(ended, tables)
    }

    pub fn take_lapsed(&mut self, now_ms: u64, tables: &mut dyn Tables) -> Vec<LegHold> {
        if now_ms < self.first_deadline_ms {
            return Vec::new();
        }
        self.take(|hold| hold.until_ms <= now_ms, tables)
    }
}

fn forget(mut ended: Vec<LegHold>, tables: &mut dyn Tables) -> Vec<LegHold> {
    ended.sort_unstable_by_key(|hold| hold.serial);
    ended.iter().for_each(|hold| tables.delete(HOLDS, &hold.serial.to_be_bytes()));
    ended
}

/// Denials by transaction and legs digest, each with the highest position that it was asked at.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Denials(BTreeMap<(TxHash, B256), (Reason, Position)>);

impl Denials {
    pub fn load(tables: &dyn ReadTables) -> Self {
        let rows = tables.range(DENIALS, FIRST_KEY, None);
        Self(rows.map(|(key, row)| (decode(&key), decode(&row))).collect())
    }

    pub fn get(&self, tx: &TxLegs) -> Option<Reason> {
        // Most transactions were never denied, and need no digest.
        self.0.range((tx.tx, B256::ZERO)..).next().filter(|((hash, _), _)| *hash == tx.tx)?;
        self.0.get(&(tx.tx, tx.digest())).map(|(reason, _)| *reason)
    }

    pub fn remember(&mut self, tx: &TxLegs, reason: Reason, tables: &mut dyn Tables) {
        let key = (tx.tx, tx.digest());
        let denial = self.0.entry(key).or_insert((reason, tx.position));
        denial.1 = denial.1.max(tx.position);
        tables.put(DENIALS, &encode(&key), encode(denial));
    }

    pub fn forget_before(&mut self, end: Position, tables: &mut dyn Tables) {
        for (key, _) in self.0.extract_if(.., |_, (_, position)| *position < end) {
            tables.delete(DENIALS, &encode(&key));
        }
    }
}
