//! What a run got up to, so that no check passes for want of a case.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumCount)]
pub enum Count {
    Blocks,
    EmptyBlocks,
    FullBlocks,
    /// They took more than one interval.
    LongBlocks,
    Included,
    IncludedAfterQueueing,
    IncludedAfterDeferral,
    DeferredTooLong,
    Refused,
    RepeatedOutcomes,
    Legs,
    ContractLegs,
    Denials,
    RepeatedIds,
    Voids,
    /// Started for blocks that were committed.
    Proofs,
    Rejected,
    HoldCalls,
    WrongPredictions,
    QueuedWrites,
    KeptEnds,
    /// Transactions of lost blocks that were committed in their order.
    KeptPlaces,
    FreezesThatCut,
    Lapses,
    Objections,
    Bars,
    Discarded,
    Reopened,
}

#[derive(Clone, Debug, Default)]
pub struct Counts(pub BTreeMap<Count, usize>);

impl Counts {
    pub fn add(&mut self, count: Count, more: usize) {
        *self.0.entry(count).or_default() += more;
    }
}

impl std::iter::Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut total = Self::default();
        all.flat_map(|counts| counts.0).for_each(|(count, more)| total.add(count, more));
        total
    }
}
