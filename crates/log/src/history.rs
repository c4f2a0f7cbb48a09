//! The log's records on disk, and the batches made from them.
//!
//! A record is encoded once, when it is appended. Chunks and batches are those bytes joined, so
//! serving a follower is a copy.

use bytes::Bytes;
use kestrel_protocol::{
    Position,
    log::{Entry, LogBatch, Record},
};
use kestrel_raft::{ReadTables, Table, Tables, decode, encode};
use serde::Serialize;

/// Chunks, by the position at which each ends, so a scan from any position starts at its chunk.
pub(crate) const CHUNKS: Table = Table("chunks");

/// A chunk is closed by the record that takes it to this size, or by the end of its command.
const CHUNK_BYTES: usize = 128 << 10;

/// A batch is closed by the chunk that takes it to this size.
const BATCH_BYTES: usize = 1 << 20;

/// Consecutive encoded records.
#[derive(Clone, Debug)]
pub(crate) struct Chunk {
    pub first: Position,
    pub end: Position,
    /// The bytes of all transactions before `first`.
    pub tx_bytes_before: u64,
    pub records: Bytes,
}

impl Chunk {
    pub fn store(&self, tables: &mut dyn Tables) {
        let row = encode(&(self.first.0, self.tx_bytes_before, &self.records));
        tables.put(CHUNKS, &self.end.0.to_be_bytes(), row);
    }

    fn from_row((key, row): (Bytes, Bytes)) -> Self {
        let end = u64::from_be_bytes(key[..].try_into().expect("a chunk's key is a position"));
        let (first, tx_bytes_before, records): (u64, u64, &[u8]) =
            postcard::from_bytes(&row).expect("a stored chunk decodes");
        let records = row.slice_ref(records);
        Self { first: Position(first), end: Position(end), tx_bytes_before, records }
    }

    /// Drops the records before `from`.
    pub fn starting_at(mut self, from: Position) -> Self {
        while self.first < from.min(self.end) {
            let (record, rest) = postcard::take_from_bytes::<Record>(&self.records)
                .expect("a stored record decodes");
            self.tx_bytes_before += tx_bytes(&record).unwrap_or(0) as u64;
            self.records = self.records.slice(self.records.len() - rest.len()..);
            self.first = self.first.next();
        }
        self
    }
}

/// Gathers one command's records into chunks.
pub(crate) struct Writer {
    closed: Vec<Chunk>,
    open: Vec<u8>,
    first: Position,
    tx_bytes_before: u64,
    pub end: Position,
    /// The bytes of all transactions before `end`.
    pub tx_bytes: u64,
    /// Whether it holds a cut or a control record, which followers are waiting for.
    pub urgent: bool,
}

impl Writer {
    pub fn new(end: Position, tx_bytes: u64) -> Self {
        let (closed, open) = Default::default();
        Self { closed, open, first: end, tx_bytes_before: tx_bytes, end, tx_bytes, urgent: false }
    }

    pub fn push(&mut self, record: &Record) -> Position {
        self.push_encoded(record, tx_bytes(record))
    }

    /// Adds anything that encodes as a [`Record`]. Only a transaction has `tx_bytes`.
    pub fn push_encoded(&mut self, record: &impl Serialize, tx_bytes: Option<usize>) -> Position {
        let position = self.end;
        postcard::to_io(record, &mut self.open).expect("a record encodes");
        self.end = position.next();
        self.tx_bytes += tx_bytes.unwrap_or(0) as u64;
        self.urgent |= tx_bytes.is_none();
        if self.open.len() >= CHUNK_BYTES {
            self.close();
        }
        position
    }

    pub fn finish(mut self) -> Vec<Chunk> {
        if !self.open.is_empty() {
            self.close();
        }
        self.closed
    }

    fn close(&mut self) {
        self.closed.push(Chunk {
            first: std::mem::replace(&mut self.first, self.end),
            end: self.end,
            tx_bytes_before: std::mem::replace(&mut self.tx_bytes_before, self.tx_bytes),
            records: Bytes::copy_from_slice(&self.open),
        });
        self.open.clear();
    }
}

fn tx_bytes(record: &Record) -> Option<usize> {
    match &record.entry {
        Entry::Transaction(tx) => Some(tx.raw.len()),
        Entry::Cut | Entry::Control(_) => None,
    }
}

/// The stored chunks, from the one that holds `from`.
pub(crate) fn chunks(tables: &dyn ReadTables, from: Position) -> impl Iterator<Item = Chunk> {
    tables.range(CHUNKS, &from.0.saturating_add(1).to_be_bytes(), None).map(Chunk::from_row)
}

/// The record just before `position`, if the log has one there.
pub(crate) fn record_before(tables: &dyn ReadTables, position: Position) -> Option<Record> {
    let at = Position(position.0.checked_sub(1)?);
    Some(decode(&chunks(tables, at).next()?.starting_at(at).records))
}

/// As many of `chunks` as make one batch.
pub(crate) fn one_batch(chunks: impl Iterator<Item = Chunk>) -> Vec<Chunk> {
    let mut taken = Vec::new();
    let mut bytes = 0;
    for chunk in chunks {
        bytes += chunk.records.len();
        taken.push(chunk);
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    taken
}

/// An encoded [`LogBatch`].
pub(crate) struct Frame {
    pub bytes: Bytes,
    /// The position after its last record.
    pub next: Position,
}

impl Frame {
    /// Joins consecutive chunks, of which the first holds `from`. With none it is a heartbeat.
    pub fn join(from: Position, chunks: Vec<Chunk>, log_end: Position, generation: u64) -> Self {
        let next = chunks.last().map_or(from, |chunk| chunk.end);
        let mut parts = vec![encode(&(from, next.0 - from.0))];
        parts.extend(chunks.into_iter().map(|chunk| chunk.starting_at(from).records));
        parts.push(encode(&(log_end.max(next), generation)));
        Self { bytes: parts.concat().into(), next }
    }
}

/// The batch that a follower at `from` is sent next, by a log that ends at `log_end`.
pub(crate) fn read(tables: &dyn ReadTables, from: Position, log_end: Position) -> LogBatch {
    decode(&Frame::join(from, one_batch(chunks(tables, from)), log_end, 0).bytes)
}
