//! Turns blocks and outcomes into the JSON that the execution API specifies.

use std::collections::BTreeMap;

use alloy_consensus::{
    Receipt, ReceiptEnvelope, ReceiptWithBloom, Transaction as _, TxEnvelope,
    transaction::Recovered,
};
use alloy_eips::{Decodable2718, eip4895::Withdrawals};
use alloy_primitives::{Address, U256, logs_bloom};
use alloy_rpc_types_eth::{Block, BlockTransactions, Header, Log, Transaction, TransactionReceipt};
use kestrel_history::Summary;
use kestrel_protocol::{BlockHeader, Reason, TxHash, result::Outcome};
use kestrel_rpc_types::{
    error::{Error, Result},
    status::{Cause, DeniedLeg},
};
use serde::Serialize;

use super::{Json, json};

/// Where an outcome lies: its block, and its index among that block's outcomes.
pub type Place<'a> = (&'a BlockHeader, u32);

pub fn header(summary: &Summary) -> Header {
    sized_header(&summary.header, summary.size_bytes)
}

pub fn sized_header(header: &BlockHeader, block_bytes: u64) -> Header {
    let size = Some(U256::from(block_bytes));
    Header { hash: header.hash(), inner: (**header).clone(), total_difficulty: None, size }
}

pub fn block<T>(summary: &Summary, transactions: BlockTransactions<T>) -> Block<T> {
    let withdrawals = Withdrawals::new(summary.payout.into_iter().map(Into::into).collect());
    let withdrawals = Some(withdrawals);
    Block { header: header(summary), uncles: Vec::new(), transactions, withdrawals }
}

/// An uncommitted block has no hash, nonce or miner, which is how clients know that it is not mined.
pub fn unmined(block: &impl Serialize) -> Result<Json> {
    let mut fields: BTreeMap<String, Json> = serde_json::from_str(json(block)?.get())
        .map_err(|error| Error::Unavailable(error.to_string()))?;
    for field in ["hash", "nonce", "miner"] {
        fields.insert(field.to_owned(), json(&())?);
    }
    json(&fields)
}

fn decode(raw: &[u8]) -> Result<TxEnvelope> {
    TxEnvelope::decode_2718_exact(raw)
        .map_err(|error| Error::Unavailable(format!("the transaction cannot be decoded: {error}")))
}

/// A transaction, with no block if it is still open.
pub fn transaction(raw: &[u8], sender: Address, place: Option<Place>) -> Result<Transaction> {
    Ok(decoded_transaction(decode(raw)?, sender, place))
}

pub fn decoded_transaction(
    envelope: TxEnvelope,
    sender: Address,
    place: Option<Place>,
) -> Transaction {
    // Without a block there is no base fee, and the price shown is the most that it may pay.
    let base_fee = place.and_then(|(header, _)| header.base_fee_per_gas);
    Transaction {
        effective_gas_price: Some(envelope.effective_gas_price(base_fee)),
        inner: Recovered::new_unchecked(envelope, sender),
        block_hash: place.map(|(header, _)| header.hash()),
        block_number: place.map(|(header, _)| header.number),
        block_timestamp: place.map(|(header, _)| header.timestamp),
        transaction_index: place.map(|(_, index)| index.into()),
    }
}

/// The logs of an outcome for which `wanted` holds.
pub fn logs<'a>(
    outcome: &'a Outcome,
    place: Place<'a>,
    wanted: impl Fn(&alloy_primitives::Log) -> bool + 'a,
) -> impl Iterator<Item = Log> + 'a {
    let executed = outcome.ending.executed().into_iter();
    let numbered = executed.flat_map(|executed| (executed.first_log..).zip(&executed.logs));
    let wanted = numbered.filter(move |(_, log)| wanted(log));
    wanted.map(move |(log_index, it)| log(it.clone(), outcome.hash, place, log_index))
}

pub fn log(
    inner: alloy_primitives::Log,
    tx: TxHash,
    (header, index): Place,
    log_index: u32,
) -> Log {
    Log {
        inner,
        block_hash: Some(header.hash()),
        block_number: Some(header.number),
        block_timestamp: Some(header.timestamp),
        transaction_hash: Some(tx),
        transaction_index: Some(index.into()),
        log_index: Some(log_index.into()),
        removed: false,
    }
}

/// About how long these are once rendered.
pub fn logs_bytes<'a>(logs: impl Iterator<Item = &'a alloy_primitives::Log>) -> usize {
    /// With four topics and no data.
    const LOG_BYTES: usize = 640;
    logs.map(|log| LOG_BYTES + 2 * log.data.data.len()).sum()
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ReceiptReply {
    #[serde(flatten)]
    receipt: TransactionReceipt,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal_reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal_leg: Option<DeniedLeg>,
}

/// A refused transaction gets a failed receipt that used no gas, so that wallets stop waiting.
pub fn receipt(outcome: &Outcome, place: Place) -> Result<ReceiptReply> {
    let all_logs = outcome.ending.executed().into_iter().flat_map(|executed| &executed.logs);
    kestrel_view::read::reach::current().may_hold(logs_bytes(all_logs))?;
    let (header, index) = place;
    let envelope = decode(&outcome.raw)?;
    let (executed, cause) = (outcome.ending.executed(), Cause::of(&outcome.ending));
    let receipt = ReceiptWithBloom {
        logs_bloom: logs_bloom(executed.into_iter().flat_map(|executed| &executed.logs)),
        receipt: Receipt {
            status: executed.is_some_and(|executed| executed.success).into(),
            cumulative_gas_used: executed.map_or(0, |executed| executed.cumulative_gas_used),
            logs: logs(outcome, place, |_| true).collect(),
        },
    };
    let creates = executed.is_some() && envelope.is_create();
    Ok(ReceiptReply {
        receipt: TransactionReceipt {
            inner: ReceiptEnvelope::from_typed(envelope.tx_type(), receipt),
            transaction_hash: outcome.hash,
            transaction_index: Some(index.into()),
            block_hash: Some(header.hash()),
            block_number: Some(header.number),
            gas_used: executed.map_or(0, |executed| executed.gas_used),
            effective_gas_price: envelope.effective_gas_price(header.base_fee_per_gas),
            blob_gas_used: None,
            blob_gas_price: None,
            from: outcome.sender,
            to: envelope.to(),
            contract_address: creates.then(|| outcome.sender.create(envelope.nonce())),
        },
        refusal_reason: cause.map(|cause| cause.reason),
        refusal_leg: cause.and_then(|cause| cause.leg),
    })
}
