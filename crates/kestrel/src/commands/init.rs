//! `kestrel init`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anstream::{print, println};
use anyhow::Context;
use kestrel_net::files::{self, Access};
use kestrel_node::cluster::{Cluster, ClusterNode};
use kestrel_protocol::Role;
use serde_json::{Value, json};

use crate::deploy::{
    Description, Folder, Placement, edited_secrets, hazards, node_files, participants, voters,
};

const EXAMPLE: &str = include_str!("example.toml");
const NO_TIME_SOURCE: &str = "The description has no [time] section, so after every machine has \
                              rebooted, the chain will wait for `kestrel replica confirm-time`.";

/// Write genesis, keys and one config per node for a cluster on many hosts
///
/// To add or remove nodes later, edit the description and run it again on the same folder. The
/// chain and every other node's name, keys and ports stay as they are, and running nodes pick up
/// the new topology.json within a second of its reaching their host. It replaces no key, and
/// refuses to remove a log or ledger node that has a vote.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel init --example > hosts.toml     # then put in your hosts, an account, and the parties' hashes and keys
  kestrel init hosts.toml --dir deployment")]
pub struct Args {
    /// A TOML description of the hosts and what runs on each
    #[arg(required_unless_present = "example")]
    description: Option<PathBuf>,
    /// The folder to write. It holds the chain's secrets: keep it safe, and off the hosts
    #[arg(long, default_value = "deployment")]
    dir: PathBuf,
    /// Print a description with every key explained
    #[arg(long, conflicts_with = "description")]
    example: bool,
    /// A replica to remove although its group cannot answer: before the chain's first start, a forced recovery or a restore
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    lost: Vec<String>,
    /// Replace the archive or the window in the nodes' configs with the description's
    #[arg(long)]
    change_archive: bool,
    /// Write a deployment that would be refused as unsafe or unusable, such as one for a benchmark
    #[arg(long)]
    allow_unsafe: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Some(path) = args.description else {
        print!("{EXAMPLE}");
        return Ok(());
    };
    let description = Description::read(&path, !Folder::holds_chain(&args.dir))?;
    let folder = Folder::lock(&args.dir)?;
    let before = folder.nodes()?;
    let nodes = description.place(&folder).with_context(|| path.display().to_string())?;
    let (chain, hashes) = (&description.chain, &description.token_hashes);
    let holds_tokens = folder.holds_banks_tokens(hashes)?;
    let warnings = hazards::check(chain, &before, &nodes, holds_tokens, args.allow_unsafe)
        .with_context(|| path.display().to_string())?;
    if !args.change_archive {
        node_files::check_archives(&folder, &nodes)?;
    }
    node_files::check_tls(&folder, &nodes)?;
    voters::check_removals(&folder, &nodes, &args.lost).await?;
    let replaces_operator = !before.is_empty() && !folder.has_operator_keys();
    let published = folder.cluster_file();
    let published = published.exists().then(|| Cluster::read(&published)).transpose()?;
    let cluster = for_publishing(folder.lay_out(chain, hashes, &nodes)?, published);
    folder.publish(&cluster)?;
    folder.set_time_sources(description.time.clone())?;
    let (operator_token, builder_token, banks) = Default::default();
    let tokenless = Cluster { operator_token, builder_token, banks, ..cluster.clone() };
    files::write_json(&folder.path.join("monitor.json"), &tokenless, Access::Everyone)?;
    files::write_json(
        &folder.path.join("targets.json"),
        &scrape_targets(&cluster),
        Access::Everyone,
    )?;

