//! `kestrel devnet`.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anstream::println;
use anyhow::{Context, bail};
use futures::FutureExt;
use kestrel_node::cluster::{Cluster, ClusterNode};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    client::Client,
    deploy::{Folder, bootstrap, lease},
    devnet::{
        activation,
        children::{Children, Exit},
        demo, deputies, faults, layout,
        settings::{Flags, Settings},
    },
    wallet,
};

/// The pause between two looks at the nodes that are not ready.
const POLL_PER_NODE: Duration = Duration::from_millis(5);
const LONGEST_POLL: Duration = Duration::from_millis(100);
const CONFIRM_INTERVAL: Duration = Duration::from_secs(2);
/// A devnet has no other hosts that could hold a lease, from any store.
const NO_OTHER_HOSTS: lease::Flags =
    lease::Flags { old_hosts_off: true, gone_store: Some(lease::Which::Second) };
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Start a whole cluster on this machine, one process per node
///
/// It runs until Ctrl-C or SIGTERM, and then stops its nodes. On a folder that already has a chain
/// it resumes that chain, with the flags it last had. It does not restart a node that dies, so kill
/// one and watch the rest carry on: the defaults survive the loss of any one.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel devnet --demo                                     watch a leg settle and a bad leg be refused
  kestrel devnet --quick                                    the smallest and fastest, for a test suite
  kestrel devnet --dir /tmp/second --base-port 0            a second cluster beside the first")]
pub struct Args {
    /// Where the chain, the nodes' logs and cluster.json go
    #[arg(long, default_value = ".kestrel")]
    dir: PathBuf,
    /// Once it is ready, play a little traffic and explain what happens
    #[arg(long)]
    demo: bool,
    /// Let tests give the nodes bad links, bad disks and wrong clocks (see docs/faults.md)
    #[arg(long)]
    faults: bool,
    /// Stop when standard input closes, which it does when the parent process ends
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    flags: Flags,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    if args.supervised {
        kestrel_node::parent_pipe::when_parent_ends(|| std::process::exit(0));
    }
    let folder = Folder::lock(&args.dir)?;
    let settings = Settings::resolve(&args.flags, &folder, args.demo)?;
    let (nodes, _ports) = layout::place(&settings, &folder.nodes()?)?;
    // The file's presence says that the cluster is ready, so it goes before any slow step.
    if folder.cluster_file().exists() {
        std::fs::remove_file(folder.cluster_file())?;
    }
    let verb = if folder.has_chain() { "Resuming the" } else { "Making a new" };
    println!("{verb} chain in {}", folder.path.display());
    settings.save(&folder)?;
    let mut cluster = folder.lay_out(&settings.chain, &Default::default(), &nodes)?;
    crate::allocator::give_back_freed_state();

    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    println!("Starting {}", census(&cluster.nodes));
    faults::prepare(&cluster.nodes, args.faults)?;
    let mut children = Children::start(&mut cluster.nodes)?;
    let ended = tokio::select! {
        ended = supervise(&args, &settings, &folder, cluster, &mut children) => ended,
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    children.stop().await;
    ended
}

async fn supervise(
    args: &Args,
    settings: &Settings,
    folder: &Folder,
    cluster: Cluster,
    children: &mut Children,
) -> anyhow::Result<()> {
    let client = Client::new(cluster)?;
    tokio::select! {
        started = start(&client) => started?,
        Exit { node, how } = children.next_exit() => {
            let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(5)..].join("\n");
            bail!("{} could not start ({how}). The end of {}:\n{tail}", node.name, node.log_file().display());
        }
    }
    activation::leave_old_version(&client).await?;
    if let Some(any) = settings.deputies {
        deputies::give_first_mandates(&client.cluster, any).await?;
    }
    folder.publish(&client.cluster)?;
    welcome(folder, &client.cluster)?;

    let demo = async {
        if args.demo {
            demo::play(&client).await.context("the demo failed")?;
        }
        std::future::pending().await
    };
    let report_exits = async {
        loop {
            let Exit { node, how } = children.next_exit().await;
            println!(
                "{} has stopped ({how}). To bring it back: kestrel node --config {}",
                node.name,
                node.config.display()
            );
        }
    };
    tokio::select! { ended = demo => ended, ended = report_exits => ended }
}

