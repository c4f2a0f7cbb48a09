//! `kestrel archive`.

use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use anyhow::{Context, bail, ensure};
use kestrel_archive::{Archive, Location, Move};
use kestrel_net::{Net, files};
use kestrel_node::archive::{HISTORY, chain_folder, folder_of};
use kestrel_protocol::Role;
use kestrel_retention::{Probe, Unshared, log_extents};

use super::cluster_arg::ClusterArg;
use crate::{client::Client, deploy::archive_url};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A running log uploads at least this often.
const WATCH_TIME: Duration = Duration::from_secs(10);
/// The most objects that are named as left behind.
const SHOWN: usize = 12;

/// Move the archive to another folder or bucket
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel archive move file:///mnt/new/kestrel
  kestrel archive move s3://bucket/kestrel --cluster deployment")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Copy the archive to URL and have every node use that, while the chain runs
    ///
    /// Run it on a machine that reaches both places. No node is restarted. Both places are marked,
    /// so a restore refuses the one that was left. The command can be interrupted and run again. To
    /// cancel a move that has not ended, name the old place.
    Move {
        /// The new place: file:///PATH of a folder that exists, or s3://BUCKET/PATH
        url: Location,
        /// Leave behind the objects that the old place cannot read, or of which the new one has another copy
        #[arg(long)]
        accept_loss: bool,
        /// Move it although no replica of the log runs, so that none can show that this folder is the chain's and not a drill's
        #[arg(long)]
        while_stopped: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Action::Move { url, accept_loss, while_stopped, cluster } = args.action;
    let (client, to) = (Client::new(cluster.read()?)?, url.absolute());
    let genesis = files::read_genesis(&client.cluster.genesis)?.hash;
    let (settings, chain) = (archive_url::read(&client.cluster)?, chain_folder(genesis));
    let from = settings.url.absolute();
    ensure!(!to.to_string().contains(&chain), "{to} is inside a chain's folder: leave out {chain}");
    let source = open_source(&from, &chain).await?;
    let (net, target) = (client.cluster.operator_net()?, Archive::open(&to, &chain)?.insisting());
    let nodes = Nodes { client: &client, net, target };
    nodes.target.probe().await.with_context(|| format!("cannot write to {to}"))?;
    if let Some(second) = &settings.second {
        let is_second = nodes.target.shows_in(&Archive::open(second, &chain)?).await;
        let is_second = is_second.context("cannot compare it with the second store")?;
        ensure!(!is_second, "{to} is the second store, and the two must stay apart");
    }
    let down =
        nodes.check(Some(&to)).await.with_context(|| format!("not every node can use {to}"))?;
    if client.cluster.of_role(Role::Log).all(|node| down.contains(&node.name)) {
        ensure!(
            while_stopped,
            "no replica of the log runs here, so nothing was moved. A drill's folder names the real \
             chain's archive too, and every node of that chain would follow the move. To move \
             {from} for them all, give --while-stopped"
        );
        check_that_nobody_writes(&source).await?;
    }

    let mut moves = Vec::new();
    for folder in [chain, folder_of(Role::Rpc, genesis)] {
        moves.extend(Move::begin(&from, &folder, &to).await?);
    }
    let rest = async {
        if !moves.is_empty() {
            nodes.check(None).await.context("not every node follows the move")?;
            println!("Nodes now write to both places. Copying what was stored before.");
            copy(&moves, accept_loss).await?;
        }
        for moving in moves {
            moving.finish().await?;
        }
        anyhow::Ok(())
    };
    rest.await.with_context(|| {
        format!("the move has not ended; run this again, or name {from} to cancel it")
    })?;
    crate::devnet::settings::Settings::move_archive(client.cluster.folder(), &to)?;
    archive_url::write(&client.cluster, &to)?;
    println!("The archive is at {to}, and the configs in this deployment's folder say so.");
    let down = nodes.check(None).await.context("not every node has followed it")?;
    if !down.is_empty() {
        println!("These nodes are down, and will follow when they start: {}.", down.join(", "));
    }
    println!(
        "If nodes run on other hosts, put that URL under [archive] in the description, and copy \
         the configs out before you delete the old place."
    );
    Ok(())
}

/// With the chain stopped, no node shows that this machine has another folder under the same path.
async fn open_source(from: &Location, chain: &str) -> anyhow::Result<Archive> {
    let home = Archive::whereabouts(from, chain).await?;
    let source = Archive::open(&home, chain)?.insisting();
    let parts = source.list("").await?;
    ensure!(
        parts.iter().any(|(name, _)| *name == Role::Log.to_string()),
        "{home} has no log of this chain: run this where the nodes' archive is mounted"
    );
    Ok(source)
}

/// The folder of a stopped drill names the archive of a chain that runs elsewhere, and whose nodes
/// would follow the move to a place that nobody has checked for them.
async fn check_that_nobody_writes(source: &Archive) -> anyhow::Result<()> {
    println!("No replica of the log runs here. Watching the archive for {WATCH_TIME:?}.");
    let before = log_extents(source.clone()).await?;
    tokio::time::sleep(WATCH_TIME).await;
    ensure!(
        log_extents(source.clone()).await? == before,
        "a chain that runs elsewhere writes to this archive, so nothing was moved: run this from \
         that chain's own folder"
    );
    Ok(())
}

struct Nodes<'a> {
    client: &'a Client,
    net: Net,
    /// The chain's folder in the new place.
    target: Archive,
}

impl Nodes<'_> {
    /// Fails unless what each running node stores at `place`, or else in its own archive, appears in
    /// the new place. Returns the nodes that do not run.
    async fn check(&self, place: Option<&Location>) -> anyhow::Result<Vec<String>> {
        let statuses = self.client.node_statuses(&self.client.cluster.nodes).await;
        let running =
            Vec::from_iter(statuses.into_iter().flatten().filter(|it| it.alarm.is_none()));
        let (mut down, mut faults) = (Vec::new(), Vec::new());
        for (name, why) in Probe::new(place.cloned()).ask_all(&self.net, &self.target).await {
            match why {
                Unshared::Silent(_) if running.iter().all(|it| it.name != name) => down.push(name),
                _ => faults.push(format!("{name}: {why}")),
            }
        }
        ensure!(faults.is_empty(), "{}", faults.join("; "));
        Ok(down)
    }
}

async fn copy(moves: &[Move], accept_loss: bool) -> anyhow::Result<()> {
    let (mut objects, mut bytes, mut shown_at) = (0u64, 0, Instant::now());
    let show = |objects, bytes: u64| println!("Copied {objects} objects, {} MiB.", bytes >> 20);
    let mut left = Vec::new();
    for moving in moves {
        let note = |size| {
            (objects, bytes) = (objects + 1, bytes + size);
            if shown_at.elapsed() >= PROGRESS_INTERVAL {
                show(objects, bytes);
                shown_at = Instant::now();
            }
        };
        left.extend(moving.copy(&[HISTORY], note).await?);
    }
    show(objects, bytes);
    left.iter().take(SHOWN).for_each(|error| eprintln!("warning: {error}"));
    if !left.is_empty() && !accept_loss {
        bail!("{} objects were not copied: mend them, or give --accept-loss", left.len());
    }
    Ok(())
}
