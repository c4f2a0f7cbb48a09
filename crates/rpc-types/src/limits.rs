//! Every bound that a client can meet. `docs/kestrel-api.md` lists the same figures.

use std::time::Duration;

use kestrel_admission::{GateShape, Reserve, Resource, Shape, jsonrpc};

pub const SERVER: jsonrpc::Limits = jsonrpc::Limits {
    request_bytes: 16 << 20,
    response_bytes: 128 << 20,
    batch_calls: 10_000,
    subscriptions_per_connection: 1_024,
    socket_requests: 256,
};

/// The JSON values in one call's parameters. Parsed, a value can take a hundred times its text.
pub const PARAM_VALUES: usize = 32_768;
/// The values in the parameters of running calls, but for calls with no more than [`FEW_VALUES`].
pub const PARSED_VALUES: Shape = Shape {
    name: "parameters",
    resource: Resource::Memory,
    capacity: 16 * PARAM_VALUES,
    client_share: 8 * PARAM_VALUES,
    reserve: Reserve { capacity: 2 * PARAM_VALUES, per_connection: 1_024, longest_use: None },
    longest_wait: READ_QUEUE_TIME,
};
pub const FEW_VALUES: usize = 32;
/// A receipt with more bytes of logs than this is rendered on a worker.
pub const BRIEF_RECEIPT_BYTES: usize = 16 << 10;

/// The newest full blocks are encoded once for all who ask, unless their replies may be this large.
pub const SHARED_BLOCKS: usize = 16;
pub const SHARED_BLOCK_BYTES: usize = 8 << 20;

