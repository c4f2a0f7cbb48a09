//! Turning a finished execution into a block: the roots, the manifest and the header.

use std::sync::Arc;

use alloy_consensus::proofs::calculate_withdrawals_root;
use alloy_consensus::{Eip658Value, Header, RlpEncodableReceipt};
use alloy_primitives::{B256, Bloom};
use kestrel_crypto::keccak_each;
use kestrel_protocol::{Manifest, Proposal};
use kestrel_rules::{Body, Execution, Outcome, Receipt, Tx};
use kestrel_state::{State, ordered_root};
use rayon::prelude::*;

use crate::Block;
use crate::block::blank_header;
use crate::executors::AnyExecutor;

const RECEIPTS_AT_ONCE: usize = 256;

/// `state` is the one in which `execution` started.
pub(crate) fn seal(parent: &Block, state: &State, execution: Execution<AnyExecutor>) -> Block {
    seal_with(parent, state, execution, |outcome| Manifest::V2(outcome.manifest()))
}

pub(crate) fn seal_with(
    parent: &Block,
    state: &State,
    execution: Execution<AnyExecutor>,
    manifest: impl FnOnce(&Outcome) -> Manifest + Send,
) -> Block {
    let (outcome, executor) = execution.finish();
    let Body { txs, receipts, .. } = &outcome.body;
    let ((state, manifest), (transactions_root, (receipts_root, logs_bloom))) = rayon::join(
        || rayon::join(|| state.apply(&executor.into_changes()), || manifest(&outcome)),
        || rayon::join(|| transactions_root(txs), || receipts_root(txs, receipts)),
    );
    let Outcome { env, start, body, withdrawal, cross_block, .. } = outcome;
    let header = Header {
        parent_hash: parent.hash(),
        transactions_root,
        receipts_root,
        logs_bloom,
        withdrawals_root: Some(calculate_withdrawals_root(withdrawal.as_slice())),
        gas_used: body.gas_used(),
        ..blank_header(&env, state.root(), &manifest)
    };
    let Body { mut txs, mut receipts, legs, refusals, .. } = body;
    txs.shrink_to_fit();
    receipts.shrink_to_fit();
    let proposal = Proposal { header: header.into(), manifest };
    let block = Block::without_body(proposal, env, start, state, cross_block);
    Block { txs, receipts, legs, refusals, withdrawal, parent_state: parent.state.clone(), ..block }
}

pub fn transactions_root(txs: &[Arc<Tx>]) -> B256 {
    ordered_root(txs, |tx, out| out.extend_from_slice(&tx.raw))
}

pub fn receipts_root(txs: &[Arc<Tx>], receipts: &[Receipt]) -> (B256, Bloom) {
    let hashes: Vec<_> = receipts.par_chunks(RECEIPTS_AT_ONCE).map(bloom_hashes).collect();
    let mut items = Vec::with_capacity(txs.len());
    for (receipts, hashes) in receipts.chunks(RECEIPTS_AT_ONCE).zip(&hashes) {
        let mut rest = hashes.as_slice();
        for receipt in receipts {
            let count = receipt.logs.iter().map(|log| 1 + log.topics().len()).sum();
            let own = rest.split_off(..count).expect("each address and topic was hashed");
            items.push((&txs[items.len()], receipt, own));
        }
    }
    let root = ordered_root(&items, |(tx, receipt, hashes), out| {
        // A typed transaction starts with its type, and so does its receipt.
        out.extend(tx.raw.first().filter(|byte| **byte < 0x80));
        let Receipt { success, cumulative_gas_used, ref logs, .. } = **receipt;
        let logs = logs.iter().collect();
        alloy_consensus::Receipt {
            status: Eip658Value::Eip658(success),
            cumulative_gas_used,
            logs,
        }
        .rlp_encode_with_bloom(&bloom(hashes), out);
    });
    (root, hashes.par_iter().map(|hashes| bloom(hashes)).reduce(Bloom::default, |a, b| a | b))
}

/// The hash of each log's address and topics, in order.
fn bloom_hashes(receipts: &[Receipt]) -> Vec<B256> {
    keccak_each(receipts.iter().flat_map(|receipt| &receipt.logs).flat_map(|log| {
        [log.address.as_slice()].into_iter().chain(log.topics().iter().map(B256::as_slice))
    }))
}

fn bloom(hashes: &[B256]) -> Bloom {
    let mut bloom = Bloom::ZERO;
    hashes.iter().for_each(|hash| bloom.m3_2048_hashed(hash));
    bloom
}
