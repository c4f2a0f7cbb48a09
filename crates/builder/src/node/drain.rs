//! What a draining builder asks of the others.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_node::Ping;
use kestrel_protocol::Role;
use tokio::{sync::watch, time::sleep};

const ASK_LIMIT: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(250);

/// Returns once this builder does not hold the lead, or no other is left that could take it.
pub async fn until_builder_is_replaced(net: Net, mut holds_lead: watch::Receiver<bool>) {
    let is_alone = async {
        while does_another_stay(&net).await {
            sleep(ASK_AGAIN).await;
        }
    };
    tokio::select! {
        _ = holds_lead.wait_for(|holds_lead| !holds_lead) => {}
        () = is_alone => {}
    }
}

async fn does_another_stay(net: &Net) -> bool {
    let topology = net.topology();
    let others = topology.of_role(Role::Builder).filter(|node| node.name != net.name());
    let mut replies = FuturesUnordered::new();
    for peer in others.map(|node| net.peer(&node.name)) {
        replies.push(async move { peer.call(&Ping {}, ASK_LIMIT).await });
    }
    while let Some(reply) = replies.next().await {
        if reply.is_ok_and(|pong| !pong.is_draining) {
            return true;
        }
    }
    false
}
