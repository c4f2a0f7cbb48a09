//! The token and the authority that a command is given, besides those in `cluster.json`.

use std::path::{Path, PathBuf};

use alloy_primitives::{B256, hex};
use anyhow::{Context, ensure};
use kestrel_ledger::rules::token_hash;
use kestrel_net::files::{self, Access};

const TOKEN_VARIABLE: &str = "HARROWGATE_TOKEN";
const SHORTEST_TOKEN: usize = 32;

#[derive(clap::Args)]
pub struct Credentials {
    /// The PEM certificate of the authority behind https endpoints, if cluster.json lacks it
    #[arg(long, global = true, value_name = "FILE", env = "HARROWGATE_CA")]
    ca: Option<PathBuf>,
    /// A file that holds your token; or set HARROWGATE_TOKEN [default: the one in cluster.json]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl Credentials {
    pub fn token(&self) -> anyhow::Result<Option<String>> {
        match &self.token_file {
            Some(path) => read_token(path).map(Some),
            None => (std::env::var_os(TOKEN_VARIABLE).filter(|text| !text.is_empty()))
                .map(|text| parse_token(&text.to_string_lossy()).context(TOKEN_VARIABLE))
                .transpose(),
        }
    }

    /// A PEM bundle of the `listed` authority and the given one.
    pub fn authorities(&self, listed: &str) -> anyhow::Result<String> {
        let Some(path) = &self.ca else { return Ok(listed.to_owned()) };
        let given = files::read_text(path)?;
        let found = reqwest::Certificate::from_pem_bundle(given.as_bytes()).unwrap_or_default();
        ensure!(!found.is_empty(), "--ca: {} holds no PEM certificate", path.display());
        Ok(format!("{listed}\n{given}"))
    }
}

pub fn read_token(path: &Path) -> anyhow::Result<String> {
    parse_token(&files::read_text(path)?).with_context(|| path.display().to_string())
}

/// The hash of the token in `file`, which gets a random one if it is not there. So the token is on
/// disk before Harrowgate hears of it, and no failure can lose the only copy.
pub fn new_token_hash(file: &Path) -> anyhow::Result<B256> {
    if !file.try_exists()? {
        let token = hex::encode(rand::random::<[u8; 32]>());
        files::write(file, format!("{token}\n").as_bytes(), Access::Owner)?;
    }
    let token = read_token(file)?;
    ensure!(
        token.len() >= SHORTEST_TOKEN,
        "{}: a token needs {SHORTEST_TOKEN} characters; name a new file to get a random one",
        file.display()
    );
    Ok(token_hash(&token))
}

/// Drops what an editor puts around a token, and fails on what no HTTP header could carry.
pub fn parse_token(text: &str) -> anyhow::Result<String> {
    let token = text.trim_start_matches('\u{feff}').trim();
    let is_token = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
    ensure!(is_token, "must hold a token and nothing else");
    Ok(token.to_owned())
}
