//! Each wallet's transactions and transfers, from the oldest block that is kept.
//!
//! A row holds all that a listing shows, so a page is one scan, and needs no block and no archive.
//! Blocks are added in order, since a listing that lacked one would be wrong.
//!
//! | Table | Key | Value |
//! | --- | --- | --- |
//! | `sent` | The sender, its next nonce at the time, the block's number and a refusal's index | [`Sent`] |
//! | `transfers` | Either party, the block's number and an index | [`Paid`] |
//! | `banks` | The same, with either party's bank | [`OfBank`] |
//! | `refused` | A refused transaction's hash | Its block's number |
//! | `blocks` | `extent` | The [`Extent`] |
//! | | `h` and a number | The block's hash and time |

use std::path::Path;

use alloy_primitives::{Address, U256, map::B256Set};
use kestrel_chain::{Block, Refusal, StateView, Transfer};
use kestrel_disk::{Batch, Slice, Table};
use kestrel_protocol::{BlockHash, Reason, TxHash};
use serde::{Deserialize, Serialize};

use crate::{
    PastError, Recording, Result,
    listing::{Entry, Listing, Page, Scan, block_in},
    references::{Purpose, purposes},
    state::Word,
    tables::{Rows, SWEPT_ROWS, Tables, decode, encode, key},
};

const FORMAT: &[u8] = b"2\n";
const TABLES: [Table; 5] = [
    Table::plain("sent"),
    Table::plain("transfers"),
    Table::plain("banks"),
    Table::plain("refused"),
    Table::plain("blocks"),
];
const SENT: usize = 0;
const TRANSFERS: usize = 1;
const BANKS: usize = 2;
const REFUSED: usize = 3;
const BLOCKS: usize = 4;
const EXTENT: &[u8] = b"extent";
/// Stands for a refusal's index. The transaction that spends a nonce follows all refusals at it.
const INCLUDED: u32 = u32::MAX;

/// A transaction, as its sender's listing has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub hash: TxHash,
    pub number: u64,
    pub timestamp: u64,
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
    pub timestamp: u64,
    pub from: Address,
    pub to: Address,
    #[serde(with = "short")]
    pub amount: U256,
    pub token: Option<Address>,
    pub purpose: Purpose,
}

/// A transfer, as a bank's listing has it.
#[derive(Serialize, Deserialize)]
struct OfBank {
    paid: Paid,
    /// Whether the payer and the payee were that bank's at the time.
    #[serde(deserialize_with = "or_both")]
    were_own: [bool; 2],
}

/// The rows of earlier builds end before it.
fn or_both<'a, D: serde::Deserializer<'a>>(from: D) -> std::result::Result<[bool; 2], D::Error> {
    Ok(Deserialize::deserialize(from).unwrap_or([true; 2]))
}

impl Entry for OfBank {
    const IS_BY_BLOCK: bool = true;

    fn hash(&self) -> TxHash {
        self.paid.hash
    }
}

impl Entry for Sent {
    const IS_BY_BLOCK: bool = false;

    fn hash(&self) -> TxHash {
        self.hash
    }
}

impl Entry for Paid {
    const IS_BY_BLOCK: bool = true;

    fn hash(&self) -> TxHash {
        self.hash
    }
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

/// It has every block from `oldest` to just before `next`. Older rows may wait for a sweep.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    oldest: u64,
    next: u64,
}

/// Where a sweep goes on.
#[derive(Default)]
pub struct Swept(usize, Vec<u8>);

/// Any thread may read it. Only one at a time may change it.
pub struct WalletIndex(Tables);

impl WalletIndex {
    pub fn open(folder: &Path) -> Result<Self> {
        Tables::open(folder, &TABLES, FORMAT).map(Self)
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
        self.0.with(|rows| Ok(extent(rows)?.next))
    }

    /// Does without the blocks before `first`, if it lacks any of them.
    pub fn skip_to(&self, first: u64) -> Result<()> {
        self.0.with(|rows| match extent(rows)?.next < first {
            true => save(rows.batch(), Extent { oldest: first, next: first }),
            false => Ok(()),
        })
    }

    /// Stores those of these consecutive blocks that follow its last. `bank_of` gives a wallet's bank
    /// at the end of a block.
    pub fn record(
        &self,
        blocks: &[Recording],
        bank_of: impl Fn(&Block, Address) -> Option<Address>,
    ) -> Result<()> {
        self.0.with(|rows| {
            let Extent { oldest, next } = extent(rows)?;
            let Some(at) = blocks.iter().position(|it| it.number() == next) else { return Ok(()) };
            let (mut batch, mut ended) = (rows.batch(), B256Set::default());
            if oldest == next {
                add_block(&mut batch, &blocks[at].parent);
            } else if hash_of(rows, next - 1)? != blocks[at].parent.hash() {
                return Err(PastError::Undone(next - 1));
            }
            for recording @ Recording { block, .. } in &blocks[at..] {
                add_block(&mut batch, block);
                add_included(&mut batch, recording);
                add_transfers(&mut batch, recording, |wallet| bank_of(block, wallet));
                ended.extend(block.txs.iter().map(|tx| tx.hash));
                for (index, refusal) in (0..).zip(&block.refusals) {
                    // A later copy is refused too, and only a hash's first outcome counts.
                    let hash = refusal.tx.hash;
                    if ended.insert(hash) && !may_have_ended(rows, refusal, oldest, &blocks[at])? {
                        add_refusal(&mut batch, block, index, refusal);
                    }
                }
            }
            save(batch, Extent { oldest, next: blocks[blocks.len() - 1].number() + 1 })
        })
    }

