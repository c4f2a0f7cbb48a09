//! The archive's record of which history is the chain.
//!
//! A restore or a forced recovery leaves two histories in the archive, and nothing in their contents
//! says which one the operator meant to keep. So each of those commands records an [`Epoch`]: the
//! histories that it begins, where they left their parents, and what the operator gave up.
//!
//! | Module | Job |
//! | --- | --- |
//! | `record` | the types that are stored |
//! | `register` | all the epochs of one chain, and what they mean for a running leader |
//! | `draft` | the next epoch, or the reason to refuse it |
//! | `choice` | which histories a restore takes, and what that would drop |
//! | `convert` | epochs for histories that began without one |
//! | `store` | reading and claiming epochs, in steps that may be interrupted anywhere |
//! | `store_id` | what shows that a place is the chain's store, and not an empty one at its address |
//! | `tenure` | what a leader does about them, in one look |
//! | `holder` | the leader's loop of those looks, and its status |
//! | `lease` | what lets a group serve, and keeps a second history from serving beside it |
//! | `voters` | each history's voters, for hosts that come back from old images |
//!
//! Only the last six do any I/O.
//!
//! # Invariants
//!
//! - A record or a mark is created only if it is absent, so no number is given twice, and an epoch
//!   is either used or void for good.
//! - A history is stopped only by a used epoch for which the operator named it. Silence is not death,
//!   since a live chain may only have lost the archive.
//! - Two histories of one group never hold a [`lease`] at once.
//! - A restore drops no archived event unless an epoch, or the operator, has given that event up.

mod choice;
mod convert;
mod draft;
mod holder;
pub mod lease;
mod record;
mod register;
#[cfg(test)]
mod simulation;
mod store;
mod store_id;
mod tenure;
#[cfg(test)]
mod tests;
mod voters;

pub use choice::{Chain, TooOld, Undecided, check_not_before};
pub use convert::Jump;
pub use draft::{Intent, Refusal, Source};
pub use holder::{AskTimeline, Declare, hold_epoch};
pub use record::{Cause, Epoch, Extent, Reach, Reaches, Timeline, date};
pub use register::{Epochs, Extents, Past};
pub use store::{
    ClaimError, OBJECTION_WAIT, check_for_objections, confirm, epochs_archive, read, reserve,
};
pub use store_id::{give_id, list_if_own};
pub use tenure::Own;
