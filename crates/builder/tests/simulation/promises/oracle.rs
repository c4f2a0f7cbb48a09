//! Whether legs could settle, worked out from what banks can read. It shares no code with the test
//! that Harrowgate and the builders run.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_ledger::rules::{Ledger, Party, Payee, State};
use kestrel_protocol::{Amount, Leg, LegKind};

use crate::stores::Store;

/// The legs that have their turn first.
#[derive(Clone, Default)]
pub struct Earlier {
    ids: BTreeSet<B256>,
    amounts: BTreeMap<B256, Amount>,
}

impl Earlier {
    pub fn add<'a>(&mut self, legs: impl IntoIterator<Item = &'a Leg>) {
        for leg in legs {
            self.ids.insert(leg.id);
            *self.amounts.entry(source_of(leg)).or_default() += leg.amount;
        }
    }

    pub fn amounts(&self) -> &BTreeMap<B256, Amount> {
        &self.amounts
    }
}

pub fn source_of(leg: &Leg) -> B256 {
    if leg.kind == LegKind::Deposit { leg.id } else { leg.allocation }
}

pub fn could_settle(
    legs: &[Leg],
    accepted_ms: u64,
    earlier: &Earlier,
    settled: &BTreeSet<B256>,
    ledger: &Store<Ledger>,
) -> bool {
    legs.iter().all(|leg| {
        let Some(source) = ledger.allocation(source_of(leg)) else { return false };
        let has_terms = match source.payee {
            Payee::Backing => leg.kind == LegKind::Deposit && leg.amount == source.amount,
            Payee::Bank(bank) => {
                leg.kind == LegKind::Withdrawal
                    && ledger.machine.registry().name(Party::Bank(bank)) == leg.recipient
            }
        };
        let mut banks = source.recipient().into_iter().chain([source.owner]);
        let is_repeat = settled.contains(&leg.id)
            || earlier.ids.contains(&leg.id)
            || legs.iter().filter(|other| other.id == leg.id).count() > 1;
        let own = legs.iter().filter(|other| source_of(other) == source_of(leg));
        let wanted = own.map(|other| other.amount).sum::<Amount>()
            + earlier.amounts.get(&source_of(leg)).unwrap_or(&0);
        has_terms
            && !is_repeat
            && source.state() == State::Live
            && source.drawer.address.is_none_or(|drawer| drawer == leg.sender)
            && source.expires_at_ms.is_none_or(|at_ms| accepted_ms < at_ms)
            && banks.all(|bank| !ledger.machine.account(bank).frozen)
            && wanted <= source.amount
    })
}
