//! The parameters of the head, and of each later block from which the operator has changed something.
//!
//! A change is tied to a block's number, and not to "the next block to open", which comes earlier when
//! the hold list is cut back. So the block that the operator was told is the one that has it, unless a
//! restore or a forced recovery brings the change forward.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::{Address, B256};
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Params,
    encoding::Extensible,
    terms::{ProverTerms, Terms},
};
use serde::{Deserialize, Serialize};

use super::{CommandError, tables::ROOT};

/// It is absent until the first change.
const ROW: &[u8] = b"amendments";
/// Twice the blocks that can be in flight.
pub(super) const MAX_WAITING: usize = 256;
/// Every follower reads an amendment twice, in the hold list and in a manifest.
pub(super) const WALLETS_PER_BLOCK: usize = 1_024;

/// The rules from one block on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    pub first_block: u64,
    pub params: Arc<Params>,
    /// The wallets that its first block blocks (true) and unblocks, until that commits.
    pub wallets: Arc<BTreeMap<Address, bool>>,
    /// What the two keys in `params` are [derived](kestrel_protocol::SecretKey::derive) with.
    pub ledger_salt: Option<B256>,
    pub prover_salt: Option<B256>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    head: Edition,
    /// In the order of their blocks, which are all past the head.
    pub(super) waiting: Vec<Edition>,
}

impl Schedule {
    pub(super) fn opening(params: &Params) -> Self {
        let (params, (wallets, ledger_salt, prover_salt)) =
            (params.clone().into(), Default::default());
        let head = Edition { first_block: 0, params, wallets, ledger_salt, prover_salt };
        Self { head, waiting: Vec::new() }
    }

    pub(super) fn read(&mut self, tables: &dyn ReadTables) {
        if let Some(row) = tables.get(ROOT, ROW) {
            self.clone_from(&decode::<Extensible<Self>>(&row));
        }
    }

    pub(super) fn store(&self, tables: &mut dyn Tables) {
        if self.newest().first_block > 0 {
            tables.put(ROOT, ROW, encode(&Extensible::from(self)));
        }
    }

    pub fn head(&self) -> &Edition {
        &self.head
    }

    pub fn newest(&self) -> &Edition {
        self.waiting.last().unwrap_or(&self.head)
    }

    /// For the head or a later block.
    pub fn at(&self, block: u64) -> &Edition {
        self.waiting.iter().rfind(|it| it.first_block <= block).unwrap_or(&self.head)
    }

    /// The longest finality time of any block that has yet to commit.
    pub(super) fn longest_floor_ms(&self, head: u64) -> u64 {
        let floors = self.waiting.iter().map(|it| it.params.floor_ms());
        floors.fold(self.at(head + 1).params.floor_ms(), u64::max)
    }

    /// The edition for a change that is made while `next_block` is the next to open. Changes keep
    /// their order, so each was checked against exactly what precedes it.
    pub(super) fn open(
        &mut self,
        next_block: u64,
        most_wallets: usize,
    ) -> Result<&mut Edition, CommandError> {
        let newest = self.newest();
        let is_full = newest.wallets.len() >= most_wallets;
        let first_block = next_block.max(newest.first_block + u64::from(is_full));
        if first_block > newest.first_block {
            if self.waiting.len() >= MAX_WAITING {
                return Err(CommandError::TooManyAmendments);
            }
            self.waiting.push(Edition { first_block, wallets: Arc::default(), ..newest.clone() });
        }
        Ok(self.waiting.last_mut().expect("the next block is past the head"))
    }

    /// One block takes the place of all that were abandoned, so a change that waited for its number
    /// would lapse for as long as they had lasted.
    pub(super) fn bring_forward(&mut self, next_block: u64, most_wallets: usize) {
        for mut edition in std::mem::take(&mut self.waiting) {
            let fits = |it: &mut Edition| it.wallets.len() + edition.wallets.len() <= most_wallets;
            if let Some(mut earlier) = self.waiting.pop_if(fits) {
                Arc::make_mut(&mut earlier.wallets).extend(&*edition.wallets);
                edition.wallets = earlier.wallets;
            }
            edition.first_block = next_block + self.waiting.len() as u64;
            self.waiting.push(edition);
        }
    }

    pub(super) fn move_head(&mut self, number: u64) {
        if self.waiting.first().is_some_and(|it| it.first_block == number) {
            self.head = Edition { wallets: Arc::default(), ..self.waiting.remove(0) };
        }
    }

    pub(super) fn terms(&self, next_block: u64) -> Terms {
        let params = &self.newest().params;
        let later = self.waiting.iter().filter(|it| it.first_block > next_block);
        let prices = later.map(|it| it.params.min_gas_price);
        Terms {
            log: params.log_terms(),
            min_gas_price: prices.fold(self.at(next_block).params.min_gas_price, u64::max),
            ledger_key: params.ledger_key.into(),
            fee_account: Some(params.operator),
        }
    }

    /// `reveal` makes the salt that provers are given from the one that is stored.
    pub fn prover_terms(&self, reveal: impl Fn(B256) -> B256) -> Vec<ProverTerms> {
        let terms = |it: &Edition| ProverTerms {
            first_block: it.first_block,
            proof_ms: it.params.proof_ms,
            salt: it.prover_salt.map(&reveal),
        };
        [&self.head].into_iter().chain(&self.waiting).map(terms).collect()
    }
}
