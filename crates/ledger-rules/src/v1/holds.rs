//! Version 1's holds, each of which had a deadline of its own.

use std::collections::BTreeMap;

use alloy_primitives::map::B256Map;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Leg, Position, v1 as stored};
use serde::{Deserialize, Serialize};

use super::rows::delete_rows;
use crate::tables::{FIRST_KEY, HOLDS};

const PAGE: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LegHold {
    pub serial: u64,
    pub leg: stored::Leg,
    /// The highest log position at which the leg executes.
    pub position: Position,
    pub until_ms: u64,
}

/// The holds in force. One ID may be held on several sets of terms.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Holds {
    /// Holds that end together end in the order of their serials.
    pub by_serial: BTreeMap<u64, LegHold>,
    pub by_id: B256Map<Vec<u64>>,
    /// No hold ends before this, so most entries need not look for lapsed ones.
    pub first_deadline_ms: u64,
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

    pub fn get(&self, leg: &stored::Leg) -> Option<&LegHold> {
        let serials = self.by_id.get(&leg.id).into_iter().flatten();
        serials.map(|serial| &self.by_serial[serial]).find(|hold| hold.leg == *leg)
    }

    pub fn put(&mut self, hold: LegHold) {
        let (serial, id) = (hold.serial, hold.leg.id);
        self.first_deadline_ms = self.first_deadline_ms.min(hold.until_ms);
        if self.by_serial.insert(serial, hold).is_none() {
            self.by_id.entry(id).or_default().push(serial);
        }
    }

    pub fn remove(&mut self, serial: u64) -> Leg {
        let hold = self.by_serial.remove(&serial).expect("the hold is in force");
        let mut rivals = self.by_id.remove(&hold.leg.id).unwrap_or_default();
        rivals.retain(|rival| *rival != serial);
        if !rivals.is_empty() {
            self.by_id.insert(hold.leg.id, rivals);
        }
        hold.leg.into()
    }
}
