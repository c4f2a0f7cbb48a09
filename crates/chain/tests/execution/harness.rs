//! One chain with named accounts, whose every block is checked as a verifier would check it.

use std::sync::{Arc, LazyLock};

use alloy_primitives::{B256, U256, keccak256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{self, Log, Wallet};
use kestrel_chain::{Block, PendingBlock, StateView, Step, Stop, Tx, derive, next_cut_ms};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Answer, Denial, Leg, Params, Question, Reason, TxHash, gateway};

pub static WALLETS: LazyLock<[Wallet; 8]> =
    LazyLock::new(|| std::array::from_fn(|i| Wallet::new(i as u64)));

pub use kestrel_chain::testing::{LIVE, REVOKED};

pub fn alice_and_bob() -> (Wallet, Wallet) {
    (WALLETS[0], WALLETS[1])
}

/// A withdrawal of 100 whose reference is its own.
pub fn withdraw(wallet: Wallet, nonce: u64, allocation: B256) -> SignedTx {
    let reference = keccak256([&nonce.to_be_bytes()[..], &allocation[..]].concat());
    wallet.withdraw(nonce, reference, allocation, "bank-02", 100)
}

pub fn withdraw_for_input(recipient: &str, reference: &str, beneficiary: &str) -> Vec<u8> {
    let call = gateway::withdrawForCall {
        reference_: B256::ZERO,
        allocation: LIVE,
        recipient: recipient.into(),
        paymentReference: reference.into(),
        beneficiary: beneficiary.into(),
    };
    call.abi_encode()
}

pub struct Harness {
    pub params: Arc<Params>,
    pub wallets: Vec<Wallet>,
    pub head: Arc<Block>,
    pub log: Log,
}

impl Harness {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Params)) -> Self {
        Self::among(WALLETS.to_vec(), change)
    }

    pub fn among(wallets: Vec<Wallet>, change: impl FnOnce(&mut Params)) -> Self {
        Self::under(kestrel_protocol::VERSION, wallets, change)
    }

    pub fn under(version: u32, wallets: Vec<Wallet>, change: impl FnOnce(&mut Params)) -> Self {
        let mut params = testing::params();
        change(&mut params);
        let (_, head) = testing::genesis_of_version(
            version,
            params,
            &Vec::from_iter(wallets.iter().map(|w| w.address)),
        );
        Self { params: head.params.clone(), wallets, head, log: Log::default() }
    }

    pub fn send(&mut self, tx: SignedTx) -> Arc<Tx> {
        self.log.append(tx)
    }

    /// Waits for the next cut.
    pub fn cut(&mut self) {
        self.log.cut(next_cut_ms(&self.params, self.log.now_ms) - self.log.now_ms);
    }

    /// Harrowgate's answer. A block takes the whole log, or all before the cut that ends it.
    pub fn answer(&self, question: &Question) -> Answer {
        match question {
            Question::Open { timestamp_ms, .. } => {
                let end_ms = match self.log.steps.last() {
                    Some(Step::Cut { timestamp_ms: cut_ms }) if cut_ms > timestamp_ms => *cut_ms,
                    _ => next_cut_ms(&self.params, self.log.now_ms),
                };
                Answer::End { end_ms, amendment: None }
            }
            Question::Legs { legs, .. } => {
                let bad = legs.legs.iter().position(|leg| leg.allocation == REVOKED);
                let deny = |leg| Denial { leg: leg as u32, reason: Reason::AllocationRevoked };
                bad.map(deny).map_or(Answer::Held, Answer::Denied)
            }
            Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
        }
    }

    pub fn pending(&self) -> PendingBlock {
        PendingBlock::new(self.head.clone())
    }

    /// Runs at most `most` steps of the log.
    pub fn run(
        &self,
        pending: &mut PendingBlock,
        most: usize,
        mut answer: impl FnMut(u64, &Question) -> Option<Answer>,
    ) -> Stop {
        pending.run(&Vec::from_iter(self.log.from(pending.end())), most, &mut answer)
    }

    /// Runs until the log or the block ends.
    pub fn fill(&self, pending: &mut PendingBlock) -> Stop {
        self.run(pending, usize::MAX, |_, question| Some(self.answer(question)))
    }

    pub fn build(&self) -> PendingBlock {
        let mut pending = self.pending();
        self.fill(&mut pending);
        pending
    }

    /// Waits for the next cut, and commits one block.
    pub fn block(&mut self) -> Arc<Block> {
        self.cut();
        self.commit(self.build().seal())
    }

    pub fn commit(&mut self, block: Block) -> Arc<Block> {
        let derived = derive(self.head.clone(), self.log.from(block.start), &block.proposal());
        assert_same(&derived.unwrap(), &block);

        // It asserts that running the included transactions alone gives the block's state root.
        kestrel_chain::footprint(&self.head, &block).unwrap();

        let legs = block.legs.iter().flat_map(|tx| &tx.legs);
        assert_eq!(Leg::fold_all(running_hash(&self.head), legs), running_hash(&block));
        assert!(block.legs.iter().all(|tx| (block.start..block.end()).contains(&tx.position)));
        self.head = Arc::new(block);
        self.head.clone()
    }
}

pub fn denials(block: &Block) -> usize {
    block.manifest.v2().unwrap().denials.len()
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
