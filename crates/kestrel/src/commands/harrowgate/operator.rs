//! `kestrel operator`.

use std::{path::PathBuf, time::Duration};

use alloy_primitives::{B256, U64};
use anstream::println;
use anyhow::Context;
use kestrel_ledger::rules::token_hash;
use kestrel_net::files::{self, Access};
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{
    Role,
    ledger::{GetReview, Reopen},
};
use serde_json::{Value, json};

use super::{
    bank::BALANCE,
    confirmer,
    credentials::read_token,
    session::{Options, Session, random_text},
    updates,
};

/// A review is timed from the ledger's first command, which may come this long after it is ready.
const FIRST_TICK: Duration = Duration::from_secs(1);
const REOPEN_LIMIT: Duration = Duration::from_secs(30);
const SHORTEST_TOKEN: usize = 32;

/// The operator's business on Harrowgate: freezes, confirming participants, bars and tokens
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel operator banks
  kestrel operator freeze bank-07
  kestrel operator remove-confirmer participant-03
  kestrel operator rotate-token bank-07 --new-token-file bank-07.token")]
pub struct Args {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List every bank's cash
    Banks,
    /// Show the backing account, which equals the cash that circulates on Kestrel
    Backing,
    /// Stop a bank's edits and every leg that needs it. Blocks in flight with such legs are rebuilt
    Freeze { bank: String },
    /// Undo a freeze. Transactions that it refused stay refused
    Unfreeze { bank: String },
    /// List the participants that must confirm each block
    Confirmers {
        /// List those that this committed block faced instead
        #[arg(long, value_name = "NUMBER")]
        block: Option<u64>,
    },
    /// Add a confirming participant, or change its key. No block commits until it confirms
    SetConfirmer {
        participant: String,
        /// Its ed25519 public key, in hex
        key: B256,
        /// Do not check that one of its verifiers is running with that key. --url needs this
        #[arg(long)]
        unchecked: bool,
    },
    /// Let blocks commit without a participant
    RemoveConfirmer { participant: String },
    /// List the builders that are barred, because a verifier found a false entry of theirs
    Bars,
    /// Let a barred builder build again. First find out why it wrote a false entry
    LiftBar { builder: String },
    /// Replace a party's token. The old one stops working at once, also where cluster.json lists it
    RotateToken {
        /// A bank's name, `operator` or `builder`
        party: String,
        /// Where the new token is kept. If the file is not there, a random token is written to it first
        #[arg(long, value_name = "FILE")]
        new_token_file: PathBuf,
    },
    /// After a restore or a forced recovery, let banks and legs in again. First redo every token rotation, freeze and
    /// change of confirmers that came after the backup. It needs --cluster, for the operator's certificate
    Reopen,
    /// Start the newest protocol version that every node supports. No node can then go back to a release without it
    Activate {
        /// Do not wait for this node. It can return only with a release that has the version
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        gone: Vec<String>,
    },
    /// Print commits and the operator's own changes, in order and without gaps
    Updates(updates::Args),
}

pub async fn run(Args { options, command }: Args) -> anyhow::Result<()> {
    if let Command::Reopen = command {
        return reopen(&Cluster::read(&options.cluster)?).await;
    }
    if let Command::SetConfirmer { participant, key, unchecked: false } = &command {
        confirmer::check(options.cluster()?, participant, *key).await?;
    }
    let session = Session::open(options, |cluster| Ok(cluster.operator_token.clone()))?;
    let output = session.output;
    match command {
        Command::Updates(args) => updates::print(&session, args).await?,
        Command::Confirmers { block } => list_confirmers(&session, block).await?,
        Command::Reopen => unreachable!("it needs no session"),
        Command::Activate { gone } => activate(&session, &gone).await?,
        Command::Bars => list_bars(&session).await?,
        Command::LiftBar { builder } => {
            session.write("liftBar", json!({ "builder": builder })).await?;
            list_bars(&session).await?;
        }
        Command::Banks => {
            let reply = session.read("listBanks", json!({})).await?;
            output.table(reply["banks"].as_array().context("the reply has no banks")?, BALANCE)?;
        }
        Command::Backing => {
            output.record(
                &session.read("getBacking", json!({})).await?,
                &["balance", "blockNumber"],
            )?;
        }
        Command::Freeze { bank } => {
            output.record(&session.write("freezeBank", json!({ "bank": bank })).await?, BALANCE)?;
        }
        Command::Unfreeze { bank } => {
            output
                .record(&session.write("unfreezeBank", json!({ "bank": bank })).await?, BALANCE)?;
        }
        Command::SetConfirmer { participant, key, .. } => {
            confirmer::note_replacement(&session, &participant, key).await?;
            session
                .write("setConfirmer", json!({ "participant": participant, "key": key }))
                .await?;
            list_confirmers(&session, None).await?;
        }
        Command::RemoveConfirmer { participant } => {
            session.write("removeConfirmer", json!({ "participant": participant })).await?;
            list_confirmers(&session, None).await?;
        }
        Command::RotateToken { party, new_token_file } => {
            rotate_token(&session, &party, new_token_file).await?;
        }
    }
    Ok(())
}

