//! The ledger's tables. Numbers in keys are big-endian, so rows lie in their order.
//!
//! Format 2 has the tables of format 1, and reads each of its rows as it is.

use kestrel_raft::Table;

/// Two rows: balances, the chain record, tokens, bars and counters.
pub const ROOT: Table = Table("root");
/// Allocation ID → an allocation or deposit that can still change.
pub const OPEN: Table = Table("open");
/// Allocation ID → an allocation or deposit that has ended.
pub const ENDED: Table = Table("ended");
/// Bank and the number of its `created` update → allocation ID.
pub const LISTINGS: Table = Table("listings");
/// Page number → consecutive entries of the hold list, or under version 1, holds.
pub const HOLDS: Table = Table("holds");
/// Transaction hash and legs digest → a denial. It is empty once version 1 has ended.
pub const DENIALS: Table = Table("denials");
/// Withdrawal or deposit ID → its settlement.
pub const SETTLED: Table = Table("settled");
/// Party and command ID → the action and its first result.
pub const COMMANDS: Table = Table("commands");
/// Party and chunk number → consecutive updates.
pub const UPDATES: Table = Table("updates");
/// Block number → header and manifest.
pub const PROPOSALS: Table = Table("proposals");
/// Block number → the submission that committed it.
pub const SUBMISSIONS: Table = Table("submissions");
/// Block number → what its submission was examined against.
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
];

pub const UNORDERED: &[Table] = &[OPEN, ENDED, SETTLED, COMMANDS];

/// The lowest key of any table, for reading all of one.
pub const FIRST_KEY: &[u8] = &[0];
