//! A draining verifier goes on confirming until another verifier of its participant can.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_node::{Node, Ping};
use kestrel_protocol::Role;
use tokio::time::{sleep, timeout};

use crate::{
    node::Shared,
    twin::{FollowTwin, SILENCE},
};

const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Returns once a twin has caught up with this verifier, or none is left that could.
pub async fn until_replaced(node: &Node, shared: &Shared) {
    let topology = node.net.topology();
    let own = topology.node(&node.name).and_then(|it| it.participant.as_ref());
    let twins = topology.of_role(Role::Verifier).filter(|it| it.participant.as_ref() == own);
    let twins = twins.filter(|twin| twin.name != node.name);
    let mut takeovers: FuturesUnordered<_> =
        twins.map(|twin| takes_over(node, shared, &twin.name)).collect();
    while takeovers.next().await == Some(false) {}
}

/// A standby serves no updates until it has heard of the drain, and has started to verify.
async fn takes_over(node: &Node, shared: &Shared, twin: &str) -> bool {
    let twin = node.net.peer(twin);
    while twin.call(&Ping {}, SILENCE).await.is_ok_and(|pong| !pong.is_draining) {
        // Verifiers take turns to execute, so the twin is compared with an earlier moment.
        let answered = shared.progress.lock().answered;
        if let Ok(mut updates) = twin.stream(&FollowTwin, SILENCE).await {
            while let Ok(Some(Ok(update))) = timeout(SILENCE, updates.next()).await
                && !update.progress.is_draining
            {
                if update.progress.is_ready && update.progress.answered >= answered {
                    return true;
                }
            }
        }
        sleep(ASK_AGAIN).await;
    }
    false
}
