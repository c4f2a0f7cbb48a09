//! A party's commands: who may give them, and applying each exactly once.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{
    Amount, Position, PublicKey,
    encoding::Extensible,
    gateway::MAX_RECIPIENT_BYTES,
    money::{Currency, Decimals},
};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, Date, DayToClose, Drawer, Edit, Kind, Ledger, Movement, NewBank,
    NewCurrency, NewToken, Party, Payee, Payment, Request, Retirement, Route, Stage, Written,
    history::{Key, Subject},
    movements::MAX_REQUESTS,
    registry::MAX_BANKS,
    tokens::OWN_ROTATIONS_PER_DAY,
};

const MAX_CONFIRMERS: usize = 1024;

/// One command from one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub party: Party,
    /// Checked again when the write applies, so a replica that lags cannot honour an old token.
    pub token_hash: B256,
    pub command_id: String,
    pub action: Action,
}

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
}

impl Action {
    /// The bank that it names by ID.
    fn bank(&self) -> Option<BankId> {
        match *self {
            Self::CreateAllocation { recipient: bank, .. }
            | Self::SetFrozen(bank, _)
            | Self::RotateToken(Party::Bank(bank), _) => Some(bank),
            Self::RetireBank(ref terms) => Some(terms.bank),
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
            | Self::SetCurrency(_)
            | Self::RotateOwnToken(_) => None,
        }
    }

