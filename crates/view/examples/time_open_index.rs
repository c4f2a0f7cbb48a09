//! Times the index of open transactions at the size that 300,000 a second give it.
//!
//! ```sh
//! cargo run --release -p kestrel-view --example time_open_index
//! ```

use std::{sync::Arc, time::Instant};

use alloy_primitives::{Address, B256};
use kestrel_chain::{Tx, testing::Wallet};
use kestrel_protocol::Position;
use kestrel_view::read::open::OpenTxs;
use rand::Rng;

const OPEN: u64 = 5_000_000;
const WALLETS: f64 = 100e6;
const BATCH: usize = 256;

fn main() {
    let (open, mut rng) = (OpenTxs::default(), rand::rng());
    let model = Tx::new(Position(0), 0, Wallet::new(0).pay(0, Address::ZERO, 1));
    let txs = Vec::from_iter((0..OPEN).map(|at| {
        // The lowest numbers are far busier than the rest.
        let wallet = WALLETS.powf(rng.random::<f64>().sqrt()) as u64;
        let sender = Address::left_padding_from(&wallet.to_be_bytes());
        let (hash, raw) = (B256::from(rng.random::<[u8; 32]>()), model.raw.to_vec().into());
        Arc::new(Tx { hash, sender, raw, position: Position(at), ..model.clone() })
    }));
    let asked = Vec::from_iter((0..OPEN).map(|_| rng.random_range(0..OPEN)));
    let hashes = Vec::from_iter(asked.iter().map(|at| txs[*at as usize].hash));
    let time = |what: &str, work: &dyn Fn()| {
        let began = Instant::now();
        work();
        println!("{what}: {} ns", began.elapsed().as_nanos() / u128::from(OPEN));
    };
    time("arrival", &|| {
        for some in txs.chunks(BATCH) {
            assert!(open.accept(some.iter().map(|tx| (tx, None))).is_empty());
        }
    });
    time("status", &|| {
        for (hashes, asked) in hashes.chunks(BATCH).zip(asked.chunks(BATCH)) {
            let found = open.read_each(hashes.iter().copied(), |it| Some(it.tx.position.0));
            assert!(found.into_iter().eq(asked.iter().copied().map(Some)));
        }
    });
}
