//! When a follower that has started is close enough behind the others to do their job.
//!
//! Reaching the log's end as it was at the start is not enough. Under a heavy load, that takes so long
//! that the node is then many seconds behind again.

use std::time::{Duration, Instant};

use kestrel_chain::Chain;

/// It has closed in once it executes an entry of the hold list this soon after hearing of it.
const CLOSE: Duration = Duration::from_secs(2);
/// One that only keeps its distance is still of use, for as long as it has each block by its commit.
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Chase {
    began: Option<Instant>,
    /// A length of the hold list to reach, and when the list had it.
    goal: Option<(u64, Instant)>,
    has_closed_in: bool,
}

impl Chase {
    /// Once true, it stays true. Call it often, from when the node [has caught
    /// up](crate::Inputs::has_caught_up).
    pub fn has_closed_in(&mut self, chain: &Chain) -> bool {
        self.note(Instant::now(), chain.next_index(), chain.ledger().holds.len)
    }

    fn note(&mut self, now: Instant, executed: u64, listed: u64) -> bool {
        let (goal, set_at) = *self.goal.get_or_insert((listed, now));
        // The list may have been cut back.
        let is_reached = executed >= goal.min(listed);
        self.goal.take_if(|_| is_reached);
        self.has_closed_in |= (is_reached && now - set_at <= CLOSE)
            || now - *self.began.get_or_insert(now) >= LONGEST;
        self.has_closed_in
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which it closes in on a list that gains 100 entries in each.
    fn seconds_to_close_in(behind: u64, executed_per_s: u64) -> u64 {
        let (mut chase, start) = (Chase::default(), Instant::now());
        let has_closed_in = |&s: &u64| {
            let listed = behind + 100 * s;
            chase.note(start + Duration::from_secs(s), listed.min(executed_per_s * s), listed)
        };
        (0..).find(has_closed_in).unwrap()
    }

    #[test]
    fn a_node_closes_in_only_when_it_is_seconds_behind_or_has_tried_for_a_minute() {
        assert_eq!(seconds_to_close_in(0, 200), 0);
        // It would be level after 20 s, and has its first goal after 10.
        assert!((18..=21).contains(&seconds_to_close_in(2_000, 200)));
        assert_eq!(seconds_to_close_in(500, 100), 60);
    }
}
