//! Which payments waited for a missing nonce of their own wallet's.

use alloy_primitives::map::HashSet;
use kestrel_protocol::TxHash;

use super::refusals::closed_by;
use crate::history::{History, LONG_QUEUEING, Time};

/// The finalized transactions that the log had long before it had all their wallets' lower nonces.
pub fn behind_a_nonce(history: &History) -> HashSet<TxHash> {
    let (mut lower_taken, mut behind) =
        (vec![Time::MIN; history.wallets.len()], HashSet::default());
    for block in &history.blocks {
        for (id, _) in block.ours() {
            let tx = history.tx(id);
            // The answer to a synchronous send does not say when it was accepted.
            let last_tried = || history.resent_after_shed.get(&id).copied().or(tx.sent);
            let answered = tx.accepted_at().filter(|at| *at < Time::MAX);
            let taken = answered.or_else(last_tried).unwrap_or(tx.scheduled).min(closed_by(block));
            let lower = &mut lower_taken[tx.sender as usize];
            if taken + LONG_QUEUEING <= *lower {
                behind.insert(tx.hash);
            }
            *lower = taken.max(*lower);
        }
    }
    behind
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        check::tests::{FIRST_LEG, NATIVE, at, honest},
        history::Answer,
    };

    /// Whether wallet 0's second transaction, accepted at 125 ms, waited for its first.
    fn has_waited(first_accepted: Time, change: impl FnOnce(&mut History)) -> bool {
        let mut history = honest();
        history.txs[NATIVE as usize].answer = Some((first_accepted, Answer::Accepted));
        change(&mut history);
        let mut behind = behind_a_nonce(&history);
        let has_waited = behind.remove(&history.tx(FIRST_LEG).hash);
        assert!(behind.is_empty());
        has_waited
    }

    #[test]
    fn only_a_lower_nonce_that_came_much_later_counts() {
        assert_eq!([105, 300, 900].map(|ms| has_waited(at(ms), |_| ())), [false, false, true]);
    }

    #[test]
    fn a_late_answer_is_not_a_late_nonce() {
        assert!(!has_waited(at(900), |history| history.blocks[0].times.cut = Some(200)));
        assert!(!has_waited(Time::MAX, |_| ()));
        assert!(
            has_waited(Time::MAX, |history| _ = history.resent_after_shed.insert(NATIVE, at(800)))
        );
    }
}
