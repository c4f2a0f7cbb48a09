//! What `outcomes` lists of each included transaction, kept for longer than the blocks themselves.
//!
//! Only four large blocks stay in memory. Reading one back takes so long that its reader must yield to
//! the node's other work, so on a busy node a subscriber that needed that would never catch up.
//! See journal/a-subscriber-that-catches-up.md.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::Address;
use kestrel_protocol::{BlockHash, TxHash, result::Outcome};
use kestrel_rpc_types::{
    error::Result,
    limits::{LISTED_BLOCKS, LISTED_BYTES},
    status::BlockRef,
};
use kestrel_view::{
    read::{block_reader::BlockReader, blocks::Blocks, live_block::LiveBlock},
    workers::off_thread,
};
use parking_lot::Mutex;

/// The bit of a `gasUsed` word that marks a reverted transaction.
const REVERTED: u32 = 1 << 31;

#[derive(Clone, Copy)]
pub struct Row {
    pub sender: Address,
    pub hash: TxHash,
    /// Its word of `gasUsed`.
    pub gas: u32,
}

impl Row {
    fn new(sender: Address, hash: TxHash, gas_used: u64, success: bool) -> Self {
        Self { sender, hash, gas: gas_used as u32 | if success { 0 } else { REVERTED } }
    }

    fn of_stored(outcome: &Outcome) -> Option<Self> {
        let ran = outcome.ending.executed()?;
        Some(Self::new(outcome.sender, outcome.hash, ran.gas_used, ran.success))
    }
}

pub fn live_rows(live: &LiveBlock) -> impl Iterator<Item = Row> {
    let included = live.block.txs.iter().zip(&live.block.receipts);
    included.map(|(tx, ran)| Row::new(tx.sender, tx.hash, ran.gas_used, ran.success))
}

pub type Listing = Arc<[Row]>;

#[derive(Default)]
pub struct Listings {
    kept: Mutex<BTreeMap<u64, (BlockHash, Listing)>>,
    keeper: tokio::sync::Mutex<()>,
}

impl Listings {
    pub fn get(&self, block: BlockRef) -> Option<Listing> {
        let kept = self.kept.lock();
        kept.get(&block.number).filter(|(hash, _)| *hash == block.hash).map(|it| it.1.clone())
    }

    pub fn of_live(&self, live: &LiveBlock) -> Listing {
        self.get(live.id()).unwrap_or_else(|| self.keep(live.id(), live_rows(live).collect()))
    }

    pub fn of(&self, block: &BlockReader) -> Result<Listing> {
        match (&block.live, self.get(block.id())) {
            (_, Some(listing)) => Ok(listing),
            (Some(live), None) => Ok(self.of_live(live)),
            (None, None) => {
                let rows = block.map(|_, outcome| Ok(Row::of_stored(outcome)))?;
                Ok(self.keep(block.id(), rows.into_iter().flatten().collect()))
            }
        }
    }

    /// The oldest blocks go first, so a replay of old ones takes nothing from those who are nearly current.
    fn keep(&self, block: BlockRef, listing: Listing) -> Listing {
        let mut kept = self.kept.lock();
        kept.insert(block.number, (block.hash, listing.clone()));
        while kept.len() > LISTED_BLOCKS
            || kept.values().map(|(_, rows)| size_of_val(&**rows)).sum::<usize>() > LISTED_BYTES
        {
            kept.pop_first();
        }
        listing
    }

    /// Lists each final block while it is in memory. Every subscription runs this, and one at a time does
    /// the work, so a node with no subscriber does none.
    pub async fn keep_up(self: &Arc<Self>, blocks: &Blocks) {
        let _turn = self.keeper.lock().await;
        // The block that the node started from has no transactions in memory.
        let mut next = blocks.started_from + 1;
        loop {
            next = next.max(blocks.view().oldest_number());
            super::finalized(blocks, next).await;
            let live = blocks.view().finalized(next).cloned();
            if let Some(live) = live.filter(|live| self.get(live.id()).is_none()) {
                let listings = self.clone();
                off_thread(move || Ok(listings.of_live(&live))).await.ok();
            }
            next += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_blocks_are_kept_within_both_bounds_and_never_taken_for_a_rival() {
        let id = |number| BlockRef { number, hash: BlockHash::ZERO };
        let rows =
            |count| Listing::from(vec![Row::new(Address::ZERO, TxHash::ZERO, 0, true); count]);
        let listings = Listings::default();
        let kept = || Vec::from_iter((0..1_000).filter(|it| listings.get(id(*it)).is_some()));
        (0..500).for_each(|number| _ = listings.keep(id(number), rows(1)));
        assert_eq!(kept(), Vec::from_iter(500 - LISTED_BLOCKS as u64..500));

        let quarter = rows(LISTED_BYTES / size_of::<Row>() / 4);
        (500..510).chain([7]).for_each(|number| _ = listings.keep(id(number), quarter.clone()));
        assert_eq!(kept(), [506, 507, 508, 509]);
        assert!(listings.get(BlockRef { number: 509, hash: BlockHash::repeat_byte(1) }).is_none());
    }
}
