//! What a party can ask for. Raft entries and history store these, so a new one goes last.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{Amount, Fork, PublicKey, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{
    Appointment, BankId, Blocking, DayToClose, Drawer, Edit, NewBank, NewCurrency, NewHoldTime,
    NewParams, NewReader, NewToken, Party, Payment, ReaderName, ReferencedDeposit, Request,
    Retirement, Return, Rotation,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    CreateAllocation {
        recipient: BankId,
        amount: Amount,
        drawer: Drawer,
        expiry: Expiry,
    },
    CreateDeposit {
        wallet: Address,
        amount: Amount,
    },
    Edit(B256, Edit),
    SetFrozen(BankId, bool),
    /// Adds a confirming participant or changes its key; with no key, removes it.
    SetConfirmer(String, Option<Box<PublicKey>>),
    RotateToken(Party, B256),
    /// Lets the builder of this name extend the hold list again.
    LiftBar(String),
    AddBank(Extensible<NewBank>),
    RetireBank(Extensible<Retirement>),
    Transfer(Extensible<Payment>),
    PayIn(Extensible<Payment>),
    PayOut(Extensible<Payment>),
    Approve(Extensible<Request>),
    CancelRequest(Extensible<Request>),
    RotateOwnToken(Extensible<NewToken>),
    CloseDay(Extensible<DayToClose>),
    SetCurrency(Extensible<NewCurrency>),
    /// The replica that took it has checked the signature of the deployment's authority.
    AppointOfficer(Extensible<Appointment>),
    AddReader(Extensible<NewReader>),
    RemoveReader(Extensible<ReaderName>),
    CreateReferencedDeposit(Extensible<ReferencedDeposit>),
    Return(Extensible<Return>),
    SetHoldTime(Extensible<NewHoldTime>),
    Amend(Extensible<NewParams>),
    SetBlocked(Extensible<Blocking>),
    RotateKey(Box<Extensible<Rotation>>),
    /// The party has done its part of a review.
    Rejoin,
}

impl Action {
    /// The bank that it names by ID.
    pub(super) fn bank(&self) -> Option<BankId> {
        match *self {
            Self::CreateAllocation { recipient: bank, .. }
            | Self::SetFrozen(bank, _)
            | Self::RotateToken(Party::Bank(bank), _) => Some(bank),
            Self::RetireBank(ref terms) => Some(terms.bank),
            Self::Return(ref terms) => Some(terms.returned.payer),
            Self::Transfer(ref terms) | Self::PayIn(ref terms) | Self::PayOut(ref terms) => {
                Some(terms.bank)
            }
            Self::RotateToken(Party::Operator | Party::Builder | Party::Approver, _)
            | Self::CreateDeposit { .. }
            | Self::Edit(..)
            | Self::SetConfirmer(..)
            | Self::LiftBar(_)
            | Self::AddBank(_)
            | Self::Approve(_)
            | Self::CancelRequest(_)
            | Self::CloseDay(_)
            | Self::SetHoldTime(_)
            | Self::Amend(_)
            | Self::SetBlocked(_)
            | Self::RotateKey(_)
            | Self::SetCurrency(_)
            | Self::AppointOfficer(_)
            | Self::AddReader(_)
            | Self::RemoveReader(_)
            | Self::CreateReferencedDeposit(_)
            | Self::Rejoin
            | Self::RotateOwnToken(_) => None,
        }
    }

    /// Whether it adds to the open allocations and deposits.
    pub fn opens_source(&self) -> bool {
        matches!(
            self,
            Self::CreateAllocation { .. }
                | Self::CreateDeposit { .. }
                | Self::CreateReferencedDeposit(_)
                | Self::Return(_)
        )
    }

    /// The protocol version that has to be activated first, if any.
    pub fn needed_fork(&self) -> Option<Fork> {
        match self {
            Self::Amend(new) if new.settle_within_ms.is_some() => Some(Fork::Deadlines),
            Self::AddBank(_)
            | Self::RetireBank(_)
            | Self::Transfer(_)
            | Self::PayIn(_)
            | Self::PayOut(_)
            | Self::Approve(_)
            | Self::CancelRequest(_)
            | Self::RotateOwnToken(_)
            | Self::CloseDay(_)
            | Self::SetHoldTime(_)
            | Self::Amend(_)
            | Self::SetBlocked(_)
            | Self::RotateKey(_)
            | Self::SetCurrency(_)
            | Self::AppointOfficer(_)
            | Self::AddReader(_)
            | Self::RemoveReader(_)
            | Self::CreateReferencedDeposit(_)
            | Self::Return(_)
            | Self::CreateAllocation { drawer: Drawer { refills: true, .. }, .. }
            | Self::RotateToken(Party::Approver, _) => Some(Fork::Administration),
            Self::Rejoin => Some(Fork::Rejoining),
            Self::CreateAllocation { .. }
            | Self::CreateDeposit { .. }
            | Self::Edit(..)
            | Self::SetFrozen(..)
            | Self::SetConfirmer(..)
            | Self::RotateToken(..)
            | Self::LiftBar(_) => None,
        }
    }
}

/// When a new allocation expires. The first two variants are stored just as format 1 stored an
/// optional time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Never,
    AtMs(u64),
    /// This long after it is created, so that a repeated command is the same command.
    AfterMs(u64),
}

impl Expiry {
    pub(super) fn time_ms(self, now_ms: u64) -> Option<u64> {
        match self {
            Self::Never => None,
            Self::AtMs(at_ms) => Some(at_ms),
            Self::AfterMs(ms) => Some(now_ms.saturating_add(ms)),
        }
    }
}
