//! The banks that a chain opens with.

use std::collections::BTreeMap;

use alloy_primitives::U256;
use anyhow::{Context, ensure};
use kestrel_ledger::rules::Registry;
use serde::{Deserialize, Serialize};

use super::chain::coins;

const MAX_BANKS: usize = 10_000;
pub(super) const USUAL_CASH: &str = "1000000000";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "banks must be a number, or a table with a line such as alder = \"2500.75\" for each"
)]
pub enum Banks {
    /// This many, named `bank-01` and on, with equal cash.
    Numbered(u32),
    /// Each one's opening cash, in coins.
    Named(BTreeMap<String, String>),
}

impl Banks {
    pub(super) fn count(&self) -> usize {
        match self {
            Self::Numbered(count) => *count as usize,
            Self::Named(banks) => banks.len(),
        }
    }

    /// Each bank's opening cash, where `bank_cash` is that of a numbered one.
    pub(super) fn opening(&self, bank_cash: &str) -> anyhow::Result<BTreeMap<String, U256>> {
        ensure!((1..=MAX_BANKS).contains(&self.count()), "banks: must be from 1 to {MAX_BANKS}");
        match self {
            Self::Numbered(count) => {
                let cash = coins(bank_cash).context("bank_cash")?;
                Ok((1..=*count).map(|bank| (format!("bank-{bank:02}"), cash)).collect())
            }
            Self::Named(banks) => {
                ensure!(
                    bank_cash == USUAL_CASH,
                    "bank_cash: leave it out, since each bank has its own"
                );
                let open = |name: &str, cash| {
                    Registry::default().check_new_name(name)?;
                    anyhow::Ok((name.to_owned(), coins(cash)?))
                };
                let banks = banks.iter();
                banks
                    .map(|(name, cash)| open(name, cash).with_context(|| format!("banks.{name:?}")))
                    .collect()
            }
        }
    }
}
