//! The two leg policies that holds were measured against. Only a devnet can choose them, and under
//! [`LegPolicy::Hold`] nothing here has any effect.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::{Denial, Leg, LegPolicy, Reason};

use super::Ledger;

impl Ledger {
    /// Under [`LegPolicy::Budget`], only a few legs may be in flight.
    pub(super) fn check_leg_budget(&self, legs: &[Leg]) -> Result<(), Denial> {
        let room = LegPolicy::BUDGET_LEGS.saturating_sub(self.held_count());
        if self.params().leg_policy == LegPolicy::Budget && legs.len() > room {
            return Err(Denial { leg: room as u32, reason: Reason::LegBudget });
        }
        Ok(())
    }

    /// Under both policies an edit never waits for holds. It breaks them, which costs their blocks.
    pub(super) fn break_holds_for_edit(&mut self, id: B256, tables: &mut dyn Tables) {
        if self.params().leg_policy == LegPolicy::Hold {
            return;
        }
        self.release_v1_holds(|_, leg| leg.source() == id, tables);
        if let Some(index) = self.list.first_holding(|leg| leg.source() == id) {
            self.lose_blocks(index, crate::LossCause::Lapse, tables);
        }
    }
}
