//! Everything in which a rival builder differs from one that keeps to the rules.

use kestrel_protocol::Position;

/// Whether a builder works with the others. Only tests and benchmarks make one compete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BuilderMode {
    #[default]
    Cooperate,
    /// Ignores others' proposals, and makes different valid blocks for the same heads.
    Compete,
}

impl BuilderMode {
    /// Whether it takes turns, and builds on the branch that every other builder prefers.
    pub(super) fn is_in_the_ring(self) -> bool {
        self == Self::Cooperate
    }

    /// How many provers it gives a block, of those that the operator allows.
    pub(super) fn copies(self, allowed: usize) -> usize {
        if self.is_in_the_ring() { allowed } else { 1 }
    }

    /// The ends that it insists on, if any: each rival spans its own number of cuts.
    pub(super) fn own_ends(self, ends: &[Position], place: usize) -> Option<Vec<Position>> {
        (!self.is_in_the_ring()).then(|| Vec::from_iter(ends.get(place + 1).copied()))
    }
}
