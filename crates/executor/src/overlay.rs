//! The state that one thread runs transactions on, and what the present one has read and written.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::map::{AddressMap, B256Map, HashMap};
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_rules::{AccountView, Ancestors, Executed, evm};
use kestrel_state::Storage;
use revm::Database;
use revm::state::{Account, AccountInfo, Bytecode};

use crate::cells::Value;
use crate::known_hashes::KnownHashes;
use crate::layer::{Hashed, Key, Slot};
use crate::view::{View, account_in};

/// A key is looked for among this many of a transaction's accesses, and otherwise read again. No call
/// that can have a path makes more.
const SEARCHED: usize = 36;
/// A thread forgets the code that it has analysed once that has this many bytes.
const ANALYSED_BYTES: usize = 4 << 20;

thread_local! {
    /// With its size. Each thread has its own, since every call counts a reference to the code.
    static ANALYSED: RefCell<(B256Map<Bytecode>, usize)> = RefCell::default();
}

/// What one transaction found under a key, and what it is to write there.
#[derive(Clone, Copy)]
pub(crate) struct Access<K: Key> {
    pub key: Hashed<K>,
    pub found: K::Value,
    pub written: Option<K::Value>,
}

/// Accesses in any order. A key may come twice, but is written only once.
#[derive(Clone, Default)]
pub(crate) struct Trace {
    pub accounts: Vec<Access<Address>>,
    pub slots: Vec<Access<Slot>>,
    pub code: Vec<(B256, Bytes)>,
}

impl Trace {
    #[inline]
    pub fn clear(&mut self) {
        self.accounts.clear();
        self.slots.clear();
        self.code.clear();
    }

    /// Keeps what was found, so that a run need not read it again.
    pub fn forget_writes(&mut self) {
        self.accounts.iter_mut().for_each(|access| access.written = None);
        self.slots.iter_mut().for_each(|access| access.written = None);
        self.code.clear();
    }

    /// Whether a run that reads the same keys again finds them all here, and not in cells that may have changed.
    pub fn is_searched_whole(&self) -> bool {
        self.accounts.len().max(self.slots.len()) <= SEARCHED
    }

    /// Has `settle` work on the first two accounts, which must be `parties`, and notes what it changes.
    pub fn settle<T>(
        &mut self,
        parties: [Address; 2],
        settle: impl FnOnce(&mut [Value; 2]) -> Option<T>,
    ) -> Option<T> {
        let both = self.accounts.first_chunk_mut::<2>()?;
        (both.map(|it| it.key.key) == parties).then_some(())?;
        let mut values = both.map(|Access { found, .. }| Value {
            word: found.balance,
            nonce: found.nonce,
            code: found.has_code().into(),
        });
        let settled = settle(&mut values)?;
        for (access, Value { word: balance, nonce, .. }) in both.iter_mut().zip(values) {
            let after = AccountView { balance, nonce, ..access.found };
            access.written = (after != access.found).then_some(after);
        }
        Some(settled)
    }

    pub fn has_writes_of(&self, other: &Self) -> bool {
        writes(&self.accounts) == writes(&other.accounts)
            && writes(&self.slots) == writes(&other.slots)
            && self.code == other.code
    }
}

fn writes<K: Key>(accesses: &[Access<K>]) -> HashMap<K, K::Value> {
    accesses.iter().filter_map(|access| Some((access.key.key, access.written?))).collect()
}

/// The default is an empty placeholder, held by the thread-local EVM between transactions.
#[derive(Default)]
pub(crate) struct Overlay {
    view: Arc<View>,
    pub ancestors: Ancestors,
    pub trace: Trace,
    pub known_hashes: KnownHashes,
    /// Contracts as the view's trie has them, which spares finding one for each call and slot.
    contracts: AddressMap<(AccountView, Storage)>,
}

impl Overlay {
    pub fn new(view: Arc<View>, ancestors: Ancestors) -> Self {
        Self { view, ancestors, ..Self::default() }
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn set_view(&mut self, view: View) {
        if view.trie.root() != self.view.trie.root() {
            self.contracts.clear();
        }
        self.view = Arc::new(view);
    }

    pub fn peek_account(&self, address: &Hashed<Address>) -> AccountView {
        let contract = || self.contracts.get(&address.key).map(|(account, _)| *account);
        let found = self.view.in_layers(address).or_else(contract);
        found.unwrap_or_else(|| account_in(&self.view.trie, address.key))
    }

    /// A contract's storage in the view's trie.
    pub fn storage_in_trie(&mut self, address: Address) -> &Storage {
        let trie = &self.view.trie;
        let read = || (account_in(trie, address), trie.storage_of(&address));
        &self.contracts.entry(address).or_insert_with(read).1
    }

    pub fn peek_slot(&mut self, slot: &Hashed<Slot>) -> U256 {
        let found = self.view.in_layers(slot);
        found.unwrap_or_else(|| self.storage_in_trie(slot.key.0).get(&slot.key.1))
    }

    /// Reads an account for the present transaction, and returns its place in the trace.
    pub fn read_account(&mut self, address: Address) -> usize {
        find(&self.trace.accounts, address).unwrap_or_else(|| {
            let key = address.into();
            add(key, self.peek_account(&key), &mut self.trace.accounts)
        })
    }

    /// Reads a slot for the present transaction.
    pub fn read_slot(&mut self, slot: Slot) -> U256 {
        let at = find(&self.trace.slots, slot).unwrap_or_else(|| {
            let key = slot.into();
            add(key, self.peek_slot(&key), &mut self.trace.slots)
        });
        self.trace.slots[at].found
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
        let at = self.read_account(address);
        let Trace { accounts, slots, code } = &mut self.trace;
        let before = accounts[at].found;
        let after = executed.record(sender, address, before, &account);
        accounts[at].written = (after != before).then_some(after);
        if account.is_selfdestructed() {
            return;
        }
        for (&slot, value) in account.changed_storage_slots() {
            let key = (address, slot);
            let at =
                find(slots, key).unwrap_or_else(|| add(key.into(), value.original_value, slots));
            slots[at].written = Some(value.present_value);
        }
        let is_new = after.code_hash != before.code_hash && after.has_code();
        let made = account.info.code.filter(|_| is_new);
        code.extend(made.map(|made| (after.code_hash, made.original_bytes())));
    }
}

fn find<K: Key>(accesses: &[Access<K>], key: K) -> Option<usize> {
    accesses.iter().take(SEARCHED).position(|access| access.key.key == key)
}

fn add<K: Key>(key: Hashed<K>, found: K::Value, accesses: &mut Vec<Access<K>>) -> usize {
    accesses.push(Access { key, found, written: None });
    accesses.len() - 1
}

impl Database for Overlay {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let at = self.read_account(address);
        Ok(evm::account_info(self.trace.accounts[at].found))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(ANALYSED.with_borrow_mut(|(analysed, bytes)| {
            if let Some(code) = analysed.get(&hash) {
                return code.clone();
            }
            let code = self.view.code(hash);
            if *bytes >= ANALYSED_BYTES {
                (*analysed, *bytes) = Default::default();
            }
            *bytes += code.len() + size_of::<(B256, Bytecode)>();
            analysed.entry(hash).or_insert(evm::analyse(code)).clone()
        }))
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.read_slot((address, slot)))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        Ok(self.ancestors.hash(number))
    }
}
