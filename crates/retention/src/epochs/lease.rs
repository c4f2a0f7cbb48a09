//! A group serves only under a lease from the archive, so two of its histories never serve at once.
//!
//! Hosts that have been replaced, and reach nothing, see just what a chain sees whose archive is away.
//! So both must stop. A replica's lease ends one length after the start of its last look at a store
//! in which its history had the highest claim, and a grant. A history that takes over:
//!
//! 1. claims a higher term in every store from which the old one can renew;
//! 2. then lists those stores, which shows the longest lease that the old one can hold;
//! 3. waits a tenth longer than that, since clocks may run that far apart;
//! 4. and stores its grant.
//!
//! Each side writes before it looks. So either a renewal sees the claim, or the takeover sees the
//! grant on which that renewal rests. No clock is compared with another machine's.
//!
//! | Module | Job |
//! | --- | --- |
//! | `book` | the objects, whose names say all |
//! | `holding` | looking at one store, and how long a replica may serve after its looks |
//! | `takeover` | claiming, waiting and granting, and the operator's words that shorten this |
//! | `keeper` | a replica's loops and calls |
//! | `report` | what it tells the operator |
//! | `extension` | the record of an operator's extension |
//!
//! A replica keeps its lease only in memory. After a start it renews, or borrows a peer's.

mod book;
mod extension;
pub(super) mod holding;
mod keeper;
mod report;
pub(super) mod takeover;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use book::{Side, Words};
pub use extension::Extension;
pub(super) use keeper::Keeper;
pub use keeper::{Confirm, Unconfirmed, confirm_for_test, confirm_in};
use kestrel_protocol::Role;
pub use report::Need;
pub use takeover::wait_for;

use super::{Epochs, Timeline};
use crate::Lineage;

/// A history that holds or wants a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Holder {
    pub timeline: Timeline,
    /// The lease is in this name. A ledger that finds itself on old disks begins another timeline,
    /// but on the same hosts, so it has nobody to wait for.
    pub ordered: Lineage,
}

impl Holder {
    fn is_replaced(&self, epochs: &Epochs) -> bool {
        epochs.replacing(self.timeline).is_some()
    }

    fn as_ordered(&self) -> Timeline {
        Timeline { lineage: self.ordered, ..self.timeline }
    }
}

impl From<Timeline> for Holder {
    fn from(timeline: Timeline) -> Self {
        Self { timeline, ordered: timeline.lineage }
    }
}

/// Whether a store with these names may be the wrong place, so that only the operator may write there.
///
/// An address can come to lead elsewhere between a listing and the write that rests on it. So what such
/// a write leaves, such as a list of voters or a lone grant, does not show that a store is the chain's.
pub(super) fn is_blank(side: Side, names: &BTreeSet<String>) -> bool {
    let books = [Role::Log, Role::Ledger].map(|role| book::Book::of(role, names));
    let has_begun = match side {
        Side::First => names.iter().any(|it| super::store::is_an_epochs(it)),
        Side::Second => books.iter().any(book::Book::has_any_claim),
    };
    !has_begun && !books.iter().any(book::Book::has_settled)
}

/// The longest lease that each group's last holder can have, by a listing of the epochs.
pub(super) fn last_lengths(names: &BTreeSet<String>) -> BTreeMap<Role, Duration> {
    let length = |role| Some((role, book::Book::of(role, names).last_lease()?.1));
    [Role::Log, Role::Ledger].into_iter().filter_map(length).collect()
}
