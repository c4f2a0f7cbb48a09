//! The workload format: what wallets and banks do, and what fails when. See `docs/bench.md`.

mod fault;
mod flood;
mod load;
mod maintenance;
mod plan;
mod section;
mod sites;
mod stock;
#[cfg(test)]
mod tests;

pub use fault::{Action, Fault, Pick, Unit};
pub use flood::{Abuse, HeavyFlood};
pub use load::{BadLeg, BurstKind, CallKind, EditKind, Load, SHUFFLE_SPREAD, Weights};
pub use maintenance::{Maintenance, Task, Turns};
pub use plan::{Clients, Phase, Population, System, Workload, WorkloadError};
pub use sites::Sites;
pub use stock::{StockClientKind, StockUrl, StockWallets};
