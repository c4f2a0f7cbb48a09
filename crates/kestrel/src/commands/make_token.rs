//! `kestrel make-token`.

use std::path::PathBuf;

use anstream::println;

use super::harrowgate::credentials::new_token_hash;

/// As a bank or the approver: make a token on your own machine, and print the hash to give the operator
///
/// Whoever has a bank's token has its cash, so the file never leaves you. It needs no cluster.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  kestrel make-token elm.token")]
pub struct Args {
    /// Where the token is kept. If the file is there already, this only prints its hash
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    println!("{}", new_token_hash(&args.file)?);
    Ok(())
}
