//! The `floods` and `heavy_flood` keys.

use super::section::{Integer, Parsed, Section};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    clap::ValueEnum,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Abuse {
    /// Withdrawals from allocations that do not exist, all at the wallet's next nonce
    BadLegs,
    /// Transactions that loop until they have burnt the most gas allowed
    MaxGas,
    /// Nonces whose predecessor never comes
    NonceGaps,
    /// A new key with no funds for each transaction
    Unfunded,
    /// Subscriptions to everything, on connections that are never read
    StalledSubscriber,
    /// Bad legs of 128 KiB from one wallet
    RefusedBytes,
    /// Bad legs of 16 KiB from many wallets
    RefusedCrowd,
    /// Many subscriptions to logs on one connection, and transactions that emit thousands
    LogSubscriptions,
    /// Large bodies that stop one byte short, and many small ones
    StalledBodies,
    /// Connections that send nothing
    IdleConnections,
    /// Large batches of sends that have no funds
    LargeBatches,
    /// Batches of calls that burn the most gas allowed
    HeavyCalls,
    /// HTTP/2 requests for large replies, which are cancelled
    CancelledReplies,
    /// On a private chain, a new token with each call, of which half are false
    FreshTokens,
    /// One bank's allocations, created as fast as it can
    ManyAllocations,
    /// The slowest operation for its gas, in transactions that are then refused
    HeavyUnpaid,
    /// The same, in transactions that pay
    HeavyPaid,
    /// One honest bank's 50 calls, each of which pays 400 new wallets
    Payouts,
    /// One honest bank's 20,000 transfers, in nonce order
    Payroll,
    /// Two honest clients with a connection each, one at the load's address and one at its own
    Bystanders,
}

impl Abuse {
    /// How many funded wallets it needs.
    pub fn wallets(self, per_s: u32, heavy: HeavyFlood) -> u32 {
        match self {
            Self::RefusedCrowd => 10 * per_s,
            Self::HeavyUnpaid | Self::HeavyPaid => heavy.wallets,
            Self::Bystanders => 2,
            _ => 1,
        }
    }
}

/// The shape of the floods `heavy-paid` and `heavy-unpaid`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HeavyFlood {
    pub wallets: u32,
    /// Of each transaction.
    pub gas: u32,
}

impl Default for HeavyFlood {
    fn default() -> Self {
        Self { wallets: 100, gas: 1 << 24 }
    }
}

impl HeavyFlood {
    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let Self { wallets, gas } = Self::default();
        let flood = Self {
            wallets: keys.get("wallets", Integer(1..=1_000_000), wallets)?,
            gas: keys.get("gas", Integer(120_000..=gas), gas)?,
        };
        keys.finish(flood)
    }
}
