//! The feed that keeps a builder's copy of the open allocations, deposits and freezes.
//!
//! The machine only remembers which sources changed lately. A feed sends their present values, so
//! its snapshot needs no frozen view: it walks the book a piece at a time, and then sends whatever
//! changed since it began.

use std::collections::VecDeque;

use alloy_primitives::{B256, map::B256Set};
use kestrel_protocol::judge::{FollowSources, SourceBatch};

use super::{Ledger, book::SHARDS};

/// About 17 MiB. A builder that is further behind starts again from a snapshot.
const CHANGES_KEPT: usize = 1 << 19;
/// The machine waits while a batch is made, which for this many takes a millisecond or two.
const CHANGES_PER_BATCH: usize = 4_096;
/// A batch of the snapshot ends with the shard that takes it to this many sources.
const SOURCES_PER_PAGE: usize = 4_096;

/// The latest changes to what builders copy. Every replica counts them alike.
#[derive(Clone, Debug, Default)]
pub(super) struct Changes {
    version: u64,
    /// The source that each changed, or `None` for a new bank, a freeze, a new head or an unshown
    /// notice. It is not stored.
    latest: VecDeque<Option<B256>>,
}

impl Changes {
    pub fn starting_at(version: u64) -> Self {
        Self { version, latest: VecDeque::new() }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn record(&mut self, source: Option<B256>) {
        if self.latest.len() == CHANGES_KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(source);
        self.version += 1;
    }

    pub fn since(&self, version: u64) -> Option<impl ExactSizeIterator<Item = &Option<B256>>> {
        let behind = usize::try_from(self.version.checked_sub(version)?).ok()?;
        Some(self.latest.range(self.latest.len().checked_sub(behind)?..))
    }
}

impl PartialEq for Changes {
    fn eq(&self, other: &Self) -> bool {
        self.version == other.version
    }
}

/// How far one builder's stream has come.
#[derive(Clone, Debug)]
pub struct SourceFeed {
    /// The builder has every change up to this version, in the shards that it has.
    version: Option<u64>,
    /// How many of the book's shards it has.
    shards: usize,
    /// The freezes that this stream last sent.
    frozen: Option<Vec<bool>>,
}

impl SourceFeed {
    pub fn new(FollowSources { version }: FollowSources) -> Self {
        Self { version, shards: SHARDS, frozen: None }
    }

    /// The next batch, which is empty if nothing has changed. If it has no version, more follows.
    pub fn next(&mut self, ledger: &Ledger) -> SourceBatch {
        let (book, head) = (&ledger.book, ledger.head.number);
        let decimals = ledger.genesis_config.decimals;
        let notices = ledger.waiting_notices();
        let mut batch = SourceBatch { head, decimals, notices, ..SourceBatch::default() };
        let resumable = self.version.filter(|version| book.changes.since(*version).is_some());
        if resumable.is_none() {
            (batch.is_reset, self.shards, self.frozen) = (true, 0, None);
        }
        let mut version = resumable.unwrap_or(book.changes.version());

        // Changes go with every page, so that a long snapshot does not fall behind them.
        let changes = book.changes.since(version).expect("it was just checked");
        let changes = changes.take(CHANGES_PER_BATCH);
        version += changes.len() as u64;
        let mut seen = B256Set::default();
        let changed = Vec::from_iter(changes.flatten().filter(|id| seen.insert(**id)));
        book.read_ahead(changed.iter().map(|id| **id));
        let announced = |id: B256| ledger.announced(id, book.open(id)?);
        batch.sources.extend(changed.into_iter().map(|id| (*id, announced(*id))));

        let page_end = batch.sources.len() + SOURCES_PER_PAGE;
        while self.shards < SHARDS && batch.sources.len() < page_end {
            let shard = book.shard(self.shards);
            batch.sources.extend(shard.map(|(id, open)| (*id, ledger.announced(*id, open))));
            self.shards += 1;
        }

        let frozen: Vec<bool> =
            ledger.registry.banks().map(|bank| ledger.is_frozen(bank)).collect();
        if self.frozen.as_ref() != Some(&frozen) {
            let bank = |(index, is_frozen): (u16, &bool)| {
                ledger.registry.judged_bank(index, *is_frozen).clone()
            };
            batch.banks = Some((0..).zip(&frozen).map(bank).collect());
            self.frozen = Some(frozen);
        }
        self.version = Some(version);
        batch.version = self.version.filter(|_| self.shards == SHARDS && self.is_current(ledger));
        batch
    }

    /// Whether the next batch is a short one, that makes the builder's copy current.
    pub fn lacks_at_most(&self, changes: u64, ledger: &Ledger) -> bool {
        let (kept, newest) = (&ledger.book.changes, ledger.sources_version());
        let is_near = |version: u64| kept.since(version).is_some() && newest - version <= changes;
        self.shards == SHARDS && self.version.is_some_and(is_near)
    }

    /// Whether the builder has been sent every change.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        self.version == Some(ledger.sources_version())
    }
}

impl Ledger {
    /// Rises with each change to what builders copy.
    pub fn sources_version(&self) -> u64 {
        self.book.changes.version()
    }
}
