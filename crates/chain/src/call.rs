//! Trying a transaction on some state without keeping its effects: calls, estimates and access lists.

mod request;
mod trial;

use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{B256, Bytes, U256};
use kestrel_protocol::{Leg, Params, Reason, gateway};
use kestrel_rules::{StateView, evm::TRANSFER_GAS, validate::ValidationError};

pub use self::request::CallRequest;
use self::trial::{Run, Trial};

/// An estimate is within this fraction of the least gas that works.
const ESTIMATE_PRECISION: u64 = 64;
/// What a leg costs more if its ID falls in an empty slot of the gateway's table: 17,100, and the
/// sixty-fourths that five nested calls hold back. A contract may give the leg another ID by the
/// time it runs, so an estimate does not count on a filled slot.
const EMPTY_SLOT_GAS: u64 = 18_600;

/// What a successful call did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallOutput {
    pub output: Bytes,
    /// From [`call`], the gas used. From [`estimate_gas`], the gas limit to sign.
    pub gas: u64,
    pub legs: Vec<Leg>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// Holds the revert data.
    #[error("execution reverted{}", revert_reason(.0))]
    Reverted(Bytes),
    #[error("out of gas: gas required exceeds allowance ({gas})")]
    OutOfGas { gas: u64 },
    #[error("execution halted: {0}")]
    Halted(String),
    #[error("insufficient funds for gas * price + value: have {balance}, want {needed}")]
    InsufficientFunds { balance: U256, needed: U256 },
    #[error("invalid transaction: {0}")]
    Invalid(String),
    #[error(transparent)]
    Rejected(#[from] ValidationError),
    #[error("the transaction would be refused ({0}), not reverted: {message}", message = .0.message())]
    Refused(Reason),
    #[error(
        "authorization {index} has no valid signature, and its nonce fits neither the sender nor \
         the recipient; sign it before asking"
    )]
    UnknownSigner { index: usize },
}

fn revert_reason(data: &[u8]) -> String {
    use alloy_sol_types::{Revert, SolError};
    Revert::abi_decode(data).map(|revert| format!(": {}", revert.reason)).unwrap_or_default()
}

/// Runs `request` on `view`.
pub fn call(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<CallOutput, CallError> {
    let mut trial = Trial::new(params, view, request)?;
    trial.run(trial.most_gas).result
}

/// Finds a gas limit with which `request` would be accepted, and would do all that it does with the
/// most gas, in this block or the next.
pub fn estimate_gas(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<CallOutput, CallError> {
    request.validate(params, view)?;
    let mut trial = Trial::new(params, view, request)?;
    let first = least_gas(&mut trial, 0)?;
    let mut enough = first.gas;
    if enough > TRANSFER_GAS {
        // The first call in a block often costs more, as when a pool notes the time. A deadline
        // that passes in between is left to the sender.
        trial.enter_next_block();
        enough = least_gas(&mut trial, enough).map_or(enough, |next| next.gas);
    }
    let is_in_filled_slot =
        |leg: &&Leg| !view.storage(gateway::ADDRESS, gateway::recent_id_slot(leg.id)).is_zero();
    let margin = EMPTY_SLOT_GAS * first.legs.iter().filter(is_in_filled_slot).count() as u64;
    Ok(CallOutput { gas: (enough + margin).min(trial.most_gas), ..first })
}

/// Searches upward from `at_least`, in at most two dozen runs.
fn least_gas(trial: &mut Trial, at_least: u64) -> Result<CallOutput, CallError> {
    let Run { result, gas_used, effects, .. } = trial.run(trial.most_gas);
    if effects.has_starved_call && gas_used > trial.most_gas - trial.most_gas / 8 {
        // An inner call had nearly all the gas that there is, and its caller hid the failure.
        return Err(trial.out_of_gas(trial.most_gas));
    }
    let first = result?;
    // Most calls need what they used, or a little more for refunds and the 63/64 rule.
    let mut guess = first.gas.max(at_least);
    let (mut too_little, mut enough) = (guess - 1, trial.most_gas);
    while enough - too_little > enough / ESTIMATE_PRECISION {
        // A contract may ignore a failed inner call, so success alone is not the same outcome.
        let run = trial.run(guess);
        if run.effects == effects && run.result.is_ok_and(|it| it.legs == first.legs) {
            enough = guess;
        } else {
            too_little = guess;
        }
        guess = too_little.midpoint(enough).min(too_little * 2);
    }
    Ok(CallOutput { gas: enough, ..first })
}

/// The accounts and slots that a call reaches, and how it ends when it lists them.
pub struct Accessed {
    pub list: AccessList,
    pub gas_used: u64,
    pub result: Result<CallOutput, CallError>,
}

/// A call that runs and fails still has a list. One that cannot start is an error.
pub fn access_list(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<Accessed, CallError> {
    let mut trial = Trial::new(params, view, request)?;
    let always_warm = [Some(request.from), request.to, Some(params.operator)];
    let mut items = Vec::new();
    for (address, account) in trial.run(trial.most_gas).state {
        let is_warm = always_warm.contains(&Some(address)) || trial.is_precompile(address);
        let is_needless = account.is_created() || (is_warm && account.storage.is_empty());
        if !is_needless {
            let mut storage_keys: Vec<_> = account.storage.into_keys().map(B256::from).collect();
            storage_keys.sort();
            items.push(AccessListItem { address, storage_keys });
        }
    }
    items.sort_by_key(|item| item.address);
    trial.tx.access_list = AccessList(items);
    match trial.run(trial.most_gas) {
        Run { gas_used: 0, result: Err(error), .. } => Err(error),
        Run { gas_used, result, .. } => {
            Ok(Accessed { list: trial.tx.access_list, gas_used, result })
        }
    }
}
