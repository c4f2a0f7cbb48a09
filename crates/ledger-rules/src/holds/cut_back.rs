//! What cuts the hold list back: a freeze, an edit that has waited as long as it may, a block that
//! misses its deadline, and a verifier's objection.
//!
//! Every entry rests on the answers before it, so a cut always takes the rest of the list too.
//!
//! Only execution can tell what order the lost blocks ran in. So from protocol version 5 on, a freeze
//! or a lapse ends the holds at once, and the entries stay until a verifier has been through them.

use std::collections::BTreeMap;

use kestrel_machine::Tables;
use kestrel_protocol::order::RunOrder;
use kestrel_protocol::{
    Fork,
    holds::{Loss, Object, ReportOrder, latest_end_ms},
};
use serde::{Deserialize, Serialize};

use super::lost_blocks::Bounds;
use crate::{
    About, BankId, CommandError, Done, Kind, Ledger, Outcome, Party,
    holds::{Holds, Listed},
};

/// Why a builder may not extend the hold list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bar {
    /// The confirming participant whose verifier objected. It is empty if a review has carried the bar over.
    pub participant: String,
    /// The false entry's index in the list.
    pub entry: u64,
    pub since_ms: u64,
}

/// Why blocks in flight were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum LossCause {
    Freeze,
    Lapse,
    Objection,
    /// Either group was restored, or forced to go on.
    Recovery,
    /// A block had not committed by the deadline of its oldest transaction.
    Miss,
}

impl Ledger {
    /// The barred builders, by name.
    pub fn bars(&self) -> &BTreeMap<String, Bar> {
        &self.holds.bars
    }

    /// Whether the list can grow no more until a verifier has sent a [`ReportOrder`].
    pub fn awaits_lost_order(&self) -> bool {
        self.holds.list.lost_from().is_some()
    }

    /// Ends the holds that need a bank which has just been frozen.
    pub(crate) fn break_holds_of(&mut self, bank: BankId, tables: &mut dyn Tables) {
        if let Some(index) =
            self.holds.list.first_holding(|leg| self.held_source(leg).involves(bank))
        {
            self.lose_blocks(index, LossCause::Freeze, tables);
        }
    }

    /// Empties the list if an edit will have reached its deadline within `ahead_ms`. Nothing has
    /// committed for a long time then, so keeping part of the list would only let the next edit
    /// cost another rebuild.
    pub(super) fn lapse_holds_within(&mut self, ahead_ms: u64, tables: &mut dyn Tables) {
        if self.book.has_lapsed(self.now_ms + ahead_ms) {
            self.lose_blocks(self.holds.list.root.head.len, LossCause::Lapse, tables);
            self.double_hold_time(tables);
        }
    }

    /// See [`ProvingLate`](kestrel_protocol::holds::ProvingLate). From version 3 on it empties the list
    /// only once between commits, or a hostile builder could void proof after proof.
    pub(crate) fn lapse_holds_early(&mut self, tables: &mut dyn Tables) {
        if !self.holds.has_lapsed_early {
            let before = self.holds_tip();
            let floor_ms = self.schedule.at(self.head.number + 1).params.floor_ms();
            self.lapse_holds_within(floor_ms, tables);
            self.holds.has_lapsed_early =
                self.has(Fork::OneEarlyLapse) && self.holds_tip() != before;
        }
    }

    /// Ends the holds from `index` on, and with them their blocks.
    pub(crate) fn lose_blocks(&mut self, index: u64, cause: LossCause, tables: &mut dyn Tables) {
        let index = self.start_of_loss(index);
        if !self.has(Fork::OrderIsKept) {
            self.cut_back(index, tables);
        } else if index < self.holds.list.lost_from().unwrap_or(self.holds.list.tip().len) {
            self.mark_lost(index, cause, tables);
        }
    }

    /// Loses every block in flight after a recovery. Their ends are not kept, since the log may lack them.
    pub(crate) fn abandon_list(&mut self, tables: &mut dyn Tables) {
        let list = &self.holds.list;
        let from = list.root.head.len;
        if !self.has(Fork::OrderIsKept) || from == list.tip().len {
            self.cut_back(from, tables);
        } else if !list.is_abandoned() {
            self.mark_lost(from, LossCause::Recovery, tables);
        }
        self.holds.list.root.kept_ends_ms.clear();
    }

    fn mark_lost(&mut self, from: u64, cause: LossCause, tables: &mut dyn Tables) {
        self.tell_loss(from, cause, tables);
        let loss = Loss { from, is_recovery: cause == LossCause::Recovery };
        self.holds.list.lose(loss).iter().for_each(|held| self.release(&held.leg, tables));
    }

    /// Tells the operator that the blocks are lost which have the list's entries from `index` on.
    fn tell_loss(&mut self, index: u64, cause: LossCause, tables: &mut dyn Tables) {
        if self.has(Fork::LossesAreTold) {
            let list = &self.holds.list;
            let opened = |end| list.range(0..end).filter_map(Listed::end_ms).count() as u64;
            // A kept order that follows a block's close is the next block's.
            let last_edge = list.edges().take_while(|(at, _)| *at < index).last();
            let has_closed = last_edge.is_some_and(|(_, it)| it.end_ms().is_none());
            let first = match has_closed && self.has(Fork::LossSparesClosedBlocks) {
                true => opened(index) + 1,
                false => opened(index + 1).max(1),
            };
            let [first_block, last_block] =
                [first, opened(u64::MAX).max(first)].map(|it| self.head.number + it);
            let about = About::Loss { first_block, last_block, cause };
            self.tell(Party::Operator, Kind::BlocksLost, 0, about, tables);
        }
    }

