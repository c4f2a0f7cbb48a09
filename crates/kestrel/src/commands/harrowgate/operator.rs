//! `kestrel operator`.

use std::path::PathBuf;

use alloy_primitives::{B256, U64};
use anstream::{eprintln, println};
use anyhow::Context;
use kestrel_ledger::rules::Date;
use kestrel_node::cluster::Cluster;
use kestrel_protocol::money::Currency;
use serde_json::{Value, json};

use super::{
    access::{self, NewToken, ReadOnly},
    amend,
    bank::BALANCE,
    blocking::Blocking,
    coins::Coins,
    confirmer, days, review, rotate_key,
    session::{Options, Session},
    updates,
};

const REQUEST: &[&str] = &[
    "id",
    "kind",
    "owner",
    "recipient",
    "amount",
    "reference",
    "party",
    "tokenHash",
    "params",
    "state",
];
const FIRST_TOKENS: &str = "note: under protocol version 5, a deployment's bank that still has the \
    token that `init` made can now only read; `kestrel status` counts them";
const ACT: &[&str] = &["seq", "time", "by", "act", "state", "refusal", "params"];

/// The operator's business on Harrowgate: banks, cash, days, freezes, confirming participants, bars, tokens, parameters and keys
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel operator banks
  kestrel operator add-bank elm --token-hash 0xHASH
  kestrel operator pay-in elm 5000
  kestrel operator close-day 2030-01-31
  kestrel operator freeze bank-07
  kestrel operator amend --min-gas-price 2000000000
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
    /// Admit a bank, with no cash
    AddBank {
        bank: String,
        #[command(flatten)]
        token: NewToken,
    },
    /// Retire a bank that has no cash and nothing open. It cannot be undone
    RetireBank { bank: String },
    /// Add to a bank's free cash. Except on a devnet, it waits for `approve`
    PayIn(Payment),
    /// Take from a bank's free cash. Except on a devnet, it waits for `approve`
    PayOut(Payment),
    /// List every request that waits for approval, with its terms
    Requests,
    /// As the second officer, with your own --token-file: carry out a request
    Approve {
        id: B256,
        /// For a confirmer: do not check that one of its verifiers is running with its key. --url needs this
        #[arg(long)]
        unchecked: bool,
    },
    /// As either officer: drop a request
    CancelRequest { id: B256 },
    /// End a business day for every party at once, between two blocks. It cannot be undone
    CloseDay {
        #[arg(value_name = "YYYY-MM-DD")]
        day: Date,
    },
    /// List the business days that have been closed, with the backing account's balances
    Days {
        /// Show this bank's balances instead
        #[arg(long)]
        bank: Option<String>,
    },
    /// Write the backing account's statement for a closed day
    Statement {
        #[arg(long, value_name = "YYYY-MM-DD")]
        day: Date,
        /// Write this bank's instead
        #[arg(long)]
        bank: Option<String>,
        #[command(flatten)]
        form: days::Form,
    },
    /// Name the currency of the days that close from now on, such as EUR, if genesis names none. It cannot change
    SetCurrency { currency: Currency },
    /// Show the price, limits, times and keys in force, and the changes that have yet to commit
    Params,
    /// Change the price, limits or times, from the block that the reply names
    Amend(Box<amend::Args>),
    #[command(flatten)]
    Blocking(Blocking),
    /// Replace the key that signs Harrowgate's updates, the one that signs proofs, or the account for fees.
    /// No node needs a restart or a new file
    RotateKey(rotate_key::Args),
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
    /// Let blocks commit without a participant. Except on a devnet, it waits for `approve`
    RemoveConfirmer { participant: String },
    /// List the builders that are barred, because a verifier found a false entry of theirs
    Bars,
    /// Let a barred builder build again. First find out why it wrote a false entry
    LiftBar { builder: String },
    /// Replace a party's token. The old one stops working, also where cluster.json lists it. Except on a
    /// devnet, a bank's waits for `approve`
    RotateToken {
        /// A bank's name, `operator` or `builder`; or `approver`, which only the approver can replace
        party: String,
        #[command(flatten)]
        token: NewToken,
    },
    /// As either officer, with the deployment's secrets.json: appoint a first approver, or replace an
    /// officer whose token is lost
    Appoint {
        #[arg(value_parser = ["approver", "operator"])]
        officer: String,
        #[command(flatten)]
        token: NewToken,
        /// The folder that `init` wrote, with its secrets.json
        #[arg(long, value_name = "FOLDER")]
        secrets: PathBuf,
    },
    #[command(flatten)]
    ReadOnly(ReadOnly),
    /// As either officer: list every privileged act, with who did it
    Acts {
        /// Start after the act with this number
        #[arg(long, value_name = "SEQ", default_value_t = 0)]
        after: u64,
    },
    /// During a review, give the operator a token without the old one. It needs --cluster, for the operator's certificate
    ReclaimToken(NewToken),
    /// As either officer, after a restore or a forced recovery: say that this is your latest token. Until
    /// then it works only with the operator's certificate, which this needs too
    Rejoin,
    /// After a restore or a forced recovery, let banks and blocks go on. First redo every act of the
    /// operator's that it undid: docs/recovery.md lists them. After a forced log, it says why blocks still wait. It needs
    /// --cluster, for the operator's certificate
    Reopen {
        /// Go on although no archive has shown which tokens, banks and wallets the lost history had shut out
        #[arg(long)]
        without_archive: bool,
        #[command(flatten)]
        consent: super::consent::Flags,
    },
    /// Start the newest protocol version that every node supports. No node can then go back to a release without it
    Activate {
        /// Do not wait for this node. It can return only with a release that has the version
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        gone: Vec<String>,
        /// Go on although banks that still have the token that `init` made can then only read
        #[arg(long)]
        lock_out_banks: bool,
    },
    /// Print commits and the operator's own changes, in order and without gaps
    Updates(updates::Args),
}

