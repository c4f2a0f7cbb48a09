//! Reads. Those of history take only tables, so they never hold up the machine.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_protocol::{Amount, PublicKey};
use kestrel_raft::ReadTables;

use super::{
    Account, Allocation, BankId, ChainRecord, Ledger, Party, Recent, Settlement, tables::LISTINGS,
};

impl Ledger {
    pub fn record(&self) -> ChainRecord {
        self.root.record
    }

    pub fn confirmers(&self) -> &BTreeMap<String, PublicKey> {
        &self.root.confirmers
    }

    /// The cash that backs what circulates on Kestrel.
    pub fn backing(&self) -> Amount {
        self.root.backing
    }

    pub fn account(&self, bank: BankId) -> Account {
        self.root.accounts[bank.index()]
    }

    pub fn authenticate(&self, token_hash: B256) -> Option<Party> {
        self.root.tokens.get(&token_hash).copied()
    }

    /// An allocation or deposit, open or ended.
    pub fn allocation(&self, id: B256, tables: &dyn ReadTables) -> Option<Allocation> {
        self.book.find(id, tables)
    }

    /// How the leg with this ID settled, if it has.
    pub fn settlement(&self, id: B256, tables: &dyn ReadTables) -> Option<Settlement> {
        self.settled.find(id, tables)
    }

    /// Every open allocation and deposit, in no fixed order.
    pub fn open_allocations(&self) -> impl Iterator<Item = (&B256, &Allocation)> {
        self.book.iter()
    }

    pub fn open_count(&self) -> usize {
        self.book.len()
    }

    pub fn open_count_of(&self, bank: BankId) -> usize {
        self.book.owned_by(bank) as usize
    }

    pub fn held_count(&self) -> usize {
        self.v1.as_ref().map_or(self.list.held_legs(), |holds| holds.len())
    }

    /// Whether allocations are due to expire that the next command will close.
    pub fn has_overdue(&self) -> bool {
        !self.v2.edit_wait.is_on() && self.book.first_overdue(self.root.now_ms).is_some()
    }

    /// Starts a read of a party's updates past number `after`.
    pub fn updates(&self, party: Party, after: u64) -> Recent {
        self.feeds[party.index()].recent(after)
    }
}

/// The IDs of the allocations that `bank` owns or receives, oldest first, past `cursor`. Each comes
/// with the cursor that continues after it.
pub fn read_listing(
    bank: BankId,
    cursor: u64,
    tables: &dyn ReadTables,
) -> impl Iterator<Item = (u64, B256)> {
    let key = |number: u64| Party::Bank(bank).key(&number.to_be_bytes());
    let rows = tables.range(LISTINGS, &key(cursor.saturating_add(1)), Some(&key(u64::MAX)));
    let number = |key: &[u8]| u64::from_be_bytes(*key.last_chunk().expect("keys end in a number"));
    rows.map(move |(key, id)| (number(&key), B256::from_slice(&id)))
}
