//! How release 0.1.0 stored records. Its entries still write chunks, which then move to segments.

use bytes::Bytes;
use kestrel_protocol::{
    Position,
    batch::BatchHeader,
    log::{Entry, Record},
};
use kestrel_raft::{ReadTables, Table, Tables, decode, encode};
use serde::Serialize;

use crate::history::StoredBatch;

/// Chunks, by the position at which each ends, so a scan from any position starts at its chunk.
pub(crate) const CHUNKS: Table = Table("chunks");

/// A chunk is closed by the record that takes it to this size, or by the end of its command.
const CHUNK_BYTES: usize = 128 << 10;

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

    pub fn delete(&self, tables: &mut dyn Tables) {
        tables.delete(CHUNKS, &self.end.0.to_be_bytes());
    }

    /// The time of its last record.
    pub fn timestamp_ms(&self) -> u64 {
        decode(&self.clone().starting_at(Position(self.end.0 - 1)).records)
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

impl From<Chunk> for StoredBatch {
    fn from(Chunk { first, end, tx_bytes_before, records }: Chunk) -> Self {
        let start = encode(&(tx_bytes_before, BatchHeader::Records { count: end.0 - first.0 }));
        Self::from_row((end, [start, records].concat().into()))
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
    /// Whether it holds a cut or a control record.
    pub urgent: bool,
}

impl Writer {
    pub fn new(end: Position, tx_bytes: u64) -> Self {
        let (closed, open) = Default::default();
        Self { closed, open, first: end, tx_bytes_before: tx_bytes, end, tx_bytes, urgent: false }
    }

    /// Adds anything that encodes as a [`Record`]. Only a transaction has `tx_bytes`.
    pub fn push_encoded(&mut self, record: &impl Serialize, tx_bytes: Option<usize>) {
        postcard::to_io(record, &mut self.open).expect("a record encodes");
        self.end = self.end.next();
        self.tx_bytes += tx_bytes.unwrap_or(0) as u64;
        self.urgent |= tx_bytes.is_none();
        if self.open.len() >= CHUNK_BYTES {
            self.close();
        }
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
pub(crate) fn read(tables: &dyn ReadTables, from: Position) -> impl Iterator<Item = Chunk> {
    tables.range(CHUNKS, &from.0.saturating_add(1).to_be_bytes(), None).map(Chunk::from_row)
}
