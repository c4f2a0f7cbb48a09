//! What the operator has asked for, and only the approver can carry out.
//!
//! A request changes nothing and sets nothing aside, so it is judged again when it is approved.

use alloy_primitives::B256;
use kestrel_machine::Tables;
use kestrel_protocol::Fork;
use serde::{Deserialize, Serialize};

use super::{
    About, BankId, CommandError, Done, Kind, Ledger, Movement, Order, Outcome, Party, Route,
};

pub(super) const MAX_REQUESTS: usize = 1_024;

/// Names a request that waits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub id: B256,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Pending,
    Settled,
    Cancelled,
}

/// A new token for a bank, which the bank has not made with its old one. Its holder has the bank's cash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub id: B256,
    pub bank: BankId,
    pub token_hash: B256,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    Movement(Movement),
    Takeover(Takeover),
    Order(Order),
}

impl Waiting {
    pub fn id(&self) -> B256 {
        match self {
            Self::Movement(movement) => movement.id,
            Self::Takeover(takeover) => takeover.id,
            Self::Order(order) => order.id,
        }
    }

    pub(super) fn bank(&self) -> Option<BankId> {
        match self {
            Self::Movement(movement) => Some(movement.terms.bank),
            Self::Takeover(takeover) => Some(takeover.bank),
            Self::Order(_) => None,
        }
    }

    pub fn at(self, stage: Stage) -> Done {
        match self {
            Self::Movement(movement) => Done::Movement(movement.into(), stage),
            Self::Takeover(takeover) => Done::Takeover(takeover, stage),
            Self::Order(order) => Done::Order(order, stage, None),
        }
    }
}

impl Ledger {
    /// Oldest first.
    pub fn requests(&self) -> &[Waiting] {
        &self.requests
    }

    /// A devnet, and a chain from an earlier release, have none until one is appointed.
    pub fn has_approver(&self) -> bool {
        self.tokens.values().any(|party| *party == Party::Approver)
    }

    pub(super) fn request_takeover(
        &mut self,
        by: Party,
        bank: BankId,
        token_hash: B256,
        secret: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        if !self.keeps_token(bank, token_hash) {
            self.check_new_token(token_hash, tables)?;
        }
        let takeover = Takeover { id: self.new_id(secret), bank, token_hash };
        self.add_request(Waiting::Takeover(takeover), by, tables)
    }

    pub(super) fn add_request(
        &mut self,
        request: Waiting,
        by: Party,
        tables: &mut dyn Tables,
    ) -> Outcome {
        if !self.has_approver() {
            return Err(CommandError::NoApprover);
        }
        if self.requests.len() >= MAX_REQUESTS {
            return Err(CommandError::TooManyRequests);
        }
        self.requests.push(request.clone());
        self.store_requests(tables);
        let kind = match request {
            Waiting::Movement(Movement { route: Route::PayIn, .. }) => Kind::PayInRequested,
            Waiting::Movement(_) => Kind::PayOutRequested,
            Waiting::Takeover(_) => Kind::TakeoverRequested,
            Waiting::Order(_) => Kind::ActRequested,
        };
        self.tell_of_request(&request, kind, by, tables);
        Ok(request.at(Stage::Pending))
    }

    /// A request that fails goes on waiting.
    pub(super) fn approve(&mut self, id: B256, tables: &mut dyn Tables) -> Outcome {
        let done = match self.requests[self.find_request(id)?].clone() {
            Waiting::Movement(movement) => {
                self.check_movement(movement.route, &movement.terms)?;
                self.move_cash(movement, Party::Approver, tables)
            }
            Waiting::Takeover(takeover) => {
                self.take_over(takeover, tables)?;
                self.cancel_rivals(takeover, tables);
                Done::Takeover(takeover, Stage::Settled)
            }
            Waiting::Order(order) => {
                let done = self.act_for_operator(&order.action, order.id, tables)?;
                Done::Order(order, Stage::Settled, Some(done.into()))
            }
        };
        self.take_request(self.find_request(id)?, tables);
        Ok(done)
    }

    /// A bank has one token, so any other that waits for it is a mistake or a thief's.
    fn cancel_rivals(&mut self, chosen: Takeover, tables: &mut dyn Tables) {
        let is_rival = |it: &&Waiting| matches!(it, Waiting::Takeover(other) if other.bank == chosen.bank && *other != chosen);
        let rivals = self.requests.iter().filter(is_rival).filter(|_| self.has(Fork::Rejoining));
        for id in Vec::from_iter(rivals.map(Waiting::id)) {
            _ = self.cancel_request(id, Party::Approver, tables);
        }
    }

    pub(super) fn cancel_request(
        &mut self,
        id: B256,
        by: Party,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let request = self.take_request(self.find_request(id)?, tables);
        self.tell_of_request(&request, Kind::RequestCancelled, by, tables);
        Ok(request.at(Stage::Cancelled))
    }

    /// After a restore or a forced recovery, any of them may have been approved or cancelled in the
    /// part that was lost. One that waited again could be approved beside the copy that redoes it.
    pub(super) fn cancel_every_request(&mut self, tables: &mut dyn Tables) {
        let requests = std::mem::take(&mut self.requests);
        for request in &requests {
            self.tell_of_request(request, Kind::RequestCancelled, Party::Operator, tables);
        }
        if !requests.is_empty() {
            self.store_requests(tables);
        }
    }

    /// A bank hears of a takeover while it can still object.
    fn tell_of_request(
        &mut self,
        request: &Waiting,
        kind: Kind,
        by: Party,
        tables: &mut dyn Tables,
    ) {
        match *request {
            Waiting::Movement(ref movement) => {
                self.tell(Party::Operator, kind, 0, movement.done_by(by), tables);
            }
            Waiting::Order(Order { id, .. }) => {
                self.tell(Party::Operator, kind, 0, About::Order { id, by }, tables);
            }
            Waiting::Takeover(Takeover { id, bank, .. }) => {
                for party in [Party::Operator, Party::Bank(bank)] {
                    self.tell(party, kind, 0, About::Takeover { id, bank, by }, tables);
                }
            }
        }
    }

    fn find_request(&self, id: B256) -> Result<usize, CommandError> {
        self.requests.iter().position(|it| it.id() == id).ok_or(CommandError::RequestMissing)
    }

    fn take_request(&mut self, index: usize, tables: &mut dyn Tables) -> Waiting {
        let request = self.requests.remove(index);
        self.store_requests(tables);
        request
    }
}
