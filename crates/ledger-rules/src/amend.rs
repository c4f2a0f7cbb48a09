//! Which protocol version is active, how the operator changes parameters, and when a block opens with an amendment.
//!
//! A command activates a version, so the entries that an earlier release wrote apply as they did. The
//! next block that opens then carries the amendment, and the blocks before it commit as they are.

use kestrel_machine::Tables;
use kestrel_protocol::{Amendment, Fork, Manifest, Params, Recoveries, parameter::NewValues};
use serde::{Deserialize, Serialize};

use super::{
    CommandError, Deed, Done, Edition, Ledger, NewHoldTime, Outcome, Schedule,
    holds::{DeadlineState, HoldTimer, Listed},
};

/// What the operator changes in one command. Longer proofs may need a longer hold time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewParams {
    pub values: NewValues,
    pub hold_time: NewHoldTime,
    /// The new [limit](kestrel_protocol::deadline), or 0 for none. No block carries it.
    #[serde(default)]
    pub settle_within_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Versions {
    /// The version whose rules the ledger applies. Blocks follow it from the next that opens.
    pub active: u32,
    /// The head's version, or 2 if that is older.
    pub head: u32,
    /// What the last committed amendment named.
    pub head_recoveries: Recoveries,
    /// The first block past version 1, once that version has ended.
    pub first_v2_block: u64,
}

impl Versions {
    pub fn opening(version: u32) -> Self {
        let head_recoveries = Recoveries::default();
        Self {
            active: version,
            head: version.max(Fork::HoldList.first_version()),
            head_recoveries,
            first_v2_block: 0,
        }
    }

    /// Versions 2 and 3 began without the operator.
    pub fn raise_to(&mut self, fork: Fork) {
        self.active = self.active.max(fork.first_version());
    }

    pub fn move_head(&mut self, manifest: &Manifest) {
        self.head = manifest.version().max(Fork::HoldList.first_version());
        if let Some(amendment) = manifest.amendment() {
            self.head_recoveries = amendment.recoveries;
        }
    }
}

impl Ledger {
    /// Whether the version that brings `fork` has begun.
    pub fn has(&self, fork: Fork) -> bool {
        fork.is_active_in(self.versions.active)
    }

    /// Whether the active version is too old to serve under, since it lets whoever ran `init` act for
    /// any party. Its rules are frozen, so it is the replica that then takes no act and opens no block.
    pub fn awaits_activation(&self) -> bool {
        !self.has(Fork::TwoOfficers)
    }

    pub(super) fn activate(&mut self, version: u32, tables: &mut dyn Tables) {
        if version > self.versions.active {
            let had_rejoining = self.has(Fork::Rejoining);
            self.versions.active = version;
            self.record_act(Deed::Activated { version }, tables);
            if self.is_closed() && self.has(Fork::Rejoining) && !had_rejoining {
                self.review_anew(tables);
            }
            // A recovery under an earlier version may have spread the changes over several blocks.
            if self.has(Fork::ReviewHoldsAtOnce)
                && self.is_closed()
                && self.holds.list().blocks() == 0
            {
                self.bring_changes_forward(tables);
            }
        }
    }

    /// The recoveries that the head was built after.
    pub fn head_recoveries(&self) -> Recoveries {
        self.versions.head_recoveries
    }

    /// The version under which the head's child is built.
    pub(super) fn child_version(&self) -> u32 {
        match self.holds.list().range(0..u64::MAX).find(|listed| listed.kept_order().is_none()) {
            Some(opening) => amendment_in(opening).map_or(self.versions.head, |it| it.version),
            None => self.versions.active,
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The number of the next block to open.
    pub(super) fn next_block(&self) -> u64 {
        self.head.number + self.holds.list().blocks() as u64 + 1
    }

    /// Those of the last block on the list, which judge its questions.
    pub(super) fn listed_params(&self) -> &Params {
        &self.schedule.at(self.next_block() - 1).params
    }

    pub(super) fn open_edition(&mut self) -> Result<&mut Edition, CommandError> {
        self.schedule.open(self.next_block(), self.wallets_per_block())
    }

    pub(super) fn amended(
        &self,
        new: &NewParams,
    ) -> Result<(Params, HoldTimer, Option<DeadlineState>), CommandError> {
        let params = self.schedule.newest().params.amended(&new.values);
        let params = params.map_err(CommandError::OutOfRange)?;
        let timer = self.hold_timer_after(new.hold_time, params.floor_ms())?;
        let deadlines = self.deadlines_after(new.settle_within_ms, &params)?;
        Ok((params, timer, deadlines))
    }

    pub(super) fn amend(&mut self, new: &NewParams, tables: &mut dyn Tables) -> Outcome {
        let (params, timer, deadlines) = self.amended(new)?;
        let soonest = self.next_block() + self.blocks_until_workable(deadlines, &params);
        let edition = self.schedule.open(soonest, self.wallets_per_block())?;
        edition.params = params.into();
        let first_block = edition.first_block;
        self.store_hold_timer(timer, tables);
        deadlines.into_iter().for_each(|state| self.store_deadlines(state, tables));
        Ok(Done::Amended { first_block })
    }

    /// What the next block to open starts with. It follows from the schedule, the head and the list,
    /// so an amendment that is cut back is issued again.
    pub(super) fn due_amendment(&self) -> Option<Amendment> {
        let Versions { active, head, head_recoveries, .. } = self.versions;
        let Edition { first_block, params, wallets, .. } = self.schedule.at(self.next_block());
        let under = |version| Amendment::new(version, params.clone());
        let wanted = Amendment { refused: self.lost_refusals.clone(), ..under(active) };
        let wanted = wanted.after(self.heartbeat().recoveries());
        if *first_block == self.next_block() {
            return Some(Amendment { wallets: wallets.clone(), ..wanted });
        }
        let is_old = |it: &Amendment| (it.version, it.recoveries) != (active, wanted.recoveries);
        // The list can be long, so it is searched only while the head is out of date.
        let is_due = is_old(&under(head).after(head_recoveries))
            && self
                .holds
                .list()
                .range(0..u64::MAX)
                .filter_map(amendment_in)
                .next_back()
                .is_none_or(is_old);
        is_due.then_some(wanted)
    }
}

fn amendment_in(listed: &Listed) -> Option<&Amendment> {
    listed.entry.answer.amendment()
}
