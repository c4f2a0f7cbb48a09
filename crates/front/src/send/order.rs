//! Judges a batch in order: [`Order::next`] says what may happen to its sends next.
//!
//! Any send may count on those before it, for its coins, its nonce or what a contract holds. A client
//! that sends one by one can stop when one is left out, and a client that sends a batch cannot. So no
//! send passes an undecided one, and those behind one that is shed or in doubt are so too.
//!
//! Two kinds of send cannot run in their place whatever the node does, and so hold back nothing: one
//! whose nonce is spent, and one that is shed because its sender's earlier nonces are missing.

use std::ops::Range;

use alloy_primitives::map::{AddressMap, AddressSet};
use kestrel_rpc_types::{
    case::{Case, Verdict},
    error::Shed,
    rejection::RejectionReason,
};

/// What the sends so far mean for the later ones.
#[derive(Clone, Default)]
pub struct Order {
    /// Which cases were undecided when the last step, which was to judge, began.
    judged: Vec<bool>,
    /// The answer for all that follow the first send that was left out.
    stopped: Option<Verdict>,
    /// Whether sends may be shed as early. Only then are the next two kept.
    sheds_early: bool,
    /// Each sender's lowest nonce that was shed as early.
    early: AddressMap<u64>,
    taken: AddressSet,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    /// Append the cases in this range that pass.
    Append(Range<usize>),
    /// Judge afresh the undecided cases in this range. All that passed before them are in the log.
    Judge(Range<usize>),
    /// No case is left that could reach the log. The next cases of the batch may follow.
    Done,
}

impl Order {
    pub fn new(sheds_early: bool) -> Self {
        Self { sheds_early, ..Self::default() }
    }

    /// Call it with the same cases after each step, until it is done with them.
    pub fn next(&mut self, cases: &mut [&mut Case]) -> Next {
        let (judged, mut has_new_copy) = (std::mem::take(&mut self.judged), false);
        let (mut ahead, mut step) = (self.clone(), Next::Done);
        for (index, case) in cases.iter_mut().enumerate() {
            // Only funds can come from an earlier send, and they show once that is in the log.
            let is_appending = matches!(step, Next::Append(_));
            let lacks_funds = is_rejected_for(case, RejectionReason::InsufficientFunds);
            if lacks_funds && (is_appending || has_new_copy || ahead.stopped.is_some()) {
                (case.verdict, case.is_confirmed) = (Verdict::Suspect, false);
            }
            // Cases are judged side by side, so this copy may have come after a later case was judged.
            has_new_copy |=
                judged.get(index) == Some(&true) && matches!(case.verdict, Verdict::Known(_));
            ahead.follow(case);
            let (passes, end) = (case.verdict == Verdict::Passes, index + 1);
            match &mut step {
                Next::Done if passes => step = Next::Append(index..end),
                Next::Done if holds_back(case) => step = Next::Judge(index..end),
                Next::Append(range) if range.end == index && !holds_back(case) => range.end = end,
                Next::Judge(range) if range.end == index && !passes => range.end = end,
                _ => {}
            }
        }
        match step {
            Next::Done => *self = ahead,
            Next::Judge(_) => self.judged = cases.iter().map(|case| holds_back(case)).collect(),
            Next::Append(_) => {}
        }
        step
    }

    /// Stops `case` if an earlier send was left out, and notes what it means for the later ones.
    fn follow(&mut self, case: &mut Case) {
        let (sender, nonce) = (case.tx.record.sender, case.tx.record.nonce);
        let is_open = case.verdict == Verdict::Passes || holds_back(case);
        if let Some(answer) = &self.stopped {
            // No earlier send can lift that rejection, and its wallet must hear it to stop resending.
            if is_open && !is_rejected_for(case, RejectionReason::SenderBackoff) {
                case.verdict = answer.clone();
            }
            return;
        }
        if is_open && self.early.get(&sender).is_some_and(|early| *early <= nonce) {
            case.verdict = Verdict::Shed(Shed::Early);
        }
        match &case.verdict {
            Verdict::Shed(Shed::Early) => {
                let lowest = self.early.entry(sender).or_insert(nonce);
                *lowest = nonce.min(*lowest);
            }
            _ if has_spent_nonce(case) => {}
            Verdict::Shed(_) => self.stopped = Some(Verdict::Shed(Shed::Behind)),
            Verdict::InDoubt => self.stopped = Some(Verdict::InDoubt),
            Verdict::Passes | Verdict::Accepted if self.sheds_early => {
                _ = self.taken.insert(sender)
            }
            _ => {}
        }
        // The batch itself may have brought the missing nonces, and then that send could have run.
        if self.early.contains_key(&sender) && self.taken.contains(&sender) {
            self.stopped.get_or_insert(Verdict::Shed(Shed::Behind));
        }
    }
}

/// Whether it may yet pass when it is judged afresh.
pub fn holds_back(case: &Case) -> bool {
    case.may_be_rejected() && !has_spent_nonce(case)
}

fn has_spent_nonce(Case { tx, .. }: &Case) -> bool {
    tx.record.nonce < tx.sealed_nonce
}

fn is_rejected_for(case: &Case, reason: RejectionReason) -> bool {
    matches!(&case.verdict, Verdict::Rejected(it) if it.reason == reason)
}

#[cfg(test)]
mod tests;
