//! The `[load]` keys, which each phase may override.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, IntoStaticStr, VariantArray};

use super::section::{Flag, Integer, Number, Parsed, Range, SHARE, Section, ZIPF};

/// A shuffled batch is planned at one instant, and sent over this long.
pub const SHUFFLE_SPREAD: Duration = Duration::from_millis(200);

const RATE: Number = Number(0.0..=1e6);

/// Why a leg cannot settle even when it is sent.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BadLeg {
    Missing,
    Revoked,
    Unaccepted,
    Expired,
    Overdrawn,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EditKind {
    Create,
    TopUp,
    Reduce,
    Accept,
    WithdrawAcceptance,
    Revoke,
}

/// Which application a transaction calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum CallKind {
    Swap,
    Mint,
    Payout,
    Signature,
}

/// What is wrong with every leg of a burst.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BurstKind {
    /// Its `ref` is the payout contract's counter, and its allocation is revoked.
    Counter,
    /// The counter also picks one of several revoked allocations.
    VaryingAllocation,
    /// The counter also sets the amount, which is always too much.
    VaryingAmount,
    /// Its ID has settled.
    RepeatedId,
    /// It claims the same deposit as the others, which does not exist.
    FalseClaim,
}

impl EditKind {
    /// Whether it can break a leg.
    pub fn is_harmful(self) -> bool {
        matches!(self, Self::Reduce | Self::WithdrawAcceptance | Self::Revoke)
    }
}

/// The relative frequency of every variant. At least one is above 0.
#[derive(Clone, Debug, PartialEq)]
pub struct Weights<T>(pub Vec<(T, f64)>);

impl<T: Copy + VariantArray + Into<&'static str>> Weights<T> {
    fn new(weights: &[f64]) -> Self {
        Self(T::VARIANTS.iter().copied().zip(weights.iter().copied()).collect())
    }

    fn read(parent: &mut Section, key: &'static str, or: &Self) -> Parsed<Self> {
        let written = parent.has(key);
        let mut table = parent.table(key)?;
        if !written {
            return Ok(or.clone());
        }
        let read = |&name: &T| table.get(name.into(), Number(0.0..=1e12), 0.0);
        let weights = T::VARIANTS.iter().map(read).collect::<Parsed<Vec<_>>>()?;
        let weights = table.finish(weights)?;
        if weights.iter().all(|&weight| weight == 0.0) {
            return Err(parent.error(key, "needs a weight above 0"));
        }
        Ok(Self::new(&weights))
    }
}

/// Each field is the key of the same name.
#[derive(Clone, Debug, PartialEq)]
pub struct Load {
    pub tx_per_s: f64,
    pub leg_share: f64,
    pub contract_leg_share: f64,
    pub erc20_share: f64,
    pub unknown_token_share: f64,
    pub respend_share: f64,
    pub contract_share: f64,
    pub contract_mix: Weights<CallKind>,
    pub sender_zipf: f64,
    pub receiver_zipf: f64,
    pub allocation_zipf: f64,
    pub bad_leg_share: f64,
    pub bad_leg_mix: Weights<BadLeg>,
    pub batch_share: f64,
    pub batch_size: RangeInclusive<u32>,
    pub shuffle_share: f64,
    pub resend_share: f64,
    pub resend_shed: bool,
    pub polls_per_s: f64,
    pub stock_share: f64,
    pub balance_reads_per_s: f64,
    pub receipt_reads_per_s: f64,
    pub edits_per_s: f64,
    pub edit_mix: Weights<EditKind>,
    pub aim_share: f64,
    pub edit_bank: u32,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            tx_per_s: 1500.0,
            leg_share: 0.08,
            contract_leg_share: 0.0,
            erc20_share: 0.46,
            unknown_token_share: 0.0,
            respend_share: 0.0,
            contract_share: 0.0,
            contract_mix: Weights::new(&[1.0; 4]),
            sender_zipf: 0.6,
            receiver_zipf: 0.8,
            allocation_zipf: 0.6,
            bad_leg_share: 0.01,
            bad_leg_mix: Weights::new(&[1.0; 5]),
            batch_share: 0.05,
            batch_size: 2..=8,
            shuffle_share: 0.1,
            resend_share: 0.0,
            resend_shed: false,
            polls_per_s: 0.1,
            stock_share: 0.0,
            balance_reads_per_s: 0.0,
            receipt_reads_per_s: 0.0,
            edits_per_s: 3000.0,
            edit_mix: Weights::new(&[20.0, 25.0, 13.0, 21.0, 3.0, 18.0]),
            aim_share: 0.0,
            edit_bank: 0,
        }
    }
}

