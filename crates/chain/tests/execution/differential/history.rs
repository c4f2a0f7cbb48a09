//! A seeded chain of transactions that collide all the time, as the reference executor runs it.

use std::sync::Arc;

use alloy_primitives::Address;
use kestrel_chain::testing::{Collisions, Log};
use kestrel_chain::{Block, ExecutorKind, PendingBlock, genesis_block, next_cut_ms};
use kestrel_protocol::holds::HoldEntry;
use rand::prelude::*;

use crate::harness::Harness;

pub struct History {
    pub funded: Vec<Address>,
    pub log: Log,
    /// From block 0 on.
    pub blocks: Vec<Arc<Block>>,
    pub entries: Vec<HoldEntry>,
}

impl History {
    /// Has about `txs` transactions between each two of `cuts`.
    pub fn new(seed: u64, cuts: usize, txs: usize) -> Self {
        Self::in_batches(seed, cuts, txs, 1)
    }

    /// About `batch` records in a row share a timestamp, as those of a busy log do.
    pub fn in_batches(seed: u64, cuts: usize, txs: usize, batch: u32) -> Self {
        let mut senders = Collisions::new(seed);
        let (genesis, funded) = senders.genesis();
        let head = Arc::new(genesis_block(&genesis, &funded).unwrap());
        let (mut blocks, mut entries) = (vec![head.clone()], Vec::new());
        let mut pending = PendingBlock::on(ExecutorKind::Reference, head.clone());
        let (params, wallets) = (head.params.clone(), Vec::new());
        let mut chain = Harness { params, wallets, head, log: Log::default() };
        for _ in 0..cuts {
            for left in (0..=senders.rng.random_range(0..=2 * txs)).rev() {
                match left {
                    0 => chain.cut(),
                    _ => drop(chain.send(senders.next_tx(&pending))),
                }
                let last_ms = next_cut_ms(&chain.params, chain.log.now_ms) - 1;
                if batch == 1 || senders.rng.random_ratio(1, batch) {
                    let passed_ms = senders.rng.random_range(0..20 * u64::from(batch));
                    chain.log.now_ms = last_ms.min(chain.log.now_ms + passed_ms);
                }
                chain.fill(&mut pending);
                while pending.has_ended() {
                    let listed = pending.entries().iter();
                    entries.extend(listed.map(|(asked, it)| HoldEntry::new(asked, it.clone())));
                    chain.head = Arc::new(pending.seal());
                    blocks.push(chain.head.clone());
                    pending = PendingBlock::on(ExecutorKind::Reference, chain.head.clone());
                    chain.fill(&mut pending);
                }
            }
        }
        Self { funded, log: chain.log, blocks, entries }
    }
}
