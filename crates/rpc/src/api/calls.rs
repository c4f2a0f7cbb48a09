//! Calls, estimates and access lists.

use std::{collections::BTreeMap, sync::Arc};

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, U64, U256};
use alloy_rpc_types_eth::{AccessListResult, TransactionRequest};
use kestrel_chain::{Accessed, CallRequest};
use kestrel_protocol::{Leg, genesis::BASE_FEE, ledger::CheckLegs};
use serde::de::IgnoredAny;
use serde_json::Value;

use super::{
    Api, Args, Json, Methods, Params, deferred::Subjects, json, state::may_lack_a_transaction,
};
use crate::{
    error::{Error, Rejection, Result},
    limits::CHECK_LEGS_TIME,
    read::head_check::mark_stale,
};

pub fn register(methods: &mut Methods) {
    methods.add("eth_call", call);
    methods.add("eth_estimateGas", estimate_gas);
    methods.add("eth_createAccessList", access_list);
}

async fn call(api: Arc<Api>, params: Params) -> Result<Json> {
    let Parsed { request, id, has_nonce } = parse(&api, &params, BlockId::latest())?;
    // Hardhat Ignition tries each transaction so before it sends it.
    let subjects = if has_nonce { Subjects::estimate(&request) } else { Subjects::call(&request) };
    let called = api.read_state(id, subjects, move |state| {
        let called = kestrel_chain::call(&state.env().params, state, &request)?;
        Ok((json(&called.output)?, called.legs))
    });
    let (output, legs) = called.await?;
    api.check_legs(id, legs).await.map(|()| output)
}

async fn estimate_gas(api: Arc<Api>, params: Params) -> Result<U64> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    let (from, tip) = (request.from, request.tip);
    let sender = async { if id.is_pending() { api.check_sender(from, tip).await } else { Ok(()) } };
    let estimate = api.read_state(id, Subjects::estimate(&request), move |state| {
        Ok(kestrel_chain::estimate_gas(&state.env().params, state, &request)?)
    });
    let (estimate, sender) = tokio::join!(estimate, sender);
    let estimate = estimate.and_then(|estimate| sender.map(|()| estimate))?;
    api.check_legs(id, estimate.legs).await.map(|()| U64::from(estimate.gas))
}

async fn access_list(api: Arc<Api>, params: Params) -> Result<Json> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    let has_failed = |tried: &Result<Accessed>| {
        may_lack_a_transaction(tried) || tried.as_ref().is_ok_and(|it| it.result.is_err())
    };
    let accessed = api.try_on_state(id, Subjects::estimate(&request), has_failed, move |state| {
        Ok(kestrel_chain::access_list(&state.env().params, state, &request)?)
    });
    let Accessed { list, gas_used, result } = accessed.await?;
    let error = match result {
        Ok(called) => api.check_legs(id, called.legs).await.err().map(|error| error.to_string()),
        Err(error) => Some(error.to_string()),
    };
    json(&AccessListResult { access_list: list, gas_used: U256::from(gas_used), error })
}

impl Api {
    /// Fails if the chain would refuse this sender's next transaction without running it.
    async fn check_sender(&self, from: Address, tip: u128) -> Result<()> {
        let end = self.barrier.log_end().await?;
        self.catch_up(end).await?;
        let sender = self.pending_reads.account(from, end).await?;
        let nonce = sender.account.nonce;
        if let Some(floor) = sender.price_floor.filter(|it| tip > 0 && it.covers(nonce, tip)) {
            return Err(Rejection::under(floor).into());
        }
        Ok(())
    }

    /// Asks Harrowgate whether `legs` could settle now, which says nothing about a past block.
    /// While it is away the log still accepts legs, so they stand unchecked and the reply is stale.
    async fn check_legs(&self, id: BlockId, legs: Vec<Leg>) -> Result<()> {
        let is_past = matches!(id, BlockId::Hash(_) | BlockId::Number(BlockNumberOrTag::Number(_)));
        if legs.is_empty() || is_past {
            return Ok(());
        }
        if !self.head_check.is_failing()
            && let Ok(denial) = self.ledger.call(&CheckLegs(legs), CHECK_LEGS_TIME).await
        {
            return denial.map_or(Ok(()), |denial| Err(Error::LegDenied(denial)));
        }
        mark_stale();
        Ok(())
    }
}

struct Parsed {
    request: CallRequest,
    id: BlockId,
    has_nonce: bool,
}

fn parse(api: &Api, params: &Params, default: BlockId) -> Result<Parsed> {
    let mut args = Args::new(params);
    let request = allowing_unsigned_authorizations(args.required("transaction")?)?;
    // web3.py estimates at `latest` unasked, which lacks all that is not final. A transaction that is
    // sent now runs on the pending state, so for an estimate that tag means the default.
    let id = args.optional("block")?.filter(|id: &BlockId| !id.is_latest()).unwrap_or(default);
    for field in ["stateOverrides", "blockOverrides"] {
        let overrides: Option<BTreeMap<String, IgnoredAny>> = args.optional(field)?;
        if overrides.is_some_and(|overrides| !overrides.is_empty()) {
            return Err(Error::param(field, "overrides are not supported"));
        }
    }
    let chain_id = api.blocks.params.chain_id;
    if request.chain_id.is_some_and(|id| id != chain_id) {
        return Err(Error::param("chainId", format!("this is chain {chain_id}")));
    }
    if request.blob_versioned_hashes.as_ref().is_some_and(|hashes| !hashes.is_empty()) {
        return Err(Error::param("blobVersionedHashes", "Kestrel takes no blob transactions"));
    }
    let minimum = api.blocks.view().tip().block.params.min_gas_price;
    let (max_fee, tip) = prices(&request, minimum.into());
    let has_nonce = request.nonce.is_some();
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
    };
    Ok(Parsed { request, id, has_nonce })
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