    /// Like the next two, it leaves out any block after `head`.
    pub fn sent(&self, listing: &Listing, head: u64) -> Result<Page<Sent>> {
        self.page(SENT, listing, head, |_| true)
    }

    pub fn transfers(
        &self,
        listing: &Listing,
        head: u64,
        shows: impl Fn(&Paid) -> bool,
    ) -> Result<Page<Paid>> {
        self.page(TRANSFERS, listing, head, shows)
    }

    /// The transfers of the wallets that had the listing's address as their bank at the time.
    /// `shows` is also told whether the payer and the payee did.
    pub fn transfers_of_bank(
        &self,
        listing: &Listing,
        head: u64,
        shows: impl Fn(&Paid, [bool; 2]) -> bool,
    ) -> Result<Page<Paid>> {
        let Page { entries, cursor, end_cursor, oldest_block, last_block } =
            self.page(BANKS, listing, head, |it: &OfBank| shows(&it.paid, it.were_own))?;
        let entries = entries.into_iter().map(|it| it.paid).collect();
        Ok(Page { entries, cursor, end_cursor, oldest_block, last_block })
    }

    fn page<T: Entry>(
        &self,
        table: usize,
        listing: &Listing,
        head: u64,
        shows: impl Fn(&T) -> bool,
    ) -> Result<Page<T>> {
        self.0.with(|rows| {
            let (Extent { oldest, next }, hash_of) = (extent(rows)?, &|it| hash_of(rows, it));
            let last = head.min(next - 1);
            let last_block = (last, hash_of(last)?);
            Scan { rows, table, oldest_block: oldest, last_block, hash_of }.page(listing, shows)
        })
    }

    /// Gives up the blocks from before the Unix time `keep_from`, if any is from before `due_from`.
    /// Says whether it did, and so whether a [sweep](Self::sweep) is due. It keeps its last block.
    pub fn expire(&self, due_from: u64, keep_from: u64) -> Result<bool> {
        self.0.with(|rows| {
            let Extent { mut oldest, next } = extent(rows)?;
            let is_before = |number, time| {
                Ok::<_, PastError>(number + 1 < next && block_row(rows, number)?.1 < time)
            };
            if !is_before(oldest, due_from)? {
                return Ok(false);
            }
            while is_before(oldest, keep_from)? {
                oldest += 1;
            }
            save(rows.batch(), Extent { oldest, next }).map(|()| true)
        })
    }

    /// Deletes some rows of blocks that it has given up, and says where to go on.
    pub fn sweep(&self, Swept(table, from): Swept) -> Result<Option<Swept>> {
        self.0.with(|rows| {
            let (oldest, mut batch) = (extent(rows)?.oldest, rows.batch());
            let mut range = rows.range(table, &from, &[u8::MAX; 64]);
            for row in range.by_ref().take(SWEPT_ROWS) {
                let (key, row) = row?;
                let is_old = match table {
                    REFUSED => decode::<u64>(&row)? < oldest,
                    // A cursor may name the end of the block before the oldest.
                    BLOCKS => *key != *EXTENT && key < block_key(oldest - 1),
                    _ => block_in(&key) < Some(oldest),
                };
                if is_old {
                    batch.remove(table, key);
                }
            }
            batch.commit()?;
            let here = range.next().transpose()?.map(|(key, _)| Swept(table, key.to_vec()));
            Ok(here.or((table + 1 < TABLES.len()).then(|| Swept(table + 1, Vec::new()))))
        })
    }
}

fn extent(rows: &Rows) -> Result<Extent> {
    Ok(rows.get(BLOCKS, EXTENT)?.unwrap_or(Extent { oldest: 1, next: 1 }))
}

fn save(mut batch: Batch, extent: Extent) -> Result<()> {
    batch.insert(BLOCKS, EXTENT.into(), encode(&extent));
    Ok(batch.commit()?)
}

fn block_key(number: u64) -> Slice {
    key(&[b"h", &number.to_be_bytes()])
}

fn block_row(rows: &Rows, number: u64) -> Result<(BlockHash, u64)> {
    rows.get(BLOCKS, &block_key(number))?.ok_or(PastError::Lacking)
}

