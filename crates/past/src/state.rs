//! State at past blocks, from the values that later writes replaced.
//!
//! A key's value at some moment is what its first write from then on replaced. If no write follows,
//! it is the value in a later block whose state is in memory. So a read is one seek, however far back
//! it goes, and any moment between two transactions is as cheap as the end of a block.
//!
//! | Table | Key | Value |
//! | --- | --- | --- |
//! | `replaced` | An account, a slot or a code hash; then a block's number and a step | What that step replaced |
//! | `blocks` | `c` | The [`Coverage`] |
//! | | `h` and a number | The block's hash |
//! | | `r` and a number | Its [`Rules`] |

use std::{path::Path, sync::Arc};

use alloy_primitives::{Address, B256, U256};
use kestrel_chain::{AccountView, Ancestors, Block, BlockEnv, Replaced, StateView};
use kestrel_disk::{Batch, Slice, Table};
use kestrel_protocol::{BlockHash, Fork, Params};
use serde::{Deserialize, Serialize};

use crate::{
    PastError, Recording, Result,
    coverage::Coverage,
    tables::{Rows, SWEPT_ROWS, Tables, decode, encode, key},
    view::PastView,
};

const FORMAT: &[u8] = b"1\n";
const TABLES: [Table; 2] = [Table::plain("replaced"), Table::plain("blocks")];
pub(crate) const REPLACED: usize = 0;
const BLOCKS: usize = 1;
const COVERAGE: &[u8] = b"c";
const HASH: u8 = b'h';
const RULES: u8 = b'r';
/// How far back `BLOCKHASH` reaches.
pub(crate) const ANCESTORS: u64 = 256;

/// A point in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The end of the block with this number.
    After(u64),
    /// Just before that block's included transaction with this index.
    Before(u64, u32),
}

impl Moment {
    pub fn number(self) -> u64 {
        let (Self::After(number) | Self::Before(number, _)) = self;
        number
    }

    /// The first block, and its first step, whose writes come later.
    fn next_step(self) -> (u64, u32) {
        match self {
            Self::After(number) => (number + 1, 0),
            Self::Before(number, index) => (number, index + 1),
        }
    }
}

/// What a call sees of its block, besides the state.
#[derive(Serialize, Deserialize)]
struct Rules {
    timestamp: u64,
    version: u32,
    params: Arc<Params>,
}

/// An account as a row has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct AccountRow(u64, Word, Option<B256>);

/// A number as its two halves, which postcard shortens.
#[derive(Serialize, Deserialize)]
pub(crate) struct Word(u128, u128);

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

impl From<AccountRow> for AccountView {
    fn from(AccountRow(nonce, balance, code_hash): AccountRow) -> Self {
        let code_hash = code_hash.unwrap_or(Self::default().code_hash);
        Self { nonce, balance: balance.into(), code_hash }
    }
}

/// What a write is to.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    Account(Address),
    Slot(Address, U256),
    Code(B256),
}

impl Subject {
    pub fn key(self, (number, step): (u64, u32)) -> Slice {
        let (number, step) = (&number.to_be_bytes(), &step.to_be_bytes());
        match self {
            Self::Account(at) => key(&[b"a", &at[..], number, step]),
            Self::Slot(at, slot) => key(&[b"s", &at[..], &B256::from(slot)[..], number, step]),
            Self::Code(hash) => key(&[b"c", &hash[..], number, step]),
        }
    }
}

fn number_in(key: &[u8], from_end: usize) -> u64 {
    let bytes = key[key.len() - from_end..].first_chunk().expect("the key has a number");
    u64::from_be_bytes(*bytes)
}

fn block_key(kind: u8, number: u64) -> Slice {
    key(&[&[kind], &number.to_be_bytes()])
}

pub(crate) fn hash_of(rows: &Rows, number: u64) -> Result<Option<BlockHash>> {
    rows.get(BLOCKS, &block_key(HASH, number))
}

fn check_hash(rows: &Rows, block: &Block) -> Result<()> {
    let (number, hash) = (block.header.number, block.hash());
    let is_other = hash_of(rows, number)?.is_some_and(|stored| stored != hash);
    if is_other { Err(PastError::Undone(number)) } else { Ok(()) }
}

fn coverage(rows: &Rows) -> Result<Coverage> {
    Ok(rows.get(BLOCKS, COVERAGE)?.unwrap_or_default())
}

/// Any thread may read it. Only one at a time may change it.
pub struct PastState(Tables);

impl PastState {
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

    /// The first block from `number` on that it has yet to be given.
    pub fn first_lacking(&self, number: u64) -> Result<u64> {
        self.0.with(|rows| Ok(coverage(rows)?.first_lacking(number)))
    }

    /// The oldest block whose state can be read, given that of block `base`.
    pub fn oldest(&self, base: u64) -> Result<u64> {
        self.0.with(|rows| Ok(coverage(rows)?.run_with(base).map_or(base, |run| run.start - 1)))
    }

