//! The test of a transaction's legs. Harrowgate runs it on its book, and a builder on its copy.
//!
//! It reads no clock, so the two agree whenever the copy is current.

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};

use crate::{Amount, Denial, Leg, LegKind, Reason, Role, call, money::Decimals, notices::Waiting};

/// An allocation or a deposit, as far as it decides whether a leg may draw on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The index of the [`Bank`] that pays.
    pub owner: u16,
    /// The bank that is paid. A deposit has none.
    pub recipient: Option<u16>,
    /// The one Kestrel address that may draw, or `None` for any.
    pub drawer: Option<Address>,
    pub expires_at_ms: Option<u64>,
    pub is_accepted: bool,
    /// Why it takes no new hold: it has ended, or an edit waits for the holds that it has.
    pub closed_for: Option<Reason>,
    /// What is left in it, including what is held.
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bank {
    pub name: String,
    pub is_frozen: bool,
}

/// Harrowgate's state, after the holds that come before the legs in question.
pub trait Book {
    fn source(&self, id: B256) -> Option<Source>;
    /// How much of a source those holds take.
    fn held(&self, source: B256) -> Amount;
    /// Whether a leg with this ID has settled, or is held.
    fn is_used(&self, id: B256) -> bool;
    /// A bank that one of the sources names.
    fn bank(&self, index: u16) -> &Bank;
    /// The chain's limit on decimal places, if it has one.
    fn decimals(&self) -> Option<Decimals>;
}

/// Whether all of one transaction's `legs` can settle, in order. `timestamp_ms` is the
/// transaction's in the log.
pub fn judge(book: &impl Book, legs: &[Leg], timestamp_ms: u64) -> Result<(), Denial> {
    (0..legs.len()).try_for_each(|index| {
        judge_leg(book, &legs[index], &legs[..index], timestamp_ms)
            .map_err(|reason| Denial { leg: index as u32, reason })
    })
}

fn judge_leg(book: &impl Book, leg: &Leg, before: &[Leg], timestamp_ms: u64) -> Result<(), Reason> {
    if book.is_used(leg.id) || before.iter().any(|earlier| earlier.id == leg.id) {
        return Err(Reason::AlreadySettled);
    }
    let found = book.source(leg.source());
    let (source, shortfall) = match leg.kind {
        LegKind::Withdrawal => {
            (match_allocation(book, leg, found)?, Reason::AllocationInsufficient)
        }
        LegKind::Deposit => (match_deposit(leg, found)?, Reason::DepositMismatch),
    };
    if let Some(reason) = source.closed_for {
        return Err(reason);
    }
    if source.expires_at_ms.is_some_and(|at_ms| at_ms <= timestamp_ms) {
        return Err(Reason::AllocationExpired);
    }
    // This comes before a freeze, or any bank could watch another by making it an offer.
    if !source.is_accepted {
        return Err(Reason::AllocationNotAccepted);
    }
    if source.recipient.into_iter().chain([source.owner]).any(|bank| book.bank(bank).is_frozen) {
        return Err(Reason::BankFrozen);
    }
    let own = before.iter().filter(|earlier| earlier.source() == leg.source());
    let taken = own.fold(book.held(leg.source()), |sum, leg| sum.saturating_add(leg.amount));
    if leg.amount > source.amount.saturating_sub(taken) { Err(shortfall) } else { Ok(()) }
}

fn match_allocation(book: &impl Book, leg: &Leg, found: Option<Source>) -> Result<Source, Reason> {
    let source = found.ok_or(Reason::AllocationMissing)?;
    let recipient = source.recipient.ok_or(Reason::AllocationMissing)?;
    if book.bank(recipient).name != leg.recipient {
        return Err(Reason::WrongRecipient);
    }
    if source.drawer.is_some_and(|drawer| drawer != leg.sender) {
        return Err(Reason::WrongDrawer);
    }
    if book.decimals().is_some_and(|decimals| !decimals.allow(leg.amount)) {
        return Err(Reason::AmountTooPrecise);
    }
    Ok(source)
}

fn match_deposit(leg: &Leg, found: Option<Source>) -> Result<Source, Reason> {
    let open = found.filter(|found| found.recipient.is_none() && found.closed_for.is_none());
    let deposit = open.ok_or(Reason::DepositMissing)?;
    let is_exact = deposit.drawer == Some(leg.sender) && deposit.amount == leg.amount;
    is_exact.then_some(deposit).ok_or(Reason::DepositMismatch)
}

/// Streams the open sources to a builder: all of them, and then each change. A replica that still
/// has the changes since `version` sends only those.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FollowSources {
    pub version: Option<u64>,
}
call!(FollowSources => SourceBatch, "/ledger/FollowSources", &[Role::Builder]);

impl FollowSources {
    /// Moves past `batch`. A copy that is left half made has to start again.
    pub fn advance(&mut self, batch: &SourceBatch) {
        if batch.is_reset || batch.version.is_some() {
            self.version = batch.version;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBatch {
    /// The copy starts again from nothing with this batch.
    pub is_reset: bool,
    /// Every bank, by index. It is left out while none changes.
    pub banks: Option<Vec<Bank>>,
    /// `None` for a source that has ended.
    pub sources: Vec<(B256, Option<Source>)>,
    /// The copy's version after this batch, which is the same on every replica. It is `None` while
    /// the copy is not yet whole.
    pub version: Option<u64>,
    /// The head at that version. Amounts are less the legs of every block up to it.
    pub head: u64,
    #[serde(default)]
    pub decimals: Option<Decimals>,
    /// Each source is given as it will be after these.
    #[serde(default)]
    pub notices: Waiting,
}

/// The first bytes of a leg's ID. Two IDs that share them cost a builder one wrong prediction.
pub fn fingerprint(id: B256) -> u64 {
    u64::from_be_bytes(*id.first_chunk().expect("an ID has eight bytes"))
}

/// Reads the [fingerprints](fingerprint) of the legs that some blocks settled, from this block on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSettledIds {
    pub from: u64,
}
call!(GetSettledIds => SettledIds, "/ledger/GetSettledIds", &[Role::Builder]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledIds {
    pub fingerprints: Vec<u64>,
    /// The first block that they do not cover.
    pub next: u64,
}
