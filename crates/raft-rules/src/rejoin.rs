//! The bad-disk rule: no committed entry is lost while at most f of 2f + 1 voters have a bad disk.
//!
//! Raft assumes that a disk never forgets, and a replica cannot always tell that its disk is old,
//! empty or half refilled. So a process that starts does not *vouch* for its disk.
//!
//! 1. **Quorum.** Every vote and acknowledgement says whether its sender vouched before it handled
//!    the request. An election or a commit needs a majority that vouched, or else every voter.
//! 2. **Roll call.** "Every voter" counts only after one more round, in which each confirms that it
//!    is the process that answered and that its vote is still the asker's. That proves one moment
//!    at which all the answers stood, and at most f of them were untrue then. A majority takes a
//!    roll call too if it needs a replica that vouches only by its mark, which may be a stale one.
//! 3. **Rejoining.** A replica vouches once it has synced and applied a committed entry that carries
//!    the [`BootId`] of this start. That entry follows all that the replica ever acknowledged.
//! 4. **Ballots.** A replica grants only a ballot above its vote, and a restarted leader has to be
//!    elected again. A candidate that forgot its term cannot write under the same log IDs twice.
//! 5. **The mark.** A replica that vouches notes how far its disk has got in memory that outlives
//!    the process but not the boot. A start vouches at once if its disk has got that far. The mark
//!    falls only for entries that a later leader contradicts.
//! 6. **Incarnations.** A replica may leave a mark on one host, run on another, and come back. So
//!    the entry on which it rejoins without a current mark names a new *incarnation* of it, which
//!    its marks carry from then on. A mark counts only if the log of the candidate or leader that
//!    asks names no later one.
//! 7. **Membership.** Changes are joint, and rules 1 and 2 hold in each half. A removed replica
//!    counts toward f until it can no longer be heard. `elect::outgrown` covers a group that has
//!    grown so far that all of an earlier membership may be bad.
//!
//! Beyond the promise, an election is refused if more than f voters *know* that they lost data.
//!
//! The running replica and the model in `rejoin/model` both decide with the functions here.

use serde::{Deserialize, Serialize};

/// Names one start of one replica's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u128);

/// How far a process has come since it started. It only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryState {
    /// Its disk may have forgotten something.
    Unproven,
    /// The mark shows that its disk has forgotten nothing. It counts, but is not yet up to date.
    Marked,
    /// It has applied an entry that was committed after it started.
    Rejoined,
}

/// The process behind a vote or an acknowledgement, as it was before it handled the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    pub boot: BootId,
    pub recovery: RecoveryState,
    /// The process with which its mark began, if it keeps one up.
    pub incarnation: Option<BootId>,
    /// It does not vouch, and its disk is empty or behind its mark.
    pub lost_data: bool,
}

impl Sender {
    pub fn vouches(&self) -> bool {
        self.recovery != RecoveryState::Unproven
    }

    pub fn has_rejoined(&self) -> bool {
        self.recovery == RecoveryState::Rejoined
    }

    /// Rule 6: whether its mark is of the incarnation that the asker's log has `recorded` last.
    pub fn is_current(&self, recorded: Option<BootId>) -> bool {
        self.incarnation.is_some() && self.incarnation == recorded
    }

    /// Rule 6: the sender as that asker counts it.
    pub fn judged(self, recorded: Option<BootId>) -> Self {
        match self.recovery {
            RecoveryState::Marked if !self.is_current(recorded) => {
                Self { recovery: RecoveryState::Unproven, ..self }
            }
            _ => self,
        }
    }
}

/// Rule 3: whether the process `boot` rejoins by applying a committed entry that carries `boots`.
pub fn rejoins(boot: BootId, boots: &[BootId]) -> bool {
    boots.contains(&boot)
}

/// The answers from one set of voters. A joint membership has two such sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub voters: usize,
    pub answers: usize,
    pub vouching: usize,
    /// Those of the vouching that have rejoined, and so rest on no mark.
    pub rejoined: usize,
    pub lost_data: usize,
}

/// The kinds of quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// A majority that has rejoined.
    Rejoined,
    /// A majority that vouches, some of it only by their marks.
    Marked,
    EveryVoter,
}

impl Quorum {
    /// Rule 2.
    pub fn needs_roll_call(self) -> bool {
        self != Self::Rejoined
    }
}

