//! A pending block's state: its parent's, with the writes since and the means to undo them.

mod trace;

use std::sync::Arc;

use alloy_primitives::map::{AddressMap, B256Map, DefaultHashBuilder, FbBuildHasher};
use alloy_primitives::{Address, B256, Bytes, U256};
use indexmap::IndexMap;
use kestrel_state::{AccountChange, Changes, State, Storage};
use revm::state::Bytecode;

use crate::read_ahead::Reads;
use crate::{AccountView, Block, StateView, evm};

pub(crate) use trace::{Span, Trace};

/// A value, and how many writes that have not been undone it has had. With none, it only caches the
/// parent's value, which makes executing again after a rewind cheap and shows in no block.
#[derive(Clone, Copy)]
struct Cached<T> {
    value: T,
    writes: u32,
}

impl<T> Cached<T> {
    fn read(value: T) -> Self {
        Self { value, writes: 0 }
    }

    fn write(&mut self, value: T) -> T {
        self.writes += 1;
        std::mem::replace(&mut self.value, value)
    }

    fn restore(&mut self, value: T) {
        self.writes -= 1;
        self.value = value;
    }
}

/// What an entry held before a write, by its index.
enum Undo {
    Account(usize, AccountView),
    Slot(usize, U256),
    Code,
}

/// The default has no parent, and only keeps a thread's EVM company between transactions.
#[derive(Default)]
pub(crate) struct Overlay {
    parent: Option<Arc<Block>>,
    /// Entries lie in the order in which they were read ahead, so execution walks memory forwards.
    /// None is ever removed.
    accounts: IndexMap<Address, Cached<AccountView>, FbBuildHasher<20>>,
    slots: IndexMap<(Address, U256), Cached<U256>, DefaultHashBuilder>,
    /// The parent's storage tries, which spares hashing and finding the contract for each slot.
    parent_storage: AddressMap<Storage>,
    /// Analysed code. Its key is its hash, so an entry cannot go stale.
    code: B256Map<Bytecode>,
    new_code: Vec<Bytes>,
    undo: Vec<Undo>,
    /// The indices of the entries that have been read or written, in order and with repeats.
    touched_accounts: Vec<u32>,
    touched_slots: Vec<u32>,
}

/// A moment that an overlay can be rewound to.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    undo: usize,
    touched_accounts: usize,
    touched_slots: usize,
}

impl Overlay {
    /// With room for about `expected` transactions.
    pub fn new(parent: Arc<Block>, expected: usize) -> Self {
        Self {
            accounts: IndexMap::with_capacity_and_hasher(2 * expected, Default::default()),
            slots: IndexMap::with_capacity_and_hasher(expected, Default::default()),
            undo: Vec::with_capacity(5 * expected),
            touched_accounts: Vec::with_capacity(8 * expected),
            touched_slots: Vec::with_capacity(3 * expected),
            parent: Some(parent),
            ..Self::default()
        }
    }

    /// A copy to read from, which cannot be rewound or sealed.
    pub fn snapshot(&self) -> Self {
        Self {
            parent: self.parent.clone(),
            accounts: self.accounts.clone(),
            slots: self.slots.clone(),
            code: self.code.clone(),
            ..Self::default()
        }
    }

    pub fn parent(&self) -> &Block {
        self.parent.as_ref().expect("only a draft's overlay is read")
    }

    pub fn peek_account(&self, address: Address) -> AccountView {
        self.accounts.get(&address).map_or_else(|| self.parent().account(address), |c| c.value)
    }

    pub fn peek_storage(&self, address: Address, slot: U256) -> U256 {
        let cached = self.slots.get(&(address, slot));
        cached.map_or_else(|| self.parent().storage(address, slot), |cached| cached.value)
    }

    pub fn peek_code(&self, hash: B256) -> Bytes {
        let cached = self.code.get(&hash);
        cached.map_or_else(|| self.parent().code_by_hash(hash), Bytecode::original_bytes)
    }

    pub fn account(&mut self, address: Address) -> AccountView {
        let index = self.index_of(address);
        self.accounts[index].value
    }

    pub fn storage(&mut self, address: Address, slot: U256) -> U256 {
        let index = self.index_of_slot(address, slot);
        self.slots[index].value
    }

    pub fn code(&mut self, hash: B256) -> Bytecode {
        if !self.code.contains_key(&hash) {
            self.code.insert(hash, evm::analyse(self.parent().code_by_hash(hash)));
        }
        self.code[&hash].clone()
    }

