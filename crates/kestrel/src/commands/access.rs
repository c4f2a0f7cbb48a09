//! `kestrel access`.

mod session;

use std::{path::PathBuf, time::Duration};

use alloy_primitives::{Address, Bytes};
use anstream::println;
use anyhow::ensure;
use kestrel_access::{
    BankState, Listed, Standing,
    contract::{self, Consent, Kind, Right},
    token::{LONGEST_LIFE, Token},
};
use serde_json::json;

use self::session::{Connection, Session, make_key};
use crate::{client::address, deploy::Millis};

/// The rights in one transaction, which then needs under half of the usual limit of gas.
const RIGHTS_AT_ONCE: usize = 64;

/// On a private chain: make tokens, and change who may see and send what
///
/// Each change is a transaction from your key, which needs coin for gas. The command returns once it
/// is final. A grant applies when two officers have run the same command within a day.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  kestrel access make-key elm.key                              prints its address
  kestrel access --key-file officer.key grant bank 0xELM       each of two officers runs this
  kestrel access --key-file wallet.key consent 0xELM           prints a signature for the bank
  kestrel access --key-file elm.key register 0xWALLET 0xSIGNATURE
  kestrel access --key-file elm.key token --lasts 8h           for X-Authorization-Token")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a new private key, unless the file is there, and print its address
    MakeKey { file: PathBuf },
    /// Print a token, with which its holder sees whatever your key sees until it expires
    Token {
        /// At most 24h
        #[arg(long, value_name = "TIME", default_value = "1h")]
        lasts: Millis,
    },
    /// Print the rights and the bank of an address that you see, as JSON
    Show {
        /// [default: your own]
        #[arg(value_parser = address::parse)]
        address: Option<Address>,
    },
    /// As an officer or an auditor: list every right
    Rights,
    /// As an officer: ask for a right to be granted, or agree to that
    #[command(subcommand)]
    Grant(Named),
    /// As an officer: take a right away at once, and cancel all requests. Removing an officer takes two
    #[command(subcommand)]
    Revoke(Named),
    /// As an officer: turn away senders that have no bank, or with two officers take them again
    RegisteredOnly {
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new(), value_name = "on|off")]
        is_on: bool,
    },
    /// As an officer, after a restore: grant again every right that has lapsed
    Renew {
        /// You have checked the list, and revoked again whatever the undone blocks had revoked
        #[arg(long)]
        reviewed: bool,
    },
    /// As a wallet: print your consent to a bank, which can then see all your business and suspend you
    Consent {
        #[arg(value_parser = address::parse)]
        bank: Address,
    },
    /// As a bank: register a wallet, with its consent
    Register {
        #[arg(value_parser = address::parse)]
        wallet: Address,
        consent: Bytes,
    },
    /// As a bank: stop a wallet of yours from sending
    Suspend(Wallet),
    /// As a bank: let it send again
    Resume(Wallet),
    /// As its bank or an officer: end a wallet's registration, and any suspension
    Release(Wallet),
    /// As a bank, after a restore: say that you have redone your last suspensions and releases
    Rejoin,
}

#[derive(clap::Args)]
struct Wallet {
    #[arg(value_parser = address::parse)]
    wallet: Address,
}

#[derive(clap::Args)]
struct Holders {
    #[arg(required = true, value_parser = address::parse)]
    addresses: Vec<Address>,
}

#[derive(clap::Subcommand)]
enum Named {
    /// To see everything, and to deploy and call any contract
    Auditor(Holders),
    /// To register wallets, see their business and suspend them
    Bank(Holders),
    /// To grant and revoke rights
    Officer(Holders),
    /// For everybody to call a function, and so learn whatever it returns or logs
    Function {
        #[arg(value_parser = address::parse)]
        contract: Address,
        /// Such as "balanceOf(address)". "receive()" is a payment with no data
        signature: String,
        /// The argument, counting from 1, that must be an address which the caller sees
        #[arg(long, value_name = "N")]
        seen_argument: Option<u8>,
    },
}

impl Named {
    fn rights(self) -> anyhow::Result<Vec<Right>> {
        let (kind, Holders { addresses }) = match self {
            Self::Auditor(holders) => (Kind::Auditor, holders),
            Self::Bank(holders) => (Kind::Bank, holders),
            Self::Officer(holders) => (Kind::Officer, holders),
            Self::Function { contract, signature, seen_argument } => {
                return Ok(vec![Right::function(contract, &signature, seen_argument)?]);
            }
        };
        Ok(addresses.into_iter().map(|address| Right::of(kind, address)).collect())
    }
}

