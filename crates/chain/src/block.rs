//! A sealed block, with everything that executing it found.

use std::sync::Arc;

use alloy_consensus::{EMPTY_ROOT_HASH, Header};
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::{Address, B256, Bloom, Bytes, Log, U256};
use kestrel_protocol::{
    BlockHash, BlockHeader, GatewayProof, Manifest, Params, Position, Proposal, Reason, TxLegs,
    gateway,
};
use kestrel_state::State;

use crate::cross_block::CrossBlockState;
use crate::{AccountView, StateView, Tx};

/// How far back `BLOCKHASH` reaches.
const ANCESTORS: usize = 256;

/// A block and the state after it. It never changes, and does not keep its parent alive.
#[derive(Clone, Debug)]
pub struct Block {
    pub header: BlockHeader,
    pub manifest: Manifest,
    /// The first log position that it covers: its parent's end.
    pub start: Position,
    /// The included transactions, in order of execution.
    pub txs: Vec<Arc<Tx>>,
    /// One for each of `txs`.
    pub receipts: Vec<Receipt>,
    pub legs: Vec<TxLegs>,
    pub refusals: Vec<Refusal>,
    pub state: State,
    pub(crate) cross_block: CrossBlockState,
    /// The hashes of up to 256 blocks before this one, oldest first.
    pub(crate) ancestors: Vec<BlockHash>,
}

/// The outcome of an included transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub success: bool,
    pub gas_used: u64,
    pub cumulative_gas_used: u64,
    pub logs: Vec<Log>,
}

impl Receipt {
    pub fn bloom(&self) -> Bloom {
        alloy_primitives::logs_bloom(&self.logs)
    }
}

/// An accepted transaction that is in no block, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub tx: Arc<Tx>,
    pub reason: Reason,
    /// The nonce that the sender's next transaction needed at that moment.
    pub next_nonce: u64,
    /// The step that refused it: later than `tx.position` if it was queued.
    pub position: Position,
}

impl Block {
    pub(crate) fn without_body(
        header: BlockHeader,
        manifest: Manifest,
        start: Position,
        state: State,
        cross_block: CrossBlockState,
        ancestors: Vec<BlockHash>,
    ) -> Self {
        let (txs, receipts, legs, refusals) = Default::default();
        Self {
            header,
            manifest,
            start,
            txs,
            receipts,
            legs,
            refusals,
            state,
            cross_block,
            ancestors,
        }
    }

    pub fn hash(&self) -> BlockHash {
        self.header.hash()
    }

    pub fn proposal(&self) -> Proposal {
        Proposal { header: self.header.clone(), manifest: self.manifest.clone() }
    }

    /// Ties the gateway's running hash to the header's state root.
    pub fn gateway_proof(&self) -> GatewayProof {
        GatewayProof {
            account_proof: self.state.account_proof(&gateway::ADDRESS),
            storage_proof: self
                .state
                .storage_of(&gateway::ADDRESS)
                .proof(&gateway::RUNNING_HASH_SLOT),
        }
    }

    /// The transactions passed on to the child with no outcome yet, in log order.
    pub fn queued(&self) -> impl Iterator<Item = &Arc<Tx>> {
        self.cross_block.queued()
    }

    pub(crate) fn child_ancestors(&self) -> Vec<BlockHash> {
        let kept = &self.ancestors[self.ancestors.len().saturating_sub(ANCESTORS - 1)..];
        [kept, &[self.hash()]].concat()
    }

    /// What `BLOCKHASH` gives in this block's child.
    pub(crate) fn hash_at(&self, number: u64) -> B256 {
        if number == self.header.number { self.hash() } else { self.block_hash(number) }
    }
}

/// A call on a block runs after its last transaction, with its number and time.
impl StateView for Block {
    fn account(&self, address: Address) -> AccountView {
        self.state.account(&address).map_or_else(AccountView::default, |account| AccountView {
            nonce: account.nonce,
            balance: account.balance,
            code_hash: account.code_hash,
        })
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        self.state.storage(&address, &slot)
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.state.code(&hash).expect("a state has the code of each of its accounts")
    }

    fn number(&self) -> u64 {
        self.header.number
    }

    fn timestamp(&self) -> u64 {
        self.header.timestamp
    }

    fn block_hash(&self, number: u64) -> B256 {
        let back = self.header.number.checked_sub(number).and_then(|back| back.checked_sub(1));
        let hash = back.and_then(|back| self.ancestors.iter().nth_back(back as usize));
        hash.copied().unwrap_or_default()
    }
}

/// An Osaka header with no transactions, withdrawals, blobs or requests.
pub(crate) fn blank_header(params: &Params, state_root: B256, manifest: &Manifest) -> Header {
    Header {
        beneficiary: params.operator,
        gas_limit: params.limits.block_gas,
        state_root,
        extra_data: manifest.hash().into(),
        base_fee_per_gas: Some(0),
        withdrawals_root: Some(EMPTY_ROOT_HASH),
        blob_gas_used: Some(0),
        excess_blob_gas: Some(0),
        parent_beacon_block_root: Some(B256::ZERO),
        requests_hash: Some(EMPTY_REQUESTS_HASH),
        ..Header::default()
    }
}
