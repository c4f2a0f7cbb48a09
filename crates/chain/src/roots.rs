//! The roots over a block's transactions and receipts, most of which are hashed while it executes.

use std::sync::{Arc, OnceLock};

use alloy_consensus::proofs::ordered_trie_root_with_encoder;
use alloy_consensus::{Eip658Value, RlpEncodableReceipt};
use alloy_primitives::{B256, Bloom, Log};
use kestrel_crypto::{keccak_each, prefetch_start};
use kestrel_rules::{Body, CHUNK, Receipt, Tx};
use kestrel_state::{RUN, RunHasher, RunRoot, ordered_root, ordered_root_around, prefetch};
use rayon::prelude::*;

const _: () = assert!(CHUNK == RUN);
const AT_ONCE: usize = 128;

pub(crate) struct Roots {
    pub transactions: B256,
    pub receipts: B256,
    pub bloom: Bloom,
}

impl Roots {
    /// With alloy's trie and blooms, for the reference executor.
    pub fn by_library(body: &Body) -> Self {
        let txs = Vec::from_iter(body.txs.iter());
        let item = |(tx, receipt): (&Arc<Tx>, _)| (receipt, kind(tx), Receipt::bloom(receipt));
        let (transactions, (receipts, bloom)) = rayon::join(
            || ordered_trie_root_with_encoder(&txs, |tx, out| encode_tx(tx, out)),
            || {
                let items = Vec::from_iter(body.txs.iter().zip(body.receipts.iter()).map(item));
                (ordered_trie_root_with_encoder(&items, encode_receipt), union(&items))
            },
        );
        Self { transactions, receipts, bloom }
    }
}

/// What one full chunk adds to the roots.
#[derive(Clone)]
struct Part {
    transactions: RunRoot,
    receipts: RunRoot,
    bloom: Bloom,
}

/// The parts of a body's full chunks from the second on, each once a thread has made it.
#[derive(Default)]
pub(crate) struct Parts(Vec<Arc<OnceLock<Part>>>);

impl Parts {
    /// Has rayon's threads hash the chunks that have become full.
    pub fn start(&mut self, body: &Body) {
        let chunks = body.txs.full_chunks().iter().zip(body.receipts.full_chunks());
        for (txs, receipts) in chunks.skip(1 + self.0.len()) {
            let (txs, receipts, part) = (txs.clone(), receipts.clone(), Arc::new(OnceLock::new()));
            self.0.push(part.clone());
            rayon::spawn(move || _ = part.set(Part::of(&txs, &receipts)));
        }
    }

    /// Forgets those that a rewind has cut into.
    pub fn rewind(&mut self, body: &Body) {
        self.0.truncate(body.txs.full_chunks().len().saturating_sub(1));
    }

    pub fn roots(&self, body: &Body) -> Roots {
        let mut chunks = Vec::from_iter(body.txs.chunks().zip(body.receipts.chunks()));
        let first = chunks.remove(0);
        let last = chunks.pop().unwrap_or_default();
        let part = |(index, (txs, receipts)): (usize, (&[Arc<Tx>], &[Receipt]))| {
            let made = self.0.get(index).and_then(|part| part.get());
            made.cloned().unwrap_or_else(|| Part::of(txs, receipts))
        };
        let parts = Vec::from_par_iter(chunks.into_par_iter().enumerate().map(part));
        let transactions = || {
            let runs = Vec::from_iter(parts.iter().map(|part| part.transactions));
            ordered_root_around(first.0, &runs, last.0, encode_tx)
        };
        let receipts = || {
            let [first, last] = [first, last].map(|(txs, receipts)| with_blooms(txs, receipts));
            let runs = Vec::from_iter(parts.iter().map(|part| part.receipts));
            let bloom = parts.iter().fold(union(&first) | union(&last), |all, it| all | it.bloom);
            (ordered_root_around(&first, &runs, &last, encode_receipt), bloom)
        };
        let (transactions, (receipts, bloom)) = rayon::join(transactions, receipts);
        Roots { transactions, receipts, bloom }
    }
}

