//! What the table knows of one prover, and its lease.

use kestrel_protocol::BlockHash;
use kestrel_protocol::jobs::{Assign, HEARTBEAT_MS, Job, Renew};

/// A lease ends this long, and two round trips, after it was last renewed.
pub const LEASE_MS: u64 = 4 * HEARTBEAT_MS;
/// A new one ends this long, and two round trips, after it was sent, unless it is acknowledged.
const UNACKNOWLEDGED_MS: u64 = 150;
const LONGEST_ROUND_TRIP_MS: u64 = 3_000;

/// Where a prover runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub site: String,
    pub machine: String,
}

#[derive(Default)]
pub struct Prover {
    pub place: Place,
    pub report: Renew,
    pub heard_ms: u64,
    /// When it was first heard with its present serial.
    pub changed_ms: u64,
    /// The blocks that it has leased.
    pub blocks: Vec<BlockHash>,
    /// The builder whose turn its last job took.
    pub builder: Option<String>,
    /// What it has yet to acknowledge, and when that was last sent.
    sent: Option<(Assign, u64)>,
}

impl Prover {
    /// Says whether the prover has changed since its last report.
    pub fn renew(&mut self, now_ms: u64, place: Place, report: Renew) -> bool {
        // After a whole lease, a lower serial means a restart with the clock set back.
        if report.serial < self.report.serial && now_ms < self.heard_ms + LEASE_MS {
            return false;
        }
        let has_changed = report.serial != self.report.serial;
        if has_changed {
            self.changed_ms = now_ms;
        }
        if has_changed || self.has_missed_its_job(now_ms) {
            (self.sent, self.blocks) = (None, report.blocks.clone());
        }
        self.sent.iter_mut().for_each(|(_, sent_ms)| *sent_ms = now_ms);
        (self.place, self.report, self.heard_ms) = (place, report, now_ms);
        has_changed
    }

    /// Gives it a builder's job, or ends the one that it has.
    pub fn assign(&mut self, now_ms: u64, work: Option<(String, Job)>) -> Assign {
        let (builder, job) = work.unzip();
        (self.builder, self.blocks) = (builder, job.as_ref().map(Job::hashes).unwrap_or_default());
        let call = Assign { serial: self.report.serial, job };
        self.sent = Some((call.clone(), now_ms));
        call
    }

    pub fn unacknowledged(&self) -> Option<&Assign> {
        self.sent.as_ref().map(|(call, _)| call)
    }

    pub fn name(&self) -> &str {
        &self.report.prover
    }

    /// Whether it can be counted on, and its lease holds if it has one.
    pub fn is_live(&self, now_ms: u64) -> bool {
        now_ms < self.heard_ms + LEASE_MS + self.allowance_ms() && !self.has_missed_its_job(now_ms)
    }

    pub fn is_working(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        !self.is_working() && self.takes_jobs()
    }

    pub fn takes_jobs(&self) -> bool {
        self.sent.is_none() && !self.report.is_draining
    }

    /// How long ago its job started, or 0 if it has none.
    pub fn worked_ms(&self, now_ms: u64) -> u64 {
        match self.is_working() && self.sent.is_none() {
            true => self.report.worked_ms.saturating_add(now_ms - self.heard_ms),
            false => 0,
        }
    }

    /// The least that a proof seems to take it, if it has worked lately.
    pub fn proof_ms(&self, now_ms: u64) -> Option<u64> {
        self.report.took_ms.max(self.is_working().then(|| self.worked_ms(now_ms)))
    }

    fn has_missed_its_job(&self, now_ms: u64) -> bool {
        self.sent.as_ref().is_some_and(|(call, sent_ms)| {
            call.job.is_some() && now_ms >= sent_ms + UNACKNOWLEDGED_MS + self.allowance_ms()
        })
    }

    fn allowance_ms(&self) -> u64 {
        2 * self.report.round_trip_ms.min(LONGEST_ROUND_TRIP_MS)
    }
}
