//! Every bound on what a client may ask.

/// Enough for the largest submission, as JSON.
pub const REQUEST_BYTES: u32 = 32 << 20;
/// For one reply, and for the replies of one batch together.
pub const RESPONSE_BYTES: u32 = 64 << 20;
pub const BATCH_CALLS: u32 = 10_000;
/// Open WebSockets and HTTP requests in progress. Beyond it the answer is HTTP 429.
pub const CONNECTIONS: u32 = 8_192;
pub const SUBSCRIPTIONS_PER_CONNECTION: u32 = 64;
/// Messages queued for one WebSocket. When they are, its subscriptions wait where they stand.
pub const QUEUED_MESSAGES: u32 = 32;

/// For a command ID or a participant's name.
pub const NAME_BYTES: usize = 128;
pub const UPDATES_PER_PAGE: usize = 10_000;
pub const UPDATES_PER_DEFAULT_PAGE: usize = 1_000;
pub const UPDATES_PER_NOTIFICATION: usize = 500;
pub const ALLOCATIONS_PER_PAGE: usize = 1_000;
pub const ALLOCATIONS_PER_DEFAULT_PAGE: usize = 100;
/// A filtered listing returns early, with a cursor, after looking at this many.
pub const ALLOCATIONS_SCANNED_PER_PAGE: usize = 10_000;

/// Writes waiting to be replicated, on one replica. Beyond it the answer is `busy`.
pub const QUEUED_WRITES: usize = 131_072;
/// Writes in one Raft entry, which keeps each entry to a few milliseconds of applying.
pub const WRITES_PER_ENTRY: usize = 512;
pub const ENTRIES_IN_FLIGHT: usize = 2;
/// Reads of history that run at once, and that may run or wait. Beyond that the answer is `busy`.
pub const HISTORY_READERS: usize = 4;
pub const QUEUED_HISTORY_READS: usize = 4_096;
