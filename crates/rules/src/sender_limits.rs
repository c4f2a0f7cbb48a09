//! What protocol version 1 held against a sender. Only its committed blocks need this.

use alloy_primitives::Log;
use kestrel_protocol::{Reason, gateway};
use serde::{Deserialize, Serialize};

/// Gas that a sender may run up at once, and the rate at which it is forgiven.
struct Budget {
    gas: u64,
    forgiven_gas_per_ms: u64,
}

/// For gas that is executed and then dropped, which pays no fee.
const DROPPED: Budget = Budget { gas: 48_000_000, forgiven_gas_per_ms: 10_000 };
/// The least that a drop counted for in version 1, where it cost a round trip and a rewind.
const MIN_DROP_GAS: u64 = 1_000_000;

/// For the [`heavy_gas`] of included transactions. A block's gas limit is sized for payments, which
/// run far faster for their gas than computation does.
const HEAVY: Budget = Budget { gas: 100_000_000, forgiven_gas_per_ms: 20_000 };
/// The most gas of one transaction that is not heavy.
const LIGHT_TX_GAS: u64 = 100_000;
/// Ethereum's 21,000, and enough calldata and computation for a token transfer.
const LIGHT_BASE_GAS: u64 = 25_000;
/// Enough for the gateway to check a recipient's name or pay a claim.
const LIGHT_LEG_GAS: u64 = 12_000;

/// The gas that a transaction used beyond what a simple one with the same effects would.
/// `storage_gas` is the price of the slots that it changed.
pub(crate) fn heavy_gas(gas_used: u64, storage_gas: u64, logs: &[Log]) -> u64 {
    let log_gas = |log: &Log| {
        let for_leg = if log.address == gateway::ADDRESS { LIGHT_LEG_GAS } else { 0 };
        for_leg + 375 * (1 + log.topics().len() as u64) + 8 * log.data.data.len() as u64
    };
    let light = LIGHT_BASE_GAS + storage_gas + logs.iter().map(log_gas).sum::<u64>();
    gas_used.saturating_sub(light.min(LIGHT_TX_GAS))
}

/// A sender's recent refusals and heavy transactions. Most senders have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SenderLimit {
    /// The timestamp as of which the rest holds.
    pub at_ms: u64,
    /// The nonce of the sender's latest refusal at its next nonce, under version 1.
    refused_nonce: Option<u64>,
    dropped_gas: u64,
    heavy_gas: u64,
}

impl SenderLimit {
    /// This limit at a later timestamp.
    pub fn at(self, now_ms: u64) -> Self {
        let elapsed_ms = now_ms.saturating_sub(self.at_ms);
        let left = |gas: u64, budget: Budget| {
            gas.saturating_sub(elapsed_ms.saturating_mul(budget.forgiven_gas_per_ms))
        };
        Self {
            at_ms: now_ms,
            refused_nonce: self.refused_nonce,
            dropped_gas: left(self.dropped_gas, DROPPED),
            heavy_gas: left(self.heavy_gas, HEAVY),
        }
    }

    /// Whether version 1 refuses nonces above `next_nonce`, because it refused that one.
    pub fn blocks_in_v1(&self, next_nonce: u64) -> bool {
        self.refused_nonce == Some(next_nonce)
    }

    /// A sender that has spent a budget is refused without being executed.
    pub fn check_budgets(&self) -> Result<(), Reason> {
        if self.dropped_gas >= DROPPED.gas {
            Err(Reason::DropBudgetSpent)
        } else if self.heavy_gas >= HEAVY.gas {
            Err(Reason::GasBudgetSpent)
        } else {
            Ok(())
        }
    }

    pub fn after_refusal(self, nonce: u64, wasted_gas: u64) -> Self {
        let cost = if wasted_gas == 0 { 0 } else { wasted_gas.max(MIN_DROP_GAS) };
        Self { refused_nonce: Some(nonce), dropped_gas: self.dropped_gas + cost, ..self }
    }

    pub fn after_heavy(self, gas: u64) -> Self {
        Self { heavy_gas: self.heavy_gas + gas, ..self }
    }

    /// What the cross-block state's digest covers. No transaction has the nonce `u64::MAX`.
    pub fn words(&self) -> [u64; 4] {
        [self.at_ms, self.refused_nonce.unwrap_or(u64::MAX), self.dropped_gas, self.heavy_gas]
    }
}
