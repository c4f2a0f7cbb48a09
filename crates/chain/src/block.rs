//! A sealed block, with everything that executing it found.

use std::sync::Arc;

use alloy_consensus::{EMPTY_ROOT_HASH, Header};
use alloy_eips::eip4895::Withdrawal;
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_executor::account_in;
use kestrel_protocol::{
    BlockHash, BlockHeader, GatewayProof, HoldPoint, Manifest, Params, Position, Proposal, TxLegs,
    gateway,
};
use kestrel_rules::{
    AccountView, BlockEnv, Boundary, CrossBlockState, Execution, Parent, PriceFloor, Receipt,
    Refusal, StateView, Tx,
};
use kestrel_state::{Side, State};

use crate::executors::{AnyExecutor, ExecutorKind};
use crate::v1;

/// A block and the state after it. It never changes, and keeps no other block alive.
#[derive(Clone, Debug)]
pub struct Block {
    pub header: BlockHeader,
    pub manifest: Manifest,
    /// The rules under which it ran, and under which its child does unless they are amended.
    pub params: Arc<Params>,
    /// The first log position that it covers: its parent's end.
    pub start: Position,
    /// The included transactions, in order of execution.
    pub txs: Vec<Arc<Tx>>,
    /// One for each of `txs`.
    pub receipts: Vec<Receipt>,
    pub legs: Vec<TxLegs>,
    pub refusals: Vec<Refusal>,
    /// The EIP-4895 withdrawal that pays the operator what the base fee has burnt.
    pub withdrawal: Option<Withdrawal>,
    pub state: State,
    pub(crate) env: BlockEnv,
    pub(crate) cross_block: CrossBlockState,
    pub(crate) needs_upgrade: bool,
}

impl Block {
    pub(crate) fn without_body(
        Proposal { header, manifest }: Proposal,
        env: BlockEnv,
        start: Position,
        state: State,
        cross_block: CrossBlockState,
    ) -> Self {
        let (txs, receipts, legs, refusals, withdrawal) = Default::default();
        let (params, needs_upgrade) = (env.params.clone(), matches!(manifest, Manifest::V1(_)));
        Self {
            header,
            manifest,
            params,
            start,
            txs,
            receipts,
            legs,
            refusals,
            withdrawal,
            state,
            env,
            cross_block,
            needs_upgrade,
        }
    }

    /// The same without its body, as the parent of blocks that are not the chain's next.
    pub fn aside(&self, side: Side) -> Arc<Self> {
        let (env, state, cross_block) =
            (self.env.clone(), self.state.aside(side), self.cross_block.clone());
        let block = Self::without_body(self.proposal(), env, self.start, state, cross_block);
        Arc::new(Self { needs_upgrade: self.needs_upgrade, ..block })
    }

    pub fn hash(&self) -> BlockHash {
        self.header.hash()
    }

    /// The first log position that it does not cover.
    pub fn end(&self) -> Position {
        self.manifest.end()
    }

    /// The hold list after it.
    pub fn holds(&self) -> HoldPoint {
        self.manifest.holds()
    }

    /// Whether it is of version 1, and has not been through [`Upgrade`](crate::Upgrade).
    pub fn needs_upgrade(&self) -> bool {
        self.needs_upgrade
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

    /// A running total, which shows how long the blocks between two take to replay.
    pub fn heavy_work(&self) -> crate::meter::Work {
        self.cross_block.heavy_work()
    }

    /// Whether this transaction has been refused, and its nonce is still unspent.
    pub fn is_tombstoned(&self, tx: &Tx) -> bool {
        self.cross_block.is_tombstoned(tx.sender, tx.nonce, tx.hash)
    }

    pub fn price_floor(&self, sender: Address) -> Option<PriceFloor> {
        self.cross_block.price_floor(sender)
    }

    pub fn tombstone_count(&self) -> usize {
        self.cross_block.tombstone_count()
    }

    pub(crate) fn as_parent(&self) -> Parent<'_> {
        Parent {
            hash: Arc::new(self.hash().into()),
            env: &self.env,
            end: Boundary::after(&self.manifest, self.env.timestamp),
            cross_block: &self.cross_block,
        }
    }

    pub(crate) fn begin_child(&self, kind: ExecutorKind) -> Execution<AnyExecutor> {
        let (version, state) = match &self.manifest {
            Manifest::V1(_) => v1::next_version_and_state(self),
            Manifest::V2(manifest) => (manifest.version, self.state.clone()),
        };
        let executor = |env| AnyExecutor::new(kind, Arc::new(state.into()), env);
        Execution::new(version, self.as_parent(), executor)
    }
}

/// A call on a block runs after its last transaction, with its number and time.
impl StateView for Block {
    fn account(&self, address: Address) -> AccountView {
        account_in(&self.state, address)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        self.state.storage(&address, &slot)
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.state.code(&hash).expect("a state has the code of each of its accounts")
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }
}

/// An Osaka header with no parent, transactions, withdrawals, blobs or requests.
pub(crate) fn blank_header(env: &BlockEnv, state_root: B256, manifest: &Manifest) -> Header {
    Header {
        number: env.number(),
        timestamp: env.timestamp,
        beneficiary: env.params.operator,
        gas_limit: env.gas_limit(),
        state_root,
        extra_data: manifest.hash().into(),
        base_fee_per_gas: Some(env.base_fee()),
        ..empty_header()
    }
}

/// The fields that every such header shares.
pub(crate) fn empty_header() -> Header {
    Header {
        withdrawals_root: Some(EMPTY_ROOT_HASH),
        blob_gas_used: Some(0),
        excess_blob_gas: Some(0),
        parent_beacon_block_root: Some(B256::ZERO),
        requests_hash: Some(EMPTY_REQUESTS_HASH),
        ..Header::default()
    }
}
