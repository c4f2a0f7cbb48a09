//! A pending block's state: its parent's, with the writes since and the means to undo them.

use std::convert::Infallible;

use alloy_primitives::map::{AddressMap, B256Map, DefaultHashBuilder, FbBuildHasher};
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_protocol::Changes;
use kestrel_rules::{AccountView, Ancestors, Executed, evm};
use kestrel_state::{State, Storage};
use revm::Database;
use revm::state::{Account, AccountInfo, Bytecode};

use crate::read_ahead::Reads;
use crate::table::Table;

/// The default is an empty placeholder, held by the thread-local EVM between transactions.
#[derive(Default)]
pub(crate) struct Overlay {
    parent: State,
    pub ancestors: Ancestors,
    pub accounts: Table<Address, AccountView, FbBuildHasher<20>>,
    pub slots: Table<(Address, U256), U256, DefaultHashBuilder>,
    /// The parent's storage tries, which spares hashing and finding the contract for each slot.
    parent_storage: AddressMap<Storage>,
    /// Analysed code. Its key is its hash, so an entry cannot go stale.
    code: B256Map<Bytecode>,
    new_code: Vec<Bytes>,
    /// The code that the present transaction made.
    uncommitted_code: Vec<(B256, Bytecode)>,
}

/// A moment that [`Fast`](crate::Fast) can be rolled back to.
#[derive(Clone, Copy)]
pub struct Savepoint {
    accounts: usize,
    slots: usize,
    code: usize,
}

pub fn account_in(state: &State, address: Address) -> AccountView {
    state.account(&address).map_or_else(AccountView::default, |account| AccountView {
        nonce: account.nonce,
        balance: account.balance,
        code_hash: account.code_hash,
    })
}

impl Overlay {
    /// With room for about `txs` transactions.
    pub fn new(parent: State, ancestors: Ancestors, txs: usize) -> Self {
        let (accounts, slots) =
            (Table::with_capacity(2 * txs, 3 * txs), Table::with_capacity(txs, 2 * txs));
        Self { parent, ancestors, accounts, slots, ..Self::default() }
    }

    /// A copy to read from, which cannot be rolled back or finished.
    pub fn snapshot(&self) -> Self {
        Self {
            parent: self.parent.clone(),
            accounts: self.accounts.snapshot(),
            slots: self.slots.snapshot(),
            code: self.code.clone(),
            ..Self::default()
        }
    }

    pub fn parent(&self) -> &State {
        &self.parent
    }

    pub fn peek_account(&self, address: Address) -> AccountView {
        self.accounts.peek(&address).unwrap_or_else(|| account_in(&self.parent, address))
    }

    pub fn peek_storage(&self, address: Address, slot: U256) -> U256 {
        self.slots.peek(&(address, slot)).unwrap_or_else(|| self.parent.storage(&address, &slot))
    }

    pub fn peek_code(&self, hash: B256) -> Bytes {
        let cached = self.code.get(&hash).map(Bytecode::original_bytes);
        cached.or_else(|| self.parent.code(&hash)).expect("a state has the code of its accounts")
    }

    /// Caches values of the parent's state.
    pub fn warm(&mut self, reads: &Reads) {
        for &(address, account) in &reads.accounts {
            self.accounts.load(address, || account);
        }
        for &(slot, value) in &reads.slots {
            self.slots.load(slot, || value);
        }
    }

    fn load_account(&mut self, address: Address) -> (usize, AccountView) {
        self.accounts.load(address, || account_in(&self.parent, address))
    }

    fn load_slot(&mut self, address: Address, slot: U256) -> (usize, U256) {
        self.slots.load((address, slot), || {
            let storage = self.parent_storage.entry(address);
            storage.or_insert_with(|| self.parent.storage_of(&address)).get(&slot)
        })
    }

    /// Reads an account for the present transaction, and returns its index too.
    pub fn read_account(&mut self, address: Address) -> (usize, AccountView) {
        let (index, account) = self.load_account(address);
        self.accounts.access(index, None);
        (index, account)
    }

    /// Notes what `sender`'s transaction is to write to one account, here and in `executed`.
    ///
    /// Since Cancun only an account made in the same transaction can be destroyed, so there is
    /// never storage to wipe.
    pub fn stage(
        &mut self,
        sender: Address,
        address: Address,
        account: Account,
        executed: &mut Executed,
    ) {
        let (index, before) = self.load_account(address);
        let after = executed.record(sender, address, before, &account);
        self.accounts.access(index, Some(after));
        if account.is_selfdestructed() {
            return;
        }
        for (&slot, value) in account.changed_storage_slots() {
            let (index, _) = self.load_slot(address, slot);
            self.slots.access(index, Some(value.present_value));
        }
        let is_new = after.code_hash != before.code_hash && after.has_code();
        let code = account.info.code.filter(|_| is_new);
        self.uncommitted_code.extend(code.map(|code| (after.code_hash, code)));
    }

    pub fn has_uncommitted_code(&self) -> bool {
        !self.uncommitted_code.is_empty()
    }

    /// Forgets the present transaction.
    pub fn discard(&mut self) {
        self.accounts.discard();
        self.slots.discard();
        self.uncommitted_code.clear();
    }

    pub fn commit(&mut self) {
        self.accounts.commit();
        self.slots.commit();
        for (hash, code) in self.uncommitted_code.drain(..) {
            self.new_code.push(code.original_bytes());
            self.code.insert(hash, code);
        }
    }

    pub fn credit(&mut self, address: Address, amount: U256) {
        let (index, account) = self.load_account(address);
        self.accounts.write(index, AccountView { balance: account.balance + amount, ..account });
    }

    pub fn savepoint(&self) -> Savepoint {
        let (accounts, slots) = (self.accounts.savepoint(), self.slots.savepoint());
        Savepoint { accounts, slots, code: self.new_code.len() }
    }

    pub fn rollback(&mut self, to: Savepoint) {
        self.accounts.rollback(to.accounts);
        self.slots.rollback(to.slots);
        self.new_code.truncate(to.code);
    }

    pub fn into_changes(self) -> Changes {
        let mut storage = AddressMap::<Vec<(U256, U256)>>::default();
        for ((address, slot), value) in self.slots.written() {
            storage.entry(address).or_default().push((slot, value));
        }
        let accounts = self.accounts.written().map(|(address, account)| {
            (address, account.as_change(storage.remove(&address).unwrap_or_default()))
        });
        Changes { accounts: accounts.collect(), code: self.new_code }
    }
}

impl Database for Overlay {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(evm::account_info(self.read_account(address).1))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        if !self.code.contains_key(&hash) {
            self.code.insert(hash, evm::analyse(self.peek_code(hash)));
        }
        Ok(self.code[&hash].clone())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        let (index, value) = self.load_slot(address, slot);
        self.slots.access(index, None);
        Ok(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.ancestors.hash(number))
    }
}
