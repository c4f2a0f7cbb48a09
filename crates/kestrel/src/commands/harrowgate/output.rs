//! Harrowgate's replies as text for people.

use std::{
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use alloy_primitives::U64;
use serde::Deserialize;
use serde_json::Value;
use tabwriter::TabWriter;

use super::coins::Coins;

/// The last millisecond that RFC 3339 can write.
const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_999;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints one object, a line for each of `keys` that it has.
    pub fn record(self, record: &Value, keys: &[&str]) -> io::Result<()> {
        if self.json {
            return print_json(record);
        }
        let mut out = TabWriter::new(io::stdout().lock());
        for key in keys.iter().filter(|key| !record[**key].is_null()) {
            writeln!(out, "{key}\t{}", cell(record, key))?;
        }
        out.flush()
    }

    /// Prints objects as rows, under a heading for each of `keys`.
    pub fn table(self, rows: &[Value], keys: &[&str]) -> io::Result<()> {
        if self.json {
            return print_json(&rows);
        }
        let mut out = TabWriter::new(io::stdout().lock());
        writeln!(out, "{}", keys.join("\t"))?;
        for row in rows {
            let cells: Vec<String> = keys.iter().map(|key| cell(row, key)).collect();
            writeln!(out, "{}", cells.join("\t"))?;
        }
        out.flush()
    }
}

fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)
}

/// One field of a reply as text: coins, times and counts in decimal, and no control characters.
pub fn cell(record: &Value, key: &str) -> String {
    let value = &record[key];
    let decimal = match key {
        "amount" | "held" | "free" | "allocated" | "remaining" | "reduce" | "backing"
        | "balance" | "returned" | "requested" | "opening" | "closing" => {
            Coins::deserialize(value).ok().map(|coins| coins.to_string())
        }
        "time" | "expiresAt" | "closesBy" | "settledAt" | "closedAt" => number(value).map(time),
        "seq" | "count" | "protocolVersion" | "blockNumber" | "epoch" | "entry" | "generation" => {
            number(value).map(|number| number.to_string())
        }
        _ => None,
    };
    decimal.unwrap_or_else(|| match value {
        Value::Null => String::new(),
        Value::String(text) => text.replace(char::is_control, "\u{fffd}"),
        Value::Object(fields) => {
            let pairs = fields.keys().map(|key| format!("{key}={}", cell(value, key)));
            pairs.collect::<Vec<_>>().join(" ")
        }
        other => other.to_string(),
    })
}

pub fn number(value: &Value) -> Option<u64> {
    U64::deserialize(value).ok().map(|number| number.to())
}

pub(super) fn time(unix_ms: u64) -> String {
    if unix_ms > END_OF_YEAR_9999_MS {
        return "after 9999".to_owned();
    }
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn cells_are_decimal_and_carry_no_terminal_codes() {
        let record = json!({
            "pending": { "reduce": "0x6f05b59d3b20000" },
            "time": "0x3e9",
            "expiresAt": "0xffffffffffffffff",
            "owner": "a\tb\u{1b}[2J",
        });
        let cells =
            ["pending", "time", "expiresAt", "owner", "absent"].map(|key| cell(&record, key));
        let owner = "a\u{fffd}b\u{fffd}[2J";
        assert_eq!(cells, ["reduce=0.5", "1970-01-01T00:00:01.001Z", "after 9999", owner, ""]);
    }
}
