//! P8: each allocation holds what its edits and legs left in it, and pays only while it is open.

use std::time::Duration;

use kestrel_protocol::Amount;

use super::{Promise::P8, findings::Findings, heads::require_committed};
use crate::{
    history::{
        AllocationState as State, EditAnswer, Fate, Heads, History, Listed, Payment, Time, UNIT,
        UpdateKind,
    },
    workload::EditKind,
};

/// How far Harrowgate's clock may run ahead of the generator's.
const CLOCK_SKEW: Duration = Duration::from_secs(1);

/// What the clients did to one allocation.
#[derive(Clone, Default)]
struct Done {
    funded: Amount,
    reduced: Amount,
    drawn: Amount,
    /// A leg that settles while a reduction waits leaves less for it to return.
    delayed: bool,
    revoked: bool,
    /// An edit has no answer, so it may or may not have been applied.
    in_doubt: bool,
}

/// What the owner's statement says of one allocation.
#[derive(Clone, Default)]
struct Stated {
    funded: Amount,
    returned: Amount,
    drawn: Amount,
    state: Option<State>,
    /// As it stood just before it expired.
    unexpired: Option<Listed>,
}

impl Stated {
    fn now(&self) -> Option<Listed> {
        let amount = self.funded.wrapping_sub(self.returned).wrapping_sub(self.drawn);
        self.state.map(|state| Listed { state, amount })
    }
}

pub fn add_up(history: &History, fates: &[Fate], found: &mut Findings) {
    for edit in &history.edits {
        let rule = (P8, "every edit is answered");
        found.require_in_the_end(history, edit.answer.is_some(), rule, || format!("{edit:?}"));
    }
    let mut listed = vec![None; history.allocations.len()];
    for &(allocation, listing) in &history.listed {
        listed[allocation as usize] = Some(listing);
    }
    let (done, stated) = (done(history, fates), stated(history, found));
    for (index, (done, stated)) in done.iter().zip(&stated).enumerate() {
        if done.in_doubt {
            continue;
        }
        let mut require = |holds, rule| {
            found.require(holds, P8, rule, || {
                let (id, listed) = (history.allocations[index].id, listed[index]);
                format!("{id:?}: the statement leaves {:?}; listed as {listed:?}", stated.now())
            });
        };
        require(stated.funded == done.funded, "each creation and top-up is applied once");
        require(stated.drawn == done.drawn, "an allocation pays exactly its finalized legs");
        // A revocation may still be waiting for holds.
        let revoked = stated.state == Some(State::Revoked);
        let closing = stated.state == Some(State::Closing);
        let rule = "an allocation is revoked if and only if its owner revoked it";
        require(revoked == done.revoked || (closing && done.revoked), rule);

        let ending = revoked || closing || stated.state == Some(State::Expired);
        let reductions_add_up = stated.returned == done.reduced
            || (done.delayed && stated.returned < done.reduced)
            || ending;
        require(reductions_add_up, "each reduction is applied once");
        let emptied = stated.now().is_none_or(|now| now.state.is_final() == (now.amount == 0));
        require(emptied || closing, "an allocation is empty if and only if it is over");

        // A listing may leave out what is over, and may have been read before an expiry.
        let agrees = match listed[index] {
            None => stated.state.is_none_or(State::is_final),
            listing => listing == stated.now() || listing == stated.unexpired,
        };
        require(agrees, "each allocation's balance reconciles");
    }
}

fn done(history: &History, fates: &[Fate]) -> Vec<Done> {
    let mut all = vec![Done::default(); history.allocations.len()];
    for edit in &history.edits {
        let done = &mut all[edit.allocation as usize];
        done.in_doubt |= edit.answer.is_none();
        if !edit.was_taken() {
            continue;
        }
        done.delayed |= matches!(edit.answer, Some((_, EditAnswer::Delayed(_))));
        match edit.kind {
            EditKind::Create | EditKind::TopUp => done.funded += Amount::from(edit.units) * UNIT,
            EditKind::Reduce => done.reduced += Amount::from(edit.units) * UNIT,
            EditKind::Revoke => done.revoked = true,
            EditKind::Accept | EditKind::WithdrawAcceptance => {}
        }
    }
    for (tx, fate) in history.txs.iter().zip(fates) {
        if let (Payment::Leg { allocation, bad, .. }, Fate::Finalized { .. }) = (tx.payment, fate) {
            all[allocation as usize].drawn += Payment::leg_amount(bad);
        }
    }
    all
}

/// Replays each owner's statement, checking its running balance and each settlement on the way.
fn stated(history: &History, found: &mut Findings) -> Vec<Stated> {
    let mut all = vec![Stated::default(); history.allocations.len()];
    for (statement, (_, opening)) in history.statements.iter().zip(&history.opening.banks) {
        let mut allocated = opening.allocated;
        for update in statement {
            let before = std::mem::replace(&mut allocated, update.balance.allocated);
            let Some((allocation, state)) = update.owned else { continue };
            let (stated, terms) =
                (&mut all[allocation as usize], &history.allocations[allocation as usize]);
            let which = || format!("{:?}: {update:?}", terms.id);
            let (total, expected) = match update.kind {
                UpdateKind::Created | UpdateKind::ToppedUp => {
                    (&mut stated.funded, before.wrapping_add(update.amount))
                }
                UpdateKind::Settled => {
                    let open = matches!(stated.state, Some(State::Live | State::Closing));
                    found.require(
                        open,
                        P8,
                        "a leg settles only on an accepted, open allocation",
                        which,
                    );
                    (&mut stated.drawn, before.wrapping_sub(update.amount))
                }
                kind => {
                    if kind == UpdateKind::Expired {
                        let due = terms.expires.is_some_and(|at| at <= update.seen + CLOCK_SKEW);
                        found.require(due, P8, "an allocation expires only when it is due", which);
                        stated.unexpired = stated.now();
                    }
                    (&mut stated.returned, before.wrapping_sub(update.amount))
                }
            };
            *total = total.wrapping_add(update.amount);
            stated.state = Some(state);
            let rule = "a bank's allocated cash moves with its allocations";
            found.require(allocated == expected, P8, rule, which);
        }
    }
    all
}

/// The same promise as a bank sees it, with no statement: once it is told `revoked`, no later
/// block draws on the allocation.
pub fn pay_nothing_once_closed(history: &History, fates: &[Fate], found: &mut Findings) {
    let mut closed = vec![Time::MAX; history.allocations.len()];
    for edit in &history.edits {
        if let Some((at, EditAnswer::Applied(state))) = edit.answer
            && state.is_final()
        {
            let closed = &mut closed[edit.allocation as usize];
            *closed = at.min(*closed);
        }
    }
    let heads = Heads::of(history);
    for (tx, fate) in history.txs.iter().zip(fates) {
        if let (Payment::Leg { allocation, .. }, Fate::Finalized { block, .. }) = (tx.payment, fate)
            && closed[allocation as usize] < Time::MAX
        {
            let number = history.blocks[*block as usize].number;
            let rule = (P8, "no leg settles after its allocation was reported closed");
            let which = || format!("{} in block {number}", tx.hash);
            require_committed(&heads, (number, closed[allocation as usize]), rule, which, found);
        }
    }
}
