//! Times executing and sealing blocks of the reference mix, with no network and no signatures.
//! Each block is executed as a builder does, with every answer at hand, and as a follower does at
//! worst, stopping at every leg.
//!
//!     cargo bench -p kestrel-chain --bench execution -- WALLETS TRANSACTIONS_PER_BLOCK

use std::time::Instant;

use kestrel_chain::testing::{self, Log, Traffic, hold_all};
use kestrel_chain::{PendingBlock, Stop};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: usize = 8;

/// With `stops`, each question is answered only when it is asked again.
fn execute(pending: &mut PendingBlock, log: &Log, stops: bool) {
    let (start, params) = (pending.end(), pending.params().clone());
    let (steps, mut is_answered) = (Vec::from_iter(log.from(start)), true);
    let mut answers = |_, question: &_| {
        is_answered = !(stops && is_answered);
        is_answered.then(|| hold_all(&params, question))
    };
    loop {
        let rest = &steps[(pending.end().0 - start.0) as usize..];
        if pending.run(rest, rest.len(), &mut answers) != Stop::Unanswered {
            return;
        }
    }
}

fn time_ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let started = Instant::now();
    (work(), started.elapsed().as_secs_f64() * 1e3)
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (count, per_block) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(3000));
    println!("block  role      execute_ms  seal_ms  tx_per_s");
    for (role, stops) in [("builder", false), ("follower", true)] {
        let (mut traffic, mut log) = (Traffic::among(count), Log::default());
        let (_, mut head) = testing::genesis(testing::params(), &traffic.addresses);
        for number in 1..=BLOCKS {
            (0..per_block).for_each(|_| drop(log.append(traffic.next_tx())));
            log.cut(2000);
            let mut pending = PendingBlock::new(head);
            let ((), execute_ms) = time_ms(|| execute(&mut pending, &log, stops));
            let (block, seal_ms) = time_ms(|| pending.seal());
            assert_eq!(block.receipts.iter().filter(|receipt| receipt.success).count(), per_block);
            head = block.into();
            let rate = per_block as f64 / execute_ms * 1e3;
            println!("{number:5}  {role:8}  {execute_ms:10.1}  {seal_ms:7.1}  {rate:8.0}");
        }
    }
}
