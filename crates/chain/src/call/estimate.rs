//! The search for the gas limit that a transaction should name.

use kestrel_protocol::{Leg, Params, gateway};
use kestrel_rules::StateView;

use super::effects::Ample;
use super::overlay::Overlay;
use super::trial::{Payer, Trial};
use super::{CallError, CallOutput, CallRequest};

/// An estimate is within this fraction of the least gas that works.
const ESTIMATE_PRECISION: u64 = 64;
/// What a leg costs more if its ID falls in an empty slot of the gateway's table: 17,100, and the
/// sixty-fourths that five nested calls hold back. A contract may give the leg another ID by the
/// time it runs, so an estimate does not count on a filled slot.
const EMPTY_SLOT_GAS: u64 = 18_600;

/// Transfers of coin and tokens, and withdrawals, need less.
const LIGHT_GAS: u64 = 150_000;

/// Finds a gas limit with which `request` would be accepted, and would do all that it does with the
/// most gas, in this block or the next.
pub fn estimate_gas(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<CallOutput, CallError> {
    let view = &Overlay::new(view, &request.overrides);
    request.validate(params, view)?;
    let now = Search::new(priced_trial(params, view, request)?)?;
    finish(params, view, request, now)
}

/// The same as [`estimate_gas`] for a request that [is plain](CallRequest::is_plain), but in a few runs
/// of at most [`LIGHT_GAS`]. `None` if it fails, needs more, or might do more with more.
pub fn estimate_lightly(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Option<CallOutput> {
    let mut view = Overlay::new(view, &request.overrides);
    // Their time for each unit of gas is far above any instruction's.
    let precompiles = view.precompiles.take();
    request.validate(params, &view).ok()?;
    let mut trial = priced_trial(params, &view, request).ok()?;
    (trial.gas_cap, trial.most_gas) = (trial.gas_cap.min(LIGHT_GAS), trial.most_gas.min(LIGHT_GAS));
    let now = Search::new(trial).ok()?;
    let did = &now.ample.most;
    (did.ignores_gas() && !did.reads_block && !did.calls_any_of(&precompiles)).then_some(())?;
    finish(params, &view, request, now).ok().filter(|estimate| estimate.gas < LIGHT_GAS)
}

fn priced_trial<'a>(
    params: &'a Params,
    view: &'a Overlay<'a>,
    request: &CallRequest,
) -> Result<Trial<'a>, CallError> {
    let mut trial = Trial::new(params, view, request)?;
    if request.max_fee == 0 {
        trial.assume_price(params.min_gas_price);
    }
    Ok(trial)
}

fn finish<'a>(
    params: &'a Params,
    view: &'a Overlay<'a>,
    request: &CallRequest,
    mut now: Search<'a>,
) -> Result<CallOutput, CallError> {
    let mut gas = now.least_gas(0)?;
    let mut next = None;
    if now.ample.most.reads_block || !now.ample.most.ignores_gas() {
        // The first call in a block often costs more, as when a pool notes the time.
        let mut trial = priced_trial(params, view, request)?;
        trial.enter_next_block();
        match Search::new(trial) {
            Ok(search) => gas = next.insert(search).least_gas(gas)?,
            Err(error @ (CallError::OutOfGas { .. } | CallError::InsufficientFunds { .. })) => {
                return Err(error);
            }
            // A deadline that passes in between is left to the sender.
            Err(_) => {}
        }
    }
    let is_in_filled_slot =
        |leg: &&Leg| !view.storage(gateway::ADDRESS, gateway::recent_id_slot(leg.id)).is_zero();
    let margin = EMPTY_SLOT_GAS * now.output.legs.iter().filter(is_in_filled_slot).count() as u64;
    let gas = (gas + margin).min(now.trial.most_gas);
    if request.max_fee == 0 {
        return Ok(CallOutput { gas, ..now.output });
    }
    next.map(|mut next| next.pay_for(gas)).transpose()?;
    now.pay_for(gas)
}

/// The search for a gas limit in one block. It takes at most two dozen runs.
struct Search<'a> {
    trial: Trial<'a>,
    ample: Ample,
    /// Of the run with the chain's limit.
    output: CallOutput,
}

impl<'a> Search<'a> {
    fn new(mut trial: Trial<'a>) -> Result<Self, CallError> {
        // The request's own limit may already be one with which a contract skips work.
        let limit = trial.gas_cap;
        let most = trial.run(limit, Payer::Lender);
        let less = (!most.effects.ignores_gas())
            .then(|| trial.run(limit - limit / ESTIMATE_PRECISION, Payer::Lender).effects);
        let ample = Ample { most: most.effects, less };
        if ample.starves_a_call() {
            return Err(trial.out_of_gas());
        }
        Ok(Self { output: most.result?, trial, ample })
    }

    /// A contract may ignore a failed inner call, so success alone is not the same outcome.
    fn is_enough(&mut self, gas: u64) -> bool {
        let run = self.trial.run(gas, Payer::Lender);
        run.result.is_ok() && self.ample.is_matched_by(&run.effects)
    }

    fn least_gas(&mut self, at_least: u64) -> Result<u64, CallError> {
        // Most calls need what they used, or a little more for refunds and the 63/64 rule.
        let mut guess = self.output.gas.max(at_least);
        let (mut too_little, mut enough) = (guess - 1, self.trial.most_gas);
        while enough.saturating_sub(too_little) > enough / ESTIMATE_PRECISION {
            if self.is_enough(guess) {
                enough = guess;
            } else {
                too_little = guess;
            }
            guess = too_little.midpoint(enough).min(too_little * 2);
        }
        if enough == self.trial.most_gas && !self.is_enough(enough) {
            return Err(self.trial.out_of_gas());
        }
        Ok(enough)
    }

    /// Runs it as a block would. Amounts may follow the sender's balance, as when it sends all.
    fn pay_for(&mut self, gas: u64) -> Result<CallOutput, CallError> {
        let run = self.trial.run(gas, Payer::Sender);
        match run.result {
            Ok(output) if run.effects.has_acts_of(&self.ample.most) => {
                Ok(CallOutput { gas, ..output })
            }
            _ => Err(CallError::FeeLeavesTooLittle { gas }),
        }
    }
}
