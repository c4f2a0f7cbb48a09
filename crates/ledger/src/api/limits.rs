//! Every bound on what a client may ask.

use std::time::Duration;

use kestrel_admission::jsonrpc::Limits;

pub const TRANSPORT: Limits = Limits {
    // Enough for the largest submission, as JSON.
    request_bytes: 32 << 20,
    response_bytes: 64 << 20,
    unread_bytes: 1 << 30,
    batch_calls: 10_000,
    connections: 8_192,
    subscriptions_per_connection: 64,
    socket_buffer: 64,
};

/// For a command ID or a participant's name.
pub const NAME_BYTES: usize = 128;
pub const UPDATES_PER_PAGE: usize = 10_000;
pub const UPDATES_PER_DEFAULT_PAGE: usize = 1_000;
pub const UPDATES_PER_NOTIFICATION: usize = 500;
/// A notification waits while its connection has more than this to send.
pub const SUBSCRIBER_BYTES: usize = 256 << 10;
pub const ALLOCATIONS_PER_PAGE: usize = 1_000;
pub const ALLOCATIONS_PER_DEFAULT_PAGE: usize = 100;
/// A filtered listing returns early, with a cursor, after looking at this many.
pub const ALLOCATIONS_SCANNED_PER_PAGE: usize = 10_000;

/// Writes waiting to be replicated, on one replica. Beyond it the answer is `busy`.
pub const QUEUED_WRITES: usize = 131_072;
/// Writes in one Raft entry, which keeps each entry to a few milliseconds of applying.
pub const WRITES_PER_ENTRY: usize = 512;
/// Enough that a write seldom waits for an earlier one to be answered.
pub const ENTRIES_IN_FLIGHT: usize = 8;
/// More, for when the leader is far away.
pub const EXTRA_ENTRIES_IN_FLIGHT: usize = 4;
/// Banks' requests start while fewer writes than this are running on the replica. So this, and
/// not the length of any line, is what a builder's hold or commit can find ahead of it.
pub const RUNNING_WRITES: usize = 2_048;
/// A bank may have this many running, however full the replica is.
pub const ASSURED_WRITES: usize = 32;
/// A bank's line is served newest first once its oldest request has waited this long.
pub const STALE_LINE: Duration = Duration::from_millis(250);
/// After this in the line, the answer is `busy`.
pub const LONGEST_TURN_WAIT: Duration = Duration::from_secs(3);
/// Reads of history that run at once.
pub const HISTORY_READERS: usize = 4;

/// One party's calls that may run or wait on one replica. Beyond it the answer is `busy`.
pub const PARTY_CALLS: usize = 32_768;
/// How many of them run at once: all that another party's call can find ahead of it.
pub const PARTY_RUNNING_CALLS: usize = 1_024;
pub const PARTY_HISTORY_READERS: usize = 2;
pub const PARTY_SUBSCRIPTIONS: usize = 256;
