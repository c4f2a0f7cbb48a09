//! Keeps enough in the archive to rebuild the ledger as it was a few seconds ago, and rebuilds it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `snapshots` | copies of the tables |
//! | `entries` | every Raft entry, in pieces |
//! | `history` | how much the archive holds of each lineage, by its manifest |
//! | `extents` | what the epochs need to know of them |
//! | `upload` | the leader stores snapshots and entries |
//! | `old_disks` | the leader looks there for entries that the group has lost |
//! | `rounds` | when it does, and who waits for that |
//! | `check` | the leader checks that a restore would work |
//! | `copies` | the leader copies them to the second store |
//! | `commits` | which blocks the entries commit |
//! | `restore` | a snapshot and the entries after it become a replica's folder |
//! | `ends` | the last blocks that each lineage is known to have committed and opened |
//! | `lost_acts` | during a review, the leader redoes the restrictions that were undone |

mod check;
mod commits;
mod copies;
mod ends;
mod entries;
mod extents;
mod history;
mod lost_acts;
mod old_disks;
mod restore;
mod rounds;
mod snapshots;
mod upload;

pub(crate) use ends::Ends;
pub use extents::extents;
pub(crate) use extents::hold_epoch;
pub use history::History;
use kestrel_raft::Replica;
use kestrel_retention::Lineage;
pub(crate) use lost_acts::{Shortfall, Unfinished, carry_over};
pub(crate) use old_disks::check_before_serving;
pub use restore::{LAST_BLOCKS, Picker, Source, Summary};
pub(crate) use rounds::Uploads;
pub use snapshots::Snapshot;
pub(crate) use upload::keep_current;

use crate::rules::Ledger;

/// A ledger that finds it has lost entries begins another lineage too, though nobody forced it.
fn lineage_of(replica: &Replica<Ledger>) -> Lineage {
    let (of_group, own) = (Lineage::of(replica), replica.read(|ledger, _| ledger.recovery()));
    Lineage { forced_s: of_group.forced_s.max(own.forced_s), ..of_group }
}
