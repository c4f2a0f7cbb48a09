//! Whether Harrowgate is away, or only out of this node's reach.
//!
//! Every interval has a block, so a builder, the log's leader or another rpc node that still hears it
//! soon knows of a higher head, or of a recovery. One that lies can only make a node which has lost
//! Harrowgate say that it cannot tell.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all};
use kestrel_net::Net;
use kestrel_node::heard::GetHeardHead;
use kestrel_protocol::Role;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    follow::{driver::TICK, shedding::ask_peers},
    shared::Shared,
};

/// If nobody has named a head for this long, Harrowgate is away for all. It outlasts a round of calls.
const SILENCE: Duration = Duration::from_secs(3);

/// Keeps [`Shared::peers_head`] current.
pub async fn watch(shared: &Shared, net: &Net) -> ! {
    let told_at = &Mutex::new(Instant::now());
    // Each role has its own rounds, so those that are out of reach delay no other.
    let keep_asking = |role| async move {
        loop {
            if !shared.hears_harrowgate() {
                let known = shared.progress.heartbeat().recovery();
                let mut heads = ask_peers(net, role, GetHeardHead(known));
                while let Some(head) = heads.next().await {
                    if head > 0 && !shared.hears_harrowgate() {
                        shared.peers_head.fetch_max(head, Ordering::Relaxed);
                        *told_at.lock() = Instant::now();
                    }
                }
            }
            sleep(TICK).await;
        }
    };
    let forget = async {
        loop {
            // What it has learnt stands. But it may lack just the last block before an outage,
            // which must not fail it for all of that.
            let is_near = shared.peers_head.load(Ordering::Relaxed) <= shared.head_number() + 1;
            if shared.hears_harrowgate() || (is_near && told_at.lock().elapsed() > SILENCE) {
                shared.peers_head.store(0, Ordering::Relaxed);
            }
            sleep(TICK).await;
        }
    };
    let asking = join_all([Role::Rpc, Role::Builder, Role::Log].map(keep_asking));
    tokio::join!(forget, asking).0
}
