//! A state and a block as a call sees them: with overrides, and with what earlier simulated calls wrote.

use std::{cell::RefCell, collections::BTreeMap, convert::Infallible};

use alloy_primitives::{
    Address, B256, Bytes, U256, keccak256,
    map::{AddressMap, B256Map, U256Map},
};
use alloy_rpc_types_eth::{BlockOverrides, state::AccountOverride};
use kestrel_protocol::{AccountChange, Changes, gateway};
use kestrel_rules::{AccountView, BlockEnv, StateView, evm};
use revm::DatabaseRef;
use revm::context_interface::block::BlobExcessGasAndPrice;
use revm::state::{AccountInfo, Bytecode, EvmState};

use super::{Overrides, precompiles::Precompiles};

pub struct Overlay<'a> {
    base: &'a dyn StateView,
    patches: AddressMap<Patch>,
    /// Analysed once, since an override's code can be megabytes long and be called thousands of times.
    code: RefCell<B256Map<Bytecode>>,
    /// The part of `patches` that [`Self::take_changes`] has yet to give.
    untaken: AddressMap<Patch>,
    pub block: revm::context::BlockEnv,
    pub hashes: BTreeMap<u64, B256>,
    pub precompiles: Precompiles,
}

#[derive(Default)]
struct Patch {
    account: AccountView,
    /// Whether every slot that `storage` lacks is zero.
    is_wiped: bool,
    storage: U256Map<U256>,
}

impl Patch {
    fn add(&mut self, later: &Self) {
        if later.is_wiped {
            self.storage.clear();
        }
        (self.account, self.is_wiped) = (later.account, self.is_wiped || later.is_wiped);
        self.storage.extend(&later.storage);
    }
}

impl<'a> Overlay<'a> {
    pub fn new(base: &'a dyn StateView, overrides: &Overrides) -> Self {
        let (patches, code, untaken, hashes, precompiles) = Default::default();
        let block = evm::block_env(base.env());
        let mut overlay = Self { base, patches, code, untaken, block, hashes, precompiles };
        overlay.apply(overrides);
        overlay
    }

    /// Precompiles that earlier overrides have moved go back.
    pub fn apply(&mut self, Overrides { state, block }: &Overrides) {
        state.iter().for_each(|(address, account)| self.override_account(*address, account));
        let moves = state.iter().map(|(address, account)| (*address, account.move_precompile_to));
        self.precompiles = Precompiles::after(moves);
        self.override_block(block);
    }

    fn override_account(&mut self, address: Address, new: &AccountOverride) {
        let old = self.account(address);
        let mut account = AccountView {
            nonce: new.nonce.unwrap_or(old.nonce),
            balance: new.balance.unwrap_or(old.balance),
            ..old
        };
        if let Some(code) = &new.code {
            account.code_hash = keccak256(code);
            self.code.get_mut().insert(account.code_hash, evm::analyse(code.clone()));
        }
        let slots = new.state.iter().chain(&new.state_diff).flatten();
        let storage = slots.map(|(slot, value)| ((*slot).into(), (*value).into())).collect();
        self.write(address, &Patch { account, is_wiped: new.state.is_some(), storage });
    }

    /// `difficulty` does nothing, since its opcode gives `prevRandao`.
    fn override_block(&mut self, new: &BlockOverrides) {
        let block = &mut self.block;
        block.number = new.number.unwrap_or(block.number);
        block.timestamp = new.time.map_or(block.timestamp, U256::from);
        block.gas_limit = new.gas_limit.unwrap_or(block.gas_limit);
        block.beneficiary = new.coinbase.unwrap_or(block.beneficiary);
        block.prevrandao = new.random.or(block.prevrandao);
        block.basefee = new.base_fee.map_or(block.basefee, |fee| fee.to());
        if let Some(fee) = new.blob_base_fee {
            block.blob_excess_gas_and_price =
                Some(BlobExcessGasAndPrice { excess_blob_gas: 0, blob_gasprice: fee.to() });
        }
        self.hashes.extend(new.block_hash.iter().flatten());
    }

