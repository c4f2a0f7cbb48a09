//! What an operator does to a group: start it, change its members, back it up, restore it, or recover
//! it by force.

pub(crate) mod backup;
mod backup_file;
mod bootstrap;
mod error;
pub(crate) mod halt;
pub(crate) mod members;
mod recover;
mod replay;
pub(crate) mod resize;

pub use backup::{Contents, backup, check_unused, restore, restore_tables};
pub use backup_file::Origin;
pub use bootstrap::{bootstrap, bootstrap_for_test};
pub use error::AdminError;
pub use halt::{GroupSurvey, Inspection, Upset};
pub use members::{ListMembers, MemberState, Replace, Replacing};
pub use recover::{Holding, Survivor, add_rows, force_recovery, survivor};
pub use replay::{Entries, Export, Place, Replay};
pub use resize::{Add, Remove};

pub use crate::{
    clock::{confirm_time, confirm_time_by},
    forced::{last_recovery, number_recovery},
    identity::{Bootstrap, Identify},
    order::called_off,
    quorum::mark::{erase_mark, mark_path},
    witness::witnessed_recovery,
};
