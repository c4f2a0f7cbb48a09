//! Accounts, storage, proofs, calls and estimates.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use alloy_eips::BlockId;
use alloy_primitives::{Address, B256, U64, U256};
use alloy_rpc_types_eth::{
    AccessListResult, EIP1186AccountProofResponse, EIP1186StorageProof, TransactionRequest,
};
use alloy_serde::storage::JsonStorageKey;
use kestrel_chain::{AccountView, Block, CallRequest, StateView};
use kestrel_protocol::ledger::CheckLegs;
use serde::de::IgnoredAny;

use super::{Api, Args, Json, Methods, Params, json};
use crate::{
    error::{Error, Result},
    limits::{CHECK_LEGS_TIME, PROOF_SLOTS},
    shared::Shared,
};

pub fn register(methods: &mut Methods) {
    methods.add("eth_getBalance", balance);
    methods.add("eth_getTransactionCount", nonce);
    methods.add("eth_getCode", code);
    methods.add("eth_getStorageAt", storage);
    methods.add("eth_getProof", proof);
    methods.add("eth_call", call);
    methods.add("eth_estimateGas", estimate_gas);
    methods.add("eth_createAccessList", access_list);
}

/// A block whose state this node still has. `pending` gives the tip.
fn block_with_state(shared: &Shared, id: BlockId) -> Result<Arc<Block>> {
    let view = shared.view();
    if id.is_pending() {
        return Ok(view.tip().block.clone());
    }
    let number = shared.finalized_number(&view, id)?;
    let number = number.ok_or_else(|| Error::NotFound(format!("block {id}")))?;
    let live = view.finalized(number).ok_or_else(|| {
        let oldest = view.oldest_number();
        Error::Unavailable(format!(
            "the state of block {number} is no longer kept; the oldest that can be read is {oldest}"
        ))
    })?;
    Ok(live.block.clone())
}

impl Api {
    /// Runs `read` on a worker's thread against a block's state, or the pending block's for
    /// `pending`. That fails if the node cannot catch up with the log, since its pending block may
    /// lack accepted transactions.
    async fn read_state<T: Send + 'static>(
        &self,
        id: BlockId,
        read: impl FnOnce(&Shared, &dyn StateView) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = self.shared.clone();
        if id.is_pending() {
            let end = self.locator.catch_up().await?;
            let asked_at = Instant::now();
            return self
                .workers
                .run(move || read(&shared, &*shared.pending.snapshot(asked_at, end)?))
                .await;
        }
        let block = block_with_state(&shared, id)?;
        self.workers.run(move || read(&shared, &*block)).await
    }

    /// A pending nonce that is too low would have the wallet sign a nonce that is taken, so this
    /// fails if it cannot catch up with the log.
    async fn account(&self, params: &Params) -> Result<AccountView> {
        let mut args = Args::new(params);
        let address: Address = args.required("address")?;
        let id: BlockId = args.optional("block")?.unwrap_or_default();
        if id.is_pending() {
            let end = self.locator.log_end().await?;
            return Ok(self.locator.pending_account(address, end).await?.account);
        }
        Ok(block_with_state(&self.shared, id)?.account(address))
    }
}

async fn balance(api: Arc<Api>, params: Params) -> Result<U256> {
    Ok(api.account(&params).await?.balance)
}

async fn nonce(api: Arc<Api>, params: Params) -> Result<U64> {
    Ok(U64::from(api.account(&params).await?.nonce))
}

async fn code(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let id = args.optional("block")?.unwrap_or_default();
    api.read_state(id, move |_, state| json(&state.code(address))).await
}

async fn storage(api: Arc<Api>, params: Params) -> Result<B256> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let slot = args.required::<JsonStorageKey>("slot")?.as_b256().into();
    let id = args.optional("block")?.unwrap_or_default();
    api.read_state(id, move |_, state| Ok(state.storage(address, slot).into())).await
}