/// Running calls, other than sends.
pub const CALLS: Shape = Shape {
    name: "calls",
    resource: Resource::Memory,
    capacity: 32_768,
    client_share: 16_384,
    reserve: Reserve::for_each(16),
    longest_wait: READ_QUEUE_TIME,
};
/// How long a call with which a wallet begins a payment waits for the request threads.
pub const BEGINNING_TIME: Duration = Duration::from_millis(800);
/// Sends from their arrival until they are in the log. No read takes any of it.
pub const SENDS: GateShape = GateShape {
    delay: Duration::from_millis(200),
    // With that delay, it outlasts an election in the log.
    patience: Duration::from_millis(700),
    light_per_s: 4_000.0,
    capacity: 32_768,
};
/// How long a record may wait in the log to be executed, before sends are held back.
pub const EXECUTION_DELAY: Duration = Duration::from_millis(800);
/// The same while sends are being shed, when the queue stands at its limit. Sites that are far apart
/// get more, up to the above.
pub const SHEDDING_EXECUTION_DELAY: Duration = Duration::from_millis(500);
/// A request's rejected sends past the first few are answered at this rate, which the whole node
/// shares. No answer waits past [`SEND_TIME`] for that.
pub const FREE_REJECTIONS: usize = 64;
pub const REJECTIONS_PER_S: u32 = 10_000;
/// Reads that wait for the archive, each on a thread of low priority.
pub const ARCHIVE_READS: Shape = Shape {
    name: "archive",
    resource: Resource::SlowReads,
    capacity: 64,
    client_share: 32,
    reserve: Reserve { capacity: 8, per_connection: 1, longest_use: Some(Duration::from_secs(1)) },
    longest_wait: READ_QUEUE_TIME,
};
/// A batch is answered whole, so its calls stop waiting for the archive once it is this old.
pub const BATCH_ARCHIVE_TIME: Duration = Duration::from_secs(7);
/// Reads of the archive that hold more than a few MiB, which may be as much as a reply and a block take.
pub const LARGE_ARCHIVE_READS: Shape = Shape {
    name: "large_archive",
    resource: Resource::SlowReads,
    capacity: 3,
    client_share: 2,
    reserve: Reserve::NONE,
    longest_wait: READ_QUEUE_TIME,
};
/// The bytes of results that may wait between two turns of the workers, or for Harrowgate to check
/// their legs. Until a result is a reply, nothing else counts it.
pub const RESULTS: Shape = Shape {
    name: "results",
    resource: Resource::Memory,
    capacity: 6 * TRACE_BYTES,
    client_share: 4 * TRACE_BYTES,
    reserve: Reserve {
        capacity: 2 * TRACE_BYTES,
        per_connection: TRACE_BYTES,
        longest_use: Some(Duration::from_secs(1)),
    },
    longest_wait: READ_QUEUE_TIME,
};
/// A call's output of up to this size is bounded well enough by [`CALLS`].
pub const SMALL_RESULT_BYTES: usize = 4 << 10;
/// A larger transaction counts as several sends, one for each this many bytes.
pub const SEND_UNIT_BYTES: usize = 4_096;
/// Towards its sender's quota, a transaction counts once for each this many bytes.
pub const QUOTA_UNIT_BYTES: usize = 512;
/// Each transaction that a sender pays for earns it this many of those units of refusals. At 21,000
/// gas, that is about what the same bytes cost as calldata.
pub const PAID_UNITS: f64 = 8.0;
/// Each transaction that it pays for after this many also adds a unit to its quota.
pub const PAID_BEFORE_GROWTH: u64 = 1_024;
/// A quota grows to at most this many times `senderOpen`: by default, 30,000 a second for 17 s.
pub const MOST_QUOTAS: u64 = 8;
/// The refused units that time clears, for all senders together: 33 MB a day.
pub const FORGIVEN_UNITS_PER_S: f64 = 0.75;
/// While more than this is refused, or is large and open, senders must earn their allowance.
pub const CROWDED_UNITS: f64 = 262_144.0;
/// What a sender that has never paid may then have open or refused.
pub const LEAST_ALLOWANCE: f64 = 64.0;
/// What all senders with no coin may send together while execution waits.
pub const UNFUNDED_UNITS: f64 = 256.0;
/// Unless its settings say otherwise, open transactions may take one part in this many of a node's memory.
pub const BACKLOG_SHARE: u64 = 2;
/// What an open transaction of one unit costs, with its place in a block in flight or in the queue.
pub const OPEN_TX_BYTES: u64 = 2_048;
/// A send whose signature check has not started this long after it passed the gate is shed.
pub const CHECK_QUEUE_TIME: Duration = Duration::from_secs(1);
/// Every send is answered this long after its arrival, with "in doubt" if need be. viem gives up on
/// a call after 10 s, and a send with no answer promises nothing.
pub const SEND_TIME: Duration = Duration::from_secs(8);
/// Calls that wait for a transaction to be final. One that finds no room is answered at once.
pub const HELD_CALLS: Shape = Shape {
    name: "held_calls",
    resource: Resource::Memory,
    capacity: 262_144,
    client_share: 196_608,
    reserve: Reserve::for_each(1),
    longest_wait: Duration::ZERO,
};
/// A receipt's call is held until its transaction is this old. web3.py gives up on a call after 30 s.
pub const LONGEST_HOLD: Duration = Duration::from_secs(25);
/// It is held this long even for an older one, and so is a synchronous send that names no time. That
/// ends before viem gives up.
pub const SHORTEST_HOLD: Duration = Duration::from_secs(8);
/// How long such a call waits for this node to read a transaction that it does not know.
pub const FIND_TIME: Duration = Duration::from_secs(2);
/// Common balancers close a connection that has been silent for 60 s.
pub const LONGEST_SYNC_SEND: Duration = Duration::from_secs(55);
/// How long a `pending` read waits for the hold list, before it answers from the last judged position.
pub const HOLD_LIST_TIME: Duration = Duration::from_secs(1);
/// How long a status waits to learn which nonce a transaction lacks, before it goes without.
pub const MISSING_NONCE_TIME: Duration = Duration::from_millis(500);
/// How long a read waits for the check of Harrowgate's head, before it turns to the other rpc nodes.
pub const HEAD_CHECK_TIME: Duration = Duration::from_secs(1);
/// How much longer it waits for either, before it fails. That outlasts an election, and a batch with
/// such a read and a send is still answered within [`SEND_TIME`].
pub const SHOWN_HEAD_TIME: Duration = Duration::from_secs(4);
/// Reads that wait for the log's end, or for the pending block.
pub const QUEUED_LOOKUPS: usize = 65_536;
/// The reads of accounts that a front puts in one question.
pub const GATHERED_READS: usize = 256;
/// How long a read waits for the log's leader.
pub const LOOKUP_TIME: Duration = Duration::from_secs(3);
/// The same while the log's feed shows that it is at work, and so is only far away or slow.
pub const LONGEST_LOOKUP_TIME: Duration = Duration::from_secs(15);
/// How long an answer that needs the end of the log waits for this node to get there.
pub const CATCH_UP_TIME: Duration = Duration::from_secs(2);
/// How long a read of the pending block waits for the driver, which answers within
/// [`CATCH_UP_TIME`] unless it is stuck.
pub const DRIVER_TIME: Duration = Duration::from_secs(3);
/// How long a call or an estimate waits for Harrowgate to check its legs.
pub const CHECK_LEGS_TIME: Duration = Duration::from_secs(2);

