//! Notices a hold list that grows, but too slowly.
//!
//! A standby takes over when the list stands still. A lead that is slow or hostile could add one
//! true entry in each stagger, and so keep the lead while the log runs away from it.

use kestrel_chain::Chain;
use kestrel_protocol::Position;

/// How long the first standby watches before it judges. Each later one watches that much longer.
const PERIOD_MS: u64 = 1_000;
/// A list that is a period behind must gain on the log by this share of what arrives.
const ARRIVALS_PER_GAIN: u64 = 8;

#[derive(Default)]
pub struct Backlog {
    /// When this period began, where the log ended then, and how far it was executed.
    began: (u64, Position, Position),
    /// The list's, in this period.
    epoch: u64,
    is_growing: bool,
}

impl Backlog {
    /// Whether, in the last whole period, the list was behind and did not catch up.
    pub fn is_growing(&mut self, now_ms: u64, rank: u64, chain: &Chain) -> bool {
        // A list that has been cut back is behind through no fault of the lead's.
        if std::mem::replace(&mut self.epoch, chain.holds().0) != self.epoch {
            self.began = (now_ms, chain.log_end(), chain.executed_to());
        }
        let (began_ms, old_end, old_executed) = self.began;
        if now_ms >= began_ms + PERIOD_MS * rank.max(1) {
            let (end, executed) = (chain.log_end(), chain.executed_to());
            let arrived = end.0.saturating_sub(old_end.0);
            let answered = executed.0.saturating_sub(old_executed.0);
            self.is_growing =
                executed < old_end && answered <= arrived + arrived / ARRIVALS_PER_GAIN;
            self.began = (now_ms, end, executed);
        }
        self.is_growing
    }
}
