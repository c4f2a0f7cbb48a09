//! The first rights of a private chain.

use std::collections::BTreeSet;

use alloy_primitives::Address;
use anyhow::{Context, ensure};
use kestrel_access::contract::{self, Kind, MAX_RIGHTS, Right};
use kestrel_client::{address, wallet};
use kestrel_protocol::{
    apps,
    genesis::{BulkWallets, GenesisAccount},
    payout,
};
use serde::{Deserialize, Deserializer, Serialize, de};

/// What wallets may call of the contracts that come with development wallets, and the argument that
/// each must see. The benchmark's contracts show their own counters, and nothing of another wallet.
/// `payAll` is left out, since it would run any contract that a wallet names.
const DEV_FUNCTIONS: [(&[Address], &str, Option<u8>); 11] = [
    (&[BulkWallets::TOKEN], "transfer(address,uint256)", None),
    (&[BulkWallets::TOKEN], "approve(address,uint256)", None),
    (&[BulkWallets::TOKEN], "balanceOf(address)", Some(1)),
    (&[BulkWallets::TOKEN], "allowance(address,address)", Some(1)),
    (&[BulkWallets::TOKEN], "name()", None),
    (&[BulkWallets::TOKEN], "symbol()", None),
    (&[BulkWallets::TOKEN], "decimals()", None),
    (&[payout::ADDRESS], "pay(uint8,bytes32,bytes32[],string,uint256)", None),
    (&apps::POOLS, "swap()", None),
    (&[apps::NFT], "mint(bytes32)", None),
    (&[apps::PASSKEY], "authorize(bytes32,bytes32[5])", None),
];

/// The `[chain.access]` of a description.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessSpec {
    #[serde(deserialize_with = "typed_addresses")]
    pub officers: Vec<Address>,
    #[serde(deserialize_with = "typed_addresses")]
    auditors: Vec<Address>,
    #[serde(deserialize_with = "typed_addresses")]
    banks: Vec<Address>,
    functions: Vec<FunctionSpec>,
    registered_only: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FunctionSpec {
    contract: Address,
    signature: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seen_argument: Option<u8>,
}

impl AccessSpec {
    /// The first development account is the officer and the auditor, and the last two are banks.
    pub fn for_devnet() -> Self {
        let address = |index: usize| {
            wallet::address_of(wallet::DEV_KEYS[index]).expect("these are private keys")
        };
        Self {
            officers: vec![address(0)],
            auditors: vec![address(0)],
            banks: vec![address(8), address(9)],
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn holders(&self) -> impl Iterator<Item = &Address> {
        self.officers.iter().chain(&self.auditors).chain(&self.banks)
    }

    /// The contract of rights.
    pub fn account(
        &self,
        single_officer: bool,
        has_dev_wallets: bool,
    ) -> anyhow::Result<GenesisAccount> {
        let quorum = if single_officer { 1 } else { 2 };
        ensure!(
            BTreeSet::from_iter(&self.officers).len() >= quorum,
            "officers: list the addresses of two officers or more, since each grant needs two; \
             `kestrel access make-key FILE` prints one"
        );
        ensure!(!self.holders().any(|it| it.is_zero()), "the zero address can hold no right");
        let roles = [
            (Kind::Officer, &self.officers),
            (Kind::Auditor, &self.auditors),
            (Kind::Bank, &self.banks),
        ];
        let roles = roles.iter().flat_map(|(kind, all)| all.iter().map(|it| Right::of(*kind, *it)));
        let mut rights = BTreeSet::from_iter(roles);
        rights.extend((!self.registered_only).then_some(Right::UNREGISTERED));
        for (contracts, signature, place) in DEV_FUNCTIONS.iter().filter(|_| has_dev_wallets) {
            for contract in *contracts {
                rights.insert(Right::function(*contract, signature, *place)?);
            }
        }
        for FunctionSpec { contract, signature, seen_argument } in &self.functions {
            let right =
                Right::function(*contract, signature, *seen_argument).context("functions")?;
            let is_new = rights.iter().all(|other| other.key() != right.key());
            ensure!(is_new, "functions: {signature} of {contract} is listed twice");
            rights.insert(right);
        }
        ensure!(rights.len() <= MAX_RIGHTS, "a chain can list {MAX_RIGHTS} rights");
        Ok(contract::genesis_account(&rights, quorum as u64))
    }
}

fn typed_addresses<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Address>, D::Error> {
    let parse = |text: &String| address::parse(text).map_err(de::Error::custom);
    Vec::<String>::deserialize(input)?.iter().map(parse).collect()
}
