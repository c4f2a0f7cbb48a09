//! A sensible client of both public APIs, which lives through any node's failure.

mod balancer;
mod balances;
mod body;
mod books;
mod deadlines;
mod endpoints;
pub mod feeds;
mod harrowgate;
mod hedging;
mod outbox;
pub mod outcomes;
mod readiness;
mod routing;
mod sites;
mod statements;
mod stock;
mod tokens;
mod totals;

pub use balancer::Balancer;
pub use books::{Api, sample};
pub use endpoints::{CallError, Endpoints, Reply, RpcError};
pub use harrowgate::{AllocationReply, UpdateReply};
pub use outbox::{CallPolicy, Heard, Outbox};
pub use stock::{Answered, BLOCK, Failure, RECEIPT, StockClient};
pub use tokens::Tokens;
