//! Amounts as people write them: decimal coins, never rounded.

use std::{fmt, str::FromStr};

use alloy_primitives::U128;
use kestrel_deploy::could_group_thousands;
use kestrel_protocol::{
    Amount,
    money::{COIN_DECIMALS, InCoins},
};
use serde::{Deserialize, Serialize};

const DECIMALS: usize = COIN_DECIMALS as usize;

/// A hex quantity of base units in JSON, and decimal coins everywhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Coins(U128);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAmount {
    #[error("write an amount of coins with digits and at most one point, such as 1250.75")]
    NotDecimal,
    #[error(
        "that could have a thousands separator or a decimal point: leave out the point for the \
         first, or the last zeros for the second"
    )]
    Ambiguous,
    #[error("a coin has only {DECIMALS} decimal places")]
    TooPrecise,
    #[error("that is more cash than there can be")]
    TooLarge,
    #[error("the amount must be more than zero")]
    Zero,
}

impl FromStr for Coins {
    type Err = BadAmount;

    fn from_str(text: &str) -> Result<Self, BadAmount> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let digits = format!("{whole}{fraction}");
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(BadAmount::NotDecimal);
        }
        // With another last digit, a chain of two decimal places refuses it, and one of three needs it.
        if could_group_thousands(text) && text.ends_with('0') {
            return Err(BadAmount::Ambiguous);
        }
        let fraction = fraction.trim_end_matches('0');
        if fraction.len() > DECIMALS {
            return Err(BadAmount::TooPrecise);
        }
        match format!("{whole}{fraction:0<DECIMALS$}").parse::<Amount>() {
            Ok(0) => Err(BadAmount::Zero),
            Ok(units) => Ok(Self(U128::from(units))),
            Err(_) => Err(BadAmount::TooLarge),
        }
    }
}

impl fmt::Display for Coins {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        InCoins(self.0.to()).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::genesis::COIN;

    use super::*;

    #[test]
    fn amounts_are_read_and_written_exactly() {
        assert_eq!("1.5".parse(), Ok(Coins(U128::from(COIN * 3 / 2))));
        for text in ["100", "0.000000000000000001", "340282366920938463463.374607431768211455"] {
            assert_eq!(text.parse::<Coins>().unwrap().to_string(), text);
        }
        assert_eq!(".50".parse::<Coins>().unwrap().to_string(), "0.5");
        assert_eq!(Coins(U128::ZERO).to_string(), "0");
    }

    #[test]
    fn nothing_is_rounded_or_guessed() {
        for text in ["", ".", "1,000", "1e3", "-1", "+1", "0x10", "1.2.3", " 1", "١"] {
            assert_eq!(text.parse::<Coins>(), Err(BadAmount::NotDecimal), "{text:?}");
        }
        assert_eq!("0.0000000000000000001".parse::<Coins>(), Err(BadAmount::TooPrecise));
        assert_eq!("340282366920938463464".parse::<Coins>(), Err(BadAmount::TooLarge));
        for text in ["5.000", "250.000", "1.500", "12.340"] {
            assert_eq!(text.parse::<Coins>(), Err(BadAmount::Ambiguous), "{text:?}");
        }
        for text in ["5.00", "0.500", "1.125", "1000.000", "5.0000"] {
            assert!(text.parse::<Coins>().is_ok(), "{text:?}");
        }
        assert_eq!("0.00".parse::<Coins>(), Err(BadAmount::Zero));
    }
}
