//! The operator's live page: the two things that it shows besides the pipeline.

mod roll_call;
mod timeline;

pub use roll_call::RollCall;
pub use timeline::{Timeline, Timestamps};
