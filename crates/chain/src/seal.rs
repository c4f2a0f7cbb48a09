//! Turning a finished execution into a block: the roots, the manifest and the header.

use std::sync::{Arc, OnceLock};

use alloy_consensus::Header;
use alloy_consensus::proofs::calculate_withdrawals_root;
use kestrel_executor::Unhashed;
use kestrel_protocol::{BlockHash, Manifest, Proposal};
use kestrel_rules::{Body, Execution, Outcome};
use kestrel_state::free_later;
use rayon::prelude::*;

use crate::Block;
use crate::block::blank_header;
use crate::executors::AnyExecutor;
use crate::roots::{Parts, Roots};

/// The manifest of a smaller block takes under 2 ms, and is not worth waking threads for.
const PARALLEL_TXS: usize = 8_192;

/// A block that has been executed to its end, and has no hash yet. Its child can start.
pub(crate) struct Unsealed {
    pub outcome: Outcome,
    pub state: Arc<Unhashed>,
    /// Sealing sets it.
    pub hash: Arc<OnceLock<BlockHash>>,
    /// The reference executor has none.
    parts: Option<Parts>,
}

impl Unsealed {
    pub fn new(execution: &mut Execution<AnyExecutor>, parts: Parts) -> Self {
        Self::of(execution.finish(), execution.executor_mut(), parts)
    }

    pub fn of(outcome: Outcome, executor: &mut AnyExecutor, parts: Parts) -> Self {
        let parts = matches!(executor, AnyExecutor::Fast(_)).then_some(parts);
        Self { outcome, state: executor.finish(), hash: Arc::default(), parts }
    }

    pub fn seal(self, parent: &Block, keeps_receipts: bool) -> Block {
        let manifest = |outcome: &Outcome| {
            let least_parts = if outcome.body.txs.len() < PARALLEL_TXS { usize::MAX } else { 1 };
            Manifest::V2(outcome.manifest(&parent.manifest, |parts| {
                parts.into_par_iter().with_min_len(least_parts).for_each(|make| make());
            }))
        };
        self.seal_with(parent, keeps_receipts, manifest)
    }

    pub fn seal_with(
        self,
        parent: &Block,
        keeps_receipts: bool,
        manifest: impl FnOnce(&Outcome) -> Manifest + Send,
    ) -> Block {
        let Self { mut outcome, state, hash, parts } = self;
        let (gas_used, mut made) = (outcome.body.gas_used(), None);
        // This thread may have to wait for the state, which none of rayon's may.
        let state = rayon::in_place_scope(|scope| {
            scope.spawn(|_| {
                let roots = || match &parts {
                    Some(parts) => parts.roots(&outcome.body),
                    None => Roots::by_library(&outcome.body),
                };
                let both = rayon::join(roots, || manifest(&outcome));
                let Body { txs, receipts, .. } = &mut outcome.body;
                let receipts = keeps_receipts.then(|| std::mem::take(receipts).into_vec());
                made = Some((both, std::mem::take(txs).into_vec(), receipts.unwrap_or_default()));
            });
            state.state().clone()
        });
        let ((roots, manifest), txs, receipts) = made.expect("the scope has ended");
        let Roots { transactions, receipts: receipts_root, bloom } = roots;
        let Outcome { env, start, mut body, withdrawal, cross_block, .. } = outcome;
        let header = Header {
            parent_hash: parent.hash(),
            transactions_root: transactions,
            receipts_root,
            logs_bloom: bloom,
            withdrawals_root: Some(calculate_withdrawals_root(withdrawal.as_slice())),
            gas_used,
            ..blank_header(&env, state.root(), &manifest)
        };
        let (legs, refusals) = (std::mem::take(&mut body.legs), std::mem::take(&mut body.refusals));
        free_later(body);
        let proposal = Proposal { header: header.into(), manifest };
        hash.get_or_init(|| proposal.header.hash());
        let block = Block::without_body(proposal, env, start, state, cross_block);
        Block { txs, receipts, legs, refusals, withdrawal, ..block }
    }
}
