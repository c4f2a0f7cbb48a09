//! Each wallet's transactions and transfers, from the first block on.
//!
//! A row holds all that a listing shows, so a page is one scan, and needs no block and no archive.
//! Blocks are added in order, since a listing that lacked one would be wrong.
//!
//! | Table | Key | Value |
//! | --- | --- | --- |
//! | `sent` | The sender, its next nonce at the time, the block's number and a refusal's index | [`Sent`] |
//! | `transfers` | Either party, the block's number and an index | [`Paid`] |
//! | `marks` | A refused transaction's hash | Nothing |
//! | | `last` | The number and the hash of the last block |

use std::{fmt, path::Path, str::FromStr};

use alloy_primitives::{Address, FixedBytes, U256, hex, map::B256Set};
use kestrel_chain::{Block, Transfer, Tx};
use kestrel_disk::{Batch, Slice, Table};
use kestrel_protocol::{BlockHash, Reason, TxHash};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    PastError, Recording, Result,
    state::Word,
    tables::{Rows, Tables, decode, encode, key},
};

const TABLES: [Table; 3] = [Table::plain("sent"), Table::plain("transfers"), Table::plain("marks")];
const SENT: usize = 0;
const TRANSFERS: usize = 1;
const MARKS: usize = 2;
const LAST: &[u8] = b"last";
/// Stands for a refusal's index. The transaction that spends a nonce follows all refusals at it.
const INCLUDED: u32 = u32::MAX;
/// Sorts after the rest of any key.
const END: &[u8] = &[u8::MAX; 24];
/// A cursor has this much of its entry's transaction's hash.
const CHECK_BYTES: usize = 8;

/// A transaction, as its sender's listing has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub hash: TxHash,
    pub number: u64,
    pub nonce: u64,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Included {
        success: bool,
        #[serde(with = "short")]
        fee: U256,
    },
    Refused(Reason),
}

/// A transfer, as the listing of either party has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    pub hash: TxHash,
    pub number: u64,
    pub from: Address,
    pub to: Address,
    #[serde(with = "short")]
    pub amount: U256,
    pub token: Option<Address>,
}

mod short {
    use serde::{Deserializer, Serializer};

    use super::{Deserialize, Serialize, U256, Word};

    pub fn serialize<S: Serializer>(value: &U256, to: S) -> Result<S::Ok, S::Error> {
        Word::from(*value).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<U256, D::Error> {
        Word::deserialize(from).map(Word::into)
    }
}

/// Names the last entry of a page: the end of its key, and the start of its transaction's hash. It is
/// the same at every node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(Vec<u8>, FixedBytes<CHECK_BYTES>);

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
    /// At least 1.
    pub limit: usize,
    pub is_newest_first: bool,
}

pub struct Page<T> {
    pub entries: Vec<T>,
    /// `None` if no entry follows.
    pub cursor: Option<Cursor>,
    /// The last block that the index had. The caller must check that it is one of its own.
    pub last_block: Option<(u64, BlockHash)>,
}

/// Any thread may read it. Only one at a time may change it.
pub struct WalletIndex(Tables);

impl WalletIndex {
    pub fn open(folder: &Path) -> Result<Self> {
        Tables::open(folder, &TABLES).map(Self)
    }

    /// False once it has been found wrong. It must then be opened again.
    pub fn is_sound(&self) -> bool {
        self.0.is_sound()
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.size_bytes()
    }

    /// The only block that it can take next.
    pub fn first_lacking(&self) -> Result<u64> {
        self.0.with(|rows| Ok(last_block(rows)?.map_or(1, |(number, _)| number + 1)))
    }

    /// Stores those of these consecutive blocks that follow its last.
    pub fn record(&self, blocks: &[Recording]) -> Result<()> {
        self.0.with(|rows| {
            let last = last_block(rows)?;
            let next = last.map_or(1, |(number, _)| number + 1);
            let Some(at) = blocks.iter().position(|it| it.number() == next) else { return Ok(()) };
            if last.is_some_and(|(_, hash)| hash != blocks[at].parent.hash()) {
                return Err(PastError::Undone(next - 1));
            }
            let (mut batch, mut ended) = (rows.batch(), B256Set::default());
            for recording @ Recording { block, .. } in &blocks[at..] {
                add_included(&mut batch, recording);
                ended.extend(block.txs.iter().map(|tx| tx.hash));
                add_refusals(&mut batch, rows, block, &mut ended)?;
            }
            let last = &blocks[blocks.len() - 1].block;
            batch.insert(MARKS, LAST.into(), encode(&(last.header.number, last.hash())));
            Ok(batch.commit()?)
        })
    }

