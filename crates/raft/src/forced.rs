//! The term that an operator's forced recovery begins.
//!
//! It leaps, as no run of elections can, and it holds the time. So the Raft log itself shows every
//! replica where entries may be missing, whoever leads and whatever crashes afterwards.

use crate::types::LogId;

/// A forced term is the Unix time in seconds times this, and leaps at least this far.
const LEAP: u64 = 1 << 20;

/// A term beyond any that an absent replica can have won, if `known` is the highest in sight.
pub fn term(known: u64) -> u64 {
    (kestrel_net::unix_ms() / 1000 * LEAP).max(known.saturating_add(LEAP))
}

/// The Unix time, in seconds, at which `term` was forced.
pub fn unix_s(term: u64) -> u64 {
    term / LEAP
}

/// Whether the group was forced to go on between these two neighbouring entries.
pub fn lies_between(before: LogId, after: LogId) -> bool {
    after.leader_id.term.saturating_sub(before.leader_id.term) >= LEAP
}
