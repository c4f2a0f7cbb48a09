//! What an operator does to a group: replace a member, back it up, restore it, recover it by force.

pub(crate) mod backup;
mod error;
pub(crate) mod members;
mod recover;

pub use backup::{Origin, backup, restore};
pub use error::AdminError;
pub use members::{ListMembers, MemberState, Replace, Replacing};
pub use recover::{Holding, force_recovery, holding};
