//! `kestrel_getWithdrawalStatus`, and `kestrel_getStory`: all that this node knows of one
//! transaction, found by its hash or a leg's ID.

use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B256, Bytes, U64};
use kestrel_history::Times;
use kestrel_protocol::{
    Leg, LegKind, TxHash, gateway, ledger::GetSettledAt, result::Ending, tx::decode,
};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::HEAD_CHECK_TIME,
    status::{Report, Status},
};
use kestrel_view::read::{
    index::{FoundTx, TxIndex},
    legs::{LegId, has_leg, legs_of},
    live_block::BlockStage,
    pending::stuck,
    reach::Source,
};
use serde_json::{Value, json};

use super::{Api, Args, Json, Methods, Params, json};
use crate::page::Timestamps;

pub fn register(methods: &mut Methods) {
    methods.add_unchecked("kestrel_getStory", story);
    methods.add_unchecked("kestrel_getWithdrawalStatus", withdrawal_status);
}

struct Story {
    hash: TxHash,
    report: Report,
    sender: Address,
    raw: Bytes,
    accepted_ms: Option<u64>,
    /// Its block's number and times, once it is in a sealed one.
    block: Option<(u64, Times)>,
    /// A node that has restarted knows this, but not when.
    is_proved: bool,
    ending: Option<Ending>,
    legs: Vec<Leg>,
}

async fn story(api: Arc<Api>, params: Params) -> Result<Json> {
    let is_current = api.head_check.before_read(&api.request).await?;
    let id: B256 = Args::new(&params).required("id")?;
    let mut found = api.story_of_transaction(id).await;
    for kind in [LegKind::Withdrawal, LegKind::Deposit] {
        // A node that cannot rule out one reading of the ID may still find another.
        if !matches!(found, Ok(Some(_))) {
            let of_leg = api.known_of_leg((kind, id), is_current).await;
            found = of_leg.transpose().or(found.transpose()).transpose();
        }
    }
    let Some(mut story) = found? else { return json(&Value::Null) };
    story.report = story.report.reported(is_current);
    let mut reply = story.render();
    // The story is told without these if they cannot be had.
    if story.is_refused() || story.is_reverted() {
        let settlers = api.settlers_of(&story.legs).await.unwrap_or_default();
        for (index, settler) in settlers.into_iter().enumerate() {
            // A block that this node has not seen may have settled it.
            if settler.is_some() || is_current {
                reply["legs"][index]["settledBy"] = json!(settler);
            }
        }
    } else if let Some(leg) = story.legs.first().filter(|_| story.has_settled() && is_current)
        && let Ok(time_ms) = api.ledger.call(&GetSettledAt(leg.id), HEAD_CHECK_TIME).await
    {
        reply["settledAt"] = json!(time_ms);
    }
    json(&reply)
}

async fn withdrawal_status(api: Arc<Api>, params: Params) -> Result<Option<Value>> {
    let is_current = api.head_check.before_read(&api.request).await?;
    let id = (LegKind::Withdrawal, Args::new(&params).required("id")?);
    let mut story = api.known_of_leg(id, is_current).await?;
    if let Some(whole) = story.as_ref().filter(|_| api.is_private)
        && let Some(own) = api.own_asker_in_place_of(whole.hash, id, whole.has_settled()).await?
    {
        story = api.story_of_transaction(own).await?;
        is_current.then_some(()).ok_or_else(unchecked)?;
    }
    Ok(story.map(|story| {
        let mut reply = json!(story.report.reply(None));
        reply["transactionHash"] = json!(story.hash);
        if let Status::Finalized(_) = story.report.status {
            reply["status"] = json!(if story.is_reverted() { "reverted" } else { "settled" });
        }
        reply
    }))
}

/// The answer about an ID that has not settled, at a node whose head may be old.
pub fn unchecked() -> Error {
    Error::Unavailable("cannot tell: this node cannot check Harrowgate's head; ask another".into())
}

impl Api {
    async fn story_of_transaction(&self, hash: TxHash) -> Result<Option<Story>> {
        let Some(report) = self.statuses.status(&self.request, hash).await? else {
            return Ok(None);
        };
        self.txs
            .work(&self.request, move |txs: &TxIndex| Story::read(txs, hash, report))
            .await
            .map(Some)
    }

    /// The transaction that has settled each of these IDs. A transaction has few legs.
    async fn settlers_of(&self, legs: &[Leg]) -> Result<Vec<Option<TxHash>>> {
        let ids = Vec::from_iter(legs.iter().map(|leg| (leg.kind, leg.id)));
        self.txs.work(&self.request, move |txs: &TxIndex| txs.final_settlers_of(&ids)).await
    }

    /// Unless this node's head `is_current`, only a settlement is certain. A contract may have
    /// asked for the ID again, and been paid, in a block that the node has not seen.
    async fn known_of_leg(&self, id: LegId, is_current: bool) -> Result<Option<Story>> {
        let story = self.story_of_leg(id).await?;
        let stands =
            |story: &Story| story.has_settled() || !story.report.status.stage().is_definite();
        if is_current || story.as_ref().is_some_and(stands) {
            return Ok(story);
        }
        Err(unchecked())
    }

    /// A transaction may expire just after it was chosen, while a later one can still settle the ID.
    async fn story_of_leg(&self, id: LegId) -> Result<Option<Story>> {
        let Some(story) = self.find_story_of_leg(id).await? else { return Ok(None) };
        if story.report.status != Status::Expired {
            return Ok(Some(story));
        }
        match self.find_story_of_leg(id).await? {
            Some(next) if next.hash != story.hash && next.report.status == Status::Expired => {
                Err(Error::Unavailable("its transactions are just expiring; ask again".into()))
            }
            next => Ok(next),
        }
    }

