//! Every rule that a protocol version changed, by name.
//!
//! Old blocks must derive to their old hashes, and old Raft entries must give their old tables, so a
//! rule never changes in place. Each change gets a fork here. Code asks whether a block, the ledger or
//! the log `has` it, and never compares versions. Version 1 differs in so much that it has an
//! execution of its own, and needs forks only for what it shares with today's code.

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
    /// Harrowgate answers through the [hold list](crate::holds). All that comes before is [`v1`](crate::v1).
    HoldList,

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
    /// Harrowgate hears of each recovery of the log, and waits for its report after one of its own.
    LogRecoveries,
    /// Harrowgate records when a review began.
    ReviewIsDated,
    /// A block may not [end](crate::holds::timely_end_ms) past the next cut.
    TimelyEnds,
    /// A builder's word empties the hold list only once between commits.
    OneEarlyLapse,
    /// Holds lapse a little before an edit's deadline, so that it is met though time moves in steps.
    LapseAhead,
    /// The index of settled legs names each one's banks.
    SettlementParties,
    /// A token that has been replaced can never be installed again.
    TokensRetire,

    /// An outage of the log counts as one block interval of a queued transaction's wait. Before, all
    /// of it counted.
    OutagesAreExcused,
    /// A transaction that times out because the nonce that it lacks was refused gets
    /// `earlier_transaction_refused`, not `nonce_gap`.
    RefusalIsNoGap,
    /// The chain has the standard contracts. Its first block
    /// with this fork installs them, before any transaction.
    StandardContracts,
    /// The gateway takes a payment's texts in UTF-8, and not only in ASCII. The first block with this
    /// fork replaces its code, before any transaction.
    TextsInUtf8,
    /// A transaction that is outside a limit which can be amended is refused by that limit's name, and
    /// at its sender's next nonce it takes the later ones with it. Before, it got `invalid_transaction`.
    LimitsHaveReasons,
    /// The operator activates versions, and Harrowgate stores the active one and a schedule of amendments.
    Activation,
    /// An amendment names the last [recoveries](crate::Recoveries) and the wallets to block. Before, a later end
    /// set new blocks apart from abandoned ones.
    AmendmentsNameRecoveries,
    /// A manifest has a [digest](crate::hashes) of the hashes of its block's transactions.
    HashesAreDigested,
    /// Officers change members, keys, parameters and business days, and banks pay each other.
    Administration,
    /// Harrowgate keeps a record of privileged acts.
    ActsAreRecorded,
    /// Banks hear of denied draws on their allocations, and of each settled leg's transaction.
    DenialsAreTold,
    /// The hold time doubles at each lapse.
    HoldTimeDoubles,
    /// Participants can give [mandates](crate::mandates) to deputies.
    Mandates,
    /// If there is an approver, it must agree before the operator replaces a bank's token.
    Takeovers,

    /// A block ends by putting its order on the hold list, and a rebuilt one keeps that. Before, it
    /// decided anew when each transaction ran.
    OrderIsKept,
    /// A transaction whose gap was filled in time waits as long as the one that filled it. Before, it
    /// timed out while that was deferred.
    FilledGapsWait,
    /// A deployment needs both officers for any act that could take a bank's money, and the secrets of
    /// genesis lose their rights once it has two.
    TwoOfficers,
    /// A review carries over the restrictions of the lost history, and banks can restrict during it.
    CarryOver,
    /// An amendment lists the transactions that undone blocks had refused, which stay refused.
    RefusalsAreKept,
    /// All that a review decides holds from the first new block.
    ReviewHoldsAtOnce,
    /// The record of a restore has its own time, and not its backup's.
    RestoreIsDated,
    /// A bank hears of every denial of a wallet that may draw, however many strangers' there are.
    DrawersDenials,
    /// The hold time stays long enough for the blocks before an amendment that shortens proofs.
    HoldTimeCoversProofs,
    /// Holds lapse at an edit's deadline even if that falls in an election or an outage.
    TimeStopsAtDeadlines,
    /// A new bank's name must differ from the others' in more than its spelling.
    DistinctSpellings,
    /// Large transactions get at most half of the log's backlog.
    LargeTxsGetHalf,
    /// A new certificate authority gives the ledger's replicas a new secret.
    LedgerSecretRotates,

    /// A transaction whose place in a lost block Harrowgate has no room to keep is refused. Before, it
    /// could run in another order.
    UnkeptPlacesAreForfeit,
    /// The operator's updates have each loss of blocks in flight.
    LossesAreTold,
    /// Harrowgate's rules open no block during a review. Before, the replica that took the call saw to that.
    ReviewOpensNoBlock,
    /// A devnet that chose another [`LegPolicy`](crate::LegPolicy) holds its legs like any other chain.
    EveryChainHolds,
    /// No leader of the log appends a batch without checking its signatures, and rpc nodes rely on that.
    LogChecksSignatures,
    /// After a restore, each bank is frozen until it has rejoined, and an officer's token is in doubt
    /// until it has. A review also carries over banks' edits, removals of confirmers, changes of keys and
    /// builders' bars.
    Rejoining,
    /// On a chain that began before this, a participant's first key confirms nothing.
    OwnKeys,
    /// Edits and expiries wait until a builder has [named](crate::notices) their place in the hold list.
    /// Before, they applied at once, and paused after a few wrong predictions.
    Notices,
    /// Harrowgate lists runs: files in the archive that hold the old rows of the tables which only grow.
    ColdTables,
    /// A chain can have [deadlines](crate::deadline), and a transaction can sign a time by which the
    /// log must accept it.
    Deadlines,
    /// A manifest has a digest of when the log accepted each transaction that the block ends, so that
    /// an rpc node's history can keep those times.
    AcceptanceIsKept,

    /// A transaction that had [reverted](crate::undone::as_reverted) in an undone block fails again, and so
    /// does a call whose [effects](crate::undone::with_effects) would differ.
    RevertsAreKept,
    /// After a recovery of the log, Harrowgate lists what had expired, with no review.
    ExpiriesAreListed,
    /// The blocks that one stall makes late count as one miss towards a longer grace. Before, those
    /// that had ended each counted if the builders were away.
    OneMissPerStall,
    /// A retired bank can rejoin to read its books, and does not count as frozen until then.
    RetiredBanksRejoin,
    /// On a chain with deadlines, a transaction falls with the refused one before it, wherever that was
    /// queued. Before, it could wait for a gap, or come after the next cut, and run later.
    RefusedNonceBlocks,
    /// The end of a review expires all that came before it, but for the blocks
    /// that it proves to have been final. Before, each search could only add to what was spared, and
    /// a spared transaction expired if it was still waiting where the spared records ended.
    Grants,
    /// The update for a loss that starts at a kept order names the block which has that order. Before, it
    /// named the block before that too.
    LossSparesClosedBlocks,
    /// After a recovery, a bank's edits apply only once the approver has vouched for the token that made them.
    EditsAwaitTheApprover,
    /// An rpc node's history ends a chunk of outcomes at about 1 MiB. Before, each had 128 of any size.
    ShortChunks,
    /// In each line for heavy work, senders that have never paid alternate with those that have. Before,
    /// all stood in the order of their arrival.
    NewSendersAlternate,
    /// A block that opens late gives up most of its grace if it then refuses none of its own transactions. Before, a
    /// stall of the builders or a freeze expired payments that had time.
    LateBlocksKeepTheirStart,
    /// Proofs that need a longer limit start once that holds. Before, they started at once.
    ProofsAwaitTheirLimit,
}

