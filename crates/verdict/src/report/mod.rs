//! A run's figures, computed from its [`History`](crate::history::History).

mod bursts;
mod commits;
mod edits;
mod event;
mod figures;
mod nonces;
mod refusals;
mod spread;
mod stages;
mod stock;
mod text;
mod timeline;
mod usage;

pub use event::Event;
pub use figures::{Conditions, Figures, Report};
pub use spread::Spread;
pub use usage::{Sample, Usage};
