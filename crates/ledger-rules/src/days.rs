//! Business days.
//!
//! Closing a day moves no cash and reads no history. It records where each party's updates and booked
//! balance stand, so that a statement is the updates between two such rows and never changes.

use std::{fmt, str::FromStr};

use chrono::NaiveDate;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Amount, encoding::Extensible, money::Currency};
use serde::{Deserialize, Serialize};

use super::{
    About, CommandError, Done, Kind, Ledger, Outcome, Party, tables::ROOT, tokens::DAY_MS,
};

/// Days only go forward, so a mistyped year would stop every close until it came. This leaves room
/// for any run of holidays.
pub(super) const MOST_DAYS_AHEAD: u32 = 14;
const CALENDAR_ROW: &[u8] = b"calendar";

/// A date from 1970 to 9999, as the number of days since the first of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(u32);

impl Date {
    /// The date in UTC.
    pub fn at(unix_ms: u64) -> Self {
        Self((unix_ms / DAY_MS) as u32)
    }
}

impl FromStr for Date {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let days = text.parse::<NaiveDate>().ok().map(|date| date.to_epoch_days());
        let date = days.and_then(|days| days.try_into().ok()).map(Self);
        let is_exact = |date: &Self| text.len() == "YYYY-MM-DD".len() && date.to_string() == text;
        date.filter(is_exact).ok_or("must be a date in the form YYYY-MM-DD, from 1970 on")
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        NaiveDate::from_epoch_days(self.0 as i32).unwrap_or(NaiveDate::MAX).fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayToClose {
    pub date: Date,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewCurrency {
    pub currency: Currency,
}

/// One party's account at the boundary between two days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boundary {
    pub time_ms: u64,
    /// The head. A block and all its legs lie on one side.
    pub block: u64,
    /// The place of the party's last update before it.
    pub place: u64,
    /// A bank's free and allocated cash together, or the operator's backing account.
    pub balance: Amount,
}

/// One party's closed day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Day {
    pub date: Date,
    /// How many days this party has closed, with this one.
    pub count: u64,
    /// The number of its `day_closed` update. A day that is closed again after a restore has another.
    pub seq: u64,
    pub currency: Currency,
    pub opening: Boundary,
    pub closing: Boundary,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Calendar {
    last_closed: Option<Date>,
    /// For a chain whose genesis names none.
    currency: Option<Currency>,
}

impl Calendar {
    fn read(tables: &dyn ReadTables) -> Self {
        tables.get(ROOT, CALENDAR_ROW).map(|row| *decode::<Extensible<_>>(&row)).unwrap_or_default()
    }

    fn store(self, tables: &mut dyn Tables) {
        tables.put(ROOT, CALENDAR_ROW, encode(&Extensible::from(self)));
    }
}

fn day_key(party: Party, date: Date) -> Vec<u8> {
    party.key(&[b"day-".as_slice(), &date.0.to_be_bytes()].concat())
}

pub fn read_day(party: Party, date: Date, tables: &dyn ReadTables) -> Option<Day> {
    tables.get(ROOT, &day_key(party, date)).map(|row| *decode::<Extensible<Day>>(&row))
}

/// A party's closed days after that date, in order.
pub fn read_days(
    party: Party,
    after: Option<Date>,
    tables: &dyn ReadTables,
) -> impl Iterator<Item = Day> {
    let [from, to] =
        [after.map_or(0, |date| date.0 + 1), u32::MAX].map(|it| day_key(party, Date(it)));
    tables.range(ROOT, &from, Some(&to)).map(|(_, row)| *decode::<Extensible<Day>>(&row))
}

impl Ledger {
    pub fn currency(&self, tables: &dyn ReadTables) -> Option<Currency> {
        self.genesis_config.currency.or(Calendar::read(tables).currency)
    }

    pub(super) fn set_currency(&mut self, currency: Currency, tables: &mut dyn Tables) -> Outcome {
        match self.currency(tables) {
            None => Calendar { currency: Some(currency), ..Calendar::read(tables) }.store(tables),
            Some(set) if set == currency => {}
            Some(set) => return Err(CommandError::CurrencyFixed(set)),
        }
        Ok(Done::Currency(currency))
    }

    pub(super) fn close_day(&mut self, date: Date, tables: &mut dyn Tables) -> Outcome {
        let calendar = Calendar::read(tables);
        let last = calendar.last_closed;
        if let Some(last) = last.filter(|last| date <= *last) {
            return Err(CommandError::DayClosed { last });
        }
        let today = Date::at(self.now_ms);
        let latest = Date(last.map_or(today, |last| last.max(today)).0 + MOST_DAYS_AHEAD);
        if date > latest {
            return Err(CommandError::DayTooFarAhead { latest });
        }

        let (currency, block) = (self.currency(tables).unwrap_or(Currency::NONE), self.head.number);
        for party in self.registry.parties().filter(|party| *party != Party::Builder) {
            self.tell(party, Kind::DayClosed, 0, About::Day { date, block }, tables);
            let (place, (free, allocated)) =
                (self.feeds[party.index()].last(), self.balances(party));
            let previous = last.and_then(|last| read_day(party, last, tables));
            let day = Day {
                date,
                count: previous.map_or(1, |previous| previous.count + 1),
                seq: self.numbering(party).number(place),
                currency,
                opening: previous.map_or_else(|| self.at_genesis(party), |it| it.closing),
                closing: Boundary { time_ms: self.now_ms, block, place, balance: free + allocated },
            };
            tables.put(ROOT, &day_key(party, date), encode(&Extensible::from(day)));
        }
        Calendar { last_closed: Some(date), ..calendar }.store(tables);
        Ok(Done::DayClosed { date, block, time_ms: self.now_ms })
    }

    /// A bank that was admitted later had nothing.
    fn at_genesis(&self, party: Party) -> Boundary {
        let genesis = &self.genesis_config;
        let balance = match party {
            Party::Bank(bank) => genesis.opening_cash.get(bank.index()).copied().unwrap_or(0),
            Party::Operator | Party::Builder | Party::Approver => genesis.backing,
        };
        Boundary { time_ms: genesis.params.created_ms, block: 0, place: 0, balance }
    }

    /// Refuses an amount that is finer than the chain allows.
    pub(super) fn check_places(&self, amount: Amount) -> Result<(), CommandError> {
        match self.genesis_config.decimals.filter(|decimals| !decimals.allow(amount)) {
            Some(decimals) => Err(CommandError::AmountTooPrecise(decimals)),
            None => Ok(()),
        }
    }
}
