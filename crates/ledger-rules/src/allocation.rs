//! One allocation, and how its pending edits complete.
//!
//! An edit first records what it wants, and [`Allocation::resolve`] then does as much of that as
//! the holds allow. The same step runs whenever a hold ends, so an edit that applies at once and
//! one that waits follow one rule.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{Amount, Reason, judge::Source};
use serde::{Deserialize, Serialize};

use super::{About, BankId, Kind, SettledLeg};

/// Who is paid when a leg settles. A deposit is an allocation that pays the backing account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payee {
    Bank(BankId),
    Backing,
}

/// Who may draw on an allocation, and its options. They lie here because every other field of the
/// stored allocation is frozen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDrawer", into = "StoredDrawer")]
pub struct Drawer {
    /// The one Kestrel address that may draw, or `None` for any.
    pub address: Option<Address>,
    /// The owner lets estimates say that there is too little left, or that it is frozen. Anybody
    /// can estimate as any address, so this shows it to whoever knows the allocation's ID.
    pub sees_funds: bool,
    /// What the backing account repays for a withdrawal goes back into the allocation.
    pub refills: bool,
    /// It is a deposit that has a [`Memo`](super::Memo). A commit looks for none without this.
    pub has_memo: bool,
}

impl From<Option<Address>> for Drawer {
    fn from(address: Option<Address>) -> Self {
        Self { address, ..Self::default() }
    }
}

/// The first two variants are stored just as format 1 stored an optional address.
#[derive(Serialize, Deserialize)]
enum StoredDrawer {
    Any,
    Only(Address),
    SeesFunds(Option<Address>),
    WithOptions { address: Option<Address>, sees_funds: bool, refills: bool, has_memo: bool },
}

impl From<StoredDrawer> for Drawer {
    fn from(stored: StoredDrawer) -> Self {
        match stored {
            StoredDrawer::Any => None.into(),
            StoredDrawer::Only(address) => Some(address).into(),
            StoredDrawer::SeesFunds(address) => Self { sees_funds: true, ..address.into() },
            StoredDrawer::WithOptions { address, sees_funds, refills, has_memo } => {
                Self { address, sees_funds, refills, has_memo }
            }
        }
    }
}

impl From<Drawer> for StoredDrawer {
    fn from(Drawer { address, sees_funds, refills, has_memo }: Drawer) -> Self {
        match (refills || has_memo, sees_funds) {
            (true, _) => Self::WithOptions { address, sees_funds, refills, has_memo },
            (false, true) => Self::SeesFunds(address),
            (false, false) => address.map_or(Self::Any, Self::Only),
        }
    }
}

/// What is ending an allocation before it is spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Closure {
    Revoke,
    Expire,
}

/// An allocation's state as banks see it. The last three are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum State {
    Offered,
    Live,
    Closing,
    Revoked,
    Expired,
    Spent,
}

/// Cash that its owner has set aside for legs to draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub owner: BankId,
    pub payee: Payee,
    pub drawer: Drawer,
    pub expires_at_ms: Option<u64>,
    pub accepted: bool,
    pub opening_amount: Amount,
    /// What is left, including `held`.
    pub amount: Amount,
    pub held: Amount,
    /// How many holds make up `held`. A hold may be for nothing, so `held` cannot tell.
    pub holds: u32,
    /// While it is closing, the ledger time at which its holds are broken.
    pub closes_by_ms: u64,
    /// How much a reduction still wants back.
    pub reducing: Amount,
    pub withdrawing_acceptance: bool,
    pub closure: Option<Closure>,
    /// Nothing more can settle, and nothing can change it.
    pub ended: bool,
}

/// What one [`Allocation::resolve`] did.
#[derive(Debug, Default)]
pub(super) struct Resolution {
    /// Cash that goes back to the owner.
    pub returned: Amount,
    /// The reduction or closure that `returned` completes.
    pub completed: Option<Kind>,
    pub acceptance_withdrawn: bool,
    pub spent: bool,
}

