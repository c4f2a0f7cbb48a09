//! Read-only tokens, appointing an officer, and rejoining after a restore.

use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use anyhow::Context;
use serde_json::json;

use super::{credentials::new_token_hash, session::Session};
use crate::deploy::Folder;

#[derive(clap::Subcommand)]
pub enum ReadOnly {
    /// Make a token that reads all that yours can, and changes nothing. It ends when yours is replaced
    AddReadToken {
        /// What it is for, such as `auditor`. A token of the same name is replaced
        name: String,
        #[command(flatten)]
        token: NewToken,
    },
    /// End a read-only token at once
    RemoveReadToken { name: String },
    /// List your read-only tokens
    ReadTokens,
}

/// A token that its holder has made, or one to make here.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct NewToken {
    /// The Keccak-256 of a token that its holder has made
    #[arg(long, value_name = "HASH")]
    token_hash: Option<B256>,
    /// Where the new token is kept. If the file is not there, a random token is written to it first
    #[arg(long, value_name = "FILE")]
    new_token_file: Option<PathBuf>,
}

impl NewToken {
    pub fn hash(&self) -> anyhow::Result<B256> {
        match self.file() {
            Some(file) => new_token_hash(file),
            None => self.token_hash.context("give --token-hash or --new-token-file"),
        }
    }

    pub fn file(&self) -> Option<&Path> {
        self.new_token_file.as_deref()
    }
}

impl From<PathBuf> for NewToken {
    fn from(file: PathBuf) -> Self {
        Self { token_hash: None, new_token_file: Some(file) }
    }
}

impl ReadOnly {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::AddReadToken { name, token } => {
                session.write_token("addReadToken", json!({ "name": name }), &token).await.map(drop)
            }
            Self::RemoveReadToken { name } => {
                let removed = session.write("removeReadToken", json!({ "name": name })).await?;
                Ok(session.output.record(&removed, &["name"])?)
            }
            Self::ReadTokens => {
                let reply = session.read("listReadTokens", json!({})).await?;
                let tokens = reply["tokens"].as_array().context("the reply has no tokens")?;
                Ok(session.output.table(tokens, &["name", "tokenHash"])?)
            }
        }
    }
}

/// `folder` has the deployment's `secrets.json`.
pub async fn appoint(
    session: &Session,
    officer: &str,
    token: &NewToken,
    folder: &Path,
) -> anyhow::Result<()> {
    let signature = Folder::authorize_appointment(folder, officer, token.hash()?);
    let signature =
        signature.context("--secrets: an appointment needs the deployment's authority")?;
    let terms = json!({ "party": officer, "authorization": signature });
    session.write_token("appointOfficer", terms, token).await.map(drop)
}

pub async fn rejoin(session: &Session) -> anyhow::Result<()> {
    let reply = session.write("rejoin", json!({})).await?;
    session.output.record(&reply, &["id", "party", "tokenHash", "state"])?;
    super::operator::note_if_pending(&reply, "give the approver this hash. You do not rejoin");
    Ok(())
}
