//! Which of the nodes that a node may have to call it cannot reach.
//!
//! Most links are idle until a leader or a lead changes, so a broken one shows only if it is tried.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Json, Router, routing::get};
use futures::future::join_all;
use kestrel_net::{Net, NodeInfo};
use kestrel_protocol::Role;
use tokio::sync::Mutex;

const PATH: &str = "/unreached";
/// However often it is asked, a node rests this long between two trials.
const REST: Duration = Duration::from_secs(1);
/// Longer than a trial.
const TIMEOUT: Duration = Duration::from_secs(10);

fn callees(caller: Role) -> &'static [Role] {
    match caller {
        Role::Log => &[Role::Log, Role::Ledger, Role::Prover],
        Role::Builder => &[Role::Log, Role::Ledger, Role::Verifier],
        Role::Front => &[Role::Log, Role::Rpc],
        _ => &[Role::Log, Role::Ledger],
    }
}

async fn unreached(net: &Net, role: Role) -> Vec<String> {
    let topology = net.topology();
    let is_callee =
        |node: &&NodeInfo| callees(role).contains(&node.role) && node.name != net.name();
    let peers =
        Vec::from_iter(topology.nodes.iter().filter(is_callee).map(|node| net.peer(&node.name)));
    let trials = peers
        .into_iter()
        .map(async |peer| (!peer.takes_calls().await).then(|| peer.name().to_owned()));
    join_all(trials).await.into_iter().flatten().collect()
}

pub(crate) fn router(net: Net, role: Role) -> Router {
    let last = Arc::new(Mutex::new(None::<(Vec<String>, Instant)>));
    let answer = move || async move {
        let mut last = last.lock().await;
        if last.as_ref().is_none_or(|(_, at)| at.elapsed() >= REST) {
            *last = Some((unreached(&net, role).await, Instant::now()));
        }
        last.clone().map(|(names, _)| names)
    };
    // A trial outlasts a caller that hangs up, or the next could start at once.
    Router::new()
        .route(PATH, get(move || async move { Json(tokio::spawn(answer()).await.ok().flatten()) }))
}

/// Asks the node at the base URL `ops`.
pub async fn ask(http: &reqwest::Client, ops: &str) -> Option<Vec<String>> {
    let reply = http.get(format!("{ops}{PATH}")).timeout(TIMEOUT).send().await.ok()?;
    reply.json().await.ok()
}
