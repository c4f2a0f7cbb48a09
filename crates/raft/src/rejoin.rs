//! The old-disk rule.
//!
//! Raft assumes that a disk never forgets, and a replica cannot tell that its disk is old. So after
//! every start a replica is *recovering*, and says so with each vote and acknowledgement.
//!
//! 1. A set of votes or acknowledgements is a quorum if its rejoined members alone are a majority,
//!    or if it is so large that it shares two members with every majority (3 of 3, 4 of 5). One of
//!    those two has not forgotten.
//! 2. A replica rejoins when it applies an entry that carries its boot ID. That entry was
//!    appended after the boot and committed under rule 1.
//! 3. A vote is granted once. A candidate that forgot its term cannot win that term again and
//!    write different entries under the same log IDs.
//! 4. An election counts at most one voter with an empty disk, since two are more forgetting than
//!    rule 1 allows for. Only bootstrapping a group is exempt, and that takes every member's vote.
//!
//! The running replica and the model check both decide with the functions here.

use serde::{Deserialize, Serialize};

/// Names one start of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u128);

/// Whether a replica's disk is known to hold all that it ever promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecoveryState {
    Recovering(BootId),
    Rejoined,
}

impl RecoveryState {
    /// Rule 2: the recovery state after applying a committed entry that carries `boot_ids`.
    pub fn after_applying(self, boot_ids: &[BootId]) -> Self {
        match self {
            Self::Recovering(boot_id) if boot_ids.contains(&boot_id) => Self::Rejoined,
            unchanged => unchanged,
        }
    }
}

/// Rule 1: whether distinct members with these recovery states are a quorum of `voters`.
pub fn is_quorum(voters: usize, answers: impl IntoIterator<Item = RecoveryState>) -> bool {
    let (mut all, mut rejoined) = (0, 0);
    for recovery in answers {
        all += 1;
        rejoined += usize::from(recovery == RecoveryState::Rejoined);
    }
    let majority = voters / 2 + 1;
    let large = (voters + 2 - majority).min(voters).max(1);
    rejoined >= majority || all >= large
}

/// Rule 3: whether a replica that last voted for `current` may consider `asked`.
pub fn is_new_ballot<B: Ord>(current: &B, asked: &B) -> bool {
    asked > current
}

/// A granted vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    pub recovery: RecoveryState,
    /// The voter holds nothing that any leader wrote.
    pub empty: bool,
}

/// Rules 1 and 4: whether `grants` elect a candidate. It is `bootstrapping` if it has applied
/// nothing that any leader wrote.
pub fn is_elected(voters: usize, bootstrapping: bool, grants: impl Iterator<Item = Grant>) -> bool {
    let (empty, holding): (Vec<_>, Vec<_>) =
        grants.partition(|grant| grant.empty && grant.recovery != RecoveryState::Rejoined);
    let unanimous = empty.len() + holding.len() == voters;
    let counted = holding.iter().chain(empty.first()).map(|grant| grant.recovery);
    (bootstrapping && unanimous) || is_quorum(voters, counted)
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use super::*;

    /// `J` has rejoined, `r` is recovering with its disk, and `e` is recovering with an empty one.
    fn elects(voters: usize, bootstrapping: bool, grants: &str) -> bool {
        let grant = |kind| Grant {
            recovery: if kind == 'J' {
                RecoveryState::Rejoined
            } else {
                RecoveryState::Recovering(BootId(0))
            },
            empty: kind == 'e',
        };
        is_elected(voters, bootstrapping, grants.chars().map(grant))
    }

    #[test]
    fn counting_a_recovering_voter_takes_one_more_vote() {
        for (voters, enough) in [(1, "r"), (3, "JJ"), (3, "Jre"), (5, "JJJ"), (5, "rrre")] {
            assert!(elects(voters, false, enough), "{enough} of {voters}");
        }
        for (voters, too_few) in [(3, "Jr"), (3, "rr"), (5, "JJ"), (5, "JJr")] {
            assert!(!elects(voters, false, too_few), "{too_few} of {voters}");
        }
    }

    #[test]
    fn several_empty_disks_only_ever_bootstrap_a_group_and_only_unanimously() {
        assert!(!elects(3, false, "Jee"));
        assert!(!elects(5, false, "JJee"));
        assert!(!elects(5, true, "eeee"));
        assert!(elects(5, true, "eeeee"));
        assert!(elects(5, false, "rrree"));
    }
}
