//! `kestrel status`.

use std::{path::PathBuf, process::ExitCode};

use anstream::{print, println};
use kestrel_node::cluster::{self, Cluster};

use crate::{client::Client, report::Report};

/// Show the head, the blocks in flight, the nodes, and what the chain is waiting for
///
/// Exits 1 when the chain is stalled or a node has raised an alarm, so it can serve as a check.
/// docs/runbook.md says what to do about each cause.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel status
  kestrel status --cluster deployment/cluster.json --json")]
pub struct Args {
    /// The cluster.json that `devnet` or `init` wrote, or its folder; or monitor.json, which has no token
    #[arg(long, visible_alias = "dir", value_name = "FILE", env = "KESTREL_CLUSTER", default_value = cluster::DEFAULT_PATH)]
    cluster: PathBuf,
    /// Print JSON, with every node's own status
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = Report::gather(&Client::new(Cluster::read(&args.cluster)?)?).await?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    Ok(if report.is_well() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
