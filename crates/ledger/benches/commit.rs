//! Times the machine alone on commits of 64,000 held legs, which is how long banks' edits stall.
//!
//! `cargo bench -p kestrel-ledger --bench commit`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/blocks.rs"]
mod blocks;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/builder.rs"]
mod builder;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::time::Instant;

use kestrel_ledger::rules::{Command, Entry, Reply};
use kestrel_protocol::ledger::Verdict;
use kestrel_raft::{Machine, decode, encode};
use rand::seq::IndexedRandom;

use crate::world::{World, leg};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ALLOCATIONS: usize = 1_000_000;
const LEGS: u64 = 64_000;
const BLOCKS: u64 = 24;
const BLOCKS_IN_FLIGHT: u64 = 8;

fn main() {
    let mut world = World::new();
    let ids: Vec<_> = (0..ALLOCATIONS).map(|_| world.live(1_000, None)).collect();
    let mut stalls = Vec::new();
    for block in 0..BLOCKS {
        world.open();
        for reference in block * LEGS..(block + 1) * LEGS {
            world.hold(&[leg(reference, *ids.choose(&mut rand::rng()).unwrap(), 1)]).unwrap();
        }
        if block >= BLOCKS_IN_FLIGHT {
            let submission = world.builder.first_block();
            world.builder.on_commit(&submission);
            let context = world.ledger.context_for(&submission.header, &world.tables);
            let examined = context.examine(world.genesis_config.params(), submission).unwrap();
            let (entry, start) =
                (encode(&Entry::V2(Command::Commit(examined.into()))), Instant::now());
            let reply = world.ledger.apply(world.now_ms, decode(&entry), &mut world.tables);
            stalls.push(start.elapsed());
            assert_eq!(reply, Reply::Commit(Verdict::Committed));
        }
    }
    stalls.sort();
    let [least, median, most] = [0, 50, 100].map(|p| stalls[(stalls.len() - 1) * p / 100]);
    println!("decode and apply: least {least:.1?}, median {median:.1?}, most {most:.1?}");
}
