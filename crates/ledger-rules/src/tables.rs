//! The ledger's tables. Numbers in keys are big-endian, so rows lie in their order.
//!
//! Format 2 has the tables of format 1, and reads each of its rows as it is. Those that held history
//! are emptied by `migration`. Formats 3 and 4 add rows to [`ROOT`], and some commands.

use kestrel_machine::{SEGMENT_LIST, SEGMENTS, Table};

/// Balances, the chain record, tokens, bars and counters, and each party's latest updates.
pub const ROOT: Table = Table("root");
/// Allocation ID → an allocation or deposit that can still change.
pub const OPEN: Table = Table("open");
/// Page number → consecutive entries of the hold list, or under version 1, holds.
pub const HOLDS: Table = Table("holds");
/// Block number → header and manifest. They stay here, so that no follower needs the archive.
pub const PROPOSALS: Table = Table("proposals");
/// Block number → the fingerprints of its legs, which builders copy.
pub const FINGERPRINTS: Table = Table("fingerprints");
/// Digest of an ID → an allocation or deposit that has ended.
pub const CLOSED: Table = Table("closed");

/// These three give the row that holds a record of `history`: by its number, by a digest of its ID,
/// or for a dated command by its time and a digest. Only the last kind is ever deleted.
pub const NUMBERED: Table = Table("numbered");
pub const DIGESTS: Table = Table("digests");
pub const DATED: Table = Table("dated");

/// Only version 1 writes the rest. Allocation ID → an allocation or deposit that has ended.
pub const ENDED: Table = Table("ended");
/// Bank and the number of its `created` update → allocation ID.
pub const LISTINGS: Table = Table("listings");
/// Transaction hash and legs digest → a denial.
pub const DENIALS: Table = Table("denials");
/// Each of these has one kind of record of `history`.
pub const SETTLED: Table = Table("settled");
pub const COMMANDS: Table = Table("commands");
pub const UPDATES: Table = Table("updates");
pub const SUBMISSIONS: Table = Table("submissions");
pub const BASES: Table = Table("bases");

pub const ALL: &[Table] = &[
    ROOT,
    OPEN,
    ENDED,
    LISTINGS,
    HOLDS,
    DENIALS,
    SETTLED,
    COMMANDS,
    UPDATES,
    PROPOSALS,
    SUBMISSIONS,
    BASES,
    SEGMENTS,
    SEGMENT_LIST,
    NUMBERED,
    DIGESTS,
    DATED,
    CLOSED,
    FINGERPRINTS,
];
/// How many of them format 1 lacks.
pub const ADDED: usize = 7;

pub const UNORDERED: &[Table] = &[OPEN, ENDED, SETTLED, COMMANDS, DIGESTS, CLOSED];

/// The tables that grow with the chain's age.
pub const COLD: &[Table] = &[PROPOSALS, FINGERPRINTS, CLOSED, NUMBERED, DIGESTS];

/// The lowest key of any table, for reading all of one.
pub const FIRST_KEY: &[u8] = &[0];
