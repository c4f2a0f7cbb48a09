//! How long an edit may wait for legs in flight.
//!
//! An edit that has waited that long discards every block in flight. If proofs take longer, the next edit
//! would discard the same blocks, for ever. So each lapse doubles the time that later edits are given, up
//! to the operator's cap, and quick commits bring it down again. A deadline that was given is stored with
//! its allocation, and never moves. `journal/slow-proofs.md` compares the alternatives.

use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, Manifest, encoding::Extensible};
use serde::{Deserialize, Serialize};

use crate::{CommandError, Done, Ledger, Outcome, tables::ROOT};

const ROW: &[u8] = b"hold-time";
/// The cap is this many times the usual time, unless the operator sets it or that is too long.
const USUAL_CAP: u64 = 8;
const LONGEST_MS: u64 = 86_400_000;
/// It halves once commits have been this many times quicker than it, for as long as it lasts.
const SLACK_TO_HALVE: u64 = 4;

/// What the operator changes. The rest stays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewHoldTime {
    pub usual_ms: Option<u64>,
    pub cap_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldTime {
    /// What an edit that began to wait now would be given.
    pub present_ms: u64,
    pub usual_ms: u64,
    pub cap_ms: u64,
}

/// The row is absent until the first lapse or change under protocol version 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HoldTimer {
    chosen: NewHoldTime,
    doublings: u32,
    /// When the time last changed, or a commit last showed that it was needed.
    needed_at_ms: u64,
}

impl HoldTimer {
    pub fn read(tables: &dyn ReadTables) -> Self {
        tables.get(ROOT, ROW).map(|row| *decode::<Extensible<Self>>(&row)).unwrap_or_default()
    }

    /// `least_ms` overrides both of the operator's choices.
    fn times(&self, genesis_ms: u64, least_ms: u64) -> HoldTime {
        let usual_ms = self.chosen.usual_ms.unwrap_or(genesis_ms);
        let usual_cap_ms = usual_ms.saturating_mul(USUAL_CAP).min(LONGEST_MS).max(usual_ms);
        let cap_ms = self.chosen.cap_ms.unwrap_or(usual_cap_ms);
        let present_ms = usual_ms.saturating_mul(2u64.saturating_pow(self.doublings)).min(cap_ms);
        HoldTime { present_ms: present_ms.max(least_ms), usual_ms, cap_ms }
    }
}

impl Ledger {
    pub fn hold_time(&self) -> HoldTime {
        let is_chosen =
            self.has(Fork::HoldTimeCoversProofs) && self.holds.hold_timer.chosen.usual_ms.is_some();
        let least_ms = if is_chosen { self.hold_for_slower_blocks_ms() } else { 0 };
        self.holds.hold_timer.times(self.params().hold_ms, least_ms)
    }

    /// The operator's times are checked against the newest proofs, but the blocks before an
    /// amendment keep their longer ones, however often they are rebuilt.
    fn hold_for_slower_blocks_ms(&self) -> u64 {
        let floor_ms = self.schedule.longest_floor_ms(self.head.number);
        if floor_ms > self.schedule.newest().params.floor_ms() { 2 * floor_ms } else { 0 }
    }

    pub(super) fn double_hold_time(&mut self, tables: &mut dyn Tables) {
        if self.has(Fork::HoldTimeDoubles) {
            let HoldTime { present_ms, cap_ms, .. } = self.hold_time();
            self.set_doublings(
                self.holds.hold_timer.doublings + u32::from(present_ms < cap_ms),
                tables,
            );
        }
    }

    /// Takes the manifest of a block that commits now.
    pub(super) fn relax_hold_time(&mut self, manifest: &Manifest, tables: &mut dyn Tables) {
        let HoldTimer { doublings, needed_at_ms, .. } = self.holds.hold_timer;
        let Some(manifest) = manifest.v2().filter(|_| doublings > 0) else { return };
        let took_ms = self.now_ms.saturating_sub(manifest.end_ms);
        let present_ms = self.hold_time().present_ms;
        if took_ms <= self.params().floor_ms() {
            self.set_doublings(0, tables);
        } else if took_ms > present_ms / SLACK_TO_HALVE {
            self.set_doublings(doublings, tables);
        } else if self.now_ms >= needed_at_ms + present_ms {
            self.set_doublings(doublings - 1, tables);
        }
    }

    pub(crate) fn set_hold_time(&mut self, new: NewHoldTime, tables: &mut dyn Tables) -> Outcome {
        let timer = self.hold_timer_after(new, self.schedule.newest().params.floor_ms())?;
        self.store_hold_timer(timer, tables);
        Ok(Done::HoldTime(self.hold_time()))
    }

    /// Checks a change that leaves blocks with a finality time of `floor_ms`.
    pub(crate) fn hold_timer_after(
        &self,
        new: NewHoldTime,
        floor_ms: u64,
    ) -> Result<HoldTimer, CommandError> {
        let old = self.holds.hold_timer.chosen;
        let (usual_ms, cap_ms) = (new.usual_ms.or(old.usual_ms), new.cap_ms.or(old.cap_ms));
        let timer = HoldTimer { chosen: NewHoldTime { usual_ms, cap_ms }, ..self.holds.hold_timer };
        let (times, least_ms) = (timer.times(self.params().hold_ms, 0), 2 * floor_ms);
        let is_tighter =
            new.usual_ms.is_some() || floor_ms > self.schedule.newest().params.floor_ms();
        if is_tighter && times.usual_ms < least_ms {
            Err(CommandError::HoldTimeTooShort { least_ms })
        } else if times.usual_ms > times.cap_ms || new.usual_ms.max(new.cap_ms) > Some(LONGEST_MS) {
            Err(CommandError::HoldTimeOverCap)
        } else {
            Ok(timer)
        }
    }

    fn set_doublings(&mut self, doublings: u32, tables: &mut dyn Tables) {
        let timer = HoldTimer { doublings, needed_at_ms: self.now_ms, ..self.holds.hold_timer };
        self.store_hold_timer(timer, tables);
    }

    pub(crate) fn store_hold_timer(&mut self, timer: HoldTimer, tables: &mut dyn Tables) {
        self.holds.hold_timer = timer;
        tables.put(ROOT, ROW, encode(&Extensible::from(timer)));
    }
}
