//! The token and the authority that a command is given, besides those in `cluster.json`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

const TOKEN_VARIABLE: &str = "HARROWGATE_TOKEN";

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
        let given = kestrel_net::files::read_text(path)?;
        let found = reqwest::Certificate::from_pem_bundle(given.as_bytes()).unwrap_or_default();
        ensure!(!found.is_empty(), "--ca: {} holds no PEM certificate", path.display());
        Ok(format!("{listed}\n{given}"))
    }
}

pub fn read_token(path: &Path) -> anyhow::Result<String> {
    parse_token(&kestrel_net::files::read_text(path)?).with_context(|| path.display().to_string())
}

/// Drops what an editor puts around a token, and fails on what no HTTP header could carry.
pub fn parse_token(text: &str) -> anyhow::Result<String> {
    let token = text.trim_start_matches('\u{feff}').trim();
    let is_token = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
    ensure!(is_token, "must hold a token and nothing else");
    Ok(token.to_owned())
}
