//! Keeps refusals free for a mistake, and useless for a flood.
//!
//! A refused transaction pays nothing, yet every replica stores it. So a sender owes its bytes, and
//! what it owes and what it has open must fit its allowance. Transactions that it pays for clear the
//! debt quickly, and time clears it slowly. Every node follows the same log, so they all agree.
//!
//! Amounts are in units of [`QUOTA_UNIT_BYTES`](kestrel_rpc_types::limits::QUOTA_UNIT_BYTES), each transaction's
//! rounded up.

mod saved;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub use self::saved::SavedDebts;
use alloy_primitives::{Address, map::AddressMap};
use kestrel_rpc_types::limits::{CROWDED_UNITS, FORGIVEN_UNITS_PER_S, LEAST_ALLOWANCE, PAID_UNITS};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

const FORGIVING_INTERVAL: Duration = Duration::from_secs(10);

type OnTheirWay = Arc<Mutex<AddressMap<u32>>>;

pub struct Backoff {
    debts: RwLock<Debts>,
    /// Whether so much is refused that a sender's allowance depends on what it has paid for.
    is_crowded: AtomicBool,
    /// What this node has let in and has yet to read from the log, for the senders that need watching.
    let_in: OnTheirWay,
}

struct Debts {
    by_sender: AddressMap<Debt>,
    /// The sum of what each owes beyond [`LEAST_ALLOWANCE`].
    excess: f64,
    forgiven_at: Instant,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Debt {
    units: f64,
    /// The sender's next nonce at its latest refusal.
    nonce: u64,
}

/// A transaction that asks to be let in.
pub struct Applicant {
    pub sender: Address,
    pub units: u32,
    /// Its sender's nonce in the last sealed block, which counts the transactions that it paid for.
    pub sealed_nonce: u64,
    /// Whether it is sure to pay: it has that nonce, and too little gas to do anything refusable.
    pub must_pay: bool,
}

/// Counts a transaction until it shows among the open ones.
pub struct LetIn(Option<(OnTheirWay, Address, u32)>);

impl Backoff {
    pub fn new(now: Instant) -> Self {
        let debts = Debts { by_sender: AddressMap::default(), excess: 0.0, forgiven_at: now };
        Self { debts: RwLock::new(debts), is_crowded: false.into(), let_in: Arc::default() }
    }

    /// `quota` is the most that any sender may have open, and `open` says what this one has.
    pub fn let_in(&self, tx: &Applicant, quota: u32, open: impl Fn() -> u32) -> Option<LetIn> {
        let is_crowded = self.is_crowded.load(Relaxed);
        if tx.units == 1 && !is_crowded && !self.debts.read().by_sender.contains_key(&tx.sender) {
            return Some(LetIn(None));
        }
        // A transaction moves from here to the open ones and on to the debts, so they are read in
        // that order.
        let mut let_in = self.let_in.lock();
        let (on_its_way, open) = (let_in.get(&tx.sender).copied().unwrap_or(0), open());
        let debt = self.debts.read().by_sender.get(&tx.sender).copied();
        let earned = |payments: u64| payments as f64 * PAID_UNITS;
        let allowance = match is_crowded {
            true => (LEAST_ALLOWANCE + earned(tx.sealed_nonce)).min(quota.into()),
            false => quota.into(),
        };
        let room = match debt {
            // What it has paid for since is always room, so that it recovers in a few blocks.
            Some(debt) => {
                (allowance - debt.units).max(earned(tx.sealed_nonce.saturating_sub(debt.nonce)))
            }
            None if is_crowded => allowance,
            // The quota has its own check, which lets the last transaction overhang.
            None => allowance + f64::from(tx.units),
        };
        let fits = f64::from(open + on_its_way + tx.units) <= room;
        (fits || (tx.must_pay && tx.units == 1 && on_its_way == 0)).then(|| {
            let_in.insert(tx.sender, on_its_way + tx.units);
            LetIn(Some((self.let_in.clone(), tx.sender, tx.units)))
        })
    }

    /// For a record that will never pay, because it is a copy.
    pub fn charge(&self, sender: Address, units: u32, nonce: u64) {
        self.debts.write().charge(sender, units, nonce);
    }

    /// Takes in a finalized block: the senders who paid, and each refusal's sender, units and next nonce.
    pub fn settle(
        &self,
        paid: impl Iterator<Item = Address>,
        refused: impl Iterator<Item = (Address, u32, u64)>,
        now: Instant,
    ) {
        let mut debts = self.debts.write();
        refused.for_each(|(sender, units, next_nonce)| debts.charge(sender, units, next_nonce));
        if !debts.by_sender.is_empty() {
            paid.for_each(|sender| debts.add(sender, -PAID_UNITS));
        }
        debts.forgive(now);
    }

    /// `at_risk` is what is being refused, or may be, and is not yet anybody's debt.
    pub fn watch(&self, at_risk: u64) {
        let is_crowded = self.debts.read().excess + at_risk as f64 > CROWDED_UNITS;
        if self.is_crowded.swap(is_crowded, Relaxed) != is_crowded {
            tracing::warn!(
                is_crowded,
                "the allowance of senders that have paid little has changed"
            );
            metrics::gauge!("kestrel_rpc_refusals_crowded").set(u8::from(is_crowded));
        }
    }
}

impl Debts {
    fn charge(&mut self, sender: Address, units: u32, nonce: u64) {
        let debt = self.by_sender.entry(sender).or_default();
        debt.nonce = debt.nonce.max(nonce);
        self.add(sender, units.into());
    }

    fn add(&mut self, sender: Address, units: f64) {
        let Some(debt) = self.by_sender.get_mut(&sender) else { return };
        self.excess += excess(debt.units + units) - excess(debt.units);
        debt.units += units;
        if debt.units <= 0.0 {
            self.by_sender.remove(&sender);
        }
    }

    /// All debtors share one rate, so that more wallets gain a flood nothing.
    fn forgive(&mut self, now: Instant) {
        let elapsed = now - self.forgiven_at;
        if elapsed >= FORGIVING_INTERVAL {
            let each = elapsed.as_secs_f64() * FORGIVEN_UNITS_PER_S / self.by_sender.len() as f64;
            self.by_sender.retain(|_, debt| {
                debt.units -= each;
                debt.units > 0.0
            });
            self.excess = self.by_sender.values().map(|debt| excess(debt.units)).sum();
            self.forgiven_at = now;
        }
    }
}

fn excess(units: f64) -> f64 {
    (units - LEAST_ALLOWANCE).max(0.0)
}

impl LetIn {
    /// False for a small transaction whose sender needs no watching.
    pub fn is_counted(&self) -> bool {
        self.0.is_some()
    }
}

impl Drop for LetIn {
    fn drop(&mut self) {
        let Some((on_their_way, sender, units)) = self.0.take() else { return };
        let mut let_in = on_their_way.lock();
        match let_in[&sender] - units {
            0 => let_in.remove(&sender),
            left => let_in.insert(sender, left),
        };
    }
}

#[cfg(test)]
mod tests;
