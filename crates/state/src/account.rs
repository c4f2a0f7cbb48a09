//! Accounts and their storage.
//!
//! In a page, an account is the fields of its RLP without the list's header. A plain wallet leaves out its
//! two hashes, which are those of no storage and no code. A slot is its RLP.

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256, keccak256};
use alloy_rlp::{EMPTY_LIST_CODE, EMPTY_STRING_CODE};
use alloy_trie::EMPTY_ROOT_HASH;
use kestrel_crypto::keccak_each;

use crate::encoding::{Path, append};
use crate::trie::{Keyed, Kind, Mode, Trie};

/// Nonce, balance, storage root and code hash.
pub type Account = alloy_trie::TrieAccount;

/// The RLP of a storage root and a code hash. A nonce and a balance always take less.
const HASHES_BYTES: usize = 66;
pub(crate) const WALLETS_HASHES: [u8; HASHES_BYTES] = hashes(&EMPTY_ROOT_HASH, &KECCAK256_EMPTY);

#[derive(Clone, Default)]
pub struct Storage(pub(crate) Trie);

impl Storage {
    pub fn get(&self, slot: &U256) -> U256 {
        self.0.get(&slot_key(slot), unpack_slot)
    }

    pub fn get_each(&self, slots: &[U256]) -> Vec<U256> {
        self.0.get_each(&keccak_each(slots.iter().map(U256::to_be_bytes::<32>)), unpack_slot)
    }

    pub fn root(&self) -> B256 {
        self.0.root()
    }

    pub fn proofs(&self, slots: &[U256]) -> Vec<Vec<Bytes>> {
        self.0.proofs(Kind::Plain, &Vec::from_iter(slots.iter().map(slot_key)))
    }

    /// Writes slots by their hashed keys, which must rise strictly.
    pub(crate) fn write<C: Keyed>(
        &self,
        mode: Mode,
        slots: &[C],
        value: impl Fn(&C) -> U256 + Sync,
    ) -> Self {
        Self(self.0.update((Kind::Plain, mode), slots, |slot, out| {
            if !value(slot).is_zero() {
                put_number(&value(slot), out);
            }
        }))
    }
}

fn slot_key(slot: &U256) -> B256 {
    keccak256(slot.to_be_bytes::<32>())
}

#[inline]
pub(crate) fn unpack_slot(mut packed: &[u8]) -> U256 {
    if packed.is_empty() { U256::ZERO } else { take_number(&mut packed) }
}

const fn hashes(storage_root: &B256, code_hash: &B256) -> [u8; HASHES_BYTES] {
    let (mut rlp, mut at) = ([EMPTY_STRING_CODE + 32; HASHES_BYTES], 0);
    while at < 32 {
        (rlp[1 + at], rlp[34 + at]) = (storage_root.0[at], code_hash.0[at]);
        at += 1;
    }
    rlp
}

#[inline]
pub(crate) fn pack_wallet(nonce: u64, balance: &U256, out: &mut Vec<u8>) {
    put_number(&U256::from(nonce), out);
    put_number(balance, out);
}

pub(crate) fn pack(account: &Account, out: &mut Vec<u8>) {
    pack_wallet(account.nonce, &account.balance, out);
    let hashes = hashes(&account.storage_root, &account.code_hash);
    if hashes != WALLETS_HASHES {
        out.extend_from_slice(&hashes);
    }
}

#[inline]
pub(crate) fn unpack(mut packed: &[u8]) -> Option<Account> {
    (!packed.is_empty()).then(|| {
        let (nonce, balance) = (take_number(&mut packed).to(), take_number(&mut packed));
        let hashes = packed.first_chunk().unwrap_or(&WALLETS_HASHES);
        let [storage_root, code_hash] = [1, 34].map(|at| B256::from_slice(&hashes[at..][..32]));
        Account { nonce, balance, storage_root, code_hash }
    })
}

/// Writes the trie's leaf for a packed account.
#[inline]
pub(crate) fn encode_leaf(path: &Path, packed: &[u8], out: &mut Vec<u8>) {
    let is_wallet = packed.len() < HASHES_BYTES;
    let fields = (packed.len() + if is_wallet { HASHES_BYTES } else { 0 }) as u8;
    path.begin_leaf(4 + usize::from(fields), out);
    out.extend_from_slice(&headers(fields));
    append(packed, out);
    if is_wallet {
        out.extend_from_slice(&WALLETS_HASHES);
    }
}

/// What comes before an account's `fields` bytes in its leaf. The list, and so the string that holds it,
/// is always between 56 and 255 bytes long.
#[inline]
pub(crate) fn headers(fields: u8) -> [u8; 4] {
    [EMPTY_STRING_CODE + 56, 2 + fields, EMPTY_LIST_CODE + 56, fields]
}

#[inline]
fn put_number(number: &U256, out: &mut Vec<u8>) {
    let len = number.byte_len();
    if len != 1 || number.bit(7) {
        out.push(EMPTY_STRING_CODE + len as u8);
    }
    append(&number.to_be_bytes::<32>()[32 - len..], out);
}

/// Reads what [`put_number`] wrote.
#[inline]
fn take_number(rlp: &mut &[u8]) -> U256 {
    let (digits, rest) = match rlp[0].checked_sub(EMPTY_STRING_CODE) {
        Some(len) => rlp[1..].split_at(len.into()),
        None => rlp.split_at(1),
    };
    *rlp = rest;
    B256::left_padding_from(digits).into()
}