    pub fn sent(&self, listing: &Listing) -> Result<Page<Sent>> {
        self.0.with(|rows| page(rows, SENT, listing, |it: &Sent| it.hash))
    }

    pub fn transfers(&self, listing: &Listing) -> Result<Page<Paid>> {
        self.0.with(|rows| page(rows, TRANSFERS, listing, |it: &Paid| it.hash))
    }
}

fn last_block(rows: &Rows) -> Result<Option<(u64, BlockHash)>> {
    rows.get(MARKS, LAST)
}

/// A sender's nonce never falls, so these keys are in the order of execution.
fn sent_key(sender: Address, next_nonce: u64, number: u64, index: u32) -> Slice {
    key(&[&sender[..], &next_nonce.to_be_bytes(), &number.to_be_bytes(), &index.to_be_bytes()])
}

fn add_included(batch: &mut Batch, Recording { block, footprint, .. }: &Recording) {
    let number = block.header.number;
    for ((tx, receipt), &fee) in block.txs.iter().zip(&block.receipts).zip(&footprint.fees) {
        let ending = Ending::Included { success: receipt.success, fee };
        let row = Sent { hash: tx.hash, number, nonce: tx.nonce, ending };
        batch.insert(SENT, sent_key(tx.sender, tx.nonce, number, INCLUDED), encode(&row));
    }
    for (index, &(tx, Transfer { from, to, amount, token })) in (0u32..).zip(&footprint.transfers) {
        let hash = block.txs[tx as usize].hash;
        let row = encode(&Paid { hash, number, from, to, amount, token });
        for party in [from].into_iter().chain((to != from).then_some(to)) {
            let key = key(&[&party[..], &number.to_be_bytes(), &index.to_be_bytes()]);
            batch.insert(TRANSFERS, key, row.clone());
        }
    }
}

/// A later copy of a transaction is refused too, and only a hash's first outcome counts. `ended` has
/// the hashes in the batch.
fn add_refusals(batch: &mut Batch, rows: &Rows, block: &Block, ended: &mut B256Set) -> Result<()> {
    let number = block.header.number;
    for (index, refusal) in (0..).zip(&block.refusals) {
        let tx = &refusal.tx;
        if ended.insert(tx.hash) && !has_ended(rows, tx)? {
            let ending = Ending::Refused(refusal.reason);
            let row = Sent { hash: tx.hash, number, nonce: tx.nonce, ending };
            let key = sent_key(tx.sender, refusal.next_nonce, number, index);
            batch.insert(SENT, key, encode(&row));
            batch.insert(MARKS, tx.hash[..].into(), encode(&()));
        }
    }
    Ok(())
}

fn has_ended(rows: &Rows, tx: &Tx) -> Result<bool> {
    let [first, last] = [0, u64::MAX].map(|number| sent_key(tx.sender, tx.nonce, number, 0));
    let latest = rows.range(SENT, &first, &last).next_back();
    let latest: Option<Sent> = latest.map(|row| decode(&row?.1)).transpose()?;
    Ok(latest.is_some_and(|it| it.hash == tx.hash)
        || rows.get::<()>(MARKS, &tx.hash[..])?.is_some())
}

fn page<T: DeserializeOwned>(
    rows: &Rows,
    table: usize,
    Listing { wallet, cursor, limit, is_newest_first }: &Listing,
    hash_of: fn(&T) -> TxHash,
) -> Result<Page<T>> {
    let (mut first, mut last) = (key(&[&wallet[..]]), key(&[&wallet[..], END]));
    if let Some(Cursor(place, _)) = cursor {
        *(if *is_newest_first { &mut last } else { &mut first }) = key(&[&wallet[..], place]);
    }
    let mut range = rows.range(table, &first, &last);
    let mut next = || {
        let row = if *is_newest_first { range.next_back() } else { range.next() };
        let Some((key, row)) = row.transpose()? else { return Ok::<_, PastError>(None) };
        let entry: T = decode(&row)?;
        let check = FixedBytes::from_slice(&hash_of(&entry)[..CHECK_BYTES]);
        Ok(Some((Cursor(key[wallet.len()..].to_vec(), check), entry)))
    };
    if cursor.is_some() && next()?.map(|(found, _)| found) != *cursor {
        return Err(PastError::Cursor);
    }
    let (mut entries, mut end) = (Vec::new(), None);
    while entries.len() < *limit
        && let Some((cursor, entry)) = next()?
    {
        entries.push(entry);
        end = Some(cursor);
    }
    Ok(Page { entries, cursor: next()?.and(end), last_block: last_block(rows)? })
}