impl Load {
    pub fn has_stock_clients(&self) -> bool {
        self.stock_share + self.balance_reads_per_s + self.receipt_reads_per_s > 0.0
    }

    /// This load with the keys that `keys` sets.
    pub(super) fn overridden(&self, keys: &mut Section, banks: u32) -> Parsed<Self> {
        let blamed = if keys.has("erc20_share") { "erc20_share" } else { "leg_share" };
        let batch_size = Range(Integer(1..=65_536));
        let load = Self {
            tx_per_s: keys.get("tx_per_s", RATE, self.tx_per_s)?,
            leg_share: keys.get("leg_share", SHARE, self.leg_share)?,
            contract_leg_share: keys.get("contract_leg_share", SHARE, self.contract_leg_share)?,
            erc20_share: keys.get("erc20_share", SHARE, self.erc20_share)?,
            unknown_token_share: keys.get(
                "unknown_token_share",
                SHARE,
                self.unknown_token_share,
            )?,
            respend_share: keys.get("respend_share", SHARE, self.respend_share)?,
            contract_share: keys.get("contract_share", SHARE, self.contract_share)?,
            contract_mix: Weights::read(keys, "contract_mix", &self.contract_mix)?,
            sender_zipf: keys.get("sender_zipf", ZIPF, self.sender_zipf)?,
            receiver_zipf: keys.get("receiver_zipf", ZIPF, self.receiver_zipf)?,
            allocation_zipf: keys.get("allocation_zipf", ZIPF, self.allocation_zipf)?,
            bad_leg_share: keys.get("bad_leg_share", SHARE, self.bad_leg_share)?,
            bad_leg_mix: Weights::read(keys, "bad_leg_mix", &self.bad_leg_mix)?,
            batch_share: keys.get("batch_share", SHARE, self.batch_share)?,
            batch_size: keys.get("batch_size", batch_size, self.batch_size.clone())?,
            shuffle_share: keys.get("shuffle_share", SHARE, self.shuffle_share)?,
            resend_share: keys.get("resend_share", SHARE, self.resend_share)?,
            resend_shed: keys.get("resend_shed", Flag, self.resend_shed)?,
            polls_per_s: keys.get("polls_per_s", Number(0.0..=1000.0), self.polls_per_s)?,
            stock_share: keys.get("stock_share", SHARE, self.stock_share)?,
            balance_reads_per_s: keys.get("balance_reads_per_s", RATE, self.balance_reads_per_s)?,
            receipt_reads_per_s: keys.get("receipt_reads_per_s", RATE, self.receipt_reads_per_s)?,
            edits_per_s: keys.get("edits_per_s", RATE, self.edits_per_s)?,
            edit_mix: Weights::read(keys, "edit_mix", &self.edit_mix)?,
            aim_share: keys.get("aim_share", SHARE, self.aim_share)?,
            edit_bank: keys.get("edit_bank", Integer(0..=banks), self.edit_bank)?,
        };
        let (legs, erc20) = (load.leg_share, load.erc20_share);
        if legs + erc20 > 1.0 + 1e-9 {
            let problem = format!("makes leg_share ({legs}) plus erc20_share ({erc20}) exceed 1");
            return Err(keys.error(blamed, problem));
        }
        if legs + erc20 + load.contract_share > 1.0 + 1e-9 {
            let problem =
                format!("is more than leg_share ({legs}) and erc20_share ({erc20}) leave");
            return Err(keys.error("contract_share", problem));
        }
        Ok(load)
    }
}
