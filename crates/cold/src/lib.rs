//! Old rows in immutable files, which are archived once and fetched as they are needed.
//!
//! Some of a machine's tables only grow, such as the IDs that must never be used twice. Their rows start
//! *hot*, in the replica's store. The leader *freezes* them into a sorted file, a *run*, archives that,
//! and has the group list it. Each replica then fetches the run, and deletes its hot copies. So a
//! snapshot or a copy of the store has only the recent rows and the list, whatever the chain's age.
//!
//! | Module | Job |
//! | --- | --- |
//! | `format`, `filter` | a run's layout |
//! | `writer` | makes a run from sorted rows |
//! | `file` | one run on this disk, which may have holes |
//! | `reading` | finds and scans rows in it |
//! | `remote` | fills holes from other replicas or the archive |
//! | `archived` | stores runs in the archive, and checks them there |
//! | `parity` | rebuilds an object that the archive has lost |
//! | `folder` | all the runs on this disk |
//! | `tables` | hot and cold rows together |
//! | `lookups` | reads that await what this disk lacks |
//! | `upkeep` | what each replica does in the background |
//!
//! # Invariants
//!
//! - A row never changes. So it does not matter which run gives it, or that several do.
//! - A row that cannot be read is never taken for an absent one. The applier waits for it, and a call
//!   awaits it with no thread. Fetches have threads of their own, which neither can take.
//! - A replica deletes hot rows only under runs that it has whole, and goes on reading those until it
//!   has their successors whole. So no read waits for the archive, except after a copy or a restore.
//! - An object from elsewhere is checked against a hash that the group has recorded.
//!
//! # Crash recovery
//!
//! Each block of a run ends with a checksum of its bytes and its place. A hole, a torn write and a bad
//! sector all fail that check, and are mended in one way: by fetching the object again.

mod archived;
mod file;
mod filter;
mod folder;
mod format;
mod lookups;
mod parity;
mod reading;
mod remote;
mod tables;
#[cfg(test)]
mod tests;
mod upkeep;
mod writer;

pub use archived::find_loss;
pub use file::RunFile;
pub use folder::RunFolder;
pub use lookups::{Lookups, read, read_off_thread};
pub use remote::Remote;
pub use tables::{ColdTables, Places};
pub use upkeep::{Scrub, keep};
