//! The book as the test of legs sees it, and the cash that a hold sets apart.
//!
//! A held leg settles without further questions. So everything that could make it wrong must either
//! cut it from the list (a freeze) or wait for it (every edit, and expiry).

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{
    Amount, Denial, Leg, Position, Reason,
    judge::{Bank, Book, Source, judge},
    money::Decimals,
};

use super::{
    Allocation, Ledger,
    history::{Key, Subject},
    holds::Held,
};

/// The whole truth.
struct Exact<'a> {
    ledger: &'a Ledger,
    tables: &'a dyn ReadTables,
    /// No row of history before this has any of the legs' IDs.
    screened: Option<Position>,
}

impl Book for Exact<'_> {
    fn source(&self, id: B256) -> Option<Source> {
        self.ledger.allocation(id, self.tables).as_ref().map(Allocation::source)
    }

    fn held(&self, source: B256) -> Amount {
        self.ledger.book.open(source).map_or(0, |allocation| allocation.held)
    }

    fn is_used(&self, id: B256) -> bool {
        self.ledger.holds.list().has_id(id)
            || self.ledger.history.has(
                Key(Subject::Settlement, id.as_slice()),
                self.screened,
                self.tables,
            )
    }

    fn bank(&self, index: u16) -> &Bank {
        let is_frozen = self.ledger.is_frozen(super::BankId(index));
        self.ledger.registry.judged_bank(index, is_frozen)
    }

    fn decimals(&self) -> Option<Decimals> {
        self.ledger.genesis_config.decimals
    }
}

/// What anybody may learn from an estimate: no bank is frozen and every allocation has enough,
/// unless its owner has chosen to show its funds.
///
/// Hiding the facts, and not the reasons that they lead to, means that neither a reason, its order
/// among the others nor the index of the leg can depend on them.
struct Public<'a>(Exact<'a>);

impl Book for Public<'_> {
    fn source(&self, id: B256) -> Option<Source> {
        let allocation = self.0.ledger.allocation(id, self.0.tables)?;
        let mut source = allocation.source();
        if allocation.drawer.sees_funds {
            // The recipient has not chosen to show anything, so its freeze stays hidden.
            let is_frozen = self.0.ledger.is_frozen(allocation.owner);
            source.closed_for = source.closed_for.or(is_frozen.then_some(Reason::BankFrozen));
            source.amount -= allocation.held;
        } else if source.recipient.is_some() {
            source.closed_for.take_if(|reason| *reason == Reason::AllocationInsufficient);
            source.amount = Amount::MAX;
        }
        Some(source)
    }

    fn held(&self, _: B256) -> Amount {
        0
    }

    fn is_used(&self, id: B256) -> bool {
        self.0.is_used(id)
    }

    fn bank(&self, index: u16) -> &Bank {
        self.0.ledger.registry.judged_bank(index, false)
    }

    fn decimals(&self) -> Option<Decimals> {
        self.0.decimals()
    }
}

impl Ledger {
    /// Whether one transaction's legs can be held, after every hold in the list.
    pub fn judge(
        &self,
        legs: &[Leg],
        timestamp_ms: u64,
        tables: &dyn ReadTables,
    ) -> Result<(), Denial> {
        self.judge_screened(legs, timestamp_ms, None, tables)
    }

    pub(super) fn judge_screened(
        &self,
        legs: &[Leg],
        timestamp_ms: u64,
        screened: Option<Position>,
        tables: &dyn ReadTables,
    ) -> Result<(), Denial> {
        judge(&Exact { ledger: self, tables, screened }, legs, timestamp_ms)
    }

    /// Why these legs would be denied now, as far as a stranger may know.
    pub fn check_legs(&self, legs: &[Leg], tables: &dyn ReadTables) -> Option<Denial> {
        judge(&Public(Exact { ledger: self, tables, screened: None }), legs, self.now_ms).err()
    }

    /// Sets apart the amount of a leg that has passed the test.
    pub(super) fn hold(&mut self, leg: Leg) -> Held {
        let held = self.as_held(leg);
        self.book.hold(held.slot, held.leg.amount);
        held
    }

    pub(super) fn as_held(&self, leg: Leg) -> Held {
        let slot = self.book.slot(leg.source()).expect("a leg that has passed has an open source");
        let Allocation { owner, payee, .. } = *self.book.at(slot);
        Held { leg, owner, payee, slot }
    }

    /// Gives the cash of a hold that ended unspent back to its allocation.
    pub(super) fn release(&mut self, leg: &Leg, tables: &mut dyn Tables) {
        let mut allocation = self.held_source(leg);
        allocation.held -= leg.amount;
        allocation.holds -= 1;
        self.resolve(leg.source(), allocation, false, tables);
    }

    pub(super) fn held_source(&self, leg: &Leg) -> Allocation {
        *self.book.open(leg.source()).expect("an allocation stays open while it has holds")
    }
}
