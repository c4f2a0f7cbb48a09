//! A builder that writes false entries to the hold list, and an rpc node that forges records.

use std::sync::Arc;

use alloy_primitives::{Address, B256, U256};
use kestrel_chain::testing::Wallet;
use kestrel_ledger::rules::{Action, Party};
use kestrel_protocol::holds::{ExtendHolds, Extended, latest_end_ms, timely_end_ms};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Amendment, Amount, Answer, Leg, LegKind, Position, Question, TxLegs};
use rand::Rng;

use crate::clients::WALLETS;
use crate::world::{BANKS, Message, World};

pub const LIAR: &str = "builder-liar";
pub const FORGER: &str = "rpc-forger";

impl World {
    /// Tells one lie, under its own name or that of a builder which it has broken into. Now and
    /// then the operator lifts the bars.
    pub fn play_liar(&mut self) {
        if self.rng.random_bool(0.3) {
            self.lift_bars();
        }
        let name = if self.rng.random_bool(0.8) { LIAR } else { "builder-0" };
        let count = self.rng.random_range(1..=3);
        let lies = (0..count).map(|_| self.draw_lie()).collect();
        self.lie(name, lies);
    }

    pub fn lie(&mut self, name: &str, predictions: Vec<(Question, Answer)>) -> Extended {
        let (epoch, after) = self.ledger.machine.holds_tip();
        self.promises.list.is_lying = true;
        let reply =
            self.extend(name, ExtendHolds { epoch, after, predictions, is_caught_up: false });
        self.promises.list.is_lying = false;
        reply
    }

    pub fn lift_bars(&mut self) {
        for builder in self.ledger.machine.bars().clone().into_keys() {
            self.write(Party::Operator, Action::LiftBar(builder)).expect("it was barred");
        }
    }

    /// A withdrawal that no transaction makes.
    pub fn made_up_leg(
        &mut self,
        position: Position,
        allocation: B256,
        amount: Amount,
    ) -> Question {
        let recipient = self.ledger.allocation(allocation).and_then(|found| found.recipient());
        let registry = self.ledger.machine.registry();
        let leg = Leg {
            kind: LegKind::Withdrawal,
            sender: Address::ZERO,
            recipient: recipient.map_or(BANKS[0], |bank| registry.name(Party::Bank(bank))).into(),
            id: U256::from(self.clients.next_serial()).into(),
            allocation,
            amount,
            details: None,
        };
        let legs = TxLegs { tx: leg.id, position, legs: vec![leg] };
        Question::Legs { legs, timestamp_ms: 0 }
    }

    /// It starts from the true question, when there is one, so that the lie is as small as can be.
    fn draw_lie(&mut self) -> (Question, Answer) {
        let (log_end, log_ms) = (self.log.machine.end(), self.log.clock.now_ms);
        let truth = self.promises.truth().question().map(|(_, question)| question.clone());
        let mut question =
            truth.unwrap_or(Question::Open { position: log_end, timestamp_ms: log_ms });
        let allocation = self.recent_allocation().map_or(B256::ZERO, |(id, ..)| id);
        match (self.rng.random_range(0..6), &mut question) {
            (0, _) => question = self.made_up_leg(log_end, allocation, 1),
            (1, _) => question = self.made_up_leg(Position(u64::MAX), allocation, 1),
            (2, Question::Open { position, .. }) => *position = Position(u64::MAX),
            (2, Question::Legs { legs, .. }) => legs.legs[0].allocation = B256::ZERO,
            (3, Question::Open { timestamp_ms, .. } | Question::Legs { timestamp_ms, .. }) => {
                *timestamp_ms = 0;
            }
            (2 | 3, Question::Close(order)) => Arc::make_mut(order).last_ms += 1,
            (2, Question::TimedClose(_, oldest_ms)) => *oldest_ms = oldest_ms.xor(Some(0)),
            (3, Question::TimedClose(_, oldest_ms)) => *oldest_ms = Some(0),
            _ => {}
        }
        let answer = match question {
            Question::Open { .. } => self.draw_end(),
            Question::Legs { .. } => Answer::Held,
            Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
        };
        (question, answer)
    }

    fn draw_end(&mut self) -> Answer {
        let interval_ms = self.params.block_interval_ms;
        let latest_ms = latest_end_ms(&self.params, self.ledger.clock.now_ms);
        let farthest_ms = latest_ms - latest_ms % interval_ms;
        let end_ms = match self.rng.random_range(0..6) {
            0 => farthest_ms + 1_000 * interval_ms,
            1 => farthest_ms - 1,
            2 => interval_ms,
            3 => farthest_ms,
            _ => timely_end_ms(&self.params, self.ledger.clock.now_ms),
        };
        let amendment = Amendment::new(99, self.params.clone());
        Answer::End { end_ms, amendment: self.rng.random_bool(0.2).then_some(amendment) }
    }

    /// Appends a wallet's next transaction under a false sender or hash, mostly just ahead of the
    /// true one.
    pub fn play_forger(&mut self) {
        let wallet = self.rng.random_range(0..WALLETS);
        let (honest, victim) = (self.sign(wallet as usize), (wallet + 1) % WALLETS);
        let key = Wallet::new(victim).pay(0, honest.sender, 1).key;
        let forged = match self.rng.random_range(0..3) {
            0 => SignedTx { hash: !honest.hash, ..honest.clone() },
            1 => SignedTx { key, ..honest.clone() },
            // It spends the victim's nonce.
            _ => {
                let nonce = self.clients.next_nonce(victim as usize);
                let theft =
                    Wallet::new(WALLETS).withdraw(nonce, honest.hash, B256::ZERO, BANKS[0], 1);
                SignedTx { key, ..theft }
            }
        };
        let delay_ms = self.rng.random_range(0..60);
        self.send_after(delay_ms, Message::Transaction { from: FORGER, tx: forged });
        self.post(40, honest);
    }
}
