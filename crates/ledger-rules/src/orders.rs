//! The operator's acts that move no cash themselves, but decide who can take some.
//!
//! From protocol version 5 on, each is a [request](super::requests) for the approver. A devnet is
//! exempt, since its operator has every party's token anyway.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::parameter::Parameter;
use serde::{Deserialize, Serialize};

use super::{Action, CommandError, Ledger, Outcome, Party, Rotation, Waiting, Write};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub id: B256,
    pub action: Box<Action>,
}

impl Ledger {
    /// Whether this is such an act. Takeovers, pay-ins and pay-outs are requests of their own kinds.
    pub(super) fn is_order(&self, action: &Action) -> bool {
        match action {
            _ if self.genesis_config.single_officer => false,
            // Whoever has the token has all that is ever paid to the bank.
            Action::AddBank(_) => true,
            Action::SetConfirmer(..) => true,
            // Wallets sign whatever price a node quotes, and the account for fees receives it.
            Action::RotateKey(rotation) => matches!(***rotation, Rotation::Fees { .. }),
            Action::Amend(new) => (new.values.get(&Parameter::MinGasPrice))
                .is_some_and(|price| *price > self.schedule.newest().params.min_gas_price),
            _ => false,
        }
    }

    pub(super) fn request_order(&mut self, write: &Write, tables: &mut dyn Tables) -> Outcome {
        if !self.has_approver() {
            return Err(CommandError::NoApprover);
        }
        match &write.action {
            Action::AddBank(new) => {
                self.registry.check_new_spelling(&new.name)?;
                self.check_new_token(new.token_hash, tables)?;
            }
            Action::SetConfirmer(name, key) => self.check_confirmer(name, key.as_deref())?,
            Action::RotateKey(rotation) => rotation.check(tables)?,
            Action::Amend(new) => _ = self.amended(new)?,
            _ => {}
        }
        let (id, action) = (self.new_id(write.token_hash), write.action.clone().into());
        self.add_request(Waiting::Order(Order { id, action }), Party::Operator, tables)
    }
}
