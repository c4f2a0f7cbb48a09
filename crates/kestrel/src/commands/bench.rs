//! `kestrel bench`.

use std::{
    ffi::OsString,
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anstream::{eprintln, print};
use anyhow::Context;
use clap::{builder::ArgGroup, value_parser};
use kestrel_archive::{Location, Retention};
use kestrel_bench::{Abuse, Flood, Options, Share, Target, workload::Workload};

/// Play a workload against a cluster, check every promise, and report
///
/// It starts a cluster of its own unless given one. Wallets and banks then do what the workload
/// file says, through the public APIs, while its faults strike. It exits with 1 if a promise is
/// broken, if the two ledgers do not reconcile, or if a transaction is left with no outcome.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel bench workloads/smoke.toml                        ten seconds, on a laptop
  kestrel bench workloads/harrowgate.toml --json out.json   the reference workload
  kestrel bench workloads/smoke.toml --cluster .kestrel     against a running devnet
  kestrel bench workloads/harrowgate.toml --flood           beside ill-behaved clients

docs/bench.md describes the file and the report.")]
#[command(group = ArgGroup::new("elsewhere").args(["cluster", "ethereum"]).conflicts_with("Shape"))]
pub struct Args {
    /// The workload, a TOML file
    workload: PathBuf,
    /// Save the report
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Save all that clients sent and got back, as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Use this running cluster (its cluster.json), which nobody else may use meanwhile
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Play and check only share K of N, while other generators play the rest
    #[arg(long, value_name = "K/N", requires_all = ["cluster", "start_at"])]
    share: Option<Share>,
    /// The Unix second at which every share starts to play, after all have set up
    #[arg(long, value_name = "SECOND", requires = "share")]
    start_at: Option<u64>,
    /// Play native transfers at any Ethereum development node instead, for comparison
    #[arg(long, value_name = "URL", conflicts_with_all = ["random_faults", "flood"])]
    ethereum: Option<String>,
    /// Start the nodes from this binary, such as an earlier release's [default: this one]
    #[arg(long, value_name = "FILE", conflicts_with = "ethereum")]
    binary: Option<PathBuf>,
    /// The binary that the workload's upgrades install
    #[arg(long, value_name = "FILE", conflicts_with = "ethereum")]
    upgrade_to: Option<PathBuf>,
    /// Also play random, overlapping faults, drawn from this seed
    #[arg(long, value_name = "SEED")]
    random_faults: Option<u64>,
    /// Also play ill-behaved clients: five cheap kinds, or those listed as in --flood=bad-legs,max-gas
    #[arg(long, value_name = "KINDS", num_args = 0.., require_equals = true, value_delimiter = ',',
          default_missing_value = "bad-legs,max-gas,nonce-gaps,unfunded,stalled-subscriber")]
    flood: Vec<Abuse>,
    /// Transactions a second in each kind of flood; the floods of connections grow with it too
    #[arg(long, value_name = "N", default_value_t = 1000,
          value_parser = value_parser!(u32).range(1..=100_000))]
    flood_per_s: u32,
    #[command(flatten)]
    shape: Shape,
}

/// Passed on to `kestrel devnet`, which has the defaults.
#[derive(clap::Args)]
#[command(next_help_heading = "The cluster that it starts (defaults as for `kestrel devnet`)")]
struct Shape {
    /// Where the chain and the nodes' logs go [default: a new folder here, removed if the run passes]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The first rpc node's port; 0 picks free ports
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Replicas of Harrowgate
    #[arg(long, value_name = "N")]
    ledgers: Option<u16>,
    /// Replicas of the log of accepted transactions
    #[arg(long, value_name = "N")]
    logs: Option<u16>,
    /// Builders
    #[arg(long, value_name = "N")]
    builders: Option<u16>,
    /// Provers
    #[arg(long, value_name = "N")]
    provers: Option<u16>,
    /// Verifiers for each confirming participant
    #[arg(long, value_name = "N")]
    verifiers: Option<u16>,
    /// Ethereum JSON-RPC nodes
    #[arg(long, value_name = "N")]
    rpcs: Option<u16>,
    /// Nodes that serve wallets for the rpc nodes; with any, the wallets use only those
    #[arg(long, value_name = "N")]
    fronts: Option<u16>,
    /// With 2, each block is proved twice while provers are spare
    #[arg(long, value_name = "N")]
    provers_per_block: Option<u16>,
    /// Participants whose verifiers run only the reference executor and library cryptography [default: 0]
    #[arg(long, value_name = "N")]
    reference_participants: Option<u16>,
    /// Every participant starts with a mandate for any K of the others; it needs four
    #[arg(long, value_name = "K")]
    deputies: Option<u16>,
    /// Where older history goes: file:///PATH or s3://BUCKET/PATH
    #[arg(long, value_name = "URL")]
    archive: Option<Location>,
    /// How much history stays on the nodes' own disks; at least 30s
    #[arg(long, value_name = "TIME")]
    retain: Option<Retention>,
    /// Whether rpc nodes serve the state of every block in that window
    #[arg(long, value_name = "BOOL", default_value_t = false, action = clap::ArgAction::Set)]
    past_state: bool,
    /// Whether rpc nodes list each wallet's transactions and transfers
    #[arg(long, value_name = "BOOL", default_value_t = false, action = clap::ArgAction::Set)]
    wallet_index: bool,
}