    /// Stores those of these consecutive blocks that it lacks. Calls may come in any order.
    pub fn record(&self, blocks: &[Recording]) -> Result<()> {
        self.0.with(|rows| {
            let (mut coverage, mut batch) = (coverage(rows)?, rows.batch());
            for recording @ Recording { parent, block, footprint } in blocks {
                let number = recording.number();
                check_hash(rows, parent).and(check_hash(rows, block))?;
                if coverage.first_lacking(number) != number {
                    continue;
                }
                if coverage.run_with(number - 1).is_none() {
                    begin_run(&mut batch, parent);
                }
                add_block(&mut batch, block);
                for (step, replaced) in &footprint.replaced {
                    let (subject, row) = row_of(replaced);
                    batch.insert(REPLACED, subject.key((number, *step)), row);
                }
                coverage.add(number);
            }
            batch.insert(BLOCKS, COVERAGE.into(), encode(&coverage));
            Ok(batch.commit()?)
        })
    }

    /// Runs `read` on the state at `moment`. `base` is that moment's block or a later one.
    pub fn read<T>(
        &self,
        moment: Moment,
        base: &Block,
        read: impl FnOnce(&dyn StateView) -> T,
    ) -> Result<T> {
        self.0.with(|rows| {
            let (number, next) = (moment.number(), moment.next_step());
            let run = coverage(rows)?.run_with(base.header.number).cloned();
            run.filter(|run| run.start <= next.0).ok_or(PastError::Lacking)?;
            check_hash(rows, base)?;
            let rules = rows.get(BLOCKS, &block_key(RULES, number))?;
            // Version 2 wiped slots of the gateway that nobody can name.
            let rules = rules.filter(|rules: &Rules| Fork::HoldList.is_active_in(rules.version));
            let Rules { timestamp, version, params } = rules.ok_or(PastError::Lacking)?;
            let ancestors = Ancestors::new(number, Arc::default());
            let env =
                BlockEnv { version, params, timestamp, ancestors, blocked: Default::default() };
            let view = PastView::new(rows, env, next, base);
            let found = read(&view);
            view.finish().map(|()| found)
        })
    }

    /// Gives up the blocks that only states before the Unix time `keep_from` need, if any is from
    /// before `due_from`. Says whether it did, and so whether a [sweep](Self::sweep) is due.
    pub fn expire(&self, due_from: u64, keep_from: u64) -> Result<bool> {
        self.0.with(|rows| {
            let (mut coverage, mut last_old, mut is_due) = (coverage(rows)?, 0, false);
            let ends = [coverage.floor, u64::MAX].map(|number| block_key(RULES, number));
            for row in rows.range(BLOCKS, &ends[0], &ends[1]) {
                let (key, rules) = row?;
                let Rules { timestamp, .. } = decode(&rules)?;
                is_due |= timestamp < due_from;
                if !is_due || timestamp >= keep_from {
                    break;
                }
                last_old = number_in(&key, 8);
            }
            if is_due {
                let mut batch = rows.batch();
                coverage.raise_floor(last_old + 1);
                batch.insert(BLOCKS, COVERAGE.into(), encode(&coverage));
                for (kind, end) in [(RULES, last_old), (HASH, last_old.saturating_sub(ANCESTORS))] {
                    let end = block_key(kind, end);
                    for row in rows.range(BLOCKS, &[kind], &end) {
                        let old = Some(row?.0).filter(|key| *key != end);
                        old.into_iter().for_each(|key| batch.remove(BLOCKS, key));
                    }
                }
                batch.commit()?;
            }
            Ok(is_due)
        })
    }

    /// Deletes some rows of blocks that it has given up, from the key `from` on. Returns the key
    /// from which to go on. A sweep starts from the empty key.
    pub fn sweep(&self, from: &[u8]) -> Result<Option<Vec<u8>>> {
        self.0.with(|rows| {
            let (floor, mut batch) = (coverage(rows)?.floor, rows.batch());
            let mut range = rows.range(REPLACED, from, &[u8::MAX]);
            for row in range.by_ref().take(SWEPT_ROWS) {
                let expired = Some(row?.0).filter(|key| number_in(key, 12) < floor);
                expired.into_iter().for_each(|key| batch.remove(REPLACED, key));
            }
            batch.commit()?;
            Ok(range.next().transpose()?.map(|(key, _)| key.to_vec()))
        })
    }
}

/// The state after `parent` can be read too, and with it the hashes before that.
fn begin_run(batch: &mut Batch, parent: &Block) {
    add_block(batch, parent);
    let hashes = parent.env().ancestors.hashes();
    for (number, hash) in (0..parent.header.number).rev().zip(hashes.iter().rev()) {
        batch.insert(BLOCKS, block_key(HASH, number), encode(hash));
    }
}

fn add_block(batch: &mut Batch, block: &Block) {
    let (number, BlockEnv { version, params, timestamp, .. }) =
        (block.header.number, block.env().clone());
    batch.insert(BLOCKS, block_key(HASH, number), encode(&block.hash()));
    batch.insert(BLOCKS, block_key(RULES, number), encode(&Rules { timestamp, version, params }));
}

fn row_of(replaced: &Replaced) -> (Subject, Slice) {
    match *replaced {
        Replaced::Account(at, account @ AccountView { nonce, balance, code_hash }) => {
            let row = AccountRow(nonce, balance.into(), account.has_code().then_some(code_hash));
            (Subject::Account(at), encode(&row))
        }
        Replaced::Slot(at, slot, value) => (Subject::Slot(at, slot), encode(&Word::from(value))),
        Replaced::Code(hash, ref code) => (Subject::Code(hash), encode(code)),
    }
}
