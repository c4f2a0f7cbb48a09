//! Closed business days, and their statements.

use std::io::{self, Write};

use anyhow::Context;
use kestrel_ledger::rules::Date;
use serde_json::{Value, json};

use super::session::Session;

const DAY: &[&str] = &["day", "currency", "opening", "closing", "closedAt", "blockNumber"];

/// How to write a closed day's statement.
#[derive(clap::Args)]
pub struct Form {
    /// camt.053 is ISO 20022's statement, and camt.054 its notification of the same entries [default: csv]
    #[arg(long, value_parser = ["csv", "camt.053", "camt.054"], requires = "day", conflicts_with = "json")]
    format: Option<String>,
    /// In camt, round to the currency's decimal places, and not to five. Each rounded amount says so
    #[arg(long, requires = "format")]
    round: bool,
    /// In camt, fail rather than round an amount
    #[arg(long, requires = "format", conflicts_with = "round")]
    exact: bool,
}

/// Writes the statement of the session's party, or of `bank`. With `--json`, each page is a line.
pub async fn statement(
    session: &Session,
    bank: Option<String>,
    day: Date,
    Form { format, round, exact }: Form,
) -> anyhow::Result<()> {
    let format = (!session.output.json).then(|| format.unwrap_or("csv".into()));
    let round = (round || exact).then_some(round);
    let mut params =
        json!({ "bank": bank, "day": day.to_string(), "format": format, "round": round });
    let mut page = session.read_patiently("getStatement", &params).await?;
    loop {
        match page["text"].as_str() {
            Some(text) => io::stdout().write_all(text.as_bytes())?,
            None => writeln!(io::stdout(), "{page}")?,
        }
        params["cursor"] = page["cursor"].take();
        if params["cursor"].is_null() {
            return Ok(());
        }
        let next = session.read_patiently("getStatement", &params).await;
        page = next.context("the statement is incomplete, so discard it")?;
    }
}

pub async fn list(session: &Session, bank: Option<String>) -> anyhow::Result<()> {
    let days: Vec<Value> = session.list("listDays", "days", json!({ "bank": bank }), None).await?;
    Ok(session.output.table(&days, DAY)?)
}
