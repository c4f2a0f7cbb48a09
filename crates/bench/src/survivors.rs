//! Whether every node has lived through the run. It asks their ops ports, and so works on any hosts.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kestrel_node::cluster::ClusterNode;
use serde::Deserialize;
use serde_json::Value;

use crate::{client::Api, report::Event, usage::AT_ONCE};

/// How long a node that a fault has just restarted gets to answer, and to become ready.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
const READY_LIMIT: Duration = Duration::from_secs(120);
const TIMEOUT: Duration = Duration::from_secs(5);
const GAP: Duration = Duration::from_millis(200);

/// As much of `/status` as every release has.
#[derive(Deserialize)]
struct Status {
    name: String,
    ready: bool,
    alarm: Option<Value>,
}

struct NoStatus {
    /// Whether no connection could be made, which shows more than silence does.
    is_refused: bool,
}

/// What is wrong with the nodes, but for those under a fault that was never undone. While there is such a
/// fault the others may rightly be unready.
pub async fn problems(api: &Api, faults: &[Event]) -> Vec<String> {
    let is_under_a_fault = |node: &&ClusterNode| {
        let count = |undone| {
            faults
                .iter()
                .filter(move |it| it.undone == undone && it.nodes.contains(&node.name))
                .count()
        };
        count(false) > count(true)
    };
    let (struck, others): (Vec<_>, Vec<_>) = api.cluster.nodes.iter().partition(is_under_a_fault);
    let was_hit = |name: &String| faults.iter().any(|it| it.nodes.contains(name));
    // Each comes with the time of its last answer.
    let began = Instant::now();
    let mut waiting = Vec::from_iter(others.into_iter().map(|node| (node, began)));
    let mut problems = Vec::new();
    while !waiting.is_empty() && problems.is_empty() {
        let (asked, asks) =
            (Instant::now(), Vec::from_iter(waiting.iter().map(|(node, _)| status(api, node))));
        let statuses: Vec<_> = stream::iter(asks).buffered(AT_ONCE).collect().await;
        for ((node, heard), status) in std::mem::take(&mut waiting).into_iter().zip(statuses) {
            let name = &node.name;
            match status {
                Ok(Status { alarm: Some(alarm), .. }) => {
                    problems.push(format!("{name} has an alarm: {alarm}"))
                }
                Ok(Status { ready, .. }) if ready || !struck.is_empty() => {}
                Ok(_) if asked - began < READY_LIMIT => waiting.push((node, Instant::now())),
                Ok(_) => problems.push(format!("{name} is not ready after the run")),
                Err(NoStatus { is_refused })
                    if asked - heard < ANSWER_LIMIT && (!is_refused || was_hit(name)) =>
                {
                    waiting.push((node, heard));
                }
                Err(_) => {
                    problems.push(format!("{name} does not answer at {} after the run", node.ops))
                }
            }
        }
        if !waiting.is_empty() {
            tokio::time::sleep(GAP).await;
        }
    }
    problems
}

async fn status(api: &Api, node: &ClusterNode) -> Result<Status, NoStatus> {
    let failed = |error: reqwest::Error| NoStatus { is_refused: error.is_connect() };
    let request = api.http.get(format!("{}/status", node.ops)).timeout(TIMEOUT);
    let body = request.send().await.map_err(failed)?.bytes().await.map_err(failed)?;
    let status = serde_json::from_slice::<Status>(&body).ok().filter(|it| it.name == node.name);
    status.ok_or(NoStatus { is_refused: false })
}
