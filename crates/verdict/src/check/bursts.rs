//! P6 and P8: every transaction of a burst is refused, or reverts, for the right reason.

use kestrel_protocol::Reason;

use super::{
    Promise::{P6, P8},
    findings::Findings,
};
use crate::{
    history::{Fate, History, RecentIds, TxId},
    workload::BurstKind,
};

fn reason_for(kind: BurstKind) -> Reason {
    match kind {
        BurstKind::Counter | BurstKind::VaryingAllocation => Reason::AllocationRevoked,
        BurstKind::VaryingAmount => Reason::AllocationInsufficient,
        BurstKind::RepeatedId => Reason::AlreadySettled,
        BurstKind::FalseClaim => Reason::DepositMissing,
    }
}

pub fn fail_for_the_right_reason(history: &History, fates: &[Fate], found: &mut Findings) {
    if history.bursts.is_empty() {
        return;
    }
    for (tx, fate) in history.txs.iter().zip(fates) {
        let Some(burst) = history.burst_of(tx) else { continue };
        let is_right = match *fate {
            Fate::Refused { reason, .. } => reason == Some(reason_for(burst.kind)),
            Fate::NotAccepted(_) => false,
            // Other rules cover these.
            Fate::Finalized { .. } | Fate::Open => true,
        };
        let rule = "a burst's leg is refused for what is wrong with it";
        found.require(is_right, P8, rule, || format!("{} ({}): {fate:?}", tx.hash, burst.kind));
    }
    revert_only_on_a_remembered_id(history, found);
}

fn revert_only_on_a_remembered_id(history: &History, found: &mut Findings) {
    let mut recent = RecentIds::default();
    let is_remembered = |recent: &RecentIds, tx: TxId| {
        let (tx, burst) = (history.tx(tx), history.burst_of(history.tx(tx)));
        let reference = burst.and_then(|burst| burst.reference(tx.sender));
        reference.is_some_and(|reference| recent.contains(history.payout_id(reference)))
    };
    for (block, legs) in history.blocks.iter().zip(history.made_legs()) {
        let place = |tx: TxId| format!("{} in block {}", history.tx(tx).hash, block.number);
        let mut legs = legs.iter().peekable();
        for (tx, inclusion) in block.ours() {
            if let Some(made) = legs.next_if(|made| made.tx == tx) {
                recent.insert(made.leg.id);
            } else if history.burst_of(history.tx(tx)).is_some() {
                let rule = "a burst's transaction is included only to revert on a remembered ID";
                let is_right = inclusion.reverted && is_remembered(&recent, tx);
                found.require(is_right, P6, rule, || place(tx));
            }
        }
        // A refusal has no place in its block, but an ID that is forgotten stays so.
        for &(tx, _) in &block.refused {
            let rule = "a repeat that the gateway remembers reverts";
            found.require(!is_remembered(&recent, tx), P6, rule, || place(tx));
        }
    }
}
