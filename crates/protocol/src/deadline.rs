//! Deadlines: a transaction is final within the chain's `settle_within` of its acceptance, or never.
//!
//! Harrowgate's **mark** is its time less that limit, and never falls. It commits no block that
//! includes a transaction from before the mark, so whatever is open behind the mark has expired.
//!
//! Execution has no clock. So each block opens with a [`Cutoff`], which is where the mark will be when
//! the block is due to commit, and refuses all that was accepted before it. The block ends by
//! reporting its **age**, which is when its oldest transaction was accepted. If the mark passes that,
//! the block has **missed**, and is built again with a later cut-off.
//!
//! A wallet can also [sign a time](accept_before) by which the log must accept its transaction.
//! `journal/deadlines.md` has the alternatives.

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, hex};
use serde::{Deserialize, Serialize};

use crate::{Position, holds::CLOCK_SKEW_MS, terms::Timing};

/// The longest limit that can be set.
pub const LONGEST_LIMIT_MS: u64 = 86_400_000;

/// A longer limit holds only for what is accepted this long after the change, since the log's clock
/// may be ahead, and a wallet may have been told the shorter one.
pub const LONGER_LIMIT_NOTICE_MS: u64 = CLOCK_SKEW_MS;

/// A block that opens late takes its cut-off from Harrowgate's time, in steps of the grace over this.
/// So a builder can mostly predict it from the last heartbeat.
const STEPS_IN_GRACE: u64 = 4;

/// What a block's opening entry says of deadlines. It is hashed, and so frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Cutoff {
    /// Execution refuses what was accepted before this.
    #[serde(with = "alloy_serde::quantity")]
    pub before_ms: u64,
    pub spared: Option<Spared>,
}

/// The part of the log that committed blocks had covered, before a restore or a recovery undid them.
/// What was final there must not expire, so no deadline applies to its transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Spared {
    pub end: Position,
    /// The time of the restore. A log that has lost records gives their positions to later ones.
    #[serde(with = "alloy_serde::quantity")]
    pub before_ms: u64,
}

impl Spared {
    /// Its end during a review, when nobody knows yet how far the lost history had committed.
    pub const UNKNOWN_END: Position = Position(u64::MAX);

    pub fn covers(&self, position: Position, timestamp_ms: u64) -> bool {
        position < self.end && timestamp_ms < self.before_ms
    }
}

/// The limit that the operator has set, and what is left of earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// `None` once deadlines have been turned off.
    pub within_ms: Option<u64>,
    pub shorter: Option<ShorterLimit>,
    /// The mark at the last change.
    pub least_mark_ms: u64,
}

/// The limit before a longer one. It still holds for what was accepted before `until_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShorterLimit {
    pub within_ms: u64,
    pub until_ms: u64,
}

impl Limit {
    /// Where the mark is when Harrowgate's clock reads `time_ms`.
    pub fn mark_at(&self, time_ms: u64) -> u64 {
        let own = self.within_ms.map(|within_ms| time_ms.saturating_sub(within_ms));
        let earlier = self.shorter.map(|it| time_ms.saturating_sub(it.within_ms).min(it.until_ms));
        own.max(earlier).unwrap_or(0).max(self.least_mark_ms)
    }

    /// The limit for a transaction that was accepted at this time.
    pub fn within_ms_for(&self, accepted_ms: u64) -> Option<u64> {
        let shorter = self.shorter.filter(|it| accepted_ms < it.until_ms);
        self.within_ms.into_iter().chain(shorter.map(|it| it.within_ms)).min()
    }
}

