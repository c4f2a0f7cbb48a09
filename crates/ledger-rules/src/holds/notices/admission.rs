//! Which writes wait, and which of those builders are shown.
//!
//! Whatever is shown must come true, or a bank could make predictions wrong at will. So a write waits
//! unshown if its fate depends on a waiting one, or if it could spoil one.

use alloy_primitives::B256;
use kestrel_protocol::{Amount, genesis::TOTAL_SUPPLY};

use crate::{Action, Allocation, BankId, Edit, Ledger, Party, Payee, Write};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    AtOnce,
    Shown,
    Unshown,
}

impl Ledger {
    /// For a write that is no repeat, and whose token stands.
    pub(super) fn admission(&self, bank: BankId, write: &Write) -> Admission {
        let is_refused = !self.has_rejoined(write.party)
            || self.is_retired(bank)
            || self.account(bank).frozen
            || self.is_spent_first_token(&write.token_hash);
        let own = self.holds.notices.queue.of_bank(write.party);
        let (free, reserved) = (self.account(bank).free, own.map_or(0, |it| it.reserved));
        match (&write.action, debit(&write.action)) {
            _ if is_refused => Admission::AtOnce,
            (_, amount) if amount > free => Admission::AtOnce,
            (_, amount) if amount > free.saturating_sub(reserved) => Admission::Unshown,
            // The edits before it would fail.
            (Action::RotateOwnToken(_), _) if own.is_some_and(|it| it.shown > 0) => {
                Admission::Unshown
            }
            (&Action::Edit(id, edit), _) => match self.book.open(id) {
                Some(open) if self.could_change_answers(bank, (id, open), edit) => {
                    let is_in_doubt = own.is_some_and(|it| it.rotations > 0)
                        || (matches!(edit, Edit::TopUp(_)) && self.may_be_emptied(id, open));
                    if is_in_doubt { Admission::Unshown } else { Admission::Shown }
                }
                _ => Admission::AtOnce,
            },
            _ => Admission::AtOnce,
        }
    }

    /// It cannot if it is sure to be refused, or if it leaves an offer an offer.
    fn could_change_answers(
        &self,
        bank: BankId,
        (id, open): (B256, &Allocation),
        edit: Edit,
    ) -> bool {
        let is_valid = match edit {
            Edit::TopUp(amount) | Edit::Reduce(amount) => {
                (1..=TOTAL_SUPPLY).contains(&amount) && self.check_places(amount).is_ok()
            }
            _ => true,
        };
        let stays_an_offer = !open.accepted
            && !matches!(edit, Edit::Accept | Edit::TopUp(_))
            && self.holds.notices.queue.of_source(id).is_none();
        is_valid
            && !stays_an_offer
            && open.editor(edit) == Some(bank)
            && (open.payee == Payee::Backing) == (edit == Edit::CancelDeposit)
    }

    /// Whether an emptied allocation has ended depends on holds that are yet to come.
    fn may_be_emptied(&self, id: B256, open: &Allocation) -> bool {
        let reducing = self.holds.notices.queue.of_source(id).map_or(0, |it| it.reducing);
        reducing > 0 && reducing >= open.amount - open.reducing
    }
}

/// What it takes from its own bank's free cash.
fn debit(action: &Action) -> Amount {
    match action {
        Action::CreateAllocation { amount, .. }
        | Action::CreateDeposit { amount, .. }
        | Action::Edit(_, Edit::TopUp(amount)) => *amount,
        Action::CreateReferencedDeposit(terms) => terms.amount,
        Action::Return(terms) => terms.amount,
        Action::Transfer(terms) => terms.amount,
        _ => 0,
    }
}

/// The bank whose write this is.
pub(super) fn bank_of(write: &Write) -> Option<BankId> {
    if let Party::Bank(bank) = write.party { Some(bank) } else { None }
}
