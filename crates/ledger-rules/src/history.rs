//! What has happened and can no longer change: statements, submissions, settlements and the results
//! of commands.
//!
//! Each is a *record* under a [`Key`]. Records are written once, in the order in which they arise,
//! to the rows of segments, which are archived and then dropped. An index on this disk gives each
//! key's row. The machine reads only the index, so it never needs the archive.

use kestrel_machine::{Bytes, Progress, ReadTables, Segment, Step, Table, Tables, decode, holding};
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{
    BankId, Payee,
    command_id::issued_ms,
    screening::RecentIds,
    tables::{self, DATED, DIGESTS, NUMBERED},
    v1::Migration,
};

/// A row is the unit of reading. It ends with its command, or with the record that takes it to this size.
const ROW_BYTES: usize = 16 << 10;
/// A segment is sealed at either of these. The second keeps its index small.
const SEGMENT_BYTES: u64 = 16 << 20;
const SEGMENT_ROWS: u64 = 4_096;
/// A dated command is remembered for this long past the window, which covers slow clocks and the
/// resends that follow an outage, however short the window is.
pub const DATED_GRACE_MS: u64 = 120_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Subject {
    /// Party and chunk number → consecutive updates.
    Updates,
    /// Block number → the submission that committed it.
    Submission,
    /// Block number → what its submission was examined against.
    Context,
    /// Withdrawal or deposit ID → its settlement. From version 2 on there is no such record, and the
    /// index gives the row of its `Legs`.
    Settlement,
    /// Party and command ID → the action and its first result.
    Command,
    /// Block number and piece number → some of the legs that it settled.
    Legs,
    /// The confirmers' epoch that it began → a participant's mandate or new key, as it was signed.
    Statement,
    /// Block number → who did not confirm it, and which statements allowed that.
    StoodIn,
}

impl Subject {
    /// Where release 0.1.0 kept these records, under the same keys.
    pub fn old_table(self) -> Option<Table> {
        match self {
            Self::Updates => Some(tables::UPDATES),
            Self::Submission => Some(tables::SUBMISSIONS),
            Self::Context => Some(tables::BASES),
            Self::Settlement => Some(tables::SETTLED),
            Self::Command => Some(tables::COMMANDS),
            Self::Legs | Self::Statement | Self::StoodIn => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Key<'a>(pub Subject, pub &'a [u8]);

/// The owner and the payee of a leg's source. From version 3 on they follow its row in the index.
pub(super) type Parties = (BankId, Payee);

/// A key of the index. The store keeps one of this size without an allocation.
struct IndexKey {
    table: Table,
    bytes: [u8; 20],
    len: usize,
}

impl IndexKey {
    fn new(table: Table, parts: [&[u8]; 2]) -> Self {
        let (mut bytes, len) = ([0; 20], parts[0].len() + parts[1].len());
        bytes[..parts[0].len()].copy_from_slice(parts[0]);
        bytes[parts[0].len()..len].copy_from_slice(parts[1]);
        Self { table, bytes, len }
    }

    fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Thirteen decimal digits fit in six bytes.
fn time_prefix(time_ms: u64) -> [u8; 6] {
    *time_ms.min((1 << 48) - 1).to_be_bytes().last_chunk().expect("a number has eight bytes")
}

impl Key<'_> {
    /// A withdrawal's digest is as long as an address. Two commands that shared a shorter one would
    /// be the same party's doing, and the second would only be refused. The two kinds differ in length.
    fn in_index(self) -> IndexKey {
        let Self(subject, key) = self;
        let digest = || *blake3::hash(key).as_bytes();
        match subject {
            Subject::Settlement => IndexKey::new(DIGESTS, [&digest()[..20], &[]]),
            Subject::Command => match issued_ms(&key[size_of::<u16>()..]) {
                Some(time_ms) => IndexKey::new(DATED, [&time_prefix(time_ms), &digest()[..14]]),
                None => IndexKey::new(DIGESTS, [&digest()[..16], &[]]),
            },
            _ => IndexKey::new(NUMBERED, [&[subject as u8], key]),
        }
    }

    fn row(self, tables: &dyn ReadTables) -> Option<Position> {
        let key = self.in_index();
        tables.get(key.table, key.bytes()).map(|row| Position(decode(&row)))
    }

    /// Whose the record is, if the index says so.
    pub fn parties(self, tables: &dyn ReadTables) -> Option<Parties> {
        let key = self.in_index();
        let entry = tables.get(key.table, key.bytes())?;
        postcard::from_bytes::<(u64, Parties)>(&entry).ok().map(|(_, parties)| parties)
    }

    pub fn in_old_table(self, tables: &dyn ReadTables) -> Option<Bytes> {
        tables.get(self.0.old_table()?, self.1)
    }

    pub fn exists(self, tables: &dyn ReadTables) -> bool {
        self.row(tables).is_some() || self.in_old_table(tables).is_some()
    }

    /// Panics if the record has been dropped, unless `tables` stand in for the archive.
    pub fn read(self, tables: &dyn ReadTables) -> Option<Bytes> {
        let in_segments = self.read_row(tables).and_then(|row| {
            let (_, value) = records(&row).find(|(key, _)| *key == self)?;
            Some(row.slice_ref(value))
        });
        in_segments.or_else(|| self.in_old_table(tables))
    }

    /// Whether it can be read without the archive.
    pub fn is_on_disk(self, tables: &dyn ReadTables) -> bool {
        self.row(tables).and_then(|at| holding(tables, at)).is_some_and(|it| !it.is_dropped)
    }

    /// The row that the index gives. A view may show an entry of the index that is newer than its rows.
    pub fn read_row(self, tables: &dyn ReadTables) -> Option<Bytes> {
        let position = self.row(tables)?;
        let segment = holding(tables, position)?;
        let row = segment.rows(tables, position).next();
        assert!(row.is_some() || !segment.is_dropped, "a dropped row needs the archive");
        Some(row?.1)
    }
}

pub(super) fn records(mut row: &[u8]) -> impl Iterator<Item = (Key<'_>, &[u8])> {
    std::iter::from_fn(move || {
        (!row.is_empty()).then(|| {
            let (subject, key, value);
            ((subject, key, value), row) = postcard::take_from_bytes(row).expect("a row decodes");
            (Key(subject, key), value)
        })
    })
}

/// The machine's part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    pub migration: Migration,
    /// `None` until the first row.
    progress: Option<Progress>,
    /// Commands that were issued before this are refused, so their results need not be kept.
    pub forgets_before_ms: u64,
    /// The records of the row that is being written. There are none between two commands.
    #[serde(skip)]
    row: Vec<u8>,
    #[serde(skip)]
    recent: RecentIds,
}

impl History {
    pub fn progress(&self) -> Option<Progress> {
        self.progress
    }

