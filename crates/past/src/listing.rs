//! One page of a wallet's rows, and the cursor that names where it ends.

use std::{fmt, str::FromStr};

use alloy_primitives::{Address, B256, FixedBytes, hex, keccak256};
use kestrel_protocol::{BlockHash, TxHash};
use serde::de::DeserializeOwned;

use crate::{
    PastError, Result,
    tables::{Rows, decode, key},
};

/// Sorts after the rest of any key.
const END: &[u8] = &[u8::MAX; 24];
const CHECK_BYTES: usize = 8;
/// A page ends early once it has passed over this many rows that its query leaves out.
const HIDDEN_ROWS: usize = 16_384;

/// Names an entry, by the end of its key and the start of its transaction's hash, or else the end of
/// a block. It is the same at every node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(Vec<u8>, FixedBytes<CHECK_BYTES>);

impl Cursor {
    fn new(place: &[u8], hash: B256) -> Self {
        Self(place.to_vec(), FixedBytes::from_slice(&hash[..CHECK_BYTES]))
    }

    /// It needs no entry, so a wallet that has had none for long can go on from it.
    fn after_block(wallet: Address, (number, hash): (u64, BlockHash)) -> Self {
        Self::new(&number.to_be_bytes(), keccak256([&hash[..], &wallet[..]].concat()))
    }

    fn block(&self) -> Option<u64> {
        self.0[..].try_into().ok().map(u64::from_be_bytes)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}{:x}", hex::encode(&self.0), self.1)
    }
}

impl FromStr for Cursor {
    type Err = PastError;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = hex::decode(text).or(Err(PastError::Cursor))?;
        let parts = bytes.split_last_chunk().filter(|(place, _)| place.len() < END.len());
        parts.map(|(place, check)| Self(place.to_vec(), check.into())).ok_or(PastError::Cursor)
    }
}

/// Asks for one page.
#[derive(Clone, Debug)]
pub struct Listing {
    pub wallet: Address,
    pub cursor: Option<Cursor>,
    /// By default, the oldest that is kept.
    pub from_block: Option<u64>,
    /// At least 1.
    pub limit: usize,
    pub is_newest_first: bool,
}

pub struct Page<T> {
    pub entries: Vec<T>,
    /// `None` if no entry follows.
    pub cursor: Option<Cursor>,
    /// The same, but on the last page it is where later blocks' entries will follow.
    pub end_cursor: Option<Cursor>,
    pub oldest_block: u64,
    /// The last block that it takes into account. The caller must check that it is one of its own.
    pub last_block: (u64, BlockHash),
}

pub(crate) trait Entry: DeserializeOwned {
    /// Whether its key has the block's number right after the wallet.
    const IS_BY_BLOCK: bool;

    fn hash(&self) -> TxHash;
}

/// Every key ends with a block's number and an index.
pub(crate) fn block_in(key: &[u8]) -> Option<u64> {
    key.last_chunk::<12>()?.first_chunk().copied().map(u64::from_be_bytes)
}

/// One table, from its oldest block to its last.
pub(crate) struct Scan<'a> {
    pub rows: &'a Rows<'a>,
    pub table: usize,
    pub oldest_block: u64,
    pub last_block: (u64, BlockHash),
    pub hash_of: &'a dyn Fn(u64) -> Result<BlockHash>,
}

impl Scan<'_> {
    pub fn page<T: Entry>(&self, listing: &Listing, shows: impl Fn(&T) -> bool) -> Result<Page<T>> {
        let Listing { wallet, ref cursor, limit, is_newest_first, .. } = *listing;
        let blocks = self.first_block::<T>(listing)?..=self.last_block.0;
        let at = |place: &[u8]| key(&[&wallet[..], place]);
        let start = if T::IS_BY_BLOCK { *blocks.start() } else { 0 };
        let (mut first, mut last) = (at(&start.to_be_bytes()), at(END));
        let seen = cursor.as_ref().filter(|it| it.block().is_none()).map(|it| at(&it.0));
        match seen.clone() {
            Some(seen) if is_newest_first => last = seen,
            Some(seen) => first = first.max(seen),
            None => {}
        }
        let mut range = (first <= last).then(|| self.rows.range(self.table, &first, &last));
        let mut next = || {
            range.as_mut().and_then(|it| if is_newest_first { it.next_back() } else { it.next() })
        };
        let (mut entries, mut hidden, mut end, mut cursor) = (Vec::new(), 0, None, None);
        while let Some((key, row)) = next().transpose()? {
            let is_due = block_in(&key).is_some_and(|number| blocks.contains(&number));
            if !is_due || seen.as_ref() == Some(&key) {
                continue;
            }
            let entry: T = decode(&row)?;
            let is_shown = shows(&entry);
            if hidden == HIDDEN_ROWS || (is_shown && entries.len() == limit) {
                cursor = end;
                break;
            }
            hidden += usize::from(!is_shown);
            if is_shown || hidden == HIDDEN_ROWS {
                end = Some(Cursor::new(&key[wallet.len()..], entry.hash()));
            }
            entries.extend(is_shown.then_some(entry));
        }
        let Self { oldest_block, last_block, .. } = *self;
        let end_cursor = (T::IS_BY_BLOCK && !is_newest_first)
            .then(|| cursor.clone().unwrap_or_else(|| Cursor::after_block(wallet, last_block)));
        Ok(Page { entries, cursor, end_cursor, oldest_block, last_block })
    }

    /// Fails if the listing needs a block that is no longer kept, or its cursor is not of this chain.
    fn first_block<T: Entry>(&self, listing: &Listing) -> Result<u64> {
        let Listing { wallet, ref cursor, from_block, is_newest_first, .. } = *listing;
        let kept = |number: u64| match number.max(1) {
            number if number < self.oldest_block => Err(PastError::Expired(self.oldest_block)),
            number => Ok(number),
        };
        let Some(cursor) = cursor else { return kept(from_block.unwrap_or(self.oldest_block)) };
        let number = cursor.block().or(block_in(&cursor.0)).filter(|it| *it <= self.last_block.0);
        let number = number.ok_or(PastError::Cursor)?;
        let next = kept(number + u64::from(cursor.block().is_some()))?;
        let own = match cursor.block() {
            Some(_) if is_newest_first || !T::IS_BY_BLOCK => None,
            Some(_) => Some(Cursor::after_block(wallet, (number, (self.hash_of)(number)?))),
            None => {
                let entry = self.rows.get::<T>(self.table, &key(&[&wallet[..], &cursor.0]))?;
                entry.map(|it| Cursor::new(&cursor.0, it.hash()))
            }
        };
        match own.is_some_and(|it| it == *cursor) {
            false => Err(PastError::Cursor),
            true if is_newest_first => kept(from_block.unwrap_or(self.oldest_block)),
            true => Ok(from_block.unwrap_or(0).max(next)),
        }
    }
}
