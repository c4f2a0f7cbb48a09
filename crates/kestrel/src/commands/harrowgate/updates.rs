//! A party's updates, as lines to follow or as a CSV statement.

use std::{
    io::{self, Write},
    time::Duration,
};

use alloy_primitives::U64;
use anstream::eprintln;
use anyhow::{Context, ensure};
use kestrel_ledger::statement::as_text;
use rayon::prelude::*;
use serde_json::{Value, json};

use super::{
    output::{cell, number},
    session::{RETRY_INTERVAL, Session, explain, is_passing},
};
use crate::client::ClientError;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PAGE: u64 = 10_000;

/// What a line shows after its number, time and kind.
const DETAILS: &[&str] = &[
    "amount",
    "free",
    "allocated",
    "backing",
    "state",
    "id",
    "leg",
    "wallet",
    "transaction",
    "day",
    "blockNumber",
    "party",
    "participant",
    "builder",
    "generation",
    "name",
    "requested",
    "returnOf",
    "returned",
    "reason",
    "count",
    "by",
    "details",
];
const STATEMENT: &[&str] = &[
    "seq",
    "time",
    "kind",
    "amount",
    "free",
    "allocated",
    "id",
    "owner",
    "recipient",
    "state",
    "remaining",
    "leg",
    "blockNumber",
];
/// The last columns of a statement, which come from an update's `details`.
const PAYMENT: &[&str] = &["reference", "beneficiary"];

#[derive(clap::Args)]
pub struct Args {
    /// Start after the update with this number
    #[arg(long, value_name = "SEQ", default_value_t = 0)]
    after: u64,
    /// Keep printing updates as they come, through outages, until interrupted
    #[arg(long, short)]
    follow: bool,
}

/// Reads updates in order, and refuses to pass over a gap.
struct Reader<'a> {
    session: &'a Session,
    after: u64,
    /// The latest update when the first page was read.
    end: Option<u64>,
}

impl Reader<'_> {
    fn is_done(&self) -> bool {
        self.end.is_some_and(|end| self.after >= end)
    }

    async fn fetch(&self) -> Result<Value, ClientError> {
        let params = json!({ "after": U64::from(self.after), "limit": U64::from(PAGE) });
        self.session.call("getUpdates", params).await
    }

    fn accept<'p>(&mut self, page: &'p Value) -> anyhow::Result<&'p [Value]> {
        let (updates, last) = (page["updates"].as_array())
            .zip(number(&page["last"]))
            .context("Harrowgate's reply is not a page of updates")?;
        self.end.get_or_insert(last);
        for update in updates {
            let seq = number(&update["seq"]).context("an update has no number")?;
            // The numbers jump at a restore, whose update says which one it follows.
            let previous = number(&update["previous"]).or(seq.checked_sub(1));
            ensure!(previous == Some(self.after), "update {} is missing", self.after + 1);
            self.after = seq;
        }
        Ok(updates)
    }
}

pub async fn print(session: &Session, args: Args) -> anyhow::Result<()> {
    let mut reader = Reader { session, after: args.after, end: None };
    while args.follow || !reader.is_done() {
        let page = match reader.fetch().await {
            Err(error) if args.follow && reader.end.is_some() && is_passing(&error) => {
                eprintln!("waiting for Harrowgate: {error}");
                tokio::time::sleep(RETRY_INTERVAL).await;
                continue;
            }
            page => page.map_err(explain)?,
        };
        let updates = reader.accept(&page)?;
        let text = if session.output.json { Value::to_string } else { line };
        let lines: String = updates.par_iter().map(|update| text(update) + "\n").collect();
        io::stdout().write_all(lines.as_bytes())?;
        if args.follow && updates.len() < PAGE as usize {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn line(update: &Value) -> String {
    let [seq, time, kind] = ["seq", "time", "kind"].map(|key| cell(update, key));
    // An allocation's banks can be looked up by its ID, and a movement's cannot.
    let banks = ["owner", "recipient"].iter().filter(|_| update["state"].is_null());
    let details = DETAILS.iter().chain(banks).filter(|key| !update[**key].is_null());
    let details: Vec<_> = details.map(|key| format!("{key}={}", cell(update, key))).collect();
    format!("{seq:>6}  {time}  {kind:<20}  {}", details.join(" "))
}

/// Writes every update past `after` as CSV, up to the latest one when it started.
pub async fn statement(session: &Session, after: u64) -> anyhow::Result<()> {
    if session.output.json {
        return print(session, Args { after, follow: false }).await;
    }
    let mut reader = Reader { session, after, end: None };
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record([STATEMENT, PAYMENT].concat())?;
    while !reader.is_done() {
        let page = reader.fetch().await.map_err(explain)?;
        let rows: Vec<_> = reader.accept(&page)?.par_iter().map(row).collect();
        rows.iter().try_for_each(|row| csv.write_record(row))?;
        let written = std::mem::replace(&mut csv, csv::Writer::from_writer(Vec::new()));
        io::stdout().write_all(&written.into_inner()?)?;
    }
    Ok(())
}

fn row(update: &Value) -> Vec<String> {
    let payment = PAYMENT.iter().map(|key| cell(&update["details"], key));
    STATEMENT.iter().map(|key| cell(update, key)).chain(payment).map(as_text).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payers_text_stays_text() {
        let update = json!({ "details": { "reference": "=cmd()", "beneficiary": "A\r\nB" } });
        assert_eq!(row(&update)[STATEMENT.len()..], ["'=cmd()", "A\u{fffd}\u{fffd}B"]);
    }

    #[test]
    fn dropping_one_apostrophe_gives_each_text_back() {
        for text in ["-17", "'-17", "''-17", "'", "'t Hooft", " 'a", "O'Neil", ""] {
            let cell = as_text(text.into());
            assert_eq!(cell.strip_prefix('\'').unwrap_or(&cell), text);
        }
    }

    #[test]
    fn a_name_is_never_a_formula() {
        assert_eq!(
            ["=1+1", " @a", "1.5"].map(|cell| as_text(cell.into())),
            ["'=1+1", "' @a", "1.5"]
        );
    }

    #[test]
    fn a_spreadsheet_that_splits_at_semicolons_finds_no_formula() {
        for (text, written) in [
            ("x;=6*7;y", "x;'=6*7;y"),
            ("=1; +2;@3", "'=1;' +2;'@3"),
            ("x;\"=6*7&\";y", "x;'\"=6*7&\";y"),
            ("x;'y;＝z", "x;''y;'＝z"),
            ("a; b;", "a; b;"),
        ] {
            let update = json!({ "details": { "reference": text } });
            assert_eq!(row(&update)[STATEMENT.len()], written);
        }
    }
}
