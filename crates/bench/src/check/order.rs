//! P7: the chain keeps the order of arrival, through any rebuild.

use super::{Promise::P7, findings::Findings};
use crate::history::{Fate, History, Time};

/// A transaction is *ready* once it and its wallet's lower nonces are all accepted. Whatever was
/// sent after that lies later in the log, so it must lie later in the chain.
pub fn is_kept(history: &History, _: &[Fate], found: &mut Findings) {
    let mut wallets: Vec<_> = history.nonces.iter().map(|&nonce| (nonce, Time::MIN)).collect();
    let mut last_sent = (Time::MIN, 0);
    for block in &history.blocks {
        for (id, _) in block.ours() {
            let tx = history.tx(id);
            let (next_nonce, ready) = &mut wallets[tx.sender as usize];
            found.require(tx.nonce == *next_nonce, P7, "a wallet's nonces run in order", || {
                format!("{} has nonce {}, not {next_nonce}", tx.hash, tx.nonce)
            });
            *next_nonce = tx.nonce + 1;
            *ready = tx.accepted_at().unwrap_or(Time::MAX).max(*ready).min(block.seen);

            let rule = "a transaction is not overtaken by one sent after it was accepted";
            found.require(*ready >= last_sent.0, P7, rule, || {
                format!(
                    "{} in block {}, by {}",
                    tx.hash,
                    block.number,
                    history.tx(last_sent.1).hash
                )
            });
            last_sent = last_sent.max((tx.sent.unwrap_or(Time::MIN), id));
        }
    }
}
