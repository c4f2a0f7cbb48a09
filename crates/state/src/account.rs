//! Accounts, their storage, and changes to both.

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use alloy_rlp::Encodable;
use alloy_trie::EMPTY_ROOT_HASH;
use triomphe::Arc;

use crate::keccak_each;
use crate::node::Value;
use crate::trie::Trie;

/// Nonce, balance, storage root and code hash.
pub type Account = alloy_trie::TrieAccount;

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

/// One account's storage. Holding it spares the account lookup on each read.
#[derive(Clone, Default)]
pub struct Storage(pub(crate) Trie<U256>);

impl Storage {
    pub fn get(&self, slot: &U256) -> U256 {
        self.0.get(&slot_key(slot)).copied().unwrap_or_default()
    }

    /// [`Storage::get`] for many slots, at a fraction of the cost for each.
    pub fn get_each(&self, slots: &[U256]) -> Vec<U256> {
        let keys = keccak_each(slots.iter().map(U256::to_be_bytes::<32>));
        self.0.get_each(&keys).into_iter().map(|value| value.copied().unwrap_or_default()).collect()
    }

    pub fn root(&self) -> B256 {
        self.0.root()
    }

    /// The RLP nodes from the storage root toward `slot`, which prove its value or its absence.
    pub fn proof(&self, slot: &U256) -> Vec<Bytes> {
        self.0.proof(&slot_key(slot))
    }

    /// Writes slots by their hashed keys, which must rise strictly.
    pub(crate) fn write(&self, slots: &[(B256, U256)]) -> Self {
        Self(self.0.update(slots, |_, value| (!value.is_zero()).then_some(*value)))
    }
}

fn slot_key(slot: &U256) -> B256 {
    keccak256(slot.to_be_bytes::<32>())
}

/// An account as the trie keeps it. A plain wallet pays 8 bytes for having no code or storage.
#[derive(Clone)]
pub(crate) struct AccountLeaf {
    pub nonce: u64,
    pub balance: U256,
    contract: Option<Arc<Contract>>,
}

struct Contract {
    code_hash: B256,
    storage: Storage,
}

impl AccountLeaf {
    pub fn new(nonce: u64, balance: U256, code_hash: B256, storage: Storage) -> Self {
        let is_wallet = code_hash == KECCAK256_EMPTY && storage.0.is_empty();
        let contract = (!is_wallet).then(|| Arc::new(Contract { code_hash, storage }));
        Self { nonce, balance, contract }
    }

    pub fn code_hash(&self) -> B256 {
        self.contract.as_ref().map_or(KECCAK256_EMPTY, |contract| contract.code_hash)
    }

    pub fn storage(&self) -> Option<&Storage> {
        self.contract.as_ref().map(|contract| &contract.storage)
    }

    pub fn account(&self) -> Account {
        Account {
            nonce: self.nonce,
            balance: self.balance,
            storage_root: self.storage().map_or(EMPTY_ROOT_HASH, Storage::root),
            code_hash: self.code_hash(),
        }
    }
}

/// The storage of an account that may not exist.
pub(crate) fn storage_of(account: Option<&AccountLeaf>) -> Storage {
    account.and_then(AccountLeaf::storage).cloned().unwrap_or_default()
}

impl Value for AccountLeaf {
    fn with_bytes(&self, use_bytes: impl FnOnce(&[u8])) {
        with_rlp(&self.account(), use_bytes);
    }
}

impl Value for U256 {
    fn with_bytes(&self, use_bytes: impl FnOnce(&[u8])) {
        with_rlp(self, use_bytes);
    }
}

impl Value for Bytes {
    fn with_bytes(&self, use_bytes: impl FnOnce(&[u8])) {
        use_bytes(self);
    }
}

fn with_rlp(value: &impl Encodable, use_bytes: impl FnOnce(&[u8])) {
    /// An account: a list header, a nonce, and three 32-byte strings.
    const MAX_BYTES: usize = 2 + 9 + 3 * 33;
    let mut buffer = [0; MAX_BYTES];
    let mut unused = buffer.as_mut_slice();
    value.encode(&mut unused);
    let len = MAX_BYTES - unused.len();
    use_bytes(&buffer[..len]);
}
