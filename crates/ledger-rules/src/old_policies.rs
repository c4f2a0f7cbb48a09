//! Up to release 0.5.0 a devnet could choose two other policies than holding legs. This replays their
//! entries, and has no effect on any other chain, or from protocol version 6 on.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::{Denial, Fork, Leg, LegPolicy, Reason};

use super::{Ledger, LossCause};

const BUDGET_LEGS: usize = 8;

impl Ledger {
    fn leg_policy(&self) -> LegPolicy {
        if self.has(Fork::EveryChainHolds) { LegPolicy::Hold } else { self.params().leg_policy }
    }

    /// Under [`LegPolicy::Budget`], only a few legs may be in flight.
    pub(super) fn check_leg_budget(&self, legs: &[Leg]) -> Result<(), Denial> {
        let room = BUDGET_LEGS.saturating_sub(self.held_count());
        if self.leg_policy() == LegPolicy::Budget && legs.len() > room {
            return Err(Denial { leg: room as u32, reason: Reason::LegBudget });
        }
        Ok(())
    }

    /// Under both policies an edit never waits for holds. It breaks them, which costs their blocks.
    pub(super) fn break_holds_for_edit(&mut self, id: B256, tables: &mut dyn Tables) {
        if self.leg_policy() == LegPolicy::Hold {
            return;
        }
        self.release_v1_holds(|_, leg| leg.source() == id, tables);
        if let Some(index) = self.holds.list().first_holding(|leg| leg.source() == id) {
            self.lose_blocks(index, LossCause::Lapse, tables);
        }
    }
}
