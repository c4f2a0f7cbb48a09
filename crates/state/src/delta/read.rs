//! Reads a chain of deltas in one pass, on all of rayon's threads.
//!
//! Every delta is in key order, so they are read side by side. Wherever any of them starts a frame, a
//! span starts. One thread joins all that they have for a span, and a batch of spans is written as one
//! update while the next is read. So each node is hashed about once, however many deltas change it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use alloy_primitives::{B256, Bytes, KECCAK256_EMPTY, U256};
use rayon::prelude::*;

use super::{ACCOUNTS_TAG, Entry, Frame, Key, MAGIC, MAX_FRAME_BYTES, ReadError, VERSION, Word};
use crate::span::{Point, Span};
use crate::state::{State, Version};
use crate::trie::{Keys, order};
use crate::writing::{Change, Other, Slots};

/// The frames of one batch, for each thread. That is a few shards' worth.
const BATCH_BYTES: usize = 4 << 20;
/// What a piece counts for beside its frame, so that a batch of tiny frames is bounded too.
const PIECE_BYTES: usize = 4 << 10;

const UNDECODABLE: ReadError = ReadError::Damaged("a frame does not decode");

impl State {
    pub fn read_deltas(
        &self,
        inputs: impl IntoIterator<Item = io::Result<impl Read>>,
    ) -> Result<State, ReadError> {
        let (mut version, mut merge) = (Version::clone(&self.0), Merge::new());
        for input in inputs {
            merge.add(input?, &mut version)?;
        }
        let (mut batch, mut wiped) = (merge.next_batch()?, None);
        while !batch.is_empty() {
            let mut written = Ok(());
            batch = rayon::in_place_scope(|scope| {
                let (version, wiped, written) = (&mut version, &mut wiped, &mut written);
                scope.spawn(move |_| *written = write(batch, version, wiped));
                merge.next_batch()
            })?;
            written?;
        }
        let state = State(Arc::new(version));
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
        let is_sorted = |entries: &Vec<Entry>| {
            let mut deltas = entries.iter().filter_map(|(_, delta)| delta.as_ref());
            entries.is_sorted_by_key(|(key, _)| order(key))
                && deltas.all(|it| it.slots.is_sorted_by_key(|(key, _)| order(key)))
        };
        let decode = || postcard::from_bytes(&self.bytes[1..]).ok().filter(is_sorted);
        let decoded = self.entries.get_or_init(decode);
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
    fn add(&mut self, mut input: R, base: &mut Version) -> Result<(), ReadError> {
        read_prefix(&mut input)?;
        self.deltas.push(Delta { input, current: None, next: None, root: B256::ZERO });
        self.read_on(self.deltas.len() - 1, Point::default(), |code| {
            base.add_code(&code);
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

    fn next_batch(&mut self) -> Result<Vec<Piece>, ReadError> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES * rayon::current_num_threads()
            && let Some(Reverse((from, index))) = self.starts.pop()
        {
            let delta = &mut self.deltas[index];
            delta.current = delta.next.take();
            bytes += delta.current.as_ref().map_or(0, |it| it.bytes.len()) + PIECE_BYTES;
            self.read_on(index, from, |_| Err(ReadError::Damaged("code follows its accounts")))?;
            let span = Span { from, to: self.starts.peek().map(|Reverse((to, _))| *to) };
            let frames = self.deltas.iter().filter_map(|delta| delta.current.clone()).collect();
            batch.push(Piece { span, frames });
        }
        Ok(batch)
    }
}

/// A span, and the one frame of each delta that may have changes in it, oldest first.
struct Piece {
    span: Span,
    frames: Vec<Arc<Accounts>>,
}

type Changes = Vec<(Key, Change<'static>)>;

/// A large contract lies in many pieces, each of which shows that it was once deleted. Its storage is wiped
/// only for the first, and `wiped` carries that over to the next batch.
fn write(
    batch: Vec<Piece>,
    version: &mut Version,
    wiped: &mut Option<Key>,
) -> Result<(), ReadError> {
    let pieces = batch.into_par_iter().map(|piece| piece.changes(version));
    let mut pieces = pieces.collect::<Result<Vec<Changes>, _>>()?;
    pieces.retain(|changes| !changes.is_empty());
    for index in 1..pieces.len() {
        let key = pieces[index][0].0;
        if let Some((_, earlier)) = pieces[index - 1].pop_if(|(earlier, _)| *earlier == key) {
            join(earlier, &mut pieces[index][0].1);
        }
    }
    let (lengths, mut changes) = (Vec::from_iter(pieces.iter().map(Vec::len)), Changes::new());
    let blank = |_| (Key::ZERO, Change::Deleted);
    (0..lengths.iter().sum()).into_par_iter().map(blank).collect_into_vec(&mut changes);
    let mut rest = &mut changes[..];
    let places = Vec::from_iter(lengths.iter().filter_map(|len| rest.split_off_mut(..*len)));
    places
        .into_par_iter()
        .zip(pieces)
        .for_each(|(place, mut piece)| place.swap_with_slice(&mut piece));

    let last = changes.last().filter(|(_, change)| wipes(change)).map(|(key, _)| *key);
    if let Some((key, Change::Other(first))) = changes.first_mut() {
        first.wipes_storage &= Some(*key) != *wiped;
    }
    *wiped = last.or(*wiped);
    version.write(&changes);
    Ok(())
}

fn wipes(change: &Change) -> bool {
    match change {
        Change::Wallet(..) => false,
        Change::Deleted => true,
        Change::Other(it) => it.wipes_storage,
    }
}

/// Adds to what one piece has of an account what the piece before had.
fn join(earlier: Change<'static>, later: &mut Change<'static>) {
    if let Change::Wallet(nonce, balance) = *later {
        let (code_hash, slots) = (KECCAK256_EMPTY, Slots::Keyed(Vec::new()));
        *later =
            Change::Other(Other { nonce, balance, code_hash, wipes_storage: false, slots }.into());
    }
    let Change::Other(later) = later else { return };
    later.wipes_storage |= wipes(&earlier);
    if let Change::Other(earlier) = earlier
        && let (Slots::Keyed(mut all), Slots::Keyed(runs)) = (earlier.slots, &mut later.slots)
    {
        all.append(runs);
        *runs = all;
    }
}

impl Piece {
    /// Its first and last accounts may have more in the pieces beside it, and the last of those is right
    /// about their other fields.
    fn changes(&self, base: &Version) -> Result<Changes, ReadError> {
        let mut entries = Vec::new();
        for frame in &self.frames {
            entries.extend(self.span.accounts().among(frame.entries()?));
        }
        // A root says nothing of whether the code behind a hash has arrived.
        let mut code_hashes = entries.iter().filter_map(|(_, delta)| delta.as_ref()?.code_hash);
        if code_hashes.any(|hash| !base.code.contains_key(&hash)) {
            return Err(ReadError::Damaged("an account's code is missing"));
        }
        entries.sort_by_key(|(key, _)| order(key));
        let mut changes = Vec::with_capacity(entries.len());
        changes.extend(
            entries.chunk_by(|a, b| a.0 == b.0).map(|run| (run[0].0, change(run, &self.span))),
        );
        Ok(changes)
    }
}

/// What all of an account's entries do, oldest first.
fn change(entries: &[&Entry], span: &Span) -> Change<'static> {
    let Some((key, Some(last))) = entries.last() else { return Change::Deleted };
    // Newest first, back to the last time that it was deleted.
    let deltas = entries.iter().rev().map_while(|(_, delta)| delta.as_ref());
    let wipes_storage = deltas.clone().count() < entries.len();
    let (nonce, balance) = (last.nonce, last.balance.into());
    if last.code_hash.is_none() && !wipes_storage && deltas.clone().all(|it| it.slots.is_empty()) {
        return Change::Wallet(nonce, balance);
    }
    let keys = span.slots_of(key);
    let slots =
        Slots::Keyed(vec![first_of_each(deltas.flat_map(|it| keys.among(&it.slots)).collect())]);
    let code_hash = last.code_hash.unwrap_or(KECCAK256_EMPTY);
    Change::Other(Other { nonce, balance, code_hash, wipes_storage, slots }.into())
}

/// The first value given for each key, in the keys' order.
fn first_of_each(mut slots: Vec<&(Key, Word)>) -> Vec<(Key, U256)> {
    slots.sort_by_key(|(key, _)| order(key));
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
