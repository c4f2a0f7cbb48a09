//! The outages of the log that the oldest queued transaction has lived through.
//!
//! No turn comes and no earlier nonce can arrive while the log is down, so that time does not count
//! as waiting. Each outage still counts as one block interval, which bounds how many are kept.

use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub(crate) struct Outages {
    /// The time that each excuses, by the timestamp of the first record after it.
    pub by_end: BTreeMap<u64, u64>,
    pub total_ms: u64,
}

impl Outages {
    /// Returns what the outage that ended then excused before.
    pub fn set(&mut self, end_ms: u64, excused_ms: Option<u64>) -> Option<u64> {
        let old = self.by_end.remove(&end_ms);
        self.by_end.extend(excused_ms.map(|it| (end_ms, it)));
        // A damaged checkpoint may hold any numbers, and its digest is checked only afterwards.
        self.total_ms =
            self.total_ms.wrapping_sub(old.unwrap_or(0)).wrapping_add(excused_ms.unwrap_or(0));
        old
    }

    /// What the outages after `time_ms` excuse.
    pub fn excused_since(&self, time_ms: u64) -> u64 {
        self.total_ms - self.by_end.range(..=time_ms).map(|(_, excused_ms)| excused_ms).sum::<u64>()
    }

    /// The end of the earliest, if it was over by `time_ms`.
    pub fn first_over_by(&self, time_ms: u64) -> Option<u64> {
        self.by_end.keys().next().copied().filter(|end_ms| *end_ms <= time_ms)
    }
}