/// What each heartbeat says of deadlines, on a chain that has ever had them, or has yet to pass a fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deadlines {
    pub limit: Limit,
    /// It is `None` until the blocks have committed that opened before the chain's first limit.
    pub mark_ms: Option<u64>,
    /// The next block's longest proof, and what it may take beyond that.
    pub proof_ms: u64,
    pub grace_ms: u64,
    pub spared: Option<Spared>,
    /// How many times blocks have been lost because they were late.
    pub misses: u64,
    /// How long the oldest transaction in the ended blocks has left, if they include any.
    pub left_ms: Option<u64>,
    /// A block spares nothing if its first record is from this time or later.
    #[serde(default)]
    pub spared_until_ms: Option<u64>,
    /// The grace that is enough for a late block, if it then refuses none of its own transactions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_grace_ms: Option<u64>,
}

impl Deadlines {
    /// The cut-off of a block with this first timestamp and this end, which opens when Harrowgate's clock
    /// reads `now_ms`.
    pub fn cutoff(&self, first_ms: u64, end_ms: u64, now_ms: u64) -> Cutoff {
        let step_ms = (self.grace_ms / STEPS_IN_GRACE).max(1);
        let sealed_ms = end_ms.max(now_ms - now_ms % step_ms);
        let due_ms = sealed_ms.saturating_add(self.proof_ms + self.grace_ms).max(now_ms);
        let usual_ms = self.limit.mark_at(due_ms);
        let has_time = |grace_ms: u64| {
            let due_ms = end_ms.max(now_ms).saturating_add(self.proof_ms + grace_ms);
            first_ms >= self.limit.mark_at(due_ms)
        };
        let keeps_all = self.least_grace_ms.is_some_and(has_time);
        Cutoff {
            before_ms: if keeps_all { usual_ms.min(first_ms) } else { usual_ms },
            spared: self.spared.filter(|_| self.spared_until_ms.is_none_or(|ms| first_ms < ms)),
        }
    }

    /// Whether a transaction can never run, if it has no outcome at this heartbeat's head. The
    /// record must be its hash's first, and authentic.
    pub fn has_expired(&self, position: Position, accepted_ms: u64) -> bool {
        Some(accepted_ms) < self.mark_ms && !self.spares(position, accepted_ms)
    }

    /// The last time at which that transaction can commit. `now_ms` is this heartbeat's time, after
    /// which the operator may have set a longer limit.
    ///
    /// Only the last two limits are kept. So once one has grown, that time is no longer known for what
    /// had expired by the last change.
    pub fn final_by_ms(&self, position: Position, accepted_ms: u64, now_ms: u64) -> Option<u64> {
        let is_forgotten = self.limit.shorter.is_some() && accepted_ms < self.limit.least_mark_ms;
        let is_promised = self.mark_ms.is_some()
            && !is_forgotten
            && accepted_ms < now_ms.saturating_add(LONGER_LIMIT_NOTICE_MS)
            && !self.spares(position, accepted_ms);
        let within_ms = self.limit.within_ms_for(accepted_ms).filter(|_| is_promised)?;
        Some(accepted_ms + within_ms)
    }

    fn spares(&self, position: Position, accepted_ms: u64) -> bool {
        self.spared.is_some_and(|it| it.covers(position, accepted_ms))
    }
}

/// A limit under which payments would expire with no fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "a payment must have from {} ms to a day to settle, and not {within_ms} ms: it may wait \
     {interval_ms} ms for its block to end and {proof_ms} ms for the proof, and needs a slack of \
     1.5 block intervals",
    self.least_ms()
)]
pub struct UnworkableLimit {
    pub within_ms: u64,
    pub interval_ms: u64,
    pub proof_ms: u64,
}

impl UnworkableLimit {
    pub fn check(within_ms: u64, timing: Timing) -> Result<(), Self> {
        let (interval_ms, proof_ms) = (timing.block_interval_ms, timing.proof_ms.1);
        let problem = Self { within_ms, interval_ms, proof_ms };
        (problem.least_ms()..=LONGEST_LIMIT_MS).contains(&within_ms).then_some(()).ok_or(problem)
    }

    /// With less slack, a heavy call that runs one block late would be behind that block's cut-off.
    pub fn least_ms(&self) -> u64 {
        self.proof_ms.saturating_add(self.interval_ms.saturating_mul(5).div_ceil(2))
    }
}

