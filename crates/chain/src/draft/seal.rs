//! Turning a draft into a block: the three roots and the header.

use std::sync::Arc;

use alloy_consensus::{Eip658Value, Header, RlpEncodableReceipt};
use alloy_primitives::{B256, Bloom};
use kestrel_protocol::Manifest;
use kestrel_state::ordered_root;
use rayon::prelude::*;

use super::Draft;
use crate::block::blank_header;
use crate::{Block, Receipt, Tx};

impl Draft {
    /// The block that ends at [`Draft::end`]. It is valid if that is after a cut or the draft is
    /// full, and the draft has work before it.
    pub fn seal(self) -> Block {
        let (number, timestamp) = (self.parent.header.number + 1, self.timestamp());
        let Self { parent, carried, mut txs, mut receipts, legs, refusals, denials, .. } = self;
        let (state, (transactions_root, (receipts_root, logs_bloom))) = rayon::join(
            || self.state.into_state(),
            || rayon::join(|| transactions_root(&txs), || receipts_root(&txs, &receipts)),
        );
        let ancestors = parent.child_ancestors();
        let manifest =
            Manifest { end: self.tally.end, denials, carried: carried.digest(&ancestors) };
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
            carried,
            ancestors,
        }
    }
}

fn transactions_root(txs: &[Arc<Tx>]) -> B256 {
    ordered_root(txs, |tx, out| out.extend_from_slice(&tx.raw))
}

fn receipts_root(txs: &[Arc<Tx>], receipts: &[Receipt]) -> (B256, Bloom) {
    let items = txs.par_iter().zip(receipts).with_min_len(256);
    let items: Vec<_> = items.map(|(tx, receipt)| (tx.raw[0], receipt, receipt.bloom())).collect();
    let root = ordered_root(&items, |(first_byte, receipt, bloom), out| {
        // A typed transaction starts with its type, and so does its receipt.
        out.extend((*first_byte < 0x80).then_some(first_byte));
        let Receipt { success, cumulative_gas_used, ref logs, .. } = **receipt;
        let logs = logs.iter().collect();
        alloy_consensus::Receipt {
            status: Eip658Value::Eip658(success),
            cumulative_gas_used,
            logs,
        }
        .rlp_encode_with_bloom(bloom, out);
    });
    (root, items.iter().fold(Bloom::ZERO, |all, (_, _, bloom)| all | *bloom))
}
