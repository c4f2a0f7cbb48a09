//! The parameters that the operator may amend, and the values with which a chain goes on working.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::Params;

/// Raft entries store these, so a new one goes last. Each displays as its name in JSON.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "camelCase")]
pub enum Parameter {
    MinGasPrice,
    ShortestProofMs,
    LongestProofMs,
    TxBytes,
    TxGas,
    TxLegs,
    BlockBytes,
    BlockGas,
    BlockLegs,
    SenderOpen,
    BankOpen,
    BacklogRecords,
    BacklogBytes,
}

use Parameter::*;

/// Only what changes, so that two amendments of different parameters cannot undo each other.
pub type NewValues = BTreeMap<Parameter, u64>;

/// The first of each pair, multiplied by the number, is at most the second. A block is full once the
/// largest transaction might not fit, so with room for only one it would end after every payment.
const PAIRS: [(Parameter, u64, Parameter); 4] = [
    (ShortestProofMs, 1, LongestProofMs),
    (TxBytes, 2, BlockBytes),
    (TxGas, 2, BlockGas),
    (TxLegs, 2, BlockLegs),
];

/// A value with which the chain would stop, or take no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("must be from {least} to {most}{}", given.map(|it| format!(", given {it}")).unwrap_or_default())]
pub struct OutOfRange {
    pub parameter: Parameter,
    pub least: u64,
    pub most: u64,
    /// The other parameter that narrows the range.
    pub given: Option<Parameter>,
}

impl Parameter {
    /// The least values let a withdrawal through. The greatest are Ethereum's, or what the messages
    /// between nodes and their memory allow. Harrowgate applies these, so they are frozen for a version.
    pub fn range(self) -> RangeInclusive<u64> {
        match self {
            MinGasPrice => 0..=10u64.pow(15),
            ShortestProofMs | LongestProofMs => 0..=1_800_000,
            TxBytes => 1 << 10..=128 << 10,
            TxGas => 250_000..=1 << 24,
            TxLegs => 1..=256,
            BlockBytes => 64 << 10..=512 << 20,
            BlockGas => 10_000_000..=100_000_000_000,
            BlockLegs => 128..=98_304,
            SenderOpen => 256..=1 << 20,
            BankOpen => 1..=100_000_000,
            BacklogRecords => 10_000..=64_000_000,
            BacklogBytes => 16 << 20..=8 << 30,
        }
    }

    pub fn get(self, params: &Params) -> u64 {
        match self.field(&mut params.clone()) {
            Field::Wide(field) => *field,
            Field::Narrow(field) => u64::from(*field),
        }
    }

    fn field(self, params: &mut Params) -> Field<'_> {
        let limits = &mut params.limits;
        match self {
            MinGasPrice => Field::Wide(&mut params.min_gas_price),
            ShortestProofMs => Field::Wide(&mut params.proof_ms.0),
            LongestProofMs => Field::Wide(&mut params.proof_ms.1),
            TxBytes => Field::Narrow(&mut limits.tx_bytes),
            TxGas => Field::Wide(&mut limits.tx_gas),
            TxLegs => Field::Narrow(&mut limits.tx_legs),
            BlockBytes => Field::Wide(&mut limits.block_bytes),
            BlockGas => Field::Wide(&mut limits.block_gas),
            BlockLegs => Field::Narrow(&mut limits.block_legs),
            SenderOpen => Field::Narrow(&mut limits.sender_open),
            BankOpen => Field::Narrow(&mut limits.bank_open),
            BacklogRecords => Field::Wide(&mut limits.backlog_records),
            BacklogBytes => Field::Wide(&mut limits.backlog_bytes),
        }
    }

    fn out_of_range(self, given: Option<Self>) -> OutOfRange {
        let (least, most) = self.range().into_inner();
        OutOfRange { parameter: self, least, most, given }
    }
}

enum Field<'a> {
    Wide(&'a mut u64),
    Narrow(&'a mut u32),
}

impl Params {
    /// Only what `new` touches is checked, since an old genesis may be outside today's ranges.
    pub fn amended(&self, new: &NewValues) -> Result<Self, OutOfRange> {
        let mut params = self.clone();
        for (&parameter, &value) in new {
            if !parameter.range().contains(&value) {
                return Err(parameter.out_of_range(None));
            }
            match parameter.field(&mut params) {
                Field::Wide(field) => *field = value,
                Field::Narrow(field) => *field = value.try_into().expect("its range fits"),
            }
        }
        for (small, times, large) in PAIRS {
            let (least, most) =
                (small.get(&params).saturating_mul(times), large.get(&params) / times);
            if least <= large.get(&params) {
                continue;
            } else if new.contains_key(&large) {
                return Err(OutOfRange { least, ..large.out_of_range(Some(small)) });
            } else if new.contains_key(&small) {
                return Err(OutOfRange { most, ..small.out_of_range(Some(large)) });
            }
        }
        Ok(params)
    }
}
