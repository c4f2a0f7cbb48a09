//! Asks every other rpc node how far it has shown the chain.
//!
//! Whatever block a wallet has seen came from some rpc node, if perhaps through a front. So a node
//! that has all which the others name after a read has arrived can answer it with no word from
//! Harrowgate. A node that is starting gives no reply, since its last run may have shown more.

use std::{future::ready, sync::Arc};

use futures::future::join_all;
use kestrel_net::{
    CallError, Net, Peer,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{Role, call, ledger::Recovery};
use kestrel_rpc_types::{error::Result, limits::QUEUED_LOOKUPS, peers::ANSWER_LIMIT};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{follow::shedding::KeepsUp, read::barrier::CROWDED, sync::SyncState};

/// One round answers all the reads that waited for it.
const ROUNDS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 2 };
/// So that a read waits for its own round, and hardly for a slot, while a node is far or silent.
const EXTRA_ROUNDS: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetShownHead;
call!(GetShownHead => ShownHead, "/rpc/GetShownHead", &[Role::Rpc]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShownHead {
    /// The last that the node has heard of.
    pub recovery: Recovery,
    /// It has told no client of a later block.
    pub number: u64,
}

/// What one round found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    /// The highest block that a node has shown, among those that replied.
    pub highest: u64,
    /// Whether one of them has heard of a recovery that this node has not.
    pub has_missed_recovery: bool,
    pub unheard: Unheard,
}

/// The nodes that did not say what they have shown. A greater value is worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unheard {
    #[default]
    Nobody,
    /// They serve, but run release 0.5.0, which cannot say. Delete this once no release works with it.
    OldNodes,
    /// One is down, starting or out of reach.
    Somebody,
}

pub struct PeerRounds(Batcher<(), Round>);

impl PeerRounds {
    /// Also answers the other nodes from now on, so this one must have had Harrowgate's head.
    pub fn spawn(sync: Arc<SyncState>, net: &Net) -> Self {
        let own = sync.clone();
        net.handle(move |_, GetShownHead| ready(Ok(own.shown_head())));
        let net = net.clone();
        Self(Batcher::spawn_overtaking(ROUNDS, EXTRA_ROUNDS, move |reads: Vec<()>| {
            let (sync, net) = (sync.clone(), net.clone());
            async move { vec![ask_all(&sync, &net).await; reads.len()] }
        }))
    }

    /// A round that starts after this call.
    pub async fn next(&self) -> Result<Round> {
        self.0.submit(()).await.map_err(|Full| CROWDED)
    }
}

pub async fn ask_all(sync: &SyncState, net: &Net) -> Round {
    metrics::counter!("kestrel_rpc_peer_rounds_total").increment(1);
    let topology = net.topology();
    let others = topology.of_role(Role::Rpc).filter(|node| node.name != net.name());
    let asking = others.map(|node| timeout(ANSWER_LIMIT, ask(net.peer(&node.name))));
    let replies = join_all(Vec::from_iter(asking)).await;
    let (own, mut round) = (sync.shown_head().recovery, Round::default());
    for reply in replies {
        match reply.unwrap_or(Err(Unheard::Somebody)) {
            Ok(head) if head.recovery == own => round.highest = head.number.max(round.highest),
            // The numbers of a node that has missed a recovery may be those of undone blocks.
            Ok(head) => round.has_missed_recovery |= head.recovery > own,
            Err(unheard) => round.unheard = unheard.max(round.unheard),
        }
    }
    round
}

async fn ask(peer: Peer) -> Result<ShownHead, Unheard> {
    let ask = || peer.call(&GetShownHead, ANSWER_LIMIT);
    if let Ok(head) = ask().await {
        return Ok(head);
    }
    // Every release serves this once it has started, and this one serves the other call before it.
    peer.call(&KeepsUp, ANSWER_LIMIT).await.or(Err(Unheard::Somebody))?;
    ask().await.map_err(|error| match error {
        CallError::Unavailable(_) => Unheard::OldNodes,
        _ => Unheard::Somebody,
    })
}
