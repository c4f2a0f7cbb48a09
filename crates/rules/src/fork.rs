//! Every rule that a protocol version changed, by name.
//!
//! Old blocks must derive to their old hashes, so a rule never changes in place. Each change gets a
//! flag here, and the code asks [`BlockEnv::has`](crate::BlockEnv::has) for it and never compares
//! versions. Version 1 differs in so much that it has [an execution of its own](crate::v1), and
//! needs flags only for what it shares with today's code.

/// One change of the rules, which holds from some protocol version on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fork {
    /// The base fee is 7 wei, and a header's gas limit is twice `blockGas`. Before, they were 0 and
    /// `blockGas`.
    BaseFee,
    /// An authorization whose `yParity` is above 1 makes its transaction invalid.
    AuthorizationParity,
    /// A genesis with development wallets has the payout contract and the benchmark's contracts.
    DevApps,

    /// A second attempt that waits at a refused nonce ends its sender's block.
    WaitingRetryUnblocks,
    /// A transaction that times out with no nonce missing gets `deferred_too_long`, not `nonce_gap`.
    GapNeedsMissingNonce,
    /// A refused transaction's gas does not count towards `blockGas`.
    RefusedGasIsFree,
    /// The hash over a block's refusals says where each lies among the included transactions.
    RefusalPlaces,
    /// Deferred senders stand in four lines by their unpaid work. Before, they stood in one, and each
    /// transaction ran to its end at the first try.
    DeferredLines,
    /// When the room for tombstones is full, the sender that takes most of it loses one. Before,
    /// the sender that added one did.
    GreediestLosesTombstone,

    /// An outage of the log counts as one block interval of a queued transaction's wait. Before, all
    /// of it counted.
    OutagesAreExcused,
    /// A transaction that times out because the nonce that it lacks was refused gets
    /// `earlier_transaction_refused`, not `nonce_gap`.
    RefusalIsNoGap,
    /// The chain has the [standard contracts](crate::contracts::standard_contracts). Its first block
    /// with this fork installs them, before any transaction.
    StandardContracts,
    /// The gateway takes a payment's texts in UTF-8, and not only in ASCII. The first block with this
    /// fork replaces its code, before any transaction.
    TextsInUtf8,
    /// A transaction that is outside a limit which can be amended is refused by that limit's name, and
    /// at its sender's next nonce it takes the later ones with it. Before, it got `invalid_transaction`.
    LimitsHaveReasons,

    /// A block ends by putting its order on the hold list, and a rebuilt one keeps that. Before, it
    /// decided anew when each transaction ran.
    OrderIsKept,
    /// A transaction whose gap was filled in time waits as long as the one that filled it. Before, it
    /// timed out while that was deferred.
    FilledGapsWait,
}

impl Fork {
    pub const fn is_active_in(self, version: u32) -> bool {
        version >= self.first_version()
    }

    const fn first_version(self) -> u32 {
        match self {
            Self::BaseFee | Self::AuthorizationParity | Self::DevApps => 2,
            Self::WaitingRetryUnblocks
            | Self::GapNeedsMissingNonce
            | Self::RefusedGasIsFree
            | Self::RefusalPlaces
            | Self::DeferredLines
            | Self::GreediestLosesTombstone => 3,
            Self::OutagesAreExcused
            | Self::RefusalIsNoGap
            | Self::StandardContracts
            | Self::LimitsHaveReasons
            | Self::TextsInUtf8 => 4,
            Self::OrderIsKept | Self::FilledGapsWait => 5,
        }
    }
}
