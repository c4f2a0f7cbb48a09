//! A contract that a description puts in genesis.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, U256};
use anyhow::{Context, ensure};
use kestrel_protocol::genesis::GenesisAccount;
use serde::{Deserialize, Serialize};

/// Ethereum's precompiles lie at or below this address, and code there would never run.
const LAST_PRECOMPILE: u16 = 0x100;

/// One entry of `[chain.contracts]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContractSpec {
    /// Its runtime bytecode. No constructor runs.
    code: Bytes,
    #[serde(default)]
    storage: BTreeMap<String, String>,
}

impl ContractSpec {
    /// The account at `address`, with no balance.
    pub fn account(&self, address: Address) -> anyhow::Result<GenesisAccount> {
        ensure!(
            address > Address::left_padding_from(&LAST_PRECOMPILE.to_be_bytes()),
            "this address is kept for precompiles"
        );
        ensure!(
            self.code.first().is_some_and(|first| *first != 0xef),
            "code: must be runtime bytecode, which is not empty and does not start with 0xef"
        );
        let mut storage = BTreeMap::new();
        for (slot, value) in &self.storage {
            let is_new = storage.insert(word(slot)?, word(value)?).is_none();
            ensure!(is_new, "storage: slot {slot} is listed twice, in different spellings");
        }
        Ok(GenesisAccount { balance: U256::ZERO, code: self.code.clone(), storage })
    }
}

fn word(text: &str) -> anyhow::Result<B256> {
    let digits = text.strip_prefix("0x").filter(|digits| !digits.is_empty());
    let number = digits.and_then(|digits| U256::from_str_radix(digits, 16).ok());
    number.map(B256::from).with_context(|| {
        format!("storage: {text:?} is not a hex number of at most 32 bytes, such as \"0x2a\"")
    })
}
