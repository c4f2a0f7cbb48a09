//! The `[stock]` keys: how the wallets of `stock_share` call.

use serde::Serialize;
use strum::{Display, EnumString, VariantArray};

use super::section::{Integer, Name, Parsed, Section};

/// A node allows an HTTP/2 connection this many requests at once.
const MOST_PER_CONNECTION: u32 = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Display, EnumString, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum StockClientKind {
    /// `sendTransaction`, and then `waitForTransactionReceipt`.
    Viem,
    /// `sendTransactionSync`.
    ViemSync,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct StockWallets {
    pub client: StockClientKind,
    pub wallets_per_connection: u32,
}

impl StockWallets {
    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let sharing = Integer(1..=MOST_PER_CONNECTION);
        let stock = Self {
            client: keys.get("client", Name::ANY, StockClientKind::Viem)?,
            wallets_per_connection: keys.get("wallets_per_connection", sharing, 1)?,
        };
        keys.finish(stock)
    }
}
