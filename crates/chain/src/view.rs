//! Reading state, whether of a sealed block or a pending one.

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};

use crate::overlay::Overlay;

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

impl AccountView {
    pub fn has_code(&self) -> bool {
        self.code_hash != KECCAK256_EMPTY
    }
}

/// What the EVM can see. [`Block`](crate::Block) and [`PendingState`] implement it.
pub trait StateView {
    fn account(&self, address: Address) -> AccountView;

    fn storage(&self, address: Address, slot: U256) -> U256;

    fn code_by_hash(&self, hash: B256) -> Bytes;

    /// The number of the block in which a call runs.
    fn number(&self) -> u64;

    /// That block's time, in Unix seconds.
    fn timestamp(&self) -> u64;

    /// The hash of one of the 256 blocks before it, and zero for any other.
    fn block_hash(&self, number: u64) -> B256;

    fn code(&self, address: Address) -> Bytes {
        self.code_by_hash(self.account(address).code_hash)
    }
}

/// A pending block's state at one moment, to read on any thread while the pending block moves on.
pub struct PendingState {
    pub(crate) state: Overlay,
    pub(crate) timestamp: u64,
}

impl StateView for PendingState {
    fn account(&self, address: Address) -> AccountView {
        self.state.peek_account(address)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        self.state.peek_storage(address, slot)
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.state.peek_code(hash)
    }

    fn number(&self) -> u64 {
        self.state.parent().header.number + 1
    }

    fn timestamp(&self) -> u64 {
        self.timestamp
    }

    fn block_hash(&self, number: u64) -> B256 {
        self.state.parent().hash_at(number)
    }
}