    /// The row that is written next.
    pub fn end(&self) -> Position {
        self.progress.map_or(Position(0), |progress| progress.open.end)
    }

    /// The key is known to be in no row before `screened`.
    pub fn has(&self, key: Key, screened: Option<Position>, tables: &dyn ReadTables) -> bool {
        if screened.is_some_and(|end| self.recent.rules_out(key.in_index().bytes.into(), end)) {
            return false;
        }
        match self.migration {
            Migration::Done => key.row(tables).is_some(),
            _ => key.exists(tables),
        }
    }

    /// Whether a command with this ID may have been applied and forgotten.
    pub fn has_forgotten(&self, command_id: &str) -> bool {
        issued_ms(command_id.as_bytes()).is_some_and(|time_ms| time_ms < self.forgets_before_ms)
    }

    /// Returns the record's row, unless it goes to an old table.
    pub fn put(
        &mut self,
        key: Key,
        value: &[u8],
        now_ms: u64,
        tables: &mut dyn Tables,
    ) -> Position {
        let Key(subject, bytes) = key;
        if let (Migration::NotBegun, Some(table)) = (&self.migration, subject.old_table()) {
            tables.put(table, bytes, Bytes::copy_from_slice(value));
            return Position::default();
        }
        // Nobody who wants a small record should have to read a large one.
        if value.len() >= ROW_BYTES {
            self.end_row(now_ms, tables);
        }
        for (header, part) in [(Some(subject as u8), bytes), (None, value)] {
            self.row.extend(header);
            postcard::to_io(&part.len(), &mut self.row).expect("a number encodes");
            self.row.extend_from_slice(part);
        }
        let row = self.end();
        self.index(key, row, None, tables);
        if self.row.len() >= ROW_BYTES {
            self.end_row(now_ms, tables);
        }
        row
    }

    pub fn index(
        &mut self,
        key: Key,
        row: Position,
        parties: Option<Parties>,
        tables: &mut dyn Tables,
    ) {
        let (key, mut value) = (key.in_index(), [0; 20]);
        let value = match parties {
            Some(parties) => postcard::to_slice(&(row.0, parties), &mut value),
            None => postcard::to_slice(&row.0, &mut value),
        };
        let value = value.expect("a number and two banks fit in 20 bytes");
        tables.put(key.table, key.bytes(), Bytes::copy_from_slice(value));
        if key.table != NUMBERED {
            self.recent.insert(key.bytes.into(), row);
        }
    }

    pub fn end_row(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        if self.row.is_empty() {
            return;
        }
        let progress =
            self.progress.get_or_insert_with(|| Progress::begin(Segment::indexed(), tables));
        let row = std::mem::replace(&mut self.row, Vec::with_capacity(2 * ROW_BYTES));
        let open = &mut progress.open;
        open.add(Position(open.end.0 + 1), row.into(), now_ms, tables);
        if open.bytes >= SEGMENT_BYTES || open.end.0 - open.first.0 >= SEGMENT_ROWS {
            progress.seal(tables);
        }
    }

    pub fn retain(&mut self, step: Step, now_ms: u64, tables: &mut dyn Tables) {
        self.end_row(now_ms, tables);
        if let Some(dropped) = self.progress.as_mut().and_then(|it| it.apply(step, tables)) {
            self.forgets_before_ms = dropped.last_ms.saturating_sub(DATED_GRACE_MS);
        }
    }

    pub fn drop_absent(&mut self, tables: &mut dyn Tables) {
        if let Some(progress) = &mut self.progress {
            progress.drop_absent(tables);
        }
    }

    /// Where the index's entries end for the commands that are now refused anyway.
    pub fn forgotten(&self) -> Option<(Table, Vec<u8>)> {
        (self.forgets_before_ms > 0).then(|| (DATED, time_prefix(self.forgets_before_ms).into()))
    }
}
