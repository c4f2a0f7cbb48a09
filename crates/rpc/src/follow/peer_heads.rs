//! Whether Harrowgate is away, or only out of this node's reach.
//!
//! Every interval has a block, so a builder or another rpc node that still hears it soon knows of a
//! higher head. One that lies can only make a node which has lost Harrowgate say that it cannot tell.

use std::sync::atomic::Ordering;

use futures::{StreamExt, stream::select};
use kestrel_follower::GetHeardHead;
use kestrel_net::Net;
use kestrel_protocol::Role;

use crate::{
    follow::{driver::TICK, shedding::ask_peers},
    shared::Shared,
};

/// Keeps [`Shared::peers_head`] current.
pub async fn watch(shared: &Shared, net: &Net) -> ! {
    let ask = |role| ask_peers(net, role, GetHeardHead { generation: shared.generation });
    loop {
        let mut highest = 0;
        if !shared.hears_harrowgate() {
            // What it has learnt stands. But it may lack just the last block before an outage,
            // which must not fail it for all of that.
            let known = shared.peers_head.load(Ordering::Relaxed);
            highest = if known > shared.head_number() + 1 { known } else { 0 };
            let mut heads = select(ask(Role::Rpc), ask(Role::Builder));
            while let Some(head) = heads.next().await {
                highest = highest.max(head);
                shared.peers_head.fetch_max(head, Ordering::Relaxed);
            }
        }
        shared.peers_head.store(highest, Ordering::Relaxed);
        tokio::time::sleep(TICK).await;
    }
}
