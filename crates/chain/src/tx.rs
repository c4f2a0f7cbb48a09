//! The log's records, as execution sees them.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope, transaction::SignerRecoverable};
use alloy_primitives::{Address, Bytes, U256, keccak256};
use kestrel_protocol::log::{Entry, Record, SignedTx};
use kestrel_protocol::{Position, TxHash, gateway, tx::decode};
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
}

impl Tx {
    /// Also says whether it calls the gateway, which only decoding shows.
    pub(crate) fn read(position: Position, timestamp_ms: u64, signed: SignedTx) -> (Self, bool) {
        let SignedTx { hash, sender, raw, .. } = signed;
        let (nonce, to) = decode(&raw).map_or((0, None), |tx| (tx.nonce(), tx.to()));
        (Self { hash, sender, nonce, position, timestamp_ms, raw }, to == Some(gateway::ADDRESS))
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

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Tx(Arc<Tx>),
    Cut {
        timestamp_ms: u64,
    },
    /// Takes up a position and does nothing.
    Control,
}

impl Step {
    /// Trusts the logged hash and sender; see [`Tx::is_authentic`].
    pub fn decode(position: Position, record: &Record) -> Self {
        Self::read(position, record).0
    }

    /// The same, and whether it calls the gateway.
    pub(crate) fn read(position: Position, record: &Record) -> (Self, bool) {
        match &record.entry {
            Entry::Transaction(signed) => {
                let (tx, calls_gateway) = Tx::read(position, record.timestamp_ms, signed.clone());
                (Self::Tx(Arc::new(tx)), calls_gateway)
            }
            Entry::Cut => (Self::Cut { timestamp_ms: record.timestamp_ms }, false),
            Entry::Control(_) => (Self::Control, false),
        }
    }
}
