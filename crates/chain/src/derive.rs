//! Deriving a committed block from the log and its manifest, with no hold list.

use std::borrow::Cow;
use std::sync::Arc;

use alloy_primitives::map::HashMap;
use kestrel_protocol::{
    Answer, BlockHash, Manifest, ManifestV2, Position, Proposal, Question, TxHash, VERSION,
};
use kestrel_rules::{Step, Stop};

use crate::{Block, ExecutorKind, PendingBlock, v1};

/// After this many steps, idle threads are given the transactions and receipts so far to hash.
const STRIDE: usize = 8_192;

/// Why a proposal names no valid child of a block. The first three are the caller's to mend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeriveError {
    #[error("the steps stop at {reached}, before the manifest's end")]
    MissingSteps { reached: Position },
    #[error("its parent is of protocol version 1, and has not been prepared for version 2")]
    NeedsUpgrade,
    #[error(
        "it runs under protocol version {0}, and this release knows only up to {VERSION}; \
         upgrade this node"
    )]
    UnknownVersion(u32),
    #[error("it is of protocol version 1, and its parent is not")]
    RetiredVersion,
    #[error("the block covers none of the log")]
    Empty,
    #[error("the block ends at {at}, before the manifest's end")]
    EndsEarlier { at: Position },
    #[error("the block goes on past the manifest's end")]
    EndsLater,
    #[error("Harrowgate did not sign the denial of {tx}")]
    ForgedDenial { tx: TxHash },
    #[error("the manifest voids the record at {position}, which is not forged")]
    NotForged { position: Position },
    #[error("execution gives another manifest")]
    WrongManifest,
    #[error("execution gives another header, with the hash {derived}")]
    WrongHeader { derived: BlockHash },
}

/// Executes the log from `parent`'s end to the proposal's, and checks that this gives the proposal.
/// `steps` starts at the former, and may run past the latter.
///
/// It trusts the hash and sender of each record that the manifest does not void; a caller that must
/// not checks [`Tx::is_authentic`](crate::Tx::is_authentic).
pub fn derive<'a>(
    parent: Arc<Block>,
    steps: impl IntoIterator<Item = &'a Step>,
    proposal: &Proposal,
) -> Result<Block, DeriveError> {
    derive_with(ExecutorKind::Fast, parent, steps, proposal)
}

/// [`derive`] on a chosen executor.
pub fn derive_with<'a>(
    kind: ExecutorKind,
    parent: Arc<Block>,
    steps: impl IntoIterator<Item = &'a Step>,
    proposal: &Proposal,
) -> Result<Block, DeriveError> {
    let (start, mut rest) = (parent.end(), steps.into_iter());
    let count = proposal.manifest.end().0.saturating_sub(start.0) as usize;
    let steps = Vec::from_iter(rest.by_ref().take(count));
    if count == 0 {
        return Err(DeriveError::Empty);
    } else if steps.len() < count {
        return Err(DeriveError::MissingSteps { reached: Position(start.0 + steps.len() as u64) });
    }
    let block = match &proposal.manifest {
        Manifest::V1(manifest) => v1::derive(kind, &parent, &steps, manifest)?,
        Manifest::V2(manifest) => derive_v2(kind, parent, &steps, rest.next(), manifest)?,
    };
    if block.manifest != proposal.manifest {
        return Err(DeriveError::WrongManifest);
    } else if block.hash() != proposal.header.hash() {
        return Err(DeriveError::WrongHeader { derived: block.hash() });
    }
    Ok(block)
}

/// `steps` are the manifest's range, and `next` is the one after it, if that is known.
fn derive_v2(
    kind: ExecutorKind,
    parent: Arc<Block>,
    steps: &[&Step],
    next: Option<&Step>,
    manifest: &ManifestV2,
) -> Result<Block, DeriveError> {
    if manifest.version > VERSION {
        return Err(DeriveError::UnknownVersion(manifest.version));
    } else if parent.needs_upgrade() {
        return Err(DeriveError::NeedsUpgrade);
    }
    let steps = with_voids(parent.end(), steps, &manifest.voids)?;
    let steps = Vec::from_iter(steps.iter().map(Cow::as_ref));
    let denials = HashMap::<_, _>::from_iter(manifest.denials.iter().copied());
    let kept_orders = manifest.kept();
    let end_ms = manifest.end_ms;
    let mut pending = PendingBlock::on(kind, parent);
    let answers = &mut |index, question: &Question| match question {
        _ if let Some(kept) = kept_orders.get(&index) => Some(kept.clone().into()),
        Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Some(Answer::Closed),
        Question::Open { .. } => Some(manifest.opening()),
        Question::Legs { .. } => {
            Some(denials.get(&index).map_or(Answer::Held, |it| Answer::Denied(*it)))
        }
    };
    let stop = loop {
        let rest = &steps[(pending.end().0 - pending.start().position.0) as usize..];
        match pending.run(rest, STRIDE, answers) {
            Stop::OutOfSteps if pending.end() < manifest.end => pending.hash_lists_ahead(),
            stop => break stop,
        }
    };
    match stop {
        Stop::UnknownVersion(version) => Err(DeriveError::UnknownVersion(version)),
        _ if pending.end() < manifest.end => Err(DeriveError::EndsEarlier { at: pending.end() }),
        Stop::OutOfSteps if next.is_some_and(|next| next.timestamp_ms() < end_ms) => {
            Err(DeriveError::EndsLater)
        }
        _ => {
            pending.close(answers);
            Ok(pending.seal())
        }
    }
}

fn with_voids<'a>(
    start: Position,
    steps: &[&'a Step],
    voids: &[Position],
) -> Result<Vec<Cow<'a, Step>>, DeriveError> {
    let mut steps = Vec::from_iter(steps.iter().map(|step| Cow::Borrowed(*step)));
    for &position in voids {
        let step = position.0.checked_sub(start.0).and_then(|index| steps.get_mut(index as usize));
        let step = step.ok_or(DeriveError::WrongManifest)?;
        match &**step {
            Step::Void { .. } => {}
            Step::Tx(tx) if !tx.is_authentic() => {
                *step = Cow::Owned(Step::Void { timestamp_ms: tx.timestamp_ms });
            }
            _ => return Err(DeriveError::NotForged { position }),
        }
    }
    Ok(steps)
}
