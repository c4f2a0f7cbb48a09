//! geth's `debug_` traces. A traced call takes a second turn of the workers, once its legs are checked.

mod refusal;

use std::{sync::Arc, time::Instant};

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_rpc_types_trace::geth::{
    GethDebugTracingCallOptions, GethDebugTracingOptions, GethTrace, TraceResult,
};
use kestrel_chain::{
    CallError, CallRequest, Diverges, Overrides, Rerun, StateView, Tracer, blocked::is_blocked,
};
use kestrel_past::{Moment, PastError};
use kestrel_protocol::{BlockHash, TxHash, result::Outcome};
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::{BLOCK_TRACE_TIME, CHECK_LEGS_TIME, TRACE_BYTES},
};
use kestrel_view::read::{
    blocks::Blocks,
    index::{FoundTx, TxIndex},
    reach::{self, Source},
};

use super::{
    Api, Args, Json, Methods, Need, Params, call_request, capacity::ReplyCapacity,
    deferred::Subjects, json, state::finalized_number,
};

const ADVICE: &str = "call debug_traceTransaction for its transactions in batches";

pub fn register(methods: &mut Methods) {
    methods.add("debug_traceTransaction", |_| Need::Newest, transaction);
    methods.add("debug_traceCall", Need::block_at::<1>, call);
    methods.add("debug_traceBlockByNumber", Need::block_at::<0>, |api, params| {
        block(api, params, |args| args.required::<BlockNumberOrTag>("block").map(BlockId::from))
    });
    methods.add("debug_traceBlockByHash", Need::block_at::<0>, |api, params| {
        block(api, params, |args| args.required::<BlockHash>("blockHash").map(BlockId::from))
    });
}

/// Options that are known to name a tracer.
struct Options(GethDebugTracingOptions);

impl Options {
    fn new(options: GethDebugTracingOptions) -> Result<Self> {
        let options = Self(options);
        options.tracer().map(|_| options)
    }

    fn tracer(&self) -> Result<Tracer> {
        reach::current().may_hold(TRACE_BYTES)?;
        Ok(Tracer::new(&self.0, TRACE_BYTES)?)
    }

    /// Runs an outcome's transaction, which has this block and index, as the next of `rerun`.
    fn trace(&self, rerun: &mut Rerun, it: &Outcome, at: (BlockHash, u32)) -> Result<GethTrace> {
        let success = it.ending.executed().is_none_or(|ran| ran.success);
        let (trace, gas) =
            rerun.trace((it.hash, it.sender, &it.raw), success, at, self.tracer()?)?;
        if let Some(ran) = it.ending.executed() {
            Diverges::check_gas(it.hash, gas, ran.gas_used).map_err(PastError::from)?;
        }
        Ok(trace)
    }
}

async fn transaction(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let hash: TxHash = args.required("transactionHash")?;
    let options = Options::new(args.optional("options")?.unwrap_or_default())?;
    let find = move |txs: &TxIndex| {
        let gap = txs.blocks.history_gap();
        match txs.find_tx(hash)? {
            Some(FoundTx::Final(block, index)) => Ok((block.id(), index)),
            _ => gap.and(Err(Error::NotFound(format!("finalized or refused transaction {hash}")))),
        }
    };
    let (block, index) = api.txs.read(&api.request, find).await?;
    api.blocks.await_state(block.number - 1).await;
    let trace = move |blocks: &Blocks| {
        // An outcome can be large, so none waits for a worker.
        let outcome = blocks.finalized(&blocks.view(), block.number)?.outcome(index)?;
        let run_at = |before| {
            blocks.read_at(Moment::Before(block.number, before), |state| {
                let run = || options.trace(&mut Rerun::new(state), &outcome, (block.hash, index));
                (!is_blocked(state, outcome.sender)).then(run).transpose()
            })
        };
        match outcome.ending.executed() {
            Some(_) => json(&run_at(index)?),
            None => refusal::trace(&options.0, &outcome, run_at),
        }
    };
    api.blocks.work(&api.request, trace).await
}

