//! Decides which cluster holds a history's lease, since copies of a group's folders have that history too.
//!
//! A cluster is known by random tokens, which its replicas tell each other and never put on a disk.
//!
//! | Object | Means |
//! | --- | --- |
//! | `owner-GROUP-HISTORY_N` | It is created once, and holds a token. The highest names the cluster that this store renews. |
//! | `owner-GROUP-HISTORY_N.bid` | A group that does not know the last token means to create that object. |
//!
//! A group whose machines have all rebooted looks just like a copy. So either one bids, and waits. An
//! owner that still runs answers by creating the object itself, and the bidder then stays stopped.

mod memory;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kestrel_archive::Error;
pub use memory::Memory;

use crate::epochs::{Timeline, store::Store, store_id::list_if_own};

const BID: &str = ".bid";
/// Only the last to win in each store matters, but a store that was away shows an earlier one.
const KEPT_TOKENS: usize = 8;

/// The tokens that one replica knows to be its cluster's.
#[derive(Clone, Debug)]
pub struct Tokens {
    drawn: u64,
    /// Those that a store has named, the newest last.
    won: Vec<u64>,
    /// What each other replica of the group last said.
    heard: BTreeMap<String, Vec<u64>>,
}

impl Tokens {
    pub fn new(drawn: u64, won: Vec<u64>) -> Self {
        Self { drawn, won, heard: BTreeMap::new() }
    }

    /// What it tells the others.
    pub fn own(&self) -> Vec<u64> {
        [&self.won[..], &[self.drawn]].concat()
    }

    pub fn all(&self) -> Vec<u64> {
        self.heard.values().flatten().copied().chain(self.own()).collect()
    }

    pub fn hear(&mut self, replica: &str, tokens: Vec<u64>) {
        self.heard.insert(replica.into(), tokens);
    }

    /// Returns all that have won, if this one is new among them.
    pub fn note_win(&mut self, token: u64) -> Option<Vec<u64>> {
        (!self.won.contains(&token)).then(|| {
            self.won.push(token);
            self.won.drain(..self.won.len().saturating_sub(KEPT_TOKENS));
            self.won.clone()
        })
    }
}

/// Where a replica's cluster stands in one store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// Something has to be written, and this replica may not.
    #[default]
    Unsettled,
    /// It owns the lease, by this token.
    Own(u64),
    /// The owner has this much longer to answer its bid.
    Bidding(Duration),
    /// Another cluster has won since this one owned the lease or bid for it.
    Beaten,
}

/// The last object that a replica has owned in one store, or has tried to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stake {
    number: Option<u64>,
    /// The uptime from which it may create that object.
    due_ms: Option<u64>,
}

/// What one store says.
struct Record {
    /// That of the last object, or 0.
    number: u64,
    /// A damaged object names nobody.
    token: Option<u64>,
    has_bid: bool,
}

fn name(Timeline { role, lineage }: Timeline, number: impl std::fmt::Display) -> String {
    format!("owner-{role}-{lineage}_{number}")
}

fn last_number(of: Timeline, names: &BTreeSet<String>) -> u64 {
    let prefix = name(of, "");
    let numbers = names.iter().filter_map(|it| it.strip_prefix(&prefix)?.parse::<u32>().ok());
    numbers.max().unwrap_or(0).into()
}

/// A flipped bit must not make it another cluster's.
fn encode(token: u64) -> bytes::Bytes {
    crate::seal(&token)
}

impl Record {
    async fn read(store: &impl Store, of: Timeline) -> Result<Self, Error> {
        let names = list_if_own(store).await?;
        let number = last_number(of, &names);
        let has_bid = names.contains(&(name(of, number + 1) + BID));
        if number == 0 {
            return Ok(Self { number, token: None, has_bid });
        }
        let token = match store.get(name(of, number)).await {
            Err(error) if error.is_loss() => None,
            // The listing may be another place's.
            Ok(None) => return Err(Error::Unavailable("the lease's owner has vanished".into())),
            read => read?.and_then(|bytes| crate::unseal(&bytes)),
        };
        Ok(Self { number, token, has_bid })
    }

    fn own_token(&self, tokens: &[u64]) -> Option<u64> {
        self.token.filter(|it| tokens.contains(it))
    }
}

/// Whether the cluster with these tokens may have the lease from this store, with nothing written.
pub async fn admits(store: &impl Store, of: Timeline, tokens: &[u64]) -> Result<bool, Error> {
    let record = Record::read(store, of).await?;
    Ok(record.number == 0 || record.own_token(tokens).is_some() && !record.has_bid)
}

/// One replica, as it looks at one store.
pub struct Bidder<'a> {
    pub of: Timeline,
    pub tokens: &'a Tokens,
    /// A replica speaks for its cluster only while its group runs.
    pub may_write: bool,
    /// How long an owner may take to answer.
    pub wait: Duration,
}

impl Bidder<'_> {
    /// Takes the next step that is due, if any is, and says where that leaves it.
    pub async fn settle(
        &self,
        store: &impl Store,
        stake: &mut Stake,
        uptime_ms: impl Fn() -> u64,
    ) -> Result<Standing, Error> {
        let record = Record::read(store, self.of).await?;
        if let Some(standing) = self.judge(&record, stake, uptime_ms()) {
            return Ok(standing);
        }
        let (next, own) = (record.number + 1, record.own_token(&self.tokens.all()));
        if own.is_none() && stake.number != Some(next) {
            *stake = Stake { number: Some(next), due_ms: None };
        }
        if record.number > 0 && !record.has_bid {
            store.put(name(self.of, next) + BID, Default::default()).await?;
        } else {
            let token = own.or(self.tokens.won.last().copied()).unwrap_or(self.tokens.drawn);
            _ = store.put_new(name(self.of, next), encode(token)).await?;
        }
        // That may have gone to an empty place, so only a listing counts.
        let record = Record::read(store, self.of).await?;
        Ok(self.judge(&record, stake, uptime_ms()).unwrap_or_default())
    }

    /// `None` if it has to write.
    fn judge(&self, record: &Record, stake: &mut Stake, uptime_ms: u64) -> Option<Standing> {
        let own = record.own_token(&self.tokens.all());
        if let Some(token) = own {
            *stake = Stake { number: Some(record.number), due_ms: None };
            if !record.has_bid {
                return Some(Standing::Own(token));
            }
        } else if record.token.is_some() && stake.number.is_some_and(|it| it <= record.number) {
            return Some(Standing::Beaten);
        }
        if !self.may_write {
            return Some(Standing::Unsettled);
        } else if own.is_some() || record.number == 0 || !record.has_bid {
            return None;
        }
        let number = Some(record.number + 1);
        let due_ms = stake.due_ms.filter(|_| stake.number == number);
        let due_ms = due_ms.unwrap_or(uptime_ms + self.wait.as_millis() as u64);
        *stake = Stake { number, due_ms: Some(due_ms) };
        (uptime_ms < due_ms).then(|| Standing::Bidding(Duration::from_millis(due_ms - uptime_ms)))
    }
}
