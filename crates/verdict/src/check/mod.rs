//! The promises, each as a pure function of the [`History`](crate::history::History).

mod allocations;
mod apps;
mod balances;
mod bursts;
mod deadlines;
mod findings;
mod heads;
mod legs;
mod order;
mod outcomes;
mod stock;
#[cfg(test)]
pub(crate) mod tests;
mod time_limit;

pub use findings::{Promise, Violation, check};
