//! What a node stores of a block, beside its state, to build on it after a restart.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_protocol::{BlockHash, Manifest, Params, Position, Proposal};
use kestrel_rules::{Ancestors, BlockEnv, CrossBlockState, TombstoneChanges, blocked, v1};
use kestrel_state::State;
use serde::{Deserialize, Serialize};

use crate::Block;

/// Everything but the state that a block's child needs. Whoever stores it adds a format version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub proposal: Proposal,
    pub(crate) start: Position,
    pub(crate) cross_block: CrossBlockState,
    pub(crate) ancestors: Vec<BlockHash>,
    /// `None` for a block of version 1, whose parameters are those of genesis.
    pub(crate) params: Option<Arc<Params>>,
}

impl Checkpoint {
    /// Removes the tombstones, and returns how they differ from those of an earlier checkpoint.
    pub fn take_tombstones(&mut self, base: &Self) -> TombstoneChanges {
        self.cross_block.take_tombstones(&base.cross_block)
    }

    /// Undoes [`Checkpoint::take_tombstones`].
    pub fn with_tombstones(
        mut self,
        base: &Self,
        changes: TombstoneChanges,
    ) -> Result<Self, CheckpointError> {
        let fits = self.cross_block.put_tombstones(&base.cross_block, changes);
        fits.then_some(self).ok_or(CheckpointError::CrossBlockState)
    }
}

/// The part of a checkpoint that its header does not vouch for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error("the checkpoint's state has root {found}, and its header names {expected}")]
    StateRoot { found: B256, expected: B256 },
    #[error("the checkpoint's manifest is not the one that its header names")]
    Manifest,
    #[error(
        "the checkpoint's queued transactions, tombstones, parameters or block hashes are damaged"
    )]
    CrossBlockState,
}

impl Block {
    /// Its cost does not grow with the number of tombstones, though that of serializing it does.
    pub fn checkpoint(&self) -> Checkpoint {
        let (cross_block, params) = match self.manifest {
            Manifest::V1(_) => (self.cross_block.as_in_v1(), None),
            Manifest::V2(_) => (self.cross_block.clone(), Some(self.params.clone())),
        };
        let (proposal, ancestors) = (self.proposal(), self.env.ancestors.hashes());
        Checkpoint { proposal, start: self.start, cross_block, ancestors, params }
    }

    /// Checks all that a child depends on against the header; the caller checks that Harrowgate
    /// committed that header. The block has no transactions, receipts, legs, refusals or withdrawal.
    pub fn from_checkpoint(
        genesis_params: &Params,
        checkpoint: Checkpoint,
        state: State,
    ) -> Result<Self, CheckpointError> {
        let Checkpoint { proposal, start, cross_block, ancestors, params } = checkpoint;
        let Proposal { header, manifest } = &proposal;
        if state.root() != header.state_root {
            let (found, expected) = (state.root(), header.state_root);
            return Err(CheckpointError::StateRoot { found, expected });
        }
        if header.extra_data[..] != manifest.hash()[..] || start > manifest.end() {
            return Err(CheckpointError::Manifest);
        }
        let params = params.filter(|_| manifest.v2().is_some());
        let listed = state.storage_of(&blocked::ADDRESS);
        let env = BlockEnv {
            version: manifest.version(),
            params: params.unwrap_or_else(|| Arc::new(genesis_params.clone())),
            timestamp: header.timestamp,
            ancestors: Ancestors::new(header.number, ancestors.into()),
            blocked: blocked::Index::read(|slot| listed.get(slot)),
        };
        let (is_sound, cross_block) = match manifest {
            Manifest::V1(it) => {
                (it.carried == v1::digest(&cross_block, &env), cross_block.as_in_v1())
            }
            Manifest::V2(it) => (it.carried == cross_block.digest(&env), cross_block),
        };
        if !is_sound {
            return Err(CheckpointError::CrossBlockState);
        }
        Ok(Self::without_body(proposal, env, start, state, cross_block))
    }
}
