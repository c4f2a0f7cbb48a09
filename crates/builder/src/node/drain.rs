//! What a draining builder or prover asks of the others of its role.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_node::Ping;
use kestrel_protocol::proving::{GetJob, Work};
use kestrel_protocol::{Call, Role};
use tokio::{sync::watch, time::sleep};

const ASK_LIMIT: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(250);

/// Returns once this builder does not hold the lead, or no other is left that could take it.
pub async fn until_builder_is_replaced(net: Net, mut holds_lead: watch::Receiver<bool>) {
    let is_alone = async {
        while find(&net, Role::Builder, &Ping {}, |pong| !pong.is_draining).await.is_some() {
            sleep(ASK_AGAIN).await;
        }
    };
    tokio::select! {
        _ = holds_lead.wait_for(|holds_lead| !holds_lead) => {}
        () = is_alone => {}
    }
}

pub async fn find_prover(net: &Net, is_wanted: impl Fn(&Work) -> bool) -> Option<String> {
    find(net, Role::Prover, &GetJob {}, is_wanted).await
}

/// Asks every other node of `role` at once, and names the first whose reply is wanted.
async fn find<C: Call>(
    net: &Net,
    role: Role,
    call: &C,
    is_wanted: impl Fn(&C::Reply) -> bool,
) -> Option<String> {
    let names = Vec::from_iter(net.topology().of_role(role).map(|node| node.name.clone()));
    let others = names.into_iter().filter(|name| name != net.name());
    let ask = |name: String| async move { (net.peer(&name).call(call, ASK_LIMIT).await, name) };
    let mut replies: FuturesUnordered<_> = others.map(ask).collect();
    while let Some((reply, name)) = replies.next().await {
        if reply.is_ok_and(|reply| is_wanted(&reply)) {
            return Some(name);
        }
    }
    None
}
