//! The record of each committed block. Reading it takes only tables, so it holds up nobody.

use kestrel_protocol::{
    Proposal, Submission,
    judge::{GetSettledIds, SettledIds, fingerprint},
    v1,
};
use kestrel_raft::{Bytes, ReadTables, Tables, decode, encode};
use serde::de::DeserializeOwned;

use super::{
    Ledger, Migration, ValidationContext,
    history::{Key, Subject},
    tables::{FINGERPRINTS, PROPOSALS, SUBMISSIONS},
};

/// Starts each row that holds a header. A row of format 1 starts with the header's length instead,
/// whose first byte is 128 or more, so old rows are read as they are and never rewritten.
const ROW_FORMAT: u8 = 2;

/// A reply ends with the block that takes it to either of these.
const SETTLED_IDS_PER_REPLY: usize = 65_536;
const BLOCKS_PER_REPLY: u64 = 1_024;

impl Ledger {
    pub(super) fn record_block(
        &mut self,
        submission: Submission,
        context: &ValidationContext,
        tables: &mut dyn Tables,
    ) {
        let key = submission.header.number.to_be_bytes();
        let row = encode(&(ROW_FORMAT, &submission));
        self.record_history(Key(Subject::Submission, &key), &row, tables);
        self.record_history(Key(Subject::Context, &key), &encode(context), tables);
        if *self.migration() != Migration::NotBegun {
            put_fingerprints(&submission, tables);
        }
        let proposal = Proposal { header: submission.header, manifest: submission.manifest };
        tables.put(PROPOSALS, &key, encode(&(ROW_FORMAT, proposal)));
    }
}

fn fingerprints(submission: &Submission) -> Bytes {
    submission.legs.iter().flat_map(|leg| fingerprint(leg.id).to_be_bytes()).collect()
}

pub(super) fn put_fingerprints(submission: &Submission, tables: &mut dyn Tables) {
    tables.put(FINGERPRINTS, &submission.header.number.to_be_bytes(), fingerprints(submission));
}

fn decode_either<New: DeserializeOwned, Old: DeserializeOwned + Into<New>>(row: &[u8]) -> New {
    row.strip_prefix(&[ROW_FORMAT]).map_or_else(|| decode::<Old>(row).into(), decode)
}

pub(super) fn decode_submission(row: &[u8]) -> Submission {
    decode_either::<_, v1::Submission>(row)
}

pub fn read_proposal(number: u64, tables: &dyn ReadTables) -> Option<Proposal> {
    let row = tables.get(PROPOSALS, &number.to_be_bytes())?;
    Some(decode_either::<_, v1::Proposal>(&row))
}

pub fn read_submission(number: u64, tables: &dyn ReadTables) -> Option<Submission> {
    Key(Subject::Submission, &number.to_be_bytes()).read(tables).map(|row| decode_submission(&row))
}

/// The parent and the confirming participants that a committed block faced.
pub fn read_context(number: u64, tables: &dyn ReadTables) -> Option<ValidationContext> {
    Key(Subject::Context, &number.to_be_bytes()).read(tables).map(|row| decode(&row))
}

fn read_fingerprints(number: u64, tables: &dyn ReadTables) -> Option<Bytes> {
    let key = number.to_be_bytes();
    let old = || tables.get(SUBMISSIONS, &key).map(|row| fingerprints(&decode_submission(&row)));
    tables.get(FINGERPRINTS, &key).or_else(old)
}

pub fn read_settled_ids(call: GetSettledIds, tables: &dyn ReadTables) -> SettledIds {
    // Block 0 has no commit.
    let from = call.from.max(1);
    let mut reply = SettledIds { fingerprints: Vec::new(), next: from };
    while reply.next - from < BLOCKS_PER_REPLY
        && reply.fingerprints.len() < SETTLED_IDS_PER_REPLY
        && let Some(packed) = read_fingerprints(reply.next, tables)
    {
        reply.fingerprints.extend(packed.as_chunks().0.iter().copied().map(u64::from_be_bytes));
        reply.next += 1;
    }
    reply
}
