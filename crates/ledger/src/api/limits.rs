//! Every bound on what a client may ask.

use std::time::Duration;

use kestrel_admission::{Reserve, Resource, Shape, jsonrpc::Limits};

use crate::rules::MAX_NOTICES_PER_BANK;

pub const TRANSPORT: Limits = Limits {
    // Enough for a full block of legs with no payment details, as JSON. Builders do not use JSON.
    request_bytes: 32 << 20,
    response_bytes: 64 << 20,
    batch_calls: 10_000,
    subscriptions_per_connection: 64,
    socket_requests: 64,
};

/// In a call's parameter object. No method has half as many.
pub const FIELDS: usize = 32;
/// For a command ID or a participant's name.
pub const NAME_BYTES: usize = 128;
pub const UPDATES_PER_PAGE: usize = 10_000;
pub const UPDATES_PER_DEFAULT_PAGE: usize = 1_000;
pub const UPDATES_PER_NOTIFICATION: usize = 500;
/// Each is up to two entries, and an entry in camt up to 4 KB.
pub const UPDATES_PER_STATEMENT_PAGE: usize = 4_096;
pub const DAYS_PER_PAGE: usize = 1_000;
pub const ACTS_PER_PAGE: usize = 1_000;
pub const ALLOCATIONS_PER_PAGE: usize = 1_000;
pub const ALLOCATIONS_PER_DEFAULT_PAGE: usize = 100;
/// A listing returns early, with a cursor, after looking at this many updates.
pub const UPDATES_SCANNED_PER_LISTING: u64 = 65_536;

/// What an open allocation or deposit takes of a replica's memory, with its indexes and their slack.
pub const ALLOCATION_BYTES: usize = 512;
/// One in this many is set aside, in equal parts for each bank.
pub const SET_ASIDE_SHARE: usize = 8;

/// Writes waiting to be replicated, on one replica. Beyond it the answer is `busy`.
pub const QUEUED_WRITES: usize = 131_072;
/// Writes in one Raft entry, which keeps each entry to a few milliseconds of applying.
pub const WRITES_PER_ENTRY: usize = 512;
/// Enough that a write seldom waits for an earlier one to be answered.
pub const ENTRIES_IN_FLIGHT: usize = 8;
/// More, for when the leader is far away.
pub const EXTRA_ENTRIES_IN_FLIGHT: usize = 4;
/// The first results of repeated writes are read this many at a time, on this many threads.
pub const REPEATS_PER_READ: usize = 256;
pub const REPEAT_READERS: usize = 2;
/// After this in line, the answer is `busy`.
pub const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// Banks' running writes. This, and not the length of any line, is what a builder's hold or commit
/// can find ahead of it.
pub const WRITES: Shape = Shape {
    name: "writes",
    resource: Resource::Writes,
    capacity: 2_560,
    client_share: 1_280,
    reserve: Reserve { capacity: 1_024, per_connection: 32, longest_use: None },
    longest_wait: LONGEST_WAIT,
};
/// The writes that have left that budget, and wait for a builder to pass their notices.
pub const WAITING_WRITES: Shape = Shape {
    name: "waiting_writes",
    resource: Resource::Memory,
    capacity: 4 * MAX_NOTICES_PER_BANK,
    client_share: MAX_NOTICES_PER_BANK / 2,
    reserve: Reserve::NONE,
    longest_wait: Duration::ZERO,
};
/// Every other running call.
pub const CALLS: Shape = Shape {
    name: "calls",
    resource: Resource::Memory,
    capacity: 16_384,
    client_share: 2_048,
    reserve: Reserve::for_each(16),
    longest_wait: LONGEST_WAIT,
};
/// Reads of history that run at once.
pub const HISTORY_READERS: Shape = Shape {
    name: "history",
    resource: Resource::Cpu,
    capacity: 4,
    client_share: 2,
    reserve: Reserve::NONE,
    longest_wait: LONGEST_WAIT,
};
/// Those that wait for the archive at once.
pub const ARCHIVE_READERS: Shape = Shape {
    name: "archive",
    resource: Resource::SlowReads,
    longest_wait: Duration::from_secs(5),
    ..HISTORY_READERS
};
/// Calls that need the archive, such as old repeats and returns of old withdrawals.
pub const ARCHIVE_WAITERS: Shape = Shape { name: "old_repeats", ..CALLS };
/// Notifications that are being fetched from the archive, or have been and wait for their socket.
pub const OLD_UPDATES: Shape =
    Shape { name: "old_updates", resource: Resource::SlowReads, client_share: 2, ..SUBSCRIPTIONS };
/// Only each party's number is bounded.
pub const SUBSCRIPTIONS: Shape = Shape {
    name: "subscriptions",
    resource: Resource::Memory,
    capacity: usize::MAX,
    client_share: 256,
    reserve: Reserve::NONE,
    longest_wait: Duration::ZERO,
};

pub const WALLETS_PER_PAGE: usize = 1_000;
