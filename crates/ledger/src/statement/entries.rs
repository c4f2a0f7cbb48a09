//! Which updates are booked, and how.
//!
//! A bank's booked balance is its free and allocated cash together, so setting cash aside is no entry.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{Amount, TxHash};

use crate::rules::{
    About, BankId, Kind, LegFacts, Memo, Movement, Party, Payee, Registry, Returned, Update,
};

/// One credit or debit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry<'a> {
    /// The number of the update that it books.
    pub seq: u64,
    pub time_ms: u64,
    pub kind: &'static str,
    pub is_credit: bool,
    pub amount: Amount,
    /// The booked balance afterwards.
    pub balance: Amount,
    pub counterparty: Option<&'a str>,
    pub wallet: Option<Address>,
    pub reference: Option<&'a str>,
    pub beneficiary: Option<&'a str>,
    pub transaction: Option<TxHash>,
    /// That of the withdrawal, the deposit or the movement.
    pub id: Option<B256>,
    pub allocation: Option<B256>,
    pub block_number: Option<u64>,
    /// For a deposit that returns a withdrawal.
    pub returned: Option<&'a Returned>,
}

const REPAID: &str = "withdrawal_repaid";

impl Entry<'_> {
    /// No other entry of this party ever has it. Only a repayment shares its update with another.
    pub fn number(&self) -> String {
        format!("{}{}", self.seq, if self.kind == REPAID { "R" } else { "" })
    }

    pub fn balance_before(&self) -> Amount {
        if self.is_credit { self.balance - self.amount } else { self.balance + self.amount }
    }
}

/// Turns one party's consecutive updates into entries.
pub struct Booker<'a> {
    pub party: Party,
    pub registry: &'a Registry,
    /// The booked balance before the next update.
    pub balance: Amount,
}

impl<'a> Booker<'a> {
    pub fn book(
        &mut self,
        seq: u64,
        update: &'a Update,
    ) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let before = std::mem::replace(&mut self.balance, update.free + update.allocated);
        let (time_ms, amount, balance) = (update.time_ms, update.amount, self.balance);
        let (kind, is_credit) = (update.kind.into(), balance > before);
        let entry = Entry { seq, time_ms, kind, is_credit, amount, balance, ..Entry::default() };
        let (about, memo) = update.about.split_memo();
        let entries = match *about {
            About::Allocation { id, owner, payee, ref leg, .. } if update.kind == Kind::Settled => {
                self.settlement(id, owner, payee, with_memo(with_leg(entry, leg.facts()), memo))
            }
            _ if balance == before => [None, None],
            About::Movement(ref movement, _) => [Some(self.movement(movement, entry)), None],
            About::Block(number) => [Some(Entry { block_number: Some(number), ..entry }), None],
            _ => [Some(entry), None],
        };
        entries.into_iter().flatten()
    }

    /// The backing account is the operator's.
    fn name(&self, bank: Option<BankId>) -> Option<&'a str> {
        Some(self.registry.name(bank.map_or(Party::Operator, Party::Bank)))
    }

    fn settlement(
        &self,
        source: B256,
        owner: BankId,
        payee: Payee,
        entry: Entry<'a>,
    ) -> [Option<Entry<'a>>; 2] {
        let with = |kind, bank| Entry { kind, counterparty: self.name(bank), ..entry };
        let Payee::Bank(recipient) = payee else {
            let payer = entry.returned.map(|returned| returned.payer);
            return [Some(with("deposit_claimed", payer)), None];
        };
        let with = |kind, bank| Entry { allocation: Some(source), ..with(kind, bank) };
        if self.party == Party::Bank(recipient) {
            return [Some(with("withdrawal_received", Some(owner))), None];
        }
        // The owner's two entries cancel. The credit is first, so that no balance is below zero.
        let balance = entry.balance + entry.amount;
        let repaid = Entry { is_credit: true, balance, ..with(REPAID, None) };
        [Some(repaid), Some(with("withdrawal_paid", Some(recipient)))]
    }

    fn movement(&self, movement: &'a Movement, entry: Entry<'a>) -> Entry<'a> {
        let other = if entry.is_credit { movement.payer() } else { movement.recipient() };
        let (id, reference) = (Some(movement.id), movement.terms.reference.as_deref());
        Entry { id, reference, counterparty: self.name(other), ..entry }
    }
}

fn with_leg<'a>(entry: Entry<'a>, leg: Option<LegFacts<'a>>) -> Entry<'a> {
    let Some(LegFacts { id, block_number, wallet, tx, details }) = leg else { return entry };
    let text = |text: &'a String| (!text.is_empty()).then_some(text.as_str());
    Entry {
        id: Some(id),
        block_number: Some(block_number),
        wallet,
        transaction: tx,
        reference: details.and_then(|details| text(&details.reference)),
        beneficiary: details.and_then(|details| text(&details.beneficiary)),
        ..entry
    }
}

fn with_memo<'a>(entry: Entry<'a>, memo: Option<&'a Memo>) -> Entry<'a> {
    let Some(memo) = memo else { return entry };
    Entry { reference: memo.reference(), returned: memo.returned(), ..entry }
}
