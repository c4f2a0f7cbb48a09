//! Writing a cluster's files.

mod appointment;
pub mod archive_url;
mod banks;
pub mod bootstrap;
pub mod certificates;
mod chain;
mod contract;
mod description;
pub mod edited_secrets;
mod folder;
pub mod hazards;
mod host_address;
mod limits;
pub mod node_files;
pub mod participants;
mod timing;
pub mod voters;

pub use banks::Banks;
pub use chain::{ChainSpec, random_key};
pub use description::Description;
pub use folder::{Folder, Placement, Site};
pub use limits::LimitSpec;
pub use timing::{Millis, MillisRange};
