//! The `[stock]` keys: how the wallets of `stock_share` call, and what their balancer does.

use serde::Serialize;
use strum::{Display, EnumString, VariantArray};

use super::section::{Flag, Integer, Name, Parsed, Section};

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

/// Which of a node's URLs the wallets were given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Display, EnumString, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum StockUrl {
    /// The one that ends in `/wallet`.
    Wallet,
    Plain,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct StockWallets {
    pub client: StockClientKind,
    pub url: StockUrl,
    pub tls: bool,
    pub wallets_per_connection: u32,
    /// Of its own balance, half before the payment and half after it.
    pub reads_per_payment: u32,
    /// The balancer's pause between two checks of a node.
    pub check_interval_ms: u32,
    pub check_timeout_ms: u32,
    /// Whether the balancer fails the calls in flight at a node that has not answered its check.
    pub ends_calls: bool,
}

impl StockWallets {
    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let sharing = Integer(1..=MOST_PER_CONNECTION);
        let stock = Self {
            client: keys.get("client", Name::ANY, StockClientKind::Viem)?,
            url: keys.get("url", Name::ANY, StockUrl::Wallet)?,
            tls: keys.get("tls", Flag, false)?,
            reads_per_payment: keys.get("reads_per_payment", Integer(0..=1_000), 0)?,
            wallets_per_connection: keys.get("wallets_per_connection", sharing, 1)?,
            check_interval_ms: keys.get("check_interval_ms", Integer(10..=60_000), 1_000)?,
            check_timeout_ms: keys.get("check_timeout_ms", Integer(10..=60_000), 2_000)?,
            ends_calls: keys.get("ends_calls", Flag, false)?,
        };
        keys.finish(stock)
    }
}