    /// Caches values of the parent's state.
    pub fn warm(&mut self, reads: &Reads) {
        for &(address, account) in &reads.accounts {
            self.accounts.entry(address).or_insert(Cached::read(account));
        }
        for &(slot, value) in &reads.slots {
            self.slots.entry(slot).or_insert(Cached::read(value));
        }
    }

    fn index_of(&mut self, address: Address) -> usize {
        let index = self.accounts.get_index_of(&address).unwrap_or_else(|| {
            self.accounts.insert_full(address, Cached::read(self.parent().account(address))).0
        });
        self.touched_accounts.push(index as u32);
        index
    }

    fn index_of_slot(&mut self, address: Address, slot: U256) -> usize {
        let parent = self.parent.as_ref().expect("only a draft's overlay is read");
        let entry = self.slots.entry((address, slot));
        let index = entry.index();
        entry.or_insert_with(|| {
            let storage = self.parent_storage.entry(address);
            Cached::read(storage.or_insert_with(|| parent.state.storage_of(&address)).get(&slot))
        });
        self.touched_slots.push(index as u32);
        index
    }

    /// Changes one account, and returns what it was.
    pub fn update(
        &mut self,
        address: Address,
        change: impl FnOnce(&mut AccountView),
    ) -> AccountView {
        let index = self.index_of(address);
        let cached = &mut self.accounts[index];
        let mut account = cached.value;
        change(&mut account);
        let before = cached.write(account);
        self.undo.push(Undo::Account(index, before));
        before
    }

    /// Writes what a transaction did to one account, and returns the account before and after.
    ///
    /// Since Cancun only an account made in the same transaction can be destroyed, so there is
    /// never storage to wipe.
    pub fn commit(
        &mut self,
        address: Address,
        account: revm::state::Account,
    ) -> (AccountView, AccountView) {
        if account.is_selfdestructed() {
            let gone = AccountView::default();
            return (self.update(address, |account| *account = gone), gone);
        }
        let info = account.info;
        let after =
            AccountView { nonce: info.nonce, balance: info.balance, code_hash: info.code_hash };
        let before = self.update(address, |account| *account = after);
        if let Some(code) =
            info.code.filter(|_| after.code_hash != before.code_hash && after.has_code())
        {
            self.new_code.push(code.original_bytes());
            self.code.insert(after.code_hash, code);
            self.undo.push(Undo::Code);
        }
        for (slot, value) in account.storage.into_iter().filter(|(_, value)| value.is_changed()) {
            let index = self.index_of_slot(address, slot);
            let old = self.slots[index].write(value.present_value);
            self.undo.push(Undo::Slot(index, old));
        }
        (before, after)
    }

    pub fn point(&self) -> Point {
        Point {
            undo: self.undo.len(),
            touched_accounts: self.touched_accounts.len(),
            touched_slots: self.touched_slots.len(),
        }
    }

    pub fn rewind(&mut self, to: Point) {
        self.undo_writes(to);
        self.touched_accounts.truncate(to.touched_accounts);
        self.touched_slots.truncate(to.touched_slots);
    }

    fn undo_writes(&mut self, since: Point) {
        for undo in self.undo.drain(since.undo..).rev() {
            match undo {
                Undo::Account(index, old) => self.accounts[index].restore(old),
                Undo::Slot(index, old) => self.slots[index].restore(old),
                Undo::Code => drop(self.new_code.pop()),
            }
        }
    }

    pub fn into_state(self) -> State {
        let mut storage = AddressMap::<Vec<(U256, U256)>>::default();
        for (&(address, slot), cached) in self.slots.iter().filter(|(_, cached)| cached.writes > 0)
        {
            storage.entry(address).or_default().push((slot, cached.value));
        }
        let written = self.accounts.iter().filter(|(_, cached)| cached.writes > 0);
        let accounts = written.map(|(&address, cached)| {
            let AccountView { nonce, balance, code_hash } = cached.value;
            let storage = storage.remove(&address).unwrap_or_default();
            let change = AccountChange { nonce, balance, code_hash, wipe_storage: false, storage };
            // EIP-161: an empty account is deleted.
            (address, (cached.value != AccountView::default()).then_some(change))
        });
        let changes = Changes { accounts: accounts.collect(), code: self.new_code.clone() };
        self.parent().state.apply(&changes)
    }
}
