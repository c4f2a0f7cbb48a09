//! Wallets, a small genesis and a log in memory, for tests and simulations.

mod collisions;
mod heavy;
mod programs;
mod tokens;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_consensus::crypto::secp256k1::sign_message;
use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, keccak256};
use alloy_sol_types::{SolCall, sol};
use kestrel_protocol::genesis::{BulkWallets, COIN};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::payout::{self, RefFrom};
use kestrel_protocol::{Amount, Answer, Genesis, Params, Position, Question, SecretKey, gateway};

pub use collisions::Collisions;
pub use heavy::Then;
pub use programs::{CONTRACTS, contract};
pub use tokens::Token;
pub use traffic::{Pattern, Traffic};

use crate::{
    Answers, Block, ExecutorKind, PendingBlock, Step, Stop, Tx, genesis_block, next_cut_ms,
};
pub use crate::{receipts_root, transactions_root};

/// Each wallet's opening balance, in coin and in the development token.
pub const BALANCE: Amount = 1000 * COIN;
/// The time of block 0.
pub const CREATED_MS: u64 = 1_800_000_000_000;
/// Tests have Harrowgate hold every leg but those on this allocation.
pub const REVOKED: B256 = B256::repeat_byte(0xdd);
pub const LIVE: B256 = B256::repeat_byte(0xaa);
pub const OPERATOR: Address = Address::repeat_byte(0xfe);

sol! {
    function transfer(address to, uint256 value) returns (bool);
}

pub fn ledger_key() -> SecretKey {
    keccak256("ledger").into()
}

pub fn prover_key() -> SecretKey {
    keccak256("prover").into()
}

/// The usual rules, with [`ledger_key`], [`prover_key`] and [`OPERATOR`].
pub fn params() -> Params {
    Params {
        created_ms: CREATED_MS,
        ..Params::new(OPERATOR, ledger_key().public(), prover_key().public())
    }
}

/// A chain that funds `wallets`, with no banks or confirmers, and its block 0.
pub fn genesis(params: Params, wallets: &[Address]) -> (Genesis, Arc<Block>) {
    genesis_of_version(kestrel_protocol::VERSION, params, wallets)
}

pub fn genesis_of_version(
    version: u32,
    params: Params,
    wallets: &[Address],
) -> (Genesis, Arc<Block>) {
    let balance = U256::from(BALANCE);
    let mut genesis = Genesis {
        single_officer: false,
        own_secrets: false,
        currency: None,
        decimals: None,
        settle_within_ms: None,
        version,
        hash: B256::ZERO,
        params,
        confirmers: BTreeMap::new(),
        banks: BTreeMap::new(),
        accounts: BTreeMap::new(),
        wallets: Some(BulkWallets { count: wallets.len() as u64, balance, token_balance: balance }),
    };
    let block = genesis_block(&genesis, wallets).expect("a valid genesis");
    genesis.hash = block.hash();
    (genesis, Arc::new(block))
}

/// `block` with nothing queued and nobody blocked, so that its child executes only what it is given.
pub fn without_cross_block_state(block: &Block) -> Arc<Block> {
    Arc::new(Block { cross_block: Default::default(), ..block.clone() })
}

/// Ends each block at the next cut, and holds every leg.
pub fn hold_all(params: &Params, question: &Question) -> Answer {
    match question {
        Question::Open { timestamp_ms, .. } => {
            Answer::End { end_ms: next_cut_ms(params, *timestamp_ms), amendment: None }
        }
        Question::Legs { .. } => Answer::Held,
        Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
    }
}

/// One child of `parent` that takes all of `steps` that fit, however many cuts lie among them, and
/// in which every leg is held.
pub fn child_with(parent: Arc<Block>, steps: &[Step]) -> Block {
    let last_ms = steps.last().expect("a block covers some of the log").timestamp_ms();
    let end_ms = next_cut_ms(&parent.params, last_ms);
    let mut pending = PendingBlock::new(parent);
    pending.run(&Vec::from_iter(steps), usize::MAX, &mut |_, question| match question {
        Question::Open { .. } => Some(Answer::End { end_ms, amendment: None }),
        Question::Legs { .. } => Some(Answer::Held),
        Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Some(Answer::Closed),
    });
    pending.seal()
}

/// The child of `parent` that protocol version 1 makes of `steps`, with every leg held.
pub fn v1_child_with(parent: &Block, steps: &[Step]) -> Block {
    let end = Position(parent.end().0 + steps.len() as u64);
    let manifest = kestrel_protocol::v1::Manifest { end, ..Default::default() };
    crate::v1::derive(ExecutorKind::Fast, parent, &Vec::from_iter(steps), &manifest)
        .expect("the steps fit")
}

/// The child of `parent` that the reference executor makes of `steps`.
pub fn serial_child(parent: &Block, steps: &[Step], answers: &mut Answers) -> Block {
    let mut pending = PendingBlock::on(ExecutorKind::Reference, Arc::new(parent.clone()));
    assert_ne!(pending.run(&Vec::from_iter(steps), usize::MAX, answers), Stop::Unanswered);
    pending.seal()
}

