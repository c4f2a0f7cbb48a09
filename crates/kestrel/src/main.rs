//! The `kestrel` command.

use std::{io, process::ExitCode};

use anstream::eprintln;
use kestrel::{allocator::Allocator, cli::Cli};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A listing stops when its reader does, as under `head`. Every other command prints through
/// `anstream`, which ignores a closed pipe, and so finishes its work.
fn is_closed_pipe(error: &anyhow::Error) -> bool {
    let bare = error.chain().next().and_then(|error| error.downcast_ref::<io::Error>());
    bare.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

fn main() -> ExitCode {
    Cli::read().and_then(Cli::run).unwrap_or_else(|error| {
        if is_closed_pipe(&error) {
            return ExitCode::SUCCESS;
        }
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
