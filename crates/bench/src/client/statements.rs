//! Plans the requests that read every bank's statement, so that no reply grows with the number of
//! banks. Harrowgate refuses a batch whose replies pass 64 MiB.

use std::collections::BTreeMap;

use crate::history::BankId;

/// About 3 MB of JSON.
const UPDATES_PER_REQUEST: usize = 10_000;
const BANKS_PER_REQUEST: usize = 250;

/// One page of a statement.
pub struct Wanted {
    pub bank: BankId,
    pub after: u64,
    pub limit: usize,
}

/// Reads each statement up to where it ended when it was first asked for. So a round ends, however
/// fast the statements grow.
pub struct Round<'a> {
    /// The last line that has been read of each.
    lines: &'a mut [u64],
    /// The banks that are left, each with that end once it is known.
    unfinished: BTreeMap<BankId, Option<u64>>,
}

impl<'a> Round<'a> {
    pub fn new(lines: &'a mut [u64]) -> Self {
        Self { unfinished: (0..).take(lines.len()).map(|bank| (bank, None)).collect(), lines }
    }

    /// `None` once the round is over. The fewer banks are left, the longer their pages are.
    pub fn next_request(&self) -> Option<Vec<Wanted>> {
        let banks = self.unfinished.keys().take(BANKS_PER_REQUEST);
        let limit = UPDATES_PER_REQUEST.checked_div(banks.len())?;
        let page = |&bank: &BankId| Wanted { bank, after: self.lines[usize::from(bank)], limit };
        Some(banks.map(page).collect())
    }

    /// Notes the last line of a page, if it had any, and of the whole statement.
    pub fn heard(&mut self, bank: BankId, page_end: Option<u64>, last: u64) {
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
        let (mut round, mut requests) = (Round::new(&mut lines), 0);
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