    list_hosts(&folder, &nodes)?;
    for old in before.iter().filter(|old| nodes.iter().all(|node| node.name != old.name)) {
        println!("  removed from {}: {}", old.host, old.name);
    }
    if replaces_operator {
        println!(
            "\nThe operator has a new certificate. A node takes only that one once it has the new topology.json."
        );
    }
    let (unregistered, newcomers) =
        tokio::try_join!(participants::to_register(&folder), voters::newcomers(&folder, &before))?;
    let no_time = description.time.is_none().then(|| NO_TIME_SOURCE.to_owned());
    let approver = folder.path.join(Folder::APPROVER_TOKEN);
    let hand_over = approver.exists().then(|| {
        format!(
            "Move {} to a second officer, who approves each pay-in and pay-out with it.\n\
             cluster.json has each bank's first token. Have the banks replace theirs, and then the \
             approver its own: from then on a first token only reads.",
            approver.display()
        )
    });
    for advice in unregistered.into_iter().chain(no_time).chain(hand_over) {
        println!("\n{advice}");
    }
    let warnings = [warnings, newcomers, edited_secrets::unused_keys(&folder)?].concat();
    for weakness in warnings.into_iter().chain(weaknesses(&nodes)) {
        println!("\nwarning: {weakness}");
    }
    let dir = args.dir.display();
    println!(
        "\nCopy each host its files, start its nodes, bootstrap the chain if it is new, and watch:
  rsync -arb --files-from={dir}/hosts/HOST.files {dir} HOST:kestrel
  kestrel node --config kestrel/nodes/NAME/config.toml
  kestrel bootstrap --cluster {dir}/cluster.json
  kestrel status --cluster {dir}/cluster.json
A participant that made its own keys must put them beside each of its verifiers' config.toml first."
    );
    Ok(())
}

/// Prints each host's nodes, and writes the list of its files.
fn list_hosts(folder: &Folder, nodes: &[Placement]) -> anyhow::Result<()> {
    let mut hosts = BTreeMap::<&str, Vec<&str>>::new();
    for node in nodes {
        hosts.entry(&node.at.host).or_default().push(&node.name);
    }
    println!("Wrote {} nodes on {} hosts to {}\n", nodes.len(), hosts.len(), folder.path.display());
    for (host, names) in &hosts {
        let own = names.iter().map(|name| format!("nodes/{name}"));
        let list: String =
            folder.shared_files().map(str::to_owned).chain(own).map(|file| file + "\n").collect();
        files::write(
            &folder.path.join(format!("hosts/{host}.files")),
            list.as_bytes(),
            Access::Everyone,
        )?;
        println!("  {host}: {}", names.join(" "));
    }
    Ok(())
}

/// The operator's files are named relative to `cluster.json`, so that the folder can be moved. Tokens
/// stay as `earlier` has them, since it may hold the only copy of one that was rotated.
fn for_publishing(mut cluster: Cluster, earlier: Option<Cluster>) -> Cluster {
    for path in [&mut cluster.genesis, &mut cluster.topology, &mut cluster.operator_keys] {
        *path = path.file_name().unwrap_or_default().into();
    }
    let issuer = cluster.authority.split("-----END").next().unwrap_or_default();
    match earlier.filter(|earlier| earlier.authority.contains(issuer)) {
        Some(Cluster { operator_token, builder_token, banks, .. }) => {
            Cluster { operator_token, builder_token, banks, ..cluster }
        }
        None => cluster,
    }
}

/// Every node, in the form of Prometheus's file-based discovery.
fn scrape_targets(cluster: &Cluster) -> Vec<Value> {
    let target = |node: &ClusterNode| {
        let participant = node.participant.as_deref().unwrap_or_default();
        json!({
            "targets": [node.ops.trim_start_matches("http://")],
            "labels": { "node": node.name, "role": node.role, "host": node.host, "participant": participant },
        })
    };
    cluster.nodes.iter().map(target).collect()
}

/// What the loss of one host would stop.
fn weaknesses(nodes: &[Placement]) -> BTreeSet<String> {
    let mut services = BTreeMap::<(Role, Option<&str>), BTreeMap<&str, usize>>::new();
    for node in nodes {
        let hosts = services.entry((node.role, node.participant.as_deref())).or_default();
        *hosts.entry(&node.at.host).or_default() += 1;
    }
    let mut found = BTreeSet::new();
    for ((role, participant), hosts) in services {
        let total: usize = hosts.values().sum();
        let needed = if matches!(role, Role::Ledger | Role::Log) { total / 2 + 1 } else { 1 };
        for (host, _) in hosts.into_iter().filter(|(_, here)| total - here < needed) {
            let whose = participant.map(|name| format!(" for {name}")).unwrap_or_default();
            found.insert(format!(
                "losing {host} would stop the chain: too few {role}s{whose} are elsewhere"
            ));
        }
    }
    found
}
