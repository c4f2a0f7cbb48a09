//! The part of the log that lies past the committed head.

use std::collections::VecDeque;
use std::ops::Range;

use kestrel_crypto::are_all_authentic;
use kestrel_protocol::Position;
use kestrel_protocol::log::{ControlRecord, Entry, Record};

use crate::{Step, Tx};

/// How a node follows the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Executes the log as it arrives, and trusts the senders that admission recovered.
    Speculate,
    /// Executes only what is proposed, and checks every signature.
    Verify,
}

/// A record made ready for a [`Chain`](super::Chain). Making one needs no state, so it can be done
/// on arrival and in parallel.
pub struct Decoded {
    pub(super) step: Step,
    pub(super) timestamp_ms: u64,
    pub(super) control: Option<Box<ControlRecord>>,
    is_forged: bool,
    calls_gateway: bool,
}

/// Fewer signatures than this are cheaper to check one by one.
const SMALLEST_BATCH: usize = 32;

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
        let (step, calls_gateway) = Step::read(position, &record);
        let is_forged = mode == Mode::Verify && matches!(&step, Step::Tx(tx) if !tx.is_authentic());
        let control = match record.entry {
            Entry::Control(control) => Some(control),
            Entry::Transaction(_) | Entry::Cut => None,
        };
        Self { step, timestamp_ms: record.timestamp_ms, control, is_forged, calls_gateway }
    }
}

#[derive(Default)]
pub(super) struct Window {
    start: Position,
    steps: VecDeque<Step>,
    /// The position after each cut.
    cut_ends: VecDeque<Position>,
    forged: VecDeque<Position>,
    /// Kept apart, so that screening touches no other transaction.
    gateway_calls: VecDeque<Position>,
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

    pub fn push(&mut self, record: Decoded) {
        if record.is_forged {
            self.forged.push_back(self.end());
        }
        if record.calls_gateway {
            self.gateway_calls.push_back(self.end());
        }
        if matches!(record.step, Step::Cut { .. }) {
            self.cut_ends.push_back(self.end().next());
        }
        self.steps.push_back(record.step);
    }

    pub fn steps_from(&self, from: Position) -> impl Iterator<Item = &Step> {
        self.steps.range((from.0 - self.start.0) as usize..)
    }

    pub fn cut_ends_after(&self, start: Position) -> impl DoubleEndedIterator<Item = Position> {
        self.cut_ends.range(self.cut_ends.partition_point(|end| *end <= start)..).copied()
    }

    pub fn gateway_calls(&self, range: Range<Position>) -> impl Iterator<Item = &Tx> {
        let index = |position| self.gateway_calls.partition_point(|at| *at < position);
        let positions = self.gateway_calls.range(index(range.start)..index(range.end));
        positions.filter_map(|at| match self.steps_from(*at).next()? {
            Step::Tx(tx) => Some(&**tx),
            Step::Cut { .. } | Step::Control => None,
        })
    }

    pub fn first_forged(&self, range: Range<Position>) -> Option<Position> {
        self.forged.iter().copied().find(|position| range.contains(position))
    }

    pub fn forget_before(&mut self, start: Position) {
        self.steps.drain(..(start.0 - self.start.0) as usize);
        self.cut_ends.retain(|end| *end > start);
        self.forged.retain(|position| *position >= start);
        while self.gateway_calls.pop_front_if(|position| *position < start).is_some() {}
        self.start = start;
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, B256, B512};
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
    fn a_range_has_only_its_own_calls_to_the_gateway() {
        let (mut window, wallet) = (Window::new(Position(0)), Wallet::new(0));
        for nonce in 0..8 {
            let tx = match nonce % 2 {
                0 => wallet.claim(nonce, B256::ZERO, 1),
                _ => wallet.pay_token(nonce, kestrel_protocol::gateway::ADDRESS, 1),
            };
            let record = Record { timestamp_ms: 0, entry: Entry::Transaction(tx) };
            window.push(Decoded::new(window.end(), record, Mode::Speculate));
        }
        window.forget_before(Position(1));
        let calls = |from, to| {
            Vec::from_iter(window.gateway_calls(Position(from)..Position(to)).map(|tx| tx.nonce))
        };
        assert_eq!((calls(0, 6), calls(4, 9), calls(3, 3)), (vec![2, 4], vec![4, 6], vec![]));
    }

    #[test]
    fn a_batch_blames_the_forged_transaction_alone_and_never_a_wrong_key() {
        let other = Wallet::new(99).pay(0, Address::ZERO, 1);
        assert_eq!(forged_after(|tx| (tx.sender, tx.key) = (other.sender, other.key)), [7]);
        assert!(forged_after(|_| ()).is_empty());
        assert!(forged_after(|tx| tx.key = B512::ZERO).is_empty());
    }
}
