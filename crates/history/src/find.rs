//! Searches the index: the keys in memory, then the parts on this disk from the newest back, and
//! then all the parts in the archive at once. It skips those whose [filters](crate::filters) lack the key.

use futures::future::join_all;

use crate::{History, HistoryError, Key, Part, Place, Reach, error::Result, keys::Entry};

/// What a reader makes of a place that the index suggests.
pub enum Match<T> {
    /// Something else has the same key.
    No,
    /// It is the answer, unless a better place matches too.
    Yes(T),
    /// It is the answer, whatever the rest of the index holds.
    Best(T),
}

struct Search<T, E, Check> {
    key: Key,
    check: Check,
    best: Option<(Entry, T)>,
    is_settled: bool,
    /// Why some of the history could not be searched.
    lacking: Option<E>,
}

impl History {
    /// What `check` makes of the best place under `key` among the stored blocks. It fails if a
    /// better one may lie in what it could not read. The caller knows that none is before block `since`.
    pub fn find<T, E: From<HistoryError>>(
        &self,
        key: Key,
        since: u64,
        reach: Reach,
        check: impl FnMut(Place) -> Result<Match<T>, E>,
    ) -> Result<Option<T>, E> {
        let contents = self.contents();
        let mut search = Search { key, check, best: None, is_settled: false, lacking: None };
        let least = key.least_entry();
        let recent = contents.recent.iter().take_while(|it| it.tail.record.number >= since);
        for block in recent.clone().chain(contents.loose.values()) {
            search.visit(Ok(block.ceiling(least)), |next| Ok(block.ceiling(next)));
            if search.is_settled {
                break;
            }
        }
        let ceiling = |part: &Part, least, reach: Reach| {
            reach.wait(part.ceiling(&self.storage, least, reach))
        };
        let mut archived = Vec::new();
        // The last blocks have been searched in memory.
        let newest = contents.last().unwrap_or(0);
        let needs_parts = !(since..=newest).rev().eq(recent.map(|it| it.tail.record.number));
        for part in contents.parts.iter().rev().filter(|it| needs_parts && it.blocks.end > since) {
            if search.is_settled {
                break;
            }
            if reach >= Reach::Disk && self.filters.rule_out(part, least) {
                continue;
            }
            match ceiling(part, least, reach.min(Reach::Disk)) {
                Err(HistoryError::OutOfReach) if reach > Reach::Disk => archived.push(part),
                first => search.visit(first, |next| ceiling(part, next, reach)),
            }
        }
        if !search.is_settled && !archived.is_empty() {
            let firsts = archived.iter().map(|part| part.ceiling(&self.storage, least, reach));
            for (part, first) in archived.iter().zip(reach.wait(join_all(firsts))) {
                search.visit(first, |next| ceiling(part, next, reach));
            }
        }
        match search.lacking.filter(|_| !search.is_settled) {
            Some(error) => Err(error),
            None => Ok(search.best.map(|(_, found)| found)),
        }
    }
}

impl<T, E: From<HistoryError>, Check: FnMut(Place) -> Result<Match<T>, E>> Search<T, E, Check> {
    /// Looks for the best match in one block or part, from its `first` entry with the key.
    fn visit(
        &mut self,
        first: Result<Option<Entry>>,
        ceiling: impl Fn(Entry) -> Result<Option<Entry>>,
    ) {
        if let Err(error) = self.try_visit(first, ceiling) {
            self.lacking.get_or_insert(error);
        }
    }

    fn try_visit(
        &mut self,
        mut next: Result<Option<Entry>>,
        ceiling: impl Fn(Entry) -> Result<Option<Entry>>,
    ) -> Result<(), E> {
        while let Some(entry) = next?
            && let Some(place) = self.key.place(entry)
            && !self.is_settled
            && self.best.as_ref().is_none_or(|(best, _)| entry < *best)
        {
            let matched = (self.check)(place)?;
            self.is_settled = matches!(matched, Match::Best(_));
            if let Match::Yes(found) | Match::Best(found) = matched {
                self.best = Some((entry, found));
                break;
            }
            next = entry.checked_add(1).map_or(Ok(None), &ceiling);
        }
        Ok(())
    }
}
