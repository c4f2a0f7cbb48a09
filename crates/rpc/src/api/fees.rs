//! The methods about gas [prices](kestrel_rpc_types::prices).

use std::sync::Arc;

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{U64, U128};
use alloy_rpc_types_eth::FeeHistory;
use kestrel_protocol::genesis::BASE_FEE;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{FEE_HISTORY_BLOCKS, FEE_HISTORY_PERCENTILES},
    prices::{suggested_price, suggested_tip},
};
use kestrel_view::read::blocks::{Blocks, number_of};

use super::{Api, Args, Json, Methods, Need, Params};

pub fn register(methods: &mut Methods) {
    methods.add_plain("eth_gasPrice", |api| U128::from(suggested_price(&api.blocks.params())));
    methods.add_plain("eth_maxPriorityFeePerGas", |api| {
        U128::from(suggested_tip(&api.blocks.params()))
    });
    methods.add_plain("eth_baseFee", |_| U64::from(BASE_FEE));
    methods.add_plain("eth_blobBaseFee", |_| U64::ONE);
    methods.add("eth_feeHistory", |_| Need::NewestKnown, fee_history);
}

fn minimum(blocks: &Blocks) -> u128 {
    blocks.params().min_gas_price.into()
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
    api.work(move |blocks: &Blocks| {
        let view = blocks.view();
        let (is_by_number, newest) = (newest.is_number(), number_of(&view, newest));
        if newest > view.head_number() {
            return Err(Error::NoBlock);
        }
        let oldest = (newest + 1).saturating_sub(count);
        let ratio = |number| {
            let block = blocks.finalized(&view, number)?;
            Ok(block.header().gas_used as f64 / block.header().gas_limit as f64)
        };
        let gas_used_ratio = (oldest..=newest).map(ratio).collect::<Result<Vec<_>>>()?;
        let count = gas_used_ratio.len();
        let base_fee = |number| match number > view.head_number() {
            true => Ok(BASE_FEE.into()),
            false => {
                Ok(blocks.finalized(&view, number)?.header().base_fee_per_gas.unwrap_or(0).into())
            }
        };
        // cast and Hardhat take their tip from the rewards up to `latest`.
        let reward = if is_by_number { minimum(blocks) } else { suggested_tip(&blocks.params()) };
        Ok(FeeHistory {
            oldest_block: oldest,
            base_fee_per_gas: (oldest..=newest + 1).map(base_fee).collect::<Result<_>>()?,
            base_fee_per_blob_gas: vec![1; count + 1],
            blob_gas_used_ratio: vec![0.0; count],
            reward: percentiles.as_ref().map(|list| vec![vec![reward; list.len()]; count]),
            gas_used_ratio,
        })
    })
    .await
}
