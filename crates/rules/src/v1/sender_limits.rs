//! What protocol version 1 held against a sender.

use std::collections::BTreeSet;

use alloy_primitives::{Address, Log, map::AddressMap};
use kestrel_protocol::{Reason, gateway};
use serde::{Deserialize, Serialize};

/// The most senders with a [`SenderLimit`]. Past it, the oldest is forgotten.
const MAX_SENDERS: usize = 65_536;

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
    /// The nonce of the sender's latest refusal at its next nonce.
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

    /// Whether nonces above `next_nonce` are refused, because that one was.
    pub fn blocks_after(&self, next_nonce: u64) -> bool {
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

/// The senders that have a limit. Later versions add none and obey none, but their manifests cover
/// those that are left until each has expired.
#[derive(Clone, Debug, Default)]
pub(crate) struct SenderLimits {
    by_sender: AddressMap<SenderLimit>,
    by_age: BTreeSet<(u64, Address)>,
}

impl SenderLimits {
    /// `sender`'s limit as of `now_ms`.
    pub fn get(&self, sender: Address, now_ms: u64) -> SenderLimit {
        self.by_sender.get(&sender).copied().unwrap_or_default().at(now_ms)
    }

    /// Returns the limit that it replaces.
    pub fn set(&mut self, sender: Address, new: Option<SenderLimit>) -> Option<SenderLimit> {
        let old = self.by_sender.remove(&sender);
        if let Some(old) = old {
            self.by_age.remove(&(old.at_ms, sender));
        }
        if let Some(new) = new {
            self.by_sender.insert(sender, new);
            self.by_age.insert((new.at_ms, sender));
        }
        old
    }

    /// The sender whose limit has to go, because it is `carry_ms` old or there are too many.
    pub fn first_forgiven(&self, now_ms: u64, carry_ms: u64) -> Option<Address> {
        let (at_ms, sender) = self.by_age.first()?;
        let over = at_ms.saturating_add(carry_ms) <= now_ms || self.by_age.len() > MAX_SENDERS;
        over.then_some(*sender)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Address, SenderLimit)> {
        self.by_age.iter().map(|(_, sender)| (*sender, self.by_sender[sender]))
    }
}