/// Block 0 is never undone, and is listed before anything is stored, so its hash counts as zero.
fn hash_of(rows: &Rows, number: u64) -> Result<BlockHash> {
    if number == 0 { Ok(BlockHash::ZERO) } else { Ok(block_row(rows, number)?.0) }
}

fn add_block(batch: &mut Batch, block: &Block) {
    let row = encode(&(block.hash(), block.header.timestamp));
    batch.insert(BLOCKS, block_key(block.header.number), row);
}

/// A sender's nonce never falls, so these keys are in the order of execution.
fn sent_key(sender: Address, next_nonce: u64, number: u64, index: u32) -> Slice {
    key(&[&sender[..], &next_nonce.to_be_bytes(), &number.to_be_bytes(), &index.to_be_bytes()])
}

fn add_included(batch: &mut Batch, Recording { block, footprint, .. }: &Recording) {
    let (number, timestamp) = (block.header.number, block.header.timestamp);
    for ((tx, receipt), &fee) in block.txs.iter().zip(&block.receipts).zip(&footprint.fees) {
        let ending = Ending::Included { success: receipt.success, fee };
        let row = Sent { hash: tx.hash, number, timestamp, nonce: tx.nonce, ending };
        batch.insert(SENT, sent_key(tx.sender, tx.nonce, number, INCLUDED), encode(&row));
    }
}

fn add_transfers(
    batch: &mut Batch,
    Recording { block, footprint, .. }: &Recording,
    bank_of: impl Fn(Address) -> Option<Address>,
) {
    let (number, timestamp, mut indexes) = (block.header.number, block.header.timestamp, 0u32..);
    for transfers in footprint.transfers.chunk_by(|a, b| a.0 == b.0) {
        let tx = transfers[0].0 as usize;
        let (hash, mut purpose_of) = (block.txs[tx].hash, purposes(block, tx));
        for ((_, transfer), index) in transfers.iter().zip(&mut indexes) {
            let (Transfer { from, to, amount, token }, purpose) = (*transfer, purpose_of(transfer));
            let paid = Paid { hash, number, timestamp, from, to, amount, token, purpose };
            let key = |it: Address| key(&[&it[..], &number.to_be_bytes(), &index.to_be_bytes()]);
            let (row, banks) = (encode(&paid), [from, to].map(&bank_of));
            for wallet in distinct([from, to].map(Some)) {
                batch.insert(TRANSFERS, key(wallet), row.clone());
            }
            for bank in distinct(banks) {
                let were_own = banks.map(|it| it == Some(bank));
                batch.insert(BANKS, key(bank), encode(&OfBank { paid: paid.clone(), were_own }));
            }
        }
    }
}

fn distinct([first, second]: [Option<Address>; 2]) -> impl Iterator<Item = Address> {
    first.into_iter().chain(second.filter(|it| Some(*it) != first))
}

fn add_refusal(batch: &mut Batch, block: &Block, index: u32, refusal: &Refusal) {
    let (number, timestamp, tx) = (block.header.number, block.header.timestamp, &refusal.tx);
    let ending = Ending::Refused(refusal.reason);
    let row = Sent { hash: tx.hash, number, timestamp, nonce: tx.nonce, ending };
    batch.insert(SENT, sent_key(tx.sender, refusal.next_nonce, number, index), encode(&row));
    batch.insert(REFUSED, tx.hash[..].into(), encode(&number));
}

/// Whether it had an outcome before the block `first`. If its nonce was spent before the `oldest`
/// block, it may be a copy of a payment that was made, which must not be listed as refused.
fn may_have_ended(rows: &Rows, refusal: &Refusal, oldest: u64, first: &Recording) -> Result<bool> {
    let tx = &refusal.tx;
    let ends = [oldest, u64::MAX].map(|number| sent_key(tx.sender, tx.nonce, number, 0));
    let last = rows.range(SENT, &ends[0], &ends[1]).next_back().transpose()?;
    let last: Option<Sent> = last.map(|(_, row)| decode(&row)).transpose()?;
    let spender = last.filter(|it| matches!(it.ending, Ending::Included { .. })).map(|it| it.hash);
    let is_long_spent = || oldest > 1 && tx.nonce < first.parent.account(tx.sender).nonce;
    Ok(spender.map_or_else(is_long_spent, |hash| hash == tx.hash)
        || rows.get::<u64>(REFUSED, &tx.hash[..])?.is_some_and(|number| number >= oldest))
}

#[test]
fn a_banks_row_of_an_earlier_build_counts_both_parties() {
    let (from, to, purpose) =
        (Address::ZERO, Address::ZERO, Purpose { leg: None, reference: None });
    let (hash, amount) = (TxHash::ZERO, U256::ZERO);
    let paid = Paid { hash, number: 1, timestamp: 2, from, to, amount, token: None, purpose };
    let read: OfBank = decode(&encode(&paid)).unwrap();
    assert_eq!((read.paid, read.were_own), (paid, [true; 2]));
}