#[derive(clap::Args)]
struct Payment {
    bank: String,
    amount: Coins,
    /// A text for the approver and for the bank's statement
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
}

pub async fn run(Args { options, command }: Args) -> anyhow::Result<()> {
    if let Command::Reopen { without_archive, consent } = command {
        let cluster = Cluster::read(&options.cluster)?;
        return review::reopen(&cluster, without_archive, consent).await;
    }
    if let Command::ReclaimToken(token) = command {
        return review::reclaim_token(&Cluster::read(&options.cluster)?, token.hash()?).await;
    }
    if let Command::SetConfirmer { participant, key, unchecked: false } = &command {
        confirmer::check(options.cluster()?, participant, *key).await?;
    }
    let reviewer = options.cluster()?;
    let mut session = Session::open(options, |cluster| Ok(cluster.operator_token.clone()))?;
    session.reviewer = reviewer;
    let output = session.output;
    match command {
        Command::Updates(args) => updates::print(&session, args).await?,
        Command::Confirmers { block } => list_confirmers(&session, block).await?,
        Command::Reopen { .. } | Command::ReclaimToken(_) => unreachable!("it needs no session"),
        Command::Activate { gone, lock_out_banks } => {
            activate(&session, &gone, lock_out_banks).await?
        }
        Command::Rejoin => access::rejoin(&session).await?,
        Command::Bars => list_bars(&session).await?,
        Command::LiftBar { builder } => {
            session.write("liftBar", json!({ "builder": builder })).await?;
            list_bars(&session).await?;
        }
        Command::Banks => {
            let reply = session.read("listBanks", json!({})).await?;
            let banks = reply["banks"].as_array().context("the reply has no banks")?;
            let in_review = banks.iter().any(|it| it["inReview"] == true).then_some("inReview");
            output.table(banks, &[BALANCE, in_review.as_slice()].concat())?;
        }
        Command::AddBank { bank, token } => {
            let reply = session.write_token("addBank", json!({ "bank": bank }), &token).await?;
            note_if_pending(&reply, "the bank is not admitted");
        }
        Command::RetireBank { bank } => {
            output.record(&session.write("retireBank", json!({ "bank": bank })).await?, BALANCE)?;
        }
        Command::PayIn(payment) => pay(&session, "payIn", payment).await?,
        Command::PayOut(payment) => pay(&session, "payOut", payment).await?,
        Command::Requests => list_requests(&session).await?,
        Command::Approve { id, unchecked } => {
            if !unchecked {
                confirmer::check_request(&session, id).await?;
            }
            let reply = session.write("approve", json!({ "id": id })).await?;
            output.record(&reply, &[REQUEST, &["result"]].concat())?;
        }
        Command::CancelRequest { id } => {
            output.record(&session.write("cancelRequest", json!({ "id": id })).await?, REQUEST)?;
        }
        Command::CloseDay { day } => {
            let closed = session.write("closeDay", json!({ "day": day.to_string() })).await?;
            output.record(&closed, &["day", "blockNumber", "closedAt"])?;
        }
        Command::Days { bank } => days::list(&session, bank).await?,
        Command::Statement { day, bank, form } => {
            days::statement(&session, bank, day, form).await?
        }
        Command::Params => amend::show(&session).await?,
        Command::Amend(args) => amend::run(&session, *args).await?,
        Command::Blocking(command) => command.run(&session).await?,
        Command::RotateKey(args) => rotate_key::run(&session, args).await?,
        Command::SetCurrency { currency } => {
            let reply = session.write("setCurrency", json!({ "currency": currency })).await?;
            output.record(&reply, &["currency"])?;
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
            let terms = json!({ "participant": participant, "key": key });
            change_confirmers(&session, "setConfirmer", terms).await?;
        }
        Command::RemoveConfirmer { participant } => {
            let terms = json!({ "participant": participant });
            change_confirmers(&session, "removeConfirmer", terms).await?;
        }
        Command::RotateToken { party, token } => rotate_token(&mut session, &party, &token).await?,
        Command::Appoint { officer, token, secrets } => {
            access::appoint(&session, &officer, &token, &secrets).await?;
            if officer == "approver" {
                eprintln!("{FIRST_TOKENS}");
            }
        }
        Command::ReadOnly(command) => command.run(&session).await?,
        Command::Acts { after } => {
            let acts =
                session.list("listActs", "acts", json!({ "cursor": U64::from(after) }), None);
            let mut acts = acts.await?;
            for act in acts.iter_mut().filter(|_| !output.json) {
                act["state"] = act["result"]["state"].clone();
            }
            output.table(&acts, ACT)?;
        }
    }
    Ok(())
}