impl Part {
    fn of(txs: &[Arc<Tx>], receipts: &[Receipt]) -> Self {
        let (mut of_txs, mut of_receipts, mut bloom) = <(RunHasher, RunHasher, Bloom)>::default();
        for (txs, receipts) in txs.chunks(AT_ONCE).zip(receipts.chunks(AT_ONCE)) {
            let items = with_blooms(txs, receipts);
            of_txs.add(txs, encode_tx);
            of_receipts.add(&items, encode_receipt);
            bloom |= union(&items);
        }
        Self { transactions: of_txs.finish(), receipts: of_receipts.finish(), bloom }
    }
}

pub fn transactions_root(txs: &[Arc<Tx>]) -> B256 {
    ordered_root(txs, encode_tx)
}

pub fn receipts_root(txs: &[Arc<Tx>], receipts: &[Receipt]) -> (B256, Bloom) {
    let items = with_blooms(txs, receipts);
    (ordered_root(&items, encode_receipt), union(&items))
}

/// A receipt, its transaction's type unless that is legacy, and its bloom.
type Item<'a> = (&'a Receipt, Option<u8>, Bloom);

/// Asks the processor for a few transactions and their logs. Other cores wrote all of that, and each
/// pointer leads to another.
pub fn prefetch_results(txs: &[Arc<Tx>], receipts: &[Receipt]) {
    let logs = || receipts.iter().flat_map(|receipt| &receipt.logs);
    txs.iter().for_each(|tx| prefetch(&**tx));
    logs().for_each(prefetch);
    txs.iter().for_each(|tx| prefetch_start(&tx.raw));
    logs().for_each(|log| prefetch(log.topics()));
    logs().filter_map(|log| log.data.data.first()).for_each(prefetch);
}

fn with_blooms<'a>(txs: &[Arc<Tx>], receipts: &'a [Receipt]) -> Vec<Item<'a>> {
    prefetch_results(txs, receipts);
    let mut hashes = hashes_for_blooms(receipts.iter().flat_map(|receipt| &receipt.logs));
    let mut items = Vec::with_capacity(txs.len());
    for (tx, receipt) in txs.iter().zip(receipts) {
        let (count, mut bloom) =
            (receipt.logs.iter().map(|log| 1 + log.topics().len()), Bloom::ZERO);
        hashes.by_ref().take(count.sum()).for_each(|hash| bloom.m3_2048_hashed(&hash));
        items.push((receipt, kind(tx), bloom));
    }
    items
}

/// The hash of each log's address, and then of its topics. Most logs share their address and first
/// topic with one shortly before, so those are hashed once.
fn hashes_for_blooms<'a>(logs: impl Iterator<Item = &'a Log>) -> impl Iterator<Item = B256> {
    let (mut distinct, mut places, mut by_last_byte) = (Vec::new(), Vec::new(), [0; 256]);
    for log in logs {
        let topics = log.topics().iter().map(B256::as_slice);
        for (index, word) in [log.address.as_slice()].into_iter().chain(topics).enumerate() {
            let last = &mut by_last_byte[usize::from(word[word.len() - 1])];
            if index < 2 && distinct.get(*last) == Some(&word) {
                places.push(*last);
                continue;
            } else if index < 2 {
                *last = distinct.len();
            }
            places.push(distinct.len());
            distinct.push(word);
        }
    }
    let hashes = keccak_each(distinct);
    places.into_iter().map(move |place| hashes[place])
}

/// Its type, unless that is legacy.
fn kind(tx: &Tx) -> Option<u8> {
    tx.raw.first().copied().filter(|byte| *byte < 0x80)
}

fn union(items: &[Item]) -> Bloom {
    let mut all = Bloom::ZERO;
    items.iter().filter(|item| !item.0.logs.is_empty()).for_each(|item| all.accrue_bloom(&item.2));
    all
}

fn encode_tx(tx: &Arc<Tx>, out: &mut Vec<u8>) {
    out.extend_from_slice(&tx.raw);
}

fn encode_receipt((receipt, kind, bloom): &Item, out: &mut Vec<u8>) {
    out.extend(*kind);
    let Receipt { success, cumulative_gas_used, ref logs, .. } = **receipt;
    let (status, logs) = (Eip658Value::Eip658(success), logs.iter().collect());
    alloy_consensus::Receipt { status, cumulative_gas_used, logs }
        .rlp_encode_with_bloom(bloom, out);
}
