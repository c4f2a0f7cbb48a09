//! The state of a group.

use super::setup::{Bounds, Group};
use crate::rejoin::Progress;

pub const MAX_BALLOTS: usize = 3;
pub const MAX_ENTRIES_PER_BALLOT: u8 = 3;
const MAX_REPLICAS: usize = 6;

/// An entry, or the log that ends in it: `4 * ballot + n` for that leader's nth entry. The numeric
/// order is Raft's "more up to date".
pub type Id = u8;
/// All that was committed before the run began.
pub const HISTORY: Id = 1;

/// Ballots begin at 1, so a vote of 0 is none.
pub type Disk = Progress<u8, Id>;

pub const fn id(ballot: u8, n: u8) -> Id {
    4 * ballot + n
}

pub const fn ballot_of(entry: Id) -> u8 {
    entry / 4
}

/// A ballot's place in an array.
pub const fn slot(ballot: u8) -> usize {
    ballot as usize - 1
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Replica {
    pub disk: Disk,
    pub vouches: bool,
    /// It has had a bad disk and not rejoined since. No replica can know this.
    pub bad: bool,
    /// Whether it votes in the old membership, and in the new.
    pub in_old: bool,
    pub in_new: bool,
    /// It has acknowledged the new membership while vouching.
    pub knows_growth: bool,
    pub retired: bool,
    /// The ballots that bear its name, as bits.
    pub owns: u8,
    /// The entries appended since this process began, which may carry its boot ID, as bits.
    pub fresh: u16,
    /// Its answers to each ballot's owner while vouching, while vouching for a bad disk by its mark,
    /// and while not vouching: 1 for a vote, or n for the leader's nth entry. They outlive its disk.
    pub vouched: [u8; MAX_BALLOTS],
    pub marked: [u8; MAX_BALLOTS],
    pub unproven: [u8; MAX_BALLOTS],
    pub mark: Option<Disk>,
    pub mark_on_other_host: Option<Disk>,
    /// For each of those two, the entry on which a later incarnation rejoined, or 0. Earlier entries
    /// may name that incarnation too, which would only make more answers count for less.
    pub superseded_by: [Id; 2],
}

/// What a ballot's owner is doing with it, in its present process.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Role {
    #[default]
    Idle,
    Candidate,
    Leader,
}

