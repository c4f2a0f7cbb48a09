//! Accounts and their storage.

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE};
use alloy_trie::EMPTY_ROOT_HASH;
use kestrel_crypto::keccak_each;
use triomphe::Arc;

use crate::node::Value;
use crate::trie::Trie;

/// Nonce, balance, storage root and code hash.
pub type Account = alloy_trie::TrieAccount;

/// One account's storage. Holding it spares the account lookup on each read.
#[derive(Clone, Default)]
pub struct Storage(pub(crate) Trie<U256>);

impl Storage {
    pub fn get(&self, slot: &U256) -> U256 {
        self.0.get(&slot_key(slot)).map_or(U256::ZERO, |value| *value)
    }

    /// [`Storage::get`] for many slots, at a fraction of the cost for each.
    pub fn get_each(&self, slots: &[U256]) -> Vec<U256> {
        let keys = keccak_each(slots.iter().map(U256::to_be_bytes::<32>));
        self.0.get_each(&keys).map(|value| value.map_or(U256::ZERO, |value| *value)).collect()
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

/// An account as the trie keeps it. A plain wallet is packed as the RLP of its nonce and balance.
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

/// Lends an account's RLP, given that of its nonce and balance.
fn with_account_bytes<R>(
    numbers: &[u8],
    hashes: [B256; 2],
    use_bytes: impl FnOnce(&[u8]) -> R,
) -> R {
    let mut rlp = Backwards::default();
    for hash in hashes.iter().rev() {
        rlp.put(&hash.0, 32);
        rlp.put(&[EMPTY_STRING_CODE + 32], 1);
    }
    rlp.start -= numbers.len();
    rlp.buffer[rlp.start..][..numbers.len()].copy_from_slice(numbers);
    // The list is always between 56 and 255 bytes long.
    rlp.put(&[EMPTY_LIST_CODE + 56, rlp.bytes().len() as u8], 2);
    use_bytes(rlp.bytes())
}

impl AccountLeaf {
    fn numbers(&self) -> Backwards {
        let mut rlp = Backwards::default();
        rlp.put_number(&self.balance);
        rlp.put_number(&U256::from(self.nonce));
        rlp
    }
}

impl Value for AccountLeaf {
    fn with_bytes<R>(&self, use_bytes: impl FnOnce(&[u8]) -> R) -> R {
        let Account { storage_root, code_hash, .. } = self.account();
        with_account_bytes(self.numbers().bytes(), [storage_root, code_hash], use_bytes)
    }

    fn pack(&self, use_packed: impl FnOnce(&[u8])) -> Option<()> {
        self.contract.is_none().then(|| use_packed(self.numbers().bytes()))
    }

    fn unpack(mut packed: &[u8]) -> Self {
        let (nonce, balance) = (take_number(&mut packed).to(), take_number(&mut packed));
        Self { nonce, balance, contract: None }
    }

    fn with_packed_bytes(packed: &[u8], use_bytes: impl FnOnce(&[u8])) {
        with_account_bytes(packed, [EMPTY_ROOT_HASH, KECCAK256_EMPTY], use_bytes);
    }
}

/// A slot is packed as its RLP.
impl Value for U256 {
    fn with_bytes<R>(&self, use_bytes: impl FnOnce(&[u8]) -> R) -> R {
        let mut rlp = Backwards::default();
        rlp.put_number(self);
        use_bytes(rlp.bytes())
    }

    fn pack(&self, use_packed: impl FnOnce(&[u8])) -> Option<()> {
        self.with_bytes(use_packed);
        Some(())
    }

    fn unpack(mut packed: &[u8]) -> Self {
        take_number(&mut packed)
    }

    fn with_packed_bytes(packed: &[u8], use_bytes: impl FnOnce(&[u8])) {
        use_bytes(packed);
    }
}

impl Value for Bytes {
    fn with_bytes<R>(&self, use_bytes: impl FnOnce(&[u8]) -> R) -> R {
        use_bytes(self)
    }

    fn pack(&self, _: impl FnOnce(&[u8])) -> Option<()> {
        None
    }

    fn unpack(_: &[u8]) -> Self {
        unreachable!("code is never packed")
    }
}

/// Reads what [`Backwards::put_number`] wrote.
#[inline]
fn take_number(rlp: &mut &[u8]) -> U256 {
    let (digits, rest) = match rlp[0].checked_sub(EMPTY_STRING_CODE) {
        Some(len) => rlp[1..].split_at(len.into()),
        None => rlp.split_at(1),
    };
    *rlp = rest;
    B256::left_padding_from(digits).into()
}

/// RLP written from its end, so that every copy has a known size.
struct Backwards {
    buffer: [u8; Self::CAPACITY],
    start: usize,
}

impl Default for Backwards {
    fn default() -> Self {
        Self { buffer: [0; Self::CAPACITY], start: Self::CAPACITY }
    }
}

impl Backwards {
    /// A list header and four strings of 32 bytes.
    const CAPACITY: usize = 2 + 4 * 33;

    /// Puts the last `len` of `bytes` in front.
    fn put<const N: usize>(&mut self, bytes: &[u8; N], len: usize) {
        self.buffer[self.start - N..self.start].copy_from_slice(bytes);
        self.start -= len;
    }

    fn put_number(&mut self, number: &U256) {
        let len = number.byte_len();
        self.put(&number.to_be_bytes::<32>(), len);
        if len != 1 || number.bit(7) {
            self.put(&[EMPTY_STRING_CODE + len as u8], 1);
        }
    }

    fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}
