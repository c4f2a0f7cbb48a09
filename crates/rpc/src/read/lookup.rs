//! Finds blocks and transactions in this node's memory and history.
//!
//! A finalized block leaves memory only after the history has it, so every search looks in memory
//! first and can miss nothing.

use std::{ops::Range, sync::Arc};

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::Log;
use kestrel_chain::Tx;
use kestrel_protocol::{BlockHash, BlockHeader, TxHash};
use rayon::prelude::*;

use crate::{
    error::Result,
    history::{History, HistoryError, Outcome, Summary},
    read::{live_block::LiveBlock, view::View},
    shared::Shared,
    status::{BlockRef, Status},
    workers::spread,
};

/// How many outcomes a scan of a block holds at once.
const PAGE: u32 = 1_024;

/// One block, wherever it is kept.
pub struct BlockReader<'a> {
    pub summary: Summary,
    pub live: Option<Arc<LiveBlock>>,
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
        Ok(match &self.live {
            Some(live) => indices.map(|index| live.outcome(index)).collect(),
            None => self.history.outcomes(self.header().number, indices)?,
        })
    }

    /// Visits, in order and with their indices, the included transactions whose logs are `wanted`.
    pub fn scan(
        &self,
        wanted: impl Fn(&[Log]) -> bool,
        mut visit: impl FnMut(u32, &Outcome) -> Result<()>,
    ) -> Result<()> {
        if let Some(live) = &self.live {
            let mut found = (0..).zip(&live.block.receipts).filter(|(_, ran)| wanted(&ran.logs));
            return found.try_for_each(|(index, _)| visit(index, &live.outcome(index)));
        }
        let included = self.summary.included;
        for first in (0..included).step_by(PAGE as usize) {
            for (index, outcome) in (first..).zip(self.outcomes(first..included.min(first + PAGE))?)
            {
                if outcome.ending.executed().is_some_and(|ran| wanted(&ran.logs)) {
                    visit(index, &outcome)?;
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
        let included = self.summary.included;
        let page = |page: u32| {
            let indices = page * PAGE..included.min((page + 1) * PAGE);
            let outcomes = self.outcomes(indices.clone())?;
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
    Open(Arc<Tx>),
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
        BlockReader { summary: live.summary(), live: Some(live.clone()), history: &self.history }
    }

    /// A block that is known to be final.
    pub fn finalized(&self, view: &View, number: u64) -> Result<BlockReader<'_>> {
        let history = &self.history;
        Ok(match view.finalized(number).filter(|_| number > self.started_from) {
            Some(live) => self.reader(live),
            None => BlockReader { summary: history.summary(number)?, live: None, history },
        })
    }

    /// A finalized block, or the tip for `pending`.
    pub fn block(&self, view: &View, id: BlockId) -> Result<Option<BlockReader<'_>>> {
        if let Some(tip) = view.in_flight.back().filter(|_| id.is_pending()) {
            return Ok(Some(self.reader(tip)));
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
        let gap = self.history_gap();
        match (self.history.number_of(hash)?, gap) {
            (None, Err(gap)) if view.uncommitted(hash).is_none() => Err(gap),
            (number, _) => Ok(number),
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

    pub fn find_tx(&self, hash: TxHash) -> Result<Option<FoundTx<'_>>> {
        let view = self.view();
        if let Some(open) = self.open.read(hash, Clone::clone) {
            return Ok(Some(match open.final_place(view.head_number()) {
                Some((live, index)) => FoundTx::Final(self.reader(live), *index),
                None => FoundTx::Open(open.tx),
            }));
        }
        let Some((number, index)) = self.history.place_of(hash)? else { return Ok(None) };
        Ok(Some(FoundTx::Final(self.finalized(&view, number)?, index)))
    }

    /// The status of an open or lately finalized transaction, without touching the disk.
    pub fn open_status(&self, hash: TxHash) -> Option<Status> {
        let head_number = self.head_number();
        self.open.read(hash, |open| open.status(head_number))
    }

    /// The status as far as this node has followed the stores.
    pub fn local_status(&self, hash: TxHash) -> Result<Option<Status>> {
        if let Some(status) = self.open_status(hash) {
            return Ok(Some(status));
        }
        let Some((number, index)) = self.history.place_of(hash)? else { return Ok(None) };
        let block = self.finalized(&self.view(), number)?;
        Ok(Some(match index < block.summary.included {
            true => Status::Finalized(block.id()),
            false => block.outcome(index)?.ending.status(block.id()),
        }))
    }
}
