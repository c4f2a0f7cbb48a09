//! Whether an overload is the cluster's, or only this node's.
//!
//! A node that is slow, or is catching up after a fault, sees what an overload looks like. Turning
//! its wallets away would help nobody, so it first asks whether any other rpc node keeps up. A peer
//! that lies can only make it shed as it would alone, or leave that to the log's own limit.

use std::{future::ready, sync::Arc, time::Instant};

use futures::{StreamExt, stream::select};
use kestrel_net::Net;
use kestrel_node::Health;
use kestrel_protocol::{Role, call};
use kestrel_rpc_types::peers::ask_peers;
use serde::{Deserialize, Serialize};

use crate::{
    follow::driver::TICK,
    load::{Load, Peers},
    sync::SyncState,
};

/// Asks whether a node follows both groups, and finds no overload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeepsUp;
call!(KeepsUp => bool, "/rpc/KeepsUp", &[Role::Rpc]);

/// Asks whether a node follows both groups, and is not strained.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Copes;
call!(Copes => bool, "/rpc/Copes", &[Role::Rpc]);

/// Keeps [`Load::peers`] current, and answers the peers that ask.
pub async fn watch(load: &Arc<Load>, sync: &Arc<SyncState>, net: &Net, health: &Health) -> ! {
    let (own, sync, health) = (load.clone(), sync.clone(), health.clone());
    let answer = move |is_well: fn(&Load, Instant) -> bool| {
        let follows = health.is_ready() && sync.harrowgate_reachable();
        ready(Ok(follows && is_well(&own, Instant::now())))
    };
    let answer_too = answer.clone();
    net.handle(move |_, KeepsUp| answer(Load::keeps_up));
    net.handle(move |_, Copes| answer_too(|load, now| !load.is_strained(now)));
    loop {
        load.set_peers(match load.is_strained(Instant::now()) {
            false => Peers::Unasked,
            true if is_excused(load, net).await => Peers::KeepUp,
            true => Peers::Strained,
        });
        kestrel_net::next_tick(TICK).await;
    }
}

async fn is_excused(load: &Load, net: &Net) -> bool {
    let mut answers = ask_peers(net, Role::Rpc, KeepsUp);
    if load.is_far_behind(Instant::now()) {
        answers = select(answers, ask_peers(net, Role::Rpc, Copes)).boxed();
    }
    answers.any(ready).await
}