    /// Keeps what a transaction wrote.
    pub fn commit(&mut self, state: EvmState) {
        for (address, account) in state.into_iter().filter(|(_, account)| account.is_touched()) {
            let mut patch = Patch { is_wiped: true, ..Patch::default() };
            if !account.is_selfdestructed() {
                let (info, slots) = (&account.info, account.changed_storage_slots());
                let (nonce, balance, code_hash) = (info.nonce, info.balance, info.code_hash);
                patch = Patch {
                    account: AccountView { nonce, balance, code_hash },
                    is_wiped: account.is_created(),
                    storage: slots.map(|(slot, it)| (*slot, it.present_value)).collect(),
                };
                if code_hash != self.account(address).code_hash {
                    self.code.get_mut().extend(info.code.clone().map(|code| (code_hash, code)));
                }
            }
            self.write(address, &patch);
        }
    }

    pub fn credit(&mut self, address: Address, amount: U256) {
        let mut account = self.account(address);
        account.balance = account.balance.saturating_add(amount);
        self.write(address, &Patch { account, ..Patch::default() });
    }

    fn write(&mut self, address: Address, patch: &Patch) {
        self.patches.entry(address).or_default().add(patch);
        self.untaken.entry(address).or_default().add(patch);
    }

    /// The writes since the last call of this, without their code, which no root depends on.
    pub fn take_changes(&mut self) -> Changes {
        let change = |(address, Patch { account, is_wiped, storage })| {
            let change = account.as_change(storage.into_iter().collect());
            (address, change.map(|it| AccountChange { wipe_storage: is_wiped, ..it }))
        };
        Changes { accounts: self.untaken.drain().map(change).collect(), code: Vec::new() }
    }

    pub fn bytecode(&self, hash: B256) -> Bytecode {
        let analyse = || evm::analyse(self.base.code_by_hash(hash));
        self.code.borrow_mut().entry(hash).or_insert_with(analyse).clone()
    }

    /// If not, anything may have been logged at its address, and none of that is a leg.
    pub fn has_true_gateway(&self) -> bool {
        let is_true =
            |it: &Patch| it.account.code_hash == self.base.account(gateway::ADDRESS).code_hash;
        self.patches.get(&gateway::ADDRESS).is_none_or(is_true)
    }
}

impl StateView for Overlay<'_> {
    fn account(&self, address: Address) -> AccountView {
        self.patches.get(&address).map_or_else(|| self.base.account(address), |it| it.account)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        let read =
            |it: &Patch| it.storage.get(&slot).copied().or(it.is_wiped.then_some(U256::ZERO));
        self.patches
            .get(&address)
            .and_then(read)
            .unwrap_or_else(|| self.base.storage(address, slot))
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        let known = self.code.borrow().get(&hash).map(Bytecode::original_bytes);
        known.unwrap_or_else(|| self.base.code_by_hash(hash))
    }

    /// It gives the rules in force. The methods below give the fields that can be overridden.
    fn env(&self) -> &BlockEnv {
        self.base.env()
    }

    fn number(&self) -> u64 {
        self.block.number.saturating_to()
    }

    fn timestamp(&self) -> u64 {
        self.block.timestamp.saturating_to()
    }

    fn base_fee(&self) -> u64 {
        self.block.basefee
    }

    fn block_hash(&self, number: u64) -> B256 {
        self.hashes.get(&number).copied().unwrap_or_else(|| self.base.block_hash(number))
    }
}

impl DatabaseRef for Overlay<'_> {
    type Error = Infallible;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(evm::account_info(self.account(address)))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.bytecode(hash))
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.storage(address, slot))
    }

    fn block_hash_ref(&self, number: u64) -> Result<B256, Infallible> {
        Ok(self.block_hash(number))
    }
}
