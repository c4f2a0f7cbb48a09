//! `kestrel audit`.

use std::{
    io::IsTerminal,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use super::{cluster_arg::ClusterArg, harrowgate::credentials::Credentials};
use crate::{
    audit::{Resume, audit},
    client::Client,
};
use anstream::{eprint, eprintln, print, println};

/// The exit code when the records could not be read.
const UNREAD: u8 = 2;

/// Replay the log against Harrowgate's commits, and check the promises
///
/// It derives every committed block again, checks every signature, and reconciles the legs with
/// each bank's statement. It goes on from the last audit that had no finding. It changes nothing
/// in the cluster, and the chain may keep running.
/// It exits with 1 on a
/// finding, and with 2 if it could not read the records.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel audit
  kestrel audit --cluster deployment/cluster.json --json")]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    credentials: Credentials,
    /// Where a clean audit leaves its point for the next [default: audit.point, beside genesis.json]
    #[arg(long, value_name = "FILE")]
    point: Option<PathBuf>,
    /// Check everything again, whatever an earlier audit has checked
    #[arg(long)]
    from_genesis: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> ExitCode {
    exit_code(args).unwrap_or_else(|error| {
        eprintln!("error: the audit did not finish: {error:#}");
        ExitCode::from(UNREAD)
    })
}

fn exit_code(args: Args) -> anyhow::Result<ExitCode> {
    let mut cluster = args.cluster.read()?;
    cluster.operator_token = args.credentials.token()?.unwrap_or(cluster.operator_token);
    cluster.authority = args.credentials.authorities(&cluster.authority)?;
    let client = Client::new(cluster)?;
    let path = args.point.unwrap_or_else(|| client.cluster.genesis.with_file_name("audit.point"));
    let resume = Resume { path, from_genesis: args.from_genesis };
    let report =
        tokio::runtime::Runtime::new()?.block_on(audit(client, resume, show_progress()))?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("{report}");
    }
    Ok(match (report.is_clean(), report.unreadable.is_empty()) {
        (false, _) => ExitCode::FAILURE,
        (true, false) => ExitCode::from(UNREAD),
        (true, true) => ExitCode::SUCCESS,
    })
}

/// On a terminal, the next line of output overwrites it. Elsewhere it is a line now and then, by
/// which a long audit can be told from one that hangs.
fn show_progress() -> impl FnMut(u64, u64) {
    const LINE_INTERVAL: Duration = Duration::from_secs(10);
    let mut shown = Instant::now();
    move |number, head| {
        if std::io::stderr().is_terminal() {
            eprint!("Block {number} of {head}\r");
        } else if shown.elapsed() > LINE_INTERVAL {
            eprintln!("Block {number} of {head}");
            shown = Instant::now();
        }
    }
}
