//! `kestrel_getStory`: all that this node knows of one transaction, found by its hash or a leg's ID.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{Address, B256, BloomInput, Log, U64};
use kestrel_chain::{Tx, leg_asked_for, legs_from_logs};
use kestrel_protocol::{Leg, TxHash, gateway};
use serde_json::{Value, json};

use super::{Api, Args, Json, Methods, Params, json};
use crate::{
    error::{Error, Result},
    history::{Ending, Outcome, Times},
    limits::{LOG_RANGE_BLOCKS, LOG_SEARCH_TRANSACTIONS},
    page::Timestamps,
    read::{live_block::LiveBlock, lookup::FoundTx},
    shared::Shared,
    status::Status,
};

pub fn register(methods: &mut Methods) {
    methods.add("kestrel_getStory", story);
}

async fn story(api: Arc<Api>, params: Params) -> Result<Json> {
    let id: B256 = Args::new(&params).required("id")?;
    let (hash, status) = match api.locator.status(id).await? {
        Some(status) => (id, Some(status)),
        None => {
            let shared = api.shared.clone();
            let Some(hash) = api.workers.run(move || maker_of(&shared, id)).await? else {
                return json(&Value::Null);
            };
            (hash, api.locator.status(hash).await?)
        }
    };
    api.work(move |shared| status.map(|status| tell(shared, hash, status)).transpose()).await
}

fn tell(shared: &Shared, hash: TxHash, status: Status) -> Result<Value> {
    let behind = || Error::Unavailable("this node is behind the log; ask another".into());
    let (sender, raw, accepted_ms, place) = match shared.find_tx(hash)?.ok_or_else(behind)? {
        FoundTx::Open(tx) => {
            let view = shared.view();
            let mut later = view.in_flight.iter().filter(|l| l.block.manifest.end > tx.position);
            let place = later.find_map(|live| place_in(live, hash));
            (tx.sender, tx.raw.clone(), Some(tx.timestamp_ms), place)
        }
        FoundTx::Final(block, index) => {
            let outcome = block.outcome(index)?;
            let tx = block.live.as_ref().and_then(|live| live.txs().nth(index as usize));
            let place = (block.id().number, block.summary.times, outcome.ending);
            (outcome.sender, outcome.raw, tx.map(|tx| tx.timestamp_ms), Some(place))
        }
    };
    let tx = TxEnvelope::decode_2718_exact(&raw).ok();
    let ran = place.as_ref().and_then(|(.., ending)| ending.executed());
    let legs = match ran {
        Some(ran) => legs_from_logs(&ran.logs),
        None => Vec::from_iter(tx.as_ref().and_then(|tx| asked_leg(shared, sender, tx))),
    };
    Ok(json!({
        "status": status.reply(Some(hash)),
        "sender": sender,
        "nonce": tx.as_ref().map(|tx| U64::from(tx.nonce())),
        "to": tx.as_ref().and_then(Transaction::to),
        "value": tx.as_ref().map(Transaction::value),
        "acceptedAt": accepted_ms,
        "block": place.as_ref().map(|(number, ..)| number),
        "stamps": place.as_ref().map(|(_, times, _)| Timestamps::from(*times)),
        "reverted": ran.map(|ran| !ran.success),
        "legs": legs,
    }))
}

fn place_in(live: &LiveBlock, hash: TxHash) -> Option<(u64, Times, Ending)> {
    let index = live.txs().position(|tx| tx.hash == hash)?;
    let times = *live.times.lock();
    Some((live.id().number, times, live.outcome(index as u32).ending))
}

/// The leg that a direct call of the gateway asks for. A refusal leaves no event to read it from.
fn asked_leg(shared: &Shared, sender: Address, tx: &TxEnvelope) -> Option<Leg> {
    let leg = leg_asked_for(shared.params.chain_id, sender, tx)?;
    let recipient = leg.recipient.chars().take(gateway::MAX_RECIPIENT_BYTES).collect();
    Some(Leg { recipient, ..leg })
}

/// The transaction that made leg `id`, or else the latest in memory that was refused it. It looks
/// back no further than one log search may.
fn maker_of(shared: &Shared, id: B256) -> Result<Option<TxHash>> {
    let view = shared.view();
    let (oldest, head) = (view.oldest_number(), view.head_number());
    let recent = (oldest..=head).filter_map(|number| view.finalized(number));
    let in_memory = recent.chain(&view.in_flight).rev().map(|live| &live.block);
    let mut legs = in_memory.clone().flat_map(|block| &block.legs);
    if let Some(made) = legs.find(|tx| tx.legs.iter().any(|leg| leg.id == id)) {
        return Ok(Some(made.tx));
    }

    let is_event = |log: &Log| log.address == gateway::ADDRESS && log.topics().get(1) == Some(&id);
    let (mut maker, mut read_txs) = (None, 0);
    for number in (1..=oldest).rev().take(LOG_RANGE_BLOCKS as usize) {
        let block = shared.finalized(&view, number)?;
        if block.header().logs_bloom.contains_input(BloomInput::Raw(id.as_slice())) {
            let found = |_, outcome: &Outcome| {
                maker = Some(outcome.hash);
                Ok(())
            };
            block.scan(|logs| logs.iter().any(is_event), found)?;
            read_txs += u64::from(block.summary.included);
        }
        if maker.is_some() || read_txs > LOG_SEARCH_TRANSACTIONS {
            break;
        }
    }

    Ok(maker.or_else(|| {
        let mut refused = in_memory.flat_map(|block| block.refusals.iter().rev()).map(|r| &r.tx);
        let asked = |tx: &Tx| asked_leg(shared, tx.sender, &tx.envelope()?);
        refused.find(|tx| asked(tx).is_some_and(|leg| leg.id == id)).map(|tx| tx.hash)
    }))
}