    async fn find_story_of_leg(&self, id: LegId) -> Result<Option<Story>> {
        // This needs neither the log nor the archive, and whatever it misses is looked for below.
        let txs = self.txs.clone();
        if let Ok(Some(hash)) =
            self.blocks.workers.run(&self.request, move || txs.settler_of(id)).await
        {
            return self.story_of_transaction(hash).await;
        }
        // A node that is behind says so before it takes a worker to wait for its driver.
        let executed = async {
            let end = self.barrier.read_log(&self.request).await?;
            self.barrier.reach(end).await.map(|()| end).map_err(|_| stuck())
        };
        let end = match executed.await {
            Ok(end) => end,
            Err(unread) => {
                let settler =
                    self.txs.work(&self.request, move |txs: &TxIndex| txs.settler_of(id)).await?;
                return self.story_of_transaction(settler.ok_or(unread)?).await;
            }
        };
        // On a worker, so that few of these searches reach the driver at once.
        let (runtime, pending) = (tokio::runtime::Handle::current(), self.pending.clone());
        let search = self.txs.work(&self.request, move |txs: &TxIndex| {
            let pending = runtime.block_on(pending.maker_of(id, end))?;
            Ok((txs.transaction_of_leg(id, pending.as_ref().map(|(hash, _)| *hash))?, pending))
        });
        let (Some(hash), pending) = search.await? else { return Ok(None) };
        let Some(mut story) = self.story_of_transaction(hash).await? else { return Ok(None) };
        match pending.filter(|(maker, _)| *maker == hash) {
            Some((_, legs)) if story.ending.is_none() => story.legs = legs,
            // A rebuild has made it ask for other legs since it was found.
            _ if story.report.status.stage().is_final() && !has_leg(&story.legs, id) => {
                return Err(Error::Unavailable(
                    "its block has just been rebuilt; ask again".into(),
                ));
            }
            _ => {}
        }
        Ok(Some(story))
    }
}

impl Story {
    fn read(txs: &TxIndex, hash: TxHash, report: Report) -> Result<Self> {
        let void = || Error::Unavailable("the record has proved to be forged; ask again".into());
        let chain_id = txs.blocks.chain_id;
        Ok(match txs.find_tx(hash)?.ok_or_else(void)? {
            FoundTx::Open(open) => Self {
                hash,
                report,
                sender: open.tx.sender,
                raw: open.tx.raw.clone(),
                accepted_ms: Some(open.tx.timestamp_ms),
                block: open.place.as_ref().map(|(live, _)| (live.id().number, *live.times.lock())),
                is_proved: open
                    .place
                    .as_ref()
                    .is_some_and(|(live, _)| *live.proving.lock() == BlockStage::Proved),
                ending: open.ending(),
                legs: open.legs(chain_id),
            },
            FoundTx::Final(block, index) => {
                let outcome = block.outcome(index)?;
                let tx = block.live.as_ref().and_then(|live| live.txs().nth(index as usize));
                Self {
                    hash,
                    report: Report::ended(block.id(), &outcome.ending),
                    sender: outcome.sender,
                    accepted_ms: outcome.ending.accepted_ms().or(tx.map(|tx| tx.timestamp_ms)),
                    block: Some((block.id().number, block.summary.times)),
                    is_proved: true,
                    legs: legs_of(chain_id, &outcome),
                    raw: outcome.raw,
                    ending: Some(outcome.ending),
                }
            }
        })
    }

    fn has_settled(&self) -> bool {
        matches!(self.report.status, Status::Finalized(_)) && !self.is_reverted()
    }

    fn is_reverted(&self) -> bool {
        self.ending.as_ref().and_then(Ending::executed).is_some_and(|ran| !ran.success)
    }

    fn is_refused(&self) -> bool {
        matches!(self.report.status, Status::Refusing(_) | Status::Expired)
            || self.ending.as_ref().and_then(Ending::refusal).is_some()
    }

    /// A refusal names no amount and no bank. A leg that a contract makes is public only once its
    /// event is final, and until then it may still be refused.
    fn shows_terms(&self, to: Option<Address>) -> bool {
        self.has_settled() || (to == Some(gateway::ADDRESS) && !self.is_refused())
    }

    fn render(&self) -> Value {
        let tx = decode(&self.raw).ok();
        let to = tx.as_ref().and_then(Transaction::to);
        let leg = |leg: &Leg| match self.shows_terms(to) {
            true => json!(leg),
            false => json!({ "kind": leg.kind, "id": leg.id }),
        };
        json!({
            "status": self.report.reply(Some(self.hash)),
            "sender": self.sender,
            "nonce": tx.as_ref().map(|tx| U64::from(tx.nonce())),
            "to": to,
            "value": tx.as_ref().filter(|_| self.legs.is_empty()).map(Transaction::value),
            "acceptedAt": self.accepted_ms,
            "block": self.block.map(|(number, _)| number),
            "stamps": self.block.map(|(_, times)| Timestamps::from(times)),
            "reverted": self.ending.as_ref().and_then(Ending::executed).map(|ran| !ran.success),
            "proved": self.is_proved,
            "legs": Vec::from_iter(self.legs.iter().map(leg)),
        })
    }
}
