//! The records in the Raft log's files.
//!
//! A record is its body's length, a checksum of that length, the body, and a checksum of the body.
//! An entry's body ends with its commands, back to back, so that tables can point at them.

use std::{
    io::{self, ErrorKind},
    ops::Range,
};

use bytes::Bytes;
use kestrel_disk::SECTOR_BYTES;
use openraft::EntryPayload;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use kestrel_raft_rules::types::Entry;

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

/// The whole records at the start of a file, and the place of a bad one that follows them. That is
/// only its header if the header is bad, and may run past the file's end.
fn scan(file: &Bytes) -> (Vec<Bytes>, Option<Range<usize>>) {
    let (mut records, mut start) = (Vec::new(), 0);
    while start < file.len() {
        let length = file[start..].first_chunk().and_then(|found: &[u8; HEADER_BYTES]| {
            let length = u64::from_le_bytes(*found) as u32;
            (*found == header(length)).then_some(length as usize + TRAILER_BYTES)
        });
        let end = start + HEADER_BYTES + length.unwrap_or(0);
        let is_whole = |record: &[u8]| xxh3_64(body(record)) == checksum(record);
        if length.is_none() || !file.get(start..end).is_some_and(is_whole) {
            return (records, Some(start..end));
        }
        records.push(file.slice(start..end));
        start = end;
    }
    (records, None)
}

/// Whether the `bad` record breaks off or runs into zeros, and what there is of it may be right.
fn is_torn(file: &[u8], bad: Range<usize>) -> bool {
    let written = file.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    // A whole checksum can end in a zero too, so the part of it that is there has to match.
    let (body, trailer) = (bad.start + HEADER_BYTES, bad.end - TRAILER_BYTES);
    let is_right_so_far =
        || xxh3_64(&file[body..trailer]).to_le_bytes().starts_with(&file[trailer..written]);
    written < bad.end && (bad.len() == HEADER_BYTES || written <= trailer || is_right_so_far())
}

/// Completes the checksum of a last record, if only zeros follow a first half that matches. A flipped
/// bit can leave the same bytes as such a tear, and keeping the record is right after either.
pub fn mend(file: Bytes) -> Bytes {
    let (_, Some(bad)) = scan(&file) else { return file };
    let is_there = bad.len() > HEADER_BYTES && bad.end <= file.len();
    if !is_there || !is_torn(&file, bad.clone()) {
        return file;
    }
    let whole = xxh3_64(body(&file[bad.clone()]));
    if whole as u32 != checksum(&file[bad.clone()]) as u32 {
        return file;
    }
    [&file[..bad.end - TRAILER_BYTES], &whole.to_le_bytes()].concat().into()
}

/// The whole records in a file. If it `may_be_torn`, its last may break off or run into zeros.
pub fn split(file: &Bytes, may_be_torn: bool) -> io::Result<Vec<Bytes>> {
    match scan(file) {
        (_, Some(bad)) if !(may_be_torn && is_torn(file, bad.clone())) => {
            Err(damaged(format!("the record at byte {} does not match its checksum", bad.start)))
        }
        (records, _) => Ok(records),
    }
}

/// The records before a file's first bad one, if a sector of that is blank. The sector in which it
/// begins may have kept what an earlier write put there.
pub fn before_hole(file: &Bytes) -> Option<Vec<Bytes>> {
    let (records, bad) = scan(file);
    let bad = bad?;
    let mut sectors = (bad.start / SECTOR_BYTES * SECTOR_BYTES..bad.end).step_by(SECTOR_BYTES);
    let is_blank = |start: usize| {
        let sector = file.get(start.max(bad.start)..start + SECTOR_BYTES);
        sector.is_some_and(|sector| sector.iter().all(|byte| *byte == 0))
    };
    sectors.any(is_blank).then_some(records)
}

/// The last whole record, wherever it starts. A command could imitate one, so it is not for entries.
pub fn last_whole(file: &Bytes) -> Option<Bytes> {
    (0..file.len()).rev().find_map(|start| scan(&file.slice(start..)).0.pop())
}
