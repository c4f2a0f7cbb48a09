//! Times what a restarted follower spends on the blocks in flight: deriving one after another, as
//! the product does, against deriving all at once on parents built from a peer's deltas.
//!
//!     cargo bench -p kestrel-chain --bench replay -- WALLETS TRANSACTIONS_PER_BLOCK

use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::testing::{self, Log, Traffic};
use kestrel_chain::{Block, Checkpoint, derive};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A proof time and a block interval.
const BLOCKS: usize = 9;

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (wallets, per_block) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(3000));
    let (mut traffic, mut log) = (Traffic::among(wallets), Log::default());
    let (genesis, head) = testing::genesis(testing::params(), &traffic.addresses);

    let (mut hints, mut tip) = (Vec::new(), head.clone());
    for _ in 0..BLOCKS {
        log.cut(2000);
        (0..per_block).for_each(|_| drop(log.append(traffic.next_tx())));
        let (block, mut delta) =
            (testing::child_with(tip.clone(), log.from(tip.end())), Vec::new());
        block.state.write_delta(&tip.state, &mut delta).unwrap();
        hints.push((block.checkpoint(), delta));
        tip = Arc::new(block);
    }
    let child = |parent: Arc<Block>, Checkpoint { proposal, .. }: &Checkpoint| {
        let steps = log.from(parent.end());
        Arc::new(derive(parent, steps, proposal).unwrap())
    };

    println!("in_turn_s  at_once_s");
    for _ in 0..3 {
        let started = Instant::now();
        hints.iter().fold(head.clone(), |parent, (checkpoint, _)| child(parent, checkpoint));
        let (in_turn, started) = (started.elapsed(), Instant::now());
        std::thread::scope(|scope| {
            hints.iter().fold(head.clone(), |parent, (checkpoint, delta)| {
                let state = parent.state.clone();
                scope.spawn(|| child(parent, checkpoint));
                let state = state.read_delta(delta.as_slice()).unwrap();
                Arc::new(
                    Block::from_checkpoint(&genesis.params, checkpoint.clone(), state).unwrap(),
                )
            });
        });
        println!("{:9.1}  {:9.1}", in_turn.as_secs_f64(), started.elapsed().as_secs_f64());
    }
}
