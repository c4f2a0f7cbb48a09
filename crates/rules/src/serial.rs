//! The reference executor: plain revm over a map, one transaction at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256};
use imbl::OrdMap;
use kestrel_protocol::Changes;
use revm::ExecuteEvm;

use crate::evm::{self, ViewDb};
use crate::meter::{self, Tip, Work};
use crate::{AccountView, BlockEnv, Executed, Executor, NotExecuted, StateView, Tx};

/// It is written to be obviously right, and faster executors are tested against it.
pub struct Serial {
    parent: Arc<dyn StateView + Send + Sync>,
    env: BlockEnv,
    /// The writes so far after each commit, oldest first. The maps share their structure.
    versions: Vec<Writes>,
    uncommitted: Option<Writes>,
}

#[derive(Clone, Default)]
struct Writes {
    accounts: OrdMap<Address, AccountView>,
    slots: OrdMap<(Address, U256), U256>,
    code: OrdMap<B256, Bytes>,
}

impl Serial {
    pub fn new(parent: Arc<dyn StateView + Send + Sync>, env: BlockEnv) -> Self {
        Self { parent, env, versions: vec![Writes::default()], uncommitted: None }
    }

    fn writes(&self) -> &Writes {
        self.versions.last().expect("the first version is never rolled back")
    }
}

impl StateView for Serial {
    fn account(&self, address: Address) -> AccountView {
        let written = self.writes().accounts.get(&address);
        written.copied().unwrap_or_else(|| self.parent.account(address))
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        let written = self.writes().slots.get(&(address, slot));
        written.copied().unwrap_or_else(|| self.parent.storage(address, slot))
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.writes().code.get(&hash).cloned().unwrap_or_else(|| self.parent.code_by_hash(hash))
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }
}

impl Executor for Serial {
    type Savepoint = usize;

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
        let mut writes = self.writes().clone();
        for (&address, account) in state.iter().filter(|(_, account)| account.is_touched()) {
            let before = StateView::account(self, address);
            let after = executed.record(tx.sender, address, before, account);
            writes.accounts.insert(address, after);
            // Only an account made in the same transaction can be destroyed, so none has storage.
            if account.is_selfdestructed() {
                continue;
            }
            for (&slot, value) in account.changed_storage_slots() {
                writes.slots.insert((address, slot), value.present_value);
            }
            if after.code_hash != before.code_hash && after.has_code() {
                let code = account.info.code.as_ref().expect("revm returns the code that it made");
                writes.code.insert(after.code_hash, code.original_bytes());
            }
        }
        self.uncommitted = Some(writes);
        Ok(executed)
    }

    fn commit(&mut self) {
        self.versions.push(self.uncommitted.take().expect("a transaction was executed"));
    }

    fn credit(&mut self, address: Address, amount: U256) {
        let (mut account, mut writes) = (StateView::account(self, address), self.writes().clone());
        account.balance += amount;
        writes.accounts.insert(address, account);
        self.versions.push(writes);
    }

    fn savepoint(&self) -> usize {
        self.versions.len()
    }

    fn rollback(&mut self, to: usize) {
        self.versions.truncate(to);
    }

    fn finish(self) -> Changes {
        let Writes { accounts, slots, code } = self.writes();
        let mut storage = BTreeMap::<Address, Vec<_>>::new();
        for (&(address, slot), &value) in slots {
            storage.entry(address).or_default().push((slot, value));
        }
        let accounts = accounts.iter().map(|(&address, account)| {
            (address, account.as_change(storage.remove(&address).unwrap_or_default()))
        });
        Changes { accounts: accounts.collect(), code: code.values().cloned().collect() }
    }
}
