//! Trying a transaction on some state without keeping its effects: calls, estimates, access lists,
//! simulations and traces.

mod effects;
mod estimate;
mod footprint;
mod overlay;
mod overrides;
mod precompiles;
mod request;
mod rerun;
mod simulator;
mod tracer;
mod transfers;
mod trial;

use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{B256, Bytes, U256, map::AddressSet};
use alloy_rpc_types_trace::geth::GethTrace;
use kestrel_protocol::{Leg, Params, Reason, deadline::accept_before_in};
use kestrel_rules::{StateView, validate::ValidationError};
use revm::context_interface::transaction::AuthorizationTr;

use self::overlay::Overlay;
use self::trial::{Payer, Run, Trial};
pub use self::{
    estimate::{estimate_gas, estimate_lightly},
    footprint::{Footprint, Replaced, Transfer, footprint, state_at_opening},
    overrides::{BadOverride, Overrides},
    request::CallRequest,
    rerun::{Diverges, Rerun},
    simulator::{Attempt, Simulator},
    tracer::{TraceError, Tracer},
};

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
    #[error(
        "insufficient funds for gas * price + value: once {gas} gas is paid for in advance, the \
         sender has too little left for what the call does"
    )]
    FeeLeavesTooLittle { gas: u64 },
    #[error("a payment takes an overridden balance past 2^256 - 1; override it with less")]
    BalanceOverflow,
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
    let view = Overlay::new(view, &request.overrides);
    let mut trial = Trial::new(params, &view, request)?;
    trial.run(trial.most_gas, payer(request)).result
}

/// Runs `request` on `view` under `tracer`. A call that cannot start is an error.
pub fn trace_call(
    view: &dyn StateView,
    request: &CallRequest,
    tracer: Tracer,
) -> Result<(GethTrace, Result<CallOutput, CallError>), TraceError> {
    let overlay = Overlay::new(view, &request.overrides);
    let mut trial = Trial::new(&view.env().params, &overlay, request)?;
    *trial.tracer() = tracer;
    // A loan would show in the balances that a tracer reports.
    let run = trial.run(trial.most_gas, Payer::Sender).started()?;
    Ok((trial.tracer().take_trace()?, run.result))
}

/// A sender is charged only for a limit that it named, and not for all the gas that it can afford.
fn payer(request: &CallRequest) -> Payer {
    if request.gas.is_some() { Payer::Sender } else { Payer::Lender }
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
    let view = Overlay::new(view, &request.overrides);
    let mut trial = Trial::new(params, &view, request)?;
    let state = trial.run(trial.most_gas, payer(request)).state;
    let delegate = request.to.and_then(|to| state.get(&to)?.info.code.as_ref()?.eip7702_address());
    let authorities = trial
        .tx
        .authorization_list
        .iter()
        .filter(|it| it.chain_id().is_zero() || it.chain_id() == U256::from(params.chain_id));
    let mut always_warm = AddressSet::from_iter(authorities.filter_map(|it| it.authority()));
    always_warm.extend(
        [request.from, view.block.beneficiary].into_iter().chain(request.to).chain(delegate),
    );
    let mut items = Vec::new();
    for (address, account) in state {
        let is_warm = always_warm.contains(&address) || view.precompiles.has(&address);
        let is_needless = account.is_created() || (is_warm && account.storage.is_empty());
        if !is_needless {
            let mut storage_keys: Vec<_> = account.storage.into_keys().map(B256::from).collect();
            storage_keys.sort();
            items.push(AccessListItem { address, storage_keys });
        }
    }
    // Such an entry is there for its meaning, though nothing reads its address.
    items.retain(|item| accept_before_in(item).is_none());
    items.extend(request.access_list.iter().filter(|it| accept_before_in(it).is_some()).cloned());
    items.sort_by_key(|item| item.address);
    trial.tx.access_list = AccessList(items);
    let Run { gas_used, result, .. } = trial.run(trial.most_gas, payer(request)).started()?;
    Ok(Accessed { list: trial.tx.access_list, gas_used, result })
}