/// The membership that a log ends in.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Config {
    #[default]
    Old,
    Joint,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ballot {
    pub role: Role,
    pub won: bool,
    /// The log that it was won with.
    pub base: Id,
    /// How many entries its leader has appended, and how many of those it has committed.
    pub appended: u8,
    pub committed: u8,
    pub configs: [Config; MAX_ENTRIES_PER_BALLOT as usize],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    /// Two committed logs contradict each other.
    Overwritten,
    LeaderLacksCommitted,
    /// Two entries can then get one ID, and Raft takes them for equal.
    BallotLedTwice,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct World {
    size: u8,
    pub replicas: [Replica; MAX_REPLICAS],
    pub ballots: [Ballot; MAX_BALLOTS],
    /// The change of membership has been reported done.
    pub done: bool,
    pub loss: Option<Loss>,
}

impl World {
    /// A group with no leader. Newcomers have caught up as learners, and everyone vouches.
    pub fn new(bounds: &Bounds) -> Self {
        let (old, new) = match bounds.group {
            Group::Fixed(n) => (0..n, 0..n),
            Group::Grow(from, to) => (0..from, 0..to),
            Group::RemoveOneOf(n) => (0..n, 1..n),
            Group::ReplaceOneOf(n) => (0..n, 1..n + 1),
        };
        let mut world = Self { size: new.end as u8, ..Self::default() };
        for (i, replica) in world.members_mut().iter_mut().enumerate() {
            (replica.in_old, replica.in_new) = (old.contains(&i), new.contains(&i));
            (replica.vouches, replica.disk.last) = (true, HISTORY);
            replica.mark = bounds.marks.then_some(replica.disk);
        }
        world
    }

    pub fn members(&self) -> &[Replica] {
        &self.replicas[..self.size.into()]
    }

    pub fn members_mut(&mut self) -> &mut [Replica] {
        &mut self.replicas[..self.size.into()]
    }

    pub fn ballot(&self, ballot: u8) -> &Ballot {
        &self.ballots[slot(ballot)]
    }

    pub fn owner(&self, ballot: u8) -> Option<usize> {
        self.members().iter().position(|replica| replica.owns & 1 << slot(ballot) != 0)
    }

    /// The whole log of a ballot's leader.
    pub fn tip(&self, ballot: u8) -> Id {
        match self.ballot(ballot) {
            Ballot { appended: 0, base, .. } => *base,
            Ballot { appended, .. } => id(ballot, *appended),
        }
    }

    pub fn parent(&self, entry: Id) -> Id {
        if entry % 4 == 1 { self.ballot(ballot_of(entry)).base } else { entry - 1 }
    }

    pub fn contains(&self, mut log: Id, entry: Id) -> bool {
        while ballot_of(log) > ballot_of(entry) {
            log = self.ballot(ballot_of(log)).base;
        }
        ballot_of(log) == ballot_of(entry) && log >= entry
    }

    /// The entries of a log, from its last back to [`HISTORY`].
    pub fn walk(&self, log: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(log), |entry| (*entry > HISTORY).then(|| self.parent(*entry)))
    }

    pub fn config(&self, log: Id) -> Config {
        match ballot_of(log) {
            0 => Config::Old,
            ballot => self.ballot(ballot).configs[usize::from(log % 4 - 1)],
        }
    }

    /// The longest log that a leader has committed, up to this ballot.
    pub fn committed_by(&self, ballot: u8) -> Id {
        let last = (1..=ballot).rev().find(|b| self.ballot(*b).committed > 0);
        last.map_or(HISTORY, |b| id(b, self.ballot(b).committed))
    }

    pub fn committed(&self) -> Id {
        self.committed_by(MAX_BALLOTS as u8)
    }

    /// Equal for worlds that differ only in the order of their replicas, to which nothing refers. A
    /// search of 10^8 states confuses two others about once in 4,000.
    pub fn fingerprint(&self) -> u64 {
        let mut words = [0; MAX_REPLICAS + 1];
        words.iter_mut().zip(self.members()).for_each(|(word, replica)| *word = replica.packed());
        words.sort_unstable();
        // The last word is spare, so a 0 has been sorted to the front.
        words[0] = self.ballots.iter().fold(self.done.into(), |word, b| {
            let [first, second, third] = b.configs.map(|config| config as u8);
            let small = [b.role as u8, b.won.into(), b.appended, b.committed, first, second, third];
            pack(pack(word, 4, [b.base]), 2, small)
        });
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened())
    }
}

impl Replica {
    /// A restart that changes nothing also rejoins, but that makes no difference.
    pub fn has_to_rejoin(&self) -> bool {
        !self.vouches || self.bad || self.superseded_by[0] != 0
    }

    fn packed(&self) -> u64 {
        let flags =
            [self.vouches, self.bad, self.in_old, self.in_new, self.knows_growth, self.retired];
        // No disk's last entry is 0, so that stands for no mark.
        let disks = [Some(self.disk), self.mark, self.mark_on_other_host];
        let disks = disks.map(|disk| disk.map_or(0, |disk| disk.ballot << 4 | disk.last));
        // No entry that a leader appends has a lower ID, and the rest just fills the word.
        let fresh = self.fresh >> id(1, 1);
        let word = pack(pack(fresh.into(), 1, flags.map(u8::from)), 6, disks);
        let word = pack(pack(word, 4, self.superseded_by), 2, self.marked);
        pack(pack(pack(word, 2, self.vouched), 2, self.unproven), 3, [self.owns])
    }
}

/// Appends values of `bits` each to `word`.
fn pack<const N: usize>(word: u64, bits: u32, values: [u8; N]) -> u64 {
    values.into_iter().fold(word, |word, value| word << bits | u64::from(value))
}
