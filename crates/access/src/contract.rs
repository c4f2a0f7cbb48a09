//! The contract of rights, `contracts/Access.sol`: its calls, and the layout of its storage.

use std::collections::{BTreeMap, BTreeSet};

use alloy_json_abi::Function;
use alloy_primitives::{Address, B256, Selector, U256, keccak256};
use alloy_sol_types::{SolStruct, SolValue, eip712_domain, sol};
use kestrel_protocol::{Genesis, genesis::GenesisAccount};
use kestrel_rules::contracts::from_hex;
use serde::{Deserialize, Serialize};

pub const ADDRESS: Address = Genesis::ACCESS;
/// The most rights that a chain can list in its life.
pub const MAX_RIGHTS: usize = 16_384;

const GRANTS: u64 = 0;
pub(crate) const KEYS: U256 = U256::ONE;
const WALLETS: u64 = 2;
const COUNTERS: u64 = 3;
const LEFT_AT: u64 = 5;

sol! {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    #[serde(rename_all = "camelCase")]
    enum Kind { Officer, Auditor, Bank, Function, Receive, Unregistered }

    #[derive(Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Right { Kind kind; address account; bytes4 selector; uint8 seenArgument; }

    struct Consent { address wallet; address bank; uint64 nonce; uint64 recovery; }

    function grant(Right[] rights, uint64 recovery);
    function revoke(Right[] rights);
    function dismiss(address officer);
    function rejoin(uint64 recovery);
    function register(address wallet, bytes signature);
    function release(address wallet);
    function suspend(address wallet, bool isSuspended);

    event Requested(address indexed officer, address indexed account, Kind kind, bytes4 selector);
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFunction {
    #[error("{0:?} is no function's signature, such as \"transfer(address,uint256)\"")]
    Signature(String),
    #[error("argument {0}, counting from 1, must be an address with no tuple or array before it")]
    Argument(u8),
}

impl Right {
    /// For wallets with no bank to send.
    pub const UNREGISTERED: Self = Self::of(Kind::Unregistered, Address::ZERO);

    pub const fn of(kind: Kind, account: Address) -> Self {
        Self { kind, account, selector: Selector::ZERO, seenArgument: 0 }
    }

    /// `receive()` stands for a payment with no data.
    pub fn function(
        contract: Address,
        signature: &str,
        seen_argument: Option<u8>,
    ) -> Result<Self, BadFunction> {
        let function = Function::parse(signature)
            .ok()
            .filter(|it| !it.name.is_empty() && it.inputs.iter().all(|input| !input.ty.is_empty()));
        let function = function.ok_or_else(|| BadFunction::Signature(signature.into()))?;
        if let Some(place) = seen_argument {
            // Each of those then takes one word, so the place says where the address lies.
            let is_word = |it: &alloy_json_abi::Param| it.ty != "tuple" && !it.ty.ends_with(']');
            let last = function.inputs.get(..place.into()).and_then(<[_]>::split_last);
            last.filter(|(last, before)| last.ty == "address" && before.iter().all(is_word))
                .ok_or(BadFunction::Argument(place))?;
        }
        Ok(match function.signature().as_str() {
            "receive()" => Self::of(Kind::Receive, contract),
            _ => Self {
                selector: function.selector(),
                seenArgument: seen_argument.unwrap_or(0),
                ..Self::of(Kind::Function, contract)
            },
        })
    }

    pub fn key(&self) -> B256 {
        let mut key = B256::ZERO;
        key[0] = self.kind as u8;
        key[1..21].copy_from_slice(self.account.as_slice());
        key[21..25].copy_from_slice(self.selector.as_slice());
        key
    }

    pub(crate) fn of_key(key: B256, seen_argument: u8) -> Option<Self> {
        Some(Self {
            kind: key[0].try_into().ok()?,
            account: Address::from_slice(&key[1..21]),
            selector: Selector::from_slice(&key[21..25]),
            seenArgument: seen_argument,
        })
    }
}

impl Consent {
    /// What the wallet signs.
    pub fn digest(&self, chain_id: u64) -> B256 {
        self.eip712_signing_hash(&eip712_domain! {
            name: "Kestrel Access",
            version: "1",
            chain_id: chain_id,
            verifying_contract: ADDRESS,
        })
    }
}

/// The contract's `Grant`.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub is_held: bool,
    pub has_rejoined: bool,
    pub seen_argument: u8,
    pub recovery: u64,
    pub ended_s: u64,
}

