//! A group serves only under a lease from the archive, so two of its histories never serve at once.
//!
//! Hosts that have been replaced, and reach nothing, see just what a chain sees whose archive is away.
//! So both must stop. A replica's lease ends one length after the start of its last look at a store
//! [of the chain's](super::store_id) in which its history had the highest claim, and a grant. A history that takes over:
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
//! | `owner` | which cluster holds a history's lease, if copies of its folders run |
//! | `keeper` | a replica's loops and calls |
//! | `report` | what it tells the operator |
//! | `extension` | the record of an operator's extension |
//!
//! A replica keeps its lease only in memory, and gives it up after a pause of its group. It then renews,
//! or borrows a peer's.

mod book;
mod extension;
pub(super) mod holding;
mod keeper;
mod owner;
mod report;
pub(super) mod takeover;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use book::{Side, Words};
pub use extension::Extension;
pub use holding::LONGEST_PAUSE;
pub(super) use keeper::Keeper;
pub use keeper::{Confirm, FindStores, Unconfirmed, confirm_for_test, confirm_in};
use kestrel_protocol::Role;
pub use report::Need;
pub use takeover::{Claimant, wait_for};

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

fn books(names: &BTreeSet<String>) -> [book::Book; 2] {
    [Role::Log, Role::Ledger].map(|role| book::Book::of(role, names))
}

pub(super) fn has_claim(names: &BTreeSet<String>) -> bool {
    books(names).iter().any(|it| it.top().is_some())
}

/// Whether a history that may still serve uses two stores.
pub(super) fn has_paired(names: &BTreeSet<String>) -> bool {
    books(names).iter().any(|it| it.paired().next().is_some())
}

/// The longest lease that each group's last holder can have, by a listing of the epochs.
pub(super) fn last_lengths(names: &BTreeSet<String>) -> BTreeMap<Role, Duration> {
    let length = |role| Some((role, book::Book::of(role, names).last_lease()?.1));
    [Role::Log, Role::Ledger].into_iter().filter_map(length).collect()
}