async fn proof(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let address: Address = args.required("address")?;
    let keys: Vec<JsonStorageKey> = args.required("storageKeys")?;
    if keys.len() > PROOF_SLOTS {
        return Err(Error::Limit(format!("storageKeys may list {PROOF_SLOTS} slots")));
    }
    let block = block_with_state(&api.shared, args.optional("block")?.unwrap_or_default())?;
    api.work(move |_| {
        let account = block.state.account(&address).unwrap_or_default();
        let storage = block.state.storage_of(&address);
        let prove = |key: JsonStorageKey| {
            let slot = key.as_b256().into();
            EIP1186StorageProof { key, value: storage.get(&slot), proof: storage.proof(&slot) }
        };
        Ok(EIP1186AccountProofResponse {
            address,
            balance: account.balance,
            code_hash: account.code_hash,
            nonce: account.nonce,
            storage_hash: account.storage_root,
            account_proof: block.state.account_proof(&address),
            storage_proof: keys.into_iter().map(prove).collect(),
        })
    })
    .await
}

async fn call(api: Arc<Api>, params: Params) -> Result<Json> {
    let (request, id) = trial(&api, &params, BlockId::latest())?;
    api.read_state(id, move |shared, state| {
        json(&kestrel_chain::call(&shared.params, state, &request)?.output)
    })
    .await
}

async fn estimate_gas(api: Arc<Api>, params: Params) -> Result<U64> {
    let (request, id) = trial(&api, &params, BlockId::pending())?;
    let estimate = api.read_state(id, move |shared, state| {
        Ok(kestrel_chain::estimate_gas(&shared.params, state, &request)?)
    });
    let estimate = estimate.await?;
    if estimate.legs.len() > api.shared.params.limits.tx_legs as usize {
        return Err(Error::LegDenied(kestrel_protocol::Reason::TooManyLegs));
    }
    // While Harrowgate is away the log still accepts legs, so the estimate stands unchecked.
    if !estimate.legs.is_empty()
        && api.shared.harrowgate_reachable()
        && let Ok(Some(denial)) = api.ledger.call(&CheckLegs(estimate.legs), CHECK_LEGS_TIME).await
    {
        return Err(Error::LegDenied(denial.reason));
    }
    Ok(U64::from(estimate.gas))
}

async fn access_list(api: Arc<Api>, params: Params) -> Result<Json> {
    let (request, id) = trial(&api, &params, BlockId::pending())?;
    api.read_state(id, move |shared, state| {
        let (access_list, gas) = kestrel_chain::access_list(&shared.params, state, &request)?;
        json(&AccessListResult { access_list, gas_used: U256::from(gas), error: None })
    })
    .await
}

/// The parameters of a call or an estimate.
fn trial(api: &Api, params: &Params, default: BlockId) -> Result<(CallRequest, BlockId)> {
    let mut args = Args::new(params);
    let request: TransactionRequest = args.required("transaction")?;
    let id = args.optional("block")?.unwrap_or(default);
    for field in ["stateOverrides", "blockOverrides"] {
        let overrides: Option<BTreeMap<String, IgnoredAny>> = args.optional(field)?;
        if overrides.is_some_and(|overrides| !overrides.is_empty()) {
            return Err(Error::param(field, "overrides are not supported"));
        }
    }
    let chain_id = api.shared.params.chain_id;
    if request.chain_id.is_some_and(|id| id != chain_id) {
        return Err(Error::param("chainId", format!("this is chain {chain_id}")));
    }
    if request.blob_versioned_hashes.as_ref().is_some_and(|hashes| !hashes.is_empty()) {
        return Err(Error::param("blobVersionedHashes", "Kestrel takes no blob transactions"));
    }
    let data =
        request.input.try_into_unique_input().map_err(|error| Error::param("input", error))?;
    // The base fee is 0, so the tip is the price.
    let tip = request.max_priority_fee_per_gas.unwrap_or(0);
    let request = CallRequest {
        from: request.from.unwrap_or_default(),
        to: request.to.and_then(|kind| kind.to().copied()),
        value: request.value.unwrap_or_default(),
        data: data.unwrap_or_default(),
        gas: request.gas,
        gas_price: request
            .gas_price
            .unwrap_or(request.max_fee_per_gas.map_or(tip, |max| max.min(tip))),
        access_list: request.access_list.unwrap_or_default(),
        authorizations: request.authorization_list.unwrap_or_default(),
    };
    Ok((request, id))
}
