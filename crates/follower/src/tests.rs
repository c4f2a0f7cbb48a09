//! A committed chain for the followers' tests to follow.

mod cluster;
mod store;

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_chain::testing::{self, Log, Wallet};
use kestrel_chain::{Block, Denials, PendingBlock, Step};
use kestrel_protocol::Genesis;
use kestrel_protocol::log::{Entry, Record, SignedTx};

struct History {
    genesis: Genesis,
    wallets: Vec<Address>,
    records: Vec<Record>,
    /// From block 0.
    blocks: Vec<Arc<Block>>,
}

impl History {
    /// Blocks 1 to 6, each with a payment, a token payment and a queued transaction. Block 2 also
    /// spans `idle_cuts` more records.
    fn new(idle_cuts: u64) -> Self {
        let [a, b, c] = [0, 1, 2].map(Wallet::new);
        let wallets = vec![a.address, b.address, c.address];
        let (genesis, block) = testing::genesis(testing::params(), &wallets);
        let (mut log, mut blocks) = (Log::default(), vec![block]);
        for nonce in 0..6 {
            let to = Address::repeat_byte(0x40 + nonce as u8);
            for tx in [a.pay(nonce, to, 5), b.pay_token(nonce, to, 7), c.pay(nonce + 1, to, 9)] {
                log.append(tx);
            }
            (0..if nonce == 1 { idle_cuts } else { 0 }).for_each(|_| log.cut(0));
            log.cut(2_000);
            let mut pending =
                PendingBlock::new(genesis.params.clone().into(), blocks[nonce as usize].clone());
            for step in log.from(pending.end()) {
                pending.push(step, &Denials::default()).unwrap();
            }
            blocks.push(Arc::new(pending.seal()));
        }
        Self { genesis, wallets, records: log.steps.iter().map(record).collect(), blocks }
    }
}

fn record(step: &Step) -> Record {
    match step {
        Step::Tx(tx) => {
            let signed = SignedTx {
                hash: tx.hash,
                sender: tx.sender,
                key: Default::default(),
                raw: tx.raw.clone(),
            };
            Record { timestamp_ms: tx.timestamp_ms, entry: Entry::Transaction(signed) }
        }
        Step::Cut { timestamp_ms } => Record { timestamp_ms: *timestamp_ms, entry: Entry::Cut },
        Step::Control => unreachable!("the history has no notes"),
    }
}
