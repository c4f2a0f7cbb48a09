//! Finds blocks and transactions in this node's memory and history.
//!
//! A finalized block leaves memory only after the history has it, so every search looks in memory
//! first and can miss nothing.

use std::{
    ops::{ControlFlow, Range},
    sync::Arc,
};

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Log;
use kestrel_history::{History, HistoryError, Key, Match, Place, Reach, StoredBlock, Summary};
use kestrel_protocol::{BlockHash, BlockHeader, TxHash, result::Outcome};
use rayon::prelude::*;

use crate::{
    error::{Error, Result},
    read::{first::First, live_block::LiveBlock, open::OpenTx, reach, view::View},
    shared::Shared,
    status::BlockRef,
    workers::spread,
};

/// How many outcomes a scan of a block holds at once.
const PAGE: u32 = 1_024;

/// One block, wherever it is kept.
pub struct BlockReader<'a> {
    pub summary: Summary,
    pub live: Option<Arc<LiveBlock>>,
    /// Wherever `live` is not.
    stored: Option<Box<StoredBlock>>,
    /// False only for the tip that stands for `pending`.
    pub is_final: bool,
    history: &'a History,
}

impl BlockReader<'_> {
    pub fn header(&self) -> &BlockHeader {
        &self.summary.header
    }

    pub fn id(&self) -> BlockRef {
        BlockRef { number: self.header().number, hash: self.header().hash() }
    }

    pub fn outcome(&self, index: u32) -> Result<Outcome> {
        Ok(self.outcomes(index..index + 1)?.swap_remove(0))
    }

    pub fn outcomes(&self, indices: Range<u32>) -> Result<Vec<Outcome>> {
        Ok(match (&self.live, &self.stored) {
            (_, Some(stored)) => self.history.outcomes(stored, indices, reach::current())?,
            (live, None) => {
                live.iter().flat_map(|live| indices.clone().map(|at| live.outcome(at))).collect()
            }
        })
    }

    /// Visits, in order and with their indices, the included transactions whose logs are `wanted`.
    pub fn scan(
        &self,
        wanted: impl Fn(&[Log]) -> bool,
        mut visit: impl FnMut(u32, &Outcome) -> Result<()>,
    ) -> Result<()> {
        self.scan_from(0, wanted, |index, outcome| visit(index, outcome).map(ControlFlow::Continue))
    }

    /// As [`Self::scan`], from the index `start` until `visit` has had enough.
    pub fn scan_from(
        &self,
        start: u32,
        wanted: impl Fn(&[Log]) -> bool,
        mut visit: impl FnMut(u32, &Outcome) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let included = self.summary.included;
        if let Some(live) = &self.live {
            for index in start..included {
                if wanted(&live.block.receipts[index as usize].logs)
                    && visit(index, &live.outcome(index))?.is_break()
                {
                    break;
                }
            }
            return Ok(());
        }
        for first in (start..included).step_by(PAGE as usize) {
            for (index, outcome) in (first..).zip(self.outcomes(first..included.min(first + PAGE))?)
            {
                if outcome.ending.executed().is_some_and(|ran| wanted(&ran.logs))
                    && visit(index, &outcome)?.is_break()
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Converts each included transaction.
    pub fn map<T>(&self, convert: impl Fn(u32, &Outcome) -> Result<T>) -> Result<Vec<T>> {
        let mut converted = Vec::with_capacity(self.summary.included as usize);
        self.scan(
            |_| true,
            |index, outcome| convert(index, outcome).map(|item| converted.push(item)),
        )?;
        Ok(converted)
    }

    /// As [`Self::map`], on several threads, for a conversion that takes microseconds.
    pub fn map_in_parallel<T: Send>(
        &self,
        convert: impl Fn(u32, &Outcome) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        // The threads are shared, so they never wait for the archive.
        if reach::current() == Reach::Archive {
            return self.map(convert);
        }
        let included = self.summary.included;
        let page = |page: u32| {
            let indices = page * PAGE..included.min((page + 1) * PAGE);
            let outcomes = reach::with(Reach::Disk, || self.outcomes(indices.clone()))?;
            indices.zip(&outcomes).map(|(index, outcome)| convert(index, outcome)).collect()
        };
        let pages = (0..included.div_ceil(PAGE)).into_par_iter().map(page);
        let pages: Vec<Vec<T>> = spread(|| pages.collect::<Result<_>>())?;
        Ok(pages.into_iter().flatten().collect())
    }

    pub fn tx_hashes(&self) -> Result<Vec<TxHash>> {
        match &self.live {
            Some(live) => Ok(live.block.txs.iter().map(|tx| tx.hash).collect()),
            None => self.map(|_, outcome| Ok(outcome.hash)),
        }
    }
}

pub enum FoundTx<'a> {
    Open(OpenTx),
    /// Its block, and its index among that block's outcomes.
    Final(BlockReader<'a>, u32),
}

/// The number that a tag names. `pending` has none, so ranges end at the head.
pub fn number_of(view: &View, tag: BlockNumberOrTag) -> u64 {
    match tag {
        BlockNumberOrTag::Number(number) => number,
        BlockNumberOrTag::Earliest => 0,
        _ => view.head_number(),
    }
}

impl Shared {
    fn reader(&self, live: &Arc<LiveBlock>) -> BlockReader<'_> {
        let (summary, history) = (live.summary(), &self.history);
        BlockReader { summary, live: Some(live.clone()), stored: None, is_final: true, history }
    }

    /// A block that is known to be final.
    pub fn finalized(&self, view: &View, number: u64) -> Result<BlockReader<'_>> {
        if let Some(live) = view.finalized(number).filter(|_| number > self.started_from) {
            return Ok(self.reader(live));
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
        self.history.find(key, since, reach::current(), |place| {
            let block = self.finalized(&self.view(), place.number)?;
            match place.index < block.summary.outcomes() {
                true => Ok(check(place, &block.outcome(place.index)?)),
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
        found?.map_or(gap.map(|()| None), |number| Ok(Some(number)))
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

    /// A transaction's [first copy](Self::first), with its block if that is final.
    pub fn find_tx(&self, hash: TxHash) -> Result<Option<FoundTx<'_>>> {
        let view = self.view();
        Ok(match self.first(hash)? {
            None => None,
            Some(First::Open(open)) => Some(match open.final_place(view.head_number()) {
                Some((live, index)) => FoundTx::Final(self.reader(live), *index),
                None => FoundTx::Open(open),
            }),
            Some(First::Stored(place)) => {
                Some(FoundTx::Final(self.finalized(&view, place.number)?, place.index))
            }
        })
    }
}
