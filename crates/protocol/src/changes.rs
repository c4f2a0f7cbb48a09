//! What a block changes in the state.

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256};

/// One batch of changes to a state, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// `None` deletes the account and its storage. Of two entries for one address, only the later counts.
    pub accounts: Vec<(Address, Option<AccountChange>)>,
    /// New code, which the state files under its hash.
    pub code: Vec<Bytes>,
}

/// An account's new fields, and the slots that changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountChange {
    pub nonce: u64,
    pub balance: U256,
    pub code_hash: B256,
    /// Whether the old storage goes before `storage` is written.
    pub wipe_storage: bool,
    /// Slots and their values; zero deletes. Of two entries for one slot, the later counts.
    pub storage: Vec<(U256, U256)>,
}

impl Default for AccountChange {
    fn default() -> Self {
        Self {
            nonce: 0,
            balance: U256::ZERO,
            code_hash: KECCAK256_EMPTY,
            wipe_storage: false,
            storage: Vec::new(),
        }
    }
}
