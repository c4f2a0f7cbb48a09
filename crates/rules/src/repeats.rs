//! What a transaction may do when it runs again, after a restore or a recovery has undone its block.
//!
//! Its wallet acted on the first result, and may have paid by another transaction. So one that had
//! reverted must not succeed, and nor must a call that would now have other effects: it may have caught
//! the failure of a payment that it would now make. A refusal would leave its nonce free, and take its
//! sender's later final payments with it. So it fails instead, as a [stand-in](stand_in).

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Log, U256, b256, hex};
use kestrel_protocol::{
    TxHash, gateway,
    tx::decode,
    undone::{Effects, as_reverted, with_effects},
};

use crate::meter::{self, Work, weights};
use crate::{Receipt, Tx, evm};

/// ERC-20's event `Transfer`, and the selectors of `transfer` and `transferFrom`.
const TRANSFER: B256 = b256!("0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");
const TRANSFER_SELECTORS: [[u8; 4]; 2] = [hex!("a9059cbb"), hex!("23b872dd")];

/// What a block's record keeps of an included transaction, for a review to list.
///
/// The list is short, so it gets nothing for a payment that has plainly been made.
pub fn record(tx: &Tx, receipt: &Receipt) -> Option<TxHash> {
    if !receipt.success {
        return Some(as_reverted(tx.hash));
    }
    let is_plain = receipt.gas_used == evm::TRANSFER_GAS || has_paid(tx, receipt)?;
    (!is_plain).then(|| with_effects(tx.hash, effects(&receipt.logs, receipt.coin)))
}

/// Whether it ran no code, called the gateway, or had a token transfer as it asked.
fn has_paid(tx: &Tx, receipt: &Receipt) -> Option<bool> {
    let (bytes, tx) = (tx.raw.len(), tx.envelope()?);
    Some(tx.to().is_some_and(|to| match &receipt.logs[..] {
        // Data with no coin is a call, and its account may have code the next time.
        [] if tx.value().is_zero() && !tx.input().is_empty() => false,
        [] => has_run_no_code(&tx, bytes, receipt),
        [log] if log.address == to && is_transfer(log) => {
            tx.function_selector().is_some_and(|it| TRANSFER_SELECTORS.contains(it))
        }
        _ => to == gateway::ADDRESS,
    }))
}

/// A memo can raise the gas to a floor that would hide a cheap call, and then only the work tells.
fn has_run_no_code(tx: &TxEnvelope, bytes: usize, receipt: &Receipt) -> bool {
    let initial = evm::initial_gas(tx);
    let listed = tx.access_list().into_iter().flat_map(|it| it.iter());
    let listed: Work = listed.map(|it| (1 + it.storage_keys.len() as Work) * meter::LISTED).sum();
    let works = [false, true].map(|it| meter::payment(it) + listed + weights::transaction(bytes));
    receipt.gas_used == initial.initial_total_gas()
        || (receipt.gas_used == initial.floor_gas() && works.contains(&receipt.work))
}

fn is_transfer(log: &Log) -> bool {
    log.topics().first() == Some(&TRANSFER)
}

/// A term of [`Executed::payouts`](crate::Executed::payouts).
#[inline(always)]
pub fn payout(to: Address, amount: U256) -> u32 {
    #[cold]
    fn term(to: Address, amount: U256) -> u32 {
        let hash =
            blake3::Hasher::new().update(&to[..]).update(&amount.to_be_bytes::<32>()).finalize();
        u32::from_be_bytes(hash.as_bytes().as_chunks().0[0])
    }
    if amount.is_zero() { 0 } else { term(to, amount) }
}

/// A checksum of those, and of the accounts besides `sender` whose coin a transaction moved, in any order.
#[inline(always)]
pub(crate) fn sum_of_coin(sender: Address, parties: &[Address], payouts: u32) -> u32 {
    let term = |it: &Address| u32::from_be_bytes([it[16], it[17], it[18], it[19]]) << 1 | 1;
    parties.iter().filter(|it| **it != sender).map(term).fold(payouts, u32::wrapping_add)
}

/// It covers the coin that moved, and the events. Only those of payments count in full. Others may hold the
/// time or the gas, which differ in any second run, so only which of their words are zero counts.
pub(crate) fn effects(logs: &[Log], coin: u32) -> Effects {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&coin.to_be_bytes());
    for log in logs {
        let (topics, data) = (log.topics(), &log.data.data);
        hasher.update(&[topics.len() as u8]).update(&(data.len() as u64).to_be_bytes());
        hasher.update(log.address.as_slice());
        topics.iter().for_each(|topic| _ = hasher.update(topic.as_slice()));
        if is_transfer(log) || log.address == gateway::ADDRESS {
            hasher.update(data);
        } else {
            let are_zero = data.chunks(32).map(|word| u8::from(word.iter().all(|it| *it == 0)));
            hasher.update(&Vec::from_iter(are_zero));
        }
    }
    Effects::from_slice(&hasher.finalize().as_bytes()[..Effects::len_bytes()])
}

/// The same transaction as an empty call to the gateway, which always fails. It spends the same nonces,
/// and pays for its gas. Its signature is no longer its sender's.
pub fn stand_in(raw: &[u8]) -> Option<Bytes> {
    let (mut tx, to) = (decode(raw).ok()?, gateway::ADDRESS);
    macro_rules! redirect {
        ($signed:ident, $to:expr) => {{
            let tx = $signed.tx_mut();
            (tx.to, tx.value, tx.input) = ($to, U256::ZERO, Bytes::new());
        }};
    }
    match &mut tx {
        TxEnvelope::Legacy(signed) => redirect!(signed, to.into()),
        TxEnvelope::Eip2930(signed) => redirect!(signed, to.into()),
        TxEnvelope::Eip1559(signed) => redirect!(signed, to.into()),
        TxEnvelope::Eip7702(signed) => redirect!(signed, to),
        TxEnvelope::Eip4844(_) => return None,
    }
    Some(tx.encoded_2718().into())
}
