//! `kestrel bootstrap`.

use std::time::Duration;

use anstream::println;

use super::cluster_arg::ClusterArg;
use crate::{
    client::Client,
    deploy::bootstrap::{self, Outcome},
};

const WAIT_FOR_REPLICAS: Duration = Duration::from_secs(60);

/// Start a new chain, or one that was restored from a backup, once its nodes are running
///
/// Log and ledger replicas never start a chain by themselves, because an empty data folder may
/// only be a volume that is not mounted. This command does, once: it records that in the
/// deployment's bootstrap.json. It needs every replica, and waits a minute for them. It is safe to
/// run again.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel bootstrap --cluster deployment")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// After a restore, if bootstrap.json is lost or old: the highest generation that the chain has had
    #[arg(long, value_name = "N")]
    last_generation: Option<u64>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(args.cluster.read()?)?;
    match bootstrap::run(&client, args.last_generation, WAIT_FOR_REPLICAS).await? {
        Outcome::AlreadyStarted(identity) => {
            println!("Nothing to do: the chain has been started already, as {identity}.");
        }
        Outcome::New(identity) => println!("Started the chain as {identity}."),
        Outcome::Restored(identity) => println!(
            "Started the restored chain as {identity}.\nBanks and legs wait until you have reviewed tokens and freezes, and run `kestrel operator reopen`."
        ),
    }
    Ok(())
}
