//! Tells a node that has lost Harrowgate how far the chain has got.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::Net;
use kestrel_protocol::{
    Role, call,
    ledger::{Heartbeat, Recovery},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How long a node counts as hearing Harrowgate, whose heartbeats come far more often.
pub const HEARING_LASTS: Duration = Duration::from_secs(1);

/// The answer to a node that has missed a restore or a forced recovery. It is past any head, since
/// the true one may be lower than the blocks that were undone.
pub const RECOVERED: u64 = u64::MAX;

/// Asks for the number of Harrowgate's head, in the history that the caller last heard of. It is 0 if
/// the node does not hear that history, or [`RECOVERED`] if it last heard a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHeardHead(pub Recovery);
call!(GetHeardHead => u64, "/node/GetHeardHead", &[Role::Rpc]);

/// The last heartbeat, and when that came.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Option<(Heartbeat, Instant)>>>);

impl Heard {
    pub fn serve(net: &Net) -> Self {
        let heard = Self::default();
        let last = heard.0.clone();
        net.handle(move |_, GetHeardHead(known)| {
            ready(Ok(match *last.lock() {
                Some((head, at)) if head.recovery() == known && at.elapsed() < HEARING_LASTS => {
                    head.number
                }
                Some((head, _)) if head.forced_s > known.forced_s => RECOVERED,
                _ => 0,
            }))
        });
        heard
    }

    /// The number of Harrowgate's head, or 0 if nothing has been heard.
    pub fn number(&self) -> u64 {
        self.0.lock().map_or(0, |(head, _)| head.number)
    }

    pub fn note(&self, head: Heartbeat) {
        *self.0.lock() = Some((head, Instant::now()));
    }
}
