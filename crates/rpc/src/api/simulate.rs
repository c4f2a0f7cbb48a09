//! `eth_simulateV1`: calls that build on each other, in blocks that follow a real one.
//!
//! A simulation takes one worker's turn. `plan` reads it and checks its size, and `run` executes it.

mod plan;
mod run;

use std::sync::Arc;

use alloy_eips::BlockId;
use kestrel_chain::Simulator;
use kestrel_past::Moment;
use kestrel_rpc_types::error::{Error, Flaw, Result};
use kestrel_view::read::{blocks::Blocks, reach::Source};

use self::{
    plan::Plan,
    run::{Simulated, Simulation},
};
use super::{Api, Args, Json, Methods, Need, Params, state::finalized_number};

pub fn register(methods: &mut Methods) {
    methods.add("eth_simulateV1", Need::block_at::<1>, simulate);
}

async fn simulate(api: Arc<Api>, params: Params) -> Result<Json> {
    let mut args = Args::new(&params);
    let plan = Plan::new(&api.blocks.view().tip().block.params, args.required("payload")?)?;
    let id: BlockId = args.optional("block")?.unwrap_or_default();
    let simulated = if id.is_pending() {
        let (subjects, leg_check) = (plan.subjects(), api.leg_check(id));
        let simulate = move |state: &dyn kestrel_chain::StateView| {
            let simulator = Simulator::after_pending(state, plan.validates);
            Simulation::new(simulator, &plan, &leg_check).run()
        };
        api.try_on_states(id, subjects, may_lack_a_transaction, simulate).await?.first
    } else {
        let number = finalized_number(&api, id).await?;
        let leg_check = api.leg_check_after(number);
        let simulate = move |blocks: &Blocks| {
            let run = |simulator: Simulator| Simulation::new(simulator, &plan, &leg_check).run();
            let view = blocks.view();
            if let Some(live) = view.finalized(number) {
                return run(Simulator::after(&live.block, plan.validates));
            }
            let hash = blocks.finalized(&view, number)?.id().hash;
            blocks.read_at(Moment::After(number), |state| {
                run(Simulator::after_past(state, hash, plan.validates))
            })
        };
        api.blocks.work(&api.request, simulate).await?
    };
    if simulated.has_unchecked_legs {
        api.request.mark_stale();
    }
    Ok(simulated.reply)
}

/// Whether anything failed that an earlier transaction could have prevented.
fn may_lack_a_transaction(result: &Result<Simulated>) -> bool {
    match result {
        Ok(simulated) => simulated.has_failed_call,
        Err(error) => {
            matches!(error, Error::Simulation(Flaw::NonceTooHigh | Flaw::InsufficientFunds, _))
        }
    }
}
