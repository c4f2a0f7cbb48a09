//! What came of a party's command. History stores these, so a new variant goes last.

use alloy_primitives::B256;
use kestrel_protocol::{
    Amount,
    deadline::UnworkableLimit,
    gateway::MAX_RECIPIENT_BYTES,
    money::{Currency, Decimals},
    parameter::OutOfRange,
};
use serde::{Deserialize, Serialize};

use super::{
    Allocation, BankId, Date, HoldTime, Memo, Movement, Order, Party, ServiceKey, Stage, Takeover,
    WalletRow, blocked::MAX_BLOCKED, held_edits::MAX_HELD_EDITS, readers::MAX_READERS,
    registry::MAX_BANKS, requests::MAX_REQUESTS, schedule::MAX_WAITING,
    tokens::OWN_ROTATIONS_PER_DAY, writes::MAX_CONFIRMERS,
};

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
    Takeover(Takeover, Stage),
    /// The name of a read-only token that was added or removed.
    Reader(String),
    Deposit(B256, Allocation, Box<Memo>),
    HoldTime(HoldTime),
    Amended {
        first_block: u64,
    },
    Wallet(WalletRow),
    KeyRotated {
        key: ServiceKey,
        first_block: u64,
    },
    /// Once it has been approved, it has the result of its act.
    Order(Order, Stage, Option<Box<Done>>),
    Rejoined(Party),
    /// An edit that [waits for the approver](super::held_edits), with what it is about as that is now.
    /// It is never stored.
    Held(Box<Done>),
    /// A held reduction, of which this much had been carried over, and so was not taken again.
    Redone(Amount, Box<Done>),
}

impl Done {
    /// The party to which it gave a token.
    pub(super) fn new_token_for(&self) -> Option<Party> {
        match self {
            Self::TokenRotated(party) => Some(*party),
            Self::Takeover(Takeover { bank, .. }, Stage::Settled) | Self::BankAdded(bank) => {
                Some(Party::Bank(*bank))
            }
            Self::Order(_, _, done) => done.as_ref()?.new_token_for(),
            _ => None,
        }
    }

    /// The last to be admitted of the banks that it names.
    pub fn newest_bank(&self) -> Option<BankId> {
        match self {
            Self::Allocation(_, allocation) | Self::Deposit(_, allocation, _) => {
                allocation.recipient().max(Some(allocation.owner))
            }
            Self::Frozen(bank, _)
            | Self::Takeover(Takeover { bank, .. }, _)
            | Self::TokenRotated(Party::Bank(bank))
            | Self::Rejoined(Party::Bank(bank))
            | Self::BankAdded(bank)
            | Self::BankRetired(bank) => Some(*bank),
            Self::Movement(movement, _) => movement.payer().max(movement.recipient()),
            Self::Order(_, _, done) => done.as_ref()?.newest_bank(),
            Self::Held(done) | Self::Redone(_, done) => done.newest_bank(),
            Self::TokenRotated(_)
            | Self::Rejoined(_)
            | Self::DayClosed { .. }
            | Self::Currency(_)
            | Self::HoldTime(_)
            | Self::Amended { .. }
            | Self::Wallet(_)
            | Self::KeyRotated { .. }
            | Self::Reader(_)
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
    #[error("only the second officer can approve, with its own token")]
    #[strum(serialize = "forbidden")]
    NotApprover,
    #[error(
        "this chain has no second officer to approve this; run `kestrel operator appoint approver`"
    )]
    NoApprover,
    #[error(
        "no request with this ID is waiting; `kestrel operator acts` shows whether it was approved or cancelled"
    )]
    RequestMissing,
    #[error("{MAX_REQUESTS} requests are waiting already; approve or cancel some first")]
    TooManyRequests,
    #[error("a party can make {OWN_ROTATIONS_PER_DAY} tokens of its own in a UTC day")]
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
    #[error("this token can only read")]
    #[strum(serialize = "forbidden")]
    ReadOnly,
    #[error("a party can have {MAX_READERS} read-only tokens; remove one first")]
    TooManyReadTokens,
    #[error("this party has no read-only token of that name")]
    ReadTokenMissing,
    #[error("no withdrawal with this ID has settled for this bank")]
    WithdrawalMissing,
    #[error("the withdrawal has been returned already")]
    AlreadyReturned,
    #[error("the usual hold time must be at least two finality times, which is {least_ms} ms")]
    HoldTimeTooShort { least_ms: u64 },
    #[error("the usual hold time must be at most the cap, and neither can be over a day")]
    HoldTimeOverCap,
    #[error("{parameter}: {0}", parameter = .0.parameter)]
    OutOfRange(OutOfRange),
    #[error("amendments of {MAX_WAITING} blocks are waiting; try again once one has committed")]
    TooManyAmendments,
    #[error("this wallet has never been blocked")]
    WalletNotBlocked,
    #[error("{MAX_BLOCKED} different wallets have been blocked already")]
    TooManyBlocked,
    #[error(
        "every withdrawal pays the gateway, and every transaction the account for fees, so neither can be blocked"
    )]
    WalletNeeded,
    #[error("fees cannot go to the gateway, the zero address or a blocked wallet")]
    BadFeeAccount,
    #[error(
        "the operator's files have this first token, so it only reads; make a token, and ask both \
         officers to install its hash with `kestrel operator rotate-token`"
    )]
    FirstToken,
    #[error(
        "Harrowgate has been restored or recovered, and this bank is frozen until it has rejoined; \
         redo your revocations and reductions, and run `kestrel bank rejoin`"
    )]
    BankInReview,
    #[error("the time limit does not suit the proofs: {0}")]
    UnworkableLimit(UnworkableLimit),
    #[error("the time limit was lengthened lately, and can be again in {wait_ms} ms")]
    LimitIsChanging { wait_ms: u64 },
    #[error(
        "{MAX_HELD_EDITS} of this bank's edits are waiting for the approver already; do not rejoin yet, \
         but ask both officers to vouch for your token with `kestrel operator rotate-token`"
    )]
    #[strum(serialize = "bank_in_review")]
    TooManyHeldEdits,
}

pub type Outcome = Result<Done, CommandError>;
