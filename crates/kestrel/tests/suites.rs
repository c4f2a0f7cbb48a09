//! Presents each part of the suites under `tests/` to nextest as one test, so that they share a pool
//! with the Rust tests. Under `cargo test` it runs none, since the suites need other tools.

use std::{
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

const SUITES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests");

/// `tests/tools.sh` says how a suite reads `KESTREL_PART`.
fn script(suite: &str, part: &str) -> Command {
    let mut script = Command::new(Path::new(SUITES).join(suite).join("run"));
    script.env("KESTREL", env!("CARGO_BIN_EXE_kestrel")).env("KESTREL_PART", part);
    // Some suites call cargo, which would build dependencies again on seeing this package's values.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            script.env_remove(name);
        }
    }
    script
}

fn list() -> io::Result<()> {
    for folder in std::fs::read_dir(SUITES)? {
        let folder = folder?;
        if !folder.path().join("run").exists() {
            continue;
        }
        let suite = folder.file_name().to_string_lossy().into_owned();
        let listed = script(&suite, "list").stderr(Stdio::inherit()).output()?;
        let said = String::from_utf8_lossy(&listed.stdout);
        let parts = Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("part ")));
        assert!(listed.status.success() && !parts.is_empty(), "{suite} lists no parts:\n{said}");
        parts.iter().for_each(|part| println!("{suite}::{part}: test"));
    }
    Ok(())
}

fn main() -> io::Result<()> {
    if std::env::var_os("NEXTEST").is_none() {
        return Ok(());
    }
    let args = Vec::from_iter(std::env::args().skip(1));
    let has = |flag| args.iter().any(|arg| arg == flag);
    if has("--list") {
        return if has("--ignored") { Ok(()) } else { list() };
    }
    let named = args.iter().find_map(|arg| arg.split_once("::"));
    let (suite, part) = named.expect("name one test, as SUITE::PART");
    Err(script(suite, part).exec())
}
