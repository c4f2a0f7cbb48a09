//! Reads the records, as the operator.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{B256, U64, U256};
use anyhow::Context;
use futures::{Stream, StreamExt, stream};
use kestrel_net::Net;
use kestrel_protocol::{
    Fork, Position, PublicKey, Role, Submission, ledger::CheckArchived, log::GetLogEnd,
    mandates::StandIns,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::sleep;

use kestrel_client::{Client, ClientError};

/// How long a store may take to give its next record.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// For a replica to fetch a whole segment, of about 16 MiB.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(300);
/// How often in one audit an rpc node may say that it is busy, or cannot tell yet. A limit for each
/// block would tie the audit to the pace of a node that is fetching its history.
const RPC_RETRIES: u32 = 40;
const RPC_RETRY_AFTER: Duration = Duration::from_millis(250);
const UPDATES_PAGE: u64 = 10_000;
/// These fit in a reply however long their texts are.
const LEGS_PAGE: u64 = 8_192;
const PAGES_AHEAD: usize = 4;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Backing {
    pub balance: U256,
    pub block_number: U64,
}

#[derive(Deserialize)]
pub struct Balance {
    pub bank: String,
    /// The number of its latest update.
    pub last: U64,
    pub free: U256,
    pub allocated: U256,
}

/// Harrowgate's cash. The banks and the head are of one moment, and the backing is from just before.
pub struct Books {
    pub backing: Backing,
    pub banks: Vec<Balance>,
    pub head: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Commit {
    submission: Submission,
    leg_count: U64,
}

/// The confirming participants, and how often they have changed since genesis.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmers {
    pub epoch: U64,
    pub confirmers: BTreeMap<String, PublicKey>,
}

/// What a block had to be confirmed by, with the statements that excused some from that.
#[derive(Deserialize)]
pub struct Faced {
    #[serde(flatten)]
    pub confirmers: Confirmers,
    #[serde(default)]
    pub signed: StandIns,
}

/// One row of a bank's statement.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Update {
    pub seq: U64,
    /// The number before it, in the update with which a restore makes the numbers jump.
    pub previous: Option<U64>,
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
    #[serde(default)]
    base: U64,
}

/// A block that an rpc node calls final.
#[derive(Deserialize)]
pub struct ReportedBlock {
    pub number: U64,
    pub hash: B256,
}

/// Why an rpc node gave no block.
pub enum Unserved {
    /// It has no good copy.
    Damaged(String),
    /// It is down, busy or still catching up.
    ForNow(String),
}

#[derive(Clone)]
pub struct Records {
    client: Client,
    pass: kestrel_client::ReviewPass,
    pub net: Net,
}

impl Records {
    pub fn new(client: Client) -> anyhow::Result<Self> {
        Ok(Self { net: client.cluster.operator_net()?, client, pass: Default::default() })
    }

    async fn ledger<T: DeserializeOwned>(&self, method: &str, params: Value) -> anyhow::Result<T> {
        let (cluster, token) = (&self.client.cluster, &self.client.cluster.operator_token);
        let call = |params| self.client.ledger(token, method, params);
        self.pass.call(cluster, token, params, call).await.context("cannot read Harrowgate")
    }

