//! Extending the hold list while edits are on notice, which is from [`Fork::Notices`](crate::Fork) on.
//!
//! A builder's copy of the [sources](crate::judge) shows each edit before it applies. Its calls say
//! which version of the copy each prediction was made with, and Harrowgate applies the edits just there.

use serde::{Deserialize, Serialize};

use crate::{
    HoldPoint, Role, call,
    holds::{ExtendHolds, Extended},
};

/// A notice of this age shows that the lead is slow or hostile. Even a stale call passes it.
pub const OLD_NOTICE_MS: u64 = 450;

/// The entries from `index` on were predicted with the copy at `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub index: u64,
    pub version: u64,
}

/// An [`ExtendHolds`] that passes notices, and that may follow calls which are still on their way.
///
/// A *run* is a series of calls, each with only the predictions that come after the last one's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContinueHolds {
    /// Its `after` is the end of the list as the builder knows it, and `is_caught_up` means nothing.
    pub call: ExtendHolds,
    /// A builder never gives two runs the same number.
    pub run: u64,
    /// How many entries the run's earlier calls put between `after` and these predictions. Unless this
    /// is 0, the call does nothing if the list does not end with those, just as they were predicted.
    pub skipped: u64,
    /// In the order of their indexes. A call that has the builder's last prediction ends with its
    /// copy's present version.
    pub versions: Vec<Named>,
}
call!(ContinueHolds => Continued, "/ledger/ContinueHolds", &[Role::Builder]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continued {
    /// The point that the answers follow.
    pub after: HoldPoint,
    pub reply: Extended,
}

/// The edits that a copy shows, and that have yet to apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    /// The version that passes all of them, or 0 if there are none.
    pub newest: u64,
    /// For how long the oldest has waited, leaving out Harrowgate's elections.
    pub longest_ms: u64,
}

impl From<ExtendHolds> for ContinueHolds {
    /// It passes no notice, and no call can follow it.
    fn from(call: ExtendHolds) -> Self {
        Self { call, run: 0, skipped: 0, versions: Vec::new() }
    }
}
