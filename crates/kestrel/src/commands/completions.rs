//! `kestrel completions`

use std::io::{Write, stdout};

use clap_complete::{Shell, generate};

/// Print the script with which a shell completes these commands.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  source <(kestrel completions bash)
  kestrel completions fish > ~/.config/fish/completions/kestrel.fish")]
pub struct Args {
    /// The shell that will read the script.
    shell: Shell,
}

pub fn run(Args { shell }: Args, mut commands: clap::Command) -> anyhow::Result<()> {
    let mut script = Vec::new();
    generate(shell, &mut commands, "kestrel", &mut script);
    Ok(stdout().write_all(&script)?)
}
