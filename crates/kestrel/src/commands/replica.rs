//! `kestrel replica`.

pub(super) mod members;

use std::{fmt::Display, path::PathBuf, time::Duration};

use anstream::println;
use anyhow::{bail, ensure};
use kestrel_archive::LeaseLength;
use kestrel_net::Net;
use kestrel_node::{cluster::Cluster, config::Config};
use kestrel_protocol::Role;
use kestrel_raft::admin::{ListMembers, MemberState};

use super::{cluster_arg::ClusterArg, recover};
use crate::deploy::lease;

const CALL_LIMIT: Duration = Duration::from_secs(10);

/// List, add, remove, replace or force the recovery of the log's and the ledger's replicas
///
/// A replica that has only lost its disk needs none of these: start it with an empty data folder.
/// docs/maintenance.md and docs/recovery.md have each procedure.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel replica list
  kestrel replica add log-4
  kestrel replica replace log-3 log-6
  kestrel replica recover
  kestrel replica recover --config nodes/log-1/config.toml")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each group's members as its leader sees them
    List {
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Give a new replica a vote, while the group runs
    ///
    /// First add the node with `kestrel init` and start it. It gets its vote once it has caught up.
    /// The command can be interrupted and run again.
    Add {
        /// The log or ledger node to add
        name: String,
        /// Grow a group of fewer than three voters or of six or more, which may then have more than doubled
        #[arg(long)]
        allow_unsafe: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Take a member out of its group, while the group runs
    ///
    /// It waits until a majority of those that would be left is running. Then stop the node, and
    /// remove it with `kestrel init`.
    Remove {
        /// The member to retire, running or not
        name: String,
        /// Let the group have fewer than three voters, and so outlast no failure
        #[arg(long)]
        allow_unsafe: bool,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Put a new replica in the place of a member, while the group runs
    ///
    /// First add the new node with `kestrel init` and start it. It gets its vote once it has caught
    /// up. The command can be interrupted and run again.
    Replace {
        /// The member to retire, running or not
        old: String,
        /// The node that takes its place
        new: String,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Tell the groups that this machine's clock is right, so that they go on after a power cut
    ///
    /// Replicas that have all rebooted cannot tell an outage from a leap of their clocks, and
    /// whatever expires stays expired. So check the date first.
    ConfirmTime {
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Tell the groups that they are the chain, so that they get their lease or serve without it
    ///
    /// The archive records this. Any other hosts then stop, and these serve once that lease has run out.
    /// If the archive is away, the groups serve without it for an hour. An extension is only as good as
    /// your word: if other hosts run the chain, it starts a second one.
    ConfirmEpoch {
        /// Only extend the lease, for this long from now, from 5s to 7d
        #[arg(long = "for", value_name = "TIME", conflicts_with = "Flags")]
        extension: Option<LeaseLength>,
        #[command(flatten)]
        lease: lease::Flags,
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// Let a halted group go on. CAN LOSE DATA
    ///
    /// Without --force, it changes nothing: it shows what every reachable node knows, and what going
    /// on would risk. A majority of the group must be running, on empty data folders if need be.
    Recover {
        /// Accept the risk, and give up for good whatever the running replicas of these groups do not
        /// hold. With no group named, it refuses if both seem to have halted
        #[arg(long, value_name = "GROUPS", num_args = 0..=1, value_delimiter = ',')]
        force: Option<Vec<recover::Group>>,
        /// Instead start the group anew from this one stopped replica, with the members that the
        /// topology lists now
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
        /// Force a log replica although Harrowgate cannot be told, and accept that a block may
        /// commit over lost records. Nothing is risked if the ledger is being forced too
        #[arg(long, requires_all = ["config", "force"])]
        without_harrowgate: bool,
        /// Stop any hosts that still run this group in these epochs, and give up what only they hold.
        /// With an archive it is required, and a refusal prints it
        #[arg(long, value_name = "EPOCHS", value_delimiter = ',', requires = "force")]
        replace: Vec<u64>,
        #[command(flatten)]
        lease: lease::Flags,
        #[command(flatten)]
        cluster: ClusterArg,
    },
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::List { cluster } => list(&cluster.read()?.operator_net()?).await,
        Action::Add { name, allow_unsafe, cluster } => {
            members::add(&cluster.read()?, &name, allow_unsafe).await
        }
        Action::Remove { name, allow_unsafe, cluster } => {
            members::remove(&cluster.read()?, &name, allow_unsafe).await
        }
        Action::Replace { old, new, cluster } => {
            members::replace(&cluster.read()?, &old, &new).await
        }
        Action::ConfirmTime { cluster } => confirm_time(&cluster.read()?.operator_net()?).await,
        Action::ConfirmEpoch { extension, lease, cluster } => {
            confirm_epoch(&cluster.read()?, lease, extension).await
        }
        Action::Recover { config, force, without_harrowgate, replace, lease, cluster } => {
            ensure!(
                force.is_some() || !lease.are_given(),
                "--old-hosts-off and --gone-store need --force"
            );
            let force = force.map(|groups| recover::Force {
                groups: groups.into_iter().map(Role::from).collect(),
                replace: replace.into_iter().collect(),
                lease,
            });
            match config {
                Some(config) => {
                    let (config, cluster) = (Config::read(&config)?, cluster.read().ok());
                    recover::stopped_replica(&config, cluster, force, without_harrowgate).await
                }
                None => recover::running_replicas(cluster.read()?, force).await,
            }
        }
    }
}

async fn confirm_time(net: &Net) -> anyhow::Result<()> {
    let answers = kestrel_raft::admin::confirm_time(net).await;
    answers
        .iter()
        .for_each(|(name, answer)| print_confirmation(name, answer.as_ref().map(|()| "")));
    if answers.iter().all(|(_, answer)| answer.is_err()) {
        bail!("no replica that answers has this machine's time");
    }
    Ok(())
}

async fn confirm_epoch(
    cluster: &Cluster,
    flags: lease::Flags,
    extension: Option<LeaseLength>,
) -> anyhow::Result<()> {
    let answers = lease::confirm(cluster, &lease::GROUPS, flags, extension.map(|it| it.0)).await?;
    for lease::Answer { name, outcome, .. } in &answers {
        let time = |time| format!(", and may serve without the archive for {}", LeaseLength(time));
        print_confirmation(name, outcome.as_ref().map(|it| it.map(time).unwrap_or_default()));
    }
    if answers.iter().any(|it| matches!(it.outcome, Ok(Some(_)))) {
        println!(
            "extension.json in the deployment's folder records this. Restore or recover only from a \
             folder that has it, so that the command knows that these hosts may be serving."
        );
    }
    let has_confirmed = |role| answers.iter().any(|it| it.role == role && it.outcome.is_ok());
    ensure!(
        lease::GROUPS.into_iter().any(has_confirmed),
        "no replica with an archive has confirmed"
    );
    if let Some(refusal) = answers.iter().find(|it| it.has_refused && !has_confirmed(it.role)) {
        bail!("no replica of the {} has confirmed", refusal.role);
    }
    Ok(())
}

fn print_confirmation(name: &str, answer: Result<impl Display, impl Display>) {
    match answer {
        Ok(detail) => println!("{name:<16} confirmed{detail}"),
        Err(error) => println!("{name:<16} not confirmed: {error}"),
    }
}

async fn list(net: &Net) -> anyhow::Result<()> {
    let ask = async |role| net.group(role).call(&ListMembers, CALL_LIMIT).await;
    let (log, ledger) = tokio::join!(ask(Role::Log), ask(Role::Ledger));
    println!("{:<16} {:<12} ENTRIES BEHIND", "REPLICA", "PART");
    for member in log.iter().chain(&ledger).flatten() {
        let part = match member {
            MemberState { leader: true, .. } => "leader",
            MemberState { voter: false, .. } => "joining",
            MemberState { behind: None, .. } => "silent",
            MemberState { rejoined: false, .. } => "recovering",
            MemberState { .. } => "follower",
        };
        let behind = member.behind.map_or("-".to_owned(), |entries| entries.to_string());
        println!("{:<16} {part:<12} {behind}", member.name);
    }
    Ok(log.and(ledger).map(drop)?)
}
