//! Follows every bank's statement, with the operator's token. No reply grows with the number of banks,
//! since Harrowgate refuses a batch whose replies pass 64 MiB.

use std::{collections::BTreeMap, sync::mpsc::Sender, time::Duration};

use alloy_primitives::U64;
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::sleep;

use super::{Api, CallError, feeds::News, harrowgate::UpdatePage};
use crate::history::{BankId, Time};

/// The banks are dealt out to at most this many readers, each with one request at a time.
const READERS: usize = 4;
const BANKS_PER_READER: usize = 3;
const GAP: Duration = Duration::from_millis(100);
/// The limit for a request doubles after each failure, from the first of these to the second.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(16)];
/// About 3 MB of JSON.
const UPDATES_PER_REQUEST: usize = 10_000;
const BANKS_PER_REQUEST: usize = 250;

/// Reads on from these lines, round after round, until it is dropped.
pub async fn follow(api: Api, lines: Vec<u64>, news: Sender<News>) {
    let count = READERS.min(lines.len().div_ceil(BANKS_PER_READER));
    let reached = Mutex::new(vec![Time::MIN; count]);
    // A replica gives the operator only two threads, so several generators should not all begin at one.
    let first_replica = rand::random_range(0..api.ledger.count());
    let read = async |own: usize| {
        let replica = first_replica + own;
        let mut reader = Reader { api: &api, news: &news, replica, patience: PATIENCE[0] };
        let mut lines = lines.clone();
        loop {
            let (began, banks) = (api.clock.now(), (own..lines.len()).step_by(count));
            reader.read(Round::new(&mut lines, banks.map(|bank| bank as BankId))).await;
            reached.lock()[own] = began;
            let all = reached.lock().iter().copied().fold(began, Time::min);
            news.send(News::StatementsReach(all)).ok();
            sleep(GAP).await;
        }
    };
    join_all((0..count).map(&read)).await;
}

/// It stays with a replica until that fails it, which keeps its connection warm and away from a lost site.
struct Reader<'a> {
    api: &'a Api,
    /// A send fails only when the run is over.
    news: &'a Sender<News>,
    replica: usize,
    patience: Duration,
}

impl Reader<'_> {
    async fn read(&mut self, mut round: Round<'_>) {
        while let Some(wanted) = round.next_request() {
            let pages = self.pages(&wanted).await;
            let seen = self.api.clock.now();
            for (Wanted { bank, .. }, page) in wanted.into_iter().zip(pages) {
                let Some(UpdatePage { updates, last }) = page else { continue };
                round.heard(bank, updates.last().map(|update| update.seq), last);
                self.news.send(News::Updates { bank, seen, updates }).ok();
            }
        }
    }

    /// One request. If it fails, there are no pages.
    async fn pages(&mut self, wanted: &[Wanted]) -> Vec<Option<UpdatePage>> {
        let Api { cluster, ledger, .. } = self.api;
        let params = Vec::from_iter(wanted.iter().map(|&Wanted { bank, after, limit }| {
            let bank = &cluster.banks[usize::from(bank)].name;
            json!([{"bank": bank, "after": U64::from(after), "limit": U64::from(limit)}])
        }));
        let (token, call) =
            (Some(cluster.operator_token.as_str()), ("harrowgate_getUpdates", &params[..]));
        let why = match ledger.ask(self.replica % ledger.count(), token, call, self.patience).await
        {
            Ok(pages) => {
                self.patience = PATIENCE[0].max(self.patience * 7 / 8);
                return pages;
            }
            Err(CallError::Http(_)) => "no answer".into(),
            Err(error) => error.to_string(),
        };
        self.news.send(News::Trouble(format!("reading the statements failed: {why}"))).ok();
        (self.replica, self.patience) = (self.replica + 1, PATIENCE[1].min(2 * self.patience));
        sleep(GAP).await;
        Vec::new()
    }
}

/// One page of a statement.
struct Wanted {
    bank: BankId,
    after: u64,
    limit: usize,
}

/// Reads each statement up to where it ended when it was first asked for. So a round ends, however
/// fast the statements grow.
struct Round<'a> {
    /// The last line that has been read of each.
    lines: &'a mut [u64],
    /// The banks that are left, each with that end once it is known.
    unfinished: BTreeMap<BankId, Option<u64>>,
}

impl<'a> Round<'a> {
    fn new(lines: &'a mut [u64], banks: impl Iterator<Item = BankId>) -> Self {
        Self { unfinished: banks.map(|bank| (bank, None)).collect(), lines }
    }

    /// `None` once the round is over. The fewer banks are left, the longer their pages are.
    fn next_request(&self) -> Option<Vec<Wanted>> {
        let banks = self.unfinished.keys().take(BANKS_PER_REQUEST);
        let limit = UPDATES_PER_REQUEST.checked_div(banks.len())?;
        let page = |&bank: &BankId| Wanted { bank, after: self.lines[usize::from(bank)], limit };
        Some(banks.map(page).collect())
    }

    /// Notes the last line of a page, if it had any, and of the whole statement.
    fn heard(&mut self, bank: BankId, page_end: Option<u64>, last: u64) {
        let line = &mut self.lines[usize::from(bank)];
        *line = page_end.unwrap_or(*line);
        if self.unfinished.get_mut(&bank).is_some_and(|end| *line >= *end.get_or_insert(last)) {
            self.unfinished.remove(&bank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_growing_statements_are_read_in_few_requests_of_bounded_size() {
        let at_first = Vec::from_iter((1..=1000).map(|rank| 200_000 / rank));
        let (mut ends, mut lines) = (at_first.clone(), vec![0; 1000]);
        let (mut round, mut requests) = (Round::new(&mut lines, 0..1000), 0);
        while let Some(wanted) = round.next_request() {
            requests += 1;
            assert!(requests < 2 * at_first.iter().sum::<u64>() / UPDATES_PER_REQUEST as u64);
            assert!(wanted.iter().map(|page| page.limit).sum::<usize>() <= UPDATES_PER_REQUEST);
            ends.iter_mut().for_each(|end| *end += 1);
            for Wanted { bank, after, limit } in wanted {
                let last = ends[usize::from(bank)];
                round.heard(bank, Some(last.min(after + limit as u64)), last);
            }
        }
        assert!(lines.iter().zip(at_first).all(|(line, end)| *line >= end));
    }
}
