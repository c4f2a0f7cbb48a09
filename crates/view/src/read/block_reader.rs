//! Reads one block's outcomes, from memory or from the history.

use std::{
    ops::{ControlFlow, Range},
    sync::Arc,
};

use alloy_primitives::Log;
use kestrel_history::{History, Reach, StoredBlock, Summary};
use kestrel_protocol::{BlockHeader, TxHash, result::Outcome};
use kestrel_rpc_types::{error::Result, status::BlockRef};
use rayon::prelude::*;

use crate::{
    read::{live_block::LiveBlock, reach},
    workers::spread,
};

/// How many outcomes a scan of a block holds at once.
const PAGE: u32 = 1_024;

/// About what a transaction takes in the briefest list of a block's, which is of their hashes.
const LEAST_ITEM_BYTES: usize = 100;

/// One block, wherever it is kept.
pub struct BlockReader<'a> {
    pub summary: Summary,
    pub live: Option<Arc<LiveBlock>>,
    /// Wherever `live` is not.
    pub(super) stored: Option<Box<StoredBlock>>,
    /// False only for the tip that stands for `pending`.
    pub is_final: bool,
    pub(super) history: &'a History,
}

impl BlockReader<'_> {
    pub fn header(&self) -> &BlockHeader {
        &self.summary.header
    }

    pub fn id(&self) -> BlockRef {
        BlockRef { number: self.header().number, hash: self.header().hash() }
    }

    pub fn outcome(&self, index: u32) -> Result<Outcome> {
        Ok(self.first_outcomes(index..index + 1)?.swap_remove(0))
    }

    /// Each with its index. It holds only a page of them at a time, and ends at its first error.
    pub fn outcomes(&self, mut rest: Range<u32>) -> impl Iterator<Item = Result<(u32, Outcome)>> {
        let mut page = Vec::new().into_iter();
        std::iter::from_fn(move || {
            let index = rest.next()?;
            if page.len() == 0 {
                match self.first_outcomes(index..rest.end.min(index + PAGE)) {
                    Ok(outcomes) => page = outcomes.into_iter(),
                    Err(error) => {
                        rest = 0..0;
                        return Some(Err(error));
                    }
                }
            }
            page.next().map(|outcome| Ok((index, outcome)))
        })
    }

    /// Those of `indices`, or only the first if they are stored and large.
    fn first_outcomes(&self, indices: Range<u32>) -> Result<Vec<Outcome>> {
        Ok(match (&self.live, &self.stored) {
            (_, Some(stored)) => {
                reach::unless_abandoned()?;
                self.history.first_outcomes(stored, indices, reach::current())?
            }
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
        for found in self.outcomes(start..included) {
            let (index, outcome) = found?;
            if outcome.ending.executed().is_some_and(|ran| wanted(&ran.logs))
                && visit(index, &outcome)?.is_break()
            {
                break;
            }
        }
        Ok(())
    }

    /// Converts each included transaction.
    pub fn map<T>(&self, convert: impl Fn(u32, &Outcome) -> Result<T>) -> Result<Vec<T>> {
        reach::current().may_hold(self.summary.included as usize * LEAST_ITEM_BYTES)?;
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
        if reach::current() > Reach::Disk {
            return self.map(convert);
        }
        let included = self.summary.included;
        let page = |page: u32| {
            let indices = page * PAGE..included.min((page + 1) * PAGE);
            let converted =
                self.outcomes(indices).map(|it| it.and_then(|(at, it)| convert(at, &it)));
            reach::with(Reach::Disk, || converted.collect())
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
