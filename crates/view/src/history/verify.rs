//! Checks a peer's block result against the header and the manifest that Harrowgate committed.

use alloy_consensus::{Receipt, RlpEncodableReceipt, proofs::calculate_withdrawals_root};
use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::{keccak256, logs_bloom};
use kestrel_history::{Summary, Times, rlp_length};
use kestrel_protocol::{
    Fork, Proposal,
    result::{BlockResult, Executed, Outcome, acceptance_digest, refusals_root},
};
use kestrel_state::ordered_root;
use rayon::prelude::*;

use crate::workers::spread;

/// Senders are recovered this many at a time.
const SIGNATURES: usize = 256;

/// What is false in a block's result. No honest node sends such a one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forgery {
    #[error("its header is not the committed one")]
    Header,
    #[error("its pages are too small, or more than any block can fill")]
    Size,
    #[error("a transaction does not match its hash")]
    Hash,
    #[error("its transactions do not match the header")]
    Transactions,
    #[error("a transaction is not signed by its sender")]
    Sender,
    #[error("its receipts do not match the header")]
    Receipts,
    #[error("its refusals do not match the manifest")]
    Refusals,
    #[error("its withdrawal does not match the header")]
    Payout,
    #[error("its times of acceptance do not match the manifest")]
    Times,
}

/// The summary of a result that is true in every field that the history keeps. No block of version
/// 1 passes, since nothing commits to its refusals.
pub fn verify(result: &BlockResult, committed: &Proposal) -> Result<Summary, Forgery> {
    let BlockResult { header, payout, outcomes, state_diff: _ } = result;
    let check = |is_true: bool, forgery| is_true.then_some(()).ok_or(forgery);
    check(header.hash() == committed.header.hash(), Forgery::Header)?;
    check(outcomes.iter().all(|outcome| keccak256(&outcome.raw) == outcome.hash), Forgery::Hash)?;

    let included: Vec<_> =
        outcomes.iter().map_while(|outcome| Some((outcome, outcome.ending.executed()?))).collect();
    let root = spread(|| ordered_root(&included, |(tx, _), out| out.extend_from_slice(&tx.raw)));
    check(root == header.transactions_root, Forgery::Transactions)?;
    let root = spread(|| ordered_root(&included, encode_receipt));
    check(root == header.receipts_root && are_numbered(&included), Forgery::Receipts)?;
    check(spread(|| included.par_chunks(SIGNATURES).all(are_signed)), Forgery::Sender)?;

    let refusals = outcomes[included.len()..].iter().map(|outcome| {
        let (grounds, denied) = outcome.ending.refusal()?;
        let place = outcome.ending.included_before();
        (place.is_some() == committed.manifest.has(Fork::RefusalPlaces)).then_some(())?;
        Some(((outcome.hash, outcome.sender, grounds, denied), place))
    });
    let root = refusals.collect::<Option<Vec<_>>>().map(refusals_root).ok_or(Forgery::Refusals)?;
    check(committed.manifest.v2().is_some_and(|it| it.refusals == root), Forgery::Refusals)?;
    let root = calculate_withdrawals_root(payout.map(Withdrawal::from).as_slice());
    check(Some(root) == header.withdrawals_root, Forgery::Payout)?;
    let times_ms = outcomes.iter().map(|outcome| outcome.ending.accepted_ms());
    let is_dated = committed.manifest.has(Fork::AcceptanceIsKept);
    check(times_ms.clone().all(|it| it.is_some() == is_dated), Forgery::Times)?;
    let digest = acceptance_digest(times_ms.flatten());
    check(committed.manifest.v2().is_some_and(|it| it.accepted == digest), Forgery::Times)?;

    Ok(Summary {
        header: header.clone(),
        end: committed.manifest.end(),
        included: included.len() as u32,
        refused: (outcomes.len() - included.len()) as u32,
        size_bytes: rlp_length(header, included.iter().map(|(tx, _)| &tx.raw[..]), *payout),
        times: Times::default(),
        payout: *payout,
        is_digested: committed.manifest.has(Fork::HashesAreDigested),
        has_short_chunks: committed.manifest.has(Fork::ShortChunks),
    })
}

fn encode_receipt((tx, ran): &(&Outcome, &Executed), out: &mut Vec<u8>) {
    // A typed transaction starts with its type, and so does its receipt.
    out.extend(tx.raw.first().filter(|byte| **byte < 0x80));
    let Executed { success, cumulative_gas_used, logs, .. } = (*ran).clone();
    let bloom = logs_bloom(&logs);
    Receipt { status: success.into(), cumulative_gas_used, logs }
        .rlp_encode_with_bloom(&bloom, out);
}

/// Whether the two fields that no root covers follow from those that one does.
fn are_numbered(included: &[(&Outcome, &Executed)]) -> bool {
    let (mut gas, mut logs) = (0, 0);
    included.iter().all(|(_, ran)| {
        let follows = ran.gas_used == ran.cumulative_gas_used - gas && ran.first_log == logs;
        (gas, logs) = (ran.cumulative_gas_used, logs + ran.logs.len() as u32);
        follows
    })
}

fn are_signed(included: &[(&Outcome, &Executed)]) -> bool {
    let signers = kestrel_chain::signers(included.iter().map(|(tx, _)| &tx.raw));
    signers.into_iter().eq(included.iter().map(|(tx, _)| Some(tx.sender)))
}

#[cfg(test)]
mod tests;
