//! Calls, estimates and access lists.

use std::sync::Arc;

use alloy_eips::BlockId;
use alloy_primitives::{Address, U64, U256};
use alloy_rpc_types_eth::AccessListResult;
use futures::FutureExt;
use kestrel_chain::{Accessed, CallRequest, Overrides};
use kestrel_protocol::Leg;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{CHECK_LEGS_TIME, SMALL_RESULT_BYTES},
    rejection::Rejection,
};

use super::{
    Api, Args, Json, Methods, Need, Params,
    call_request::{self, Unsigned},
    deferred::Subjects,
    json,
    state::may_lack_a_transaction,
};

/// About what a leg with the longest texts takes while it is checked, with its copies.
const LEG_BYTES: usize = 1 << 10;

pub fn register(methods: &mut Methods) {
    methods.add("eth_call", Need::block_at::<1>, call);
    methods.add_unchecked("eth_estimateGas", estimate_gas);
    methods.add("eth_createAccessList", |_| Need::NewestKnown, access_list);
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
    api.check_legs(id, legs, output.get().len()).await.map(|()| output)
}

async fn estimate_gas(api: Arc<Api>, params: Params) -> Result<U64> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    if id.is_pending()
        && let Some((_, estimate)) = api.light_estimate(&request).await?
    {
        return api.check_legs(id, estimate.legs, 0).await.map(|()| U64::from(estimate.gas));
    }
    Box::pin(api.after_check(id).await?.estimate(request, id)).await.map(U64::from)
}

async fn access_list(api: Arc<Api>, params: Params) -> Result<Json> {
    let Parsed { request, id, .. } = parse(&api, &params, BlockId::pending())?;
    let has_failed = |tried: &Result<(AccessListResult, _)>| {
        may_lack_a_transaction(tried) || tried.as_ref().is_ok_and(|(it, _)| it.error.is_some())
    };
    let accessed = api.try_on_states(id, Subjects::estimate(&request), has_failed, move |state| {
        let Accessed { list, gas_used, result } =
            kestrel_chain::access_list(&state.env().params, state, &request)?;
        let (gas_used, error) =
            (U256::from(gas_used), result.as_ref().err().map(|it| it.to_string()));
        let legs = result.map(|called| called.legs).unwrap_or_default();
        Ok((AccessListResult { access_list: list, gas_used, error }, legs))
    });
    let (mut result, legs) = accessed.await?.costliest(|(it, _)| it.gas_used.to());
    match api.check_legs(id, legs, result.access_list.size()).await {
        Err(denied @ Error::LegDenied(_)) => result.error = Some(denied.to_string()),
        checked => checked?,
    }
    json(&result)
}

impl Api {
    pub(super) async fn estimate(&self, request: CallRequest, id: BlockId) -> Result<u64> {
        let (from, tip) = (request.from, request.tip);
        let sender =
            async { if id.is_pending() { self.check_sender(from, tip).await } else { Ok(()) } };
        let subjects = Subjects::estimate(&request);
        let estimate = self.try_on_states(id, subjects, may_lack_a_transaction, move |state| {
            let estimate = kestrel_chain::estimate_gas(&state.env().params, state, &request)?;
            Ok((estimate.gas, estimate.legs))
        });
        // A revert's data can be large, so it does not wait for the sender's check.
        let (estimate, sender) = tokio::try_join!(estimate, sender.map(Ok))?;
        let (gas, legs) = sender.map(|()| estimate.costliest(|(gas, _)| *gas))?;
        self.check_legs(id, legs, 0).await.map(|()| gas)
    }

    /// Fails if the chain would refuse this sender's next transaction without running it.
    async fn check_sender(&self, from: Address, tip: u128) -> Result<()> {
        let end = self.barrier.log_end(&self.request).await?;
        self.catch_up(end).await?;
        let sender = self.pending_reads.account(from, end).await?;
        let nonce = sender.account.nonce;
        if let Some(floor) = sender.price_floor.filter(|it| tip > 0 && it.covers(nonce, tip)) {
            return Err(Rejection::under(floor).into());
        }
        Ok(())
    }

    /// The caller may keep only `kept_bytes` of the call's result meanwhile. Those and the legs are counted.
    pub(super) async fn check_legs(
        &self,
        id: BlockId,
        legs: Vec<Leg>,
        kept_bytes: usize,
    ) -> Result<()> {
        let bytes = kept_bytes + legs.len() * LEG_BYTES;
        let is_large = !legs.is_empty() && bytes > SMALL_RESULT_BYTES;
        let room = is_large.then(|| self.results.try_take(&self.request, bytes));
        let _room = room.transpose().or(Err(super::NO_ROOM_FOR_RESULT))?;
        match self.leg_check(id).ask(legs, CHECK_LEGS_TIME).await {
            Some(checked) => checked.map_err(Error::LegDenied)?,
            None => self.request.mark_stale(),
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
