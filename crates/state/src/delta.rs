//! Streams the difference between two states. A whole state is its difference from the empty one.
//!
//! The format is `KSTD`, a version (4 bytes, little-endian), then frames, each a length (4 bytes,
//! little-endian) and a postcard [`Frame`]. Code comes first, then accounts in key order, then
//! the root. Neither side holds more than a bounded number of frames in memory.

mod read;
mod write;

use alloy_primitives::{B256, Bytes, U256};
pub use kestrel_reference_state::ReadError;
use serde::{Deserialize, Serialize};

const MAGIC: [u8; 4] = *b"KSTD";
const VERSION: u32 = 1;

/// A longer frame is refused unread. Earlier releases wrote 65,536 leaves, of up to 128 bytes.
const MAX_FRAME_BYTES: usize = 16 << 20;
/// The first byte of a [`Frame::Accounts`].
const ACCOUNTS_TAG: u8 = 1;

#[derive(Serialize, Deserialize)]
enum Frame {
    Code(Vec<Bytes>),
    /// An account with many changed slots ends one frame and starts the next.
    Accounts(Vec<Entry>),
    Root(B256),
}

type Key = B256;
/// `None` deletes the account.
type Entry = (Key, Option<AccountDelta>);

#[derive(Serialize, Deserialize)]
struct AccountDelta {
    nonce: u64,
    balance: Word,
    code_hash: Option<B256>,
    slots: Vec<(Key, Word)>,
}

/// A number as its low and high halves, which postcard shortens.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Word(u128, u128);

impl From<U256> for Word {
    fn from(value: U256) -> Self {
        Self(value.wrapping_to(), (value >> 128usize).wrapping_to())
    }
}

impl From<Word> for U256 {
    fn from(Word(low, high): Word) -> Self {
        Self::from(high) << 128 | Self::from(low)
    }
}
