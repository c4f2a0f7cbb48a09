//! Why a call failed, and how that looks on the wire.

use jsonrpsee::types::ErrorObjectOwned;
use kestrel_node::activation;
use serde_json::json;

use super::views::Quantity;
use crate::{
    calls::NoVerdict,
    rules::{CommandError, Undone},
    statement::Unwritable,
};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("{field}: {problem}")]
    InvalidParams { field: String, problem: String },
    #[error("{field}: no {what} is named {name:?}")]
    Unknown { field: &'static str, what: &'static str, name: String },
    #[error(transparent)]
    Refused(#[from] CommandError),
    /// A refusal that is on record under its command ID, so that no copy of the command can apply.
    #[error(transparent)]
    Recorded(CommandError),
    #[error(
        "{field}: Harrowgate has been restored or recovered, which undid that update. Discard \
         everything past number {0}, and resume with {field} = {0:#x}",
        undone.resume_after
    )]
    Undone { field: &'static str, undone: Undone },
    #[error(
        "cursor: Harrowgate has been restored or recovered, which undid the close of that day. \
         Discard its pages, and ask again without a cursor"
    )]
    CloseUndone { generation: u64 },
    #[error(transparent)]
    Unwritable(#[from] Unwritable),
    #[error("this replica has too much waiting; this attempt changed nothing, so try again")]
    Busy,
    #[error(
        "this bank's open allocations and deposits take as much of Harrowgate's memory as is left \
         for all other banks; this attempt changed nothing, so end some and send it again"
    )]
    OverShare,
    #[error("{0}; a write may or may not have applied, so send it again unchanged, to any replica")]
    Unavailable(kestrel_raft::Error),
    /// The cause names the operator's own storage, so only the replica's log has it.
    #[error("the answer is in Harrowgate's archive, which cannot be read now; ask again later")]
    Archive(#[from] kestrel_archive::Error),
    #[error(transparent)]
    Activation(#[from] activation::Error),
    #[error(
        "this needs protocol version 6, which cannot be activated until there are two officers, and they \
         have registered each participant's own key; `kestrel status` says what is left"
    )]
    AwaitsOwnKeys,
    #[error(
        "over half of the provers must be running to make their new key; send this again once they are"
    )]
    ProversMissing,
    #[error(
        "this change of a token or a key has applied, but the archive does not have it yet, so a restore could \
         undo it; send it again unchanged, with the new token if it replaced yours"
    )]
    NotArchived,
}

impl Error {
    /// The machine's refusal of a command.
    pub fn of_command(refusal: CommandError) -> Self {
        match refusal {
            CommandError::Unauthenticated
            | CommandError::CommandExpired
            | CommandError::NotActivated
            | CommandError::UnknownBank
            | CommandError::BankInReview
            | CommandError::TooManyHeldEdits
            | CommandError::ClosedForReview => Self::Refused(refusal),
            _ => Self::Recorded(refusal),
        }
    }

    pub fn invalid(field: impl Into<String>, problem: impl ToString) -> Self {
        Self::InvalidParams { field: field.into(), problem: problem.to_string() }
    }
}

impl From<kestrel_raft::Error> for Error {
    fn from(error: kestrel_raft::Error) -> Self {
        match error {
            kestrel_raft::Error::Busy => Self::Busy,
            kestrel_raft::Error::TooLarge { .. } => Self::invalid("params", error),
            _ => Self::Unavailable(error),
        }
    }
}

impl From<NoVerdict> for Error {
    fn from(failure: NoVerdict) -> Self {
        match failure {
            NoVerdict::Group(error) => error.into(),
            NoVerdict::Archive(error) => error.into(),
        }
    }
}

