//! Tells a node that has lost Harrowgate how far the chain has got.

use std::{
    future::ready,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How long a node counts as hearing Harrowgate, whose heartbeats come far more often.
pub const HEARING_LASTS: Duration = Duration::from_secs(1);

/// Asks for the number of Harrowgate's head. It is 0 unless the node hears it in this generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHeardHead {
    pub generation: u64,
}
call!(GetHeardHead => u64, "/node/GetHeardHead", &[Role::Rpc]);

/// The head of the last heartbeat, and when that came.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Option<(u64, Instant)>>>);

impl Heard {
    pub fn serve(net: &Net, own_generation: u64) -> Self {
        let heard = Self::default();
        let last = heard.0.clone();
        net.handle(move |_, GetHeardHead { generation }| {
            let recent = last.lock().filter(|(_, at)| at.elapsed() < HEARING_LASTS);
            ready(Ok(recent.filter(|_| generation == own_generation).map_or(0, |(head, _)| head)))
        });
        heard
    }

    pub fn note(&self, head: u64) {
        *self.0.lock() = Some((head, Instant::now()));
    }
}
