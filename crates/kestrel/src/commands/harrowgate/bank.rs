//! `kestrel bank`.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use alloy_primitives::{Address, B256, U64};
use anyhow::{Context, bail, ensure};
use kestrel_ledger::rules::Date;
use serde_json::{Value, json};

use super::{
    access::ReadOnly,
    coins::Coins,
    days,
    session::{Options, Session},
    updates,
};
use crate::{address, commands::backup::parse_time_ms};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub const BALANCE: &[&str] = &["bank", "free", "allocated", "frozen", "retired"];
const TRANSFER: &[&str] = &["id", "kind", "owner", "recipient", "amount", "reference", "state"];
const LISTED: &[&str] = &["id", "owner", "recipient", "amount", "held", "state", "expiresAt"];
const DEPOSIT: &[&str] =
    &["id", "bank", "wallet", "amount", "state", "closesBy", "reference", "returnOf", "reason"];
const WITHDRAWAL: &[&str] = &[
    "id",
    "blockNumber",
    "settledAt",
    "sender",
    "allocation",
    "owner",
    "recipient",
    "amount",
    "details",
    "returnedBy",
];
const ALLOCATION: &[&str] = &[
    "id",
    "owner",
    "recipient",
    "drawer",
    "showFunds",
    "refill",
    "amount",
    "held",
    "state",
    "expiresAt",
    "pending",
    "closesBy",
];

/// A bank's business on Harrowgate: allocations, deposits, transfers, balances and statements
///
/// An allocation sets cash aside for withdrawals from Kestrel to pay one recipient, who must accept
/// it first. A deposit sets cash aside for one wallet to claim on Kestrel. Amounts are in coins.
#[derive(clap::Args)]
#[command(after_help = "\
Examples, on a devnet:
  kestrel bank --as bank-01 allocate 250.50 --to bank-02 --drawer any --expires 1h
  kestrel bank --as bank-02 accept 0xID
  kestrel bank --as bank-01 revoke 0xID --wait
  kestrel bank --as bank-01 statement --day 2030-01-31 --format camt.053 > statement.xml

With your own token:
  kestrel bank --url https://ledger-1:8645 --ca ca.pem --token-file token balance")]
pub struct Args {
    /// The bank to act as. Needed when the token comes from cluster.json
    #[arg(long = "as", global = true, value_name = "BANK", env = "HARROWGATE_BANK")]
    bank: Option<String>,
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show free and allocated cash
    Balance,
    /// Pay another bank from free cash, at once and for good
    Transfer {
        amount: Coins,
        #[arg(long, value_name = "BANK")]
        to: String,
        /// A text for both banks' statements
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
    },
    /// Offer an allocation to a recipient
    Allocate {
        amount: Coins,
        /// The bank that withdrawals will pay
        #[arg(long, value_name = "BANK")]
        to: String,
        /// The one Kestrel address that may draw on it, or `any`
        #[arg(long, value_name = "ADDRESS", value_parser = drawer)]
        drawer: String,
        /// A time from now, such as 90m, or with its zone, such as 2030-01-31T17:00:00Z [default: never]
        #[arg(long, value_name = "WHEN", value_parser = expiry)]
        expires: Option<Expiry>,
        /// Let Kestrel's estimates tell anybody who has its ID that too little is left in it, or
        /// that you are frozen
        #[arg(long)]
        show_funds: bool,
        /// Put back what each withdrawal takes as soon as it is final, so that it is never spent.
        /// AMOUNT then limits only what is in flight
        #[arg(long)]
        refill: bool,
    },
    /// Accept an allocation that was offered to you
    Accept { id: B256 },
    /// Stop accepting an allocation
    WithdrawAcceptance(Target),
    /// Add cash to an allocation
    TopUp { id: B256, amount: Coins },
    /// Take cash back from an allocation
    Reduce {
        #[command(flatten)]
        target: Target,
        amount: Coins,
    },
    /// End an allocation and take back what is left
    Revoke(Target),
    /// Show one allocation
    Allocation { id: B256 },
    /// List the allocations that you own or receive, oldest first
    Allocations {
        #[arg(long, value_parser = ["offered", "live", "closing", "revoked", "expired", "spent"])]
        state: Option<String>,
        #[arg(long, value_parser = ["owner", "recipient"])]
        role: Option<String>,
        /// The most to list
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
    },
    /// Set cash aside for a wallet to claim on Kestrel
    Deposit {
        amount: Coins,
        #[arg(long, value_name = "ADDRESS", value_parser = address::parse)]
        wallet: Address,
        /// A text for your own statement
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
    },
    /// List your deposits
    Deposits {
        #[arg(long, value_parser = ["open", "closing", "claimed", "cancelled"])]
        state: Option<String>,
        /// The most to list
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
    },
    /// Send back a withdrawal that you received, once, as a deposit for its sender to claim
    Return {
        #[arg(value_name = "WITHDRAWAL_ID")]
        id: B256,
        /// An ISO 20022 return code, such as AC04 for a closed account, or up to 35 characters of your own
        #[arg(long, value_name = "CODE")]
        reason: String,
    },
    /// Show one deposit
    ShowDeposit { id: B256 },
    /// Take back a deposit that has not been claimed
    CancelDeposit(Target),
    /// Show a settled withdrawal
    Withdrawal { id: B256 },
    /// Replace your own token. The old one stops working at once, also where cluster.json lists it
    RotateToken {
        /// Where the new token is kept. If the file is not there, a random token is written to it first
        #[arg(long, value_name = "FILE")]
        new_token_file: PathBuf,
    },
    /// After a restore or a forced recovery: say that you have redone your revocations and reductions, and
    /// that this is your latest token. You are frozen until then, and until the approver has vouched for it
    Rejoin,
    #[command(flatten)]
    ReadOnly(ReadOnly),
    /// Print what has happened, in order and without gaps
    Updates(updates::Args),
    /// List the business days that have been closed, with your booked balances
    Days,
    /// Write a closed day's statement, or without --day every update with running balances as CSV
    Statement {
        /// A business day that the operator has closed
        #[arg(long, value_name = "YYYY-MM-DD")]
        day: Option<Date>,
        #[command(flatten)]
        form: days::Form,
        /// Start after the update with this number
        #[arg(long, value_name = "SEQ", default_value_t = 0, conflicts_with = "day")]
        after: u64,
    },
}

