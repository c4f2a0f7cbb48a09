//! Tells banks of the draws on their allocations that a block refused.
//!
//! It is done at the commit, since until then a denial can be taken back. A refusal is free, so
//! they are counted, and strangers' add only so many updates to a block. From version 5 on, those of
//! a wallet that may draw are all named, which takes no more updates than their legs would have.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use indexmap::IndexMap;
use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{Answer, Denial, Fork, Leg, LegKind, Reason};
use serde::{Deserialize, Serialize};

use super::{
    About, BankId, Kind, Ledger, Party, SettledLeg,
    holds::{Listed, Note},
};

/// Once a block has named this many pairs of an allocation and a reason, to one bank or in all, it
/// names no more for strangers. A bank gets one more update that counts the rest.
const NAMED_TO_A_BANK: usize = 16;
const NAMED_IN_A_BLOCK: usize = 512;

/// Draws that one block refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Denials {
    /// The allocation as the block left it, and the reason. There is none for the rest.
    pub named: Option<(Box<About>, Reason)>,
    pub count: u64,
    pub block: u64,
}

struct Denied {
    id: B256,
    banks: [BankId; 2],
    reason: Reason,
    /// Whether it is named only while there is room.
    is_rationed: bool,
}

impl Denied {
    fn of(listed: &Listed) -> Option<Self> {
        let Answer::Denied(Denial { reason, .. }) = listed.entry.answer else { return None };
        let (id, banks, is_rationed) = match listed.note {
            Note::DeniedToDrawer { id, banks } => (id, banks, false),
            Note::DeniedOn { id, banks } => (id, banks, true),
            _ => return None,
        };
        Some(Self { id, banks, reason, is_rationed })
    }
}

/// One bank's denials in one block.
#[derive(Default)]
struct Tally {
    named: IndexMap<(B256, Reason), u64>,
    rest: u64,
}

impl Ledger {
    /// Notes whose allocation the denied leg named, if it is anybody's.
    pub(super) fn note_denial(
        &self,
        legs: &[Leg],
        denial: Denial,
        tables: &dyn ReadTables,
    ) -> Option<Note> {
        let leg = legs.get(denial.leg as usize).filter(|leg| leg.kind == LegKind::Withdrawal)?;
        let id = (denial.reason != Reason::AllocationMissing).then_some(leg.allocation)?;
        let allocation = self.allocation(id, tables)?;
        let banks = [allocation.owner, allocation.recipient()?];
        let may_draw = allocation.drawer.address.is_none_or(|named| named == leg.sender);
        Some(match self.has(Fork::DrawersDenials) && may_draw {
            true => Note::DeniedToDrawer { id, banks },
            false => Note::DeniedOn { id, banks },
        })
    }

    pub(super) fn tell_denials<'a>(
        &mut self,
        entries: impl Iterator<Item = &'a Listed>,
        block: u64,
        tables: &mut dyn Tables,
    ) {
        let mut denied = Vec::from_iter(entries.filter_map(Denied::of));
        denied.sort_by_key(|it| it.is_rationed);
        for (bank, Tally { named, rest }) in tally(denied) {
            let named = named.into_iter().map(|((id, reason), count)| {
                let allocation = self.allocation(id, tables).expect("no allocation is forgotten");
                (Some((allocation.about(id, SettledLeg::None).into(), reason)), count)
            });
            for (named, count) in Vec::from_iter(named.chain((rest > 0).then_some((None, rest)))) {
                let about = About::Denials(Denials { named, count, block });
                self.tell(Party::Bank(bank), Kind::Denied, 0, about, tables);
            }
        }
    }
}

fn tally(denied: Vec<Denied>) -> BTreeMap<BankId, Tally> {
    let (mut tallies, mut room) = (BTreeMap::<_, Tally>::new(), NAMED_IN_A_BLOCK);
    for Denied { id, banks, reason, is_rationed } in denied {
        for bank in &banks[usize::from(banks[0] == banks[1])..] {
            let Tally { named, rest } = tallies.entry(*bank).or_default();
            let has_room = room > 0 && named.len() < NAMED_TO_A_BANK;
            match named.get_mut(&(id, reason)) {
                Some(count) => *count += 1,
                None if has_room || !is_rationed => {
                    named.insert((id, reason), 1);
                    room = room.saturating_sub(1);
                }
                None => *rest += 1,
            }
        }
    }
    tallies
}
