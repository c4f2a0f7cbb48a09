//! A follower's copy of the hold list.

use std::collections::VecDeque;

use kestrel_protocol::HoldPoint;
use kestrel_protocol::holds::{HoldEntry, HoldUpdate};

/// Harrowgate bounds the list, and what lies before this node's head is forgotten.
pub(super) struct HoldList {
    epoch: u64,
    start: HoldPoint,
    /// Each with the point after it.
    entries: VecDeque<(HoldEntry, HoldPoint)>,
}

impl HoldList {
    pub fn new(start: HoldPoint) -> Self {
        Self { epoch: 0, start, entries: VecDeque::new() }
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn end(&self) -> HoldPoint {
        self.entries.back().map_or(self.start, |(_, after)| *after)
    }

    pub fn lost_from(&self) -> Option<u64> {
        self.entries.back()?.0.answer.lost_from()
    }

    /// Whether the entry at `index` is marked as lost.
    pub fn has_lost(&self, index: u64) -> bool {
        self.lost_from().is_some_and(|from| from <= index)
    }

    /// The entry at `index`, and the point after it.
    pub fn get(&self, index: u64) -> Option<&(HoldEntry, HoldPoint)> {
        self.entries.get(index.checked_sub(self.start.len)? as usize)
    }

    pub fn has(&self, point: HoldPoint) -> bool {
        let last = point.len.checked_sub(1).and_then(|index| self.get(index));
        point == self.start || last.is_some_and(|(_, after)| *after == point)
    }

    /// Returns the index from which entries were removed or replaced, if any were.
    pub fn apply(&mut self, update: HoldUpdate) -> Option<u64> {
        if update.epoch < self.epoch {
            return None;
        }
        let is_new_epoch = std::mem::replace(&mut self.epoch, update.epoch) < update.epoch;
        let (mut point, mut removed) = (update.after, None);
        // Commits have taken the list past what this copy has, or along another way.
        if point.len >= self.start.len && !self.has(point) {
            removed = self.truncate(self.start.len);
            self.start = point;
        }
        for entry in update.entries {
            let index = point.len;
            // A replica that is behind the head may have a list that never led to it.
            if index == self.start.len && point != self.start {
                break;
            }
            point = match self.get(index) {
                Some((known, after)) if *known == entry => *after,
                _ if index < self.start.len => point.then(&entry),
                _ => {
                    removed = removed.or(self.truncate(index));
                    let after = point.then(&entry);
                    self.entries.push_back((entry, after));
                    after
                }
            };
        }
        let cut = is_new_epoch.then(|| self.truncate(point.len)).flatten();
        removed.or(cut)
    }

    /// Starts the list at a committed block's end.
    pub fn forget_before(&mut self, committed: HoldPoint) {
        if committed.len < self.start.len {
            return;
        }
        let forgotten = if self.has(committed) { committed.len } else { self.end().len };
        self.entries.drain(..(forgotten - self.start.len) as usize);
        self.start = committed;
    }

    /// Returns the index of the first entry that it removed.
    fn truncate(&mut self, len: u64) -> Option<u64> {
        let len = len.max(self.start.len);
        let removed = (len < self.end().len).then_some(len);
        self.entries.truncate((len - self.start.len) as usize);
        removed
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use kestrel_protocol::Answer;

    use super::*;

    fn entries(names: &str) -> Vec<HoldEntry> {
        let entry = |name| HoldEntry { question: B256::repeat_byte(name), answer: Answer::Held };
        names.bytes().map(entry).collect()
    }

    fn point(names: &str) -> HoldPoint {
        entries(names).iter().fold(HoldPoint::default(), HoldPoint::then)
    }

    fn update(epoch: u64, after: &str, names: &str) -> HoldUpdate {
        HoldUpdate { epoch, after: point(after), entries: entries(names) }
    }

    fn list(names: &str) -> HoldList {
        let mut list = HoldList::new(HoldPoint::default());
        list.apply(update(1, "", names));
        list
    }

    #[test]
    fn repeats_and_older_epochs_remove_nothing() {
        let mut list = list("abc");
        for repeat in [update(1, "a", "b"), update(1, "ab", "cd"), update(0, "", "x")] {
            assert_eq!(list.apply(repeat), None);
        }
        assert_eq!(list.end(), point("abcd"));
    }

    #[test]
    fn a_new_epoch_keeps_only_what_it_repeats() {
        for (names, removed) in [("ab", Some(2)), ("ax", Some(1)), ("abcd", None), ("", Some(0))] {
            let mut list = list("abc");
            assert_eq!(list.apply(update(2, "", names)), removed);
            assert_eq!(list.end(), point(names));
        }
    }

    #[test]
    fn a_list_that_was_committed_along_another_way_replaces_the_copy() {
        let mut list = list("abc");
        assert_eq!(list.apply(update(2, "ax", "y")), Some(0));
        assert!(list.has(point("axy")) && !list.has(point("a")));
    }

    #[test]
    fn an_update_from_before_the_head_adds_only_what_follows_it() {
        let mut list = list("abc");
        list.forget_before(point("ab"));
        assert_eq!(list.apply(update(2, "", "abcd")), None);
        assert_eq!((list.get(1), list.end()), (None, point("abcd")));
    }

    #[test]
    fn an_old_update_that_passes_the_head_by_adds_nothing() {
        let mut list = HoldList::new(point("ab"));
        list.apply(update(1, "", "axcd"));
        assert_eq!(list.end(), point("ab"));
        list.apply(update(2, "ab", "c"));
        assert_eq!(list.end(), point("abc"));
    }
}
