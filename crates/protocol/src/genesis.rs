//! What every node of one chain agrees on before it starts.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, BlockHash, PublicKey,
    money::{Currency, Decimals},
    terms::{LogTerms, Timing},
};

/// One coin, in base units.
pub const COIN: Amount = 1_000_000_000_000_000_000;

/// The gateway's balance plus every other balance on Kestrel, for ever. What is outside the gateway
/// is in circulation, and equals Harrowgate's backing account.
pub const TOTAL_SUPPLY: Amount = 1 << 126;

/// The base fee in wei, from protocol version 2 on. It is where EIP-1559's formula stays while no
/// block passes the gas target.
pub const BASE_FEE: u64 = 7;

/// The contents of `genesis.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Genesis {
    /// The protocol version of block 0.
    pub version: u32,
    /// The hash of block 0, which commits to [`Params`] and the opening state. It names this chain
    /// in every data folder.
    pub hash: BlockHash,
    pub params: Params,
    /// The confirming participants at block 0.
    pub confirmers: BTreeMap<String, PublicKey>,
    /// Each bank's opening cash on Harrowgate.
    pub banks: BTreeMap<String, U256>,
    /// Opening accounts on Kestrel, besides the gateway and `wallets`.
    pub accounts: BTreeMap<Address, GenesisAccount>,
    pub wallets: Option<BulkWallets>,
    /// Whether the operator may move cash in and out with no approver. It saves a devnet's users a
    /// step, and is off elsewhere because one token could make money: `journal/a-second-officer.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub single_officer: bool,
    /// Whether each bank, the approver and each participant made its own secret, so that whoever
    /// made this file never had any of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub own_secrets: bool,
    /// What statements call a coin. Without one here, the operator can name it later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<Currency>,
    /// Harrowgate refuses finer amounts, so that every statement fits ISO 20022. It is off by default
    /// because programs for earlier releases pay any number of wei. Set it on a chain whose banks book
    /// camt statements: `journal/amounts-that-iso-cannot-write.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimals: Option<Decimals>,
    /// The first [limit](crate::deadline) on the time from acceptance to commit. With one, a payment
    /// is final in time or never. It is off by default, because one late block then expires a proof's
    /// time of everybody's payments. Set it if payers cannot wait: `journal/deadlines.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settle_within_ms: Option<u64>,
}

impl Genesis {
    /// Where a private chain has its contract of rights.
    pub const ACCESS: Address =
        alloy_primitives::address!("0xacce550000000000000000000000000000007447");

    /// Whether each caller sees only its own business. Block 0's hash covers the answer.
    pub fn is_private(&self) -> bool {
        self.accounts.get(&Self::ACCESS).is_some_and(|account| !account.code.is_empty())
    }

    /// The cash in circulation at block 0, which is the backing account's opening balance.
    pub fn circulation(&self) -> U256 {
        let listed = self.accounts.values().map(|account| account.balance);
        let bulk = self.wallets.iter().map(|w| w.balance.saturating_mul(U256::from(w.count)));
        listed.chain(bulk).fold(U256::ZERO, U256::saturating_add)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GenesisAccount {
    pub balance: U256,
    pub code: Bytes,
    pub storage: BTreeMap<B256, B256>,
}

/// Many equally funded wallets. Their addresses lie in [`BulkWallets::FILE`] beside the genesis
/// file, 20 bytes each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct BulkWallets {
    pub count: u64,
    pub balance: U256,
    /// Each wallet's balance in the ERC-20 at [`BulkWallets::TOKEN`].
    pub token_balance: U256,
}

impl BulkWallets {
    pub const FILE: &str = "wallets.bin";
    pub const TOKEN: Address =
        alloy_primitives::address!("0x0000000000000000000000000000000000007020");

    /// The well-known private key of development wallet `index`.
    pub fn dev_key(index: u64) -> B256 {
        keccak256(Self::dev_key_seed(index))
    }

