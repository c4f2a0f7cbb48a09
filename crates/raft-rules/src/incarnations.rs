//! Which of each member's marks is the current one, as far as this replica's log says.

use std::collections::BTreeMap;

use crate::{
    rejoin::BootId,
    types::{LogId, MemberId},
};

/// For each member, the last process that had to rejoin without a current mark.
pub type Incarnations = BTreeMap<MemberId, BootId>;

/// Entries count whether or not they are known to be committed, since a candidate cannot tell.
#[derive(Default)]
pub struct Recorded {
    applied: Incarnations,
    /// By the index of the entry.
    unapplied: BTreeMap<u64, Incarnations>,
}

impl Recorded {
    pub fn of(&self, member: MemberId) -> Option<BootId> {
        let mut newest_first = self.unapplied.values().rev().chain([&self.applied]);
        newest_first.find_map(|incarnations| incarnations.get(&member)).copied()
    }

    pub fn appended(&mut self, index: u64, begun: Incarnations) {
        self.unapplied.insert(index, begun);
    }

    pub fn truncated(&mut self, end: u64) {
        self.unapplied.split_off(&end);
    }

    /// `all` is the result of the log up to `last`.
    pub fn applied(&mut self, last: Option<LogId>, all: &Incarnations) {
        self.unapplied.retain(|index, _| Some(*index) > last.map(|last| last.index));
        if self.applied != *all {
            self.applied = all.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaderId;

    #[test]
    fn the_newest_entry_decides_until_it_is_truncated() {
        let begun = |boot| Incarnations::from([(7, BootId(boot))]);
        let mut recorded = Recorded::default();
        [2, 4, 6]
            .into_iter()
            .for_each(|index| recorded.appended(index, begun(10 * u128::from(index))));
        recorded.applied(Some(LogId::new(LeaderId { term: 1, node_id: 7 }, 3)), &begun(30));
        for (end, boot) in [(7, 60), (6, 40), (4, 30)] {
            recorded.truncated(end);
            assert_eq!((recorded.of(7), recorded.of(8)), (Some(BootId(boot)), None));
        }
    }
}
