//! The list of commands.

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand, parser::ValueSource};

use crate::commands::{
    access, archive, audit, backup, bench, bootstrap, certificates, completions, devnet,
    harrowgate::{bank, operator},
    init, make_token, node, ok_to_stop, participant, replica, status,
};

/// Kestrel: an EVM chain whose blocks are final only when the Harrowgate ledger commits them.
#[derive(Parser)]
#[command(
    name = "kestrel",
    version,
    after_help = "\
Start here:
  kestrel devnet --demo     a whole cluster on this machine, with a withdrawal settling
  kestrel status            in another terminal: what it is doing, or waiting for

Each command's --help has examples."
)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Devnet(devnet::Args),
    Status(status::Args),
    OkToStop(ok_to_stop::Args),
    Bank(bank::Args),
    Operator(operator::Args),
    Participant(participant::Args),
    Access(access::Args),
    Audit(audit::Args),
    Bench(bench::Args),
    MakeToken(make_token::Args),
    Init(init::Args),
    Certificates(certificates::Args),
    Node(node::Args),
    Bootstrap(bootstrap::Args),
    Replica(replica::Args),
    Archive(archive::Args),
    Backup(backup::BackupArgs),
    Restore(backup::RestoreArgs),
    Completions(completions::Args),
}

impl Cli {
    /// Parses the arguments, and refuses any that could send a change to the wrong chain.
    pub fn read() -> anyhow::Result<Self> {
        let matches = Self::command().get_matches();
        if let Some(("bank" | "operator", session)) = matches.subcommand() {
            anyhow::ensure!(
                ["cluster", "url"].map(|id| session.value_source(id))
                    != [ValueSource::CommandLine, ValueSource::EnvVariable].map(Some),
                "--cluster and HARROWGATE_URL may name different chains; leave one of them out"
            );
        }
        Ok(Self::from_arg_matches(&matches)?)
    }

    pub fn run(self) -> anyhow::Result<ExitCode> {
        raise_file_limit()?;
        // A node does this once it knows its role, since the first delay that is used stays in force.
        if !matches!(self.command, Command::Node(_)) {
            crate::allocator::keep_freed_memory();
        }
        match self.command {
            Command::Devnet(args) => block_on(devnet::run(args)).map(succeeded),
            Command::Status(args) => block_on(status::run(args)),
            Command::OkToStop(args) => block_on(ok_to_stop::run(args)),
            Command::Bank(args) => block_on(bank::run(args)).map(succeeded),
            Command::Operator(args) => block_on(operator::run(args)).map(succeeded),
            Command::Participant(args) => block_on(participant::run(args)).map(succeeded),
            Command::Access(args) => block_on(access::run(args)).map(succeeded),
            Command::Audit(args) => Ok(audit::run(args)),
            Command::Bench(args) => bench::run(args),
            Command::Replica(args) => block_on(replica::run(args)).map(succeeded),
            Command::Bootstrap(args) => block_on(bootstrap::run(args)).map(succeeded),
            Command::Archive(args) => block_on(archive::run(args)).map(succeeded),
            Command::Backup(args) => block_on(backup::backup(args)).map(succeeded),
            Command::Restore(args) => backup::restore(args).map(succeeded),
            Command::MakeToken(args) => make_token::run(args).map(succeeded),
            Command::Init(args) => block_on(init::run(args)).map(succeeded),
            Command::Certificates(args) => block_on(certificates::run(args)).map(succeeded),
            Command::Completions(args) => completions::run(args, Self::command()).map(succeeded),
            Command::Node(args) => node::run(args),
        }
    }
}

/// Runs a command that mostly waits.
fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

fn succeeded((): ()) -> ExitCode {
    ExitCode::SUCCESS
}

/// The usual soft limit, 256 or 1,024, is less than one socket for each node of a large cluster.
fn raise_file_limit() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(1 << 20)?;
    Ok(())
}
