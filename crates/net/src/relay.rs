//! Passing both feeds on to other followers, from memory.
//!
//! A relay reads each feed once more for this purpose, so its followers never wait for its own
//! execution. It only repeats what it hears: when its source is silent so is it, and its followers
//! move on. One that falls out of its memory is dropped, and catches up from a replica.

mod memory;

use std::{sync::Arc, time::Duration};

use futures::{Stream, stream};
use kestrel_protocol::{
    Params, Role,
    ledger::{FollowLedger, GetHead},
    log::FollowSignedLog,
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use self::memory::{Memory, Relayed};
use crate::{CallError, Caller, Encoded, Feed, LedgerKey, Net, fanout::Fanout};

/// A relay that has heard nothing for this long takes no new follower.
const STALE: Duration = Duration::from_millis(400);

impl Net {
    /// Relays the feeds whenever the topology makes this node a relay.
    pub fn relay_when_chosen(&self, params: &Params) {
        let (net, key) = (self.clone(), LedgerKey::from(params));
        self.spawn(async move {
            let is_chosen = |topology: &Arc<_>| Fanout::new(topology).is_relay(net.name());
            let mut topology = net.watch_topology();
            while topology.wait_for(is_chosen).await.is_ok() {
                tokio::select! {
                    () = relay_both(&net, key) => {}
                    _ = topology.wait_for(|topology| !is_chosen(topology)) => {}
                }
            }
        });
    }
}

async fn relay_both(net: &Net, key: LedgerKey) {
    let head = loop {
        match net.group(Role::Ledger).call_patiently(&GetHead).await {
            Ok(head) if net.link.generation.get().is_none_or(|own| *own == head.generation) => {
                break head;
            }
            _ => tokio::time::sleep(STALE).await,
        }
    };
    tracing::info!("relaying the feeds");
    let ledger =
        FollowLedger { commit: head.number + 1, holds_epoch: 0, holds_len: head.holds.len };
    tokio::join!(relay(net, FollowSignedLog { from: head.end }, ()), relay(net, ledger, key),);
}

/// Serves one feed until it is dropped, which ends every follower's stream.
async fn relay<C: Relayed>(net: &Net, from: C, key: C::Key) {
    let memory = Arc::new(Mutex::new(Memory::new(from)));
    let (wake, heard) = watch::channel(None::<Instant>);
    let (shared, topology) = (Arc::downgrade(&memory), net.watch_topology());
    net.handle_encoded_stream(move |caller: Caller, request: C| {
        // While two nodes disagree on the topology, each could otherwise feed the other.
        let is_relay = Fanout::new(&topology.borrow()).is_relay(&caller.name);
        let is_fresh = heard.borrow().is_some_and(|at| at.elapsed() < STALE);
        let memory = shared.upgrade().filter(|_| is_fresh && !is_relay);
        let replies = memory.map(|memory| follow(memory, heard.clone(), request));
        std::future::ready(replies.ok_or_else(|| CallError::Unavailable("not relaying now".into())))
    });
    let mut feed = Feed::spawn(net.clone(), from, key);
    loop {
        let batch = feed.next().await;
        memory.lock().push(batch);
        wake.send_replace(Some(Instant::now()));
    }
}

fn follow<C: Relayed>(
    memory: Arc<Mutex<Memory<C>>>,
    mut heard: watch::Receiver<Option<Instant>>,
    follower: C,
) -> impl Stream<Item = Result<Encoded<C::Reply>, CallError>> {
    heard.mark_changed();
    stream::try_unfold((memory, heard, follower), |(memory, mut heard, mut follower)| async move {
        while heard.changed().await.is_ok() {
            let Some(next) = memory.lock().next(&mut follower)? else { continue };
            if !next.is_last {
                heard.mark_changed();
            }
            return Ok(Some((next.encoded, (memory, heard, follower))));
        }
        Ok(None)
    })
}
