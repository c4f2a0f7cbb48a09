//! Noticing that a follower is behind its peers. A commit proves that they have executed its block.

use std::time::{Duration, Instant};

/// A node is behind once it has known of a commit for this long without having that block.
const BEHIND_AFTER: Duration = Duration::from_secs(3);

/// A commit that this node has yet to reach, and when it heard of it.
#[derive(Debug, Default)]
pub struct Awaited {
    commit: Option<(u64, Instant)>,
    was_overdue: bool,
}

impl Awaited {
    /// Once overdue, it stays so until a commit is reached in time.
    pub fn is_overdue(&mut self, head: u64, committed: u64, now: Instant) -> bool {
        let is_late = self.commit.is_some_and(|(_, at)| now - at >= BEHIND_AFTER);
        let is_reached = self.commit.take_if(|(number, _)| *number <= head).is_some();
        if committed > head {
            self.commit.get_or_insert((committed, now));
        }
        self.was_overdue = committed > head && (is_late || (self.was_overdue && !is_reached));
        self.was_overdue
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
    fn a_node_that_falls_behind_stays_so_until_it_keeps_up() {
        let heads = [(0, 1), (0, 2), (0, 3), (0, 4), (1, 5), (2, 6), (6, 7)];
        assert_eq!(verdicts(heads), [false, false, false, true, true, true, false]);
    }
}