pub async fn run(Args { connection, command }: Args) -> anyhow::Result<()> {
    if let Command::MakeKey { file } = &command {
        println!("{}", make_key(file)?);
        return Ok(());
    }
    let session = Session::open(connection).await?;
    match command {
        Command::MakeKey { .. } => {}
        Command::Token { lasts } => {
            let life = Duration::from_millis(lasts.0);
            let allowed = Duration::from_secs(1)..=LONGEST_LIFE;
            ensure!(allowed.contains(&life), "--lasts: it must be from 1s to 24h");
            let now_s = kestrel_net::unix_ms() / 1_000;
            println!("{}", Token::sign(session.key, session.chain_id, now_s, life)?);
        }
        Command::Show { address } => {
            let standing = session.standing(address.unwrap_or(session.address)).await?;
            println!("{}", serde_json::to_string_pretty(&standing)?);
        }
        Command::Rights => list(&session).await?.iter().for_each(|it| println!("{}", describe(it))),
        Command::Grant(named) => grant(&session, &named.rights()?).await?,
        Command::Revoke(named) => revoke(&session, &named.rights()?).await?,
        Command::RegisteredOnly { is_on: true } => revoke(&session, &[Right::UNREGISTERED]).await?,
        Command::RegisteredOnly { is_on: false } => grant(&session, &[Right::UNREGISTERED]).await?,
        Command::Renew { reviewed } => renew(&session, reviewed).await?,
        Command::Consent { bank } => {
            let Standing { address: wallet, consent_nonce, recovery, .. } = session.own().await?;
            let consent =
                Consent { wallet, bank, nonce: consent_nonce.to(), recovery: recovery.to() };
            println!("{}", session.sign(consent.digest(session.chain_id))?);
        }
        Command::Register { wallet, consent: signature } => {
            session.send([contract::registerCall { wallet, signature }]).await?
        }
        Command::Suspend(Wallet { wallet }) => {
            session.send([contract::suspendCall { wallet, isSuspended: true }]).await?
        }
        Command::Resume(Wallet { wallet }) => {
            session.send([contract::suspendCall { wallet, isSuspended: false }]).await?
        }
        Command::Release(Wallet { wallet }) => {
            session.send([contract::releaseCall { wallet }]).await?
        }
        Command::Rejoin => match session.own().await? {
            Standing { bank_state: Some(BankState::Active), .. } => {
                println!("This bank is active.")
            }
            own => session.send([contract::rejoinCall { recovery: own.recovery.to() }]).await?,
        },
    }
    Ok(())
}

async fn list(session: &Session) -> anyhow::Result<Vec<Listed>> {
    session.call("kestrel_getRights", json!([])).await
}

async fn grant(session: &Session, rights: &[Right]) -> anyhow::Result<()> {
    let recovery = session.own().await?.recovery.to();
    let call = |some: &[Right]| contract::grantCall { rights: some.to_vec(), recovery };
    session.send(rights.chunks(RIGHTS_AT_ONCE).map(call)).await
}

async fn revoke(session: &Session, rights: &[Right]) -> anyhow::Result<()> {
    let held = list(session).await?;
    // It is sent all the same, since a grant may have been asked for.
    for right in rights.iter().filter(|it| held.iter().all(|held| held.right.key() != it.key())) {
        let named = describe(&Listed { right: *right, has_lapsed: false });
        anstream::eprintln!("warning: this right is not held, so check its spelling: {named}");
    }
    if rights[0].kind == Kind::Officer {
        return session
            .send(rights.iter().map(|it| contract::dismissCall { officer: it.account }))
            .await;
    }
    let call = |some: &[Right]| contract::revokeCall { rights: some.to_vec() };
    session.send(rights.chunks(RIGHTS_AT_ONCE).map(call)).await
}

async fn renew(session: &Session, is_reviewed: bool) -> anyhow::Result<()> {
    let lapsed = Vec::from_iter(list(session).await?.into_iter().filter(|it| it.has_lapsed));
    if lapsed.is_empty() {
        println!("No right has lapsed.");
        return Ok(());
    }
    lapsed.iter().for_each(|it| println!("{}", describe(it)));
    ensure!(
        is_reviewed,
        "the undone blocks may have revoked any of these; revoke those again, and then give --reviewed"
    );
    grant(session, &Vec::from_iter(lapsed.iter().map(|it| it.right))).await
}

fn describe(Listed { right, has_lapsed }: &Listed) -> String {
    let Right { account, selector, seenArgument: place, .. } = right;
    let what = match right.kind {
        Kind::Officer => format!("officer   {account}"),
        Kind::Auditor => format!("auditor   {account}"),
        Kind::Bank => format!("bank      {account}"),
        Kind::Function if *place == 0 => format!("function  {account} {selector}"),
        Kind::Function => format!("function  {account} {selector} --seen-argument {place}"),
        Kind::Receive => format!("function  {account} receive()"),
        _ => "registered-only off".into(),
    };
    format!("{what}{}", if *has_lapsed { "  (lapsed)" } else { "" })
}
