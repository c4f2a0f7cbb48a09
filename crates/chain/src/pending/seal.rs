//! Sealing a pending block: the three roots and the header.

use std::sync::Arc;

use alloy_consensus::{Eip658Value, Header, RlpEncodableReceipt};
use alloy_primitives::{B256, Bloom};
use kestrel_crypto::keccak_each;
use kestrel_protocol::Manifest;
use kestrel_state::ordered_root;
use rayon::prelude::*;

use super::PendingBlock;
use crate::block::blank_header;
use crate::{Block, Receipt, Tx};

const RECEIPTS_AT_ONCE: usize = 256;

impl PendingBlock {
    /// The block that ends at [`PendingBlock::end`]. It is valid if that is after a cut or the
    /// pending block is full, and it has work before that.
    pub fn seal(self) -> Block {
        let (number, timestamp) = (self.parent.header.number + 1, self.timestamp());
        let Self { parent, cross_block, mut txs, mut receipts, legs, refusals, denials, .. } = self;
        let (state, (transactions_root, (receipts_root, logs_bloom))) = rayon::join(
            || self.state.into_state(),
            || rayon::join(|| transactions_root(&txs), || receipts_root(&txs, &receipts)),
        );
        let ancestors = parent.child_ancestors();
        let manifest =
            Manifest { end: self.totals.end, denials, carried: cross_block.digest(&ancestors) };
        let header = Header {
            parent_hash: parent.hash(),
            number,
            timestamp,
            transactions_root,
            receipts_root,
            logs_bloom,
            gas_used: receipts.last().map_or(0, |receipt| receipt.cumulative_gas_used),
            ..blank_header(&self.params, state.root(), &manifest)
        };
        txs.shrink_to_fit();
        receipts.shrink_to_fit();
        Block {
            header: header.into(),
            manifest,
            start: parent.manifest.end,
            txs,
            receipts,
            legs,
            refusals,
            state,
            cross_block,
            ancestors,
        }
    }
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
