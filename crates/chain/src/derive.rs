//! The one function that says what block a range of the log and a manifest make.

use std::sync::Arc;

use kestrel_protocol::{Manifest, Params, Position, TxHash};
use rayon::prelude::*;

use crate::{Block, PendingBlock, Step};

/// Why a manifest names no valid child of a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeriveError {
    /// The one error that is the caller's, not the manifest's.
    #[error("the steps stop at {reached}, before the manifest's end")]
    MissingSteps { reached: Position },
    #[error("the block includes, refuses and parks nothing")]
    Empty,
    #[error("the block is full at {full_at}, before the manifest's end")]
    Overfull { full_at: Position },
    #[error("the block is not full, and does not end after a cut")]
    NotAtCut,
    #[error("Harrowgate did not sign the denial of {tx}")]
    ForgedDenial { tx: TxHash },
    #[error("the manifest's denials are not exactly those that execution uses, in order")]
    WrongDenials,
    #[error("the manifest's digest of the carried state is wrong")]
    WrongCrossBlockState,
}

/// Executes the log from `parent`'s end to `manifest`'s. `steps` starts at the former, and may run
/// past the latter.
///
/// The caller compares the result's hash with the one proposed, and a verifier also checks each
/// transaction with [`Tx::is_authentic`](crate::Tx::is_authentic).
pub fn derive<'a>(
    params: Arc<Params>,
    parent: Arc<Block>,
    steps: impl IntoIterator<Item = &'a Step>,
    manifest: &Manifest,
) -> Result<Block, DeriveError> {
    let denials = manifest.denials.par_iter().with_min_len(16);
    if let Some(forged) =
        denials.find_first(|d| !d.is_signed_by(params.chain_id, &params.ledger_key))
    {
        return Err(DeriveError::ForgedDenial { tx: forged.tx });
    }
    let denials = manifest.denials.iter().cloned().collect();

    let mut pending = PendingBlock::new(params, parent);
    let count = manifest.end.0.saturating_sub(pending.end().0);
    let steps: Vec<_> = steps.into_iter().take(count as usize).collect();
    pending
        .push_all(&steps, &denials)
        .map_err(|_| DeriveError::Overfull { full_at: pending.end() })?;
    if pending.end() < manifest.end {
        return Err(DeriveError::MissingSteps { reached: pending.end() });
    }
    if !pending.has_work_before(manifest.end) {
        return Err(DeriveError::Empty);
    }
    if !matches!(steps.last(), Some(Step::Cut { .. })) && !pending.is_full() {
        return Err(DeriveError::NotAtCut);
    }
    if pending.denials() != manifest.denials {
        return Err(DeriveError::WrongDenials);
    }
    let block = pending.seal();
    if block.manifest.carried != manifest.carried {
        return Err(DeriveError::WrongCrossBlockState);
    }
    Ok(block)
}
