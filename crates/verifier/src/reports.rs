//! Telling the other nodes of what is false or lost, so that the chain can go on without it.

use kestrel_chain::Chain;
use kestrel_protocol::holds::{Object, ReportOrder};
use kestrel_protocol::log::{ControlRecord, MAX_FORGED, Publish};

/// A report is made again after this long, unless its effect has shown in a feed.
const REPEAT_MS: u64 = 500;
/// The most control records in one report.
const MAX_RECORDS: usize = 16;

pub enum Report {
    /// To the log: these records are forged.
    Forged(Publish),
    /// To Harrowgate: this entry of the hold list is false.
    FalseEntry(Object),
    /// To Harrowgate: the blocks that it has given up ran in this order.
    LostOrder(ReportOrder),
}

/// Needs no replies, since the feeds show when a report has taken effect.
#[derive(Default)]
pub struct Reporter {
    quiet_until_ms: u64,
}

impl Reporter {
    /// `now_ms` is any clock that does not go back.
    pub fn reports(&mut self, now_ms: u64, chain: &Chain) -> Vec<Report> {
        if now_ms < self.quiet_until_ms {
            return Vec::new();
        }
        let forged: Vec<_> = chain.forged().take(MAX_RECORDS * MAX_FORGED).collect();
        let records = forged.chunks(MAX_FORGED).map(|some| ControlRecord::Forged(some.to_vec()));
        let forged = (!forged.is_empty()).then(|| Report::Forged(Publish(records.collect())));
        let on_list = match chain.has_lost_blocks() {
            true => chain.lost_order().map(Report::LostOrder),
            false => chain.objection().map(Report::FalseEntry),
        };
        let reports: Vec<_> = forged.into_iter().chain(on_list).collect();
        if !reports.is_empty() {
            self.quiet_until_ms = now_ms + REPEAT_MS;
        }
        reports
    }
}
