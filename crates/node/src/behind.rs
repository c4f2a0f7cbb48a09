//! Noticing that a follower is behind its peers. A commit proves that they have executed its block.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A node is behind once it has known of a commit for this long without having that block.
const BEHIND_AFTER: Duration = Duration::from_secs(3);

/// The commits that this node has yet to reach, and when it heard of each. Of those that are overdue it
/// keeps only the last.
#[derive(Debug, Default)]
pub struct Awaited(VecDeque<(u64, Instant)>);

impl Awaited {
    pub fn is_overdue(&mut self, head: u64, committed: u64, now: Instant) -> bool {
        let (commits, is_late) =
            (&mut self.0, |(_, at): &(u64, Instant)| now - *at >= BEHIND_AFTER);
        commits.iter_mut().for_each(|(number, _)| *number = committed.min(*number));
        commits.retain(|(number, _)| *number > head);
        if committed > commits.back().map_or(head, |(last, _)| *last) {
            commits.push_back((committed, now));
        }
        while commits.get(1).is_some_and(is_late) {
            commits.pop_front();
        }
        commits.front().is_some_and(is_late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second, given the node's head and Harrowgate's.
    fn verdicts<const N: usize>(heads: [(u64, u64); N]) -> [bool; N] {
        let (mut awaited, mut now) = (Awaited::default(), Instant::now());
        heads.map(|(head, committed)| {
            now += Duration::from_secs(1);
            awaited.is_overdue(head, committed, now)
        })
    }

    #[test]
    fn a_node_that_is_always_a_moment_late_or_has_no_new_commit_is_not_behind() {
        assert_eq!(verdicts([(0, 1), (1, 2), (2, 3), (3, 4), (4, 5)]), [false; 5]);
        assert_eq!(verdicts([(7, 7); 5]), [false; 5]);
    }

    #[test]
    fn a_commit_is_overdue_after_the_same_time_while_the_node_still_works_on_earlier_ones() {
        let heads = [(0, 1), (0, 2), (1, 3), (1, 4), (1, 5)];
        assert_eq!(verdicts(heads), [false, false, false, false, true]);
    }

    #[test]
    fn a_node_that_falls_behind_stays_so_until_it_keeps_up() {
        let heads = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 5), (2, 6), (6, 7)];
        assert_eq!(verdicts(heads), [false, false, false, true, true, true, false]);
    }
}
