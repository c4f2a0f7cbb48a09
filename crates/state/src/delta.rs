//! Streams the difference between two states. A whole state is its difference from the empty one.
//!
//! The format is `KSTD`, a version (4 bytes, little-endian), then frames, each a length (4 bytes,
//! little-endian) and a postcard [`Frame`]. Code comes first, then accounts in key order, then
//! the root. Neither side holds more than a bounded number of frames in memory.

use std::io::{self, Read, Write};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::account::{AccountLeaf, storage_of};
use crate::state::{State, Version};
use crate::trie::order;

const MAGIC: [u8; 4] = *b"KSTD";
const VERSION: u32 = 1;

/// Accounts plus slots in a frame: enough to keep many threads busy while it is applied.
const FRAME_LEAVES: usize = 1 << 16;
/// Bytes of code at which a frame is closed.
const FRAME_CODE_BYTES: usize = 1 << 20;
/// A longer frame is refused unread. A leaf takes at most 128 bytes.
const MAX_FRAME_BYTES: usize = 16 << 20;

/// Frames are decoded and applied together until they have this many bytes.
const GROUP_BYTES: usize = 12 << 20;
/// The same for a chain of deltas. They change the same branches, which a group hashes only once.
const CHAIN_GROUP_BYTES: usize = 256 << 20;
/// No frame with a root is longer, and every frame counts as at least this long.
const SHORT_FRAME_BYTES: usize = 64;

/// Why a stream did not yield a state.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("cannot read the state: {0}")]
    Io(#[from] io::Error),
    #[error("the state is in format version {0}, and this release reads version {VERSION}")]
    UnknownVersion(u32),
    #[error("the state is damaged: {0}")]
    Damaged(&'static str),
    #[error("the state's root is {found}, not {expected}: it is damaged, or follows another base")]
    WrongRoot { expected: B256, found: B256 },
}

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

impl State {
    /// Writes what turns `base` into this state. When one descends from the other, the work is in
    /// proportion to what changed.
    pub fn write_delta(&self, base: &State, mut out: impl Write) -> io::Result<()> {
        out.write_all(&MAGIC)?;
        out.write_all(&VERSION.to_le_bytes())?;
        let mut writer = Writer { out, accounts: Vec::new(), leaves: 0 };
        writer.code(self, base)?;
        self.0.accounts.diff(&base.0.accounts, |key, old, new| writer.account(key, old, new))?;
        writer.flush_accounts()?;
        writer.frame(&Frame::Root(self.root()))
    }

    /// Reads one delta, and no further, that was written with this state as its base.
    pub fn read_delta(&self, input: impl Read) -> Result<State, ReadError> {
        self.read_in_groups([Ok(input)], GROUP_BYTES)
    }

    /// The same as reading each delta onto the result of the one before, but the states between
    /// are never built, so only the last root is checked.
    pub fn read_deltas(
        &self,
        inputs: impl IntoIterator<Item = io::Result<impl Read>>,
    ) -> Result<State, ReadError> {
        self.read_in_groups(inputs, CHAIN_GROUP_BYTES)
    }

    fn read_in_groups(
        &self,
        inputs: impl IntoIterator<Item = io::Result<impl Read>>,
        group_bytes: usize,
    ) -> Result<State, ReadError> {
        let (mut state, mut expected) = (self.clone(), self.root());
        let (mut group, mut bytes) = (Vec::new(), 0);
        for input in inputs {
            let mut input = input?;
            read_prefix(&mut input)?;
            expected = loop {
                let frame = read_frame(&mut input)?;
                if frame.len() <= SHORT_FRAME_BYTES
                    && let Frame::Root(root) = decode(&frame)?
                {
                    break root;
                }
                bytes += frame.len().max(SHORT_FRAME_BYTES);
                group.push(frame);
                if bytes >= group_bytes {
                    (state, bytes) = (state.with_frames(std::mem::take(&mut group))?, 0);
                }
            };
        }
        match state.with_frames(group)? {
            state if state.root() == expected => Ok(state),
            state => Err(ReadError::WrongRoot { expected, found: state.root() }),
        }
    }

    fn with_frames(&self, frames: Vec<Vec<u8>>) -> Result<State, ReadError> {
        let frames = frames.into_par_iter().map(|bytes| decode(&bytes));
        let frames = frames.collect::<Result<Vec<_>, _>>()?;
        let (mut code, mut entries) = (Vec::new(), Vec::new());
        for frame in &frames {
            match frame {
                Frame::Code(more) => code.extend_from_slice(more),
                Frame::Accounts(more) => entries.extend(more),
                Frame::Root(_) => return Err(ReadError::Damaged("a root's frame is too long")),
            }
        }
        let code = self.code_with(&code);
        // A root says nothing of whether the code behind a hash has arrived.
        let is_missing = |(_, delta): &&Entry| {
            delta
                .as_ref()
                .and_then(|delta| delta.code_hash)
                .is_some_and(|hash| code.get(&hash).is_none())
        };
        if entries.par_iter().any(is_missing) {
            return Err(ReadError::Damaged("an account's code is missing"));
        }
        entries.par_sort_by_key(|(key, _)| order(key));
        let by_key = entries.par_chunk_by(|a, b| a.0 == b.0).map(|run| (run[0].0, run));
        let accounts =
            self.0.accounts.update(&Vec::from_par_iter(by_key), |old, run| patched(old, run));
        Ok(State(Arc::new(Version { accounts, code })))
    }
}

struct Writer<W> {
    out: W,
    accounts: Vec<Entry>,
    leaves: usize,
}

impl<W: Write> Writer<W> {
    fn code(&mut self, state: &State, base: &State) -> io::Result<()> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        state.0.code.diff(&base.0.code, |_, old, new| {
            let (None, Some(code)) = (old, new) else { return Ok(()) };
            batch.push(code.clone());
            bytes += code.len();
            if bytes < FRAME_CODE_BYTES {
                return Ok(());
            }
            bytes = 0;
            self.frame(&Frame::Code(std::mem::take(&mut batch)))
        })?;
        self.frame(&Frame::Code(batch))
    }

    fn account(
        &mut self,
        key: &Key,
        old: Option<&AccountLeaf>,
        new: Option<&AccountLeaf>,
    ) -> io::Result<()> {
        let delta = |slots| {
            new.map(|new| AccountDelta {
                nonce: new.nonce,
                balance: new.balance.into(),
                code_hash: Some(new.code_hash()).filter(|hash| *hash != KECCAK256_EMPTY),
                slots,
            })
        };
        let mut slots = Vec::new();
        if new.is_some_and(|new| new.storage().or(old.and_then(AccountLeaf::storage)).is_some()) {
            storage_of(new).0.diff(&storage_of(old).0, |slot, _, value| {
                slots.push((*slot, value.copied().unwrap_or_default().into()));
                if self.leaves + slots.len() < FRAME_LEAVES {
                    return Ok(());
                }
                self.accounts.push((*key, delta(std::mem::take(&mut slots))));
                self.flush_accounts()
            })?;
        }
        self.leaves += 1 + slots.len();
        self.accounts.push((*key, delta(slots)));
        if self.leaves < FRAME_LEAVES { Ok(()) } else { self.flush_accounts() }
    }

    fn flush_accounts(&mut self) -> io::Result<()> {
        self.leaves = 0;
        let spare = Vec::with_capacity(self.accounts.len());
        let accounts = std::mem::replace(&mut self.accounts, spare);
        self.frame(&Frame::Accounts(accounts))
    }

    fn frame(&mut self, frame: &Frame) -> io::Result<()> {
        let bytes = postcard::to_stdvec(frame).map_err(io::Error::other)?;
        self.out.write_all(&(bytes.len() as u32).to_le_bytes())?;
        self.out.write_all(&bytes)
    }
}

