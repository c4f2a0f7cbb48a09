//! The builder's copy of Harrowgate's book, against which it predicts the answer to each leg.
//!
//! Nothing rests on the copy being right. A stale or incomplete one costs a wrong prediction, which
//! is one round trip.

mod held;
mod settled;
mod sources;

use alloy_primitives::B256;
use kestrel_chain::Block;
use kestrel_protocol::judge::{self, Bank, SettledIds, Source, SourceBatch, fingerprint};
use kestrel_protocol::money::Decimals;
use kestrel_protocol::{Amount, Answer, Leg};

pub use settled::Fingerprints;

use super::Request;
use held::Held;
use settled::Settled;
use sources::Sources;

pub struct Book {
    sources: Sources,
    /// The legs that `sources` has not yet had taken out of it.
    held: Held,
    settled: Settled,
    /// The last block that this builder has finalized.
    head: u64,
}

impl Book {
    pub fn new(head: u64, settled: Box<dyn Fingerprints>) -> Self {
        Self {
            sources: Sources::default(),
            held: Held::default(),
            settled: Settled::new(settled),
            head,
        }
    }

    /// `None` until the first whole copy has arrived.
    pub fn version(&self) -> Option<u64> {
        self.sources.version()
    }

    /// The version that passes every notice in the copy, or 0 if it has none.
    pub fn newest_notice(&self) -> u64 {
        self.sources.newest_notice
    }

    /// Whether legs can be judged. A copy that is ahead of this builder's head has already paid
    /// some of the legs that are held here, which would then count twice.
    pub fn can_judge(&self) -> bool {
        self.version().is_some() && self.sources.head() <= self.head
    }

    /// Judges legs that come right after the last ones [held](Book::hold).
    pub fn judge(&self, legs: &[Leg], timestamp_ms: u64) -> Answer {
        judge::judge(self, legs, timestamp_ms).map_or_else(Answer::Denied, |()| Answer::Held)
    }

    /// Counts the legs of the list's entry at `index` as held.
    pub fn hold(&mut self, index: u64, legs: &[Leg]) {
        self.held.push(index, legs);
    }

    /// Forgets the entries from `index` on, because execution has gone back there.
    pub fn rewind(&mut self, index: u64) {
        self.held.rewind(index);
    }

    pub fn on_sources(&mut self, batch: SourceBatch) {
        self.sources.apply(batch);
        self.held.forget_through(self.sources.head());
    }

    pub fn on_finalized(&mut self, block: &Block) {
        self.head = block.header.number;
        let legs = || block.legs.iter().flat_map(|tx| &tx.legs);
        self.settled.add_block(self.head, legs().map(|leg| fingerprint(leg.id)).collect());
        self.held.commit(self.head, block.holds().len, legs());
        self.held.forget_through(self.sources.head());
    }

    /// Asks for the IDs that were settled while this builder was not following.
    pub fn fetch_settled(&mut self, now_ms: u64, out: &mut Vec<Request>) {
        out.extend(self.settled.fetch(now_ms, self.head).map(Request::SettledIds));
    }

    pub fn on_settled(&mut self, now_ms: u64, answer: Option<SettledIds>) {
        self.settled.on_answer(now_ms, answer);
    }
}

impl judge::Book for Book {
    fn source(&self, id: B256) -> Option<Source> {
        self.sources.get(id)
    }

    fn held(&self, source: B256) -> Amount {
        self.held.amount(source)
    }

    fn is_used(&self, id: B256) -> bool {
        self.held.has(id) || self.settled.contains(fingerprint(id))
    }

    fn bank(&self, index: u16) -> &Bank {
        self.sources.bank(index)
    }

    fn decimals(&self) -> Option<Decimals> {
        self.sources.decimals
    }
}
