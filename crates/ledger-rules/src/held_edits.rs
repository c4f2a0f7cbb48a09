//! A bank's edits wait while nobody has vouched for its token.
//!
//! A revocation cannot be undone, and a recovery may have revived a token that had leaked. Nothing can be
//! drawn meanwhile, since the ledger is closed or the bank counts as frozen. The edits apply when the
//! approver vouches for the token that made them, and are dropped if the bank gets another in its place.
//! Until then their command IDs have no result, so the bank can use those again.

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Amount, Fork};
use serde::{Deserialize, Serialize};

use super::{
    Action, BankId, CommandError, Done, Edit, Ledger, Outcome, Party, Write, deposits, tables::ROOT,
};

/// For each bank. One command applies them all.
pub(super) const MAX_HELD_EDITS: u32 = 4_096;

/// The kinds of a bank's rows.
const COUNT: u8 = 0;
/// By command ID.
const WRITE: u8 = 1;
/// By allocation.
const REDUCTIONS: u8 = 2;
const END: u8 = 3;

/// The held reductions of one allocation.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Reductions {
    /// What they have yet to take.
    due: Amount,
    /// What has been carried over since they were asked for, which they were meant to redo.
    carried: Amount,
}

fn key(bank: BankId, kind: u8, rest: &[u8]) -> Vec<u8> {
    [b"held-".as_slice(), &Party::Bank(bank).key(&[kind]), rest].concat()
}

fn reductions(bank: BankId, id: B256, tables: &dyn ReadTables) -> Option<Reductions> {
    tables.get(ROOT, &key(bank, REDUCTIONS, &id[..])).map(|row| decode(&row))
}

impl Reductions {
    fn store(self, bank: BankId, id: B256, tables: &mut dyn Tables) {
        tables.put(ROOT, &key(bank, REDUCTIONS, &id[..]), encode(&self));
    }
}

pub(super) fn drop_held_edits(bank: BankId, tables: &mut dyn Tables) {
    let rows = tables.range(ROOT, &key(bank, COUNT, &[]), Some(&key(bank, END, &[])));
    for key in Vec::from_iter(rows.map(|(key, _)| key)) {
        tables.delete(ROOT, &key);
    }
}

/// A lost reduction has been made again, so the bank's own copy of it must not apply too.
pub(super) fn note_carried_reduction(
    bank: BankId,
    (id, amount): (B256, Amount),
    tables: &mut dyn Tables,
) {
    if let Some(Reductions { due, carried }) = reductions(bank, id, tables) {
        let covered = amount.min(due);
        Reductions { due: due - covered, carried: carried + covered }.store(bank, id, tables);
    }
}

impl Ledger {
    pub(super) fn holds_edits_of(&self, party: Party) -> bool {
        self.is_unvouched(party) && self.has(Fork::EditsAwaitTheApprover)
    }

    /// Whether this party's edits should wait, under a protocol version that would apply them. The API
    /// then refuses them.
    pub fn cannot_hold_edits_of(&self, party: Party) -> bool {
        self.is_unvouched(party) && !self.has(Fork::EditsAwaitTheApprover)
    }

    /// The answer to a write whose command ID is that of a held edit.
    pub(super) fn repeat_of_held_edit(
        &self,
        write: &Write,
        tables: &dyn ReadTables,
    ) -> Option<Outcome> {
        let Party::Bank(bank) = write.party else { return None };
        self.holds_edits_of(write.party).then_some(())?;
        let held = tables.get(ROOT, &key(bank, WRITE, write.command_id.as_bytes()))?;
        Some(match decode::<Write>(&held).action {
            held @ Action::Edit(id, _) if held == write.action => {
                self.as_it_is(id, tables).map(|it| Done::Held(it.into()))
            }
            _ => Err(CommandError::CommandIdReused),
        })
    }

    fn as_it_is(&self, id: B256, tables: &dyn ReadTables) -> Outcome {
        let found = self.allocation(id, tables).ok_or(CommandError::AllocationMissing)?;
        Ok(deposits::result(id, found, tables))
    }

    /// It fails as the edit would, after the held reductions.
    pub(super) fn hold_edit(
        &mut self,
        (bank, write): (BankId, &Write),
        (id, edit): (B256, Edit),
        tables: &mut dyn Tables,
    ) -> Outcome {
        let mut trial = self.editable(bank, id, edit, tables)?;
        let mut held = reductions(bank, id, tables).unwrap_or_default();
        trial.reducing = trial.amount.min(trial.reducing + held.due);
        trial.ask(edit)?;
        if let Edit::Reduce(amount) = edit {
            self.check_places(amount)?;
            held.due += amount;
        }
        let count: u32 = tables.get(ROOT, &key(bank, COUNT, &[])).map_or(0, |row| decode(&row));
        if count >= MAX_HELD_EDITS {
            return Err(CommandError::TooManyHeldEdits);
        }
        held.store(bank, id, tables);
        tables.put(ROOT, &key(bank, COUNT, &[]), encode(&(count + 1)));
        tables.put(ROOT, &key(bank, WRITE, write.command_id.as_bytes()), encode(write));
        self.as_it_is(id, tables).map(|it| Done::Held(it.into()))
    }

    /// They were judged when they came, so neither a freeze nor a change of token since then stops them.
    pub(super) fn apply_held_edits(&mut self, bank: BankId, tables: &mut dyn Tables) {
        let rows = tables.range(ROOT, &key(bank, WRITE, &[]), Some(&key(bank, REDUCTIONS, &[])));
        let mut writes = Vec::from_iter(rows.map(|(_, row)| decode::<Write>(&row)));
        // Nothing can be reduced once it has ended.
        writes.sort_by_key(|it| match it.action {
            Action::Edit(_, edit) => Some(edit),
            _ => None,
        });
        for write in writes {
            let Action::Edit(id, edit) = write.action else { continue };
            let outcome = match edit {
                Edit::Reduce(amount) => self.reduce_as_held(bank, (id, amount), tables),
                _ => self.edit(bank, id, edit, tables),
            };
            if !self.history.has_forgotten(&write.command_id) {
                self.record_write(&write, &outcome, tables);
            }
        }
        drop_held_edits(bank, tables);
    }

    fn reduce_as_held(
        &mut self,
        bank: BankId,
        (id, amount): (B256, Amount),
        tables: &mut dyn Tables,
    ) -> Outcome {
        let mut held = reductions(bank, id, tables).unwrap_or_default();
        let covered = amount.min(held.carried);
        held.carried -= covered;
        held.store(bank, id, tables);
        let left = self.book.open(id).map_or(0, |it| it.amount - it.reducing);
        let done = match left.min(amount - covered) {
            0 => self.as_it_is(id, tables),
            rest => self.edit(bank, id, Edit::Reduce(rest), tables),
        }?;
        Ok(if covered > 0 { Done::Redone(covered, done.into()) } else { done })
    }
}
