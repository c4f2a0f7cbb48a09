//! What executing a block found, which is all of it but the roots.

use std::sync::Arc;

use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::{Address, B256, Bloom, Log};
use kestrel_protocol::hashes::BlockDigest;
use kestrel_protocol::holds::HoldEntry;
use kestrel_protocol::order::LateRun;
use kestrel_protocol::result::{self, DeniedLegs, Grounds};
use kestrel_protocol::{
    Answer, Fork, Manifest, ManifestV2, Position, Question, Reason, TxLegs, VERSION,
};

use crate::meter::{Work, weights};
use crate::repeats::sum_of_coin;
use crate::tx::Summary;
use crate::{BlockEnv, Boundary, Chunked, CrossBlockState, Executed, Tx};

/// The outcome of an included transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub success: bool,
    pub gas_used: u64,
    pub cumulative_gas_used: u64,
    pub logs: Vec<Log>,
    /// All that it cost to run and to include. No root covers this.
    pub work: Work,
    /// A checksum of the coin that it moved, which no log shows. No root covers this either.
    pub coin: u32,
}

impl Receipt {
    pub fn bloom(&self) -> Bloom {
        alloy_primitives::logs_bloom(&self.logs)
    }
}

/// An accepted transaction that is in no block, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub tx: Arc<Tx>,
    pub reason: Reason,
    /// The nonce that the sender's next transaction needed at that moment.
    pub next_nonce: u64,
    /// The step that refused it: later than `tx.position` if it was queued.
    pub position: Position,
    /// The legs that Harrowgate denied. Version 1 did not say which.
    pub denied: Option<Arc<DeniedLegs>>,
    /// How many transactions its block had included by then, from version 3 on.
    pub included_before: Option<u32>,
}

impl Refusal {
    pub fn grounds(&self) -> Grounds {
        Grounds { reason: self.reason, next_nonce: self.next_nonce }
    }
}

/// The manifest's root over a block's refusals.
pub fn refusals_root(refusals: &[Refusal]) -> B256 {
    let leaves = refusals.iter().map(|it| {
        ((it.tx.hash, it.tx.sender, it.grounds(), it.denied.as_deref()), it.included_before)
    });
    result::refusals_root(leaves)
}

/// What a block has done so far. Each list is in order of execution.
#[derive(Default)]
pub struct Body {
    /// The included transactions.
    pub txs: Chunked<Arc<Tx>>,
    /// One for each of `txs`.
    pub receipts: Chunked<Receipt>,
    /// The legs of `txs`. Positions never fall, and several may share one.
    pub legs: Vec<TxLegs>,
    pub refusals: Vec<Refusal>,
    /// The block's part of the hold list.
    pub entries: Vec<(Question, Answer)>,
    pub voids: Vec<Position>,
    /// The accounts that spent a nonce on an authorization or a creation, each after the index in
    /// `txs` of the transaction that made them.
    pub raised_nonces: Vec<(usize, Address)>,
    /// One for each step that has been executed to its end.
    pub(crate) records: Chunked<Summary>,
    /// The two lists of its [order](kestrel_protocol::order::RunOrder).
    pub(crate) unrun: Vec<Position>,
    pub(crate) late: Vec<LateRun>,
}

impl Body {
    #[inline]
    pub fn gas_used(&self) -> u64 {
        self.receipts.last().map_or(0, |receipt| receipt.cumulative_gas_used)
    }

    pub(crate) fn include(&mut self, tx: &Arc<Tx>, executed: Executed, legs: Option<TxLegs>) {
        let Executed { success, gas_used, logs, work, parties, payouts, .. } = executed;
        let coin = sum_of_coin(tx.sender, &parties, payouts);
        let work = work + weights::transaction(tx.raw.len());
        let cumulative_gas_used = self.gas_used() + gas_used;
        self.receipts.push(Receipt { success, gas_used, cumulative_gas_used, logs, work, coin });
        self.txs.push(tx.clone());
        self.legs.extend(legs);
    }
}

/// A finished [`Execution`](crate::Execution).
pub struct Outcome {
    pub env: BlockEnv,
    pub start: Position,
    pub end: Boundary,
    pub body: Body,
    /// Pays the operator what the base fee has burnt.
    pub withdrawal: Option<Withdrawal>,
    pub cross_block: CrossBlockState,
}

impl Outcome {
    /// The manifest of a block past version 1. Four of its parts take long, and every wallet waits for the
    /// lead builder's. So `run_all` may make those on threads of its own.
    pub fn manifest(
        &self,
        parent: &Manifest,
        run_all: impl FnOnce([&mut (dyn FnMut() + Send); 4]),
    ) -> ManifestV2 {
        debug_assert!(self.env.has(Fork::HoldList) && self.env.version <= VERSION);
        let (parent_log, parent_hashes) =
            parent.v2().map_or((B256::ZERO, B256::ZERO), |parent| (parent.log, parent.hashes));
        let (mut hashes, mut rest, mut accepted, mut log) = (None, None, None, None);
        run_all([
            &mut || hashes = Some(self.hashes(parent_hashes)),
            &mut || rest = Some(self.rest_of_manifest(parent)),
            &mut || accepted = Some(self.acceptance_digest()),
            &mut || log = Some(self.log_hash(parent_log)),
        ]);
        let all = || Some(ManifestV2 { hashes: hashes?, accepted: accepted?, log: log?, ..rest? });
        all().expect("each part has been made")
    }

    fn rest_of_manifest(&self, parent: &Manifest) -> ManifestV2 {
        let mut manifest = ManifestV2 {
            version: self.env.version,
            end: self.end.position,
            voids: self.body.voids.clone(),
            holds: parent.holds(),
            refusals: refusals_root(&self.body.refusals),
            carried: self.cross_block.digest(&self.env),
            unpaid_fees: self.end.unpaid_fees,
            ..ManifestV2::default()
        };
        for (question, answer) in &self.body.entries {
            match answer {
                _ if let Some(end_ms) = answer.end_ms() => {
                    (manifest.end_ms, manifest.cutoff) = (end_ms, answer.cutoff());
                    manifest.amendment = answer.amendment().cloned();
                }
                Answer::Denied(denial) => manifest.denials.push((manifest.holds.len, *denial)),
                _ if let Some(kept) = answer.kept() => manifest.keep(manifest.holds.len, kept),
                _ => {}
            }
            manifest.holds = manifest.holds.then(&HoldEntry::new(question, answer.clone()));
        }
        manifest
    }

    fn hashes(&self, parent_hashes: B256) -> B256 {
        if !self.env.has(Fork::HashesAreDigested) {
            return B256::ZERO;
        }
        let refused = self.body.refusals.iter().map(|refusal| refusal.tx.hash);
        BlockDigest::of(self.body.txs.iter().map(|tx| tx.hash).chain(refused)).after(parent_hashes)
    }

    fn acceptance_digest(&self) -> B256 {
        if !self.env.has(Fork::AcceptanceIsKept) {
            return B256::ZERO;
        }
        let txs = self.body.txs.iter().chain(self.body.refusals.iter().map(|refusal| &refusal.tx));
        result::acceptance_digest(txs.map(|tx| tx.timestamp_ms))
    }

    fn log_hash(&self, parent_log: B256) -> B256 {
        let summaries = self.body.records.chunks().map(|chunk| chunk.as_flattened());
        crate::tx::hash_summaries(parent_log, summaries)
    }
}
