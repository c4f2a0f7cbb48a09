//! Which wallets' balances a run reads.
//!
//! It reads all of a population of up to 5 million. Reading a larger one would take longer than most
//! runs, so of that it reads every wallet that sent or was paid anything, and a million of the rest.

use std::collections::BTreeSet;

use alloy_primitives::Address;

use crate::{
    client::{Api, CallError},
    history::{AppCall, BlockReport, Books, History, Payment, WalletId},
};

const MOST_READ_WHOLE: usize = 5_000_000;
const SAMPLE: usize = 1_000_000;

fn step(wallets: usize) -> usize {
    if wallets <= MOST_READ_WHOLE { 1 } else { wallets / SAMPLE }
}

/// What [`Api::books`] gives before a run, and every wallet's nonce.
pub async fn opening(
    api: &Api,
    wallets: &[Address],
) -> Result<((Books, Api, Vec<BlockReport>), Vec<u64>), CallError> {
    let sample = Vec::from_iter(wallets.iter().copied().step_by(step(wallets.len())));
    let (mut books, current, reports) = api.books(&sample).await?;
    // Every transaction pays the operator, so until then each wallet is as genesis made them all.
    let is_new = books.operator == 0 && current.rpc.nonces(&[api.cluster.operator]).await? == [0];
    let nonces = if is_new { vec![0; wallets.len()] } else { current.rpc.nonces(wallets).await? };
    if sample.len() < wallets.len() {
        let first = books.wallets[0];
        if !is_new || books.wallets.iter().any(|other| *other != first) {
            return Ok((api.books(wallets).await?, nonces));
        }
        books.wallets = vec![first; wallets.len()];
    }
    Ok(((books, current, reports), nonces))
}

/// The wallets to read after a run, in order.
pub fn closing(history: &History) -> Vec<usize> {
    let mut is_read = vec![false; history.wallets.len()];
    is_read.iter_mut().step_by(step(history.wallets.len())).for_each(|it| *it = true);
    for tx in history.txs.iter() {
        is_read[tx.sender as usize] = true;
        match tx.payment {
            Payment::Native { to } | Payment::Token { to } => is_read[to as usize] = true,
            Payment::Call(AppCall::Payout { first }) => {
                history.payees(first).for_each(|payee| is_read[payee] = true);
            }
            Payment::Call(_)
            | Payment::Leg { .. }
            | Payment::Burst { .. }
            | Payment::UnknownToken { .. }
            | Payment::Deployment => {}
        }
    }
    (0..is_read.len()).filter(|wallet| is_read[*wallet]).collect()
}

/// The wallets that sent or were paid the unknown token.
pub fn with_unknown_token(history: &History) -> BTreeSet<WalletId> {
    let parties = history.txs.iter().filter_map(|tx| match tx.payment {
        Payment::UnknownToken { to } => Some([tx.sender, to]),
        _ => None,
    });
    parties.flatten().collect()
}

/// Completes books that have only the wallets of [`closing`]. The others count as unchanged.
pub fn completed(books: Books, read: &[usize], opening: &Books) -> Books {
    let mut wallets = opening.wallets.clone();
    read.iter().zip(&books.wallets).for_each(|(wallet, balance)| wallets[*wallet] = *balance);
    Books { wallets, ..books }
}
