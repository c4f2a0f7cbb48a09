//! Times the stateless checks, sender recovery included, for batches of several sizes.
//!
//!     cargo bench -p kestrel-chain --bench validation

use std::{hint::black_box, time::Instant};

use alloy_primitives::Address;
use kestrel_chain::{admit_all, testing};

const TRANSACTIONS: u64 = 512;
/// Many short rounds, so that the best one had a core to itself.
const ROUNDS: usize = 50;

fn main() {
    let pay = |index| testing::Wallet::new(index).pay_token(0, Address::ZERO, 1).raw;
    let (params, raws) = (testing::params(), Vec::from_iter((0..TRANSACTIONS).map(pay)));
    println!(" batch  µs a transaction");
    for size in [1, 2, 8, 16, 64, 512] {
        let time = |_| {
            let started = Instant::now();
            for batch in raws.chunks(size) {
                assert!(black_box(admit_all(&params, batch.to_vec())).iter().all(Result::is_ok));
            }
            started.elapsed().as_secs_f64() * 1e6 / TRANSACTIONS as f64
        };
        println!("{size:6}  {:.1}", (0..ROUNDS).map(time).fold(f64::MAX, f64::min));
    }
}
