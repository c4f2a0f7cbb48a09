//! What a bank can do to allocations and deposits.

use alloy_primitives::{B256, keccak256};
use kestrel_machine::{Tables, encode};
use kestrel_protocol::{Amount, Fork};
use serde::{Deserialize, Serialize};

use super::{
    Allocation, BankId, Closure, CommandError, Done, Kind, Ledger, Memo, Party, Payee, SettledLeg,
    State, deposits,
};

/// A change to an existing allocation or deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Edit {
    Accept,
    WithdrawAcceptance,
    TopUp(Amount),
    Reduce(Amount),
    Revoke,
    CancelDeposit,
}

impl Allocation {
    /// The bank whose edit this is to make.
    pub fn editor(&self, edit: Edit) -> Option<BankId> {
        match edit {
            Edit::Accept | Edit::WithdrawAcceptance => self.recipient(),
            _ => Some(self.owner),
        }
    }

    /// Records what the edit wants, for [`Allocation::resolve`] to complete. It moves no cash.
    pub(super) fn ask(&mut self, edit: Edit) -> Result<(), CommandError> {
        let reducible = self.amount - self.reducing;
        match edit {
            Edit::TopUp(0) | Edit::Reduce(0) => return Err(CommandError::ZeroAmount),
            Edit::Revoke | Edit::CancelDeposit => self.close(Closure::Revoke),
            _ if self.closure.is_some() => return Err(CommandError::AllocationClosing),
            Edit::Accept => (self.accepted, self.withdrawing_acceptance) = (true, false),
            Edit::WithdrawAcceptance => self.withdrawing_acceptance = self.accepted,
            // No bank has the cash for an amount that would overflow.
            Edit::TopUp(amount) => self.amount = self.amount.saturating_add(amount),
            Edit::Reduce(amount) if amount <= reducible => self.reducing += amount,
            Edit::Reduce(_) => return Err(CommandError::AllocationInsufficient { reducible }),
        }
        Ok(())
    }
}

impl Ledger {
    /// An ID that nothing else has had, even in a history that was undone. Whoever could guess one
    /// could learn an allocation's terms from Kestrel's estimates, and draw on it if its drawer is `any`.
    pub(super) fn new_id(&mut self, owners_secret: B256) -> B256 {
        self.allocations_made += 1;
        let (chain, serial) = (self.genesis_config.genesis_hash, self.allocations_made);
        keccak256(encode(&(chain, serial, self.now_ms, owners_secret)))
    }

    pub(super) fn create(
        &mut self,
        mut allocation: Allocation,
        memo: Option<Memo>,
        owners_secret: B256,
        tables: &mut dyn Tables,
    ) -> Result<Done, CommandError> {
        if allocation.amount == 0 {
            return Err(CommandError::ZeroAmount);
        }
        if allocation.is_overdue(self.now_ms) {
            return Err(CommandError::ExpiryInPast);
        }
        if self.book.owned_by(allocation.owner) >= self.params().limits.bank_open {
            return Err(CommandError::TooManyOpen);
        }
        self.set_aside(allocation.owner, allocation.amount)?;
        let id = self.new_id(owners_secret);
        if let Some(memo) = memo {
            allocation.drawer.has_memo = true;
            deposits::store_memo(id, memo, tables);
        }
        self.book.store(id, allocation);
        self.tell_parties(
            id,
            &allocation,
            (Kind::Created, allocation.amount),
            SettledLeg::None,
            tables,
        );
        if let Some(recipient) = allocation.recipient() {
            for party in [allocation.owner, recipient].map(Party::Bank) {
                let place = self.feeds[party.index()].last();
                self.book.list(id, party.index(), place);
            }
        }
        Ok(deposits::result(id, allocation, tables))
    }

    pub(super) fn edit(
        &mut self,
        bank: BankId,
        id: B256,
        edit: Edit,
        tables: &mut dyn Tables,
    ) -> Result<Done, CommandError> {
        let mut allocation = self.editable(bank, id, edit, tables)?;
        let before = allocation;
        let asked = allocation.ask(edit);
        if let (Edit::Reduce(amount), None) = (edit, before.closure) {
            self.check_places(amount)?;
        }
        asked?;
        let told = match edit {
            Edit::Accept if allocation != before => Some((Kind::Accepted, 0)),
            Edit::TopUp(amount) => {
                self.set_aside(bank, amount)?;
                Some((Kind::ToppedUp, amount))
            }
            _ => None,
        };
        if let Some(told) = told {
            self.tell_parties(id, &allocation, told, SettledLeg::None, tables);
        }
        if allocation != before {
            let may_wait = !matches!(edit, Edit::Accept | Edit::TopUp(_));
            allocation = self.resolve(id, allocation, may_wait, tables);
        }
        Ok(deposits::result(id, allocation, tables))
    }