/// Signs for the chain of [`params`], at its minimum price.
#[derive(Clone, Copy, Debug)]
pub struct Wallet {
    key: B256,
    pub address: Address,
}

impl Wallet {
    /// Development wallet `index`.
    pub fn new(index: u64) -> Self {
        let key = BulkWallets::dev_key(index);
        let signature = sign_message(key, key).expect("a valid key");
        let address = alloy_consensus::crypto::secp256k1::recover_signer(&signature, key);
        Self { key, address: address.expect("its own signature") }
    }

    pub fn sign_hash(&self, hash: B256) -> Signature {
        sign_message(self.key, hash).expect("a valid key")
    }

    pub fn sign<T: SignableTransaction<Signature>>(&self, tx: T) -> SignedTx
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signature = self.sign_hash(tx.signature_hash());
        let raw = Bytes::from(TxEnvelope::from(tx.into_signed(signature)).encoded_2718());
        let envelope = kestrel_protocol::tx::decode(&raw).ok();
        let key = envelope.as_ref().and_then(kestrel_crypto::recover_key).unwrap_or_default();
        SignedTx {
            hash: keccak256(&raw),
            sender: self.address,
            key,
            raw,
            origin: Default::default(),
        }
    }

    pub fn pay(&self, nonce: u64, to: Address, amount: Amount) -> SignedTx {
        self.sign(unsigned(nonce, to.into(), amount, Vec::new()))
    }

    pub fn pay_token(&self, nonce: u64, to: Address, amount: Amount) -> SignedTx {
        let input = transferCall { to, value: U256::from(amount) }.abi_encode();
        self.sign(unsigned(nonce, BulkWallets::TOKEN.into(), 0, input))
    }

    pub fn withdraw(
        &self,
        nonce: u64,
        reference: B256,
        allocation: B256,
        recipient: &str,
        amount: Amount,
    ) -> SignedTx {
        let input = withdraw_input(reference, allocation, recipient);
        self.sign(unsigned(nonce, gateway::ADDRESS.into(), amount, input))
    }

    /// Has the development payout contract withdraw `amount`, from the one of `allocations` that its
    /// counter picks. For an amount that depends on the counter too, sign a [`payout::payCall`].
    pub fn pay_out(
        &self,
        nonce: u64,
        (from, reference): (RefFrom, B256),
        allocations: &[B256],
        recipient: &str,
        amount: Amount,
    ) -> SignedTx {
        let call = payout::payCall {
            from,
            reference_: reference,
            allocations: allocations.to_vec(),
            recipient: recipient.into(),
            spread: U256::ZERO,
        };
        self.sign(unsigned(nonce, payout::ADDRESS.into(), amount, call.abi_encode()))
    }

    pub fn claim(&self, nonce: u64, deposit: B256, amount: Amount) -> SignedTx {
        let input = gateway::claimCall { deposit, amount: U256::from(amount) }.abi_encode();
        self.sign(unsigned(nonce, gateway::ADDRESS.into(), 0, input))
    }
}

/// A transaction with gas for anything small.
pub fn unsigned(nonce: u64, to: TxKind, value: Amount, input: Vec<u8>) -> TxEip1559 {
    TxEip1559 {
        chain_id: 7447,
        nonce,
        gas_limit: 500_000,
        max_fee_per_gas: 1_000_000_000,
        max_priority_fee_per_gas: 1_000_000_000,
        to,
        value: U256::from(value),
        access_list: Default::default(),
        input: input.into(),
    }
}

pub fn withdraw_input(reference: B256, allocation: B256, recipient: &str) -> Vec<u8> {
    gateway::withdrawCall { reference_: reference, allocation, recipient: recipient.into() }
        .abi_encode()
}

/// A log whose clock the test moves.
#[derive(Clone, Debug)]
pub struct Log {
    pub steps: Vec<Step>,
    pub now_ms: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self { steps: Vec::new(), now_ms: CREATED_MS + 1000 }
    }
}

impl Log {
    pub fn end(&self) -> Position {
        Position(self.steps.len() as u64)
    }

    pub fn append(&mut self, signed: SignedTx) -> Arc<Tx> {
        let tx = Arc::new(Tx::new(self.end(), self.now_ms, signed));
        self.steps.push(Step::Tx(tx.clone()));
        tx
    }

    /// Waits `after_ms`, then cuts.
    pub fn cut(&mut self, after_ms: u64) {
        self.now_ms += after_ms;
        self.steps.push(Step::Cut { timestamp_ms: self.now_ms });
    }

    /// Cuts in every interval, as a log that is up does, until whatever is queued has timed out.
    pub fn outwait_queue(&mut self, params: &Params) {
        let until_ms = self.now_ms + params.carry_ms;
        while self.now_ms < until_ms {
            self.cut(next_cut_ms(params, self.now_ms) - self.now_ms);
        }
    }

    pub fn from(&self, position: Position) -> &[Step] {
        &self.steps[position.0 as usize..]
    }
}
