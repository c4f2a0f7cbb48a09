//! The state at one past moment.

use std::cell::{OnceCell, RefCell};

use alloy_primitives::{Address, B256, Bytes, U256, map::HashMap};
use kestrel_chain::{AccountView, Block, BlockEnv, StateView};
use serde::de::DeserializeOwned;

use crate::{
    PastError, Result,
    state::{ANCESTORS, AccountRow, REPLACED, Subject, Word, hash_of},
    tables::{Rows, decode},
};

pub struct PastView<'a> {
    rows: &'a Rows<'a>,
    env: BlockEnv,
    /// The first block, and its first step, whose writes must not show.
    next: (u64, u32),
    base: &'a Block,
    /// An estimate makes the same reads two dozen times.
    accounts: RefCell<HashMap<Address, AccountView>>,
    slots: RefCell<HashMap<(Address, U256), U256>>,
    /// The EVM takes no error from a read, so it runs on with a wrong value, and this voids the result.
    failure: OnceCell<PastError>,
}

impl<'a> PastView<'a> {
    pub fn new(rows: &'a Rows<'a>, env: BlockEnv, next: (u64, u32), base: &'a Block) -> Self {
        let (accounts, slots, failure) = Default::default();
        Self { rows, env, next, base, accounts, slots, failure }
    }

    /// Fails if any read did.
    pub fn finish(self) -> Result<()> {
        self.failure.into_inner().map_or(Ok(()), Err)
    }

    fn noting_failure<T>(&self, read: Result<Option<T>>) -> Option<T> {
        read.map_err(|error| self.failure.set(error)).ok()?
    }

    /// What the first write to `subject` replaced, from this moment to the end of the base.
    fn replaced<T: DeserializeOwned>(&self, subject: Subject) -> Option<T> {
        let last = (self.base.header.number, u32::MAX);
        let first = self.rows.range(REPLACED, &subject.key(self.next), &subject.key(last)).next();
        self.noting_failure(first.map(|row| decode(&row?.1)).transpose())
    }
}

impl StateView for PastView<'_> {
    fn account(&self, address: Address) -> AccountView {
        *self.accounts.borrow_mut().entry(address).or_insert_with(|| {
            let replaced = self.replaced::<AccountRow>(Subject::Account(address));
            replaced.map_or_else(|| self.base.account(address), AccountView::from)
        })
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        *self.slots.borrow_mut().entry((address, slot)).or_insert_with(|| {
            let replaced = self.replaced::<Word>(Subject::Slot(address, slot));
            replaced.map_or_else(|| self.base.storage(address, slot), |word| word.into())
        })
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        let code = self.base.state.code(&hash).or_else(|| self.replaced(Subject::Code(hash)));
        self.noting_failure(code.ok_or(PastError::Lacking).map(Some)).unwrap_or_default()
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }

    fn block_hash(&self, number: u64) -> B256 {
        if !(self.number().saturating_sub(ANCESTORS)..self.number()).contains(&number) {
            return B256::ZERO;
        }
        let hash = hash_of(self.rows, number).and_then(|it| it.ok_or(PastError::Lacking));
        self.noting_failure(hash.map(Some)).unwrap_or_default()
    }
}
