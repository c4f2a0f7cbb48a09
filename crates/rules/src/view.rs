//! Reading state, whether a sealed block's or a pending one's.

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};
use kestrel_protocol::AccountChange;

use crate::BlockEnv;

/// An account without its storage. One that does not exist reads as the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountView {
    pub nonce: u64,
    pub balance: U256,
    pub code_hash: B256,
}

impl Default for AccountView {
    fn default() -> Self {
        Self { nonce: 0, balance: U256::ZERO, code_hash: KECCAK256_EMPTY }
    }
}

impl From<&AccountChange> for AccountView {
    fn from(&AccountChange { nonce, balance, code_hash, .. }: &AccountChange) -> Self {
        Self { nonce, balance, code_hash }
    }
}

impl AccountView {
    pub fn has_code(&self) -> bool {
        self.code_hash != KECCAK256_EMPTY
    }

    /// The change that leaves this account, with `storage` written. EIP-161 deletes an empty one.
    pub fn as_change(self, storage: Vec<(U256, U256)>) -> Option<AccountChange> {
        let Self { nonce, balance, code_hash } = self;
        let change = AccountChange { nonce, balance, code_hash, wipe_storage: false, storage };
        (self != Self::default()).then_some(change)
    }
}

/// What the EVM can see.
pub trait StateView {
    fn account(&self, address: Address) -> AccountView;

    fn storage(&self, address: Address, slot: U256) -> U256;

    fn code_by_hash(&self, hash: B256) -> Bytes;

    /// The block in which a call runs.
    fn env(&self) -> &BlockEnv;

    fn number(&self) -> u64 {
        self.env().number()
    }

    /// That block's time, in Unix seconds.
    fn timestamp(&self) -> u64 {
        self.env().timestamp
    }

    fn base_fee(&self) -> u64 {
        self.env().base_fee()
    }

    /// The hash of one of the 256 blocks before it, and zero for any other.
    fn block_hash(&self, number: u64) -> B256 {
        self.env().ancestors.hash(number)
    }

    fn code(&self, address: Address) -> Bytes {
        self.code_by_hash(self.account(address).code_hash)
    }
}
