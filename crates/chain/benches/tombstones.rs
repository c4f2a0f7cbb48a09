//! Times refusing transactions, and making an empty block, as tombstones pile up.
//!
//!     cargo bench -p kestrel-chain --bench tombstones

use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::testing::{self, Log, Traffic, child_with};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PER_BLOCK: usize = 100_000;

fn main() {
    // No sender has any coin, so every transaction is refused.
    let (mut traffic, mut log) = (Traffic::among(400_000), Log::default());
    let (_, mut head) = testing::genesis(testing::params(), &[]);
    println!("tombstones  empty_block_us  refusal_us  checkpoint_bytes");
    for _ in 0..=10 {
        let mut child = |txs| {
            log.outwait_queue(&head.params);
            (0..txs).for_each(|_| drop(log.append(traffic.next_tx())));
            let started = Instant::now();
            let block = Arc::new(child_with(head.clone(), log.from(head.end())));
            let elapsed_us = started.elapsed().as_secs_f64() * 1e6;
            head = block;
            (elapsed_us, head.clone())
        };
        let empty = (0..20).map(|_| child(0)).min_by(|a, b| a.0.total_cmp(&b.0));
        let (empty_us, idle) = empty.expect("twenty blocks");
        let (count, stored) = (idle.tombstone_count(), postcard::to_stdvec(&idle.checkpoint()));
        // What the first block queues, the second refuses.
        let refusal_us = (child(PER_BLOCK).0 + child(0).0) / PER_BLOCK as f64;
        println!("{count:10}  {empty_us:14.0}  {refusal_us:10.1}  {:16}", stored.unwrap().len());
    }
}
