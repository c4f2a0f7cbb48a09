//! The blocks in this node's memory and history.
//!
//! A finalized block leaves memory only after the history has it, so every search looks in memory
//! first and can miss nothing.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use alloy_eips::{BlockId, BlockNumberOrTag};
use kestrel_admission::Budget;
use kestrel_chain::Block;
use kestrel_history::{History, HistoryError, Key, Match, Part, Place, Times};
use kestrel_protocol::{BlockHash, Params, TxHash, result::Outcome, terms::Terms};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{ARCHIVE_READS, LARGE_ARCHIVE_READS},
};
use tokio::sync::watch;

use crate::{
    history::{
        asked::{Asked, Missing},
        writer,
    },
    read::{
        block_reader::BlockReader,
        horizon::Horizon,
        live_block::{BlockStage, LiveBlock},
        past::Past,
        reach,
        view::View,
    },
    workers::Workers,
};

pub struct Blocks {
    pub chain_id: u64,
    /// The highest minimum price that Harrowgate has named for a block that is yet to open.
    coming_price: AtomicU64,
    /// The number of the block from which this run started. Memory has its state but not its body.
    pub started_from: u64,
    /// That block. Whatever keeps it for good comes to keep a whole second state.
    pub start: Weak<Block>,
    pub views: watch::Sender<Arc<View>>,
    pub history: Arc<History>,
    pub borrowed: OnceLock<Borrowed>,
    /// What reads have found missing from that gap.
    pub asked: Asked,
    pub past: Past,
    /// Where a read waits for the disk.
    pub workers: Workers,
    pub(super) archive_reads: Budget,
    pub(super) large_archive_reads: Budget,
}

/// Parts of other nodes' indexes that have been checked to have every hash in this node's gap.
pub struct Borrowed {
    pub parts: Vec<Part>,
    /// This node has every outcome before this block, and a digest covers every one from it on.
    pub from: u64,
}

/// The number that a tag names. `pending` has none, so ranges end at the head.
pub fn number_of(view: &View, tag: BlockNumberOrTag) -> u64 {
    match tag {
        BlockNumberOrTag::Number(number) => number,
        BlockNumberOrTag::Earliest => 0,
        _ => view.head_number(),
    }
}

impl Blocks {
    pub fn new(head: Arc<Block>, history: Arc<History>) -> Result<Self, HistoryError> {
        let (started_from, chain_id) = (head.header.number, head.params.chain_id);
        let start = Arc::downgrade(&head);
        let live = LiveBlock::new(head, BlockStage::Proved, Times::default());
        if started_from == 0 {
            writer::store(&history, &live)?;
        }
        Ok(Self {
            chain_id,
            coming_price: 0.into(),
            started_from,
            start,
            views: watch::Sender::new(Arc::new(View::new(live))),
            history,
            borrowed: OnceLock::new(),
            asked: Asked::default(),
            past: Past::default(),
            workers: Workers::new(),
            archive_reads: Budget::new(ARCHIVE_READS),
            large_archive_reads: Budget::new(LARGE_ARCHIVE_READS),
        })
    }

    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    /// The parameters that a new transaction must meet. They are the tip's, but a rise of the price
    /// holds at once, since execution would refuse what was accepted under it.
    pub fn params(&self) -> Arc<Params> {
        let mut params = self.views.borrow().tip().block.params.clone();
        let coming = self.coming_price.load(Relaxed);
        if coming > params.min_gas_price {
            Arc::make_mut(&mut params).min_gas_price = coming;
        }
        params
    }

    pub fn note_terms(&self, terms: Terms) {
        self.coming_price.store(terms.min_gas_price, Relaxed);
    }

    pub fn head_number(&self) -> u64 {
        self.views.borrow().head_number()
    }

    pub fn horizon(&self) -> Horizon {
        self.views.borrow().horizon()
    }

