//! Each history's manifest, which lets a restore find its objects without listing the archive.
//!
//! A manifest is a series of *heads*, each of which describes the whole history up to some point, so
//! a restore reads only the newest. The log's heads name its newest segments, and reach the older
//! ones through a tree of *pages*. The ledger's name its newest snapshot, which lists its segments.
//!
//! | Module | Job |
//! | --- | --- |
//! | `heads` | stores heads, and finds the newest |
//! | `pages` | the tree of pages over the log's segments |
//! | `names` | rebuilds a part of that tree from the segments' names |
//! | `tips` | finds how far each of the log's histories has got |
//! | `writer` | extends and mends the log's manifest |
//! | `keeper` | the leader's loops around the writer |
//!
//! # Invariants
//!
//! - An object is stored and read back before any page or head names it, so a crash leaves a
//!   manifest that is behind, and never one that is wrong.
//! - A head's name has its digest, and a page is created only if it is absent. So a late upload or
//!   a deposed leader replaces nothing with other contents, and leaders need not agree on anything.
//! - A reader looks for objects after the newest head that it can read, and rebuilds a lost page.
//!   So a manifest that is behind or damaged costs time, and no data.

mod heads;
mod keeper;
mod names;
mod pages;
mod tips;
mod writer;

pub use heads::Manifest;
pub use keeper::Keeper;
pub(crate) use pages::open;
pub(crate) use tips::{Tip, Tips, newest_heads};
#[cfg(test)]
pub(crate) use writer::{Writer, convert};
