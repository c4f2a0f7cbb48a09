//! Checks that no cash came or went but by a pay-in or a pay-out.

use alloy_primitives::{U256, map::B256Map};

use super::{
    records::{Books, Update},
    report::{Check, Report},
    run::Heights,
};

/// A transfer's payer, recipient and amount, as one of the two statements has them.
type Terms = (String, String, U256);

/// The cash that has moved outside blocks since the audit's first block.
#[derive(Default)]
pub struct Movements {
    paid_in: U256,
    paid_out: U256,
    sent: B256Map<Terms>,
    received: B256Map<Terms>,
}

impl Movements {
    pub fn record(&mut self, bank: &str, update: &Update, report: &mut Report) {
        let (id, amount) = (update.id.unwrap_or_default(), update.amount);
        let other = |name: &Option<String>| name.clone().unwrap_or_default();
        let (side, terms) = match update.kind.as_str() {
            "transfer_sent" => (&mut self.sent, (bank.into(), other(&update.recipient), amount)),
            "transfer_received" => {
                (&mut self.received, (other(&update.owner), bank.into(), amount))
            }
            kind @ ("paid_in" | "paid_out") => {
                let sum = if kind == "paid_in" { &mut self.paid_in } else { &mut self.paid_out };
                *sum = sum.saturating_add(amount);
                return;
            }
            _ => return,
        };
        if side.insert(id, terms).is_some() {
            report.find(Check::Cash, format!("transfer {id} was booked twice"));
        }
    }

    /// Call it once every statement is read. `opening` is all the cash at the audit's first block.
    pub fn finish(self, opening: U256, books: &Books, heights: &Heights, report: &mut Report) {
        let unsent = self.received.keys().filter(|id| !self.sent.contains_key(*id));
        for id in self.sent.keys().chain(unsent) {
            if self.sent.get(id) != self.received.get(id) {
                report.find(Check::Cash, format!("transfer {id} was not received as it was sent"));
            }
        }
        let coin_at = |number: u64| heights.get(&number).map(|(_, coin)| *coin);
        let (balance, number) = (books.backing.balance, books.backing.block_number);
        if coin_at(number.to()) != Some(balance) {
            let message = format!("the backing, {balance}, is not the coin at block {number}");
            report.find(Check::Cash, message);
        }
        let expected = opening.saturating_add(self.paid_in).saturating_sub(self.paid_out);
        let in_banks: U256 = books.banks.iter().map(|bank| bank.free + bank.allocated).sum();
        if coin_at(books.head).map(|coin| in_banks + coin) != Some(expected) {
            let message =
                format!("the banks' {in_banks} and the backing do not add up to {expected}");
            report.find(Check::Cash, message);
        }
    }
}
