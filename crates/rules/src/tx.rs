//! The log's records, as execution sees them.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope, transaction::SignerRecoverable};
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use kestrel_protocol::log::{Entry, Record, SignedTx};
use kestrel_protocol::{Position, TxHash, deadline::accept_before, tx::decode};
use serde::{Deserialize, Serialize};

/// An accepted transaction. Millions are in flight, so it keeps its bytes and is decoded on demand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tx {
    pub hash: TxHash,
    pub sender: Address,
    /// Zero if `raw` does not decode.
    pub nonce: u64,
    /// Where the log accepted it.
    pub position: Position,
    pub timestamp_ms: u64,
    /// The EIP-2718 encoding.
    pub raw: Bytes,
    /// Whether the log accepted it at or after its own `acceptBefore`. Only its arrival asks, so
    /// a checkpoint's queue need not keep this.
    #[serde(skip)]
    pub is_too_late: bool,
}

impl Tx {
    pub fn new(position: Position, timestamp_ms: u64, signed: SignedTx) -> Self {
        let SignedTx { hash, sender, raw, .. } = signed;
        let (nonce, before_ms) =
            decode(&raw).map_or((0, None), |tx| (tx.nonce(), accept_before(&tx)));
        let is_too_late = before_ms.is_some_and(|before_ms| timestamp_ms >= before_ms);
        Self { hash, sender, nonce, position, timestamp_ms, raw, is_too_late }
    }

    /// The decoded transaction. Every included transaction has one.
    pub fn envelope(&self) -> Option<TxEnvelope> {
        decode(&self.raw).ok()
    }

    /// The most that it can take from its sender: the value, and all the gas at the highest price.
    pub fn max_cost(&self) -> U256 {
        self.envelope().map_or(U256::ZERO, |envelope| crate::validate::max_cost(&envelope))
    }

    /// Whether the hash and the sender that the log carries are those of the bytes.
    /// Bytes that do not decode are refused whoever sent them, so only their hash counts.
    pub fn is_authentic(&self) -> bool {
        let signed = |tx: TxEnvelope| tx.recover_signer().is_ok_and(|found| found == self.sender);
        keccak256(&self.raw) == self.hash && self.envelope().is_none_or(signed)
    }
}

/// One record of the log. Every kind moves execution's clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Tx(Arc<Tx>),
    /// A transaction whose logged hash or sender is false. It has no outcome.
    Void {
        timestamp_ms: u64,
    },
    Cut {
        timestamp_ms: u64,
    },
    Control {
        timestamp_ms: u64,
    },
}

/// A step's timestamp, kind, hash and sender.
pub(crate) type Summary = [u8; 8 + 1 + 32 + 20];

pub(crate) fn hash_summaries(parent_log: B256, parts: impl Iterator<Item: AsRef<[u8]>>) -> B256 {
    let mut hasher = blake3::Hasher::new_keyed(&parent_log.0);
    parts.for_each(|part| _ = hasher.update(part.as_ref()));
    hasher.finalize().as_bytes().into()
}

impl Step {
    /// Trusts the logged hash and sender; see [`Tx::is_authentic`].
    pub fn decode(position: Position, record: &Record) -> Self {
        let timestamp_ms = record.timestamp_ms;
        match &record.entry {
            Entry::Transaction(signed) => {
                Self::Tx(Arc::new(Tx::new(position, timestamp_ms, signed.clone())))
            }
            Entry::Cut => Self::Cut { timestamp_ms },
            Entry::Control(_) => Self::Control { timestamp_ms },
        }
    }

    #[inline]
    pub fn timestamp_ms(&self) -> u64 {
        match self {
            Self::Tx(tx) => tx.timestamp_ms,
            Self::Void { timestamp_ms }
            | Self::Cut { timestamp_ms }
            | Self::Control { timestamp_ms } => *timestamp_ms,
        }
    }

    #[inline]
    pub fn tx(&self) -> Option<&Arc<Tx>> {
        if let Self::Tx(tx) = self { Some(tx) } else { None }
    }

    /// A manifest's `log`, for a block of these steps whose parent's is `parent_log`.
    pub fn log_hash(parent_log: B256, steps: impl Iterator<Item = Self>) -> B256 {
        hash_summaries(parent_log, steps.map(|step| step.summary()))
    }

    /// What the manifest's hash of the log covers. Only a transaction has a hash and a sender.
    #[inline]
    pub(crate) fn summary(&self) -> Summary {
        let mut summary = [0; size_of::<Summary>()];
        summary[..8].copy_from_slice(&self.timestamp_ms().to_be_bytes());
        summary[8] = match self {
            Self::Tx(_) => 0,
            Self::Void { .. } => 1,
            Self::Cut { .. } => 2,
            Self::Control { .. } => 3,
        };
        if let Self::Tx(tx) = self {
            summary[9..41].copy_from_slice(tx.hash.as_slice());
            summary[41..].copy_from_slice(tx.sender.as_slice());
        }
        summary
    }
}
