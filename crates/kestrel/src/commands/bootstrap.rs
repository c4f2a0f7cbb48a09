//! `kestrel bootstrap`.

use std::time::Duration;

use alloy_primitives::U64;
use anstream::println;

use super::cluster_arg::ClusterArg;
use crate::{
    client::Client,
    deploy::{
        bootstrap::{self, Options, Outcome},
        lease,
    },
};

const WAIT_FOR_REPLICAS: Duration = Duration::from_secs(60);

/// Start a new chain, or one that was restored from a backup, once its nodes are running
///
/// Log and ledger replicas never start a chain by themselves, because an empty data folder may
/// only be a volume that is not mounted. This command does, once: it records that in the
/// deployment's bootstrap.json. It needs every replica, and waits a minute for them. It is safe to
/// run again. With an archive, it claims the chain's next epoch there. A restored chain then serves
/// nobody until the old hosts' lease has run out, unless you give --old-hosts-off.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel bootstrap --cluster deployment
  kestrel bootstrap --cluster deployment --replace 1                    # after a restore: old hosts stop
  kestrel bootstrap --cluster deployment --replace 1 --old-hosts-off    # the same, with no wait")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// After a restore, if there is no archive or it cannot be read: the highest generation that the chain has had
    #[arg(long, value_name = "N")]
    last_generation: Option<u64>,
    /// After a restore, if neither the archive nor a follower survives: the highest number that any client has had from `kestrel_getRecovery`
    #[arg(long, value_name = "N", value_parser = recovery_number)]
    last_recovery: Option<u64>,
    /// Stop any hosts that still run these epochs, and give up what only they hold. On a running
    /// chain, this declares it to be the chain in their place
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    replace: Vec<u64>,
    /// Start a restore from the archive although the archive or a follower shows that over 10 s would be lost
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    lease: lease::Flags,
}

/// The header gives it in decimal, and the method in hexadecimal.
fn recovery_number(text: &str) -> Result<u64, &'static str> {
    let number = text.parse::<U64>().ok().filter(|_| !text.is_empty()).map(|it| it.to());
    let number = number.filter(|it| *it < 2 * bootstrap::YEAR_10000_S);
    number.ok_or("expected a number that kestrel_getRecovery has given")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(args.cluster.read()?)?;
    let Args { last_generation, last_recovery, replace, accept_loss, lease, .. } = args;
    let options = Options {
        last_generation,
        last_recovery,
        replace: replace.into_iter().collect(),
        accept_loss,
        must_replace: true,
        lease,
    };
    match bootstrap::run(&client, options, WAIT_FOR_REPLICAS).await? {
        Outcome::AlreadyStarted(identity) => {
            println!("Nothing to do: the chain has been started already, as {identity}.");
        }
        Outcome::Drill => println!(
            "The drill is running, and writes nothing to the archive.\nBanks and blocks wait until you run `kestrel operator reopen`."
        ),
        Outcome::Declared(epoch) => {
            println!(
                "This cluster is the chain, as epoch {epoch}. Hosts that it replaces will stop."
            );
        }
        Outcome::New(identity) => println!("Started the chain as {identity}."),
        Outcome::Restored(identity) => {
            println!("Started the restored chain as {identity}.\n{}", super::recover::REVIEW)
        }
    }
    Ok(())
}
