//! Times executing and sealing blocks of the reference mix, with no network and no signatures.
//!
//!     cargo bench -p kestrel-chain --bench execution -- WALLETS TRANSACTIONS_PER_BLOCK

use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_chain::testing::{self, Log, Traffic};
use kestrel_chain::{Denials, PendingBlock, Step};
use kestrel_protocol::Position;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: usize = 8;
/// As if a denial came back after this many steps, for one transaction in `REWIND_EVERY`.
const REWIND_DEPTH: u64 = 5_000;
const REWIND_EVERY: usize = 20_000;

/// Returns the time spent on first executions, and on rewinding and executing again.
fn execute(pending: &mut PendingBlock, log: &Log) -> (Duration, Duration) {
    let (mut first, mut again) = (Duration::ZERO, Duration::ZERO);
    let push = |pending: &mut PendingBlock, steps: &[Step]| {
        pending.push_all(&Vec::from_iter(steps), &Denials::default()).unwrap();
    };
    for steps in log.from(pending.end()).chunks(REWIND_EVERY) {
        let started = Instant::now();
        push(pending, steps);
        first += started.elapsed();

        let (started, end) = (Instant::now(), pending.end().0);
        pending.rewind(Position(end.saturating_sub(REWIND_DEPTH)));
        push(pending, &log.steps[pending.end().0 as usize..end as usize]);
        again += started.elapsed();
    }
    (first, again)
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (count, per_block) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(3000));
    let mut traffic = Traffic::among(count);
    let (genesis, mut head) = testing::genesis(testing::params(), &traffic.addresses);
    let params = Arc::new(genesis.params);
    let mut log = Log::default();

    println!("block  execute_ms  rewinds_ms  seal_ms  tx_per_s_with_rewinds");
    for number in 1..=BLOCKS {
        (0..per_block).for_each(|_| drop(log.append(traffic.next_tx())));
        log.cut(2000);
        let mut pending = PendingBlock::new(params.clone(), head);
        let (first, again) = execute(&mut pending, &log);
        let started = Instant::now();
        head = Arc::new(pending.seal());
        let [first, again, seal] =
            [first, again, started.elapsed()].map(|time| time.as_secs_f64() * 1e3);
        assert_eq!(head.receipts.iter().filter(|receipt| receipt.success).count(), per_block);
        let rate = per_block as f64 / (first + again) * 1e3;
        println!("{number:5}  {first:10.1}  {again:10.1}  {seal:7.1}  {rate:21.0}");
    }
}
