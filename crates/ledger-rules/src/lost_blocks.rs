//! What Harrowgate remembers of lost blocks, so that their transactions keep their order.
//!
//! While the list grows back as it was, so do the blocks, and their proofs stay good. Where it would
//! first differ, Harrowgate lists the lost [order](kestrel_protocol::order) instead.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Answer, Question,
    holds::{HoldEntry, latest_end_ms},
    order::{MAX_SIZE_IN_BLOCK, MAX_SIZE_KEPT, RunOrder},
};
use serde::{Deserialize, Serialize};

use super::{Ledger, hold_list::Listed, tables::ROOT};

const ROW: &[u8] = b"lost-blocks";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LostBlocks {
    /// The list's hash after each lost entry that held nothing and after the last, by its index.
    hashes: BTreeMap<u64, B256>,
    order: Arc<RunOrder>,
}

impl LostBlocks {
    pub fn read(tables: &dyn ReadTables) -> Option<Self> {
        tables.get(ROOT, ROW).map(|row| decode(&row))
    }
}

impl Ledger {
    /// Whether one more block's order could be kept with the others in the list.
    pub(super) fn has_room_for_order(&self) -> bool {
        self.list.blocks() == 0 || self.list.size_of_orders() + MAX_SIZE_IN_BLOCK <= MAX_SIZE_KEPT
    }

    /// These entries have just been cut from the end of the list. The reports among those that no
    /// verifier has checked do not count, but an order that was being kept still does.
    pub(super) fn remember_lost(
        &mut self,
        checked: &[Listed],
        open_block: &RunOrder,
        unchecked: &[Listed],
        tables: &mut dyn Tables,
    ) {
        let listed = self.list.range(0..u64::MAX).filter_map(Listed::kept_order);
        let room = MAX_SIZE_KEPT.saturating_sub(listed.map(|order| order.size()).sum());
        let earlier = self.lost_blocks.as_ref();
        let is_lost = !checked.is_empty() && *open_block != RunOrder::default();
        let open_block = is_lost.then(|| Arc::new(open_block.clone()));
        let parts = (checked.iter().filter_map(Listed::order))
            .chain(&open_block)
            .chain(unchecked.iter().filter_map(Listed::kept_order));
        let parts = parts.chain(earlier.map(|lost| &lost.order));
        let parts = Vec::from_iter(parts.map(|order| &**order));
        let mut joined = (1..=parts.len()).rev().map(|count| RunOrder::join(&parts[..count]));
        let Some(mut order) = joined.find(|order| order.size() <= room) else { return };
        // One verifier's word must not bind the log's whole future.
        order.last_ms = order.last_ms.min(latest_end_ms(self.listed_params(), self.now_ms));
        let removed = (self.list.tip().len..).zip(checked.iter().chain(unchecked));
        let asked = removed.filter(|(_, listed)| listed.entry.answer.lost_from().is_none());
        let unheld = asked.clone().filter(|(_, listed)| listed.entry.answer != Answer::Held);
        let mut hashes = earlier.map(|lost| lost.hashes.clone()).unwrap_or_default();
        hashes.extend(unheld.chain(asked.last()).map(|(index, listed)| (index, listed.hash)));
        self.store_lost_blocks(Some(LostBlocks { hashes, order: order.into() }), tables);
    }

    /// The lost order, if `answer` would be the first to differ from the lost blocks'.
    pub(super) fn order_to_keep(
        &mut self,
        question: &Question,
        answer: &Answer,
        tables: &mut dyn Tables,
    ) -> Option<Arc<RunOrder>> {
        let LostBlocks { hashes, order, .. } = self.lost_blocks.as_ref()?;
        let tip = self.list.tip();
        let is_same = match hashes.get(&tip.len) {
            Some(hash) => tip.then(&HoldEntry::new(question, answer.clone())).hash == *hash,
            None => *answer == Answer::Held,
        };
        let order = (!is_same).then(|| order.clone());
        if !is_same || hashes.range(tip.len + 1..).next().is_none() {
            self.store_lost_blocks(None, tables);
        }
        order
    }

    pub(super) fn store_lost_blocks(&mut self, lost: Option<LostBlocks>, tables: &mut dyn Tables) {
        match &lost {
            Some(lost) => tables.put(ROOT, ROW, encode(lost)),
            None if self.lost_blocks.is_some() => tables.delete(ROOT, ROW),
            None => {}
        }
        self.lost_blocks = lost;
    }
}
