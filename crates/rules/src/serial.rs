//! The reference executor: plain revm over a map, one transaction at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use kestrel_protocol::Changes;
use revm::ExecuteEvm;

use crate::evm::{self, ViewDb};
use crate::meter::{self, Tip, Work};
use crate::{AccountView, BlockEnv, Executed, Executor, NotExecuted, StateView, Tx};

/// It is written to be obviously right, and faster executors are tested against it.
#[derive(Clone)]
pub struct Serial {
    parent: Arc<dyn StateView + Send + Sync>,
    env: BlockEnv,
    accounts: BTreeMap<Address, AccountView>,
    slots: BTreeMap<(Address, U256), U256>,
    code: BTreeMap<B256, Bytes>,
    /// What takes back each write that stands, oldest first.
    undo: Vec<Write>,
    uncommitted: Vec<Write>,
}

/// `None` removes the entry, so that the parent's value shows again.
#[derive(Clone)]
enum Write {
    Account(Address, Option<AccountView>),
    Slot((Address, U256), Option<U256>),
    Code(B256, Option<Bytes>),
}

impl Serial {
    pub fn new(parent: Arc<dyn StateView + Send + Sync>, env: BlockEnv) -> Self {
        let (accounts, slots, code, undo, uncommitted) = Default::default();
        Self { parent, env, accounts, slots, code, undo, uncommitted }
    }

    /// Returns the write that takes this one back.
    fn apply(&mut self, write: Write) -> Write {
        fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) -> Option<V> {
            match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            }
        }
        match write {
            Write::Account(key, value) => Write::Account(key, set(&mut self.accounts, key, value)),
            Write::Slot(key, value) => Write::Slot(key, set(&mut self.slots, key, value)),
            Write::Code(key, value) => Write::Code(key, set(&mut self.code, key, value)),
        }
    }

    fn write(&mut self, write: Write) {
        let undo = self.apply(write);
        self.undo.push(undo);
    }

    /// Every write that stands.
    pub fn changes(&self) -> Changes {
        let mut storage = BTreeMap::<Address, Vec<_>>::new();
        for (&(address, slot), &value) in &self.slots {
            storage.entry(address).or_default().push((slot, value));
        }
        let accounts = self.accounts.iter().map(|(&address, account)| {
            (address, account.as_change(storage.remove(&address).unwrap_or_default()))
        });
        Changes { accounts: accounts.collect(), code: self.code.values().cloned().collect() }
    }
}

impl StateView for Serial {
    fn account(&self, address: Address) -> AccountView {
        self.accounts.get(&address).copied().unwrap_or_else(|| self.parent.account(address))
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        let written = self.slots.get(&(address, slot));
        written.copied().unwrap_or_else(|| self.parent.storage(address, slot))
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.code.get(&hash).cloned().unwrap_or_else(|| self.parent.code_by_hash(hash))
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }
}

impl Executor for Serial {
    fn enter(&mut self, env: &BlockEnv) {
        self.env = env.clone();
    }

    fn account(&self, address: Address) -> AccountView {
        StateView::account(self, address)
    }

    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        let envelope = tx.validated(&self.env)?;
        StateView::account(self, tx.sender).can_pay_for(&envelope)?;
        let (mut executed, state) = {
            let mut evm = evm::new(ViewDb(self));
            evm::enter(&mut evm, &self.env);
            evm.ctx.tx = evm::tx_env(tx.sender, &envelope);
            (meter::run(&mut evm, limit, Tip::PaidByEvm)?, evm.finalize())
        };
        let mut writes = Vec::new();
        for (&address, account) in state.iter().filter(|(_, account)| account.is_touched()) {
            let before = StateView::account(self, address);
            let after = executed.record(tx.sender, address, before, account);
            writes.push(Write::Account(address, Some(after)));
            // Only an account made in the same transaction can be destroyed, so none has storage.
            if account.is_selfdestructed() {
                continue;
            }
            for (&slot, value) in account.changed_storage_slots() {
                writes.push(Write::Slot((address, slot), Some(value.present_value)));
            }
            if after.code_hash != before.code_hash && after.has_code() {
                let code = account.info.code.as_ref().expect("revm returns the code that it made");
                writes.push(Write::Code(after.code_hash, Some(code.original_bytes())));
            }
        }
        self.uncommitted = writes;
        Ok(executed)
    }

    fn commit(&mut self) {
        std::mem::take(&mut self.uncommitted).into_iter().for_each(|write| self.write(write));
    }

    fn credit(&mut self, address: Address, amount: U256) {
        let mut account = StateView::account(self, address);
        account.balance += amount;
        self.write(Write::Account(address, Some(account)));
    }

    fn install(&mut self, changes: Changes) {
        for (address, change) in changes.accounts {
            let change = change.expect("no account is deleted");
            self.write(Write::Account(address, Some((&change).into())));
            for (slot, value) in change.storage {
                self.write(Write::Slot((address, slot), Some(value)));
            }
        }
        for code in changes.code {
            self.write(Write::Code(keccak256(&code), Some(code)));
        }
    }

    fn savepoint(&self) -> usize {
        self.undo.len()
    }

    fn rollback(&mut self, to: usize) {
        for undo in self.undo.split_off(to).into_iter().rev() {
            self.apply(undo);
        }
    }
}
