//! Reads the records, as the operator.

use std::time::Duration;

use alloy_primitives::{B256, U64, U256};
use anyhow::Context;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Step;
use kestrel_net::{Feed, Net};
use kestrel_protocol::{
    Position, Role, Submission,
    ledger::GetHead,
    log::{FollowLog, Locate},
};
use rayon::prelude::*;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::client::Client;

/// How long a store may take to give its next record.
const TIMEOUT: Duration = Duration::from_secs(30);
const UPDATES_PAGE: u64 = 10_000;
const PAGES_AHEAD: usize = 4;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Backing {
    pub balance: U256,
    pub block_number: U64,
}

#[derive(Deserialize)]
pub struct Balance {
    pub free: U256,
    pub allocated: U256,
}

/// Harrowgate's cash. The banks' balances are of one moment, between the two readings of the backing.
pub struct Books {
    pub before: Backing,
    pub banks: Vec<Balance>,
    pub after: Backing,
}

/// One row of a bank's statement.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Update {
    pub seq: U64,
    pub kind: String,
    pub amount: U256,
    pub free: U256,
    pub allocated: U256,
    pub id: Option<B256>,
    pub owner: Option<String>,
    pub recipient: Option<String>,
    pub state: Option<String>,
    pub leg: Option<B256>,
    pub block_number: Option<U64>,
}

#[derive(Deserialize)]
pub struct UpdatePage {
    pub updates: Vec<Update>,
    pub last: U64,
}

/// The block that an rpc node calls final.
#[derive(Deserialize)]
pub struct ReportedHead {
    pub number: U64,
    pub hash: B256,
}

#[derive(Clone)]
pub struct Records {
    client: Client,
    net: Net,
}

impl Records {
    pub fn new(client: Client) -> anyhow::Result<Self> {
        Ok(Self { net: client.cluster.operator_net()?, client })
    }

    async fn ledger<T: DeserializeOwned>(&self, method: &str, params: Value) -> anyhow::Result<T> {
        let reply = self.client.ledger(&self.client.cluster.operator_token, method, params).await;
        reply.context("cannot read Harrowgate")
    }

    pub async fn books(&self) -> anyhow::Result<Books> {
        #[derive(Deserialize)]
        struct Listed {
            banks: Vec<Balance>,
        }
        let before = self.ledger("harrowgate_getBacking", json!({})).await?;
        let Listed { banks } = self.ledger("harrowgate_listBanks", json!({})).await?;
        Ok(Books { before, banks, after: self.ledger("harrowgate_getBacking", json!({})).await? })
    }

    pub async fn confirmers_have_changed(&self) -> anyhow::Result<bool> {
        Ok(self.net.group(Role::Ledger).call(&GetHead, TIMEOUT).await?.confirmers_epoch > 0)
    }

    pub async fn commit(&self, number: u64) -> anyhow::Result<Option<Submission>> {
        #[derive(Deserialize)]
        struct Commit {
            submission: Submission,
        }
        let params = json!({ "number": U64::from(number) });
        let commit: Option<Commit> = self.ledger("harrowgate_getCommit", params).await?;
        Ok(commit.map(|commit| commit.submission))
    }

    /// A bank's statement, at least as far as the `last` of its first page.
    pub async fn statement(
        &self,
        bank: &str,
    ) -> anyhow::Result<impl Stream<Item = anyhow::Result<UpdatePage>>> {
        let first = self.updates(bank, 0).await?;
        let starts = (UPDATES_PAGE..first.last.to()).step_by(UPDATES_PAGE as usize);
        let rest = stream::iter(starts).map(async |after| {
            let (this, bank) = (self.clone(), bank.to_owned());
            tokio::spawn(async move { this.updates(&bank, after).await }).await?
        });
        Ok(stream::iter([Ok(first)]).chain(rest.buffered(PAGES_AHEAD)))
    }

    async fn updates(&self, bank: &str, after: u64) -> anyhow::Result<UpdatePage> {
        let (after, limit) = (U64::from(after), U64::from(UPDATES_PAGE));
        let params = json!({ "bank": bank, "after": after, "limit": limit });
        self.ledger("harrowgate_getUpdates", params).await
    }

    /// `None` if the node does not answer.
    pub async fn reported_head(&self, url: &str) -> Option<ReportedHead> {
        let (urls, params) = ([url.to_owned()], json!(["finalized", false]));
        self.client.json_rpc.call(&urls, None, "eth_getBlockByNumber", params).await.ok()
    }

    pub async fn log(&self) -> anyhow::Result<LogReader> {
        let located = self.net.group(Role::Log).call(&Locate(Vec::new()), TIMEOUT).await;
        let end = located.context("cannot read the log")?.end;
        Ok(LogReader { feed: self.net.feed(FollowLog { from: Position(0) }), ahead: vec![], end })
    }
}

/// The log from its start, as far as it went when it was opened.
pub struct LogReader {
    feed: Feed<FollowLog>,
    ahead: Vec<Step>,
    pub end: Position,
}

impl LogReader {
    /// The next `count` records, which must lie before `end`.
    pub async fn take(&mut self, count: usize) -> anyhow::Result<Vec<Step>> {
        while self.ahead.len() < count {
            let batch = tokio::time::timeout(TIMEOUT, self.feed.next()).await;
            let batch = batch.context("the log stopped answering")?;
            let decode =
                |(index, record)| Step::decode(Position(batch.first.0 + index as u64), record);
            self.ahead.par_extend(batch.records.par_iter().enumerate().map(decode));
        }
        Ok(self.ahead.drain(..count).collect())
    }
}
