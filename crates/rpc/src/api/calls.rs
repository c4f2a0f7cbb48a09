//! Calls, estimates and access lists.

use std::sync::Arc;

use alloy_eips::BlockId;
use alloy_primitives::{Address, U64, U256};
use alloy_rpc_types_eth::AccessListResult;
use kestrel_chain::{Accessed, CallRequest, Overrides};
use kestrel_protocol::Leg;

use super::call_request::{self, Unsigned};
use super::{
    Api, Args, Json, Methods, Params, deferred::Subjects, json, state::may_lack_a_transaction,
};
use crate::{
    error::{Error, Rejection, Result},
    limits::{CHECK_LEGS_TIME, SMALL_RESULT_BYTES},
    read::head_check::mark_stale,
};

pub fn register(methods: &mut Methods) {
    methods.add("eth_call", call);
    methods.add_unchecked("eth_estimateGas", estimate_gas);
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
    let waiting =
        Some(output.get().len()).filter(|it| !legs.is_empty() && *it > SMALL_RESULT_BYTES);
    let room = waiting.map(|bytes| api.results.try_take(bytes));
    let _room = room.transpose().or(Err(super::NO_ROOM_FOR_RESULT))?;
    api.check_legs(id, legs).await.map(|()| output)
}

async fn estimate_gas(api: Arc<Api>, params: Params) -> Result<U64> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    if id.is_pending()
        && let Some((_, estimate)) = api.light_estimate(&request).await?
    {
        return api.check_legs(id, estimate.legs).await.map(|()| U64::from(estimate.gas));
    }
    api.after_check(id, Box::pin(api.estimate(request, id))).await.map(U64::from)
}

async fn access_list(api: Arc<Api>, params: Params) -> Result<Json> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    let has_failed = |tried: &Result<Accessed>| {
        may_lack_a_transaction(tried) || tried.as_ref().is_ok_and(|it| it.result.is_err())
    };
    let accessed = api.try_on_states(id, Subjects::estimate(&request), has_failed, move |state| {
        Ok(kestrel_chain::access_list(&state.env().params, state, &request)?)
    });
    let Accessed { list, gas_used, result } = accessed.await?.costliest(|it| it.gas_used);
    let error = match result {
        Ok(called) => api.check_legs(id, called.legs).await.err().map(|error| error.to_string()),
        Err(error) => Some(error.to_string()),
    };
    json(&AccessListResult { access_list: list, gas_used: U256::from(gas_used), error })
}

impl Api {
    pub(super) async fn estimate(&self, request: CallRequest, id: BlockId) -> Result<u64> {
        let (from, tip) = (request.from, request.tip);
        let sender =
            async { if id.is_pending() { self.check_sender(from, tip).await } else { Ok(()) } };
        let subjects = Subjects::estimate(&request);
        let estimate = self.try_on_states(id, subjects, may_lack_a_transaction, move |state| {
            Ok(kestrel_chain::estimate_gas(&state.env().params, state, &request)?)
        });
        let (estimate, sender) = tokio::join!(estimate, sender);
        let estimate =
            estimate.and_then(|estimate| sender.map(|()| estimate.costliest(|it| it.gas)))?;
        self.check_legs(id, estimate.legs).await.map(|()| estimate.gas)
    }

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

    pub(super) async fn check_legs(&self, id: BlockId, legs: Vec<Leg>) -> Result<()> {
        match self.leg_check(id).ask(legs, CHECK_LEGS_TIME).await {
            Some(checked) => checked.map_err(Error::LegDenied)?,
            None => mark_stale(),
        }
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
    let Unsigned { request, nonce, .. } =
        call_request::parse(&api.blocks.view().tip().block.params, args.required("transaction")?)?;
    // web3.py estimates at `latest` unasked, which lacks all that is not final. A transaction that is
    // sent now runs on the pending state, so for an estimate that tag means the default.
    let id = args.optional("block")?.filter(|id: &BlockId| !id.is_latest()).unwrap_or(default);
    let state = args.optional("stateOverrides")?.unwrap_or_default();
    let overrides =
        Overrides::of_call(state, args.optional("blockOverrides")?.unwrap_or_default())?;
    Ok(Parsed { request: CallRequest { overrides, ..request }, id, has_nonce: nonce.is_some() })
}
