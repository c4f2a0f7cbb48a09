//! Why admission does not accept a transaction, and what a node must know before it says so.

use kestrel_chain::{PriceFloor, ValidationError};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Rejection {
    pub reason: RejectionReason,
    /// Clients match on Ethereum's usual wording, so this starts with it where there is one.
    pub message: String,
}

/// It travels as its name, to clients and between nodes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(into = "&'static str", try_from = "String")]
#[strum(serialize_all = "snake_case")]
pub enum RejectionReason {
    Undecodable,
    Blob,
    UnknownType,
    Unprotected,
    WrongChain,
    TipAboveMaxFee,
    NoAuthorization,
    MaxNonce,
    BadSignature,
    BelowBaseFee,
    IntrinsicGas,
    InitcodeSize,
    AuthorizationParity,
    NonceTooLow,
    NoncePending,
    InsufficientFunds,
    SenderQuota,
    SenderBackoff,
    PriceFloor,
    Underpriced,
    GasCap,
    Oversized,
    WalletBlocked,
    Expired,
    NotAllowed,
    NotRegistered,
    WalletSuspended,
}

/// What a rejection rests on, which says how it could be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// No node can ever have accepted these bytes.
    Bytes,
    /// No later block can change it. But an earlier copy may have been accepted, here and below.
    Final,
    /// The sender's account and open transactions, which a block that this node lacks may have changed.
    Account,
    /// A rule that the operator may have lifted in such a block.
    Rule,
    /// The rights of a private chain, which are read only after a check of the head.
    Rights,
}

impl RejectionReason {
    pub fn basis(self) -> Basis {
        use RejectionReason::*;
        match self {
            Undecodable | Blob | UnknownType | Unprotected | WrongChain | TipAboveMaxFee
            | NoAuthorization | MaxNonce | BadSignature => Basis::Bytes,
            BelowBaseFee | IntrinsicGas | InitcodeSize | AuthorizationParity | NonceTooLow
            | Expired => Basis::Final,
            NoncePending | InsufficientFunds | SenderQuota | SenderBackoff | PriceFloor => {
                Basis::Account
            }
            Underpriced | GasCap | Oversized | WalletBlocked => Basis::Rule,
            NotAllowed | NotRegistered | WalletSuspended => Basis::Rights,
        }
    }

    pub fn because(self, message: impl Into<String>) -> Rejection {
        Rejection { reason: self, message: message.into() }
    }
}

impl TryFrom<String> for RejectionReason {
    type Error = strum::ParseError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl Rejection {
    /// For bytes whose accepted copy is past its deadline.
    pub fn past_deadline() -> Self {
        RejectionReason::Expired.because(
            "expired: this transaction was not final within the chain's time limit, and can never \
             run; once it has a receipt, sign a different one with the same nonce",
        )
    }

    /// For bytes of which the log has no copy, and which it can only take too late. The client packages
    /// tell it from [`Self::past_deadline`] by its first words.
    pub fn past_accept_before(before_ms: u64, log_ms: u64) -> Self {
        RejectionReason::Expired.because(format!(
            "expired: this transaction had to be accepted before {before_ms} ms, and the chain's \
             clock reads {log_ms} ms, so it can never run; check your clock, and sign it again"
        ))
    }

    pub fn under(floor: PriceFloor) -> Self {
        RejectionReason::PriceFloor.because(format!(
            "transaction underpriced: so many of this sender's transactions were refused that up \
             to nonce {} it must pay more than {}",
            floor.nonce, floor.price
        ))
    }
}

impl From<ValidationError> for Rejection {
    fn from(flaw: ValidationError) -> Self {
        use RejectionReason::*;
        let reason = match flaw {
            ValidationError::Oversized { .. } => Oversized,
            ValidationError::Undecodable(_) => Undecodable,
            ValidationError::Blob => Blob,
            ValidationError::UnknownType(_) => UnknownType,
            ValidationError::Unprotected { .. } => Unprotected,
            ValidationError::WrongChain { .. } => WrongChain,
            ValidationError::TipAboveMaxFee { .. } => TipAboveMaxFee,
            ValidationError::Underpriced { .. } => Underpriced,
            ValidationError::BelowBaseFee { .. } => BelowBaseFee,
            ValidationError::IntrinsicGas { .. } => IntrinsicGas,
            ValidationError::GasCap { .. } => GasCap,
            ValidationError::InitcodeSize { .. } => InitcodeSize,
            ValidationError::NoAuthorization => NoAuthorization,
            ValidationError::AuthorizationParity { .. } => AuthorizationParity,
            ValidationError::MaxNonce => MaxNonce,
            ValidationError::BadSignature => BadSignature,
        };
        reason.because(flaw.to_string())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::encoding::{decode, encode};
    use strum::VariantArray;

    use super::*;

    #[test]
    fn every_reason_travels_as_the_name_that_the_manual_gives_it() {
        let manual = include_str!("../../../docs/kestrel-api.md");
        for &reason in RejectionReason::VARIANTS {
            let name = <&str>::from(reason);
            assert!(manual.contains(&format!("`{name}`")), "{name}");
            assert_eq!(encode(&reason).unwrap(), encode(&name).unwrap());
            assert_eq!(decode::<RejectionReason>(&encode(&name).unwrap()).unwrap(), reason);
        }
    }
}