impl From<Error> for ErrorObjectOwned {
    fn from(error: Error) -> Self {
        let (code, reason, field) = match &error {
            Error::InvalidParams { field, .. } => (-32602, "invalid_params", Some(field.as_str())),
            Error::Unknown { field, .. } => (-32000, "unknown_bank", Some(*field)),
            Error::Undone { field, .. } => (-32000, "history_restored", Some(*field)),
            Error::CloseUndone { .. } => (-32000, "history_restored", Some("cursor")),
            Error::Unwritable(amount) => (-32000, amount.into(), Some("format")),
            Error::Refused(refusal) | Error::Recorded(refusal) => {
                let (code, field) = match refusal {
                    CommandError::Unauthenticated => (-32001, None),
                    CommandError::Forbidden
                    | CommandError::NotApprover
                    | CommandError::ReadOnly => (-32003, None),
                    CommandError::ClosedForReview
                    | CommandError::BankInReview
                    | CommandError::TooManyHeldEdits => (-32005, None),
                    CommandError::CommandIdReused | CommandError::CommandExpired => {
                        (-32000, Some("commandId"))
                    }
                    CommandError::ExpiryInPast => (-32000, Some("expiresAt")),
                    CommandError::InvalidName
                    | CommandError::NameInUse
                    | CommandError::BankHasCash
                    | CommandError::BankInUse => (-32000, Some("bank")),
                    CommandError::SameBank | CommandError::RecipientFrozen => {
                        (-32000, Some("recipient"))
                    }
                    CommandError::TooMuchCash | CommandError::AmountTooPrecise(_) => {
                        (-32000, Some("amount"))
                    }
                    CommandError::DayClosed { .. }
                    | CommandError::DayTooFarAhead { .. }
                    | CommandError::DayNotClosed => (-32000, Some("day")),
                    CommandError::CurrencyFixed(_) => (-32000, Some("currency")),
                    CommandError::RequestMissing
                    | CommandError::WithdrawalMissing
                    | CommandError::AlreadyReturned => (-32000, Some("id")),
                    CommandError::OutOfRange(value) => (-32000, Some(value.parameter.into())),
                    CommandError::WalletNotBlocked | CommandError::WalletNeeded => {
                        (-32000, Some("wallet"))
                    }
                    CommandError::UnworkableLimit(_) | CommandError::LimitIsChanging { .. } => {
                        (-32000, Some("settleWithinMs"))
                    }
                    CommandError::BadFeeAccount => (-32000, Some("address")),
                    CommandError::ReadTokenMissing => (-32000, Some("name")),
                    _ => (-32000, None),
                };
                (code, refusal.into(), field)
            }
            Error::Busy => (-32005, "busy", None),
            Error::OverShare => (-32005, "over_share", None),
            Error::AwaitsOwnKeys => (-32000, "not_activated", None),
            Error::Unavailable(_) | Error::ProversMissing => (-32010, "unavailable", None),
            Error::NotArchived => (-32010, "not_archived", None),
            Error::Archive(_) => (-32010, "archive_unavailable", None),
            Error::Activation(error) => match error {
                activation::Error::UnknownNode(_) => (-32602, "invalid_params", Some("gone")),
                activation::Error::Missing(_) => (-32000, "nodes_missing", None),
                activation::Error::Unfinished(..) => (-32010, "unavailable", None),
            },
        };
        let mut data = json!({ "reason": reason });
        if let Some(field) = field {
            data["field"] = field.into();
        }
        if let Error::Recorded(_) = error {
            data["recorded"] = true.into();
        }
        if let Error::Recorded(
            CommandError::InsufficientFunds { free: available }
            | CommandError::AllocationInsufficient { reducible: available },
        ) = error
        {
            data["available"] = json!(Quantity(available));
        }
        if let Error::Undone { undone, .. } = error {
            data["resumeAfter"] = json!(Quantity::from(undone.resume_after));
            data["generation"] = json!(Quantity::from(undone.generation));
        }
        if let Error::CloseUndone { generation } = error {
            data["generation"] = json!(Quantity::from(generation));
        }
        Self::owned(code, error.to_string(), Some(data))
    }
}