impl Allocation {
    pub(super) fn new(
        owner: BankId,
        payee: Payee,
        drawer: Drawer,
        amount: Amount,
        expires_at_ms: Option<u64>,
    ) -> Self {
        Self {
            owner,
            payee,
            drawer,
            expires_at_ms,
            accepted: payee == Payee::Backing,
            opening_amount: amount,
            amount,
            held: 0,
            holds: 0,
            closes_by_ms: 0,
            reducing: 0,
            withdrawing_acceptance: false,
            closure: None,
            ended: false,
        }
    }

    pub(super) fn deposit(owner: BankId, wallet: Address, amount: Amount) -> Self {
        Self::new(owner, Payee::Backing, Some(wallet).into(), amount, None)
    }

    /// As an update shows it.
    pub(super) fn about(&self, id: B256, leg: SettledLeg) -> About {
        let Self { owner, payee, amount: remaining, .. } = *self;
        About::Allocation { id, owner, payee, state: self.state(), remaining, leg }
    }

    pub fn state(&self) -> State {
        match self.closure {
            Some(Closure::Revoke) if self.ended => State::Revoked,
            Some(Closure::Expire) if self.ended => State::Expired,
            None if self.amount == 0 && self.holds == 0 => State::Spent,
            _ if self.waiting_for().is_some() => State::Closing,
            _ if self.accepted => State::Live,
            _ => State::Offered,
        }
    }

    pub fn recipient(&self) -> Option<BankId> {
        match self.payee {
            Payee::Bank(bank) => Some(bank),
            Payee::Backing => None,
        }
    }

    pub fn involves(&self, bank: BankId) -> bool {
        self.owner == bank || self.payee == Payee::Bank(bank)
    }

    /// Whether its time is up though nothing has closed it yet.
    pub(super) fn is_overdue(&self, now_ms: u64) -> bool {
        self.closure.is_none() && self.expires_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
    }

    /// All that decides whether a leg may draw on it, apart from its holds.
    pub fn source(&self) -> Source {
        Source {
            owner: self.owner.0,
            recipient: self.recipient().map(|bank| bank.0),
            drawer: self.drawer.address,
            expires_at_ms: self.expires_at_ms,
            is_accepted: self.accepted,
            closed_for: self.waiting_for(),
            amount: self.amount,
        }
    }

    fn waiting_for(&self) -> Option<Reason> {
        match self.closure {
            Some(Closure::Revoke) => Some(Reason::AllocationRevoked),
            Some(Closure::Expire) => Some(Reason::AllocationExpired),
            None if self.withdrawing_acceptance => Some(Reason::AllocationNotAccepted),
            None if self.reducing > 0 || self.amount == 0 => Some(Reason::AllocationInsufficient),
            None => None,
        }
    }

    /// Starts to end it. That overtakes every other pending edit.
    pub(super) fn close(&mut self, closure: Closure) {
        self.closure = Some(closure);
        self.reducing = 0;
        self.withdrawing_acceptance = false;
    }

    /// Carries every pending edit as far as it can go without touching a hold.
    pub(super) fn resolve(&mut self) -> Resolution {
        let mut resolution = Resolution::default();
        let unheld = self.amount - self.held;
        if let Some(closure) = self.closure {
            resolution.returned = unheld;
            self.amount = self.held;
            self.ended = self.holds == 0;
            resolution.completed = self.ended.then_some(match closure {
                Closure::Revoke => Kind::Revoked,
                Closure::Expire => Kind::Expired,
            });
            return resolution;
        }
        if self.reducing > 0 {
            resolution.returned = self.reducing.min(unheld);
            self.amount -= resolution.returned;
            // Legs that settled meanwhile may have left less than the reduction wanted.
            self.reducing = (self.reducing - resolution.returned).min(self.amount);
            resolution.completed = (self.reducing == 0).then_some(Kind::Reduced);
        }
        if self.holds == 0 {
            resolution.acceptance_withdrawn = std::mem::take(&mut self.withdrawing_acceptance);
            self.accepted &= !resolution.acceptance_withdrawn;
            self.ended = self.amount == 0;
            resolution.spent = self.ended;
        }
        resolution
    }
}
