//! The `kestrel` command.

use std::{io, process::ExitCode};

use anstream::eprintln;
use clap::Parser;
use kestrel::cli::Cli;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name. Their version is pinned for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// A node frees a block's worth of memory at each commit, and needs as much for the next block.
/// The allocator would hand it back after 1 s, and the kernel would then have to clear it again.
/// So it waits ten minutes.
#[allow(unsafe_code)]
fn keep_freed_memory() {
    // SAFETY: setting an option needs only that no other thread runs, and none has started.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, 600_000) }
}

/// A listing stops when its reader does, as under `head`. Every other command prints through
/// `anstream`, which ignores a closed pipe, and so finishes its work.
fn is_closed_pipe(error: &anyhow::Error) -> bool {
    let bare = error.chain().next().and_then(|error| error.downcast_ref::<io::Error>());
    bare.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

fn main() -> ExitCode {
    keep_freed_memory();
    Cli::parse().run().unwrap_or_else(|error| {
        if is_closed_pipe(&error) {
            return ExitCode::SUCCESS;
        }
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
