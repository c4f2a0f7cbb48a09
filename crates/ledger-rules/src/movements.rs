//! Cash that moves without a block: between two banks, and into or out of Harrowgate.
//!
//! Only free cash moves, which no hold and no builder's copy depends on.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::{Amount, encoding::Extensible, genesis::TOTAL_SUPPLY};
use serde::{Deserialize, Serialize};

use super::{About, BankId, CommandError, Done, Kind, Ledger, Outcome, Party, Stage, Waiting};

/// What a party asks to move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// The bank that is paid, or for a pay-out the one that pays.
    pub bank: BankId,
    pub amount: Amount,
    pub reference: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Route {
    PayIn,
    PayOut,
    Transfer { payer: BankId },
}

/// A transfer, a pay-in or a pay-out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    pub id: B256,
    pub route: Route,
    /// As the command had them, so that every replica writes the same bytes to history.
    pub terms: Extensible<Payment>,
}

impl Movement {
    pub fn payer(&self) -> Option<BankId> {
        match self.route {
            Route::PayIn => None,
            Route::PayOut => Some(self.terms.bank),
            Route::Transfer { payer } => Some(payer),
        }
    }

    pub fn recipient(&self) -> Option<BankId> {
        (self.route != Route::PayOut).then_some(self.terms.bank)
    }

    pub(super) fn done_by(&self, party: Party) -> About {
        About::Movement(self.clone().into(), party)
    }
}

impl Ledger {
    /// Moves the cash, or leaves a request if that takes a second officer.
    pub(super) fn order(
        &mut self,
        route: Route,
        terms: &Extensible<Payment>,
        secret: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        self.check_movement(route, terms)?;
        let movement = Movement { id: self.new_id(secret), route, terms: terms.clone() };
        match route {
            Route::Transfer { payer } => Ok(self.move_cash(movement, Party::Bank(payer), tables)),
            _ if self.genesis_config.single_officer && !self.has_approver() => {
                Ok(self.move_cash(movement, Party::Operator, tables))
            }
            Route::PayIn | Route::PayOut => {
                self.add_request(Waiting::Movement(movement), Party::Operator, tables)
            }
        }
    }

    pub(super) fn check_movement(&self, route: Route, terms: &Payment) -> Result<(), CommandError> {
        let Payment { bank, amount, .. } = *terms;
        let check_funds = |payer| match self.account(payer).free {
            free if free < amount => Err(CommandError::InsufficientFunds { free }),
            _ => Ok(()),
        };
        self.check_member(bank)?;
        self.check_places(amount)?;
        match route {
            _ if amount == 0 => Err(CommandError::ZeroAmount),
            // So no balance can overflow, and the gateway can pay any deposit.
            Route::PayIn if amount > TOTAL_SUPPLY.saturating_sub(self.cash.total()) => {
                Err(CommandError::TooMuchCash)
            }
            Route::PayIn => Ok(()),
            Route::PayOut => check_funds(bank),
            Route::Transfer { payer } if payer == bank => Err(CommandError::SameBank),
            Route::Transfer { payer } if self.is_frozen(bank) => {
                // Funds come first, so that only a bank that would really pay learns of a freeze.
                check_funds(payer).and(Err(CommandError::RecipientFrozen))
            }
            Route::Transfer { payer } => check_funds(payer),
        }
    }

    pub(super) fn move_cash(
        &mut self,
        movement: Movement,
        by: Party,
        tables: &mut dyn Tables,
    ) -> Done {
        let amount = movement.terms.amount;
        let (debit, credit, for_operator) = match movement.route {
            Route::Transfer { .. } => (Kind::TransferSent, Kind::TransferReceived, None),
            Route::PayIn => (Kind::PaidOut, Kind::PaidIn, Some(Kind::PaidIn)),
            Route::PayOut => (Kind::PaidOut, Kind::PaidIn, Some(Kind::PaidOut)),
        };
        if let Some(payer) = movement.payer() {
            self.account_mut(payer).free -= amount;
            self.tell(Party::Bank(payer), debit, amount, movement.done_by(by), tables);
        }
        if let Some(recipient) = movement.recipient() {
            self.account_mut(recipient).free += amount;
            self.tell(Party::Bank(recipient), credit, amount, movement.done_by(by), tables);
        }
        if let Some(kind) = for_operator {
            self.tell(Party::Operator, kind, amount, movement.done_by(by), tables);
        }
        Done::Movement(movement.into(), Stage::Settled)
    }
}
