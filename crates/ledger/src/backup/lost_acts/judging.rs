//! Works out what the lost acts left restricted.
//!
//! Entries have commands and no results, so a restriction that may have been refused counts too,
//! and a lifting that may have been does not.

use std::{collections::BTreeSet, time::Duration};

use alloy_primitives::{Address, B256};
use kestrel_archive::Retention;

use super::{Lost, Search};
use crate::rules::{
    Action, BankId, Ledger, NEVER_BLOCKED, Party, Restriction, Rotation, Write, issued_ms,
};

impl Search {
    pub(super) fn restrictions(&mut self, ledger: &Ledger) -> Vec<Restriction> {
        self.lost.sort_by_key(|(time_ms, _)| *time_ms);
        let (mut found, mut ids) = (BTreeSet::new(), BTreeSet::new());
        for (index, (time_ms, act)) in self.lost.iter().enumerate() {
            let write = match act {
                Lost::Write(write) if self.may_have_applied(index, write, ledger) => write,
                Lost::Write(_) => continue,
                Lost::CarriedOver(restriction) => {
                    found.insert(*restriction);
                    continue;
                }
            };
            let may_have_expired = issued_ms(write.command_id.as_bytes()).is_some_and(|ms| {
                Duration::from_millis(time_ms.saturating_sub(ms)) >= Retention::SHORTEST
            });
            let has_applied = !may_have_expired
                && ids.insert((write.party, &write.command_id))
                && !found.contains(&Restriction::EndToken(write.party, write.token_hash));
            if let Some(bank) = self.taken_over(write) {
                let earlier = self.lost[..index].iter().filter_map(|(_, it)| it.write());
                let hashes = earlier.filter_map(|it| token_given(it, bank, ledger));
                found.extend(hashes.map(|hash| Restriction::EndToken(Party::Bank(bank), hash)));
            }
            match self.effect(write, ledger) {
                Some((restriction, true)) => _ = found.insert(restriction),
                Some((restriction, false)) if has_applied => _ = found.remove(&restriction),
                _ => {}
            }
        }
        found.retain(|it| match it {
            Restriction::Freeze(bank) => {
                ledger.registry().has(*bank) && !self.readmitted.contains(bank)
            }
            _ => true,
        });
        found.difference(&self.carried).copied().collect()
    }

    fn taken_over(&self, write: &Write) -> Option<BankId> {
        match (write.party, &write.action) {
            (Party::Operator, Action::RotateToken(Party::Bank(bank), _)) => Some(*bank),
            (Party::Approver, Action::Approve(request)) => self.takeovers.get(&request.id).copied(),
            _ => None,
        }
    }

    /// It is false where the other lost acts, or the restored state, show that the one at `index` did nothing.
    fn may_have_applied(&self, index: usize, write: &Write, ledger: &Ledger) -> bool {
        let any = |acts: &[(u64, Lost)], test: &dyn Fn(&Action) -> bool| {
            acts.iter().filter_map(|(_, it)| it.write()).any(|it| test(&it.action))
        };
        let (earlier, later) = self.lost.split_at(index);
        match &write.action {
            Action::SetBlocked(it) if it.wallet == ledger.schedule().newest().params.operator => {
                any(earlier, &|it| {
                    new_fee_account(it).is_some()
                        || matches!(it, Action::Approve(it) if self.fee_changes.contains(&it.id))
                })
            }
            Action::SetBlocked(it) => !NEVER_BLOCKED.contains(&it.wallet),
            // It is only a request, and an entry does not show the ID that it got.
            Action::RotateToken(Party::Bank(_), _)
                if self.tokens.contains_key(&Party::Approver) =>
            {
                any(
                    later,
                    &|it| matches!(it, Action::Approve(it) if !self.takeovers.contains_key(&it.id)),
                )
            }
            Action::RotateOwnToken(new) => !self.tokens.values().any(|hash| *hash == new.hash),
            _ => true,
        }
    }

    /// The restriction that a write sets (true) or lifts.
    fn effect(&self, write: &Write, ledger: &Ledger) -> Option<(Restriction, bool)> {
        let ends = |party, hash| Some((Restriction::EndToken(party, hash), true));
        let replaces = |party| ends(party, *self.tokens.get(&party)?);
        let reader =
            |name: &str| ledger.readers_of(write.party).find(|it| it.0 == name).map(|it| it.1);
        match &write.action {
            // Harrowgate has recorded these, and forbidden them.
            Action::RotateToken(..) | Action::SetFrozen(..) | Action::SetBlocked(_)
                if write.party != Party::Operator =>
            {
                None
            }
            Action::Approve(_) if write.party != Party::Approver => None,
            Action::RotateToken(Party::Approver, _) => None,
            Action::RotateOwnToken(_) | Action::RotateToken(Party::Operator, _) => {
                ends(write.party, write.token_hash)
            }
            Action::RotateToken(party, _) => replaces(*party),
            Action::AppointOfficer(new)
                if new.officer == Party::Approver && !ledger.has_approver() =>
            {
                ends(Party::Approver, B256::ZERO)
            }
            Action::AppointOfficer(new) if new.officer.is_officer() => replaces(new.officer),
            Action::Approve(request) => replaces(Party::Bank(*self.takeovers.get(&request.id)?)),
            Action::AddReader(new) => ends(write.party, reader(&new.name)?),
            Action::RemoveReader(old) => ends(write.party, reader(&old.name)?),
            &Action::SetFrozen(bank, is_frozen) => Some((Restriction::Freeze(bank), is_frozen)),
            Action::SetBlocked(it) => Some((Restriction::Block(it.wallet), it.is_blocked)),
            _ => None,
        }
    }
}

pub(super) fn new_fee_account(action: &Action) -> Option<Address> {
    let Action::RotateKey(key) = action else { return None };
    if let Rotation::Fees { address } = ***key { Some(address) } else { None }
}

/// A token that `write` may have given `bank`. An admission does not show which bank's ID it got.
fn token_given(write: &Write, bank: BankId, ledger: &Ledger) -> Option<B256> {
    match &write.action {
        Action::AddBank(new) if !ledger.registry().has(bank) => {
            Some(new.token_hash).filter(|hash| ledger.authenticate(*hash).is_none())
        }
        _ => None,
    }
}
