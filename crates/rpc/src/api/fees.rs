//! Gas prices. The base fee is 0, and every transaction pays at least one flat minimum.

use std::sync::Arc;

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{U64, U128};
use alloy_rpc_types_eth::FeeHistory;
use kestrel_protocol::genesis::BASE_FEE;

use super::{Api, Args, Json, Methods, Params};
use crate::{
    error::{Error, Result},
    limits::{FEE_HISTORY_BLOCKS, FEE_HISTORY_PERCENTILES},
    read::lookup::number_of,
    shared::Shared,
};

/// The suggested price cycles through this many values: more than the head and the tip together
/// move between a send and its refusal.
const PRICE_STEPS: u64 = 64;

pub fn register(methods: &mut Methods) {
    methods.add_plain("eth_gasPrice", suggested_price);
    methods.add_plain("eth_maxPriorityFeePerGas", suggested_price);
    methods.add_plain("eth_baseFee", |_| U64::from(BASE_FEE));
    methods.add_plain("eth_blobBaseFee", |_| U64::ONE);
    methods.add("eth_feeHistory", fee_history);
}

/// A few wei over the minimum, changing with each block, so that a refused payment signed again has
/// a new hash.
fn suggested_price(shared: &Shared) -> U128 {
    let view = shared.view();
    let step = (view.head_number() + view.tip().id().number) % PRICE_STEPS;
    U128::from(shared.params.min_gas_price) + U128::from(step)
}

async fn fee_history(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let count = args.required::<U64>("blockCount")?.to::<u64>().min(FEE_HISTORY_BLOCKS);
    let newest: BlockNumberOrTag = args.required("newestBlock")?;
    let percentiles: Option<Vec<f64>> = args.optional("rewardPercentiles")?;
    if let Some(list) = &percentiles
        && (list.len() > FEE_HISTORY_PERCENTILES
            || !list.is_sorted()
            || list.iter().any(|percentile| !(0.0..=100.0).contains(percentile)))
    {
        let problem = format!("give at most {FEE_HISTORY_PERCENTILES} rising values from 0 to 100");
        return Err(Error::param("rewardPercentiles", problem));
    }
    api.work(move |shared| {
        let view = shared.view();
        let newest = number_of(&view, newest);
        if newest > view.head_number() {
            return Err(Error::NotFound(format!("block {newest}")));
        }
        let oldest = (newest + 1).saturating_sub(count);
        let ratio = |number| {
            let block = shared.finalized(&view, number)?;
            Ok(block.header().gas_used as f64 / block.header().gas_limit as f64)
        };
        let gas_used_ratio = (oldest..=newest).map(ratio).collect::<Result<Vec<_>>>()?;
        let (blocks, minimum) = (gas_used_ratio.len(), shared.params.min_gas_price.into());
        Ok(FeeHistory {
            oldest_block: oldest,
            base_fee_per_gas: vec![0; blocks + 1],
            base_fee_per_blob_gas: vec![1; blocks + 1],
            blob_gas_used_ratio: vec![0.0; blocks],
            reward: percentiles.map(|list| vec![vec![minimum; list.len()]; blocks]),
            gas_used_ratio,
        })
    })
    .await
}
