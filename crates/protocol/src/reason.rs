//! Why a transaction was refused.

use serde::{Deserialize, Serialize};

/// Why an accepted transaction is in no block. Harrowgate gives the first group in its denials;
/// executing the log gives the rest.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Reason {
    AllocationMissing,
    AllocationRevoked,
    AllocationExpired,
    AllocationNotAccepted,
    AllocationInsufficient,
    WrongRecipient,
    WrongDrawer,
    BankFrozen,
    AlreadySettled,
    DepositMissing,
    DepositMismatch,
    LegBudget,

    EarlierTransactionRefused,
    NonceGap,
    NonceUsed,
    InsufficientFunds,
    TooManyLegs,
    /// Only blocks of protocol version 1 have this.
    DropBudgetSpent,
    InvalidTransaction,
    CashBurnt,
    /// Only blocks of protocol version 1 have this.
    GasBudgetSpent,
    PriceFloor,
    DeferredTooLong,

    /// Harrowgate gives this one too.
    AmountTooPrecise,

    WalletBlocked,
    /// These three are admission's rules, which an amendment can tighten after a send was accepted.
    Underpriced,
    Oversized,
    GasCap,

    TooHeavyToRebuild,
    RefusedBefore,
    PlaceLost,
    Expired,
}

impl Reason {
    /// The name that APIs use, such as `allocation_revoked`.
    pub fn code(self) -> &'static str {
        self.into()
    }

    /// One sentence for a person.
    pub fn message(self) -> &'static str {
        match self {
            Self::AllocationMissing => "Harrowgate has no allocation with this ID.",
            Self::AllocationRevoked => "The allocation's owner revoked it.",
            Self::AllocationExpired => "The allocation has expired.",
            Self::AllocationNotAccepted => "The recipient has not accepted the allocation.",
            Self::AllocationInsufficient => "The allocation has too little left to pay this.",
            Self::WrongRecipient => "The allocation pays a different recipient.",
            Self::WrongDrawer => "The allocation may be drawn only by a different address.",
            Self::BankFrozen => "Harrowgate's operator has frozen a bank that this leg needs.",
            Self::AlreadySettled => "A leg with this ID has already settled.",
            Self::DepositMissing => "Harrowgate has no open deposit with this ID.",
            Self::DepositMismatch => "The deposit is for a different wallet or amount.",
            Self::AmountTooPrecise => "The amount has more decimal places than Harrowgate takes.",
            Self::LegBudget => "Too many unprotected legs are in flight.",
            Self::EarlierTransactionRefused => {
                "An earlier transaction from this sender was refused; fill its nonce, and sign \
                 this one again with the same nonce as before."
            }
            Self::NonceGap => "An earlier nonce from this sender did not arrive in time.",
            Self::NonceUsed => "Another transaction from this sender took this nonce.",
            Self::InsufficientFunds => "The sender cannot pay the value and the gas.",
            Self::TooManyLegs => "The transaction makes more legs than one transaction may.",
            Self::DropBudgetSpent => {
                "Too many of this sender's legs were denied lately; wait, then sign again."
            }
            Self::InvalidTransaction => "The transaction breaks an Ethereum validity rule.",
            Self::GasBudgetSpent => {
                "This sender's large transactions used too much gas lately; wait, then sign again."
            }
            Self::PriceFloor => {
                "Too many of this sender's transactions were refused; sign again at a higher price."
            }
            Self::DeferredTooLong => {
                "This or an earlier transaction of its sender was deferred as heavy, and its turn did not come in time; sign again."
            }
            Self::TooHeavyToRebuild => {
                "Its block was lost, and the new one had no time left to run it in its place; sign again."
            }
            Self::PlaceLost => {
                "Its block was lost, and Harrowgate had no room to keep its place in the order; sign again."
            }
            Self::Expired => {
                "It could not be final within the chain's time limit, came after its own acceptBefore, or was cut off by a recovery; sign again."
            }
            Self::RefusedBefore => {
                "It was refused in a block that a restore or a recovery has undone, and so may not run."
            }
            Self::WalletBlocked => {
                "The operator has blocked a wallet that sends this, authorizes it, or would pay or be paid by it."
            }
            Self::Underpriced => "The minimum gas price has risen; sign again at today's price.",
            Self::Oversized => "The transaction has more bytes than the chain now allows.",
            Self::GasCap => "The transaction names more gas than the chain now allows.",
            Self::CashBurnt => "A SELFDESTRUCT would burn cash, or force it on the gateway.",
        }
    }
}
