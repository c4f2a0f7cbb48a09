//! Keeps a node from taking a send while it fails the read of the head that came with it.
//!
//! ethers calls `eth_blockNumber` beside every send, often in a request of its own. If that fails, it
//! throws and keeps the hash from its caller, who may pay again. So of a send and such a read that
//! arrive close together, the one that is decided first binds the other: after a failed read the
//! send is declined, and after a send the read gets the last head, marked stale.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::time::sleep_until;

use crate::{error::Result, read::head_check::HeadCheck, sync::SyncState};

/// It covers the 250 ms for which ethers reuses a reply, and the setting up of a second connection.
const TOGETHER: Duration = Duration::from_secs(1);

pub struct HeadGate {
    sync: Arc<SyncState>,
    head_check: Arc<HeadCheck>,
    binding: Mutex<Binding>,
}

/// Each applies to the calls that arrive before it.
struct Binding {
    declines_sends_until: Instant,
    answers_reads_until: Instant,
}

impl HeadGate {
    pub fn new(sync: Arc<SyncState>, head_check: Arc<HeadCheck>) -> Self {
        let now = Instant::now();
        let binding = Binding { declines_sends_until: now, answers_reads_until: now };
        Self { sync, head_check, binding: binding.into() }
    }

    /// False where a read would fail. A node that does not think itself behind waits for nothing.
    pub async fn admits_send(&self, arrived: Instant) -> bool {
        if self.sync.freshness().is_behind() && self.head_check.before_read().await.is_err() {
            return false;
        }
        let mut binding = self.binding.lock();
        let admits = arrived >= binding.declines_sends_until;
        if admits {
            binding.answers_reads_until = Instant::now() + TOGETHER;
        }
        admits
    }

    /// [`HeadCheck::before_read`] for `eth_blockNumber`. ethers only looks for the receipt from that
    /// block on, so an old head does no harm beside a send.
    pub async fn before_block_number(&self) -> Result<()> {
        let arrived = Instant::now();
        let checked = self.head_check.before_read().await;
        let reopens = {
            let mut binding = self.binding.lock();
            if checked.is_err() && arrived >= binding.answers_reads_until {
                binding.declines_sends_until = Instant::now() + TOGETHER;
                return checked.map(drop);
            }
            binding.declines_sends_until
        };
        // A client that sees the node answer again may send at once.
        if reopens > Instant::now() {
            sleep_until(reopens.into()).await;
        }
        Ok(())
    }
}
