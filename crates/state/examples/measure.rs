//! Times the state at a given size: `cargo run --release -p kestrel-state --example measure --
//! WALLETS CHANGED_LEAVES [HELD_BLOCKS]`. Each wallet has an account and a slot in one token. With
//! `HELD_BLOCKS`, it holds one state for that many blocks, as a slow snapshot does, and reads no file. Linux only.

use std::hint::black_box;
use std::io::sink;
use std::time::Instant;

use alloy_primitives::{Address, U256, keccak256};
use kestrel_state::{AccountChange, Changes, State, ordered_root};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TOKEN: Address = Address::ZERO;
const VERSIONS: usize = 12;
const RICH: U256 = U256::from_limbs([u64::MAX, 0xffff, 0, 0]);

/// Runs `work`, which repeats something `times` times, and prints what one repeat cost.
fn measure<T>(name: &str, times: usize, work: impl FnOnce() -> T) -> T {
    let (start, (cpu_before, _)) = (Instant::now(), usage());
    let result = work();
    let (cpu_ms, rss_mib) = usage();
    let wall_ms = start.elapsed().as_secs_f64() * 1e3 / times as f64;
    let cpu_ms = (cpu_ms - cpu_before) / times as f64;
    println!("{name:<28} {wall_ms:>9.1} ms {cpu_ms:>9.1} ms CPU {rss_mib:>7.0} MiB resident");
    result
}

/// CPU milliseconds and resident MiB.
fn usage() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").expect("Linux has /proc");
    let field = |n: usize| stat.split(' ').nth(n - 1).and_then(|f| f.parse::<f64>().ok()).unwrap();
    ((field(14) + field(15)) * 10.0, field(24) / 256.0)
}

/// It is exact only with `MIMALLOC_PURGE_DELAY=0`, which slows the rest.
fn print_growth(each: &str, before_mib: f64, count: usize) {
    println!("  {:.0} bytes {each}", (usage().1 - before_mib) * 1_048_576.0 / count as f64);
}

fn token(storage: Vec<(U256, U256)>) -> (Address, Option<AccountChange>) {
    (TOKEN, Some(AccountChange { storage, ..Default::default() }))
}

/// A fifth of its writes go to a thousand busy wallets, and one in fifty to a new one.
fn random_block(wallets: &[Address], leaves: usize, rng: &mut StdRng) -> Changes {
    let mut write = || {
        let wallet = match rng.random_range(0..50) {
            0 => Address::from(rng.random::<[u8; 20]>()),
            1..=10 => *wallets[..wallets.len().min(1_000)].choose(rng).unwrap(),
            _ => *wallets.choose(rng).unwrap(),
        };
        (wallet, RICH - U256::from(rng.random::<u64>()))
    };
    let (coins, tokens) = [(); 2].map(|()| Vec::from_iter((0..leaves / 2).map(|_| write()))).into();
    let change = |balance| Some(AccountChange { nonce: 1, balance, ..Default::default() });
    let mut accounts = Vec::from_iter(coins.into_iter().map(|(at, balance)| (at, change(balance))));
    accounts.push(token(tokens.into_iter().map(|(at, it)| (at.into_word().into(), it)).collect()));
    Changes { accounts, code: vec![] }
}

fn main() {
    let number = |n| std::env::args().nth(n).and_then(|arg| arg.parse::<usize>().ok());
    let (count, leaves) = (number(1).unwrap_or(400_000), number(2).unwrap_or(6_000));
    let (rng, empty) = (&mut StdRng::seed_from_u64(1), State::default());
    let wallets: Vec<_> =
        (0..count).map(|i| Address::from_word(keccak256(i.to_be_bytes()))).collect();

    let before = usage().1;
    let mut versions = vec![measure("genesis", 1, || {
        let token = Changes { accounts: vec![token(Vec::new())], code: vec![] };
        let slots_of = |owners: &[Address]| owners.iter().map(|it| it.into_word()).collect();
        empty
            .apply(&token)
            .with_slots(&TOKEN, &wallets, slots_of, RICH)
            .with_wallets(&wallets, RICH)
    })];
    print_growth("a wallet", before, count);
    let mut blocks = || Vec::from_iter((0..VERSIONS).map(|_| random_block(&wallets, leaves, rng)));
    let (first_blocks, before) = (blocks(), usage().1);
    measure("apply, keeping 12 versions", VERSIONS, || {
        first_blocks.iter().for_each(|block| versions.push(versions.last().unwrap().apply(block)));
    });
    print_growth("a changed leaf", before, VERSIONS * leaves);
    drop(first_blocks);
    let held = number(3).map(|_| versions[VERSIONS].clone());
    for _ in 0..number(3).map_or(2, |blocks| blocks / VERSIONS) {
        let blocks = blocks();
        measure("apply, and free the oldest", VERSIONS, || {
            for block in &blocks {
                versions.push(versions.last().unwrap().apply(block));
                versions.remove(0);
            }
        });
    }
    let picks: Vec<_> = (0..1_000_000).map(|_| *wallets.choose(rng).unwrap()).collect();
    for state in [&versions[VERSIONS], &versions[VERSIONS - 8]] {
        println!("state {}", state.root());
        measure("1,000,000 account reads", 1, || {
            picks.iter().filter_map(|w| black_box(state.account(w))).count()
        });
        measure("the same, 512 together", 1, || {
            picks.chunks(512).for_each(|wallets| drop(black_box(state.wallets(wallets))));
        });
        let proofs = measure("1,000 proofs", 1, || {
            Vec::from_iter(picks[..1_000].iter().flat_map(|wallet| state.account_proof(wallet)))
        });
        println!("  their hash is {}", keccak256(proofs.concat()));
    }
    if let Some(held) = held {
        return measure("write the held state's image", 1, || held.write_image(sink()).unwrap());
    }

    let deltas = measure("write a delta", VERSIONS, || {
        Vec::from_iter(versions.windows(2).map(|pair| {
            let mut bytes = Vec::new();
            pair[1].write_delta(&pair[0], &mut bytes).map(|()| bytes).unwrap()
        }))
    });
    let deltas = || deltas.iter().map(Vec::as_slice);
    let first = versions.swap_remove(0);
    measure("read 12 deltas", 1, || first.read_deltas(deltas().map(Ok)).unwrap());
    measure("write an image, one thread", 1, || first.write_delta(&empty, sink()).unwrap());
    measure("write an image", 1, || first.write_image(sink()).unwrap());
    let mut image = Vec::with_capacity(100 * count);
    first.write_image(&mut image).unwrap();
    for (name, count) in [("read the image", 0), ("read it with 12 deltas", VERSIONS)] {
        let files = [&image[..]].into_iter().chain(deltas().take(count));
        std::mem::forget(measure(name, 1, || empty.read_deltas(files.map(Ok)).unwrap()));
    }
    let txs = vec![[7u8; 150]; 100_000];
    measure("root of 100,000 transactions", 10, || {
        (0..10).for_each(|_| _ = ordered_root(&txs, |tx, out| out.extend_from_slice(tx)));
    });
}
