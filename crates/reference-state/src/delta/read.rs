//! Reads a chain of deltas in one pass, on all of rayon's threads.
//!
//! Every delta is in key order, so they are read side by side. Wherever any of them starts a frame, a
//! span starts. One thread applies all that they have for a span to the base, and the results are
//! spliced together. So each node is hashed about once, however many deltas change it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256};
use rayon::prelude::*;

use super::{ACCOUNTS_TAG, Entry, Frame, Key, MAGIC, MAX_FRAME_BYTES, ReadError, VERSION, Word};
use crate::account::{AccountLeaf, storage_of};
use crate::in_order::map_in_order;
use crate::span::{Keys, Point, Span};
use crate::state::{State, Version};
use crate::trie::{Trie, order};

const UNDECODABLE: ReadError = ReadError::Damaged("a frame does not decode");

impl State {
    /// Reads one delta, and no further, that was written with this state as its base.
    pub fn read_delta(&self, input: impl Read) -> Result<State, ReadError> {
        self.read_deltas([Ok(input)])
    }

    /// The same as reading each delta onto the result of the one before, but the states between
    /// are never built, so only the last root is checked. All the inputs are open at once.
    pub fn read_deltas(
        &self,
        inputs: impl IntoIterator<Item = io::Result<impl Read>>,
    ) -> Result<State, ReadError> {
        let (mut base, mut merge) = (self.clone(), Merge::new());
        for input in inputs {
            merge.add(input?, &mut base)?;
        }
        let mut applied = Vec::new();
        let pieces = std::iter::from_fn(|| merge.next_piece().transpose());
        let apply = |piece: Piece| Ok((piece.span.from, piece.apply_to(&base.0)?));
        map_in_order(pieces, apply, |piece: Result<_, ReadError>| {
            piece.map(|it| applied.push(it))
        })?;
        let splice = |(first, low): (_, Trie<_>), (at, high)| (first, low.spliced_at(at, &high));
        let accounts = applied.into_par_iter().reduce_with(splice).map(|(_, all)| all);
        let accounts = accounts.unwrap_or_else(|| base.0.accounts.clone());
        let state = State(Arc::new(Version { accounts, code: base.0.code.clone() }));
        match (merge.deltas.last().map_or(self.root(), |last| last.root), state.root()) {
            (expected, found) if expected != found => Err(ReadError::WrongRoot { expected, found }),
            _ => Ok(state),
        }
    }
}

/// A frame of accounts. The first thread that needs it decodes it.
struct Accounts {
    bytes: Vec<u8>,
    entries: OnceLock<Option<Vec<Entry>>>,
}

impl Accounts {
    /// Where the frame's first change lies, unless it is empty.
    fn start(bytes: &[u8]) -> postcard::Result<Option<Point>> {
        // This is how an `AccountDelta` begins, up to the number of its slots.
        type Front = (u64, Word, Option<B256>, usize);
        let ((_tag, 1..), rest) = postcard::take_from_bytes::<(u8, usize)>(bytes)? else {
            return Ok(None);
        };
        let ((account, front), rest) = postcard::take_from_bytes::<(Key, Option<Front>)>(rest)?;
        let slot = match front {
            // A deletion concerns every slot.
            None => B256::ZERO,
            // The frame before may have had slots of this account.
            Some((.., 0)) => Keys::MAX,
            Some(_) => postcard::take_from_bytes(rest)?.0,
        };
        Ok(Some(Point { account, slot }))
    }

    fn entries(&self) -> Result<&[Entry], ReadError> {
        let decoded = self.entries.get_or_init(|| postcard::from_bytes(&self.bytes[1..]).ok());
        decoded.as_deref().ok_or(UNDECODABLE)
    }
}

struct Delta<R> {
    input: R,
    /// The last frame that has begun, and the one after it.
    current: Option<Arc<Accounts>>,
    next: Option<Arc<Accounts>>,
    /// It is known once there is no next frame.
    root: B256,
}

struct Merge<R> {
    /// Oldest first.
    deltas: Vec<Delta<R>>,
    /// Where each delta's next frame starts.
    starts: BinaryHeap<Reverse<(Point, usize)>>,
}

impl<R: Read> Merge<R> {
    fn new() -> Self {
        Self { deltas: Vec::new(), starts: BinaryHeap::new() }
    }

