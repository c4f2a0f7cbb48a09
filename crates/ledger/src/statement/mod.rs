//! A party's closed day, as the entries that changed its booked balance.
//!
//! A statement is written a page at a time, and no page depends on an earlier one's state. So any
//! replica can write any page, and memory does not grow with the day.

mod camt;
mod entries;
mod table;

use std::time::{Duration, UNIX_EPOCH};

use serde::Deserialize;

pub use camt::Unwritable;
pub use entries::{Booker, Entry};
pub use table::as_text;

use crate::rules::Day;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Format {
    #[serde(rename = "csv")]
    Csv,
    #[serde(rename = "camt.053")]
    Statement,
    #[serde(rename = "camt.054")]
    Notification,
}

/// Consecutive entries of one statement.
pub struct Page<'a> {
    pub party: &'a str,
    pub day: &'a Day,
    pub entries: &'a [Entry<'a>],
    pub is_first: bool,
    pub is_last: bool,
}

impl Page<'_> {
    /// The texts of all pages, one after another, are the document. Only camt ever has to round.
    /// By default it rounds what it could not write, and with `round` all that is finer than the currency.
    pub fn text(&self, format: Format, round: Option<bool>) -> Result<String, Unwritable> {
        match format {
            Format::Csv => Ok(table::write(self)),
            Format::Statement => camt::write(self, &camt::STATEMENT, round),
            Format::Notification => camt::write(self, &camt::NOTIFICATION, round),
        }
    }
}

fn time(unix_ms: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

/// XML has no way to write most control characters, and a terminal would obey them.
fn printable(text: &str) -> String {
    text.replace(|it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}'), "\u{fffd}")
}
