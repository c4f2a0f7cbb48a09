//! Turns results into the JSON of answers.

use alloy_primitives::{U64, hex::FromHex};
use jsonrpsee::types::Params as RawParams;
use kestrel_admission::jsonrpc::{Answer, Encoded, Json};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::{
    backend::Answers,
    error::{Error, Result},
    params::Args,
};

pub fn json(value: &impl Serialize) -> Result<Json> {
    serde_json::value::to_raw_value(value).map_err(|error| Error::Unavailable(error.to_string()))
}

pub fn answer(reply: Result<impl Serialize>) -> Answer<Encoded> {
    Ok(json(&reply?)?.into())
}

/// Answers calls that have one parameter in hex. `method` gets all those that are well formed.
pub fn answer_hex_calls<Param, Reply, Replying>(
    calls: &[RawParams],
    field: &'static str,
    method: impl FnOnce(Vec<Param>) -> Replying,
) -> Answers
where
    Param: DeserializeOwned + FromHex,
    Reply: Serialize,
    Replying: Future<Output = Vec<Result<Reply>>> + Send + 'static,
{
    let mut good = Vec::with_capacity(calls.len());
    let parse = |params| Args::only_hex(params, field).map(|it| good.push(it)).err().map(Box::new);
    let flaws: Vec<_> = calls.iter().map(parse).collect();
    let replying = method(good);
    Box::pin(async move {
        let mut replies = replying.await.into_iter();
        let reply =
            |flaw: Option<Box<Error>>| flaw.map(|flaw| Err(*flaw)).or_else(|| replies.next());
        flaws.into_iter().filter_map(reply).map(answer).collect()
    })
}

/// `eth_syncing` at a node that is not in service, from its starting, current and highest block.
pub fn sync_progress(numbers: [u64; 3]) -> Value {
    let [starting, current, highest] = numbers.map(U64::from);
    json!({ "startingBlock": starting, "currentBlock": current, "highestBlock": highest })
}
