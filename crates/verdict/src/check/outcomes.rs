//! P4: every accepted transaction has exactly one outcome, and every answer agrees with it.

use super::{
    Promise::{P3, P4},
    findings::Findings,
};
use crate::history::{Answer, Fate, History, Reading, Receipt, Status, TxId};

pub fn one_for_each_accepted(history: &History, fates: &[Fate], found: &mut Findings) {
    if let Some(why) = history.unread.get(&Reading::Statuses) {
        found.skip(P4, "a send in doubt was either accepted or not", why);
    }

    let mut decided = vec![false; history.txs.len()];
    for block in &history.blocks {
        let place = |tx: TxId| format!("{} in block {}", history.tx(tx).hash, block.number);
        for &(tx, reason) in &block.refused {
            found.require(reason.is_some(), P4, "a refusal states a known reason", || place(tx));
        }
        for tx in block.ours().map(|(tx, _)| tx).chain(block.refused.iter().map(|(tx, _)| *tx)) {
            let first = !std::mem::replace(&mut decided[tx as usize], true);
            found.require(first, P4, "a transaction has one outcome", || place(tx));
        }
    }

    for ((tx, fate), decided) in history.txs.iter().zip(fates).zip(decided) {
        let which = || format!("{} (wallet {}, nonce {})", tx.hash, tx.sender, tx.nonce);
        let rule = match tx.answer {
            None => "every send is answered",
            Some(_) => "an accepted transaction has an outcome",
        };
        found.require_in_the_end(history, *fate != Fate::Open, (P4, rule), which);
        match tx.answer {
            Some((_, Answer::WrongHash)) => {
                found.require(false, P4, "a send returns its transaction's hash", which);
            }
            Some((_, Answer::NotAccepted(_))) => {
                let rule = "a transaction that was turned away has no outcome";
                found.require(tx.in_doubt || !decided, P4, rule, which);
            }
            _ => {}
        }
    }
}

pub fn agree_with_other_answers(history: &History, fates: &[Fate], found: &mut Findings) {
    let number = |block: u32| history.blocks[block as usize].number;
    for resend in &history.resends {
        let rule = "a resend of an accepted transaction is not turned away";
        found.require(resend.answer == Answer::Accepted, P4, rule, || {
            format!("{}: {:?}", history.tx(resend.tx).hash, resend.answer)
        });
    }

    for poll in &history.polls {
        let fate = fates[poll.tx as usize];
        let tx = history.tx(poll.tx);
        let which = || format!("{} read {:?}, but is {fate:?}", tx.hash, poll.status);
        match (poll.status, fate) {
            (Status::NeverAccepted, _) => {
                let fair = tx.accepted_at().is_none_or(|accepted| accepted >= poll.asked);
                found.require(fair, P4, "an accepted transaction is never forgotten", which);
            }
            (Status::Open, fate) => {
                let rule = "a transaction that was turned away is not open";
                found.require(!matches!(fate, Fate::NotAccepted(_)), P4, rule, which);
            }
            // The generator stopped listening before this outcome came, which is counted already.
            (_, Fate::Open) if history.gave_up_early => {}
            (Status::Finalized { block: told }, fate) => {
                let stood = matches!(fate, Fate::Finalized { block, .. } if number(block) == u64::from(told));
                found.require(stood, P3, "a status of finalized never changes", which);
            }
            (Status::Refused { reason: told }, fate) => {
                let stood = matches!(fate, Fate::Refused { reason, .. } if reason == told);
                found.require(stood, P4, "a status of refused never changes", which);
            }
        }
    }

    for (&tx, result) in &history.results {
        let is_possible = !result.has_reverted || history.burst_of(history.tx(tx)).is_some();
        let rule = "the result of a funded payment is `success`";
        found.require(is_possible, P4, rule, || history.tx(tx).hash.to_string());
    }
}

pub fn agree_with_receipts(history: &History, fates: &[Fate], found: &mut Findings) {
    for &(tx, receipt) in &history.receipts {
        let expected = receipt_of(history, tx, fates[tx as usize]);
        found.require(receipt == expected, P4, "a receipt agrees with the outcome", || {
            format!("{}: {receipt:?}, not {expected:?}", history.tx(tx).hash)
        });
    }
}

pub fn receipt_of(history: &History, tx: TxId, fate: Fate) -> Option<Receipt> {
    let of = |block: u32, status, gas_used, refusal_reason| {
        let block_number = history.blocks[block as usize].number;
        Some(Receipt { block_number, status, gas_used, refusal_reason })
    };
    match fate {
        Fate::Finalized { block, gas_used } => {
            let reverts = history.burst_of(history.tx(tx)).is_some();
            of(block, u8::from(!reverts), gas_used, None)
        }
        Fate::Refused { block, reason } => of(block, 0, 0, reason),
        Fate::NotAccepted(_) | Fate::Open => None,
    }
}
