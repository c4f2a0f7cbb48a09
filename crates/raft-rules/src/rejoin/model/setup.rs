//! What is searched: the rule or one weakening of it, within bounds.

/// A mistake that an implementation could make. Each must lose a committed entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    ElectByAnyMajority,
    CommitByAnyMajority,
    /// Four answers of five elect and commit, with no roll call.
    FourOfFive,
    CommitByFourOfFive,
    /// An answer counts as vouched if its sender rejoins afterwards.
    VouchAfterAnswering,
    NoRollCall,
    RollCallWithoutVote,
    /// The votes are compared without openraft's `committed` flag.
    RollCallWithoutFlag,
    RollCallOnlyForCommits,
    RollCallOnlyOfUnproven,
    /// An answer that vouches by a mark stays good, like that of a replica that has rejoined.
    NoRollCallOfMarked,
    /// A replica vouches once it holds all that its leader has committed.
    RejoinWhenCaughtUp,
    /// It vouches once it holds an entry with its boot ID, committed or not.
    RejoinBeforeCommit,
    GrantTwice,
    /// A restarted leader goes on without an election.
    ResumeLeading,
    MarkWithoutVote,
    MarkWithoutEntry,
    MarkAfterAnswering,
    MarkWhileUnproven,
    /// A mark that the disk failed to cover is kept up.
    MarkNotVoided,
    /// A start on a disk that is ahead of the mark leaves the mark as it is.
    MarkNotRewritten,
    /// The mark also falls for the entries that Raft drops to make way for a copy of the tables.
    MarkCutBackForCopy,
    /// A mark counts although its replica has since rejoined on another host.
    MarkOfAnyIncarnation,
    /// A group counts on surviving one more bad disk as soon as its growth is committed.
    GrowthDoneAtCommit,
    RemovedReplicaRuns,
}

/// The group, and the one change of membership that it may make.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Group {
    Fixed(usize),
    /// From the first number of voters to the second.
    Grow(usize, usize),
    ReplaceOneOf(usize),
    RemoveOneOf(usize),
}

impl Group {
    pub fn grows(self) -> bool {
        matches!(self, Self::Grow(..))
    }
}

/// What a bad disk may hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disks {
    /// Only what the replica left behind on another host.
    LeftBehind,
    /// Nothing of this run. Delayed appends can then refill it to any state that a disk ever had.
    Empty,
    /// Any prefix of its log, with any earlier vote.
    Older,
    /// Any log that any replica ever had, or a prefix of one, with any vote that fits it.
    Any,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub group: Group,
    /// Distinct pairs of a term and a candidate.
    pub ballots: u8,
    /// Entries that all leaders together append.
    pub entries: u8,
    pub disks: Disks,
    pub marks: bool,
    /// A replica may move to a second host, and return to the mark and disk that it left.
    pub two_hosts: bool,
    /// Restarts and reboots that keep the disk, also between a sync and its mark.
    pub restarts: bool,
    /// A leader may send an entry before it has synced it.
    pub late_sync: bool,
    /// A leader that lacks a committed entry is a loss at once, before it overwrites the entry.
    pub strict: bool,
    /// A ballot that is won twice is a loss.
    pub ballot_reuse: bool,
}

impl Bounds {
    pub const fn full(group: Group, ballots: u8, entries: u8) -> Self {
        Self {
            disks: Disks::Any,
            marks: true,
            restarts: true,
            ..Self::lean(group, ballots, entries)
        }
    }

    /// Every start is on an empty disk. A start that keeps its disk would only weaken answers.
    pub const fn lean(group: Group, ballots: u8, entries: u8) -> Self {
        Self {
            group,
            ballots,
            entries,
            disks: Disks::Empty,
            marks: false,
            two_hosts: false,
            restarts: false,
            late_sync: false,
            strict: true,
            ballot_reuse: true,
        }
    }

    /// Only two commits that contradict each other count as a loss.
    pub const fn overwriting(self) -> Self {
        Self { strict: false, ballot_reuse: false, ..self }
    }
}

pub struct Model {
    pub weakening: Option<Weakening>,
    pub bounds: Bounds,
}

impl Model {
    pub fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}