    pub async fn books(&self) -> anyhow::Result<Books> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Listed {
            banks: Vec<Balance>,
            block_number: U64,
        }
        let backing = self.ledger("harrowgate_getBacking", json!({})).await?;
        let Listed { banks, block_number } =
            self.ledger("harrowgate_listBanks", json!({ "positions": true })).await?;
        Ok(Books { backing, banks, head: block_number.to() })
    }

    /// What committed a block, and the participants that had to confirm it.
    pub async fn commit(&self, number: u64) -> anyhow::Result<Option<(Submission, Faced)>> {
        let Some(Commit { mut submission, leg_count }) = self.commit_page(number, 0).await? else {
            return Ok(None);
        };
        for after in (LEGS_PAGE..leg_count.to()).step_by(LEGS_PAGE as usize) {
            let page = self.commit_page(number, after).await?;
            submission.legs.extend(page.into_iter().flat_map(|page| page.submission.legs));
        }
        let params = json!({ "blockNumber": U64::from(number) });
        let faced: Option<Faced> = self.ledger("harrowgate_getConfirmers", params).await?;
        Ok(faced.map(|faced| (submission, faced)))
    }

    async fn commit_page(&self, number: u64, after: u64) -> anyhow::Result<Option<Commit>> {
        let [number, after, limit] = [number, after, LEGS_PAGE].map(U64::from);
        let params = json!({ "number": number, "after": after, "limit": limit });
        self.ledger("harrowgate_getCommit", params).await
    }

    /// A bank's statement from past `from` to at least `last`.
    pub async fn statement(
        &self,
        bank: &str,
        from: u64,
        last: u64,
    ) -> anyhow::Result<impl Stream<Item = anyhow::Result<UpdatePage>>> {
        let base: u64 = self.updates(bank, u64::MAX).await?.base.to();
        // Where the numbers before a jump end is not known, so their pages come one by one.
        let earlier = stream::try_unfold(from, move |after| async move {
            if after >= base {
                return Ok(None);
            }
            let mut page = self.updates(bank, after).await?;
            let end = page.updates.last().map_or(base, |update| update.seq.to());
            page.updates.retain(|update| update.seq.to::<u64>() < base);
            Ok(Some((page, end)))
        });
        let starts = (base.max(from)..last).step_by(UPDATES_PAGE as usize);
        let latest = stream::iter(starts).map(async |after| {
            let (this, bank) = (self.clone(), bank.to_owned());
            tokio::spawn(async move { this.updates(&bank, after).await }).await?
        });
        Ok(earlier.chain(latest.buffered(PAGES_AHEAD)))
    }

    /// The number past which updates have no gaps.
    pub async fn numbers_base(&self) -> anyhow::Result<u64> {
        let params = json!({ "after": U64::MAX });
        Ok(self.ledger::<UpdatePage>("harrowgate_getUpdates", params).await?.base.to())
    }

    pub async fn is_drill(&self) -> anyhow::Result<bool> {
        #[derive(Deserialize)]
        struct Head {
            generation: U64,
        }
        let head: Head = self.ledger("harrowgate_getHead", json!({})).await?;
        Ok(head.generation == U64::from(kestrel_node::Node::DRILL_GENERATION))
    }

    /// Whether the chain began under protocol version 1, and had not left it by this Unix time. It
    /// holds only while the updates' numbers have never jumped.
    pub async fn had_version_1_at(&self, unix_s: u64) -> anyhow::Result<bool> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Told {
            time: U64,
            block_number: Option<U64>,
        }
        #[derive(Deserialize)]
        struct Page {
            updates: Vec<Told>,
        }
        let head: Backing = self.ledger("harrowgate_getBacking", json!({})).await?;
        let head: u64 = head.block_number.to();
        let (mut last_old, mut first_new) = (0, head + 1);
        while last_old + 1 < first_new {
            let middle = last_old.midpoint(first_new);
            match self.commit_page(middle, 0).await? {
                Some(commit) if !commit.submission.manifest.has(Fork::HoldList) => {
                    last_old = middle
                }
                _ => first_new = middle,
            }
        }
        if last_old == 0 || last_old == head {
            return Ok(last_old > 0);
        }
        // The operator has an update for each commit, with Harrowgate's time, and a few others.
        let mut after = last_old;
        loop {
            let params = json!({ "after": U64::from(after), "limit": U64::from(UPDATES_PAGE) });
            let Page { updates } = self.ledger("harrowgate_getUpdates", params).await?;
            after += updates.len() as u64;
            match updates.iter().find(|told| told.block_number == Some(U64::from(first_new))) {
                Some(told) => return Ok(told.time.to::<u64>() / 1000 >= unix_s),
                None if updates.is_empty() => return Ok(false),
                None => {}
            }
        }
    }

    /// Whether a restore or a recovery has undone this update, or the bank's admission.
    pub async fn is_undone(&self, bank: &str, seq: U64) -> anyhow::Result<bool> {
        let params = json!({ "bank": bank, "after": seq, "limit": U64::ONE });
        let Err(error) = self.ledger::<Value>("harrowgate_getUpdates", params).await else {
            return Ok(false);
        };
        match error.downcast_ref() {
            Some(ClientError::Refused(refusal))
                if matches!(
                    refusal.data["reason"].as_str(),
                    Some("history_restored" | "unknown_bank")
                ) =>
            {
                Ok(true)
            }
            _ => Err(error),
        }
    }

    /// The hash of a committed block.
    pub async fn hash(&self, number: u64) -> anyhow::Result<Option<B256>> {
        Ok(self.commit(number).await?.map(|(commit, _)| commit.header.hash()))
    }

    async fn updates(&self, bank: &str, after: u64) -> anyhow::Result<UpdatePage> {
        let (after, limit) = (U64::from(after), U64::from(UPDATES_PAGE));
        let params = json!({ "bank": bank, "after": after, "limit": limit });
        self.ledger("harrowgate_getUpdates", params).await
    }

    pub async fn reported_head(&self, url: &str) -> Result<ReportedBlock, Unserved> {
        self.reported_block(url, BlockNumberOrTag::Finalized, &AtomicU32::default()).await
    }

    /// The calls for one node's blocks share their count of `retries`.
    pub async fn reported_block(
        &self,
        url: &str,
        block: BlockNumberOrTag,
        retries: &AtomicU32,
    ) -> Result<ReportedBlock, Unserved> {
        let may_retry = || retries.fetch_add(1, Ordering::Relaxed) < RPC_RETRIES;
        loop {
            let params = json!([block, false]);
            match self.client.json_rpc.ask(url, "eth_getBlockByNumber", params).await {
                Ok(Ok(block)) => return Ok(block),
                Ok(Err(error)) if error.data["reason"] == "damaged" => {
                    return Err(Unserved::Damaged(error.message));
                }
                Ok(Err(_)) if may_retry() => sleep(RPC_RETRY_AFTER).await,
                Ok(Err(error)) => return Err(Unserved::ForNow(error.message)),
                Err(_) => return Err(Unserved::ForNow("it did not answer".into())),
            }
        }
    }

    /// The first of Harrowgate's segments that only the archive should have, and does not have whole.
    /// No check reads their other rows, which hold the results of commands.
    pub async fn lost_segment(&self) -> anyhow::Result<Option<String>> {
        let (ledger, mut next) = (self.net.group(Role::Ledger), Some(Position(0)));
        while let Some(first) = next {
            let checked = ledger.call(&CheckArchived(first), SEGMENT_TIMEOUT).await;
            match checked.context("cannot read Harrowgate's archive")? {
                Ok(end) => next = end,
                Err(why) => return Ok(Some(format!("Harrowgate's history: {why}"))),
            }
        }
        Ok(None)
    }

    pub async fn log_end(&self) -> anyhow::Result<Position> {
        self.net.group(Role::Log).call(&GetLogEnd, TIMEOUT).await.context("cannot read the log")
    }
}