async fn activate(session: &Session, gone: &[String], lock_out: bool) -> anyhow::Result<()> {
    let terms = json!({ "gone": gone, "lockOutBanks": lock_out });
    // It needs no command ID, since a repeat only finishes it.
    let reply = session.read("activate", terms).await?;
    if session.output.json {
        return Ok(session.output.record(&reply, &[])?);
    }
    let version: U64 = serde_json::from_value(reply["protocolVersion"].clone())?;
    let outdated: Vec<String> = serde_json::from_value(reply["outdated"].clone())?;
    println!("Protocol version {version} is active.");
    if !outdated.is_empty() {
        println!("A later version waits for an upgrade of {}.", outdated.join(", "));
    }
    if let Some(left) = reply["awaitsOwnKeys"].as_str() {
        println!("{left}.");
    }
    Ok(())
}

async fn list_bars(session: &Session) -> anyhow::Result<()> {
    let reply = session.read("listBars", json!({})).await?;
    let bars = reply["bars"].as_array().context("the reply has no bars")?;
    Ok(session.output.table(bars, &["builder", "participant", "entry", "time"])?)
}

async fn change_confirmers(session: &Session, method: &str, terms: Value) -> anyhow::Result<()> {
    let reply = session.write(method, terms).await?;
    if reply["state"] != "pending" {
        return list_confirmers(session, None).await;
    }
    session.output.record(&reply, REQUEST)?;
    note_if_pending(&reply, "the same participants confirm");
    Ok(())
}

async fn list_confirmers(session: &Session, block: Option<u64>) -> anyhow::Result<()> {
    let reply =
        session.read("getConfirmers", json!({ "blockNumber": block.map(U64::from) })).await?;
    anyhow::ensure!(!reply.is_null(), "--block: no block with this number has committed");
    let confirmers = reply["confirmers"].as_object().context("the reply has no confirmers")?;
    let row = |(name, key): (&String, &Value)| {
        let mut row = json!({ "participant": name, "key": key });
        if let Some(standing) = confirmer::standing(name, &reply) {
            row["mandate"] = standing.into();
        }
        row
    };
    let rows: Vec<Value> = confirmers.iter().map(row).collect();
    let has_mandates = rows.iter().any(|row| row.get("mandate").is_some());
    let columns = &["participant", "key", "mandate"][..2 + usize::from(has_mandates)];
    Ok(session.output.table(&rows, columns)?)
}

async fn pay(session: &Session, method: &str, payment: Payment) -> anyhow::Result<()> {
    let Payment { bank, amount, reference } = payment;
    let terms = json!({ "bank": bank, "amount": amount, "reference": reference });
    let reply = session.write(method, terms).await?;
    session.output.record(&reply, REQUEST)?;
    note_if_pending(&reply, "no cash moves");
    Ok(())
}

async fn rotate_token(session: &mut Session, party: &str, token: &NewToken) -> anyhow::Result<()> {
    if matches!(party, "operator" | "approver") {
        session.follow_rotation(token).await?;
    }
    if party == "approver" {
        let holder = session.read("getParty", json!({})).await?["party"].take();
        let refusal =
            "only the approver can replace its token; if that is lost, see `operator appoint`";
        anyhow::ensure!(holder == party, "{refusal} (forbidden)");
        session.write_token("rotateOwnToken", json!({}), token).await?;
        eprintln!("{FIRST_TOKENS}");
        return Ok(());
    }
    let reply = session.write_token("rotateToken", json!({ "party": party }), token).await?;
    note_if_pending(&reply, "the old token goes on working");
    Ok(())
}

pub(super) fn note_if_pending(reply: &Value, meanwhile: &str) {
    if let Some(id) = reply["id"].as_str().filter(|_| reply["state"] == "pending") {
        eprintln!(
            "note: {meanwhile} until the second officer runs `kestrel operator approve {id}`"
        );
    }
}

async fn list_requests(session: &Session) -> anyhow::Result<()> {
    let reply = session.read("listRequests", json!({})).await?;
    let requests = reply["requests"].as_array().context("the reply has no requests")?;
    Ok(session.output.table(requests, REQUEST)?)
}