    /// The protocol version that has to be activated first, if any.
    pub fn needs_version(&self) -> Option<u32> {
        match self {
            Self::AddBank(_)
            | Self::RetireBank(_)
            | Self::Transfer(_)
            | Self::PayIn(_)
            | Self::PayOut(_)
            | Self::Approve(_)
            | Self::CancelRequest(_)
            | Self::RotateOwnToken(_)
            | Self::CloseDay(_)
            | Self::SetCurrency(_)
            | Self::RotateToken(Party::Approver, _) => Some(4),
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
    fn time_ms(self, now_ms: u64) -> Option<u64> {
        match self {
            Self::Never => None,
            Self::AtMs(at_ms) => Some(at_ms),
            Self::AfterMs(ms) => Some(now_ms.saturating_add(ms)),
        }
    }
}

/// The result of a command that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Done {
    Allocation(B256, Allocation),
    Frozen(BankId, bool),
    /// The confirming participants' new epoch.
    Confirmers(u64),
    TokenRotated(Party),
    BarLifted(String),
    BankAdded(BankId),
    BankRetired(BankId),
    Movement(Box<Movement>, Stage),
    DayClosed {
        date: Date,
        block: u64,
        time_ms: u64,
    },
    Currency(Currency),
}

impl Done {
    /// The last to be admitted of the banks that it names.
    pub fn newest_bank(&self) -> Option<BankId> {
        match self {
            Self::Allocation(_, allocation) => allocation.recipient().max(Some(allocation.owner)),
            Self::Frozen(bank, _)
            | Self::TokenRotated(Party::Bank(bank))
            | Self::BankAdded(bank)
            | Self::BankRetired(bank) => Some(*bank),
            Self::Movement(movement, _) => movement.payer().max(movement.recipient()),
            Self::TokenRotated(_)
            | Self::DayClosed { .. }
            | Self::Currency(_)
            | Self::Confirmers(_)
            | Self::BarLifted(_) => None,
        }
    }
}

/// Why a command changed nothing.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum CommandError {
    #[error("send a valid token in the header `Authorization: Bearer TOKEN`")]
    Unauthenticated,
    #[error("this token's party may not do that")]
    Forbidden,
    #[error("this commandId was used before with other parameters")]
    CommandIdReused,
    #[error("the operator has frozen this bank")]
    BankFrozen,
    #[error("the amount must be more than zero")]
    ZeroAmount,
    #[error("the bank has only {free} base units free")]
    InsufficientFunds { free: Amount },
    #[error("expiresAt has already passed")]
    ExpiryInPast,
    #[error("this party has no allocation with this ID")]
    AllocationMissing,
    #[error("the allocation was revoked")]
    AllocationRevoked,
    #[error("the allocation has expired")]
    AllocationExpired,
    #[error("the allocation is empty, and so has ended")]
    AllocationSpent,
    #[error("the allocation will end as soon as its holds do")]
    AllocationClosing,
    #[error("the allocation can be reduced by at most {reducible} base units")]
    AllocationInsufficient { reducible: Amount },
    #[error("this party has no deposit with this ID")]
    DepositMissing,
    #[error("the deposit was claimed or cancelled")]
    DepositClosed,
    #[error("no confirming participant has this name")]
    UnknownConfirmer,
    #[error("the last confirming participant cannot be removed")]
    LastConfirmer,
    #[error("there are already {MAX_CONFIRMERS} confirming participants")]
    TooManyConfirmers,
    #[error("this token is in use, or was and has been rotated away; make a new one")]
    TokenInUse,
    #[error("this bank has as many open allocations and deposits as it may; close some first")]
    TooManyOpen,
    #[error("no builder of this name is barred")]
    NotBarred,
    #[error(
        "Harrowgate has been restored or recovered, and is closed until its operator has reviewed it"
    )]
    ClosedForReview,
    #[error(
        "this commandId states a time before the window for which results are kept; this copy \
         changed nothing, and the party's updates show whether an earlier one applied"
    )]
    CommandExpired,
    #[error("this needs a later protocol version; run `kestrel operator activate` first")]
    NotActivated,
    #[error("a restore or a forced recovery has undone this bank's admission")]
    UnknownBank,
    #[error(
        "a bank's name has 1 to {MAX_RECIPIENT_BYTES} printable ASCII characters, with no space at \
         either end"
    )]
    InvalidName,
    #[error("a party has this name already")]
    NameInUse,
    #[error("{MAX_BANKS} banks have been admitted already")]
    TooManyBanks,
    #[error("the bank has been retired")]
    BankRetired,
    #[error("the bank still has cash; end its allocations and deposits, and pay it out first")]
    BankHasCash,
    #[error("an open allocation or a waiting request still names the bank; end that first")]
    BankInUse,
    #[error("a bank cannot transfer cash to itself")]
    SameBank,
    #[error("the operator has frozen the recipient")]
    #[strum(serialize = "bank_frozen")]
    RecipientFrozen,
    #[error("all the cash on Harrowgate would be more than 2^126 base units")]
    TooMuchCash,
    #[error(
        "only the second officer can approve, with the token that `init` wrote to approver.token"
    )]
    #[strum(serialize = "forbidden")]
    NotApprover,
    #[error("this chain was made before release 0.4.0, and has no second officer to approve this")]
    NoApprover,
    #[error(
        "no request with this ID is waiting; the operator's updates show whether it was approved or cancelled"
    )]
    RequestMissing,
    #[error("{MAX_REQUESTS} requests are waiting already; approve or cancel some first")]
    TooManyRequests,
    #[error("a party can replace its own token {OWN_ROTATIONS_PER_DAY} times in a UTC day")]
    TooManyRotations,
    #[error("{last} has been closed, and days close in order")]
    DayClosed { last: Date },
    #[error("the latest day that can be closed now is {latest}; check the year and the month")]
    DayTooFarAhead { latest: Date },
    #[error("this party has no closed day with that date")]
    DayNotClosed,
    #[error("the chain's currency is {0}, and cannot change")]
    CurrencyFixed(Currency),
    #[error("an amount on this chain has at most {0} decimal places")]
    AmountTooPrecise(Decimals),
}

pub type Outcome = Result<Done, CommandError>;

impl Write {
    /// Whether its command ID has a result on record.
    pub fn is_repeat(&self, tables: &dyn ReadTables) -> bool {
        Key(Subject::Command, &self.key()).exists(tables)
    }

