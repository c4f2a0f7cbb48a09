//! Times the check of signatures that the log's leader makes, for appends of several sizes.
//!
//! `cargo run --release -p kestrel-protocol --example check_cost`

use std::time::Instant;

use alloy_consensus::crypto::secp256k1::sign_message;
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, keccak256};
use kestrel_protocol::{NodeTag, authentic::is_any_forged, batch::PackedTxs, log::SignedTx};

const TRANSACTIONS: usize = 4 * PackedTxs::MAX_COUNT;

/// A payment from a wallet of its own. Packing takes only the bytes and the key.
fn payment(number: usize) -> SignedTx {
    let tx = TxEip1559 { chain_id: 7447, to: Address::ZERO.into(), ..TxEip1559::default() };
    let signature = sign_message(keccak256(number.to_be_bytes()), tx.signature_hash()).unwrap();
    let signed = TxEnvelope::from(tx.into_signed(signature));
    let (key, raw) = (kestrel_crypto::recover_key(&signed).unwrap(), signed.encoded_2718().into());
    let (hash, sender, origin) = Default::default();
    SignedTx { hash, sender, key, raw, origin }
}

fn main() {
    let txs = Vec::from_iter((0..TRANSACTIONS).map(payment));
    for size in [1, 4, 16, 64, 256, 1_024, PackedTxs::MAX_COUNT] {
        let appends = Vec::from_iter(txs.chunks(size).map(PackedTxs::pack));
        let mut runs_us = [(); 5].map(|()| {
            let started = Instant::now();
            assert!(!appends.iter().any(|it| is_any_forged(&it.unpack(NodeTag::default()))));
            started.elapsed().as_secs_f64() * 1e6 / TRANSACTIONS as f64
        });
        runs_us.sort_by(f64::total_cmp);
        println!("{size:>5} in an append: {:.1} to {:.1} µs each", runs_us[0], runs_us[4]);
    }
}
