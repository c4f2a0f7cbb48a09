//! `harrowgate_getStatement` and `harrowgate_listDays`.

use std::str::FromStr;

use alloy_primitives::{Address, B256};
use kestrel_raft::ReadTables;
use serde::Serialize;
use serde_json::json;

use super::{
    error::Error,
    fields::Fields,
    limits::{DAYS_PER_PAGE, UPDATES_PER_STATEMENT_PAGE},
    server::{Answer, Api},
    views::{Quantity, render},
};
use crate::{
    rules::{
        CommandError, Date, Day, Ledger, Numbering, Party, Recent, Registry, read_day, read_days,
    },
    statement::{Booker, Entry, Format, Page},
};

/// A client sees the two numbers as one.
#[derive(Clone, Copy)]
struct Cursor {
    /// Names the close, so that no document has pages from both sides of a restore.
    close: u64,
    /// The place of the last update that has been read.
    place: u64,
}

impl From<u128> for Cursor {
    fn from(packed: u128) -> Self {
        Self { close: (packed >> 64) as u64, place: packed as u64 }
    }
}

impl From<Cursor> for Quantity {
    fn from(Cursor { close, place }: Cursor) -> Self {
        Self(u128::from(close) << 64 | u128::from(place))
    }
}

/// The last day of a page, and then the number of its close. A client may also give a bare date.
#[derive(Clone, Copy)]
struct DaysCursor(Date, Option<u64>);

impl FromStr for DaysCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((date, close)) = text.split_once('/') else {
            return Ok(Self(text.parse()?, None));
        };
        Ok(Self(date.parse()?, Some(close.parse().or(Err("is not from this listing"))?)))
    }
}

/// What a page needs from the machine, read at one moment.
struct Reading {
    party: Party,
    day: Day,
    numbering: Numbering,
    /// The page books the updates past this place.
    after: u64,
    /// On any page but the first they begin one earlier, for the balance that the page starts from.
    updates: Recent,
}

impl Api {
    pub async fn get_statement(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let party = self.subject(caller, &mut fields)?;
        let date = fields.parsed("day")?;
        let format = fields.optional("format", Fields::take)?;
        let round = fields.optional("round", Fields::take)?;
        let cursor = fields.optional("cursor", Fields::amount)?.map(Cursor::from);
        let limit = fields.limit(UPDATES_PER_STATEMENT_PAGE, UPDATES_PER_STATEMENT_PAGE)?;
        fields.finish()?;
        let reading = self
            .replica
            .read(|ledger, tables| Reading::new(party, date, cursor, ledger, tables))?;
        let page = move |tables: &dyn ReadTables, registry: &Registry| {
            reading.page(limit as u64, format.map(|it| (it, round)), tables, registry)
        };
        self.history(page).await?
    }

    pub async fn list_days(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let party = self.subject(caller, &mut fields)?;
        let cursor: Option<DaysCursor> = fields.optional("cursor", Fields::parsed)?;
        let limit = fields.limit(DAYS_PER_PAGE, DAYS_PER_PAGE)?;
        fields.finish()?;
        let numbering = self.replica.read(|ledger, _| ledger.numbering(party));
        check_close(&numbering, cursor.and_then(|it| it.1))?;
        let answer = self.history(move |tables, _| {
            let mut days = read_days(party, cursor.map(|it| it.0), tables).peekable();
            let page = Vec::from_iter(days.by_ref().take(limit).map(|day| DayView::from(&day)));
            let cursor = days.peek().and(page.last()).map(|it| format!("{}/{}", it.day, it.seq.0));
            render(&json!({ "days": page, "cursor": cursor }))
        });
        answer.await
    }
}

fn check_close(numbering: &Numbering, close: Option<u64>) -> Result<(), Error> {
    match close.map(|close| numbering.place(close)) {
        Some(Err(undone)) => Err(Error::CloseUndone { generation: undone.generation }),
        _ => Ok(()),
    }
}