    /// The answer to this write, if it is a repeat. It never changes.
    pub fn first_outcome(&self, tables: &dyn ReadTables) -> Option<Outcome> {
        let record = Key(Subject::Command, &self.key()).read(tables)?;
        let (action, outcome): (Action, Outcome) = decode(&record);
        Some(if action == self.action { outcome } else { Err(CommandError::CommandIdReused) })
    }

    fn key(&self) -> Vec<u8> {
        self.party.key(self.command_id.as_bytes())
    }
}

impl Ledger {
    /// Why a write that is not a repeat would be refused without leaving a result.
    pub fn check_admission(&self, write: &Write) -> Result<(), CommandError> {
        if self.authenticate(write.token_hash) != Some(write.party) {
            return Err(CommandError::Unauthenticated);
        }
        if self.history.has_forgotten(&write.command_id) {
            return Err(CommandError::CommandExpired);
        }
        self.check_version(&write.action)?;
        if write.action.bank().is_some_and(|bank| !self.registry.has(bank)) {
            return Err(CommandError::UnknownBank);
        }
        Ok(())
    }

    pub fn check_version(&self, action: &Action) -> Result<(), CommandError> {
        let is_known = action.needs_version().is_none_or(|version| self.is_active(version));
        is_known.then_some(()).ok_or(CommandError::NotActivated)
    }

    pub(super) fn has_applied(
        &self,
        write: &Write,
        screened: Option<Position>,
        tables: &dyn ReadTables,
    ) -> bool {
        // Replicas differ in how many forgotten commands their indexes still have.
        !self.history.has_forgotten(&write.command_id)
            && self.history.has(Key(Subject::Command, &write.key()), screened, tables)
    }