/// The subject of an edit that may have to wait for legs in flight.
#[derive(clap::Args)]
struct Target {
    id: B256,
    /// If legs in flight leave it `closing`, return only once the edit has completed
    #[arg(long)]
    wait: bool,
}

#[derive(Clone, Copy)]
enum Expiry {
    After(Duration),
    At(SystemTime),
}

fn expiry(text: &str) -> Result<Expiry, String> {
    kestrel_net::duration::parse(text).map(Expiry::After).or_else(|problem| {
        let at = |unix_ms| Expiry::At(UNIX_EPOCH + Duration::from_millis(unix_ms));
        parse_time_ms(text).map(at).map_err(|other| format!("{problem}. Or else {other}"))
    })
}

pub async fn run(Args { bank, options, command }: Args) -> anyhow::Result<()> {
    let mut session = Session::open(options, |cluster| {
        ensure!(!cluster.banks.is_empty(), "cluster.json has no bank's token; give --token-file");
        let name =
            bank.as_ref().context("say which bank you are with --as, such as --as bank-01")?;
        let listed = cluster.banks.iter().find(|listed| listed.name == *name);
        Ok(listed
            .with_context(|| format!("--as: cluster.json has no bank {name:?}"))?
            .token
            .clone())
    })?;
    if let Command::RotateToken { new_token_file } = &command {
        session.follow_rotation(&new_token_file.clone().into()).await?;
    }
    if let Some(bank) = bank {
        let party = session.read("getParty", json!({})).await?["party"].take();
        ensure!(party == bank, "--as says {bank:?}, but the token is that of {party}");
    }
    let by_id = |id: B256| json!({ "id": id });
    let (reply, keys) = match command {
        Command::Updates(args) => return updates::print(&session, args).await,
        Command::Days => return days::list(&session, None).await,
        Command::Statement { day: Some(day), form, .. } => {
            return days::statement(&session, None, day, form).await;
        }
        Command::Statement { after, .. } => return updates::statement(&session, after).await,
        Command::Allocations { state, role, limit } => {
            let filter = json!({ "state": state, "role": role });
            let rows = session.list("listAllocations", "allocations", filter, Some(limit)).await?;
            return Ok(session.output.table(&rows, LISTED)?);
        }
        Command::Deposits { state, limit } => {
            let rows =
                session.list("listDeposits", "deposits", json!({ "state": state }), Some(limit));
            return Ok(session.output.table(&rows.await?, DEPOSIT)?);
        }
        Command::Rejoin => return super::access::rejoin(&session).await,
        Command::ReadOnly(command) => return command.run(&session).await,
        Command::RotateToken { new_token_file } => {
            return session
                .write_token("rotateOwnToken", json!({}), &new_token_file.into())
                .await
                .map(drop);
        }
        Command::Transfer { amount, to, reference } => {
            let terms = json!({ "recipient": to, "amount": amount, "reference": reference });
            (session.write("transfer", terms).await?, TRANSFER)
        }
        Command::Balance => (session.read("getBalance", json!({})).await?, BALANCE),
        Command::Allocation { id } => (session.read("getAllocation", by_id(id)).await?, ALLOCATION),
        Command::ShowDeposit { id } => (session.read("getDeposit", by_id(id)).await?, DEPOSIT),
        Command::Withdrawal { id } => match session.read("getWithdrawal", by_id(id)).await? {
            Value::Null => bail!("no withdrawal with this ID has settled for this bank"),
            withdrawal => (withdrawal, WITHDRAWAL),
        },
        Command::Allocate { amount, to, drawer, expires, show_funds, refill } => {
            let mut terms = json!({ "recipient": to, "amount": amount, "drawer": drawer, "showFunds": show_funds, "refill": refill });
            if let Some((field, ms)) = expires.map(Expiry::field).transpose()? {
                terms[field] = json!(ms);
            }
            (session.write("createAllocation", terms).await?, ALLOCATION)
        }
        Command::Accept { id } => (session.write("acceptAllocation", by_id(id)).await?, ALLOCATION),
        Command::TopUp { id, amount } => (
            session.write("topUpAllocation", json!({ "id": id, "amount": amount })).await?,
            ALLOCATION,
        ),
        Command::Deposit { amount, wallet, reference } => {
            let mut terms = json!({ "wallet": wallet, "amount": amount });
            if let Some(reference) = reference {
                terms["reference"] = reference.into();
            }
            (session.write("createDeposit", terms).await?, DEPOSIT)
        }
        Command::Return { id, reason } => (
            session.write("returnWithdrawal", json!({ "id": id, "reason": reason })).await?,
            DEPOSIT,
        ),
        Command::WithdrawAcceptance(target) => {
            (target.edit(&session, "withdrawAcceptance", json!({})).await?, ALLOCATION)
        }
        Command::Reduce { target, amount } => (
            target.edit(&session, "reduceAllocation", json!({ "amount": amount })).await?,
            ALLOCATION,
        ),
        Command::Revoke(target) => {
            (target.edit(&session, "revokeAllocation", json!({})).await?, ALLOCATION)
        }
        Command::CancelDeposit(target) => {
            (target.edit(&session, "cancelDeposit", json!({})).await?, DEPOSIT)
        }
    };
    Ok(session.output.record(&reply, keys)?)
}

