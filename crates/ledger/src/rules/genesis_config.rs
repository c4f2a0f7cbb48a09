//! Who the parties are, and what the ledger opens with.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, U256, keccak256};
use kestrel_protocol::{Amount, BlockHash, Genesis, Params, PublicKey, judge::Bank};
use serde::{Deserialize, Serialize};

const OPERATOR: &str = "operator";
const BUILDER: &str = "builder";
const MAX_BANKS: usize = 10_000;

/// A bank's rank among the genesis banks, by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BankId(pub(super) u16);

impl BankId {
    pub(super) fn index(self) -> usize {
        self.0.into()
    }
}

/// Whoever a token stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Operator,
    Builder,
    Bank(BankId),
}

impl Party {
    /// A dense number for each party.
    pub(super) fn index(self) -> usize {
        match self {
            Self::Operator => 0,
            Self::Builder => 1,
            Self::Bank(bank) => 2 + bank.index(),
        }
    }

    /// A table key that belongs to this party alone.
    pub(super) fn key(self, rest: &[u8]) -> Vec<u8> {
        [&(self.index() as u16).to_be_bytes(), rest].concat()
    }
}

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
    #[error("there is a token for `{0}`, which is not a bank, `operator` or `builder`")]
    UnknownParty(String),
    #[error("`{0}` has the same token as another party")]
    SharedToken(String),
}

/// The ledger's opening state. Every replica must be given the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisConfig {
    pub(super) params: Params,
    pub(super) genesis_hash: BlockHash,
    pub(super) confirmers: BTreeMap<String, PublicKey>,
    pub(super) backing: Amount,
    /// Names and opening cash, in order of name.
    pub(super) banks: Vec<(String, Amount)>,
    pub(super) tokens: BTreeMap<B256, Party>,
    /// The protocol version of block 0.
    pub(super) version: u32,
    /// Each bank as the test of legs sees it: when it is not frozen, and when it is.
    judged_banks: Vec<[Bank; 2]>,
}

impl GenesisConfig {
    /// `token_hashes` maps a bank's name, `operator` or `builder` to its [`token_hash`].
    pub fn new(
        genesis: &Genesis,
        token_hashes: &BTreeMap<String, B256>,
    ) -> Result<Self, GenesisConfigError> {
        if genesis.banks.len() > MAX_BANKS {
            return Err(GenesisConfigError::TooManyBanks);
        }
        if let Some(name) = [OPERATOR, BUILDER].iter().find(|n| genesis.banks.contains_key(**n)) {
            return Err(GenesisConfigError::ReservedName(name.to_string()));
        }
        // Cash is conserved, so once the total fits no balance can overflow.
        let total =
            genesis.banks.values().copied().fold(genesis.circulation(), U256::saturating_add);
        Amount::try_from(total).map_err(|_| GenesisConfigError::TooMuchCash)?;

        let mut genesis_config = Self {
            params: genesis.params.clone(),
            genesis_hash: genesis.hash,
            confirmers: genesis.confirmers.clone(),
            backing: genesis.circulation().to(),
            banks: genesis.banks.iter().map(|(name, cash)| (name.clone(), cash.to())).collect(),
            tokens: BTreeMap::new(),
            version: genesis.version,
            judged_banks: (genesis.banks.keys())
                .map(|name| [false, true].map(|is_frozen| Bank { name: name.clone(), is_frozen }))
                .collect(),
        };
        let mut seen = BTreeSet::new();
        for (name, hash) in token_hashes {
            let party =
                genesis_config.party(name).ok_or(GenesisConfigError::UnknownParty(name.clone()))?;
            if !seen.insert(hash) {
                return Err(GenesisConfigError::SharedToken(name.clone()));
            }
            genesis_config.tokens.insert(*hash, party);
        }
        Ok(genesis_config)
    }

    pub fn params(&self) -> &Params {
        &self.params
    }

    pub fn bank(&self, name: &str) -> Option<BankId> {
        let rank = self.banks.binary_search_by(|(bank, _)| bank.as_str().cmp(name)).ok()?;
        Some(BankId(rank as u16))
    }

    pub(super) fn judged_bank(&self, index: u16, is_frozen: bool) -> &Bank {
        &self.judged_banks[usize::from(index)][usize::from(is_frozen)]
    }

    pub fn banks(&self) -> impl Iterator<Item = BankId> + use<> {
        (0..self.banks.len() as u16).map(BankId)
    }

    pub fn party(&self, name: &str) -> Option<Party> {
        match name {
            OPERATOR => Some(Party::Operator),
            BUILDER => Some(Party::Builder),
            _ => self.bank(name).map(Party::Bank),
        }
    }

    /// The operator, the builder, and then the banks.
    pub fn parties(&self) -> impl Iterator<Item = Party> + use<> {
        [Party::Operator, Party::Builder].into_iter().chain(self.banks().map(Party::Bank))
    }

    pub fn name(&self, party: Party) -> &str {
        match party {
            Party::Operator => OPERATOR,
            Party::Builder => BUILDER,
            Party::Bank(bank) => &self.banks[bank.index()].0,
        }
    }
}