/// Bootstraps a new or restored chain, and waits for every node.
async fn start(client: &Client) -> anyhow::Result<()> {
    let options = bootstrap::Options { lease: NO_OTHER_HOSTS, ..Default::default() };
    let bootstrap = bootstrap::run(client, options, Duration::MAX);
    tokio::select! {
        started = async { tokio::try_join!(bootstrap, until_ready(client).map(Ok)) } => started?,
        failed = keep_confirming(client) => return failed,
    };
    Ok(())
}

/// Whoever starts a devnet is its operator, and means it to go on however long it was stopped.
async fn keep_confirming(client: &Client) -> anyhow::Result<()> {
    let net = client.cluster.operator_net()?;
    loop {
        tokio::time::sleep(CONFIRM_INTERVAL).await;
        kestrel_raft::admin::confirm_time(&net).await;
        lease::confirm_waiting(client, &lease::GROUPS, NO_OTHER_HOSTS).await?;
    }
}

async fn until_ready(client: &Client) {
    let mut waiting = client.cluster.nodes.clone();
    let mut reported = Instant::now();
    while !waiting.is_empty() {
        tokio::time::sleep(LONGEST_POLL.min(POLL_PER_NODE * waiting.len() as u32)).await;
        let mut statuses = client.node_statuses(&waiting).await.into_iter();
        // A barred builder is not ready until the operator, who needs cluster.json, lifts its bar.
        let has_started = |it: kestrel_node::Status| it.ready || it.details.contains_key("barred");
        waiting.retain(|_| !statuses.next().flatten().is_some_and(has_started));
        if reported.elapsed() >= PROGRESS_INTERVAL && !waiting.is_empty() {
            println!("Waiting for {}", census(&waiting));
            reported = Instant::now();
        }
    }
}

/// Such as "3 ledgers, 1 rpc".
fn census(nodes: &[ClusterNode]) -> String {
    let mut counts = BTreeMap::new();
    for node in nodes {
        *counts.entry(node.role).or_insert(0) += 1;
    }
    let counts =
        counts.iter().map(|(role, &n)| format!("{n} {role}{}", if n == 1 { "" } else { "s" }));
    counts.collect::<Vec<_>>().join(", ")
}

fn welcome(folder: &Folder, cluster: &Cluster) -> anyhow::Result<()> {
    let first = |urls: &[String]| urls[..urls.len().min(3)].join("  ");
    println!(
        "
Kestrel is ready.
  Chain ID      {}
  Ethereum RPC  {}
  Harrowgate    {}
  Gateway       {}
  Tokens, pids  {}
  Logs          {}

Accounts, funded with 10,000 coins each. Everybody knows these keys.",
        cluster.chain_id,
        first(&cluster.rpc),
        first(&cluster.ledger),
        cluster.gateway,
        folder.cluster_file().display(),
        folder.node_dir("NAME").join("node.log").display(),
    );
    for (index, key) in wallet::DEV_KEYS.into_iter().enumerate() {
        println!("  {index}  {}  {key}", wallet::address_of(key)?);
    }
    let (kestrel, file) = (std::env::args().next().unwrap_or_default(), folder.cluster_file());
    let (file, url, key) = (file.display(), &cluster.rpc[0], wallet::DEV_KEYS[0]);
    let payee = wallet::address_of(wallet::DEV_KEYS[1])?;
    if cluster.private {
        println!(
            "\nThis chain is private. Account 0 is its officer and auditor, and 8 and 9 are banks."
        );
    }
    println!("\nTry, in another terminal:\n  {kestrel} status --cluster {file}");
    if cluster.private {
        let token = format!("KESTREL_KEY={key} {kestrel} access token --cluster {file}");
        println!("  export ETH_RPC_HEADERS=\"X-Authorization-Token: $({token})\"");
    }
    println!("  cast send {payee} --value 1ether --rpc-url {url} --private-key {key}\n");
    Ok(())
}
