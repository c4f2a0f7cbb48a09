//! The part of the log that lies past the committed head.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use alloy_primitives::B512;
use kestrel_protocol::log::{ControlRecord, Entry, Record};
use kestrel_protocol::{NodeTag, Position};

use crate::{Step, Tx, are_all_authentic};

/// How a node follows the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Trusts the hashes and senders in the log, until a verifier says that one is forged.
    Speculate,
    /// Checks every signature before it executes.
    Verify,
}

/// A record made ready for a [`Chain`](super::Chain). Making one needs no state, so it can be done
/// on arrival and in parallel.
pub struct Decoded {
    pub(super) step: Step,
    pub(super) origin: NodeTag,
    key: B512,
    pub(super) control: Option<Box<ControlRecord>>,
    pub(super) is_forged: bool,
}

/// Fewer signatures than this are cheaper to check one by one.
const SMALLEST_BATCH: usize = 24;

impl Decoded {
    /// As [`Decoded::new`] for each of the records from `first` on, with one check for all their
    /// signatures.
    pub fn batch(first: Position, records: Vec<Record>, mode: Mode) -> Vec<Self> {
        let txs = records.iter().filter_map(|record| match &record.entry {
            Entry::Transaction(tx) => Some(tx),
            Entry::Control(_) | Entry::Cut => None,
        });
        let is_checked =
            mode == Mode::Verify && records.len() >= SMALLEST_BATCH && are_all_authentic(txs);
        let mode = if is_checked { Mode::Speculate } else { mode };
        (first.0..).zip(records).map(|(at, record)| Self::new(Position(at), record, mode)).collect()
    }

    pub fn new(position: Position, record: Record, mode: Mode) -> Self {
        let timestamp_ms = record.timestamp_ms;
        let mut key = B512::ZERO;
        // The bytes are moved, since their first clone would allocate.
        let (step, origin, control) = match record.entry {
            Entry::Transaction(tx) => {
                let origin = tx.origin;
                key = tx.key;
                (Step::Tx(Arc::new(Tx::new(position, timestamp_ms, tx))), origin, None)
            }
            Entry::Control(it) => (Step::Control { timestamp_ms }, NodeTag::default(), Some(it)),
            Entry::Cut => (Step::Cut { timestamp_ms }, NodeTag::default(), None),
        };
        let is_forged = mode == Mode::Verify && matches!(&step, Step::Tx(tx) if !tx.is_authentic());
        Self { step, origin, key, control, is_forged }
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.step.timestamp_ms()
    }

    /// The record's transaction, the node that appended it, and the key that it gave for the sender.
    pub fn tx(&self) -> Option<(&Arc<Tx>, NodeTag, &B512)> {
        self.step.tx().map(|tx| (tx, self.origin, &self.key))
    }
}

#[derive(Default)]
pub(super) struct Window {
    start: Position,
    steps: VecDeque<Step>,
    /// Who appended each step.
    origins: VecDeque<NodeTag>,
    /// The position after each cut.
    cut_ends: VecDeque<Position>,
    last_void: Option<Position>,
    /// The suspects that have been checked, so that naming one again costs nothing.
    checked: BTreeSet<Position>,
    /// The void records that no control record names yet.
    pub unannounced: BTreeSet<Position>,
}

impl Window {
    pub fn new(start: Position) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn len(&self) -> u64 {
        self.steps.len() as u64
    }

    pub fn end(&self) -> Position {
        Position(self.start.0 + self.len())
    }

    pub fn push(&mut self, step: Step, origin: NodeTag) {
        if matches!(step, Step::Cut { .. }) {
            self.cut_ends.push_back(self.end().next());
        }
        self.steps.push_back(step);
        self.origins.push_back(origin);
    }

    pub fn steps_from(&self, from: Position) -> impl DoubleEndedIterator<Item = &Step> {
        self.steps.range((from.0 - self.start.0) as usize..)
    }

    pub fn cut_ends_after(&self, start: Position) -> impl DoubleEndedIterator<Item = Position> {
        self.cut_ends.range(self.cut_ends.partition_point(|end| *end <= start)..).copied()
    }

    fn tx(&self, position: Position) -> Option<&Arc<Tx>> {
        match self.steps.get(position.0.checked_sub(self.start.0)? as usize)? {
            Step::Tx(tx) => Some(tx),
            Step::Void { .. } | Step::Cut { .. } | Step::Control { .. } => None,
        }
    }

    /// Checks a suspect's hash and signature, unless that has been done.
    pub fn proves_forged(&mut self, position: Position) -> bool {
        let Some(tx) = self.tx(position).cloned() else { return false };
        self.checked.insert(position) && !tx.is_authentic()
    }

    /// Makes a transaction's record void, and returns it with its origin.
    pub fn void(&mut self, position: Position) -> Option<(Arc<Tx>, NodeTag)> {
        let (tx, index) = (self.tx(position)?.clone(), (position.0 - self.start.0) as usize);
        self.steps[index] = Step::Void { timestamp_ms: tx.timestamp_ms };
        self.last_void = self.last_void.max(Some(position));
        Some((tx, self.origins[index]))
    }

    pub fn last_void(&self) -> Option<Position> {
        self.last_void
    }

    pub fn has_void(&self) -> bool {
        self.last_void >= Some(self.start)
    }

    /// Returns the steps, which take long to free.
    pub fn forget_before(&mut self, start: Position) -> Vec<Step> {
        let count = (start.0 - self.start.0) as usize;
        self.origins.drain(..count);
        self.cut_ends.retain(|end| *end > start);
        self.checked = self.checked.split_off(&start);
        self.unannounced = self.unannounced.split_off(&start);
        self.start = start;
        self.steps.drain(..count).collect()
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::Address;
    use kestrel_protocol::log::SignedTx;

    use super::*;
    use crate::testing::Wallet;

    /// Where a verifier finds forgeries in a batch whose transaction 7 is changed.
    fn forged_after(change: impl FnOnce(&mut SignedTx)) -> Vec<usize> {
        let pay = |index| Wallet::new(index as u64).pay(0, Address::ZERO, 1);
        let mut txs: Vec<_> = (0..2 * SMALLEST_BATCH).map(pay).collect();
        change(&mut txs[7]);
        let records =
            txs.into_iter().map(|tx| Record { timestamp_ms: 0, entry: Entry::Transaction(tx) });
        let decoded = Decoded::batch(Position(0), records.collect(), Mode::Verify);
        (0..decoded.len()).filter(|&at| decoded[at].is_forged).collect()
    }

    #[test]
    fn a_batch_blames_the_forged_transaction_alone_and_never_a_wrong_key() {
        let other = Wallet::new(99).pay(0, Address::ZERO, 1);
        assert_eq!(forged_after(|tx| (tx.sender, tx.key) = (other.sender, other.key)), [7]);
        assert!(forged_after(|_| ()).is_empty());
        assert!(forged_after(|tx| tx.key = B512::ZERO).is_empty());
    }
}
