//! `eth_fillTransaction`: the nonce, prices and gas of a transaction, in one call.
//!
//! Each is what its own method gives. Without it a wallet makes four calls, and one of those reads a
//! whole block's hashes just for the base fee.

use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEnvelope, TxType, TypedTransaction};
use alloy_eips::{BlockId, Encodable2718};
use alloy_primitives::{Address, Bytes, Signature, U8, U128, U256};
use kestrel_chain::{CallRequest, Gap};
use kestrel_rpc_types::{
    error::{Error, Result},
    prices::{cap_for, suggested_price, suggested_tip},
};
use kestrel_view::read::{blocks::Blocks, pending::NextNonce};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    Api, Args, Methods, Params,
    call_request::{self, Unsigned},
};

pub fn register(methods: &mut Methods) {
    methods.add_unchecked("eth_fillTransaction", fill);
}

/// As geth gives it: both have a signature of zeros.
#[derive(Serialize)]
struct Filled {
    raw: Bytes,
    tx: TxEnvelope,
    /// Later nonces may have been signed already.
    #[serde(skip_serializing_if = "Option::is_none")]
    gap: Option<String>,
}

impl From<TypedTransaction> for Filled {
    fn from(tx: TypedTransaction) -> Self {
        let tx = TxEnvelope::from(tx.into_signed(Signature::new(U256::ZERO, U256::ZERO, false)));
        let raw = match &tx {
            // Beside a signature of zeros, EIP-155 makes `v` the chain's ID itself.
            TxEnvelope::Legacy(signed) => signed.tx().encoded_for_signing(),
            typed => typed.encoded_2718(),
        };
        Self { raw: raw.into(), tx, gap: None }
    }
}

/// The fields for which it matters whether the caller named them.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Named {
    from: Option<Address>,
    r#type: Option<U8>,
    gas_price: Option<U128>,
    max_fee_per_gas: Option<U128>,
    max_priority_fee_per_gas: Option<U128>,
}

async fn fill(api: Arc<Api>, params: Params) -> Result<Filled> {
    let (kind, Unsigned { request, nonce, .. }) = parse(&api.blocks, &params)?;
    let light = if request.gas.is_none() { api.light_estimate(&request).await? } else { None };
    let (gas, NextNonce { nonce, gap }) = match light {
        Some((pending_nonce, estimate)) => {
            api.check_legs(BlockId::pending(), estimate.legs, 0).await?;
            (estimate.gas, nonce.map_or(pending_nonce, NextNonce::from))
        }
        None => Box::pin(gas_and_nonce(&api, &request, nonce)).await?,
    };
    let tx = request
        .into_transaction(kind, api.blocks.chain_id, nonce, gas)
        .ok_or_else(|| Error::param("to", "an authorizationList needs it"))?;
    let gap = gap.map(|gap| match gap {
        Gap::Open => "open".into(),
        Gap::Refused(refusals) => format!("{refusals:#x}"),
    });
    Ok(Filled { gap, ..tx.into() })
}

async fn gas_and_nonce(
    api: &Api,
    request: &CallRequest,
    nonce: Option<u64>,
) -> Result<(u64, NextNonce)> {
    if let Some((gas, nonce)) = request.gas.zip(nonce) {
        return Ok((gas, nonce.into()));
    }
    let api = api.after_check(BlockId::pending()).await?;
    let nonce = async {
        match nonce {
            Some(nonce) => Ok(nonce.into()),
            None => api.pending_nonce(request.from).await,
        }
    };
    let gas = async {
        match request.gas {
            Some(gas) => Ok(gas),
            None => api.estimate(request.clone(), BlockId::pending()).await,
        }
    };
    Box::pin(async { tokio::try_join!(gas, nonce) }).await
}

/// The transaction's type, and the request with its prices filled in.
fn parse(blocks: &Blocks, params: &Params) -> Result<(TxType, Unsigned)> {
    let fields: Value = Args::new(params).required("transaction")?;
    let named = Named::deserialize(&fields).map_err(|error| Error::param("transaction", error))?;
    named.from.ok_or_else(|| Error::param("from", "it is required"))?;
    let mut unsigned = call_request::parse(&blocks.view().tip().block.params, fields)?;
    let kind = named.kind(&unsigned.request)?;
    (unsigned.request.max_fee, unsigned.request.tip) = named.prices(kind, blocks);
    Ok((kind, unsigned))
}

impl Named {
    /// The type that was named, or else the plainest that has all the request's fields.
    fn kind(&self, request: &CallRequest) -> Result<TxType> {
        let has_cap = self.max_fee_per_gas.or(self.max_priority_fee_per_gas).is_some();
        let (has_price, has_list) = (self.gas_price.is_some(), !request.access_list.is_empty());
        let delegates = !request.authorizations.is_empty();
        if has_price && (has_cap || delegates) {
            let problem = "it cannot go with a fee cap, a tip or an authorizationList";
            return Err(Error::param("gasPrice", problem));
        }
        let fits = |kind: &TxType| match kind {
            TxType::Legacy => !has_cap && !has_list && !delegates,
            TxType::Eip2930 => !has_cap && !delegates,
            TxType::Eip1559 => !has_price && !delegates,
            TxType::Eip7702 => delegates,
            TxType::Eip4844 => false,
        };
        let kinds = [TxType::Eip1559, TxType::Legacy, TxType::Eip2930, TxType::Eip7702];
        let is_named = |kind: &TxType| self.r#type.is_none_or(|it| it.to::<u8>() == *kind as u8);
        let problem = "Kestrel takes types 0, 1, 2 and 4, each with only its own fields";
        kinds.into_iter().filter(fits).find(is_named).ok_or_else(|| Error::param("type", problem))
    }

    /// The fee cap and the tip, which are both the gas price in a type that has one.
    fn prices(&self, kind: TxType, blocks: &Blocks) -> (u128, u128) {
        let [price, cap, tip] =
            [self.gas_price, self.max_fee_per_gas, self.max_priority_fee_per_gas]
                .map(|it| it.map(|it| it.to::<u128>()));
        if matches!(kind, TxType::Legacy | TxType::Eip2930) {
            let price = price.unwrap_or_else(|| suggested_price(&blocks.params()));
            return (price, price);
        }
        let tip =
            tip.unwrap_or_else(|| suggested_tip(&blocks.params()).min(cap.unwrap_or(u128::MAX)));
        (cap.unwrap_or(cap_for(tip)), tip)
    }
}
