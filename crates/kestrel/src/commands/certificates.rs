//! `kestrel certificates`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anstream::{eprintln, println};
use anyhow::{bail, ensure};
use tokio::time::{Instant, sleep};

use crate::deploy::{
    Folder,
    certificates::{Change, NodeCertificates},
};

const POLL: Duration = Duration::from_millis(250);
const LONGEST_LIFETIME: Duration = Duration::from_hours(100 * 366 * 24);

/// Renew the nodes' certificates, or replace their authority, while the chain runs
///
/// Each command rewrites files in the deployment's folder. Copy them out as after `kestrel init`,
/// and each node takes them up within two seconds.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel certificates list
  kestrel certificates renew                once a year; then copy the files out
  kestrel certificates add-authority        copy out, and give clients authority.pem
  kestrel certificates use-authority        copy out
  kestrel certificates retire-authority     copy out")]
pub struct Args {
    /// The deployment's folder, with its secrets.json
    #[arg(long, global = true, default_value = "deployment")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Ask each node when its certificates expire, and whether it has the latest
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Issue every certificate again, for the same key
    Renew {
        /// How long they last, such as 90d or 6months. `m` means minutes
        #[arg(long, default_value = "365d", value_parser = kestrel_net::duration::parse)]
        valid_for: Duration,
    },
    /// First step: make a new authority, which is trusted beside the old one
    AddAuthority,
    /// Second step: give every node a new key, with a certificate from the new authority
    UseAuthority(Check),
    /// Last step: stop trusting the old authority, and close the connections made under it
    RetireAuthority(Check),
}

/// A node that lacks one step's files would be shut out by the next.
#[derive(clap::Args)]
struct Check {
    /// How long to wait for every node to show that it has the last step's files
    #[arg(long, default_value = "10s", value_parser = kestrel_net::duration::parse)]
    timeout: Duration,
    /// Nodes not to wait for. They are shut out until they get their files
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    gone: Vec<String>,
}

pub async fn run(Args { dir, command }: Args) -> anyhow::Result<()> {
    ensure!(Folder::holds_chain(&dir), "--dir: {} is not a deployment's folder", dir.display());
    let folder = Folder::lock(&dir)?;
    let (change, check, outcome) = match command {
        Command::List { json } => return list(&folder, json).await,
        Command::Renew { valid_for } => {
            let is_sane = !valid_for.is_zero() && valid_for <= LONGEST_LIFETIME;
            ensure!(is_sane, "--valid-for: must be more than nothing, and at most 100 years");
            let ends = humantime::format_rfc3339_seconds(SystemTime::now() + valid_for);
            folder.change_certificates(Change::Renew(valid_for))?;
            println!("Every certificate is renewed until {ends}. Copy the files out.");
            return Ok(());
        }
        Command::AddAuthority => (
            Change::AddAuthority,
            None,
            "Two authorities are trusted. Copy the files out, give banks and wallets the new \
             authority.pem, and then run `kestrel certificates use-authority`.",
        ),
        Command::UseAuthority(check) => (
            Change::UseAuthority,
            Some(check),
            "The new authority has issued every certificate. Copy the files out, and then run \
             `kestrel certificates retire-authority`.",
        ),
        Command::RetireAuthority(check) => (
            Change::RetireAuthority,
            Some(check),
            "One authority is trusted. Copy the files out, and give banks and wallets the new \
             authority.pem.",
        ),
    };
    if let Some(check) = check
        && folder.is_next_step(change)?
    {
        check.until_all_are_current(&folder).await?;
        if change == Change::UseAuthority && !folder.draw_ledger_secret().await? {
            eprintln!(
                "warning: no replica shows that protocol version 5 is active, so the ledger keeps its \
                 secret. If that was stolen, replace the authority again after `kestrel operator activate`"
            );
        }
    }
    folder.change_certificates(change)?;
    println!("{outcome}");
    Ok(())
}

impl Check {
    async fn until_all_are_current(&self, folder: &Folder) -> anyhow::Result<()> {
        let nodes = folder.nodes()?;
        if let Some(name) = self.gone.iter().find(|name| nodes.iter().all(|it| it.name != **name)) {
            bail!("--gone: the cluster has no node named {name:?}");
        }
        // The last step may have been interrupted.
        folder.finish_certificates()?;
        let began = Instant::now();
        loop {
            let mut late = folder.survey_certificates().await?;
            late.retain(|it| !it.current && !self.gone.contains(&it.node));
            if late.is_empty() {
                return Ok(());
            }
            let names = Vec::from_iter(late.into_iter().map(|it| it.node)).join(",");
            ensure!(
                began.elapsed() < self.timeout,
                "this step was not taken, since these nodes do not show that they have the last \
                 one's files: {names}. Copy the files out, or name nodes that are down with --gone"
            );
            sleep(POLL).await;
        }
    }
}

async fn list(folder: &Folder, as_json: bool) -> anyhow::Result<()> {
    let nodes = folder.survey_certificates().await?;
    if as_json {
        println!("{:#}", serde_json::json!(nodes));
        return Ok(());
    }
    for NodeCertificates { node, expires, current } in nodes {
        match (expires, current) {
            (None, _) => println!("{node}: does not answer"),
            (Some(date), true) => println!("{node}: expires {date}"),
            (Some(date), false) => println!("{node}: expires {date}, and lacks its latest files"),
        }
    }
    Ok(())
}
