//! The record of each committed block. Reading it takes only tables, so it holds up nobody.

use kestrel_machine::{Bytes, ReadTables, Table, Tables, decode, encode};
use kestrel_protocol::{
    Leg, Proposal, StoredSubmission, Submission,
    judge::{GetSettledIds, SettledIds, fingerprint},
    v1,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Command, Entry, Ledger, ValidationContext,
    filing::read_legs,
    history::{Key, Subject},
    stand_ins::read_excuses,
    tables::{FINGERPRINTS, PROPOSALS, SUBMISSIONS},
};

/// Starts each row that holds a header. A row of format 1 starts with the header's length instead,
/// whose first byte is 128 or more, so old rows are read as they are and never rewritten.
const ROW_FORMAT: u8 = 2;

/// A reply ends with the block that takes it to either of these.
const SETTLED_IDS_PER_REPLY: usize = 65_536;
const BLOCKS_PER_REPLY: u64 = 1_024;

#[derive(Serialize, Deserialize)]
struct SubmissionRow(#[serde(with = "StoredSubmission")] Submission);

impl From<v1::Submission> for SubmissionRow {
    fn from(old: v1::Submission) -> Self {
        Self(old.into())
    }
}

impl Entry {
    /// The block that this entry asks to commit.
    pub fn into_commit(self) -> Option<Proposal> {
        let Self::V2(Command::Commit(admitted)) = self else { return None };
        let Submission { header, manifest, .. } = admitted.0.submission;
        Some(Proposal { header, manifest })
    }
}

impl Ledger {
    /// The table that [`read_proposal`] reads, in the order of the blocks.
    pub const PROPOSALS: Table = PROPOSALS;

    /// Records all of a block but its submission.
    pub(super) fn record_block(
        &mut self,
        Submission { header, manifest, .. }: &Submission,
        context: &ValidationContext,
        tables: &mut dyn Tables,
    ) {
        let key = header.number.to_be_bytes();
        self.record_history(Key(Subject::Context, &key), &encode(context), tables);
        let proposal = Proposal { header: header.clone(), manifest: manifest.clone() };
        tables.put(PROPOSALS, &key, encode(&(ROW_FORMAT, proposal)));
    }

    pub(super) fn record_submission(&mut self, submission: &Submission, tables: &mut dyn Tables) {
        let (key, row) = (
            submission.header.number.to_be_bytes(),
            encode(&(ROW_FORMAT, SubmissionRow(submission.clone()))),
        );
        self.record_history(Key(Subject::Submission, &key), &row, tables);
    }
}

pub(super) fn pack_fingerprints<'a>(
    legs: impl Iterator<Item = &'a Leg>,
) -> impl Iterator<Item = u8> {
    legs.flat_map(|leg| fingerprint(leg.id).to_be_bytes())
}

/// Those of a submission that release 0.1.0 stored.
pub(super) fn old_fingerprints(row: &[u8]) -> Bytes {
    pack_fingerprints(decode_submission(row).legs.iter()).collect()
}

fn decode_either<New: DeserializeOwned, Old: DeserializeOwned + Into<New>>(row: &[u8]) -> New {
    row.strip_prefix(&[ROW_FORMAT]).map_or_else(|| decode::<Old>(row).into(), decode)
}

fn decode_submission(row: &[u8]) -> Submission {
    decode_either::<SubmissionRow, v1::Submission>(row).0
}

pub fn read_proposal(number: u64, tables: &dyn ReadTables) -> Option<Proposal> {
    let row = tables.get(PROPOSALS, &number.to_be_bytes())?;
    Some(decode_either::<_, v1::Proposal>(&row))
}

/// `None` too for a head that is [yet to be filed](Ledger::unfiled_block).
pub fn read_submission(number: u64, tables: &dyn ReadTables) -> Option<Submission> {
    let mut submission =
        decode_submission(&Key(Subject::Submission, &number.to_be_bytes()).read(tables)?);
    submission.legs.append(&mut read_legs(number, tables));
    Some(submission)
}

/// The parent and the confirming participants that a committed block faced.
pub fn read_context(number: u64, tables: &dyn ReadTables) -> Option<ValidationContext> {
    let context = decode(&Key(Subject::Context, &number.to_be_bytes()).read(tables)?);
    Some(ValidationContext { covers: read_excuses(number, tables).into(), ..context })
}

fn read_fingerprints(number: u64, tables: &dyn ReadTables) -> Option<Bytes> {
    let key = number.to_be_bytes();
    let old = || tables.get(SUBMISSIONS, &key).map(|row| old_fingerprints(&row));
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
