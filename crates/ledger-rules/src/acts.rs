//! The record of privileged acts.
//!
//! The operator's updates have most of them too, but among a commit every two seconds, without their
//! authors, and after a day only in the archive. These rows are few, and stay on every replica.

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{Action, Ledger, Outcome, Party, Restriction, Write, tables::ROOT};

const LAST_ROW: &[u8] = b"last-act";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Act {
    /// It rises with each act, and jumps at a restore as the numbers of updates do.
    pub number: u64,
    pub time_ms: u64,
    pub deed: Deed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    Command {
        by: Party,
        token_hash: B256,
        id: String,
        action: Box<Action>,
        outcome: Box<Outcome>,
    },
    Activated {
        version: u32,
    },
    /// Or recovered by force.
    Restored {
        generation: u64,
    },
    Reopened,
    CarriedOver(Restriction),
}

fn key(number: u64) -> Vec<u8> {
    [b"act-".as_slice(), &number.to_be_bytes()].concat()
}

/// The acts past that number, in order.
pub fn read_acts(after: u64, tables: &dyn ReadTables) -> impl Iterator<Item = Act> {
    let rows = tables.range(ROOT, &key(after.saturating_add(1)), Some(&key(u64::MAX)));
    rows.map(|(_, row)| Act::clone(&decode::<Extensible<Act>>(&row)))
}

impl Write {
    /// Whether it is an officer's, or changes a bank's tokens.
    pub fn is_privileged(&self) -> bool {
        self.party.is_officer()
            || matches!(
                self.action,
                Action::RotateOwnToken(_) | Action::AddReader(_) | Action::RemoveReader(_)
            )
    }
}

impl Ledger {
    /// Records all that an officer asks for, refused or not, and each change that a bank makes to its
    /// tokens. A bank's refusals have no bound, so they are left out.
    pub(super) fn record_command(&self, write: &Write, outcome: &Outcome, tables: &mut dyn Tables) {
        let Write { party: by, token_hash, ref command_id, ref action } = *write;
        if write.is_privileged() && (by.is_officer() || outcome.is_ok()) {
            let (id, action, outcome) =
                (command_id.clone(), action.clone().into(), outcome.clone().into());
            self.record_act(Deed::Command { by, token_hash, id, action, outcome }, tables);
        }
    }

    pub(super) fn record_act(&self, deed: Deed, tables: &mut dyn Tables) {
        if !self.has(Fork::ActsAreRecorded) {
            return;
        }
        let last: u64 = tables.get(ROOT, LAST_ROW).map_or(0, |row| decode(&row));
        let number = last.max(self.numbering(Party::Operator).base()) + 1;
        let act = Act { number, time_ms: self.now_ms, deed };
        tables.put(ROOT, &key(number), encode(&Extensible::from(act)));
        tables.put(ROOT, LAST_ROW, encode(&number));
    }

    /// A restore is recorded while the ledger still has its backup's time. Its first command calls this.
    pub(super) fn date_the_restore(&self, tables: &mut dyn Tables) {
        let first = read_acts(self.numbering(Party::Operator).base(), tables).next();
        if let Some(act) = first.filter(|_| self.has(Fork::RestoreIsDated)) {
            let act = Act { time_ms: self.now_ms, ..act };
            tables.put(ROOT, &key(act.number), encode(&Extensible::from(act)));
        }
    }
}
