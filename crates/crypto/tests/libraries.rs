//! The switch is for a whole process, so it has a test program of its own.

use alloy_primitives::{Address, keccak256};
use kestrel_chain::{are_all_authentic, testing::Wallet};
use kestrel_crypto::{keccak_each, recover_keys, use_only_libraries};
use kestrel_protocol::tx::decode;

#[test]
fn with_only_libraries_the_results_are_the_same_and_no_batch_is_taken_on_a_sum() {
    let txs = Vec::from_iter((0..40).map(|index| Wallet::new(index).pay(0, Address::ZERO, 1)));
    let envelopes = txs.iter().map(|tx| decode(&tx.raw).unwrap());
    let signed = Vec::from_iter(envelopes.map(|tx| (*tx.signature(), tx.signature_hash())));
    assert!(are_all_authentic(txs.iter()));

    use_only_libraries();
    assert!(!are_all_authentic(txs.iter()));
    assert_eq!(recover_keys(&signed), Vec::from_iter(txs.iter().map(|tx| Some(tx.key))));
    let raws = || txs.iter().map(|tx| &tx.raw);
    assert_eq!(keccak_each(raws()), Vec::from_iter(raws().map(keccak256)));
}