impl Count {
    /// Counts the answer, if any, of each voter.
    pub fn of(answers: impl IntoIterator<Item = Option<Sender>>) -> Self {
        answers.into_iter().fold(Self::default(), |count, answer| Self {
            voters: count.voters + 1,
            answers: count.answers + usize::from(answer.is_some()),
            vouching: count.vouching + usize::from(answer.is_some_and(|from| from.vouches())),
            rejoined: count.rejoined + usize::from(answer.is_some_and(|from| from.has_rejoined())),
            lost_data: count.lost_data + usize::from(answer.is_some_and(|from| from.lost_data)),
        })
    }

    /// Rule 1.
    pub fn quorum(self) -> Option<Quorum> {
        if self.rejoined > self.voters / 2 {
            Some(Quorum::Rejoined)
        } else if self.vouching > self.voters / 2 {
            Some(Quorum::Marked)
        } else {
            (self.answers == self.voters).then_some(Quorum::EveryVoter)
        }
    }

    /// Whether a majority is known to have lost data. It may have committed entries by itself.
    pub fn has_lost_too_much(self) -> bool {
        self.lost_data > self.voters / 2
    }
}

/// A replica's reply to a roll call. The vote includes openraft's `committed` flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence<V> {
    pub boot: BootId,
    pub vote: V,
}

impl<V: PartialEq> Presence<V> {
    /// Rule 2: whether this confirms an answer that process `boot` gave to the holder of `vote`.
    pub fn confirms(&self, boot: BootId, vote: &V) -> bool {
        self.boot == boot && self.vote == *vote
    }
}

/// Rule 4: whether a replica that last voted for `current` may consider `asked`.
pub fn is_new_ballot<B: Ord>(current: &B, asked: &B) -> bool {
    asked > current
}

/// How far a disk has got: the ballot of its vote, and its last entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress<B, L> {
    pub ballot: B,
    pub last: L,
}

impl<B: Ord + Copy, L: Ord + Copy> Progress<B, L> {
    /// Rule 5: whether a start on this disk may vouch at once.
    pub fn covers(&self, mark: &Self) -> bool {
        self.ballot >= mark.ballot && self.last >= mark.last
    }

    /// Rule 5: the mark after a sync.
    pub fn raised_to(self, synced: Self) -> Self {
        Self { ballot: self.ballot.max(synced.ballot), last: self.last.max(synced.last) }
    }

    /// Rule 5: the mark before a leader's conflicting entries truncate the log. What goes was never
    /// committed, and the ballot, which stays, refuses the leader that wrote it.
    pub fn cut_back_to(self, last: L) -> Self {
        Self { last: self.last.min(last), ..self }
    }
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use super::*;

    /// `V` has rejoined, `m` vouches by its mark, `u` does not vouch, `l` knows that it has lost
    /// data, and `-` has not answered.
    fn count(answers: &str) -> Count {
        Count::of(answers.chars().map(|kind| {
            let recovery = match kind {
                'V' => RecoveryState::Rejoined,
                'm' => RecoveryState::Marked,
                _ => RecoveryState::Unproven,
            };
            let (boot, lost_data) = (BootId(0), kind == 'l');
            (kind != '-').then_some(Sender { boot, recovery, incarnation: None, lost_data })
        }))
    }

    #[test]
    fn a_quorum_is_a_majority_that_vouches_or_every_voter() {
        for answers in ["V", "VV-", "VVV--", "VVVll", "VVVmm"] {
            assert_eq!(count(answers).quorum(), Some(Quorum::Rejoined), "{answers}");
        }
        for answers in ["m", "Vm-", "VVm--", "mmmll"] {
            assert_eq!(count(answers).quorum(), Some(Quorum::Marked), "{answers}");
        }
        for answers in ["u", "Vul", "uuuuu", "VVull"] {
            assert_eq!(count(answers).quorum(), Some(Quorum::EveryVoter), "{answers}");
        }
        for answers in ["Vu-", "uu-", "VVuu-", "VVV---"] {
            assert_eq!(count(answers).quorum(), None, "{answers}");
        }
    }

    #[test]
    fn a_minority_may_have_lost_data_and_a_majority_may_not() {
        assert!(["Vul", "uuull"].iter().all(|answers| !count(answers).has_lost_too_much()));
        assert!(["l", "Vll", "VVlll"].iter().all(|answers| count(answers).has_lost_too_much()));
    }
}
