//! The per-leg test, and granting and ending holds.
//!
//! Holding, checking and committing all call [`Ledger::test_legs`], and a held leg passes it
//! without further questions. So everything that could make a held leg wrong must end its hold
//! first (a freeze, its ID settling) or wait for it (every edit, and expiry).

use alloy_primitives::{
    B256,
    map::{B256Map, B256Set},
};
use kestrel_protocol::{
    Amount, Denial, Leg, LegKind, LegPolicy, Position, Reason, SecretKey, TxLegs,
    ledger::{Fallout, Hold, HoldAnswer},
};
use kestrel_raft::{ReadTables, Tables};
use serde::{Deserialize, Serialize};

use super::{Allocation, Ledger, Party, Payee, holds::LegHold};

/// A renewal that would gain less than this share of a hold's length is skipped unless it is
/// needed, so several builders asking about one leg cost one write.
const RENEWAL_STEP_DIVISOR: u64 = 64;

/// A [`HoldAnswer`] before its denial is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Held { until_ms: u64 },
    Denied(Reason),
    Stale,
    Deferred,
}

/// Turns the machine's decisions into answers. Signatures are deterministic, so any replica may
/// do this, and only the one that was asked has to.
pub fn sign_denials(
    chain_id: u64,
    txs: &[TxLegs],
    decisions: Vec<Decision>,
    key: &SecretKey,
) -> Vec<HoldAnswer> {
    let answer = |(tx, decision)| match decision {
        Decision::Held { until_ms } => HoldAnswer::Held { until_ms },
        Decision::Denied(reason) => HoldAnswer::Denied(Denial::sign(chain_id, tx, reason, key)),
        Decision::Stale => HoldAnswer::Stale,
        Decision::Deferred => HoldAnswer::Deferred,
    };
    txs.iter().zip(decisions).map(answer).collect()
}

/// The ID of the allocation or deposit that pays a leg.
pub(super) fn source(leg: &Leg) -> B256 {
    match leg.kind {
        LegKind::Withdrawal => leg.allocation,
        LegKind::Deposit => leg.id,
    }
}

impl Ledger {
    /// Whether all of `legs` could settle now, in order, without touching other legs' holds.
    /// If not, the index of the first that could not, and why.
    pub fn test_legs(&self, legs: &[Leg], tables: &dyn ReadTables) -> Result<(), (usize, Reason)> {
        let mut seen = B256Set::with_capacity_and_hasher(legs.len(), Default::default());
        let mut drawn = B256Map::<Amount>::default();
        let repeated = legs.iter().position(|leg| !seen.insert(leg.id));
        for (index, leg) in self.holds.unheld(&legs[..repeated.unwrap_or(legs.len())]) {
            let drawn = drawn.entry(source(leg)).or_default();
            self.test_unheld(leg, *drawn, tables).map_err(|reason| (index, reason))?;
            *drawn += leg.amount;
        }
        repeated.map_or(Ok(()), |index| Err((index, Reason::AlreadySettled)))
    }

    fn test_unheld(&self, leg: &Leg, drawn: Amount, tables: &dyn ReadTables) -> Result<(), Reason> {
        if self.settled.find(leg.id, tables).is_some() {
            return Err(Reason::AlreadySettled);
        }
        let found = self.book.find(source(leg), tables);
        let allocation = match leg.kind {
            LegKind::Withdrawal => self.match_withdrawal(leg, found)?,
            LegKind::Deposit => match_deposit(leg, found)?,
        };
        if let Some(reason) = allocation.bars_holds(self.root.now_ms) {
            return Err(reason);
        }
        let mut banks = allocation.recipient().into_iter().chain([allocation.owner]);
        if banks.any(|bank| self.account(bank).frozen) {
            return Err(Reason::BankFrozen);
        }
        if !allocation.accepted {
            return Err(Reason::AllocationNotAccepted);
        }
        if leg.amount > allocation.amount - allocation.held - drawn {
            return Err(match leg.kind {
                LegKind::Withdrawal => Reason::AllocationInsufficient,
                LegKind::Deposit => Reason::DepositMismatch,
            });
        }
        Ok(())
    }

    fn match_withdrawal(&self, leg: &Leg, found: Option<Allocation>) -> Result<Allocation, Reason> {
        let allocation = found.ok_or(Reason::AllocationMissing)?;
        let recipient = allocation.recipient().ok_or(Reason::AllocationMissing)?;
        if self.genesis_config.name(Party::Bank(recipient)) != leg.recipient {
            return Err(Reason::WrongRecipient);
        }
        if allocation.drawer.is_some_and(|drawer| drawer != leg.sender) {
            return Err(Reason::WrongDrawer);
        }
        Ok(allocation)
    }

    pub(super) fn hold(&mut self, hold: &Hold, tables: &mut dyn Tables) -> Vec<Decision> {
        let needed_until_ms = self.root.now_ms.saturating_add(hold.needed_ms);
        let mut fallout = Fallout::default();
        hold.txs.iter().map(|tx| self.hold_tx(tx, needed_until_ms, &mut fallout, tables)).collect()
    }