/// How long a read waits to start, and how long one that takes real work waits for a thread.
pub const READ_QUEUE_TIME: Duration = Duration::from_secs(5);

/// The finalized blocks whose state is in memory: this many, or fewer if they take more than
/// [`RECENT_BYTES`], but at least [`RECENT_BLOCKS_MIN`].
pub const RECENT_BLOCKS: usize = 128;
pub const RECENT_BLOCKS_MIN: usize = 4;
pub const RECENT_BYTES: usize = 512 << 20;

/// How long a read of past state, or a listing, waits for its blocks to be recorded.
pub const RECORDING_TIME: Duration = Duration::from_secs(3);
/// With no past state, how long a trace may spend on the transactions before its own.
pub const RERUN_TIME: Duration = Duration::from_secs(5);
/// About the most JSON that one transaction's trace may take.
pub const TRACE_BYTES: usize = 64 << 20;
pub const BLOCK_TRACE_TIME: Duration = Duration::from_secs(20);
/// The entries in a page of a wallet's listing, by default and at most.
pub const LISTED_ENTRIES: usize = 100;
pub const MOST_LISTED_ENTRIES: usize = 1_000;

pub const LOG_RANGE_BLOCKS: u64 = 10_000;
/// Transactions that one log search may read, counting only blocks whose bloom matches.
pub const LOG_SEARCH_TRANSACTIONS: u64 = 2_000_000;
/// Logs in one reply. A single block is never refused for this.
pub const LOG_RESULTS: usize = 20_000;
/// Addresses, and topics at each position, in a log filter.
pub const FILTER_TERMS: usize = 1_000;
pub const FEE_HISTORY_BLOCKS: u64 = 1_024;
pub const FEE_HISTORY_PERCENTILES: usize = 100;
pub const PROOF_SLOTS: usize = 1_024;

/// The blocks that one simulation may span, and the calls in all of them.
pub const SIMULATED_BLOCKS: u64 = 256;
pub const SIMULATED_CALLS: usize = 2_000;
/// A simulation starts no call once it has used this many times the gas that one transaction may.
pub const SIMULATED_GAS_LIMITS: u64 = 3;
/// Its calls' outputs, errors and logs, as JSON.
pub const SIMULATED_BYTES: usize = 16 << 20;

pub const FILTER_IDLE_TIME: Duration = Duration::from_secs(300);

/// What a subscription or a filter counts as, and what each address, topic or hash in it adds.
pub const SUBSCRIPTION_BYTES: usize = 4 << 10;
pub const TERM_BYTES: usize = 256;
/// Subscriptions and filters that take every transaction's changes, and those that list any one
/// hash or sender. It bounds what publishing one change can cost. Only a client's first
/// subscription to a hash may pass it.
pub const WATCHERS_OF_A_CHANGE: usize = 256;
/// How many of those one client may have, and one of its connections.
pub const WATCHERS_PER_CLIENT: usize = 128;
pub const WATCHERS_PER_CONNECTION: usize = 32;
/// The last so many of those are for clients that have none.
pub const WATCHERS_SET_ASIDE: usize = 64;
/// Hashes plus senders in one status subscription.
pub const SUBSCRIPTION_TERMS: usize = 10_000;
/// Status changes that one subscriber may fall behind by.
pub const SUBSCRIBER_BACKLOG: usize = 1_000_000;
/// The changes that wait for all filtered subscribers, who share none. Past this, one that is more
/// than a [`LAGGING_SHARE`]th of it behind is dropped.
pub const BACKLOG_BYTES: usize = 128 << 20;
pub const LAGGING_SHARE: usize = 16_384;
/// How far behind the head an `outcomes` subscription may start.
pub const OUTCOMES_REPLAY_BLOCKS: u64 = 1_024;
/// The blocks that such a subscriber may fall behind by, and still be served from memory: this many, or
/// fewer if their lists take more than [`LISTED_BYTES`], which is 4.8 million transactions.
pub const LISTED_BLOCKS: usize = 128;
pub const LISTED_BYTES: usize = 256 << 20;
/// How long a node that is behind keeps its subscribers while it gets no further block, and how long
/// while it gets them late.
pub const SILENT_SUBSCRIBER_TIME: Duration = Duration::from_secs(5);
pub const LATE_SUBSCRIBER_TIME: Duration = Duration::from_secs(30);
