//! The three things that cut the hold list back: a freeze, an edit that has waited as long as it
//! may, and a verifier's objection.
//!
//! Every entry rests on the answers before it, so a cut always takes the rest of the list too.

use std::collections::BTreeMap;

use kestrel_protocol::holds::Object;
use kestrel_raft::Tables;
use serde::{Deserialize, Serialize};

use super::{About, BankId, CommandError, Done, Kind, Ledger, Outcome, Party, hold_list::Listed};

/// Why a builder may not extend the hold list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bar {
    /// The confirming participant whose verifier objected.
    pub participant: String,
    /// The false entry's index in the list.
    pub entry: u64,
    pub since_ms: u64,
}

impl Ledger {
    /// The barred builders, by name.
    pub fn bars(&self) -> &BTreeMap<String, Bar> {
        &self.bars
    }

    /// Ends the holds that need a bank which has just been frozen.
    pub(super) fn break_holds_of(&mut self, bank: BankId, tables: &mut dyn Tables) {
        if let Some(index) = self.list.first_holding(|leg| self.held_source(leg).involves(bank)) {
            self.cut_back(index, tables);
        }
    }

    /// Empties the list if an edit will have reached its deadline within `ahead_ms`. Nothing has
    /// committed for a long time then, so keeping part of the list would only let the next edit
    /// cost another rebuild.
    pub(super) fn lapse_holds_within(&mut self, ahead_ms: u64, tables: &mut dyn Tables) {
        if self.book.has_lapsed(self.now_ms + ahead_ms) {
            self.cut_back(self.list.root.head.len, tables);
            self.double_hold_time(tables);
        }
    }

    /// See [`ProvingLate`](kestrel_protocol::holds::ProvingLate). From version 3 on it empties the list
    /// only once between commits, or a hostile builder could void proof after proof.
    pub(super) fn lapse_holds_early(&mut self, tables: &mut dyn Tables) {
        if !self.has_lapsed_early {
            let epoch = self.list.root.epoch;
            let floor_ms = self.schedule.at(self.head.number + 1).params.floor_ms();
            self.lapse_holds_within(floor_ms, tables);
            self.has_lapsed_early = self.is_active(3) && self.list.root.epoch > epoch;
        }
    }

    pub(super) fn object(&mut self, participant: String, call: Object, tables: &mut dyn Tables) {
        if !self.confirmers.keys.contains_key(&participant) || !self.list.reaches(call.entry) {
            return;
        }
        let index = call.entry.len - 1;
        let writer = self.list.range(index..index + 1).next().expect("the list has the entry");
        let builder = writer.builder.to_string();
        let removed = self.end_holds_from(index, tables);
        self.remember_lost(&removed, false, tables);
        // They were named for blocks that no true execution makes.
        self.list.root.kept_ends_ms.clear();
        if call.blames_builder && !self.bars.contains_key(&builder) {
            self.list.root.lead.take_if(|lead| **lead == builder);
            let bar = Bar { participant, entry: index, since_ms: self.now_ms };
            self.bars.insert(builder.clone(), bar);
            self.tell(Party::Operator, Kind::BuilderBarred, 0, About::Builder(builder), tables);
        }
    }

    pub(super) fn lift_bar(&mut self, builder: &str, tables: &mut dyn Tables) -> Outcome {
        self.bars.remove(builder).ok_or(CommandError::NotBarred)?;
        self.tell(Party::Operator, Kind::BarLifted, 0, About::Builder(builder.into()), tables);
        Ok(Done::BarLifted(builder.into()))
    }

    /// Removes the entries from `index` on, and keeps their blocks' ends and order for the rebuild.
    pub(super) fn cut_back(&mut self, index: u64, tables: &mut dyn Tables) {
        let removed = self.end_holds_from(index, tables);
        for end_ms in removed.iter().rev().filter_map(Listed::end_ms) {
            self.list.root.kept_ends_ms.push_front(end_ms);
        }
        self.remember_lost(&removed, true, tables);
    }

    fn end_holds_from(&mut self, index: u64, tables: &mut dyn Tables) -> Vec<Listed> {
        let removed = self.list.truncate(index);
        self.list.root.epoch += 1;
        removed
            .iter()
            .flat_map(|listed| &listed.legs)
            .for_each(|held| self.release(&held.leg, tables));
        removed
    }
}
