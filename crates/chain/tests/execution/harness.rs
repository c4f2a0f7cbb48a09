//! One chain with named accounts, whose every block is checked as a verifier would check it.

use std::sync::{Arc, LazyLock};

use alloy_primitives::{B256, U256, keccak256};
use kestrel_chain::testing::{self, Log, Wallet};
use kestrel_chain::{Block, Denials, PendingBlock, StateView, Tx, derive};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Denial, Leg, Params, Reason, TxHash, gateway};

pub static WALLETS: LazyLock<[Wallet; 8]> =
    LazyLock::new(|| std::array::from_fn(|i| Wallet::new(i as u64)));

/// Harrowgate holds every leg but those on this allocation.
pub const REVOKED: B256 = B256::repeat_byte(0xdd);
pub const LIVE: B256 = B256::repeat_byte(0xaa);

pub fn alice_and_bob() -> (Wallet, Wallet) {
    (WALLETS[0], WALLETS[1])
}

/// A withdrawal of 100 whose reference is its own.
pub fn withdraw(wallet: Wallet, nonce: u64, allocation: B256) -> SignedTx {
    let reference = keccak256([&nonce.to_be_bytes()[..], &allocation[..]].concat());
    wallet.withdraw(nonce, reference, allocation, "bank-02", 100)
}

pub struct Harness {
    pub params: Arc<Params>,
    pub head: Arc<Block>,
    pub log: Log,
    pub denials: Denials,
}

impl Harness {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Params)) -> Self {
        let mut params = testing::params();
        change(&mut params);
        let (genesis, head) = testing::genesis(params, &WALLETS.map(|wallet| wallet.address));
        Self {
            params: Arc::new(genesis.params),
            head,
            log: Log::default(),
            denials: Denials::default(),
        }
    }

    pub fn send(&mut self, tx: SignedTx) -> Arc<Tx> {
        self.log.append(tx)
    }

    pub fn pending(&self) -> PendingBlock {
        PendingBlock::new(self.params.clone(), self.head.clone())
    }

    /// Pushes the log until it ends or the pending block is full.
    pub fn fill(&self, pending: &mut PendingBlock) {
        let _ = self
            .log
            .from(pending.end())
            .iter()
            .try_for_each(|step| pending.push(step, &self.denials));
    }

    /// Executes as a builder does: assume, ask, and rewind to each denial.
    pub fn build(&mut self) -> PendingBlock {
        let mut pending = self.pending();
        loop {
            self.fill(&mut pending);
            let mut txs = pending.legs().iter();
            let Some(bad) = txs.find(|tx| tx.legs.iter().any(|leg| leg.allocation == REVOKED))
            else {
                return pending;
            };
            let key = testing::ledger_key();
            self.denials.insert(Denial::sign(
                self.params.chain_id,
                bad,
                Reason::AllocationRevoked,
                &key,
            ));
            pending.rewind(bad.position);
        }
    }

    /// Cuts two seconds on, and commits the next block.
    pub fn block(&mut self) -> Arc<Block> {
        self.log.cut(2000);
        let block = self.build().seal();
        self.commit(block)
    }

    pub fn commit(&mut self, block: Block) -> Arc<Block> {
        let steps = self.log.from(block.start);
        let derived =
            derive(self.params.clone(), self.head.clone(), steps, &block.manifest).unwrap();
        assert_same(&derived, &block);

        let legs = block.legs.iter().flat_map(|tx| &tx.legs);
        assert_eq!(Leg::fold_all(running_hash(&self.head), legs), running_hash(&block));
        assert!(
            block.legs.iter().all(|tx| (block.start..block.manifest.end).contains(&tx.position))
        );
        self.head = Arc::new(block);
        self.head.clone()
    }
}

pub fn running_hash(block: &Block) -> B256 {
    block.storage(gateway::ADDRESS, gateway::RUNNING_HASH_SLOT).into()
}

pub fn balance(block: &Block, wallet: Wallet) -> U256 {
    block.account(wallet.address).balance
}

pub fn included(block: &Block) -> Vec<TxHash> {
    block.txs.iter().map(|tx| tx.hash).collect()
}

pub fn refused(block: &Block) -> Vec<(TxHash, Reason)> {
    block.refusals.iter().map(|refusal| (refusal.tx.hash, refusal.reason)).collect()
}

#[track_caller]
pub fn assert_same(a: &Block, b: &Block) {
    assert_eq!(a.proposal(), b.proposal());
    assert_eq!((&a.txs, &a.receipts), (&b.txs, &b.receipts));
    assert_eq!((&a.legs, &a.refusals), (&b.legs, &b.refusals));
}
