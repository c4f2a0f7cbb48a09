//! What the ledger opens with.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::{B256, U256, keccak256};
use kestrel_protocol::{
    Amount, BlockHash, Fork, Genesis, Params, PublicKey,
    deadline::UnworkableLimit,
    money::{Currency, Decimals},
};

use super::{Party, Registry, registry::MAX_BANKS};

/// All that the ledger ever stores of a token.
pub fn token_hash(token: &str) -> B256 {
    keccak256(token)
}

/// Why a ledger cannot open with this genesis and these tokens.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisConfigError {
    #[error("genesis `banks` has more than {MAX_BANKS} entries")]
    TooManyBanks,
    #[error("genesis `banks` has a bank named `{0}`, which is reserved")]
    ReservedName(String),
    #[error("the cash in genesis adds up to more than 128 bits")]
    TooMuchCash,
    #[error("there is a token for `{0}`, which is not a bank, `operator`, `approver` or `builder`")]
    UnknownParty(String),
    #[error("`{0}` has the same token as another party")]
    SharedToken(String),
    #[error("genesis `settleWithinMs` needs protocol version 6")]
    DeadlinesTooEarly,
    #[error("genesis `settleWithinMs`: {0}")]
    UnworkableLimit(#[from] UnworkableLimit),
}

/// The ledger's opening state. Every replica must be given the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisConfig {
    pub(super) params: Params,
    pub(super) genesis_hash: BlockHash,
    pub(super) confirmers: BTreeMap<String, PublicKey>,
    pub(super) backing: Amount,
    pub(super) registry: Arc<Registry>,
    /// For each bank of the registry.
    pub(super) opening_cash: Vec<Amount>,
    pub(super) tokens: BTreeMap<B256, Party>,
    /// The protocol version of block 0.
    pub(super) version: u32,
    pub(super) single_officer: bool,
    pub(super) own_secrets: bool,
    pub(super) currency: Option<Currency>,
    pub(super) decimals: Option<Decimals>,
    pub(super) settle_within_ms: Option<u64>,
}

impl GenesisConfig {
    /// `token_hashes` maps a bank's name, `operator`, `approver` or `builder` to its [`token_hash`].
    pub fn new(
        genesis: &Genesis,
        token_hashes: &BTreeMap<String, B256>,
    ) -> Result<Self, GenesisConfigError> {
        if genesis.banks.len() > MAX_BANKS {
            return Err(GenesisConfigError::TooManyBanks);
        }
        if let Some(within_ms) = genesis.settle_within_ms {
            if !Fork::Deadlines.is_active_in(genesis.version) {
                return Err(GenesisConfigError::DeadlinesTooEarly);
            }
            UnworkableLimit::check(within_ms, genesis.params.timing())?;
        }
        let mut registry = Registry::default();
        for name in genesis.banks.keys() {
            if registry.party(name).is_some() {
                return Err(GenesisConfigError::ReservedName(name.clone()));
            }
            registry.push(name);
        }
        // Only a pay-in adds cash, and it has a limit. So once the total fits no balance can overflow.
        let total =
            genesis.banks.values().copied().fold(genesis.circulation(), U256::saturating_add);
        Amount::try_from(total).map_err(|_| GenesisConfigError::TooMuchCash)?;

        let mut genesis_config = Self {
            params: genesis.params.clone(),
            genesis_hash: genesis.hash,
            confirmers: genesis.confirmers.clone(),
            backing: genesis.circulation().to(),
            registry: registry.into(),
            opening_cash: genesis.banks.values().map(|cash| cash.to()).collect(),
            tokens: BTreeMap::new(),
            version: genesis.version,
            single_officer: genesis.single_officer,
            own_secrets: genesis.own_secrets,
            currency: genesis.currency,
            decimals: genesis.decimals,
            settle_within_ms: genesis.settle_within_ms,
        };
        let mut seen = BTreeSet::new();
        for (name, hash) in token_hashes {
            let party = genesis_config.registry.party(name);
            let party = party.ok_or(GenesisConfigError::UnknownParty(name.clone()))?;
            if !seen.insert(hash) {
                return Err(GenesisConfigError::SharedToken(name.clone()));
            }
            genesis_config.tokens.insert(*hash, party);
        }
        Ok(genesis_config)
    }

    pub fn genesis_hash(&self) -> BlockHash {
        self.genesis_hash
    }

    pub fn params(&self) -> &Params {
        &self.params
    }
}
