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

/// Has an rpc node send its [`KeepRefused`] for this review. The reply is how many hashes that had,
/// or `None` while the node is still reading its blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRefused(pub Recovery);
call!(ReportRefused => Option<usize>, "/rpc/ReportRefused", &[Role::Operator]);
