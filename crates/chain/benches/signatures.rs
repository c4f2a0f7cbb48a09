//! Times a verifier's decoding of the log, signatures included, on one thread. Linux only.
//!
//!     cargo bench -p kestrel-chain --bench signatures -- 16 32 512 2048 16384

use std::hint::black_box;

use alloy_primitives::Address;
use kestrel_chain::testing::Wallet;
use kestrel_chain::{Decoded, Mode};
use kestrel_protocol::Position;
use kestrel_protocol::log::{Entry, Record};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORDS: u64 = 65_536;

fn thread_cpu_us() -> f64 {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux has /proc");
    stat.split(' ').next().and_then(|ns| ns.parse::<f64>().ok()).expect("a number") / 1e3
}

fn main() {
    let pay = |index| Entry::Transaction(Wallet::new(index).pay_token(0, Address::ZERO, 1));
    let records: Vec<_> =
        (0..RECORDS).into_par_iter().map(|i| Record { timestamp_ms: 0, entry: pay(i) }).collect();
    println!(" batch  µs a transaction, best of 3");
    for size in std::env::args().filter_map(|size| size.parse().ok()) {
        let time = |_| {
            let batches: Vec<_> = records.chunks(size).map(<[_]>::to_vec).collect();
            let started = thread_cpu_us();
            for batch in batches {
                black_box(Decoded::batch(Position(0), batch, Mode::Verify));
            }
            (thread_cpu_us() - started) / RECORDS as f64
        };
        println!("{size:6}  {:.1}", (0..3).map(time).fold(f64::MAX, f64::min));
    }
}
