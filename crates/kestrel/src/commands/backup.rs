//! `kestrel backup` and `kestrel restore`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anstream::println;
use anyhow::{Context, bail, ensure};
use kestrel_ledger::rules::Ledger;
use kestrel_log::Log;
use kestrel_net::files;
use kestrel_node::config::Config;
use kestrel_protocol::{Genesis, Role, genesis};
use kestrel_raft::admin::{self, Origin};

use super::cluster_arg::ClusterArg;

/// Copy the ledger and the log from a running cluster into a new folder
///
/// The copy holds all that was acknowledged before the command began, and no key: keep the
/// deployment's folder with it.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel backup backups/monday --cluster deployment")]
pub struct BackupArgs {
    /// The folder to write ledger.backup and log.backup to
    folder: PathBuf,
    #[command(flatten)]
    cluster: ClusterArg,
}

/// Fill one log or ledger node's empty data folder from a backup. LOSES ALL THAT CAME AFTER IT
///
/// Stop the cluster and move every node's data folder aside. Restore one log node and one ledger
/// node from the same backup, then start all nodes: the others copy or recompute their data.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel restore backups/monday --config nodes/log-1/config.toml
  kestrel restore backups/monday --config nodes/ledger-1/config.toml")]
pub struct RestoreArgs {
    /// The folder that `kestrel backup` wrote
    folder: PathBuf,
    /// The config of the node to restore
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn file(folder: &Path, role: Role) -> PathBuf {
    folder.join(format!("{role}.backup"))
}

fn origin(genesis_path: &Path, role: Role) -> anyhow::Result<Origin> {
    let genesis: Genesis = files::read_versioned(genesis_path, genesis::FORMAT_VERSION)?;
    Ok(Origin { role, genesis: genesis.hash })
}

fn moment(unix_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}

pub async fn backup(BackupArgs { folder, cluster }: BackupArgs) -> anyhow::Result<()> {
    let cluster = cluster.read()?;
    let net = cluster.operator_net()?;
    // The ledger goes first, so that the log's copy holds every block that the ledger's commits.
    let roles = [Role::Ledger, Role::Log];
    for path in roles.map(|role| file(&folder, role)) {
        ensure!(!path.exists(), "{} exists; a backup never overwrites another", path.display());
    }
    fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
    for role in roles {
        let (origin, path) = (origin(&cluster.genesis, role)?, file(&folder, role));
        let at_ms = match role {
            Role::Ledger => admin::backup::<Ledger>(&net, origin, &path).await,
            _ => admin::backup::<Log>(&net, origin, &path).await,
        };
        let at_ms = at_ms.with_context(|| format!("backing up the {role}"))?;
        println!("Wrote {}, as of {}", path.display(), moment(at_ms));
    }
    Ok(())
}

pub fn restore(RestoreArgs { folder, config }: RestoreArgs) -> anyhow::Result<()> {
    let Config { name, role, data_dir, genesis, .. } = Config::read(&config)?;
    let (origin, path) = (origin(&genesis, role)?, file(&folder, role));
    let at_ms = match role {
        Role::Ledger => admin::restore::<Ledger>(&path, origin, &data_dir)?,
        Role::Log => admin::restore::<Log>(&path, origin, &data_dir)?,
        _ => bail!("{name} is a {role} node; it needs no backup, so start it with an empty folder"),
    };
    println!(
        "Restored {name} as of {}. Start every {role} node in the topology; the others will drop \
         their data and copy {name}'s.",
        moment(at_ms)
    );
    Ok(())
}
