//! `kestrel operator rotate-key`.

use std::path::{Path, PathBuf};

use alloy_primitives::{Address, B256, hex, keccak256};
use anstream::eprintln;
use anyhow::{Context, ensure};
use kestrel_net::files::{self, Access};
use serde_json::json;

use super::{operator::note_if_pending, session::Session};
use crate::wallet;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = ["ledger", "prover", "fees"])]
    key: String,
    /// For `fees`: an account whose key you have made elsewhere
    #[arg(long, value_parser = crate::address::parse, conflicts_with = "new_key_file")]
    address: Option<Address>,
    /// For `fees`: where the new key is kept. If the file is not there, a random key is written to it
    /// first [default: a new file beside cluster.json]
    #[arg(long, value_name = "FILE")]
    new_key_file: Option<PathBuf>,
}

pub async fn run(session: &Session, args: Args) -> anyhow::Result<()> {
    let Args { key, mut address, new_key_file: mut file } = args;
    if key != "fees" {
        let problem = "--address and --new-key-file are for `fees`; the nodes make the other keys";
        ensure!(address.is_none() && file.is_none(), problem);
    } else if address.is_none() {
        // The command's ID names the file, so a repeat finds the same key.
        let name = format!("fees-{}.key", hex::encode(&keccak256(&session.command_id)[..8]));
        let path = file.or(session.folder.as_ref().map(|folder| folder.join(name)));
        let path = path.context("with --url, give --address or --new-key-file")?;
        address = Some(account_in(&path)?);
        file = Some(path);
    }
    let mut terms = json!({ "key": key });
    address.inspect(|address| terms["address"] = json!(address));
    let mut reply = session.write("rotateKey", terms).await?;
    file.inspect(|file| reply["keyFile"] = file.display().to_string().into());
    session.output.record(
        &reply,
        &["key", "publicKey", "address", "keyFile", "blockNumber", "id", "state"],
    )?;
    note_if_pending(&reply, "fees go to the old account");
    if address.is_some() {
        eprintln!("note: earlier fees stay in the old account, so move them with the old key");
    }
    Ok(())
}

/// The key is on disk before Harrowgate hears of it, so no failure can lose the only copy.
fn account_in(file: &Path) -> anyhow::Result<Address> {
    if !file.try_exists()? {
        let key = B256::from(rand::random::<[u8; 32]>());
        files::write(file, format!("{key}\n").as_bytes(), Access::Owner)?;
    }
    let key = files::read_text(file)?.trim().parse().ok();
    let address = key.and_then(|key| wallet::address_of(key).ok());
    address.with_context(|| format!("{}: must hold a private key as 64 hex digits", file.display()))
}