impl Reading {
    fn new(
        party: Party,
        date: Date,
        cursor: Option<Cursor>,
        ledger: &Ledger,
        tables: &dyn ReadTables,
    ) -> Result<Self, Error> {
        let (numbering, day) = (ledger.numbering(party), read_day(party, date, tables));
        check_close(&numbering, cursor.map(|cursor| cursor.close))?;
        let day = day.ok_or(CommandError::DayNotClosed)?;
        let (first, last) = (day.opening.place, day.closing.place);
        let after = match cursor {
            None => first,
            Some(Cursor { close, place }) if close == day.seq && first < place && place < last => {
                place
            }
            Some(_) => return Err(Error::invalid("cursor", "is not from this statement")),
        };
        let updates = ledger.updates(party, after - u64::from(after > first));
        Ok(Self { party, day, numbering, after, updates })
    }

    fn page(
        &self,
        limit: u64,
        format: Option<(Format, Option<bool>)>,
        tables: &dyn ReadTables,
        registry: &Registry,
    ) -> Answer {
        let Self { party, ref day, after, .. } = *self;
        let (is_first, end) = (after == day.opening.place, day.closing.place.min(after + limit));
        let wanted = (end - after) as usize + usize::from(!is_first);
        let updates = self.updates.read(wanted, tables);
        // The read runs again once the archive has given the rest.
        if updates.len() < wanted {
            return Err(kestrel_raft::Error::InDoubt.into());
        }
        let (before, updates) = updates.split_at(usize::from(!is_first));
        let balance = before.last().map_or(day.opening.balance, |it| it.free + it.allocated);
        let mut booker = Booker { party, registry, balance };
        let numbered = (after + 1..).map(|place| self.numbering.number(place)).zip(updates);
        let entries = Vec::from_iter(numbered.flat_map(|(seq, update)| booker.book(seq, update)));

        let (party, is_last) = (registry.name(party), end == day.closing.place);
        let page = Page { party, day, entries: &entries, is_first, is_last };
        Ok(render(&PageView {
            party,
            day: day.into(),
            text: format.map(|(format, round)| page.text(format, round)).transpose()?,
            entries: format.is_none().then(|| entries.iter().map(EntryView::from).collect()),
            cursor: (!is_last).then(|| Cursor { close: day.seq, place: end }.into()),
        }))
    }
}

#[derive(Serialize)]
struct PageView<'a> {
    party: &'a str,
    #[serde(flatten)]
    day: DayView,
    #[serde(skip_serializing_if = "Option::is_none")]
    entries: Option<Vec<EntryView<'a>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    cursor: Option<Quantity>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct DayView {
    day: String,
    seq: Quantity,
    currency: String,
    opening: Quantity,
    closing: Quantity,
    opened_at: Quantity,
    closed_at: Quantity,
    after_block: Quantity,
    block_number: Quantity,
}

impl From<&Day> for DayView {
    fn from(&Day { date, seq, currency, opening, closing, .. }: &Day) -> Self {
        Self {
            day: date.to_string(),
            seq: seq.into(),
            currency: currency.into(),
            opening: Quantity(opening.balance),
            closing: Quantity(closing.balance),
            opened_at: opening.time_ms.into(),
            closed_at: closing.time_ms.into(),
            after_block: opening.block.into(),
            block_number: closing.block.into(),
        }
    }
}

#[serde_with::skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct EntryView<'a> {
    entry: String,
    time: Quantity,
    kind: &'static str,
    direction: &'static str,
    amount: Quantity,
    balance: Quantity,
    counterparty: Option<&'a str>,
    wallet: Option<Address>,
    reference: Option<&'a str>,
    beneficiary: Option<&'a str>,
    transaction: Option<B256>,
    id: Option<B256>,
    allocation: Option<B256>,
    block_number: Option<Quantity>,
    return_of: Option<B256>,
    reason: Option<&'a str>,
}

impl<'a> From<&Entry<'a>> for EntryView<'a> {
    fn from(entry: &Entry<'a>) -> Self {
        Self {
            entry: entry.number(),
            time: entry.time_ms.into(),
            kind: entry.kind,
            direction: if entry.is_credit { "credit" } else { "debit" },
            amount: Quantity(entry.amount),
            balance: Quantity(entry.balance),
            counterparty: entry.counterparty,
            wallet: entry.wallet,
            reference: entry.reference,
            beneficiary: entry.beneficiary,
            transaction: entry.transaction,
            id: entry.id,
            allocation: entry.allocation,
            block_number: entry.block_number.map(Into::into),
            return_of: entry.returned.map(|returned| returned.withdrawal),
            reason: entry.returned.map(|returned| returned.reason.as_str()),
        }
    }
}
