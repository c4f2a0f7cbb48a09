//! Whether Harrowgate is away, or only out of this node's reach.
//!
//! Every interval has a block, so a builder, a replica of the log or another rpc node that still hears it
//! soon knows of a higher head, or of a recovery. One that lies can only make a node which has lost
//! Harrowgate say that it cannot tell.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use futures::{StreamExt, future::join_all};
use kestrel_net::Net;
use kestrel_node::heard::{GetHeardHead, RECOVERED};
use kestrel_protocol::Role;
use kestrel_rpc_types::peers::ask_peers;

use crate::{
    follow::driver::TICK,
    read::{blocks::Blocks, shown},
    sync::{PeersHead, SyncState},
};

/// Keeps [`SyncState::peers_head`] and [`SyncState::peers_shown`] current.
pub async fn watch(blocks: &Blocks, sync: &SyncState, net: &Net) -> ! {
    // Each role has its own rounds, so those that are out of reach delay no other.
    let keep_asking = |role| async move {
        loop {
            if !sync.hears_harrowgate() {
                let known = sync.progress.heartbeat().recovery();
                let mut heads = ask_peers(net, role, GetHeardHead(known)).map(from_wire);
                while let Some(head) = heads.next().await {
                    if let (Role::Log, PeersHead::At(number)) = (role, head) {
                        sync.logs_head.raise(known.forced_s, number);
                    }
                    if head != PeersHead::Unknown && !sync.hears_harrowgate() {
                        *sync.peers_told_at.lock() = Some(Instant::now());
                        let mut known = sync.peers_head.lock();
                        *known = head.max(*known);
                    }
                }
            }
            kestrel_net::next_tick(TICK).await;
        }
    };
    let forget = async {
        loop {
            // What it has learnt stands. But it may lack just the last block before an outage,
            // which must not fail it for all of that if no other node has shown that block.
            let next = PeersHead::At(blocks.head_number() + 1);
            let is_near = *sync.peers_head.lock() <= next;
            if sync.hears_harrowgate() || (is_near && !sync.peers_hear_harrowgate()) {
                *sync.peers_head.lock() = PeersHead::Unknown;
            }
            kestrel_net::next_tick(TICK).await;
        }
    };
    // A node that lacks such a block fails its reads, so a balancer should choose the other.
    let compare = async {
        loop {
            let highest = match sync.hears_harrowgate() {
                true => 0,
                false => shown::ask_all(sync, net).await.highest,
            };
            sync.peers_shown.store(highest, Relaxed);
            kestrel_net::next_tick(TICK).await;
        }
    };
    let asking = join_all([Role::Rpc, Role::Builder, Role::Log].map(keep_asking));
    tokio::join!(forget, compare, asking).0
}

fn from_wire(head: u64) -> PeersHead {
    match head {
        0 => PeersHead::Unknown,
        RECOVERED => PeersHead::Recovered,
        number => PeersHead::At(number),
    }
}
