//! The log's batches as they are stored, and the messages that are made from them.
//!
//! A batch is encoded once, when it is appended. Segments and messages are those bytes joined, so
//! serving a follower is a copy.

use bytes::Bytes;
use kestrel_protocol::{
    Position,
    batch::{Batch, BatchHeader, EncodedLogBatch},
    encoding,
    log::Record,
};
use kestrel_raft::{ReadTables, decode};
use kestrel_retention::{Segment, holding};

use crate::v1::chunks;

/// A message is closed by the batch that takes it to this size, once unpacked.
const FRAME_BYTES: usize = 1 << 20;
/// What unpacking adds to a transaction's own bytes.
const UNPACKED_RECORD_BYTES: usize = 128;

/// A [`Batch`] with its place in the log.
#[derive(Clone, Debug)]
pub(crate) struct StoredBatch {
    pub first: Position,
    pub end: Position,
    /// The bytes of all transactions before `first`.
    pub tx_bytes_before: u64,
    /// That number and then the batch: the value of a segment's row, whose own number is `end`.
    pub row: Bytes,
    batch_at: usize,
    unpacked_bytes: usize,
}

impl StoredBatch {
    pub fn new(first: Position, tx_bytes_before: u64, batch: &Batch) -> Self {
        let (count, size) = match batch {
            Batch::Records(records) => (records.len() as u64, 0),
            Batch::Transactions { txs, .. } => (txs.count.into(), txs.bytes.len()),
        };
        let row = postcard::to_io(&(tx_bytes_before, batch), Vec::with_capacity(size + 48));
        Self::from_row((Position(first.0 + count), row.expect("a batch encodes").into()))
    }

    pub fn from_row((Position(end), row): (Position, Bytes)) -> Self {
        let (tx_bytes_before, batch) = postcard::take_from_bytes(&row).expect("a row decodes");
        let (count, unpacked_bytes) = match decode(batch) {
            BatchHeader::Records { count } => (count, batch.len()),
            BatchHeader::Transactions { count, raw_bytes, .. } => {
                (count.into(), raw_bytes as usize + count as usize * UNPACKED_RECORD_BYTES)
            }
        };
        let (first, end, batch_at) =
            (Position(end - count), Position(end), row.len() - batch.len());
        Self { first, end, tx_bytes_before, row, batch_at, unpacked_bytes }
    }

    fn batch(&self) -> &[u8] {
        &self.row[self.batch_at..]
    }

    pub fn decode(&self) -> Batch {
        decode(self.batch())
    }

    pub fn record(&self, at: Position) -> Option<Record> {
        let index = at.0.checked_sub(self.first.0)?;
        self.decode().into_records().into_iter().nth(index as usize)
    }
}

/// Where the records from some position on are.
pub(crate) enum Found<'a> {
    /// Consecutive batches from the one that holds it, which may stop short of the log's end.
    Here(Box<dyn Iterator<Item = StoredBatch> + 'a>),
    Archived(Segment),
}

pub(crate) fn find(tables: &dyn ReadTables, from: Position) -> Found<'_> {
    match holding(tables, from) {
        Some(segment) if segment.is_dropped => Found::Archived(segment),
        Some(segment) => {
            Found::Here(Box::new(segment.rows(tables, from).map(StoredBatch::from_row)))
        }
        None => Found::Here(Box::new(chunks::read(tables, from).map(StoredBatch::from))),
    }
}

/// The batches from the one that holds `from`, for as long as this disk has them.
pub(crate) fn for_each(
    tables: &dyn ReadTables,
    mut from: Position,
    mut visit: impl FnMut(StoredBatch),
) {
    while let Ok(batches) = find(tables, from).one_frame()
        && let Some(last) = batches.last()
    {
        from = last.end;
        batches.into_iter().for_each(&mut visit);
    }
}

impl Found<'_> {
    /// The first batch, if it is on this disk.
    pub fn first(self) -> Option<StoredBatch> {
        if let Self::Here(mut batches) = self { batches.next() } else { None }
    }

    /// As many batches as make one message.
    pub fn one_frame(self) -> Result<Vec<StoredBatch>, Box<Segment>> {
        match self {
            Self::Here(batches) => Ok(one_frame(batches)),
            Self::Archived(segment) => Err(segment.into()),
        }
    }
}

pub(crate) fn one_frame(batches: impl Iterator<Item = StoredBatch>) -> Vec<StoredBatch> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for batch in batches {
        bytes += batch.unpacked_bytes;
        taken.push(batch);
        if bytes >= FRAME_BYTES {
            break;
        }
    }
    taken
}

/// An encoded [`LogBatch`](kestrel_protocol::log::LogBatch).
pub(crate) struct Frame {
    pub bytes: Bytes,
    /// The position after its last record.
    pub next: Position,
}

impl Frame {
    /// Joins consecutive batches, of which the first holds `from`. With none it is a heartbeat.
    pub fn join(
        from: Position,
        batches: &[StoredBatch],
        log_end: Position,
        generation: u64,
    ) -> Self {
        let first = batches.first().map_or(from, |batch| batch.first);
        let next = batches.last().map_or(from, |batch| batch.end);
        let batches = Vec::from_iter(batches.iter().map(StoredBatch::batch)).concat().into();
        let message = EncodedLogBatch { first, batches, end: log_end.max(next), generation };
        Self { bytes: encoding::encode(&message).expect("bytes can be encoded").into(), next }
    }
}