/// The contract's `Wallet`.
#[derive(Clone, Copy)]
pub(crate) struct Wallet {
    pub bank: Address,
    pub nonce: u64,
    pub is_suspended: bool,
}

impl Grant {
    pub fn slot(key: B256) -> U256 {
        in_mapping(U256::from(GRANTS), key)
    }

    pub fn read(word: U256) -> Self {
        let recovery = (word >> 32usize).wrapping_to();
        Self {
            is_held: word.bit(0),
            has_rejoined: word.bit(16),
            seen_argument: word.byte(3),
            recovery,
            ended_s: (word >> 96usize).wrapping_to(),
        }
    }
}

impl Wallet {
    pub fn slot(wallet: Address) -> U256 {
        in_mapping(U256::from(WALLETS), wallet.into_word())
    }

    /// The slot that says when `bank` lost it.
    pub fn slot_of_leaving(wallet: Address, bank: Address) -> U256 {
        in_mapping(in_mapping(U256::from(LEFT_AT), wallet.into_word()), bank.into_word())
    }

    pub fn read(word: U256) -> Self {
        let nonce = (word >> 160usize).wrapping_to();
        Self { bank: Address::from_word(word.into()), nonce, is_suspended: word.bit(224) }
    }
}

fn in_mapping(slot: U256, key: B256) -> U256 {
    keccak256([key, slot.into()].map(|word| word.0).as_flattened()).into()
}

/// The slots of the keys that have been granted, from the first.
pub(crate) fn key_slots() -> impl Iterator<Item = U256> {
    let first: U256 = keccak256(KEYS.abi_encode()).into();
    (0u64..).map(move |index| first + U256::from(index))
}

/// The contract with these rights, whose keys must differ. `quorum` officers make a grant.
pub fn genesis_account(rights: &BTreeSet<Right>, quorum: u64) -> GenesisAccount {
    let officers = rights.iter().filter(|right| right.kind == Kind::Officer).count() as u64;
    let mut storage = BTreeMap::from([
        (KEYS, U256::from(rights.len())),
        (U256::from(COUNTERS), U256::from_limbs([quorum, officers, 0, 0])),
    ]);
    for (right, slot) in rights.iter().zip(key_slots()) {
        let grant = U256::from_le_slice(&[1, 1, 1, right.seenArgument]);
        storage.extend([(slot, right.key().into()), (Grant::slot(right.key()), grant)]);
    }
    GenesisAccount {
        balance: U256::ZERO,
        code: from_hex(include_str!("../../../contracts/compiled/Access.hex")),
        storage: storage.into_iter().map(|(slot, value)| (slot.into(), value.into())).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_is_listed_by_its_canonical_signature_and_an_address_whose_place_is_plain() {
        let listed = |signature, place| Right::function(ADDRESS, signature, place);
        let transfer = listed("transfer(address to, uint value)", Some(1)).unwrap();
        assert_eq!((transfer.selector.0, transfer.seenArgument), ([0xa9, 0x05, 0x9c, 0xbb], 1));
        assert_eq!(listed("receive()", None), Ok(Right::of(Kind::Receive, ADDRESS)));
        assert!(listed("f(string,address)", Some(2)).is_ok());
        for (signature, place) in [
            ("f(address)", 0),
            ("f(address)", 2),
            ("f(uint256)", 1),
            ("f(address[])", 1),
            ("f(uint256[2],address)", 2),
            ("f((uint256,uint256),address)", 2),
        ] {
            assert_eq!(listed(signature, Some(place)), Err(BadFunction::Argument(place)));
        }
        for signature in ["", "transfer", "0xa9059cbb", "(address)", "f(address"] {
            assert!(
                matches!(listed(signature, None), Err(BadFunction::Signature(_))),
                "{signature}"
            );
        }
    }
}
