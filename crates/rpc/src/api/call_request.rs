//! Reads the unsigned transaction of a call, an estimate or a simulation.

use alloy_consensus::TxType;
use alloy_rpc_types_eth::TransactionRequest;
use kestrel_chain::{CallRequest, Overrides};
use kestrel_protocol::{Params, genesis::BASE_FEE};
use kestrel_rpc_types::error::{Error, Result};
use serde_json::Value;

pub struct Unsigned {
    pub request: CallRequest,
    pub nonce: Option<u64>,
    /// Whether it names one price, and not a fee cap and a tip.
    pub has_gas_price: bool,
}

pub fn parse(params: &Params, request: Value) -> Result<Unsigned> {
    let (request, chain_id) = (allowing_unsigned_authorizations(request)?, params.chain_id);
    if request.chain_id.is_some_and(|id| id != chain_id) {
        return Err(Error::param("chainId", format!("this is chain {chain_id}")));
    }
    if request.blob_versioned_hashes.as_ref().is_some_and(|hashes| !hashes.is_empty()) {
        return Err(Error::param("blobVersionedHashes", "Kestrel takes no blob transactions"));
    }
    // Another type may mean something by fields that are ignored here, such as a list of calls.
    let is_taken = |kind: u8| TxType::try_from(kind).is_ok_and(|it| it != TxType::Eip4844);
    if request.sidecar.is_some() || !request.transaction_type.is_none_or(is_taken) {
        return Err(Error::param("type", "Kestrel takes types 0, 1, 2 and 4"));
    }
    let (max_fee, tip) = prices(&request, params.min_gas_price.into());
    let (nonce, has_gas_price) =
        (request.nonce, request.gas_price.is_some() && request.max_fee_per_gas.is_none());
    let data =
        request.input.try_into_unique_input().map_err(|error| Error::param("input", error))?;
    let request = CallRequest {
        from: request.from.unwrap_or_default(),
        to: request.to.and_then(|kind| kind.to().copied()),
        value: request.value.unwrap_or_default(),
        data: data.unwrap_or_default(),
        gas: request.gas,
        max_fee,
        tip,
        access_list: request.access_list.unwrap_or_default(),
        authorizations: request.authorization_list.unwrap_or_default(),
        overrides: Overrides::default(),
    };
    Ok(Unsigned { request, nonce, has_gas_price })
}

/// The fee cap and the tip. Given one, the other is the least that the chain would take with it.
fn prices(request: &TransactionRequest, minimum: u128) -> (u128, u128) {
    match (request.gas_price, request.max_fee_per_gas, request.max_priority_fee_per_gas) {
        (Some(price), ..) => (price, price),
        (None, Some(cap), tip) => (cap, tip.unwrap_or(minimum.min(cap))),
        (None, None, Some(tip @ 1..)) => (tip.max(BASE_FEE.into()), tip),
        (None, None, _) => (0, 0),
    }
}

/// Gives a zero signature to each authorization that has none.
fn allowing_unsigned_authorizations(mut request: Value) -> Result<TransactionRequest> {
    let list = request.get_mut("authorizationList").and_then(Value::as_array_mut);
    for fields in list.into_iter().flatten().filter_map(Value::as_object_mut) {
        fields.retain(|_, value| !value.is_null());
        if !fields.contains_key("r") {
            fields.remove("v");
            fields.extend(["r", "s", "yParity"].map(|name| (name.into(), "0x0".into())));
        }
    }
    serde_json::from_value(request).map_err(|error| Error::param("transaction", error))
}
