//! What a simulation asks for, checked as far as that can be done with no state.

use alloy_consensus::TxEnvelope;
use alloy_rpc_types_eth::{
    TransactionRequest,
    simulate::{SimBlock, SimulatePayload},
};
use kestrel_chain::{CallRequest, Overrides};
use kestrel_protocol::Params;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{SIMULATED_BLOCKS, SIMULATED_CALLS},
};
use serde_json::Value;

use super::Flaw;
use crate::api::{
    call_request::{self, Unsigned},
    deferred::Subjects,
};

pub struct Plan {
    pub blocks: Vec<PlannedBlock>,
    pub validates: bool,
    pub traces_transfers: bool,
    pub has_full_transactions: bool,
}

#[derive(Default)]
pub struct PlannedBlock {
    pub overrides: Overrides,
    pub calls: Vec<Unsigned>,
}

impl Plan {
    pub fn new(params: &Params, payload: SimulatePayload<Value>) -> Result<Self> {
        let blocks = payload.block_state_calls;
        if blocks.is_empty() {
            return Err(Error::param("blockStateCalls", "empty input"));
        }
        if blocks.len() as u64 > SIMULATED_BLOCKS {
            return Err(too_many_blocks());
        }
        if blocks.iter().map(|block| block.calls.len()).sum::<usize>() > SIMULATED_CALLS {
            let limit = format!("too many calls: a simulation may make {SIMULATED_CALLS}");
            return Err(Flaw::Limit.because(limit));
        }
        Ok(Self {
            blocks: blocks
                .into_iter()
                .map(|it| PlannedBlock::new(params, it))
                .collect::<Result<_>>()?,
            validates: payload.validation,
            traces_transfers: payload.trace_transfers,
            has_full_transactions: payload.return_full_transactions,
        })
    }

    /// As for `eth_call`, calls that name their nonces are about to be sent. So are validated ones.
    pub fn subjects(&self) -> Subjects {
        let calls = || self.blocks.iter().flat_map(|block| &block.calls);
        let are_for_sending = self.validates || calls().any(|call| call.nonce.is_some());
        Subjects::calls(calls().map(|call| &call.request), are_for_sending)
    }
}

impl PlannedBlock {
    fn new(params: &Params, block: SimBlock<Value>) -> Result<Self> {
        let SimBlock { state_overrides, block_overrides, calls } = block;
        let (state, block) =
            (state_overrides.unwrap_or_default(), block_overrides.unwrap_or_default());
        let calls = calls.into_iter().map(|call| call_request::parse(params, call));
        Ok(Self {
            overrides: Overrides::of_block(state, block)?,
            calls: calls.collect::<Result<_>>()?,
        })
    }
}

pub fn too_many_blocks() -> Error {
    Flaw::Limit.because(format!("too many blocks: a simulation may span {SIMULATED_BLOCKS}"))
}

/// The transaction that stands for a call in its block. Its signature is zero.
pub fn transaction(call: &Unsigned, chain_id: u64, nonce: u64, gas: u64) -> Result<TxEnvelope> {
    let CallRequest { to, value, data, max_fee, tip, access_list, authorizations, .. } =
        call.request.clone();
    if to.is_none() && !authorizations.is_empty() {
        return Err(Error::param("to", "an EIP-7702 transaction cannot create a contract"));
    }
    let is_legacy = call.has_gas_price && authorizations.is_empty();
    let request = TransactionRequest {
        to: Some(to.into()),
        value: Some(value),
        input: data.into(),
        gas_price: is_legacy.then_some(max_fee),
        max_fee_per_gas: Some(max_fee),
        max_priority_fee_per_gas: Some(tip),
        access_list: Some(access_list).filter(|list| !list.is_empty()),
        authorization_list: Some(authorizations).filter(|list| !list.is_empty()),
        chain_id: Some(chain_id),
        nonce: Some(nonce),
        gas: Some(gas),
        ..TransactionRequest::default()
    };
    let tx = request.build_typed_simulate_transaction();
    Ok(tx.map_err(|error| Flaw::InvalidCall.because(error))?.map_eip4844(Into::into))
}
