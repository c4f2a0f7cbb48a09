//! Durations as people type them: `2s`, `250ms`, `5s..20s`.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

/// No time to settle, hold time or token's life may be longer.
const LONGEST: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Millis(pub u64);

/// One duration, or `low..high`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct MillisRange(pub Millis, pub Millis);

impl FromStr for Millis {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match kestrel_net::duration::parse(text)? {
            duration if duration <= LONGEST => Ok(Self(duration.as_millis() as u64)),
            _ => Err(format!("{text:?} is longer than a day")),
        }
    }
}

impl FromStr for MillisRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (low, high) = text.split_once("..").unwrap_or((text, text));
        let range = Self(low.parse()?, high.parse()?);
        if range.0 > range.1 {
            return Err(format!("{text:?} starts after it ends"));
        }
        Ok(range)
    }
}

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_multiple_of(1000) {
            write!(f, "{}s", self.0 / 1000)
        } else {
            write!(f, "{}ms", self.0)
        }
    }
}

impl fmt::Display for MillisRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 == self.1 { self.0.fmt(f) } else { write!(f, "{}..{}", self.0, self.1) }
    }
}

macro_rules! stored_as_text {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(value: $name) -> Self {
                value.to_string()
            }
        }
    )*};
}
stored_as_text!(Millis, MillisRange);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_parse_and_print() {
        assert_eq!("1.5s".parse(), Ok(MillisRange(Millis(1500), Millis(1500))));
        assert_eq!("250ms..20S".parse::<MillisRange>().unwrap().to_string(), "250ms..20s");
        assert_eq!("1day".parse(), Ok(Millis(86_400_000)));
        for bad in ["", "15", "20s..5s", "5s..", "25h"] {
            assert!(bad.parse::<MillisRange>().is_err(), "{bad}");
        }
    }
}
