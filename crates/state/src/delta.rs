//! Streams the difference between two states. A whole state is its difference from the empty one.
//!
//! The format is `KSTD`, a version (4 bytes, little-endian), then frames, each a length (4 bytes,
//! little-endian) and a postcard [`Frame`]. Code comes first, then accounts in key order, then
//! the root. Neither side holds more than a few frames in memory.

use std::io::{self, Read, Write};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256};
use serde::{Deserialize, Serialize};

use crate::account::{AccountLeaf, storage_of};
use crate::state::{State, Version};

const MAGIC: [u8; 4] = *b"KSTD";
const VERSION: u32 = 1;

/// Accounts plus slots in a frame: enough to keep many threads busy while it is applied.
const FRAME_LEAVES: usize = 1 << 16;
/// Bytes of code at which a frame is closed.
const FRAME_CODE_BYTES: usize = 1 << 20;
/// A longer frame is refused unread. A leaf takes at most 128 bytes.
const MAX_FRAME_BYTES: usize = 16 << 20;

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
    Accounts(Vec<(Key, Option<AccountDelta>)>),
    Root(B256),
}

type Key = B256;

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
    pub fn read_delta(&self, mut input: impl Read) -> Result<State, ReadError> {
        if read_array(&mut input)? != MAGIC {
            return Err(ReadError::Damaged("it does not start with KSTD"));
        }
        match u32::from_le_bytes(read_array(&mut input)?) {
            VERSION => {}
            other => return Err(ReadError::UnknownVersion(other)),
        }
        let mut state = self.clone();
        let mut buffer = Vec::new();
        loop {
            let (accounts, code) = match read_frame(&mut input, &mut buffer)? {
                Frame::Code(code) => (state.0.accounts.clone(), state.code_with(&code)),
                Frame::Accounts(deltas) => {
                    check(&state, &deltas)?;
                    (state.0.accounts.update(&deltas, patched), state.0.code.clone())
                }
                Frame::Root(root) if root == state.root() => return Ok(state),
                Frame::Root(expected) => {
                    return Err(ReadError::WrongRoot { expected, found: state.root() });
                }
            };
            state = State(Arc::new(Version { accounts, code }));
        }
    }
}

struct Writer<W> {
    out: W,
    accounts: Vec<(Key, Option<AccountDelta>)>,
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
        if new.is_some() {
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
        let accounts = std::mem::take(&mut self.accounts);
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

fn read_frame(input: &mut impl Read, buffer: &mut Vec<u8>) -> Result<Frame, ReadError> {
    let len = u32::from_le_bytes(read_array(input)?) as usize;
    if len > MAX_FRAME_BYTES {
        return Err(ReadError::Damaged("a frame is too long"));
    }
    buffer.resize(len, 0);
    input.read_exact(buffer)?;
    postcard::from_bytes(buffer).map_err(|_| ReadError::Damaged("a frame does not decode"))
}

/// Checks what the root cannot: the order of keys, and that each account's code has arrived.
fn check(state: &State, deltas: &[(Key, Option<AccountDelta>)]) -> Result<(), ReadError> {
    let live = || deltas.iter().filter_map(|(_, delta)| delta.as_ref());
    if !deltas.is_sorted_by(|a, b| a.0 < b.0)
        || !live().all(|delta| delta.slots.is_sorted_by(|a, b| a.0 < b.0))
    {
        return Err(ReadError::Damaged("keys are out of order"));
    }
    if !live().filter_map(|delta| delta.code_hash).all(|hash| state.code(&hash).is_some()) {
        return Err(ReadError::Damaged("an account's code is missing"));
    }
    Ok(())
}

fn patched(old: Option<&AccountLeaf>, delta: &Option<AccountDelta>) -> Option<AccountLeaf> {
    let delta = delta.as_ref()?;
    let slots: Vec<_> = delta.slots.iter().map(|&(key, value)| (key, value.into())).collect();
    let storage = storage_of(old).write(&slots);
    let code_hash = delta.code_hash.unwrap_or(KECCAK256_EMPTY);
    Some(AccountLeaf::new(delta.nonce, delta.balance.into(), code_hash, storage))
}