async fn reopen(cluster: &Cluster) -> anyhow::Result<()> {
    let ledger = cluster.operator_net()?.group(Role::Ledger);
    let started = std::time::Instant::now();
    let Some((recovery, age_ms)) = ledger.call(&GetReview, REOPEN_LIMIT).await? else {
        println!("Harrowgate is open to banks and legs already.");
        return Ok(());
    };
    let unreviewed = "Harrowgate was restored or recovered while this command waited, and stays \
        closed; review that recovery, and then run this again";
    anyhow::ensure!(started.elapsed() <= Duration::from_millis(age_ms) + FIRST_TICK, unreviewed);
    ledger.call(&Reopen(recovery), REOPEN_LIMIT).await?;
    anyhow::ensure!(ledger.call(&GetReview, REOPEN_LIMIT).await?.is_none(), unreviewed);
    println!("Harrowgate is open to banks and legs, in generation {}.", recovery.generation);
    Ok(())
}

async fn activate(session: &Session, gone: &[String]) -> anyhow::Result<()> {
    // It needs no command ID, since a repeat only finishes it.
    let reply = session.read("activate", json!({ "gone": gone })).await?;
    if session.output.json {
        return Ok(session.output.record(&reply, &[])?);
    }
    let version: U64 = serde_json::from_value(reply["protocolVersion"].clone())?;
    let outdated: Vec<String> = serde_json::from_value(reply["outdated"].clone())?;
    println!("Protocol version {version} is active.");
    if !outdated.is_empty() {
        println!("A later version waits for an upgrade of {}.", outdated.join(", "));
    }
    Ok(())
}

async fn list_bars(session: &Session) -> anyhow::Result<()> {
    let reply = session.read("listBars", json!({})).await?;
    let bars = reply["bars"].as_array().context("the reply has no bars")?;
    Ok(session.output.table(bars, &["builder", "participant", "entry", "time"])?)
}

async fn list_confirmers(session: &Session, block: Option<u64>) -> anyhow::Result<()> {
    let reply =
        session.read("getConfirmers", json!({ "blockNumber": block.map(U64::from) })).await?;
    anyhow::ensure!(!reply.is_null(), "--block: no block with this number has committed");
    let confirmers = reply["confirmers"].as_object().context("the reply has no confirmers")?;
    let row = |(name, key): (&String, &Value)| json!({ "participant": name, "key": key });
    let rows: Vec<Value> = confirmers.iter().map(row).collect();
    Ok(session.output.table(&rows, &["participant", "key"])?)
}

async fn rotate_token(session: &Session, party: &str, file: PathBuf) -> anyhow::Result<()> {
    // On disk before Harrowgate hears of it, so that no failure can lose the only copy.
    if !file.try_exists()? {
        files::write(&file, format!("{}\n", random_text()).as_bytes(), Access::Owner)?;
    }
    let token = read_token(&file)?;
    anyhow::ensure!(
        token.len() >= SHORTEST_TOKEN,
        "{}: a token needs {SHORTEST_TOKEN} characters; name a new file to get a random one",
        file.display()
    );
    let params = json!({ "party": party, "tokenHash": token_hash(&token) });
    let mut reply = session.write("rotateToken", params).await?;
    reply["tokenFile"] = file.display().to_string().into();
    Ok(session.output.record(&reply, &["party", "tokenFile"])?)
}
