//! The record of each committed block. Reading it takes only tables, so it holds up nobody.

use kestrel_protocol::{
    Proposal, Submission,
    judge::{GetSettledIds, SettledIds, fingerprint},
    v1,
};
use kestrel_raft::{ReadTables, Table, Tables, decode, encode};
use serde::de::DeserializeOwned;

use super::{
    ValidationContext,
    tables::{BASES, PROPOSALS, SUBMISSIONS},
};

/// Starts each row that holds a header. A row of format 1 starts with the header's length instead,
/// whose first byte is 128 or more, so old rows are read as they are and never rewritten.
const ROW_FORMAT: u8 = 2;

/// A reply ends with the block that takes it to either of these.
const SETTLED_IDS_PER_REPLY: usize = 65_536;
const BLOCKS_PER_REPLY: u64 = 1_024;

pub(super) fn archive(
    submission: Submission,
    context: &ValidationContext,
    tables: &mut dyn Tables,
) {
    let key = submission.header.number.to_be_bytes();
    tables.put(BASES, &key, encode(context));
    tables.put(SUBMISSIONS, &key, encode(&(ROW_FORMAT, &submission)));
    let proposal = Proposal { header: submission.header, manifest: submission.manifest };
    tables.put(PROPOSALS, &key, encode(&(ROW_FORMAT, proposal)));
}

fn read<New: DeserializeOwned, Old: DeserializeOwned + Into<New>>(
    table: Table,
    number: u64,
    tables: &dyn ReadTables,
) -> Option<New> {
    let row = tables.get(table, &number.to_be_bytes())?;
    Some(row.strip_prefix(&[ROW_FORMAT]).map_or_else(|| decode::<Old>(&row).into(), decode))
}

pub fn read_proposal(number: u64, tables: &dyn ReadTables) -> Option<Proposal> {
    read::<_, v1::Proposal>(PROPOSALS, number, tables)
}

pub fn read_submission(number: u64, tables: &dyn ReadTables) -> Option<Submission> {
    read::<_, v1::Submission>(SUBMISSIONS, number, tables)
}

/// The parent and the confirming participants that a committed block faced.
pub fn read_context(number: u64, tables: &dyn ReadTables) -> Option<ValidationContext> {
    tables.get(BASES, &number.to_be_bytes()).map(|row| decode(&row))
}

pub fn read_settled_ids(call: GetSettledIds, tables: &dyn ReadTables) -> SettledIds {
    // Block 0 has no commit.
    let from = call.from.max(1);
    let mut reply = SettledIds { fingerprints: Vec::new(), next: from };
    while reply.next - from < BLOCKS_PER_REPLY
        && reply.fingerprints.len() < SETTLED_IDS_PER_REPLY
        && let Some(submission) = read_submission(reply.next, tables)
    {
        reply.fingerprints.extend(submission.legs.iter().map(|leg| fingerprint(leg.id)));
        reply.next += 1;
    }
    reply
}
