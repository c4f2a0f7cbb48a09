//! What Harrowgate remembers of lost blocks, so that their transactions keep their order.
//!
//! While the list grows back as it was, so do the blocks, and their proofs stay good. Where it would
//! first differ, Harrowgate lists the lost [order](kestrel_protocol::order) instead.
//! One manifest may have to hold all of that, so what does not fit is forfeit.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Answer, Question,
    encoding::Extensible,
    holds::HoldEntry,
    order::{Forfeit, Kept, MAX_SIZE_IN_BLOCK, MAX_SIZE_KEPT, RunOrder},
};
use serde::{Deserialize, Serialize};

use super::{Holds, Listed};
use crate::tables::ROOT;

const ROW: &[u8] = b"lost-blocks";
/// It exists only beside that row, whose format is frozen.
const FORFEIT_ROW: &[u8] = b"lost-places";

#[derive(Serialize, Deserialize)]
struct LostBlocks {
    hashes: BTreeMap<u64, B256>,
    order: Arc<RunOrder>,
}

#[derive(Serialize, Deserialize)]
struct ForfeitRow {
    forfeit: Forfeit,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Remembered {
    /// The list's hash after each lost entry that held nothing and after the last, by its index.
    hashes: BTreeMap<u64, B256>,
    kept: Kept,
}

impl Remembered {
    pub fn read(tables: &dyn ReadTables) -> Option<Self> {
        let LostBlocks { hashes, order } = decode(&tables.get(ROOT, ROW)?);
        let row = tables.get(ROOT, FORFEIT_ROW).map(|row| decode::<Extensible<ForfeitRow>>(&row));
        Some(Self { hashes, kept: Kept { order, forfeit: row.map(|row| row.forfeit) } })
    }
}

/// What the ledger allows a kept order.
pub(super) struct Bounds {
    /// It binds no later record, so that one verifier's word cannot bind the log's whole future.
    pub latest_ms: u64,
    pub may_forfeit: bool,
}

impl Holds {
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
        Bounds { latest_ms, may_forfeit }: Bounds,
        tables: &mut dyn Tables,
    ) {
        let listed = self.list.range(0..u64::MAX).filter_map(Listed::kept_order);
        let room = MAX_SIZE_KEPT.saturating_sub(listed.map(|it| it.order.size()).sum());
        let earlier = self.lost_blocks.as_ref();
        let is_lost = !checked.is_empty() && *open_block != RunOrder::default();
        let open_block = is_lost.then(|| Kept { order: open_block.clone().into(), forfeit: None });
        let parts = (checked.iter().filter_map(Listed::order))
            .chain(open_block)
            .chain(unchecked.iter().filter_map(Listed::kept_order))
            .chain(earlier.map(|lost| lost.kept.clone()));
        let (mut kept, count) = Kept::join(&Vec::from_iter(parts), room);
        kept.forfeit.take_if(|_| !may_forfeit);
        if count == 0 && kept.forfeit.is_none() {
            return;
        }
        kept.end_by(latest_ms);
        let removed = (self.list.tip().len..).zip(checked.iter().chain(unchecked));
        let asked = removed.filter(|(_, listed)| listed.entry.answer.lost_from().is_none());
        let unheld = asked.clone().filter(|(_, listed)| listed.entry.answer != Answer::Held);
        let mut hashes = earlier.map(|lost| lost.hashes.clone()).unwrap_or_default();
        hashes.extend(unheld.chain(asked.last()).map(|(index, listed)| (index, listed.hash)));
        self.store_lost_blocks(Some(Remembered { hashes, kept }), tables);
    }

    /// The lost order, if `answer` would be the first to differ from the lost blocks'.
    pub(super) fn order_to_keep(
        &mut self,
        question: &Question,
        answer: &Answer,
        tables: &mut dyn Tables,
    ) -> Option<Kept> {
        let Remembered { hashes, kept } = self.lost_blocks.as_ref()?;
        let tip = self.list.tip();
        let is_same = match hashes.get(&tip.len) {
            Some(hash) => tip.then(&HoldEntry::new(question, answer.clone())).hash == *hash,
            None => *answer == Answer::Held,
        };
        let kept = (!is_same).then(|| kept.clone());
        if !is_same || hashes.range(tip.len + 1..).next().is_none() {
            self.store_lost_blocks(None, tables);
        }
        kept
    }

    fn store_lost_blocks(&mut self, lost: Option<Remembered>, tables: &mut dyn Tables) {
        let forfeit_of = |lost: &Option<Remembered>| lost.as_ref()?.kept.forfeit;
        match forfeit_of(&lost) {
            Some(forfeit) => {
                tables.put(ROOT, FORFEIT_ROW, encode(&Extensible::from(ForfeitRow { forfeit })));
            }
            None if forfeit_of(&self.lost_blocks).is_some() => tables.delete(ROOT, FORFEIT_ROW),
            None => {}
        }
        match lost.clone() {
            Some(Remembered { hashes, kept }) => {
                tables.put(ROOT, ROW, encode(&LostBlocks { hashes, order: kept.order }));
            }
            None if self.lost_blocks.is_some() => tables.delete(ROOT, ROW),
            None => {}
        }
        self.lost_blocks = lost;
    }
}
