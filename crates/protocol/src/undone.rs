//! Keeping the refusals of blocks that a restore or a forced recovery has undone.
//!
//! Only rpc nodes have a record of those. They give it to Harrowgate during the review, and the
//! first new block's [`Amendment`](crate::Amendment) lists the hashes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Role, TxHash, call, ledger::Recovery};

/// It has no effect unless Harrowgate is closed for the review of `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepRefused {
    pub after: Recovery,
    pub hashes: BTreeSet<TxHash>,
}
call!(KeepRefused => (), "/ledger/KeepRefused", &[Role::Rpc]);

/// Has an rpc node send its [`KeepRefused`] for this review.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRefused(pub Recovery);
call!(ReportRefused => Search, "/rpc/ReportRefused", &[Role::Operator]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Search {
    /// The count rises for as long as the node gets anywhere.
    Going { blocks_read: u64 },
    /// It is not whole if undone blocks have left the node's disk, or have too many refusals.
    Done { is_whole: bool },
}
