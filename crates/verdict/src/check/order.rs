//! P7: the chain keeps the order of arrival, through any rebuild.

use super::{Promise::P7, findings::Findings};
use crate::history::{Fate, History, Overtaken};

/// Whatever was sent after a transaction was ready lies later in the log, so it must lie later in
/// the chain, unless that transaction may have been deferred.
pub fn is_kept(history: &History, _: &[Fate], found: &mut Findings) {
    let mut next_nonces = history.nonces.clone();
    for (id, _) in history.blocks.iter().flat_map(|block| block.ours()) {
        let tx = history.tx(id);
        let next_nonce = std::mem::replace(&mut next_nonces[tx.sender as usize], tx.nonce + 1);
        found.require(tx.nonce == next_nonce, P7, "a wallet's nonces run in order", || {
            format!("{} has nonce {}, not {next_nonce}", tx.hash, tx.nonce)
        });
    }
    for Overtaken { tx, block, by, excuse } in history.overtaken() {
        let rule = "a transaction is not overtaken by one sent after it was accepted";
        found.require(excuse.is_some(), P7, rule, || {
            format!("{} in block {block}, by {}", history.tx(tx).hash, history.tx(by).hash)
        });
    }
}
