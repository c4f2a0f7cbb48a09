//! Looking IDs up beside the machine.
//!
//! Nearly every command ID and leg ID is new, and to learn that from a large index takes the disk. So
//! the replica that receives a command looks its IDs up, and says how far its history then reached.
//! The machine remembers the IDs that it has recorded lately. If those go back that far, they are all
//! that it has to look at. Otherwise it asks the index, and gets the same answer.

use alloy_primitives::{FixedBytes, map::FbHashSet};
use kestrel_machine::ReadTables;
use kestrel_protocol::{Leg, Position, Question, holds::ExtendHolds};
use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    history::{Key, Subject},
};

/// Half a second's worth while a large block is filed, which outlasts a command's way from a distant site.
/// With less, a replica that is late would go to the disk for every ID, and become later still.
const IDS_PER_SET: usize = 114_000;

/// No ID of a command was in the rows before `end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Screened {
    end: Position,
    /// Another history has other rows at the same positions.
    forced_s: u64,
}

impl Ledger {
    /// What to say of IDs that are missing from tables which are no older than this ledger.
    pub fn screened(&self) -> Screened {
        Screened { end: self.history.end(), forced_s: self.restores.forced_s }
    }

    pub(super) fn screened_end(&self, screened: Screened) -> Option<Position> {
        Some(screened.end).filter(|_| screened.forced_s == self.restores.forced_s)
    }
}

/// Whether `tables` have none of the IDs of the call's legs.
pub fn has_only_new_ids(call: &ExtendHolds, tables: &dyn ReadTables) -> bool {
    !legs_of(call).any(|leg| Key(Subject::Settlement, leg.id.as_slice()).exists(tables))
}

pub(super) fn legs_of(call: &ExtendHolds) -> impl Iterator<Item = &Leg> {
    call.predictions.iter().flat_map(|(question, _)| match question {
        Question::Legs { legs, .. } => &legs.legs[..],
        Question::Open { .. }
        | Question::Close(_)
        | Question::TimedClose(..)
        | Question::Rebuild => &[],
    })
}

/// The keys that the index has gained lately. It only saves time, so it is not part of the state.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentIds {
    /// The older and the newer, each with the first row of which it misses no key.
    sets: [Option<(Position, FbHashSet<20>)>; 2],
}

impl RecentIds {
    pub fn insert(&mut self, key: FixedBytes<20>, row: Position) {
        let [older, newer] = &mut self.sets;
        if newer.as_ref().is_none_or(|(_, keys)| keys.len() >= IDS_PER_SET) {
            let mut keys = older.take().unwrap_or_default().1;
            keys.clear();
            *older = newer.replace((Position(row.0 + 1), keys));
        }
        newer.iter_mut().for_each(|(_, keys)| _ = keys.insert(key));
    }

    /// Whether no row from `end` on can have this key.
    pub fn rules_out(&self, key: FixedBytes<20>, end: Position) -> bool {
        let mut sets = self.sets.iter().flatten();
        sets.clone().next().is_some_and(|(first, _)| *first <= end)
            && sets.all(|(_, keys)| !keys.contains(&key))
    }
}

impl PartialEq for RecentIds {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