impl Shape {
    fn flags(&self) -> Vec<OsString> {
        let counts = [
            ("base-port", self.base_port),
            ("ledgers", self.ledgers),
            ("logs", self.logs),
            ("builders", self.builders),
            ("provers", self.provers),
            ("verifiers", self.verifiers),
            ("rpcs", self.rpcs),
            ("fronts", self.fronts),
            ("provers-per-block", self.provers_per_block),
            ("reference-participants", self.reference_participants.or(Some(0))),
            ("deputies", self.deputies),
        ];
        let counts = counts.into_iter().filter_map(|(flag, n)| Some(format!("--{flag}={}", n?)));
        let archive = self.archive.as_ref().map(|url| format!("--archive={url}"));
        let retain = self.retain.map(|time| format!("--retain={time}"));
        let kept = [("past-state", self.past_state), ("wallet-index", self.wallet_index)];
        let kept = kept.map(|(flag, is_on)| format!("--{flag}={is_on}"));
        counts.chain(archive).chain(retain).chain(kept).map(OsString::from).collect()
    }
}

/// A file that is opened before the run, so that a bad path costs no time, and replaced after it.
struct Output<'a>(&'a Path);

impl<'a> Output<'a> {
    fn check(path: &'a Path) -> anyhow::Result<Self> {
        let existed = path.exists();
        let opened = File::options().create(true).append(true).open(path);
        opened.with_context(|| format!("cannot write {}", path.display()))?;
        if !existed {
            std::fs::remove_file(path)?;
        }
        Ok(Self(path))
    }

    fn save(
        self,
        write: impl FnOnce(&mut BufWriter<File>) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let saved = File::create(self.0).map(BufWriter::new).and_then(|mut out| {
            write(&mut out)?;
            out.flush()
        });
        saved.with_context(|| format!("cannot write {}", self.0.display()))
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let workload = Workload::load(&args.workload)?;
    let json = args.json.as_deref().map(Output::check).transpose()?;
    let history_file = args.history.as_deref().map(Output::check).transpose()?;
    let mut scratch = None;
    let target = match (args.cluster, args.ethereum, args.shape.dir.clone()) {
        (Some(file), ..) => Target::Cluster(file),
        (_, Some(url), _) => Target::Ethereum(url),
        (.., Some(dir)) => Target::Devnet { dir, flags: args.shape.flags() },
        _ => {
            // The system's temporary folder may be in memory, where a sync costs nothing.
            let made = tempfile::Builder::new().prefix(".kestrel-bench-").tempdir_in(".");
            let dir =
                scratch.insert(made.context("cannot make a folder here; name one with --dir")?);
            Target::Devnet { dir: dir.path().to_owned(), flags: args.shape.flags() }
        }
    };
    let (mut abuses, heavy) = (workload.floods.clone(), workload.heavy_flood);
    abuses.extend(args.flood.iter().filter(|abuse| !workload.floods.contains(abuse)));
    let (report, history) = kestrel_bench::run(&Options {
        workload,
        target,
        kestrel_exe: args.binary.map_or_else(std::env::current_exe, std::path::absolute)?,
        upgrade_to: args.upgrade_to.map(std::path::absolute).transpose()?,
        random_faults: args.random_faults,
        flood: Flood { abuses, per_s: args.flood_per_s, heavy },
        share: args.share.zip(args.start_at),
    })?;

    if let Some(json) = json {
        json.save(|out| Ok(serde_json::to_writer_pretty(out, &report)?))?;
    }
    if let Some(file) = history_file {
        file.save(|out| history.write(out))?;
    }
    print!("\n{report}");
    if let Some(dir) = scratch.filter(|_| !report.passed()) {
        eprintln!("The chain and the nodes' logs are kept in {}", dir.keep().display());
    }
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