/// How far ahead the client packages sign an `acceptBefore`.
pub const USUAL_ACCEPT_WITHIN_MS: u64 = 60_000;

/// The first 14 bytes of the address in an `acceptBefore` entry. The other six are Unix milliseconds.
const ACCEPT_BEFORE_PREFIX: [u8; 14] = hex!("acce97ed00000000000000000000");

/// The entry of an access list which says that the log must accept the transaction before `time_ms`.
pub fn accept_before_entry(time_ms: u64) -> AccessListItem {
    let time = time_ms.min((1 << 48) - 1).to_be_bytes();
    let address = Address::from_slice(&[&ACCEPT_BEFORE_PREFIX, &time[2..]].concat());
    AccessListItem { address, storage_keys: Vec::new() }
}

/// The time in such an entry, or `None` for any other.
pub fn accept_before_in(item: &AccessListItem) -> Option<u64> {
    let time = item.address.strip_prefix(&ACCEPT_BEFORE_PREFIX)?;
    let time_ms = time.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
    item.storage_keys.is_empty().then_some(time_ms)
}

/// The earliest such time that a transaction has signed.
pub fn accept_before(tx: &TxEnvelope) -> Option<u64> {
    tx.access_list()?.iter().filter_map(accept_before_in).min()
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{B256, address};

    use super::*;

    #[test]
    fn only_an_entry_with_the_prefix_and_no_keys_names_a_time() {
        let entry = accept_before_entry(0x01a2_b3c4_d5e6);
        assert_eq!(entry.address, address!("acce97ed0000000000000000000001a2b3c4d5e6"));
        assert_eq!(accept_before_in(&entry), Some(0x01a2_b3c4_d5e6));
        let keyed = AccessListItem { storage_keys: vec![B256::ZERO], ..entry.clone() };
        let other = address!("acce97ed0000000000000000000101a2b3c4d5e6");
        assert_eq!(accept_before_in(&keyed), None);
        assert_eq!(accept_before_in(&AccessListItem { address: other, ..entry }), None);
    }

    #[test]
    fn the_mark_passes_a_transaction_just_after_the_time_that_it_was_told() {
        let shorter = Some(ShorterLimit { within_ms: 10, until_ms: 100 });
        for within_ms in [Some(5), Some(30), None] {
            let limit = Limit { within_ms, shorter, least_mark_ms: 80 };
            let deadlines = Deadlines { limit, mark_ms: Some(80), ..Deadlines::default() };
            for accepted_ms in 80..120 {
                let passed_ms = (0..200).find(|ms| limit.mark_at(*ms) > accepted_ms);
                let told_ms = deadlines.final_by_ms(Position(0), accepted_ms, 90);
                assert_eq!(told_ms.map(|ms| ms + 1), passed_ms);
            }
        }
    }

    #[test]
    fn no_longer_limit_gives_an_expired_transaction_a_later_time() {
        // It was accepted at 0 under a limit of 8, which grew to 60 at 1, and to 600 at 15.
        let told_ms = [(8, 1, 0, 60), (60, 15, 6, 600)].map(|(old_ms, at_ms, mark_ms, new_ms)| {
            let shorter = Some(ShorterLimit { within_ms: old_ms, until_ms: at_ms + 5 });
            let limit = Limit { within_ms: Some(new_ms), shorter, least_mark_ms: mark_ms };
            let deadlines = Deadlines { limit, mark_ms: Some(6), ..Deadlines::default() };
            deadlines.final_by_ms(Position(0), 0, 15)
        });
        assert_eq!(told_ms, [Some(8), None]);
    }

    #[test]
    fn a_limit_needs_a_slack_of_one_and_a_half_intervals() {
        let timing = Timing { block_interval_ms: 2_000, proof_ms: (1, 15_000) };
        let works = |within_ms| UnworkableLimit::check(within_ms, timing).is_ok();
        assert_eq!([19_999, 20_000, 86_400_000, 86_400_001].map(works), [false, true, true, false]);
    }
}
