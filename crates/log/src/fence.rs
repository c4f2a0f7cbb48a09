//! The replicated state that keeps an abandoned append out of the log.
//!
//! An rpc node that has answered "in doubt" cannot recall its append, which the network may deliver
//! at any later time. A resend must not be rejected while that can still happen. So every append
//! carries the last mark that its node has heard of, and a node gives a newer one only to sends that
//! it has yet to answer. To settle, the leader writes a mark, and then a barrier that voids the
//! appends of all earlier marks. No clock takes part.

use kestrel_protocol::log::FenceMark;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The newest mark.
    pub mark: FenceMark,
    /// The oldest mark whose appends are still taken.
    pub barrier: FenceMark,
}

impl Fence {
    /// Writes the next mark. A recovery can lose marks, so its number keeps the new ones apart from those.
    pub fn add_mark(&mut self, recovery: u64) {
        let recovery = recovery.max(self.mark.recovery);
        self.mark = FenceMark { recovery, count: self.mark.count + 1 };
    }

    pub fn raise_barrier(&mut self, to: FenceMark) {
        self.barrier = self.barrier.max(to.min(self.mark));
    }

    /// Whether the log takes an append that carries `heard`.
    pub fn admits(&self, heard: FenceMark) -> bool {
        (self.barrier..=self.mark).contains(&heard)
    }
}