fn read_array(input: &mut impl Read) -> io::Result<[u8; 4]> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes).map(|()| bytes)
}

fn read_prefix(input: &mut impl Read) -> Result<(), ReadError> {
    if read_array(input)? != MAGIC {
        return Err(ReadError::Damaged("it does not start with KSTD"));
    }
    match u32::from_le_bytes(read_array(input)?) {
        VERSION => Ok(()),
        other => Err(ReadError::UnknownVersion(other)),
    }
}

fn read_frame(input: &mut impl Read) -> Result<Vec<u8>, ReadError> {
    let len = u32::from_le_bytes(read_array(input)?) as usize;
    if len > MAX_FRAME_BYTES {
        return Err(ReadError::Damaged("a frame is too long"));
    }
    let mut frame = vec![0; len];
    input.read_exact(&mut frame)?;
    Ok(frame)
}

fn decode(frame: &[u8]) -> Result<Frame, ReadError> {
    postcard::from_bytes(frame).map_err(|_| ReadError::Damaged("a frame does not decode"))
}

/// An account after all its entries, oldest first.
fn patched(old: Option<&AccountLeaf>, entries: &[&Entry]) -> Option<AccountLeaf> {
    let last = entries.last()?.1.as_ref()?;
    // Newest first, back to the last time that it was deleted.
    let deltas = entries.iter().rev().map_while(|(_, delta)| delta.as_ref());
    let old = old.filter(|_| deltas.clone().count() == entries.len());
    let mut storage = storage_of(old);
    let written: Vec<_> = deltas.flat_map(|delta| &delta.slots).collect();
    if !written.is_empty() {
        storage = storage.write(&first_of_each(written));
    }
    let code_hash = last.code_hash.unwrap_or(KECCAK256_EMPTY);
    Some(AccountLeaf::new(last.nonce, last.balance.into(), code_hash, storage))
}

/// The first value given for each key, in the keys' order.
fn first_of_each(mut slots: Vec<&(Key, Word)>) -> Vec<(Key, U256)> {
    slots.par_sort_by_key(|(key, _)| order(key));
    slots.dedup_by_key(|(key, _)| key);
    slots
        .par_iter()
        .with_min_len(FRAME_LEAVES)
        .map(|(key, value)| (*key, (*value).into()))
        .collect()
}