impl Fork {
    pub const fn is_active_in(self, version: u32) -> bool {
        version >= self.first_version()
    }

    pub const fn first_version(self) -> u32 {
        match self {
            Self::BaseFee | Self::AuthorizationParity | Self::DevApps | Self::HoldList => 2,
            Self::WaitingRetryUnblocks
            | Self::GapNeedsMissingNonce
            | Self::RefusedGasIsFree
            | Self::RefusalPlaces
            | Self::DeferredLines
            | Self::GreediestLosesTombstone
            | Self::LogRecoveries
            | Self::ReviewIsDated
            | Self::TimelyEnds
            | Self::OneEarlyLapse
            | Self::LapseAhead
            | Self::SettlementParties
            | Self::TokensRetire => 3,
            Self::OutagesAreExcused
            | Self::RefusalIsNoGap
            | Self::StandardContracts
            | Self::LimitsHaveReasons
            | Self::TextsInUtf8
            | Self::Activation
            | Self::AmendmentsNameRecoveries
            | Self::HashesAreDigested
            | Self::Administration
            | Self::ActsAreRecorded
            | Self::DenialsAreTold
            | Self::HoldTimeDoubles
            | Self::Mandates
            | Self::Takeovers => 4,
            Self::OrderIsKept
            | Self::FilledGapsWait
            | Self::TwoOfficers
            | Self::CarryOver
            | Self::RefusalsAreKept
            | Self::ReviewHoldsAtOnce
            | Self::RestoreIsDated
            | Self::DrawersDenials
            | Self::HoldTimeCoversProofs
            | Self::TimeStopsAtDeadlines
            | Self::DistinctSpellings
            | Self::LargeTxsGetHalf
            | Self::LedgerSecretRotates => 5,
            Self::UnkeptPlacesAreForfeit => 6,
            Self::LossesAreTold => 6,
            Self::Notices => 6,
            Self::ReviewOpensNoBlock => 6,
            Self::EveryChainHolds | Self::LogChecksSignatures => 6,
            Self::Rejoining | Self::OwnKeys => 6,
            Self::Deadlines | Self::AcceptanceIsKept => 6,
            Self::ColdTables => 6,
            Self::ShortChunks | Self::NewSendersAlternate => 7,
            Self::RevertsAreKept => 7,
            Self::ExpiriesAreListed => 7,
            Self::OneMissPerStall => 7,
            Self::RetiredBanksRejoin => 7,
            Self::RefusedNonceBlocks => 7,
            Self::Grants => 7,
            Self::LossSparesClosedBlocks => 7,
            Self::EditsAwaitTheApprover => 7,
            Self::LateBlocksKeepTheirStart | Self::ProofsAwaitTheirLimit => 7,
        }
    }
}
