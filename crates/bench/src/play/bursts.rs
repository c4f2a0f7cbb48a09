//! Bursts of bad legs that depend on each other: each one's terms change if the one before is dropped.

use std::time::Duration;

use alloy_primitives::B256;
use anyhow::ensure;
use kestrel_protocol::payout;

use super::Player;
use crate::{
    history::{Burst, History, Payment, RecentIds, Time, WalletId},
    workload::{BadLeg, BurstKind, Phase},
};

impl Player {
    /// Enters a phase's burst in the history, with wallets that have sent nothing yet.
    pub(super) fn begin_burst(&mut self, phase: &Phase, start: Time) -> anyhow::Result<()> {
        let Some((kind, count)) = phase.bad_burst else { return Ok(()) };
        let allocations = match kind {
            BurstKind::Counter => self.bad[BadLeg::Revoked as usize][..1].to_vec(),
            BurstKind::VaryingAllocation => self.bad[BadLeg::Revoked as usize].clone(),
            // This one is live, so only the amount or the ID is at fault.
            BurstKind::VaryingAmount | BurstKind::RepeatedId => {
                self.bad[BadLeg::Overdrawn as usize][..1].to_vec()
            }
            BurstKind::FalseClaim => Vec::new(),
        };
        let mut references = Vec::new();
        if kind == BurstKind::RepeatedId {
            references = settled_references(&self.history);
            ensure!(
                !references.is_empty(),
                "a burst of repeated IDs is due, but no leg of the payout contract has settled; \
                 put a longer phase with a contract_leg_share before it"
            );
        }
        let earlier = self.history.bursts.last().map(|burst| burst.first_wallet + burst.count);
        let first_wallet = earlier.unwrap_or(self.ordinary_wallets);
        self.history.bursts.push(Burst {
            kind,
            start,
            count,
            first_wallet,
            allocations,
            references,
        });
        Ok(())
    }

    /// Sends what is due of the phase's burst, which is spread evenly over its first second.
    pub(super) fn continue_burst(&mut self, phase: &Phase, sent: &mut WalletId, now: Time) {
        let (Some(_), Some(&Burst { start, count, first_wallet, .. })) =
            (phase.bad_burst, self.history.bursts.last())
        else {
            return;
        };
        let payment = Payment::Burst { burst: self.history.bursts.len() as u32 - 1 };
        while *sent < count {
            let at = start + Duration::from_secs(1).min(phase.duration) * *sent / count;
            if at > now {
                return;
            }
            self.wallets.pay(&mut self.history, (first_wallet + *sent, payment), (at, now), false);
            *sent += 1;
        }
    }
}

/// References of the payout contract's settled legs. The gateway reverts a repeat that it
/// remembers, and only the rest reach Harrowgate, so the two kinds take turns.
fn settled_references(history: &History) -> Vec<B256> {
    let legs: Vec<_> = history.made_legs().flatten().collect();
    let mut recent = RecentIds::default();
    legs.iter().for_each(|made| recent.insert(made.leg.id));
    let paid_out = legs.iter().filter(|made| made.leg.sender == payout::ADDRESS);
    let (remembered, forgotten): (Vec<_>, Vec<_>) =
        paid_out.partition(|made| recent.contains(made.leg.id));
    let mut forgotten = forgotten.iter().cycle();
    let turns = remembered.iter().flat_map(|made| [Some(made), forgotten.next()]);
    turns.flatten().map(|made| made.reference).collect()
}