    pub(super) fn reader(&self, live: &Arc<LiveBlock>) -> BlockReader<'_> {
        let (summary, history) = (live.summary(), &self.history);
        BlockReader { summary, live: Some(live.clone()), stored: None, is_final: true, history }
    }

    /// A block that is known to be final.
    pub fn finalized(&self, view: &View, number: u64) -> Result<BlockReader<'_>> {
        if let Some(live) = view.finalized(number).filter(|_| number > self.started_from) {
            return Ok(self.reader(live));
        }
        reach::unless_abandoned()?;
        if number <= self.started_from && !self.history.contains(number) {
            self.asked.note(Missing::Block(number));
        }
        let (stored, history) = (self.history.block(number, reach::current())?, &self.history);
        let summary = stored.summary.clone();
        Ok(BlockReader {
            summary,
            live: None,
            stored: Some(stored.into()),
            is_final: true,
            history,
        })
    }

    /// What `check` makes of the best outcome under `key` in the history, which is not before block `since`.
    pub fn find_outcome<T>(
        &self,
        key: Key,
        since: u64,
        check: impl Fn(Place, &Outcome) -> Match<T>,
    ) -> Result<Option<T>> {
        self.find_in_block(key, since, |_, place, outcome| Ok(check(place, outcome)))
    }

    /// The same, for a check that needs the outcome's block, or may fail.
    pub fn find_in_block<T>(
        &self,
        key: Key,
        since: u64,
        check: impl Fn(&BlockReader, Place, &Outcome) -> Result<Match<T>>,
    ) -> Result<Option<T>> {
        self.history.find(key, since, reach::current(), |place| {
            let block = self.finalized(&self.view(), place.number)?;
            match place.index < block.summary.outcomes() {
                true => check(&block, place, &block.outcome(place.index)?),
                false => Ok(Match::No),
            }
        })
    }

    /// A finalized block, or the tip for `pending`.
    pub fn block(&self, view: &View, id: BlockId) -> Result<Option<BlockReader<'_>>> {
        if let Some(tip) = view.in_flight.back().filter(|_| id.is_pending()) {
            return Ok(Some(BlockReader { is_final: false, ..self.reader(tip) }));
        }
        self.finalized_number(view, id)?.map(|number| self.finalized(view, number)).transpose()
    }

    /// The number of a finalized block; `None` if there is no such block up to the view's head.
    pub fn finalized_number(&self, view: &View, id: BlockId) -> Result<Option<u64>> {
        let number = match id {
            BlockId::Number(tag) => Some(number_of(view, tag)),
            BlockId::Hash(id) => self.number_by_hash(view, id.block_hash)?,
        };
        Ok(number.filter(|number| *number <= view.head_number()))
    }

    fn number_by_hash(&self, view: &View, hash: BlockHash) -> Result<Option<u64>> {
        if let Some(live) = view.finalized_by_hash(hash) {
            return Ok(Some(live.id().number));
        }
        if view.uncommitted(hash).is_some() {
            return Ok(None);
        }
        let gap = self.history_gap();
        let found =
            self.history.find(Key::block(hash), 0, reach::current(), |Place { number, .. }| {
                let is_it = self.finalized(view, number)?.id().hash == hash;
                Ok::<_, Error>(if is_it { Match::Best(number) } else { Match::No })
            });
        let unfound = || self.ask_if_failed(Key::block(hash), gap).map(|()| None);
        found?.map_or_else(unfound, |number| Ok(Some(number)))
    }

    /// Has the block with this key fetched, if a `gap` may hide it.
    fn ask_if_failed(&self, key: Key, gap: Result<()>) -> Result<()> {
        gap.inspect_err(|_| self.asked.note(Missing::BlockWith(key)))
    }

    /// As [`Self::history_gap`], and also to be called before the search. What it returns fails only if
    /// a block in the gap may have this transaction, and may wait for the archive to see.
    pub fn gap_for(&self, hash: TxHash) -> impl FnOnce() -> Result<()> {
        let (gap, borrowed) = (self.history_gap(), self.borrowed.get());
        move || {
            let ask = |gap| self.ask_if_failed(Key::tx(hash), gap);
            let Some(Borrowed { parts, .. }) = borrowed.filter(|_| gap.is_err()) else {
                return ask(gap);
            };
            match self.history.may_have(parts, hash, reach::current()) {
                // Copies are removed as the gap closes.
                Ok(true) | Err(HistoryError::Absent(_)) => ask(gap),
                found => Ok(found.map(drop)?),
            }
        }
    }

    /// Fails if some finalized block is neither in memory nor in the history, so that finding
    /// nothing proves nothing. Call it before the search, since the gap may close meanwhile.
    pub fn history_gap(&self) -> Result<()> {
        let missing = self.history.complete_below();
        if missing <= self.started_from {
            return Err(HistoryError::Missing(missing).into());
        }
        Ok(())
    }
}
