//! `kestrel ok-to-stop`.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anstream::{eprintln, println};
use anyhow::ensure;
use futures::{StreamExt, stream};
use kestrel_node::{
    cluster::{self, Cluster},
    stopping::Obstacles,
    survey::FAN_OUT,
};
use serde_json::json;

use crate::client::Client;

const POLL: Duration = Duration::from_millis(250);
/// The most obstacles on one line. `--json` has them all.
const SHOWN: usize = 6;

/// Wait until a host can be stopped without stopping the chain
///
/// It waits until every node elsewhere is ready and reaches those that it may have to call, and says
/// what it waits for. It stops nothing and
/// reserves nothing, so work on one host at a time. Exits 1 if the time runs out, or at once if the
/// chain could not go on without that host.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel ok-to-stop east-1 --cluster deployment && ssh east-1 systemctl restart 'kestrel@*'
  kestrel ok-to-stop log-2 --timeout 0s --json")]
pub struct Args {
    /// Hosts or single nodes, which are to be stopped together
    #[arg(required = true, value_name = "HOST")]
    names: Vec<String>,
    /// A host or node that is out of service, and is not to be waited for
    #[arg(long, value_name = "NAME")]
    gone: Vec<String>,
    /// How long to wait; with 0s it looks once
    #[arg(long, default_value = "10min", value_parser = kestrel_net::duration::parse)]
    timeout: Duration,
    /// The cluster.json that `devnet` or `init` wrote, or its folder; or monitor.json, which has no token
    #[arg(long, visible_alias = "dir", value_name = "FILE", env = "KESTREL_CLUSTER", default_value = cluster::DEFAULT_PATH)]
    cluster: PathBuf,
    /// Print the last finding as JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (began, mut said) = (Instant::now(), Vec::new());
    let (stopping, obstacles) = loop {
        let client = Client::new(Cluster::read(&args.cluster)?)?;
        let stopping = nodes_named(&client.cluster, &args.names, "HOST")?;
        let gone = nodes_named(&client.cluster, &args.gone, "--gone")?;
        let found = find(&client, &stopping, &gone).await;
        if found.is_empty() || !found.would_lack.is_empty() || began.elapsed() >= args.timeout {
            break (stopping, found);
        }
        if said != found.waiting_for {
            said = found.waiting_for;
            eprintln!("Waiting for {}", list(&said));
        }
        tokio::time::sleep(POLL).await;
    };
    let (names, Obstacles { would_lack, waiting_for, costs }) = (args.names.join(", "), &obstacles);
    if args.json {
        let (ok, nodes) = (obstacles.is_empty(), &stopping);
        let found = json!({
            "ok": ok, "nodes": nodes, "wouldLack": would_lack, "waitingFor": waiting_for,
            "costs": costs,
        });
        println!("{found:#}");
    } else if !would_lack.is_empty() {
        println!("Do not stop {names}: the chain would lack {}", list(would_lack));
    } else if !waiting_for.is_empty() {
        println!("Do not stop {names} yet: still waiting for {}", list(waiting_for));
        println!("To go on without a node that will not return, add `--gone NAME`");
    } else {
        println!("OK to stop {names}: {}", Vec::from_iter(stopping).join(" "));
        costs.iter().for_each(|cost| println!("Meanwhile, {cost}"));
    }
    Ok(if obstacles.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Trying the links costs each node connections, so that waits until nothing else is in the way.
async fn find(client: &Client, stopping: &BTreeSet<String>, gone: &BTreeSet<String>) -> Obstacles {
    let reports = client.node_reports().await;
    let found = Obstacles::find(&reports, stopping, gone, &[]);
    if !found.is_empty() {
        return found;
    }
    let nodes = client.cluster.nodes.iter().zip(&reports);
    let staying =
        nodes.filter(|(node, report)| report.is_ready() && !stopping.contains(&node.name));
    let asks = Vec::from_iter(
        staying.map(async |(node, _)| (&node.name, client.unreached_by(node).await)),
    );
    let (mut broken, mut silent) = (Vec::new(), Vec::new());
    for (name, answer) in stream::iter(asks).buffered(FAN_OUT).collect::<Vec<_>>().await {
        match answer {
            Some(callees) => {
                broken.extend(callees.into_iter().map(|callee| [name.clone(), callee]))
            }
            None => silent.push(format!("{name} to try its links")),
        }
    }
    let mut found = Obstacles::find(&reports, stopping, gone, &broken);
    found.waiting_for.extend(silent);
    found
}

fn nodes_named(
    cluster: &Cluster,
    names: &[String],
    argument: &str,
) -> anyhow::Result<BTreeSet<String>> {
    let mut nodes = BTreeSet::new();
    for name in names {
        let named = cluster.nodes.iter().filter(|node| [&node.host, &node.name].contains(&name));
        let named = Vec::from_iter(named.map(|node| node.name.clone()));
        ensure!(!named.is_empty(), "{argument}: the cluster has no host or node named {name:?}");
        nodes.extend(named);
    }
    Ok(nodes)
}

fn list(items: &[String]) -> String {
    match items.len().saturating_sub(SHOWN) {
        0 => items.join("; "),
        more => format!("{}; and {more} more", items[..SHOWN].join("; ")),
    }
}
