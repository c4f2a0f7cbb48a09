//! Protocol version 1, which release 0.1.0 ran. No new block is made under it, but its committed
//! blocks must still derive, so everything here is frozen.
//!
//! It had no hold list, tombstones, meter of work or deferral. A block ended where its manifest said,
//! and each sender had [budgets of gas](sender_limits).

mod execution;
mod sender_limits;
mod upgrade;

use alloy_primitives::{B256, Bytes};

use crate::{BlockEnv, CrossBlockState};
pub use execution::execute;
pub(crate) use sender_limits::{SenderLimit, SenderLimits};
pub use upgrade::upgrade_changes;

pub const VERSION: u32 = 1;

/// The gateway in block 0 of a chain that began under version 1.
pub fn gateway_code() -> Bytes {
    crate::contracts::from_hex(include_str!("../../../contracts/compiled/GatewayV1.hex"))
}

/// A manifest's `carried`.
pub fn digest(cross_block: &CrossBlockState, env: &BlockEnv) -> B256 {
    cross_block.hash_first_part(env).finalize()
}
