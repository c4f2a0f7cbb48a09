//! The operator's live page: its files, and the two things that it shows besides the pipeline.

mod files;
mod roll_call;
mod timeline;

pub use files::serve;
pub use roll_call::RollCall;
pub use timeline::{Timeline, Timestamps};
