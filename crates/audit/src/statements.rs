//! Reconciles the banks' statements with the legs of the committed blocks.

use alloy_primitives::{
    U64, U256,
    map::{B256Map, B256Set},
};
use kestrel_protocol::{Leg, LegKind};
use serde::{Deserialize, Serialize};

use super::{
    blocks::CommittedLegs,
    records::Update,
    report::{Check, Report},
};

/// One bank's statement, as far as it has been read.
#[derive(Serialize, Deserialize)]
pub struct Statement {
    bank: String,
    pub seq: U64,
    pub rows: u64,
    /// Free plus allocated.
    pub cash: U256,
    /// The allocations and deposits that were last reported as able to pay.
    payable: B256Set,
}

impl Statement {
    pub fn new(bank: &str, opening_cash: U256) -> Self {
        let (bank, payable) = (bank.to_owned(), B256Set::default());
        Self { bank, seq: U64::ZERO, rows: 0, cash: opening_cash, payable }
    }

    pub fn read(&mut self, update: &Update, legs: &mut Settlements, report: &mut Report) {
        let row = format_args!("{}'s update {}", self.bank, update.seq);
        if update.previous.unwrap_or(update.seq.saturating_sub(U64::ONE)) != self.seq {
            report.find(Check::Cash, format!("{row} follows {}", self.seq));
        }
        let is_recipient = update.recipient.as_ref() == Some(&self.bank);
        let expected = match update.kind.as_str() {
            "settled" if is_recipient => self.cash.saturating_add(update.amount),
            "paid_in" | "transfer_received" => self.cash.saturating_add(update.amount),
            "deposit_claimed" | "paid_out" | "transfer_sent" => {
                self.cash.saturating_sub(update.amount)
            }
            _ => self.cash,
        };
        let cash = update.free.saturating_add(update.allocated);
        if cash != expected {
            report.find(Check::Cash, format!("{row} leaves it {cash} base units, not {expected}"));
        }
        if let Some(id) = update.id {
            let was_payable = match update.state.as_deref() {
                Some("live" | "open" | "closing") => !self.payable.insert(id),
                Some(_) => self.payable.remove(&id),
                // News of a return names its deposit, which may be this bank's own.
                None => false,
            };
            if update.leg.is_some() && !was_payable {
                report.find(Check::Allocations, format!("{row} draws on {id}, which was not live"));
            }
        }
        if update.leg.is_some() && !legs.record(&self.bank, update) {
            report.find(Check::Settlements, format!("{row} settles a leg that no block made"));
        }
        self.rows += 1;
        (self.seq, self.cash) = (update.seq, cash);
    }
}

/// How often the statements show each committed leg.
pub struct Settlements<'a> {
    committed: &'a CommittedLegs,
    seen: B256Map<Seen>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    by_owner: u32,
    by_recipient: u32,
}

impl<'a> Settlements<'a> {
    pub fn new(committed: &'a CommittedLegs) -> Self {
        Self { committed, seen: B256Map::default() }
    }

    /// Counts a settlement in `bank`'s statement. False if its block has no leg with those terms.
    fn record(&mut self, bank: &str, update: &Update) -> bool {
        let (Some(id), Some(number)) = (update.leg, update.block_number) else { return false };
        let number: u64 = number.to();
        let seen = self.seen.entry(id).or_default();
        seen.by_owner += u32::from(update.owner.as_deref() == Some(bank));
        seen.by_recipient += u32::from(update.recipient.as_deref() == Some(bank));
        self.committed.get(&id).is_some_and(|(at, leg)| *at == number && has_terms(update, leg))
    }

    /// Call it once every statement is read.
    pub fn finish(self, report: &mut Report) {
        for (id, (number, leg)) in self.committed {
            let Seen { by_owner, by_recipient } = self.seen.get(id).copied().unwrap_or_default();
            if (by_owner, by_recipient) != (1, u32::from(leg.kind == LegKind::Withdrawal)) {
                let message = format!(
                    "leg {id} of block {number} was drawn {by_owner} times and paid {by_recipient}"
                );
                report.find(Check::Settlements, message);
            }
        }
    }
}

fn has_terms(update: &Update, leg: &Leg) -> bool {
    let (source, recipient) = match leg.kind {
        LegKind::Withdrawal => (leg.allocation, Some(leg.recipient.as_str())),
        LegKind::Deposit => (leg.id, None),
    };
    (update.id, update.recipient.as_deref(), update.amount)
        == (Some(source), recipient, U256::from(leg.amount))
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_bank_that_hears_of_its_own_return_can_still_pay_the_deposit() {
        let (id, legs) = (B256::with_last_byte(1), CommittedLegs::default());
        let mut statement = Statement::new("elm", U256::ZERO);
        let mut read = |seq: &str, kind: &str, state: Value| {
            let update = json!({
                "seq": seq, "kind": kind, "id": id, "state": state,
                "amount": "0x0", "free": "0x0", "allocated": "0x0",
            });
            let update = serde_json::from_value(update).unwrap();
            statement.read(&update, &mut Settlements::new(&legs), &mut Report::default());
            statement.payable.contains(&id)
        };
        assert!(read("0x1", "deposit_created", "open".into()));
        assert!(read("0x2", "returned", Value::Null));
        assert!(!read("0x3", "deposit_cancelled", "cancelled".into()));
    }
}