    /// The allocation, if it is open and this edit is `bank`'s to make.
    pub(super) fn editable(
        &mut self,
        bank: BankId,
        id: B256,
        edit: Edit,
        tables: &mut dyn Tables,
    ) -> Result<Allocation, CommandError> {
        let of_deposit = edit == Edit::CancelDeposit;
        // Another bank's allocation is reported just like one that does not exist.
        let mut allocation = (self.allocation(id, tables))
            .filter(|found| found.involves(bank) && (found.payee == Payee::Backing) == of_deposit)
            .ok_or(if of_deposit {
                CommandError::DepositMissing
            } else {
                CommandError::AllocationMissing
            })?;
        if allocation.editor(edit) != Some(bank) {
            return Err(CommandError::Forbidden);
        }
        // On notice, an expiry has its own place in the queue.
        if !allocation.ended && allocation.is_overdue(self.now_ms) && !self.are_notices_on() {
            allocation = self.expire(id, tables);
        }
        match allocation.state() {
            State::Offered | State::Live | State::Closing => Ok(allocation),
            _ if of_deposit => Err(CommandError::DepositClosed),
            State::Revoked => Err(CommandError::AllocationRevoked),
            State::Expired => Err(CommandError::AllocationExpired),
            State::Spent => Err(CommandError::AllocationSpent),
        }
    }

    fn set_aside(&mut self, bank: BankId, amount: Amount) -> Result<(), CommandError> {
        self.check_places(amount)?;
        let account = self.account_mut(bank);
        let free = account.free;
        account.free = free.checked_sub(amount).ok_or(CommandError::InsufficientFunds { free })?;
        account.allocated += amount;
        Ok(())
    }

    pub(super) fn expire(&mut self, id: B256, tables: &mut dyn Tables) -> Allocation {
        let mut allocation = *self.book.open(id).expect("only open allocations fall due");
        allocation.close(Closure::Expire);
        self.resolve(id, allocation, true, tables)
    }

    /// Completes what pending edits it can, pays the owner, tells the parties and stores the result.
    /// `just_asked` says that the latest change was an edit that may have to wait.
    pub(super) fn resolve(
        &mut self,
        id: B256,
        mut allocation: Allocation,
        just_asked: bool,
        tables: &mut dyn Tables,
    ) -> Allocation {
        let resolution = allocation.resolve();
        // A later edit keeps the first one's deadline, since no hold has been added meanwhile.
        let begins_to_wait = allocation.state() == State::Closing
            && self.book.open(id).is_some_and(|old| old.state() != State::Closing);
        // Under version 1 the holds set the deadline.
        if begins_to_wait && self.has(Fork::HoldList) {
            allocation.closes_by_ms = self.now_ms + self.hold_time().present_ms;
        }
        let owner = self.account_mut(allocation.owner);
        owner.allocated -= resolution.returned;
        owner.free += resolution.returned;

        let cash_kind = match resolution.completed {
            None if just_asked && allocation.state() == State::Closing => Some(Kind::Closing),
            None if resolution.returned > 0 => Some(Kind::Released),
            completed => completed,
        };
        let events = [
            cash_kind.map(|kind| (kind, resolution.returned)),
            resolution.acceptance_withdrawn.then_some((Kind::AcceptanceWithdrawn, 0)),
            (resolution.spent && allocation.payee != Payee::Backing).then_some((Kind::Spent, 0)),
        ];
        for event in events.into_iter().flatten() {
            self.tell_parties(id, &allocation, event, SettledLeg::None, tables);
        }
        self.book.store(id, allocation);

        if just_asked && allocation.state() == State::Closing {
            self.break_holds_for_edit(id, tables);
            return self.book.latest(id).expect("it was just stored");
        }
        allocation
    }
}
