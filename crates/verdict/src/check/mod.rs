//! The promises, each as a pure function of the [`History`](crate::history::History).

mod allocations;
mod apps;
mod balances;
mod bursts;
mod deadlines;
#[cfg(test)]
mod evidence_tests;
mod findings;
mod heads;
mod legs;
mod order;
mod outcomes;
mod stock;
#[cfg(test)]
pub(crate) mod tests;
mod time_limit;

pub use findings::{Coverage, Promise, Verdict, Violation, check};