    /// If blocks have been lost meanwhile, the verifier says the same again with their order.
    pub(crate) fn object(&mut self, participant: String, call: Object, tables: &mut dyn Tables) {
        if !self.awaits_lost_order() {
            self.cut_for_verifier(participant, call, &RunOrder::default(), tables);
        }
    }

    pub(crate) fn report_order(
        &mut self,
        participant: String,
        call: &ReportOrder,
        tables: &mut dyn Tables,
    ) {
        if self.awaits_lost_order() {
            self.cut_for_verifier(participant, call.stopped_at, &call.order, tables);
        }
    }

    /// Removes what is lost, and what the verifier's execution did not get past.
    fn cut_for_verifier(
        &mut self,
        participant: String,
        stopped_at: Object,
        open_block: &RunOrder,
        tables: &mut dyn Tables,
    ) {
        if !self.confirmers.keys.contains_key(&participant)
            || !self.holds.list.reaches(stopped_at.entry)
        {
            return;
        }
        let index = stopped_at.entry.len - 1;
        let from = self.holds.list.lost_from().map_or(index, |from| from.min(index));
        let was_abandoned = self.holds.list.is_abandoned();
        if self.holds.list.lost_from().is_none_or(|lost_from| index < lost_from) {
            self.tell_loss(index, LossCause::Objection, tables);
        }
        let removed = self.cut_back(from, tables);
        let (checked, unchecked) = removed.split_at((index - from) as usize);
        let bounds = Bounds {
            latest_ms: latest_end_ms(self.listed_params(), self.now_ms),
            may_forfeit: self.has(Fork::UnkeptPlacesAreForfeit),
        };
        self.holds.remember_lost(checked, open_block, unchecked, bounds, tables);
        if was_abandoned {
            // An entry for records that the log has lost is no lie.
            return self.holds.list.root.kept_ends_ms.clear();
        } else if unchecked[0].entry.answer.lost_from().is_some() {
            return;
        }
        // The later ones were named for blocks that no true execution makes.
        self.holds
            .list
            .root
            .kept_ends_ms
            .truncate(checked.iter().filter_map(Listed::end_ms).count());
        let builder = unchecked[0].builder.to_string();
        if stopped_at.blames_builder && !self.holds.bars.contains_key(&builder) {
            self.holds.list.root.lead.take_if(|lead| **lead == builder);
            let bar = Bar { participant, entry: index, since_ms: self.now_ms };
            self.holds.bars.insert(builder.clone(), bar);
            self.tell(Party::Operator, Kind::BuilderBarred, 0, About::Builder(builder), tables);
        }
    }

    /// A lost history had barred it. Returns whether this one had not.
    pub(crate) fn bar_again(&mut self, builder: &str, tables: &mut dyn Tables) -> bool {
        if self.holds.bars.contains_key(builder) {
            return false;
        }
        self.holds.list.root.lead.take_if(|lead| **lead == *builder);
        let bar = Bar { participant: String::new(), entry: 0, since_ms: self.now_ms };
        self.holds.bars.insert(builder.into(), bar);
        self.tell(Party::Operator, Kind::BuilderBarred, 0, About::Builder(builder.into()), tables);
        true
    }

    pub(crate) fn lift_bar(&mut self, builder: &str, tables: &mut dyn Tables) -> Outcome {
        self.holds.bars.remove(builder).ok_or(CommandError::NotBarred)?;
        self.tell(Party::Operator, Kind::BarLifted, 0, About::Builder(builder.into()), tables);
        Ok(Done::BarLifted(builder.into()))
    }

    /// Removes the entries from `index` on, and gives back the cash that they held.
    fn cut_back(&mut self, index: u64, tables: &mut dyn Tables) -> Vec<Listed> {
        let removed = self.holds.truncate(index);
        let legs = removed.iter().flat_map(|listed| &listed.legs);
        legs.for_each(|held| self.release(&held.leg, tables));
        removed
    }
}

impl Holds {
    /// The ends of the blocks in flight, and of the lost ones that have not been opened again.
    pub fn ends_ms(&self) -> impl Iterator<Item = u64> {
        let listed = self.list.range(0..u64::MAX).filter_map(Listed::end_ms);
        listed.chain(self.list.root.kept_ends_ms.iter().copied())
    }

    /// Removes the entries from `index` on, and keeps their blocks' ends for the rebuild.
    fn truncate(&mut self, index: u64) -> Vec<Listed> {
        let removed = self.list.truncate(index);
        for end_ms in removed.iter().rev().filter_map(Listed::end_ms) {
            self.list.root.kept_ends_ms.push_front(end_ms);
        }
        self.raise_epoch(0);
        removed
    }
}
