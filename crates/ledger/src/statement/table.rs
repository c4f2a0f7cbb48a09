//! A statement as CSV. Its amounts are exact, however fine they are.

use std::fmt::{Display, LowerHex};

use kestrel_protocol::money::InCoins;

use super::{Entry, Page, printable, time};
use crate::rules::Boundary;

const COLUMNS: [&str; 17] = [
    "day",
    "entry",
    "time",
    "kind",
    "amount",
    "currency",
    "balance",
    "counterparty",
    "wallet",
    "reference",
    "beneficiary",
    "transaction",
    "id",
    "allocation",
    "blockNumber",
    "returnOf",
    "reason",
];
/// Some locales take the wide forms too.
const FORMULA_STARTS: [char; 9] = ['=', '+', '-', '@', '＝', '＋', '－', '＠', '\''];

pub fn write(page: &Page) -> String {
    let boundary = |kind, Boundary { time_ms, block, balance, .. }| Entry {
        kind,
        time_ms,
        balance,
        block_number: Some(block),
        ..Entry::default()
    };
    let opening = page.is_first.then(|| boundary("opening_balance", page.day.opening));
    let closing = page.is_last.then(|| boundary("closing_balance", page.day.closing));
    let rows = opening.iter().chain(page.entries).chain(&closing).map(|entry| row(page, entry));
    let heading = page.is_first.then(|| COLUMNS.map(String::from));
    let mut csv = csv::Writer::from_writer(Vec::new());
    for row in heading.into_iter().chain(rows) {
        csv.write_record(row).expect("memory takes any row");
    }
    String::from_utf8(csv.into_inner().expect("memory needs no flush")).expect("cells are text")
}

fn row(page: &Page, entry: &Entry) -> [String; COLUMNS.len()] {
    // The two balances book no update.
    let (is_entry, sign) = (entry.seq > 0, if entry.is_credit { "" } else { "-" });
    let text = |text: Option<&str>| text.map(|text| as_text(printable(text))).unwrap_or_default();
    [
        page.day.date.to_string(),
        shown(is_entry.then(|| entry.number())),
        time(entry.time_ms),
        entry.kind.into(),
        shown(is_entry.then(|| format!("{sign}{}", InCoins(entry.amount)))),
        page.day.currency.into(),
        InCoins(entry.balance).to_string(),
        text(entry.counterparty),
        hex(entry.wallet),
        text(entry.reference),
        text(entry.beneficiary),
        hex(entry.transaction),
        hex(entry.id),
        hex(entry.allocation),
        shown(entry.block_number),
        hex(entry.returned.map(|returned| returned.withdrawal)),
        text(entry.returned.map(|returned| returned.reason.as_str())),
    ]
}

fn shown(value: Option<impl Display>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn hex(value: Option<impl LowerHex>) -> String {
    value.map(|value| format!("{value:#x}")).unwrap_or_default()
}

/// Keeps a spreadsheet from taking a text for a formula. Many also start a cell at each semicolon,
/// whatever the quotes around it. Dropping one apostrophe at the start and after each semicolon
/// undoes this.
pub fn as_text(cell: String) -> String {
    let guarded = |part| {
        let bare = str::trim_start_matches(part, |it: char| it.is_whitespace() || it == '"');
        [if bare.starts_with(FORMULA_STARTS) { "'" } else { "" }, part]
    };
    cell.split_inclusive(';').flat_map(guarded).collect()
}
