//! What is left of protocol version 1: checking its committed blocks, and leaving it.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use kestrel_protocol::{BlockHash, Manifest, Position, v1};
use kestrel_rules::{BlockEnv, CrossBlockState, Step, v1 as rules};
use kestrel_state::State;
use rayon::prelude::*;
use serde::Deserialize;

use crate::executors::AnyExecutor;
use crate::seal::Unsealed;
use crate::{Block, Checkpoint, DeriveError, ExecutorKind};

/// Executes `steps`, which end where `manifest` does. Its denials stand in for the hold list.
pub(crate) fn derive(
    kind: ExecutorKind,
    parent: &Block,
    steps: &[&Step],
    manifest: &v1::Manifest,
) -> Result<Block, DeriveError> {
    if parent.env.version != rules::VERSION {
        return Err(DeriveError::RetiredVersion);
    }
    let (chain_id, ledger_key) = (parent.params.chain_id, &parent.params.ledger_key);
    let denials = manifest.denials.par_iter().with_min_len(16);
    if let Some(forged) = denials.find_first(|denial| !denial.is_signed_by(chain_id, ledger_key)) {
        return Err(DeriveError::ForgedDenial { tx: forged.tx });
    }
    let by_legs = manifest.denials.iter().map(|denial| ((denial.tx, denial.legs), denial));
    let (by_legs, mut used) = (HashMap::<_, _>::from_iter(by_legs), Vec::new());
    let executor = |env| AnyExecutor::new(kind, Arc::new(parent.state.clone().into()), env);
    let (outcome, mut executor) =
        rules::execute(parent.as_parent(), executor, steps, &mut |legs| {
            let denial = *by_legs.get(&(legs.tx, legs.digest()))?;
            used.push(denial.clone());
            Some(denial.reason)
        });
    if outcome.end.position < manifest.end {
        return Err(DeriveError::EndsEarlier { at: outcome.end.position });
    }
    Ok(Unsealed::of(outcome, &mut executor, Default::default()).seal_with(
        parent,
        true,
        |outcome| {
            let carried = rules::digest(&outcome.cross_block, &outcome.env);
            Manifest::V1(v1::Manifest { end: outcome.end.position, denials: used, carried })
        },
    ))
}

pub(crate) fn genesis_manifest(env: &BlockEnv) -> Manifest {
    let carried = rules::digest(&CrossBlockState::default(), env);
    Manifest::V1(v1::Manifest { carried, ..Default::default() })
}

/// How the child of `last` starts, if `last` is the last block of version 1.
pub(crate) fn next_version_and_state(last: &Block) -> (u32, State) {
    (rules::VERSION + 1, last.state.apply(&rules::upgrade_changes(last)))
}

/// A checkpoint as release 0.1.0 stored it.
#[derive(Clone, Debug, Deserialize)]
pub struct CheckpointV1 {
    proposal: v1::Proposal,
    start: Position,
    cross_block: CrossBlockState,
    ancestors: Vec<BlockHash>,
}

impl From<CheckpointV1> for Checkpoint {
    fn from(CheckpointV1 { proposal, start, cross_block, ancestors }: CheckpointV1) -> Self {
        Self { proposal: proposal.into(), start, cross_block, ancestors, params: None }
    }
}

/// Prepares the last block of version 1 to be the parent of version 2, by finding in the old log
/// every refused transaction that could still run.
pub struct Upgrade {
    last: Arc<Block>,
    cross_block: CrossBlockState,
    next: Position,
}

impl Upgrade {
    pub fn new(last: Arc<Block>) -> Self {
        Self { cross_block: last.cross_block.as_in_v1(), last, next: Position(0) }
    }

    /// The position of the next step that it needs, or `None` once it has the whole old log.
    pub fn needs(&self) -> Option<Position> {
        (self.next < self.last.end()).then_some(self.next)
    }

    /// Takes the log's next step, from position 0 on. One past the last block's end is ignored,
    /// since it will run under version 2.
    pub fn push(&mut self, step: &Step) {
        let Some(position) = self.needs() else { return };
        if let Step::Tx(tx) = step {
            assert_eq!(tx.position, position, "steps come in log order");
            self.cross_block.carry_over_refusal(&*self.last, tx);
        }
        self.next = position.next();
    }

    /// The same block, with its tombstones. A checkpoint of it has none, so it needs this again.
    ///
    /// # Panics
    /// If it still [needs](Upgrade::needs) steps.
    pub fn finish(self) -> Block {
        assert_eq!(self.needs(), None, "the upgrade must read the whole old log");
        let last = Arc::unwrap_or_clone(self.last);
        Block { cross_block: self.cross_block, needs_upgrade: false, ..last }
    }
}
