//! A committed chain for the followers' tests to follow.

mod archiving;
mod cluster;
mod evidence;
mod mirroring;
mod spans;
mod starting;
mod store;
mod upgrading;

use std::sync::Arc;

use alloy_primitives::{Address, keccak256};
use kestrel_chain::testing::{self, Log, Wallet};
use kestrel_chain::{Block, Step, Upgrade};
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
        Self::with_more_wallets(idle_cuts, 0)
    }

    fn with_more_wallets(idle_cuts: u64, more: u32) -> Self {
        let [a, b, c] = [0, 1, 2].map(Wallet::new);
        let mut wallets = vec![a.address, b.address, c.address];
        wallets.extend((0..more).map(|index| Address::from_word(keccak256(index.to_be_bytes()))));
        let (genesis, block) = testing::genesis(testing::params(), &wallets);
        let (mut log, mut blocks) = (Log::default(), vec![block]);
        for nonce in 0..6 {
            log.cut(2_000);
            let to = Address::repeat_byte(0x40 + nonce as u8);
            for tx in [a.pay(nonce, to, 5), b.pay_token(nonce, to, 7), c.pay(nonce + 1, to, 9)] {
                log.append(tx);
            }
            (0..if nonce == 1 { idle_cuts } else { 0 }).for_each(|_| log.cut(0));
            let parent = blocks[nonce as usize].clone();
            blocks.push(Arc::new(testing::child_with(parent.clone(), log.from(parent.end()))));
        }
        Self { genesis, wallets, records: log.steps.iter().map(record).collect(), blocks }
    }

    /// Blocks 1 to 3 are of protocol version 1, and the first refuses a payment for lack of funds.
    /// Its sender is then paid, and block 4 has a copy of that payment, which must not run.
    fn across_the_upgrade() -> Self {
        let [rich, poor] = [0, 1].map(Wallet::new);
        let (genesis, block) = testing::genesis_of_version(1, testing::params(), &[rich.address]);
        let (mut log, mut blocks) = (Log::default(), vec![block]);
        for nonce in 0..6 {
            log.cut(60_000);
            if nonce % 3 == 0 {
                log.append(poor.pay(0, Address::repeat_byte(0x40), 1));
            }
            log.append(rich.pay(nonce, poor.address, testing::BALANCE / 10));
            let mut parent = blocks[nonce as usize].clone();
            if nonce == 3 {
                let mut upgrade = Upgrade::new(parent);
                log.steps.iter().for_each(|step| upgrade.push(step));
                parent = Arc::new(upgrade.finish());
            }
            let steps = log.from(parent.end());
            blocks.push(Arc::new(match nonce {
                ..3 => testing::v1_child_with(&parent, steps),
                _ => testing::child_with(parent, steps),
            }));
        }
        let records = log.steps.iter().map(record).collect();
        Self { genesis, wallets: vec![rich.address], records, blocks }
    }

    /// What a backup has that was taken after block `number`.
    fn up_to(mut self, number: usize) -> Self {
        self.blocks.truncate(number + 1);
        self.records.truncate(self.head().end().0 as usize);
        self
    }

    fn head(&self) -> &Arc<Block> {
        self.blocks.last().expect("block 0 is there")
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
                origin: Default::default(),
            };
            Record { timestamp_ms: tx.timestamp_ms, entry: Entry::Transaction(signed) }
        }
        Step::Cut { timestamp_ms } => Record { timestamp_ms: *timestamp_ms, entry: Entry::Cut },
        Step::Control { .. } | Step::Void { .. } => unreachable!("no history has one"),
    }
}
