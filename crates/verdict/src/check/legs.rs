//! P1, P5 and P6: the legs on Harrowgate are those of the finalized transactions.

use alloy_primitives::map::B256Set;
use kestrel_protocol::{Leg, Reason, payout};

use super::{
    Promise::{P1, P5, P6},
    findings::Findings,
};
use crate::history::{Fate, History, Payment};

pub fn settle_with_their_block(history: &History, _: &[Fate], found: &mut Findings) {
    let mut settled = B256Set::default();
    for leg in history.commits.iter().flat_map(|commit| &commit.legs) {
        found.require(settled.insert(leg.id), P1, "a withdrawal settles once", || {
            leg.id.to_string()
        });
    }

    for ((block, made), commit) in
        history.blocks.iter().zip(history.made_legs()).zip(&history.commits)
    {
        let made: Vec<_> = made.iter().map(|made| &made.leg).collect();
        let settled =
            Vec::from_iter(commit.legs.iter().filter(|leg| !history.setting.is_anothers(leg)));
        let ids = |legs: &[&Leg]| legs.iter().map(|leg| leg.id).collect::<B256Set>();
        let (made_ids, settled_ids) = (ids(&made), ids(&settled));
        let place = |leg: &Leg| format!("withdrawal {} in block {}", leg.id, block.number);
        for leg in &made {
            let rule = "a finalized transaction's leg settles in its block's commit";
            found.require(settled_ids.contains(&leg.id), P1, rule, || place(leg));
        }
        for leg in &settled {
            let rule = "a settled leg comes from a transaction finalized in that block";
            found.require(made_ids.contains(&leg.id), P1, rule, || place(leg));
        }
        let rule = "a commit's legs have the signed terms, in block order";
        found.require(made == settled, P5, rule, || format!("block {}", block.number));
    }
}

pub fn fold_to_the_running_hash(history: &History, _: &[Fate], found: &mut Findings) {
    let folded = Leg::fold_all(history.opening.running_hash, history.legs_in_the_books());
    let held = history.closing.running_hash;
    let rule = "the settled legs fold to the gateway's running hash";
    found.require(folded == held, P5, rule, || format!("{folded}, but the gateway has {held}"));

    let paid_out =
        history.legs_in_the_books().filter(|leg| leg.sender == payout::ADDRESS).count() as u64;
    let (counted, expected) = (history.closing.payouts, history.opening.payouts + paid_out);
    let rule = "the payout contract counts exactly its settled legs";
    found.require(counted == expected, P5, rule, || format!("{counted}, not {expected}"));
}

pub fn sink_nothing_else(history: &History, fates: &[Fate], found: &mut Findings) {
    for (tx, fate) in history.txs.iter().zip(fates) {
        match (tx.payment, *fate) {
            (Payment::Leg { bad: Some(why), .. }, fate) => {
                let finalized = matches!(fate, Fate::Finalized { .. });
                let rule = "a leg that cannot settle is dropped";
                found.require(!finalized, P6, rule, || format!("{} ({why:?})", tx.hash));
            }
            (
                Payment::Native { .. } | Payment::Token { .. } | Payment::Call(_),
                Fate::Refused { reason: Some(reason), .. },
            ) => {
                let rule = "a transaction with no leg is not refused for a leg";
                found.require(!blames_a_leg(reason), P6, rule, || format!("{}: {reason}", tx.hash));
            }
            _ => {}
        }
    }
}

fn blames_a_leg(reason: Reason) -> bool {
    use Reason::*;
    !matches!(
        reason,
        EarlierTransactionRefused
            | Expired
            | NonceGap
            | NonceUsed
            | InsufficientFunds
            | DropBudgetSpent
            | GasBudgetSpent
            | DeferredTooLong
            | PriceFloor
            | InvalidTransaction
            | WalletBlocked
            | Underpriced
            | Oversized
            | GasCap
    )
}
