//! Which member to copy from, and when to give up on it.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use kestrel_disk::FileId;

use crate::wire::calls::Holdings;

/// The leader is the source only if that saves this many times what it sends.
const LEADER_COST: u64 = 8;
/// About as much of a member's latest writes as are not yet in its files.
const UNWRITTEN_BYTES: u64 = 64 << 20;
/// Each timeout makes the limits this many times longer, up to the most.
const STRETCH: u32 = 4;
const MOST_STRETCH: u32 = 256;

#[derive(Default)]
pub struct Sources {
    /// The source in use, and since when.
    current: Option<(String, Instant)>,
    failures: HashMap<String, u32>,
    timeouts: u32,
}

impl Sources {
    /// A disk's work cannot be seen to move, and every source's disk may be slow. So `limit` grows
    /// with each timeout. The connection's pings still notice a source that is dead or frozen.
    pub fn stretch(&self, limit: Duration) -> Duration {
        limit * STRETCH.saturating_pow(self.timeouts).min(MOST_STRETCH)
    }

    pub fn timed_out(&mut self) {
        self.timeouts = self.timeouts.saturating_add(1);
    }

    pub fn current(&self) -> Option<String> {
        self.current.as_ref().map(|(name, _)| name.clone())
    }

    /// Of the members that have applied entry `at_least` and failed least, takes the one that files
    /// have `arrived` from, or else the one with the least to send beyond this replica's `own`.
    pub fn choose(
        &mut self,
        members: Vec<(String, Holdings)>,
        at_least: u64,
        [arrived, own]: [&HashSet<FileId>; 2],
        now: Instant,
    ) -> Option<String> {
        let cost = |(name, holdings): &(String, Holdings)| {
            let failures = self.failures.get(name).copied().unwrap_or(0);
            let resumes = holdings.files.iter().any(|file| arrived.contains(file));
            let missing = holdings.files.iter().filter(|file| !own.contains(file));
            let bytes = missing.map(|file| file.bytes).sum::<u64>() + UNWRITTEN_BYTES;
            (failures, !resumes, if holdings.leading { bytes * LEADER_COST } else { bytes })
        };
        let able = members.into_iter().filter(|(_, holdings)| holdings.applied >= at_least);
        self.current = able.min_by_key(cost).map(|(name, _)| (name, now));
        self.current()
    }

    /// Notes a failed attempt. Members' files differ, so changing source can waste all that has
    /// arrived. A source is therefore waited for, for half as long as it had been sending.
    pub fn failed(&mut self, last_piece: Option<Instant>, now: Instant) {
        let is_overdue = |(_, since): &mut (String, Instant)| {
            let last_piece = last_piece.map_or(*since, |last| last.max(*since));
            now - last_piece >= (last_piece - *since) / 2
        };
        if let Some((name, _)) = self.current.take_if(is_overdue) {
            *self.failures.entry(name).or_default() += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    fn file(number: u128) -> FileId {
        decode(&encode(&(number, 1_u64 << 30)))
    }

    /// Each has a file of its own.
    fn members() -> Vec<(String, Holdings)> {
        let members = [("leader", 9), ("behind", 4), ("one", 9), ("two", 9)].into_iter().zip(0..);
        let member = |((name, applied), number): ((&str, u64), u128)| {
            (
                name.into(),
                Holdings {
                    leading: number == 0,
                    applied,
                    files: vec![file(number)],
                    term: None,
                    synced: None,
                },
            )
        };
        members.map(member).collect()
    }

    #[test]
    fn it_prefers_files_that_are_here_then_followers_and_never_takes_one_that_is_behind() {
        let choose = |at_least, arrived, own| {
            let here = [&[file(arrived)].into(), &[file(own)].into()];
            Sources::default().choose(members(), at_least, here, Instant::now())
        };
        let cases =
            [(9, 9, "one"), (9, 3, "two"), (9, 0, "leader"), (0, 3, "leader"), (1, 1, "one")];
        for (arrived, own, expected) in cases {
            assert_eq!(choose(5, arrived, own).unwrap(), expected);
        }
        assert_eq!(choose(10, 0, 0), None);
    }

    #[test]
    fn a_source_is_waited_for_in_proportion_and_then_every_other_is_tried() {
        let (mut sources, start) = (Sources::default(), Instant::now());
        let nothing = HashSet::new();
        let at = |seconds| start + Duration::from_secs(seconds);
        sources.choose(members(), 5, [&nothing; 2], start);
        sources.failed(Some(at(100)), at(149));
        assert_eq!(sources.current().unwrap(), "one");
        for expected in ["two", "leader", "one"] {
            sources.failed(Some(at(100)), at(150));
            assert_eq!(sources.current(), None);
            assert_eq!(sources.choose(members(), 5, [&nothing; 2], at(150)).unwrap(), expected);
        }
    }
}