async fn block(
    api: Arc<Api>,
    params: Params,
    naming: fn(&mut Args) -> Result<BlockId>,
) -> Result<Json> {
    let mut args = Args::new(&params);
    let number = finalized_number(&api, finalized(naming(&mut args)?)?).await?;
    let options = Options::new(args.optional("options")?.unwrap_or_default())?;
    api.blocks.await_state(number.saturating_sub(1)).await;
    api.work(move |blocks: &Blocks| {
        let block = blocks.finalized(&blocks.view(), number)?;
        if block.summary.included == 0 {
            return Ok(Vec::new());
        }
        blocks.read_at(Moment::Before(number, 0), |state| {
            let (began, capacity) = (Instant::now(), ReplyCapacity::new(ADVICE));
            let (mut rerun, mut traces) = (Rerun::new(state), Vec::new());
            let visit = |index, outcome: &Outcome| {
                if began.elapsed() > BLOCK_TRACE_TIME {
                    let problem = format!("block {number:#x} takes too long to trace; {ADVICE}");
                    return Err(Error::Limit(problem));
                }
                let result = options.trace(&mut rerun, outcome, (block.id().hash, index))?;
                let trace = TraceResult::Success { result, tx_hash: Some(outcome.hash) };
                capacity.json(&block, &trace).map(|trace| traces.push(trace))
            };
            block.scan(|_| true, visit).map(|()| traces)
        })
    })
    .await
}

fn finalized(id: BlockId) -> Result<BlockId> {
    let pending = || Error::param("block", "only a finalized block's transactions can be traced");
    Some(id).filter(|id| !id.is_pending()).ok_or_else(pending)
}

async fn call(api: Arc<Api>, params: Params) -> Result<Json> {
    let (mut args, rules) = (Args::new(&params), api.blocks.view().tip().block.params.clone());
    let request = call_request::parse(&rules, args.required("transaction")?)?.request;
    let mut id: BlockId = args.optional("block")?.unwrap_or_default();
    let GethDebugTracingCallOptions { tracing_options, state_overrides, block_overrides, tx_index } =
        args.optional("options")?.unwrap_or_default();
    let options = Arc::new(Options::new(tracing_options)?);
    let (state, block) = (state_overrides.unwrap_or_default(), block_overrides.unwrap_or_default());
    let request = CallRequest { overrides: Overrides::of_call(state, block)?, ..request };
    let (subjects, own) = (Subjects::call(&request), options.clone());
    let run =
        move |state: &dyn StateView| Ok(kestrel_chain::trace_call(state, &request, own.tracer()?)?);
    let room = api.room_for_result(TRACE_BYTES).await?;
    let (trace, result) = match tx_index {
        None => api.read_state(id, subjects, run).await?,
        Some(index) => {
            let number = finalized_number(&api, finalized(id)?).await?;
            id = number.into();
            let run = move |blocks: &Blocks| blocks.read_at(before(blocks, number, index)?, &run);
            api.blocks.work(&api.request, run).await?
        }
    };
    let refused = match result {
        Ok(called) => {
            let checked = api.leg_check(id).ask(called.legs, CHECK_LEGS_TIME).await;
            checked.is_none().then(|| api.request.mark_stale());
            checked.and_then(Result::err).map(Error::LegDenied)
        }
        Err(error @ CallError::Refused(_)) => Some(error.into()),
        Err(_) => None,
    };
    let render = move || {
        let _room = room;
        match refused {
            Some(error) => refusal::mark(trace, error),
            None => json(&trace),
        }
    };
    api.blocks.workers.run(&api.request, render).await
}

fn before(blocks: &Blocks, number: u64, index: u64) -> Result<Moment> {
    let count = blocks.finalized(&blocks.view(), number)?.summary.included;
    if index > count.into() {
        return Err(Error::param("txIndex", format!("the block has {count} transactions")));
    }
    Ok(Moment::Before(number, index as u32))
}
