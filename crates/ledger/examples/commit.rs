//! Times the machine alone on commits of 8,000 held legs, which is how long banks' edits stall.
//!
//! `cargo run --release -p kestrel-ledger --example commit`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/blocks.rs"]
mod blocks;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::{collections::VecDeque, time::Instant};

use kestrel_ledger::rules::{Command, Reply};
use kestrel_protocol::ledger::Verdict;
use kestrel_raft::{Machine, decode, encode};
use rand::seq::IndexedRandom;

use crate::world::{World, leg};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ALLOCATIONS: usize = 200_000;
const LEGS: u64 = 8_000;
const BLOCKS: u64 = 48;
const BLOCKS_IN_FLIGHT: usize = 8;

fn main() {
    let mut world = World::new();
    let ids: Vec<_> = (0..ALLOCATIONS).map(|_| world.live(1_000, None)).collect();
    let (mut in_flight, mut stalls) = (VecDeque::new(), Vec::new());
    for block in 0..BLOCKS {
        let positions = block * LEGS..(block + 1) * LEGS;
        let end = positions.end;
        let hold = |position| {
            let leg = leg(position, *ids.choose(&mut rand::rng()).unwrap(), 1);
            world.hold(position, std::slice::from_ref(&leg)).unwrap();
            leg
        };
        in_flight.push_back((end, positions.map(hold).collect::<Vec<_>>()));
        if in_flight.len() > BLOCKS_IN_FLIGHT {
            let (end, legs) = in_flight.pop_front().unwrap();
            let submission = world.next_block(end, &legs);
            let context = world.ledger.context_for(&submission.header, &world.tables);
            let examined = context.examine(world.genesis_config.params(), submission).unwrap();
            let (entry, start) = (encode(&Command::Commit(Box::new(examined))), Instant::now());
            let reply = world.ledger.apply(world.now_ms, decode(&entry), &mut world.tables);
            stalls.push(start.elapsed());
            assert_eq!(reply, Reply::Commit(Verdict::Committed));
        }
    }
    stalls.sort();
    let [least, median, most] = [0, 50, 100].map(|p| stalls[(stalls.len() - 1) * p / 100]);
    println!("decode and apply: least {least:.1?}, median {median:.1?}, most {most:.1?}");
}
