//! A follower that executes nothing. It takes each block's transactions, receipts and state delta
//! from a peer, and checks all three roots against the header.
//!
//! No root covers a transaction's sender, position or stamp, so those are taken on trust.

use std::sync::Arc;

use alloy_primitives::{Address, Bytes, Log};
use anyhow::ensure;
use kestrel_chain::testing::{receipts_root, transactions_root};
use kestrel_chain::{Block, Receipt, Tx};
use kestrel_protocol::{Position, Proposal};
use kestrel_state::keccak_each;
use serde::{Deserialize, Serialize};

use crate::wire::{Link, Waits};

/// A block, without what its receiver can work out cheaply: hashes, blooms and running totals.
#[derive(Serialize, Deserialize)]
pub struct Results {
    proposal: Proposal,
    included: Vec<Included>,
    delta: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Included {
    raw: Bytes,
    sender: Address,
    nonce: u64,
    position: Position,
    stamp_ms: u64,
    success: bool,
    gas_used: u64,
    logs: Vec<Log>,
}

impl Results {
    pub fn of(block: &Block, parent: &Block) -> anyhow::Result<Self> {
        let included = block.txs.iter().zip(&block.receipts).map(|(tx, receipt)| {
            let Tx { sender, nonce, position, stamp_ms, ref raw, .. } = **tx;
            let Receipt { success, gas_used, logs, .. } = receipt.clone();
            Included {
                raw: raw.clone(),
                sender,
                nonce,
                position,
                stamp_ms,
                success,
                gas_used,
                logs,
            }
        });
        let mut delta = Vec::new();
        block.state.write_delta(&parent.state, &mut delta)?;
        Ok(Self { proposal: block.proposal(), included: included.collect(), delta: delta.into() })
    }
}

fn unpack(included: Vec<Included>) -> (Vec<Arc<Tx>>, Vec<Receipt>) {
    let hashes = included.chunks(256).flat_map(|some| keccak_each(some.iter().map(|tx| &tx.raw)));
    let mut cumulative_gas_used = 0;
    let unpacked = Vec::from_iter(hashes).into_iter().zip(included).map(|(hash, included)| {
        let Included { raw, sender, nonce, position, stamp_ms, success, gas_used, logs } = included;
        cumulative_gas_used += gas_used;
        let tx = Arc::new(Tx { hash, sender, nonce, position, stamp_ms, raw });
        (tx, Receipt { success, gas_used, cumulative_gas_used, logs })
    });
    unpacked.unzip()
}

pub fn follow(mut link: Link, head: Arc<Block>) -> anyhow::Result<()> {
    let (mut parent_hash, mut state) = (head.hash(), head.state.clone());
    drop(head);
    while let Some(Results { proposal: Proposal { header, .. }, included, delta }) =
        link.receive()?
    {
        let body = || {
            let (txs, receipts) = unpack(included);
            let roots = rayon::join(|| transactions_root(&txs), || receipts_root(&txs, &receipts));
            (txs, receipts, roots)
        };
        let (next, (txs, _receipts, roots)) = rayon::join(|| state.read_delta(&delta[..]), body);
        ensure!(header.parent_hash == parent_hash, "the block has another parent");
        (state, parent_hash) = (next?, header.hash());
        ensure!(state.root() == header.state_root, "the state is not the header's");
        let expected = (header.transactions_root, (header.receipts_root, header.logs_bloom));
        ensure!(roots == expected, "the transactions or receipts are not the header's");
        let mut waits = Waits::default();
        waits.end(&txs);
        link.report(waits)?;
    }
    Ok(())
}