impl Target {
    async fn edit(
        &self,
        session: &Session,
        method: &str,
        mut params: Value,
    ) -> anyhow::Result<Value> {
        params["id"] = json!(self.id);
        let mut reply = session.write(method, params).await?;
        let getter = if method == "cancelDeposit" { "getDeposit" } else { "getAllocation" };
        while self.wait && reply["state"] == "closing" {
            tokio::time::sleep(POLL_INTERVAL).await;
            let read = session.read(getter, json!({ "id": self.id })).await;
            reply = read.context("the edit was taken, but waiting for it failed")?;
        }
        if reply["awaitsApprover"] == true {
            anstream::eprintln!(
                "This edit applies when the approver vouches for this token, so run `kestrel bank \
                 rejoin` after your last one. Nothing can be drawn until then."
            );
        }
        if reply["state"] == "claimed" {
            bail!(
                "the deposit was claimed before it could be cancelled, so its cash has not come back"
            );
        }
        Ok(reply)
    }
}

impl Expiry {
    /// Harrowgate adds a duration to its own clock, so a command that is run again is the same.
    fn field(self) -> anyhow::Result<(&'static str, U64)> {
        let (field, duration) = match self {
            Self::At(time) => ("expiresAt", time.duration_since(UNIX_EPOCH).ok()),
            Self::After(duration) => ("expiresIn", Some(duration)),
        };
        let ms = duration.and_then(|duration| U64::try_from(duration.as_millis()).ok());
        Ok((field, ms.context("--expires: that is too far away")?))
    }
}

fn drawer(text: &str) -> anyhow::Result<String> {
    if text != "any" {
        address::parse(text)?;
    }
    Ok(text.to_owned())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::{Expiry, expiry};
    use crate::cli::Cli;

    #[test]
    fn an_address_with_a_wrong_checksum_is_refused() {
        let right = "0x70997970C51812dc3A010C7d01b50e0d17dc79C8";
        for command in ["deposit 1 --wallet", "allocate 1 --to bank-02 --drawer"] {
            let error = |address: &str| {
                let line = format!("kestrel bank --as bank-01 {command} {address}");
                Cli::try_parse_from(line.split(' ')).err().map(|error| error.to_string())
            };
            assert_eq!([error(right), error(&right.to_lowercase())], [None, None]);
            let mistyped = error(&right.replace("518", "581")).unwrap_or_default();
            assert!(mistyped.contains("wrong checksum"), "{command} took a mistyped address");
        }
    }

    #[test]
    fn an_expiry_may_have_any_zone_but_needs_one() {
        let wanted = humantime::parse_rfc3339("2030-01-31T16:00:00Z").unwrap();
        for text in ["2030-01-31T16:00:00Z", "2030-01-31T17:00:00+01:00"] {
            assert!(matches!(expiry(text), Ok(Expiry::At(at)) if at == wanted), "{text}");
        }
        assert!(expiry("2030-01-31T17:00:00").is_err_and(|it| it.contains("zone")));
    }
}
