//! Times what a restarted follower spends on the blocks in flight: deriving one after another, as
//! the product does, against deriving all at once on parents built from a peer's deltas.
//!
//!     cargo bench -p kestrel-chain --bench replay -- WALLETS TRANSACTIONS_PER_BLOCK

use std::sync::Arc;
use std::time::Instant;

use kestrel_chain::testing::{self, Log, Traffic};
use kestrel_chain::{Block, Checkpoint, Denials, PendingBlock, derive};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A proof time and a block interval.
const BLOCKS: usize = 9;

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (wallets, per_block) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(3000));
    let (mut traffic, mut log) = (Traffic::among(wallets), Log::default());
    let (genesis, head) = testing::genesis(testing::params(), &traffic.addresses);
    let params = Arc::new(genesis.params);

    let (mut hints, mut tip) = (Vec::new(), head.clone());
    for _ in 0..BLOCKS {
        (0..per_block).for_each(|_| drop(log.append(traffic.next_tx())));
        log.cut(2000);
        let (mut pending, mut delta) = (PendingBlock::new(params.clone(), tip.clone()), Vec::new());
        pending.push_all(&Vec::from_iter(log.from(pending.end())), &Denials::default()).unwrap();
        let block = pending.seal();
        block.state.write_delta(&tip.state, &mut delta).unwrap();
        hints.push((block.checkpoint(), delta));
        tip = Arc::new(block);
    }
    let child = |parent: Arc<Block>, Checkpoint { proposal, .. }: &Checkpoint| {
        let steps = log.from(parent.manifest.end);
        let block = derive(params.clone(), parent, steps, &proposal.manifest).unwrap();
        assert_eq!(block.hash(), proposal.header.hash());
        Arc::new(block)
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
                Arc::new(Block::from_checkpoint(checkpoint.clone(), state).unwrap())
            });
        });
        println!("{:9.1}  {:9.1}", in_turn.as_secs_f64(), started.elapsed().as_secs_f64());
    }
}
