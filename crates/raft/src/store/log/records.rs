//! The records in the Raft log's files.
//!
//! A record is its body's length, a checksum of that length, the body, and a checksum of the body.
//! An entry's body ends with its commands, back to back, so that tables can point at them.

use std::io::{self, ErrorKind};

use bytes::Bytes;
use openraft::EntryPayload;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::types::Entry;

const HEADER_BYTES: usize = 8;
pub const TRAILER_BYTES: usize = 8;

pub fn damaged(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

fn header(body_bytes: u32) -> [u8; HEADER_BYTES] {
    let check = xxh3_64(&body_bytes.to_le_bytes()) as u32;
    (u64::from(check) << 32 | u64::from(body_bytes)).to_le_bytes()
}

/// Adds a record whose body is `value` and then `rest`.
pub fn push(out: &mut Vec<u8>, value: &impl Serialize, rest: &[Bytes]) {
    let body = out.len() + HEADER_BYTES;
    out.resize(body, 0);
    postcard::to_io(value, &mut *out).expect("a record encodes");
    rest.iter().for_each(|part| out.extend_from_slice(part));
    let body_bytes = u32::try_from(out.len() - body).expect("a record is far below 4 GiB");
    out[body - HEADER_BYTES..body].copy_from_slice(&header(body_bytes));
    out.extend(xxh3_64(&out[body..]).to_le_bytes());
}

pub fn push_entry(out: &mut Vec<u8>, mut entry: Entry) {
    let commands = match &mut entry.payload {
        EntryPayload::Normal(batch) => std::mem::take(&mut batch.commands),
        _ => Vec::new(),
    };
    push(out, &(entry, Vec::from_iter(commands.iter().map(Bytes::len))), &commands);
}

pub fn body(record: &[u8]) -> &[u8] {
    &record[HEADER_BYTES..record.len() - TRAILER_BYTES]
}

pub fn checksum(record: &[u8]) -> u64 {
    u64::from_le_bytes(*record.last_chunk().expect("a record ends with its checksum"))
}

pub fn entry(record: &Bytes) -> io::Result<Entry> {
    let ((mut entry, lengths), mut rest): ((Entry, Vec<usize>), _) =
        postcard::take_from_bytes(body(record)).map_err(damaged)?;
    if let EntryPayload::Normal(batch) = &mut entry.payload {
        let command = |length| Some(record.slice_ref(rest.split_off(..length)?));
        let commands: Option<_> = lengths.into_iter().map(command).collect();
        batch.commands = commands.ok_or_else(|| damaged("a command is cut short"))?;
    }
    Ok(entry)
}

/// The whole records in a file. If it `may_be_torn`, its last may break off or run into zeros.
pub fn split(file: &Bytes, may_be_torn: bool) -> io::Result<Vec<Bytes>> {
    let (mut records, mut start) = (Vec::new(), 0);
    while start < file.len() {
        let length = file[start..].first_chunk().and_then(|found: &[u8; HEADER_BYTES]| {
            let length = u64::from_le_bytes(*found) as u32;
            (*found == header(length)).then_some(length as usize + TRAILER_BYTES)
        });
        let end = start + HEADER_BYTES + length.unwrap_or(0);
        let is_whole = |record: &[u8]| xxh3_64(body(record)) == checksum(record);
        if length.is_none() || !file.get(start..end).is_some_and(is_whole) {
            let is_torn = may_be_torn && file.iter().skip(end - 1).all(|byte| *byte == 0);
            let cause = format!("the record at byte {start} does not match its checksum");
            return if is_torn { Ok(records) } else { Err(damaged(cause)) };
        }
        records.push(file.slice(start..end));
        start = end;
    }
    Ok(records)
}