    pub(super) fn write(
        &mut self,
        write: &Write,
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Written {
        if self.is_closed() && !write.party.is_officer() {
            return Written::Applied(Err(CommandError::ClosedForReview));
        }
        // Before the token, because a forwarded write may arrive twice with a rotation between.
        if self.has_applied(write, screened, tables) {
            return Written::Repeated;
        }
        if let Err(refusal) = self.check_admission(write) {
            return Written::Applied(Err(refusal));
        }
        let outcome = match write.party {
            Party::Bank(bank) => self.act_for_bank(bank, write, tables),
            Party::Operator => self.act_for_operator(write, tables),
            Party::Approver => self.act_for_approver(&write.action, tables),
            Party::Builder => Err(CommandError::Forbidden),
        };
        let record = encode(&(&write.action, &outcome));
        self.record_history(Key(Subject::Command, &write.key()), &record, tables);
        Written::Applied(outcome)
    }

    fn act_for_bank(&mut self, bank: BankId, write: &Write, tables: &mut dyn Tables) -> Outcome {
        match write.action {
            Action::SetFrozen(..)
            | Action::SetConfirmer(..)
            | Action::RotateToken(..)
            | Action::LiftBar(_)
            | Action::AddBank(_)
            | Action::RetireBank(_)
            | Action::PayIn(_)
            | Action::PayOut(_)
            | Action::Approve(_)
            | Action::CloseDay(_)
            | Action::SetCurrency(_)
            | Action::CancelRequest(_) => Err(CommandError::Forbidden),
            _ if self.is_retired(bank) => Err(CommandError::BankRetired),
            _ if self.account(bank).frozen => Err(CommandError::BankFrozen),
            Action::CreateAllocation { recipient, amount, drawer, expiry } => {
                self.check_member(recipient)?;
                let (payee, expires_at_ms) = (Payee::Bank(recipient), expiry.time_ms(self.now_ms));
                let allocation = Allocation::new(bank, payee, drawer, amount, expires_at_ms);
                self.create(allocation, write.token_hash, tables)
            }
            Action::CreateDeposit { wallet, amount } => {
                let deposit =
                    Allocation::new(bank, Payee::Backing, Some(wallet).into(), amount, None);
                self.create(deposit, write.token_hash, tables)
            }
            Action::Edit(id, edit) => self.edit(bank, id, edit, tables),
            Action::Transfer(ref terms) => {
                self.order(Route::Transfer { payer: bank }, terms, write.token_hash, tables)
            }
            Action::RotateOwnToken(ref new) => self.rotate_own_token(write.party, new.hash, tables),
        }
    }

    fn act_for_operator(&mut self, write: &Write, tables: &mut dyn Tables) -> Outcome {
        match &write.action {
            Action::SetFrozen(bank, frozen) => Ok(self.set_frozen(*bank, *frozen, tables)),
            Action::SetConfirmer(name, key) => self.set_confirmer(name, key.as_deref(), tables),
            // The operator could otherwise make itself the second officer.
            Action::RotateToken(Party::Approver, _) => Err(CommandError::Forbidden),
            Action::RotateToken(party, hash) => self.rotate_token(*party, *hash, tables),
            Action::LiftBar(builder) => self.lift_bar(builder, tables),
            Action::AddBank(new) => self.add_bank(new, tables),
            Action::RetireBank(terms) => self.retire_bank(terms.bank, tables),
            Action::PayIn(terms) => self.order(Route::PayIn, terms, write.token_hash, tables),
            Action::PayOut(terms) => self.order(Route::PayOut, terms, write.token_hash, tables),
            Action::CancelRequest(request) => self.cancel_request(request.id, write.party, tables),
            Action::CloseDay(day) => self.close_day(day.date, tables),
            Action::SetCurrency(new) => self.set_currency(new.currency, tables),
            Action::Approve(_) => Err(CommandError::NotApprover),
            Action::CreateAllocation { .. }
            | Action::CreateDeposit { .. }
            | Action::Edit(..)
            | Action::Transfer(_)
            | Action::RotateOwnToken(_) => Err(CommandError::Forbidden),
        }
    }

    fn act_for_approver(&mut self, action: &Action, tables: &mut dyn Tables) -> Outcome {
        match action {
            Action::Approve(request) => self.approve(request.id, tables),
            Action::CancelRequest(request) => {
                self.cancel_request(request.id, Party::Approver, tables)
            }
            Action::RotateOwnToken(new) => self.rotate_own_token(Party::Approver, new.hash, tables),
            _ => Err(CommandError::Forbidden),
        }
    }

    fn set_frozen(&mut self, bank: BankId, frozen: bool, tables: &mut dyn Tables) -> Done {
        if std::mem::replace(&mut self.account_mut(bank).frozen, frozen) != frozen {
            let kind = if frozen { Kind::Frozen } else { Kind::Unfrozen };
            self.tell_with_operator(Party::Bank(bank), kind, tables);
            self.book.changes.record(None);
            if frozen {
                self.break_holds_of(bank, tables);
            }
        }
        Done::Frozen(bank, frozen)
    }

    fn set_confirmer(
        &mut self,
        name: &str,
        key: Option<&PublicKey>,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let confirmers = &mut self.confirmers.keys;
        let old = match (key, confirmers.contains_key(name)) {
            (None, false) => return Err(CommandError::UnknownConfirmer),
            (None, true) if confirmers.len() == 1 => return Err(CommandError::LastConfirmer),
            (None, true) => confirmers.remove(name),
            (Some(_), false) if confirmers.len() >= MAX_CONFIRMERS => {
                return Err(CommandError::TooManyConfirmers);
            }
            (Some(key), _) => confirmers.insert(name.to_owned(), *key),
        };
        if old.as_ref() != key {
            self.on_confirmer_set(name, tables);
        }
        Ok(Done::Confirmers(self.confirmers.epoch))
    }

    pub(super) fn tell_with_operator(&mut self, party: Party, kind: Kind, tables: &mut dyn Tables) {
        self.tell(Party::Operator, kind, 0, About::Party(party), tables);
        if let Party::Bank(_) = party {
            self.tell(party, kind, 0, About::Party(party), tables);
        }
    }
}