    /// Reads a delta up to its first accounts, and adds its code to `base`.
    fn add(&mut self, mut input: R, base: &mut State) -> Result<(), ReadError> {
        read_prefix(&mut input)?;
        self.deltas.push(Delta { input, current: None, next: None, root: B256::ZERO });
        self.read_on(self.deltas.len() - 1, Point::default(), |code| {
            let (accounts, code) = (base.0.accounts.clone(), base.code_with(&code));
            *base = State(Arc::new(Version { accounts, code }));
            Ok(())
        })
    }

    /// Reads a delta's next frame of accounts, which may not start before `from`, or else its root.
    fn read_on(
        &mut self,
        index: usize,
        from: Point,
        mut take_code: impl FnMut(Vec<Bytes>) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let delta = &mut self.deltas[index];
        loop {
            let bytes = read_frame(&mut delta.input)?;
            if bytes.first() != Some(&ACCOUNTS_TAG) {
                match postcard::from_bytes(&bytes) {
                    Ok(Frame::Code(code)) => take_code(code)?,
                    Ok(Frame::Root(root)) => break delta.root = root,
                    Ok(Frame::Accounts(_)) | Err(_) => return Err(UNDECODABLE),
                }
            } else if let Some(start) = Accounts::start(&bytes).or(Err(UNDECODABLE))? {
                if start < from {
                    return Err(ReadError::Damaged("its frames are out of order"));
                }
                self.starts.push(Reverse((start, index)));
                break delta.next = Some(Arc::new(Accounts { bytes, entries: OnceLock::new() }));
            }
        }
        Ok(())
    }

    fn next_piece(&mut self) -> Result<Option<Piece>, ReadError> {
        let Some(Reverse((from, index))) = self.starts.pop() else { return Ok(None) };
        self.deltas[index].current = self.deltas[index].next.take();
        self.read_on(index, from, |_| Err(ReadError::Damaged("code follows its accounts")))?;
        let span = Span { from, to: self.starts.peek().map(|Reverse((to, _))| *to) };
        let frames = self.deltas.iter().filter_map(|delta| delta.current.clone()).collect();
        Ok(Some(Piece { span, frames }))
    }
}

/// A span, and the one frame of each delta that may have changes in it, oldest first.
struct Piece {
    span: Span,
    frames: Vec<Arc<Accounts>>,
}

impl Piece {
    /// The result is right only within the span.
    fn apply_to(&self, base: &Version) -> Result<Trie<AccountLeaf>, ReadError> {
        let mut entries = Vec::new();
        for frame in &self.frames {
            entries.extend(self.span.accounts().among(frame.entries()?));
        }
        // A root says nothing of whether the code behind a hash has arrived.
        let mut code_hashes = entries.iter().filter_map(|(_, delta)| delta.as_ref()?.code_hash);
        if code_hashes.any(|hash| base.code.get(&hash).is_none()) {
            return Err(ReadError::Damaged("an account's code is missing"));
        }
        entries.par_sort_by_key(|(key, _)| order(key));
        let by_key = Vec::from_iter(entries.chunk_by(|a, b| a.0 == b.0).map(|run| (run[0].0, run)));
        Ok(base.accounts.update(&by_key, |old, run| patched(old, run, &self.span)))
    }
}

/// An account after all its entries, oldest first.
fn patched(old: Option<&AccountLeaf>, entries: &[&Entry], span: &Span) -> Option<AccountLeaf> {
    let (key, Some(last)) = entries.last()? else { return None };
    // Newest first, back to the last time that it was deleted.
    let deltas = entries.iter().rev().map_while(|(_, delta)| delta.as_ref());
    let mut storage = storage_of(old.filter(|_| deltas.clone().count() == entries.len()));
    if deltas.clone().any(|delta| !delta.slots.is_empty()) {
        let slots = span.slots_of(key);
        let written = deltas.flat_map(|delta| slots.among(&delta.slots));
        storage = storage.write(&first_of_each(written.collect()));
    }
    let code_hash = last.code_hash.unwrap_or(KECCAK256_EMPTY);
    Some(AccountLeaf::new(last.nonce, last.balance.into(), code_hash, storage))
}

/// The first value given for each key, in the keys' order.
fn first_of_each(mut slots: Vec<&(Key, Word)>) -> Vec<(Key, U256)> {
    slots.par_sort_by_key(|(key, _)| order(key));
    slots.dedup_by_key(|(key, _)| key);
    slots.iter().map(|(key, value)| (*key, (*value).into())).collect()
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
    let mut frame = Vec::with_capacity(len);
    if input.take(len as u64).read_to_end(&mut frame)? < len {
        return Err(ReadError::Io(io::ErrorKind::UnexpectedEof.into()));
    }
    Ok(frame)
}
