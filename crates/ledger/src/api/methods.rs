//! Every method, and which parties may call it. What a bank may see is narrowed in `reads`.

use kestrel_admission::jsonrpc::SubscriptionNames;
use strum::{IntoStaticStr, VariantArray};

use crate::rules::Party;

#[derive(Clone, Copy, Debug, IntoStaticStr, VariantArray)]
#[strum(prefix = "harrowgate_", serialize_all = "camelCase")]
pub enum Read {
    GetHead,
    GetParty,
    GetConfirmers,
    GetCommit,
    GetBacking,
    GetAllocation,
    GetDeposit,
    GetWithdrawal,
    GetBalance,
    GetUpdates,
    ListAllocations,
    ListBanks,
    ListBars,
    ListRequests,
    GetStatement,
    ListDays,
    ListDeposits,
    ListReadTokens,
    ListActs,
    GetHoldTime,
    GetParams,
    ListBlockedWallets,
}

impl Read {
    pub fn allows(self, party: Party) -> bool {
        match self {
            Self::GetHead
            | Self::GetParty
            | Self::GetHoldTime
            | Self::GetParams
            | Self::ListBlockedWallets => true,
            Self::GetConfirmers | Self::GetCommit | Self::GetBacking => {
                matches!(party, Party::Operator | Party::Builder)
            }
            Self::GetAllocation
            | Self::GetDeposit
            | Self::GetWithdrawal
            | Self::GetBalance
            | Self::GetUpdates
            | Self::GetStatement
            | Self::ListDays
            | Self::ListDeposits
            | Self::ListReadTokens
            | Self::ListAllocations => matches!(party, Party::Operator | Party::Bank(_)),
            Self::ListBanks | Self::ListBars => party == Party::Operator,
            Self::ListRequests | Self::ListActs => party.is_officer(),
        }
    }
}

#[derive(Clone, Copy, Debug, IntoStaticStr, VariantArray)]
#[strum(prefix = "harrowgate_", serialize_all = "camelCase")]
pub enum Change {
    CreateAllocation,
    AcceptAllocation,
    WithdrawAcceptance,
    TopUpAllocation,
    ReduceAllocation,
    RevokeAllocation,
    CreateDeposit,
    CancelDeposit,
    FreezeBank,
    UnfreezeBank,
    SetConfirmer,
    RemoveConfirmer,
    RotateToken,
    LiftBar,
    AddBank,
    RetireBank,
    Transfer,
    PayIn,
    PayOut,
    Approve,
    CancelRequest,
    RotateOwnToken,
    CloseDay,
    SetHoldTime,
    SetCurrency,
    AppointOfficer,
    AddReadToken,
    RemoveReadToken,
    ReturnWithdrawal,
    Amend,
    BlockWallet,
    UnblockWallet,
    RotateKey,
    Rejoin,
}

impl Change {
    pub fn is_for_banks_in_review(self) -> bool {
        matches!(
            self,
            Self::WithdrawAcceptance
                | Self::ReduceAllocation
                | Self::RevokeAllocation
                | Self::CancelDeposit
                | Self::RemoveReadToken
                | Self::Rejoin
        )
    }

    pub fn allows(self, party: Party) -> bool {
        match self {
            Self::CreateAllocation
            | Self::AcceptAllocation
            | Self::WithdrawAcceptance
            | Self::TopUpAllocation
            | Self::ReduceAllocation
            | Self::RevokeAllocation
            | Self::CreateDeposit
            | Self::CancelDeposit
            | Self::ReturnWithdrawal
            | Self::Transfer => matches!(party, Party::Bank(_)),
            Self::RotateOwnToken => matches!(party, Party::Bank(_) | Party::Approver),
            Self::AddReadToken | Self::RemoveReadToken => {
                matches!(party, Party::Bank(_) | Party::Operator)
            }
            Self::Rejoin => party != Party::Builder,
            Self::AppointOfficer => party.is_officer(),
            // The machine tells the operator why it cannot approve.
            Self::Approve | Self::CancelRequest => party.is_officer(),
            Self::FreezeBank
            | Self::UnfreezeBank
            | Self::SetConfirmer
            | Self::RemoveConfirmer
            | Self::RotateToken
            | Self::LiftBar
            | Self::AddBank
            | Self::RetireBank
            | Self::CloseDay
            | Self::SetHoldTime
            | Self::Amend
            | Self::BlockWallet
            | Self::UnblockWallet
            | Self::RotateKey
            | Self::SetCurrency
            | Self::PayIn
            | Self::PayOut => party == Party::Operator,
        }
    }
}

pub const ACTIVATE: &str = "harrowgate_activate";
pub const COMMIT: &str = "harrowgate_commit";
pub const UPDATES: SubscriptionNames = SubscriptionNames {
    subscribe: "harrowgate_subscribeUpdates",
    notification: "harrowgate_updates",
    unsubscribe: "harrowgate_unsubscribeUpdates",
    can_notify_error: true,
};
