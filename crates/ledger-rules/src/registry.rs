//! Who the parties are, and admitting and retiring a bank.
//!
//! Stored keys, archived history and builders' copies name a bank by its [`BankId`]. So the registry
//! only grows: no bank is ever removed or renamed, and neither its ID nor its name is given again.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::{Fork, gateway::MAX_RECIPIENT_BYTES, judge::Bank};
use serde::{Deserialize, Serialize};

use super::{Account, CommandError, Done, Kind, Ledger, Outcome, updates::Feed};

const OPERATOR: &str = "operator";
const BUILDER: &str = "builder";
const APPROVER: &str = "approver";
pub(super) const MAX_BANKS: usize = 10_000;

/// A bank's place in the [`Registry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BankId(pub(super) u16);

impl BankId {
    pub(super) fn index(self) -> usize {
        self.0.into()
    }
}

/// Whoever a token stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Operator,
    Builder,
    Bank(BankId),
    /// The second officer, who approves what the operator asks for and can ask for nothing.
    Approver,
}

impl Party {
    pub fn is_officer(self) -> bool {
        matches!(self, Self::Operator | Self::Approver)
    }

    /// A dense number for each feed of updates. The two officers have one between them.
    pub(super) fn index(self) -> usize {
        match self {
            Self::Operator | Self::Approver => 0,
            Self::Builder => 1,
            Self::Bank(bank) => 2 + bank.index(),
        }
    }

    /// A table key that belongs to this party alone.
    pub(super) fn key(self, rest: &[u8]) -> Vec<u8> {
        let prefix = if self == Self::Approver { u16::MAX } else { self.index() as u16 };
        [&prefix.to_be_bytes(), rest].concat()
    }
}

/// Every bank that this history has had: those of genesis by name, and then the rest by admission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry {
    /// Each bank as the test of legs sees it: when it is not frozen, and when it is.
    banks: Vec<[Bank; 2]>,
    ids: BTreeMap<String, BankId>,
}

impl Registry {
    /// The caller has checked that no party has this name, and that there is room.
    pub(super) fn push(&mut self, name: &str) -> BankId {
        let id = BankId(self.banks.len() as u16);
        self.banks.push([false, true].map(|is_frozen| Bank { name: name.into(), is_frozen }));
        self.ids.insert(name.into(), id);
        id
    }

    pub fn check_new_name(&self, name: &str) -> Result<(), CommandError> {
        match self.party(name) {
            Some(_) => Err(CommandError::NameInUse),
            None => is_bank_name(name).then_some(()).ok_or(CommandError::InvalidName),
        }
    }

    /// As [`Self::check_new_name`], where neither letter case nor spaces make a name new.
    pub fn check_new_spelling(&self, name: &str) -> Result<(), CommandError> {
        let mut taken = self.ids.keys().map(|it| &**it).chain([OPERATOR, BUILDER, APPROVER]);
        let folded = fold_name(name);
        match taken.any(|other| fold_name(other) == folded) {
            true => Err(CommandError::NameInUse),
            false => self.check_new_name(name),
        }
    }

    pub fn bank(&self, name: &str) -> Option<BankId> {
        self.ids.get(name).copied()
    }

    pub fn party(&self, name: &str) -> Option<Party> {
        match name {
            OPERATOR => Some(Party::Operator),
            BUILDER => Some(Party::Builder),
            APPROVER => Some(Party::Approver),
            _ => self.bank(name).map(Party::Bank),
        }
    }

    /// It is false on a replica that has yet to apply the admission, or once a recovery has undone it.
    pub fn has(&self, bank: BankId) -> bool {
        bank.index() < self.banks.len()
    }

    pub fn banks(&self) -> impl ExactSizeIterator<Item = BankId> + use<> {
        (0..self.banks.len() as u16).map(BankId)
    }

    /// Those that have updates: the operator, the builder, and then the banks.
    pub fn parties(&self) -> impl Iterator<Item = Party> + use<> {
        [Party::Operator, Party::Builder].into_iter().chain(self.banks().map(Party::Bank))
    }

    /// It is empty unless the registry [has](Self::has) that bank. Only a read that spans a recovery
    /// can ask for such a bank, and its answer is discarded.
    pub fn name(&self, party: Party) -> &str {
        match party {
            Party::Operator => OPERATOR,
            Party::Builder => BUILDER,
            Party::Approver => APPROVER,
            Party::Bank(bank) => self.banks.get(bank.index()).map_or("", |[bank, _]| &bank.name),
        }
    }

    pub(super) fn judged_bank(&self, index: u16, is_frozen: bool) -> &Bank {
        &self.banks[usize::from(index)][usize::from(is_frozen)]
    }
}

/// A bank to admit. It starts with no cash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBank {
    pub name: String,
    pub token_hash: B256,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    pub bank: BankId,
}

/// A withdrawal names its recipient, so a bank's name must pass the gateway.
fn is_bank_name(name: &str) -> bool {
    (1..=MAX_RECIPIENT_BYTES).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b' '..=b'~'))
        && name.trim() == name
}

/// What two spellings of one name have in common.
pub fn fold_name(name: &str) -> String {
    name.replace(' ', "").to_ascii_lowercase()
}

impl Ledger {
    pub fn registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub(super) fn add_bank(&mut self, new: &NewBank, tables: &mut dyn Tables) -> Outcome {
        match self.has(Fork::DistinctSpellings) {
            true => self.registry.check_new_spelling(&new.name)?,
            false => self.registry.check_new_name(&new.name)?,
        }
        if self.registry.banks().len() >= MAX_BANKS {
            return Err(CommandError::TooManyBanks);
        }
        self.check_new_token(new.token_hash, tables)?;

        let bank = Arc::make_mut(&mut self.registry).push(&new.name);
        let party = Party::Bank(bank);
        self.store_admitted(bank, tables);
        self.cash.accounts.push(Account::default());
        self.feeds.push(Feed::after(party, 0));
        self.tokens.insert(new.token_hash, party);
        self.book.changes.record(None);
        self.tell_with_operator(party, Kind::BankAdded, tables);
        self.apply_waiting_freeze(bank, tables);
        Ok(Done::BankAdded(bank))
    }

    pub fn is_retired(&self, bank: BankId) -> bool {
        self.retired.contains(&bank)
    }

    pub(super) fn check_member(&self, bank: BankId) -> Result<(), CommandError> {
        if self.is_retired(bank) { Err(CommandError::BankRetired) } else { Ok(()) }
    }

    /// No open allocation names a retired bank, so the test of legs need not know of retirement.
    pub(super) fn retire_bank(&mut self, bank: BankId, tables: &mut dyn Tables) -> Outcome {
        let Account { free, allocated, .. } = self.account(bank);
        if free + allocated > 0 {
            return Err(CommandError::BankHasCash);
        }
        if self.requests.iter().any(|request| request.bank() == Some(bank))
            || self.open_allocations().any(|(_, open)| open.involves(bank))
        {
            return Err(CommandError::BankInUse);
        }
        if self.retired.insert(bank) {
            self.store_retired(tables);
            self.tell_with_operator(Party::Bank(bank), Kind::BankRetired, tables);
        }
        Ok(Done::BankRetired(bank))
    }
}