    fn hold_tx(
        &mut self,
        tx: &TxLegs,
        needed_until_ms: u64,
        fallout: &mut Fallout,
        tables: &mut dyn Tables,
    ) -> Decision {
        if tx.position < self.root.record.end {
            return Decision::Stale;
        }
        let denial = (self.objection(tx, tables))
            .or_else(|| self.is_over_budget(tx).then_some(Reason::LegBudget))
            .or_else(|| self.end_short_holds(tx, needed_until_ms, tables));
        if let Some(reason) = denial {
            self.denials.remember(tx, reason, tables);
            fallout.add(tx);
            return Decision::Denied(reason);
        }
        if fallout.reaches(tx) && tx.legs.iter().any(|leg| self.holds.get(leg).is_none()) {
            return Decision::Deferred;
        }
        let longest_ms = self.full_term_ms();
        let terms = tx.legs.iter().map(|leg| self.grant(leg, tx.position, needed_until_ms));
        Decision::Held { until_ms: terms.min().unwrap_or(longest_ms) }
    }

    /// Why a transaction was denied before, or why its legs could not settle now.
    pub(super) fn objection(&self, tx: &TxLegs, tables: &dyn ReadTables) -> Option<Reason> {
        self.denials.get(tx).or_else(|| Some(self.test_legs(&tx.legs, tables).err()?.1))
    }

    fn is_over_budget(&self, tx: &TxLegs) -> bool {
        let new = || tx.legs.iter().filter(|leg| self.holds.get(leg).is_none()).count();
        self.genesis_config.params.leg_policy == LegPolicy::Budget
            && self.holds.len() + new() > LegPolicy::BUDGET_LEGS
    }

    /// Ends those of a transaction's holds that are too short to be of use and cannot be renewed,
    /// and says why. Its other holds stay, since another transaction may share them.
    fn end_short_holds(
        &mut self,
        tx: &TxLegs,
        needed_until_ms: u64,
        tables: &mut dyn Tables,
    ) -> Option<Reason> {
        let mut denial = None;
        for leg in &tx.legs {
            if let Some(hold) = self.holds.get(leg).filter(|hold| hold.until_ms < needed_until_ms)
                && let Some(reason) = self.held_source(leg).bars_holds(self.root.now_ms)
            {
                denial = denial.or(Some(reason));
                let ended = vec![self.holds.remove(hold.serial)];
                self.break_holds(ended, tables);
            }
        }
        denial
    }

    /// Holds a leg that has passed the test, or renews its hold if no edit waits on it.
    /// Returns the hold's deadline.
    pub(super) fn grant(&mut self, leg: &Leg, position: Position, needed_until_ms: u64) -> u64 {
        let full_term_ms = self.full_term_ms();
        let step_ms = self.genesis_config.params.hold_ms / RENEWAL_STEP_DIVISOR;
        let mut allocation = self.held_source(leg);
        let (serial, position, until_ms) = match self.holds.get(leg) {
            Some(old) => {
                let renew = old.until_ms < needed_until_ms.max(full_term_ms - step_ms)
                    && allocation.bars_holds(self.root.now_ms).is_none();
                if !renew && position <= old.position {
                    return old.until_ms;
                }
                let until_ms = if renew { full_term_ms } else { old.until_ms };
                (old.serial, position.max(old.position), until_ms)
            }
            None => {
                allocation.held += leg.amount;
                allocation.holds += 1;
                self.root.holds_granted += 1;
                (self.root.holds_granted, position, full_term_ms)
            }
        };
        allocation.held_until_ms = allocation.held_until_ms.max(until_ms);
        self.book.store(source(leg), allocation);
        self.holds.put(LegHold { serial, leg: leg.clone(), position, until_ms });
        until_ms
    }

    /// Ends holds that a builder may still be counting on.
    pub(super) fn break_holds(&mut self, ended: Vec<LegHold>, tables: &mut dyn Tables) {
        self.root.holds_epoch += u64::from(!ended.is_empty());
        self.release(ended, tables);
    }

    /// Gives the cash of holds that ended unspent back to their allocations.
    pub(super) fn release(&mut self, ended: Vec<LegHold>, tables: &mut dyn Tables) {
        for LegHold { leg, .. } in ended {
            let mut allocation = self.held_source(&leg);
            allocation.held -= leg.amount;
            allocation.holds -= 1;
            self.resolve(source(&leg), allocation, false, tables);
        }
    }

    pub(super) fn held_source(&self, leg: &Leg) -> Allocation {
        *self.book.open(source(leg)).expect("an allocation stays open while it has holds")
    }

    fn full_term_ms(&self) -> u64 {
        self.root.now_ms + self.genesis_config.params.hold_ms
    }
}

fn match_deposit(leg: &Leg, found: Option<Allocation>) -> Result<Allocation, Reason> {
    let deposit = found.filter(|found| found.payee == Payee::Backing && found.closure.is_none());
    let deposit = deposit.ok_or(Reason::DepositMissing)?;
    let exact = deposit.drawer == Some(leg.sender) && deposit.amount == leg.amount;
    exact.then_some(deposit).ok_or(Reason::DepositMismatch)
}
