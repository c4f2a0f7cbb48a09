//! What a builder is told, and what it asks of other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::jobs::{PostBlocks, Posted};
use kestrel_protocol::judge::{GetSettledIds, SettledIds};
use kestrel_protocol::ledger::{ConfirmersVersion, Verdict};
use kestrel_protocol::mandates::Covers;
use kestrel_protocol::notices::{ContinueHolds, Continued};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, PublicKey, Submission};

#[derive(Clone, Debug)]
pub struct Settings {
    pub name: String,
    /// How many provers work on one block while there are provers to spare.
    pub provers_per_block: usize,
}

/// The nodes that a builder works with, by name.
#[derive(Clone, Debug, Default)]
pub struct Peers {
    pub builders: Vec<String>,
    pub provers: Vec<String>,
    /// Each verifier's participant.
    pub verifiers: BTreeMap<String, String>,
}

/// Who must confirm a block, and who may stand in for them.
#[derive(Clone, Debug, Default)]
pub struct Confirmers {
    pub keys: BTreeMap<String, PublicKey>,
    pub covers: Covers,
}

#[derive(Clone, Debug)]
pub enum Request {
    /// These must leave in the order in which they are made.
    Continue(Arc<ContinueHolds>),
    /// Until Harrowgate has notices, only the inner call is sent. It gets the same reply.
    Extend(Arc<ContinueHolds>),
    SettledIds(GetSettledIds),
    Post(PostBlocks),
    /// Reads the confirming participants, as of this epoch or later.
    Confirmers {
        epoch: ConfirmersVersion,
        with_mandates: bool,
    },
    Confirm {
        verifier: String,
        sent_ms: u64,
        call: Confirm,
    },
    Submit(Box<Submission>),
    ProvingLate,
    Ping {
        builder: String,
    },
}

/// The reply to the [`Request`] in the same place. `None` means that no answer came; the
/// request may still have taken effect.
#[derive(Clone, Debug)]
pub enum Reply {
    Continued(Arc<ContinueHolds>, Option<Continued>),
    SettledIds(Option<SettledIds>),
    Posted {
        sent_ms: u64,
        answer: Option<Posted>,
    },
    Confirmers {
        epoch: ConfirmersVersion,
        confirmers: Option<Confirmers>,
    },
    Confirmed {
        verifier: String,
        sent_ms: u64,
        block: BlockHash,
        answer: Option<Result<Confirmation, Unconfirmed>>,
    },
    Submitted {
        block: BlockHash,
        verdict: Option<Verdict>,
    },
    /// If it was lost, that costs one proof at most.
    ProvingLate,
    Pinged {
        builder: String,
        is_answered: bool,
    },
    /// The answer to a ping from a builder that is about to exit.
    Draining {
        builder: String,
    },
}

impl Request {
    /// The reply to give when no answer came.
    pub fn unanswered(&self) -> Reply {
        match self {
            Self::Continue(call) | Self::Extend(call) => Reply::Continued(call.clone(), None),
            Self::SettledIds(_) => Reply::SettledIds(None),
            Self::Post(call) => Reply::Posted { sent_ms: call.sent_ms, answer: None },
            Self::ProvingLate => Reply::ProvingLate,
            Self::Ping { builder } => {
                Reply::Pinged { builder: builder.clone(), is_answered: false }
            }
            Self::Confirmers { epoch, .. } => Reply::Confirmers { epoch: *epoch, confirmers: None },
            Self::Confirm { verifier, sent_ms, call } => Reply::Confirmed {
                verifier: verifier.clone(),
                sent_ms: *sent_ms,
                block: call.block,
                answer: None,
            },
            Self::Submit(submission) => {
                Reply::Submitted { block: submission.header.hash(), verdict: None }
            }
        }
    }
}

/// What the oldest unfinished work waits for, as an operator is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WaitingFor {
    Transactions,
    Execution,
    Holds,
    /// The hold list has a false entry.
    Objection,
    LostOrder,
    /// The log's clock is so far ahead that Harrowgate allows no end for the next block.
    LedgerClock,
    FreeProver,
    Proof,
    Confirmations(Vec<String>),
    /// This participant has sealed another block, so its mandate does not cover this one.
    Dissenter(String),
    Commit,
    LiftedBar,
}

impl WaitingFor {
    pub fn dissenter(&self) -> Option<&str> {
        let Self::Dissenter(name) = self else { return None };
        Some(name)
    }
}

impl std::fmt::Display for WaitingFor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Transactions => f.write_str("transactions, or the next cut"),
            Self::Execution => f.write_str("a block to be executed"),
            Self::Holds => f.write_str("Harrowgate to extend the hold list"),
            Self::LostOrder => f.write_str("a verifier's report of the lost blocks' order"),
            Self::Objection => {
                f.write_str("a verifier to object to a false entry of the hold list")
            }
            Self::LedgerClock => f.write_str("Harrowgate's clock to catch up with the log's"),
            Self::FreeProver => f.write_str("a free prover"),
            Self::Proof => f.write_str("a proof"),
            Self::Confirmations(from) => write!(f, "confirmation by {}", from.join(", ")),
            Self::Dissenter(name) => {
                write!(f, "confirmation by {name}, which has derived another block")
            }
            Self::Commit => f.write_str("Harrowgate to commit"),
            Self::LiftedBar => f.write_str(
                "the operator to lift its bar, which it got for a false entry of the hold list",
            ),
        }
    }
}
