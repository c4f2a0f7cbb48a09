//! Reads of the machine. Those of history take only tables, and lie beside their records.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_machine::{Progress, ReadTables};
use kestrel_protocol::{Amount, PublicKey};

use super::{
    Account, Allocation, BankId, ChainRecord, Ledger, Listed, Migration, Party, Payee, Recent,
    closed,
};

impl Ledger {
    pub fn record(&self) -> ChainRecord {
        self.head
    }

    pub fn confirmers(&self) -> &BTreeMap<String, PublicKey> {
        &self.confirmers.keys
    }

    /// The cash that backs what circulates on Kestrel.
    pub fn backing(&self) -> Amount {
        self.cash.backing
    }

    pub fn account(&self, bank: BankId) -> Account {
        self.cash.accounts[bank.index()]
    }

    pub fn authenticate(&self, token_hash: B256) -> Option<Party> {
        self.tokens.get(&token_hash).copied()
    }

    /// An allocation or deposit, open or ended.
    pub fn allocation(&self, id: B256, tables: &dyn ReadTables) -> Option<Allocation> {
        let has_old_tables = *self.migration() != Migration::Done;
        let kept = |found: Allocation| if found.ended { closed::as_kept(&found) } else { found };
        self.book.latest(id).map(kept).or_else(|| closed::get(id, has_old_tables, tables))
    }

    /// The open allocations in one of [`SHARDS`](super::SHARDS) that `bank` owns or receives, each
    /// with the place of its `created` update. `None` while those places are not all known.
    pub fn open_listing(&self, bank: BankId, shard: usize) -> Option<impl Iterator<Item = Listed>> {
        self.has_moved_listings().then(|| self.book.listing(bank, shard))
    }

    /// The open deposits of `bank` whose IDs start with the byte `shard`.
    pub fn open_deposits(
        &self,
        bank: BankId,
        shard: usize,
    ) -> impl Iterator<Item = (B256, Allocation)> {
        let own = self
            .book
            .shard(shard)
            .filter(move |(_, it)| it.owner == bank && it.payee == Payee::Backing);
        own.map(|(id, deposit)| (*id, *deposit))
    }

    /// Those of `ids` that are in `bank`'s [listing](Self::open_listing) now, and all that have entered
    /// it or changed their state since that [version](Self::sources_version). Some may come twice.
    /// `None` if the version is too old.
    pub fn relisting(
        &self,
        bank: BankId,
        ids: impl Iterator<Item = B256>,
        version: u64,
    ) -> Option<impl Iterator<Item = Listed>> {
        Some(
            ids.chain(self.changed_since(version)?)
                .filter_map(move |id| self.book.listed(bank, id)),
        )
    }

    /// As [`Self::relisting`], for the open deposits of `bank`.
    pub fn deposits_again(
        &self,
        bank: BankId,
        ids: impl Iterator<Item = B256>,
        version: u64,
    ) -> Option<impl Iterator<Item = (B256, Allocation)>> {
        let ids = ids.chain(self.changed_since(version)?);
        let open = ids.filter_map(|id| Some((id, *self.book.open(id)?)));
        Some(open.filter(move |(_, it)| it.owner == bank && it.payee == Payee::Backing))
    }

    fn changed_since(&self, version: u64) -> Option<impl Iterator<Item = B256>> {
        Some(self.book.changes.since(version)?.flatten().copied())
    }

    /// How far history has been archived and dropped, once there is any.
    pub fn retention(&self) -> Option<Progress> {
        self.history.progress()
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
        self.holds.list().held_legs() + self.v1.held_count()
    }

    /// Whether allocations are due to expire that the next command will close, or announce.
    pub fn has_overdue(&self) -> bool {
        match self.are_notices_on() {
            true => self.next_to_expire().is_some(),
            false => !self.do_edits_wait() && self.book.first_overdue(self.now_ms).is_some(),
        }
    }

    /// Starts a read of a party's updates past number `after`.
    pub fn updates(&self, party: Party, after: u64) -> Recent {
        self.feeds[party.index()].recent(after)
    }
}
