//! Whether Harrowgate is away, or only out of this node's reach.
//!
//! Every interval has a block, so another rpc node that still hears it soon has a higher head. A
//! peer that lies can only make a node which has lost Harrowgate say that it cannot tell.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use futures::StreamExt;
use kestrel_net::Net;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};

use crate::{
    follow::{driver::TICK, shedding::ask_peers},
    shared::Shared,
};

/// Harrowgate's feed has heartbeats far more often than this.
const ASK_AFTER: Duration = Duration::from_secs(1);

/// Asks for the number of a node's head. It is 0 unless the node hears Harrowgate in this generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetPeerHead {
    generation: u64,
}
call!(GetPeerHead => u64, "/rpc/GetPeerHead", &[Role::Rpc]);

/// Keeps [`Shared::peers_head`] current, and answers the peers that ask.
pub async fn watch(shared: &Arc<Shared>, net: &Net) -> ! {
    let own = shared.clone();
    net.handle(move |_, GetPeerHead { generation }| {
        let follows = generation == own.generation && hears_harrowgate(&own);
        ready(Ok(if follows { own.head_number() } else { 0 }))
    });
    loop {
        let mut highest = 0;
        if !hears_harrowgate(shared) {
            let mut heads = ask_peers(net, GetPeerHead { generation: shared.generation });
            while let Some(head) = heads.next().await {
                highest = highest.max(head);
                shared.peers_head.fetch_max(head, Ordering::Relaxed);
            }
        }
        shared.peers_head.store(highest, Ordering::Relaxed);
        tokio::time::sleep(TICK).await;
    }
}

fn hears_harrowgate(shared: &Shared) -> bool {
    shared.progress.has_heard_harrowgate(ASK_AFTER, Instant::now())
}
