//! What the history keeps of a block besides its outcomes. It goes to disk through postcard, so
//! changing it means a new format version.

use alloy_eips::eip4895::Withdrawal;
use alloy_rlp::Encodable;
use kestrel_protocol::{BlockHeader, Position, result::Payout};
use serde::{Deserialize, Serialize};

/// A block's result without its outcomes. Its included transactions have the indices
/// `0..included`, and its refusals follow them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub header: BlockHeader,
    /// The first log position that the block does not cover.
    pub end: Position,
    pub included: u32,
    pub refused: u32,
    /// The length of the block's RLP.
    pub size_bytes: u64,
    pub times: Times,
    pub payout: Option<Payout>,
    /// Whether its manifest has a [digest](kestrel_protocol::hashes) of its hashes. That is stored only
    /// as marks in the index, so it is false in a summary that has been read back.
    #[serde(skip)]
    pub is_digested: bool,
    /// Whether its version lets a chunk end early. It too is false in a summary that has been read back.
    #[serde(skip)]
    pub has_short_chunks: bool,
}

impl Summary {
    pub fn outcomes(&self) -> u32 {
        self.included + self.refused
    }
}

/// When a block reached each stage, in Unix milliseconds. `cut_ms` is the log's timestamp; the rest
/// are this node's clock, and are missing if it was not following at the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub cut_ms: Option<u64>,
    pub proposed_ms: Option<u64>,
    pub proved_ms: Option<u64>,
    pub finalized_ms: Option<u64>,
}

/// The length of `[header, transactions, ommers, withdrawals]`.
pub fn rlp_length<'a>(
    header: &BlockHeader,
    raws: impl Iterator<Item = &'a [u8]>,
    payout: Option<Payout>,
) -> u64 {
    let list =
        |payload_length| alloy_rlp::Header { list: true, payload_length }.length_with_payload();
    // In a block, a typed transaction is wrapped in a string; a legacy one is already a list.
    let wrapped = |raw: &[u8]| if raw[0] < 0x80 { raw.length() } else { raw.len() };
    let withdrawals = payout.map_or(0, |payout| Withdrawal::from(payout).length());
    list(header.length() + list(raws.map(wrapped).sum()) + list(0) + list(withdrawals)) as u64
}