    /// What that key is the hash of.
    pub fn dev_key_seed(index: u64) -> [u8; 26] {
        let mut seed = *b"kestrel-dev-wallet\0\0\0\0\0\0\0\0";
        *seed.last_chunk_mut().expect("it ends with the index") = index.to_be_bytes();
        seed
    }
}

/// The chain's rules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Params {
    pub chain_id: u64,
    /// Block 0's time, in Unix milliseconds.
    pub created_ms: u64,
    /// Receives every fee.
    pub operator: Address,
    /// Signs Harrowgate's updates, and under protocol version 1 its denials.
    pub ledger_key: PublicKey,
    /// Signs the stand-in's proofs.
    pub prover_key: PublicKey,
    pub block_interval_ms: u64,
    /// The stand-in's latency is drawn from this range, ends included, by the block's hash.
    pub proof_ms: (u64, u64),
    /// The least that a transaction pays for a unit of gas.
    pub min_gas_price: u64,
    /// The longest that a bank's edit waits, until the operator sets another time at Harrowgate.
    pub hold_ms: u64,
    /// How long an early nonce is queued.
    pub carry_ms: u64,
    pub leg_policy: LegPolicy,
    pub limits: Limits,
}

impl Params {
    /// The usual rules for a chain with these keys.
    pub fn new(operator: Address, ledger_key: PublicKey, prover_key: PublicKey) -> Self {
        Self {
            chain_id: 7447,
            created_ms: 0,
            operator,
            ledger_key,
            prover_key,
            block_interval_ms: 2_000,
            proof_ms: (15_000, 15_000),
            min_gas_price: 1_000_000_000,
            hold_ms: 60_000,
            carry_ms: 30_000,
            leg_policy: LegPolicy::Hold,
            limits: Limits::default(),
        }
    }

    pub fn timing(&self) -> Timing {
        Timing { block_interval_ms: self.block_interval_ms, proof_ms: self.proof_ms }
    }

    /// See [`Timing::floor_ms`].
    pub fn floor_ms(&self) -> u64 {
        self.timing().floor_ms()
    }

    /// How long a transaction may stay in the queue. A deferred one always lives to see a cut.
    pub fn longest_wait_ms(&self) -> u64 {
        self.carry_ms.max(2 * self.block_interval_ms)
    }

    pub fn log_terms(&self) -> LogTerms {
        let Limits { backlog_records, backlog_bytes, .. } = self.limits;
        LogTerms { timing: self.timing(), backlog_records, backlog_bytes }
    }
}

/// Every new chain holds its legs. Up to release 0.5.0 a devnet could choose otherwise, and the
/// parameters' hash covers its choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LegPolicy {
    /// An edit that would break a hold waits for it.
    #[default]
    Hold,
    /// Edits never wait. They break holds silently, and the builder rebuilds when its block is rejected.
    Rebuild,
    /// As `Rebuild`, but legs beyond the eighth in flight are denied.
    Budget,
}

/// Caps on what one transaction, block, sender or bank may ask of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Limits {
    pub tx_bytes: u32,
    pub tx_gas: u64,
    pub tx_legs: u32,
    pub block_bytes: u64,
    pub block_gas: u64,
    pub block_legs: u32,
    /// Accepted transactions with no final outcome, for one sender. A large one counts as several.
    pub sender_open: u32,
    /// Open allocations and deposits, for one bank. Every ledger replica has them in memory.
    pub bank_open: u32,
    /// Records past the committed head at which the log answers `busy`.
    pub backlog_records: u64,
    /// The same, in bytes of transactions.
    pub backlog_bytes: u64,
}

/// They carry 400,000 transactions a second of the reference mix, with a quarter to spare in a block,
/// and for 40 s past the head.
impl Default for Limits {
    fn default() -> Self {
        Self {
            tx_bytes: 128 << 10,
            tx_gas: 1 << 24,
            tx_legs: 64,
            block_bytes: 192 << 20,
            block_gas: 32_000_000_000,
            block_legs: 98_304,
            sender_open: 65_536,
            bank_open: 1_000_000,
            backlog_records: 16_000_000,
            backlog_bytes: 3 << 30,
        }
    }
}
