//! What a coin stands for outside Kestrel, and how finely Harrowgate divides it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Amount;

/// A coin has this many decimal places on Kestrel.
pub const COIN_DECIMALS: u8 = 18;

/// A code in the form of ISO 4217, such as `EUR`. One coin is one unit of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Currency([u8; 3]);

impl Currency {
    /// ISO 4217's code for no currency.
    pub const NONE: Self = Self(*b"XXX");

    pub fn code(&self) -> &str {
        str::from_utf8(&self.0).expect("a code is ASCII")
    }

    /// A chain's currency never changes, so a new one must be no slip. Stored ones are not checked.
    pub fn listed(self) -> Result<Self, &'static str> {
        let listed = iso_currency::Currency::from_code(self.code());
        listed.map(|_| self).ok_or("ISO 4217 has no such code; XXX stands for no currency")
    }

    /// The places of its minor unit, if ISO 4217 gives it one.
    pub fn decimals(self) -> Option<Decimals> {
        let places = iso_currency::Currency::from_code(self.code())?.exponent()?;
        u8::try_from(places).ok()?.try_into().ok()
    }
}

impl FromStr for Currency {
    type Err = &'static str;

    fn from_str(code: &str) -> Result<Self, Self::Err> {
        let letters = <[u8; 3]>::try_from(code.as_bytes()).ok();
        let letters = letters.filter(|letters| letters.iter().all(u8::is_ascii_uppercase));
        letters.map(Self).ok_or("a currency is three capital letters, such as EUR")
    }
}

impl TryFrom<String> for Currency {
    type Error = &'static str;

    fn try_from(code: String) -> Result<Self, Self::Error> {
        code.parse()
    }
}

impl From<Currency> for String {
    fn from(currency: Currency) -> Self {
        currency.code().into()
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.code())
    }
}

/// How many decimal places an amount on Harrowgate may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Decimals(u8);

impl Decimals {
    /// As many as an amount has in ISO 20022.
    pub const ISO: Self = Self(5);

    /// The smallest amount that has no more places, in base units.
    pub const fn unit(self) -> Amount {
        Amount::pow(10, (COIN_DECIMALS - self.0) as u32)
    }

    pub fn allow(self, amount: Amount) -> bool {
        amount.is_multiple_of(self.unit())
    }
}

impl TryFrom<u8> for Decimals {
    type Error = &'static str;

    fn try_from(places: u8) -> Result<Self, Self::Error> {
        (places <= COIN_DECIMALS).then_some(Self(places)).ok_or("decimals must be from 0 to 18")
    }
}

impl FromStr for Decimals {
    type Err = &'static str;

    fn from_str(places: &str) -> Result<Self, Self::Err> {
        places.parse().unwrap_or(u8::MAX).try_into()
    }
}

impl From<Decimals> for u8 {
    fn from(decimals: Decimals) -> Self {
        decimals.0
    }
}

impl fmt::Display for Decimals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An amount as decimal coins, exactly and with no zeros at the end.
#[derive(Clone, Copy, Debug)]
pub struct InCoins(pub Amount);

impl fmt::Display for InCoins {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (coin, places) = (crate::genesis::COIN, COIN_DECIMALS.into());
        let exact = format!("{}.{:0places$}", self.0 / coin, self.0 % coin);
        f.pad(exact.trim_end_matches('0').trim_end_matches('.'))
    }
}
