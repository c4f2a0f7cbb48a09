//! Trying a transaction on some state without keeping its effects: calls, estimates and access lists.

use alloy_eips::{
    eip2930::{AccessList, AccessListItem},
    eip7702::SignedAuthorization,
};
use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_protocol::{Leg, Params, gateway};
use kestrel_rules::evm::{self, ViewDb};
use kestrel_rules::{StateView, legs};
use revm::ExecuteEvm;
use revm::context::TxEnv;
use revm::context::result::{EVMError, ExecutionResult, HaltReason, InvalidTransaction};
use revm::context_interface::{TransactionType, either::Either};

/// An estimate is within this fraction of the least gas that works.
const ESTIMATE_PRECISION: u64 = 64;
/// What a leg costs more if its ID falls in an empty slot of the gateway's table: 17,100, and the
/// sixty-fourths that five nested calls hold back. A contract may give the leg another ID by the
/// time it runs, so an estimate does not count on a filled slot.
const EMPTY_SLOT_GAS: u64 = 18_600;

/// An unsigned transaction. It runs at the sender's next nonce.
#[derive(Clone, Debug, Default)]
pub struct CallRequest {
    pub from: Address,
    /// `None` creates a contract.
    pub to: Option<Address>,
    pub value: U256,
    pub data: Bytes,
    /// At most, and by default, the chain's limit for one transaction.
    pub gas: Option<u64>,
    /// With a price, the gas is also limited to what the sender can pay for.
    pub gas_price: u128,
    pub access_list: AccessList,
    pub authorizations: Vec<SignedAuthorization>,
}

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
    trial.run(trial.most_gas)
}

/// Finds a gas limit with which `request` succeeds, in at most a dozen runs.
pub fn estimate_gas(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<CallOutput, CallError> {
    let mut trial = Trial::new(params, view, request)?;
    let first = trial.run(trial.most_gas)?;
    let (mut too_little, mut enough) = (first.gas - 1, trial.most_gas);
    // Most calls need what they used, or a little more for refunds and the 63/64 rule.
    let mut guess = first.gas;
    while enough - too_little > enough / ESTIMATE_PRECISION {
        // A contract may catch a failed inner call, so success alone is not the same outcome.
        match trial.run(guess) {
            Ok(outcome) if outcome.legs == first.legs => enough = guess,
            _ => too_little = guess,
        }
        guess = too_little.midpoint(enough).min(too_little * 2);
    }
    let is_in_filled_slot =
        |leg: &&Leg| !view.storage(gateway::ADDRESS, gateway::recent_id_slot(leg.id)).is_zero();
    let margin = EMPTY_SLOT_GAS * first.legs.iter().filter(is_in_filled_slot).count() as u64;
    Ok(CallOutput { gas: (enough + margin).min(trial.most_gas), ..first })
}

/// The accounts and slots that `request` reaches, and the gas that it uses when it lists them.
pub fn access_list(
    params: &Params,
    view: &dyn StateView,
    request: &CallRequest,
) -> Result<(AccessList, u64), CallError> {
    let mut trial = Trial::new(params, view, request)?;
    let tx = TxEnv { gas_limit: trial.most_gas, ..trial.tx.clone() };
    // A failure is reported by the second run.
    let reached = trial.evm.transact(tx).map(|done| done.state).unwrap_or_default();
    let always_warm = [Some(request.from), request.to, Some(params.operator)];
    let mut items = Vec::new();
    for (address, account) in reached {
        let is_warm =
            always_warm.contains(&Some(address)) || trial.evm.precompiles.contains(&address);
        let is_needless = account.is_created() || (is_warm && account.storage.is_empty());
        if !is_needless {
            let mut storage_keys: Vec<_> = account.storage.into_keys().map(B256::from).collect();
            storage_keys.sort();
            items.push(AccessListItem { address, storage_keys });
        }
    }
    items.sort_by_key(|item| item.address);
    trial.tx.access_list = AccessList(items);
    let gas = trial.run(trial.most_gas)?.gas;
    Ok((trial.tx.access_list, gas))
}

struct Trial<'a> {
    evm: evm::Evm<ViewDb<'a>>,
    tx: TxEnv,
    most_gas: u64,
}

impl<'a> Trial<'a> {
    fn new(
        params: &Params,
        view: &'a dyn StateView,
        request: &CallRequest,
    ) -> Result<Self, CallError> {
        let sender = view.account(request.from);
        let price = U256::from(request.gas_price);
        let needed = request.value.saturating_add(price * U256::from(evm::TRANSFER_GAS));
        if sender.balance < needed {
            return Err(CallError::InsufficientFunds { balance: sender.balance, needed });
        }
        let affordable = (sender.balance - request.value).checked_div(price).unwrap_or(U256::MAX);
        let limit = params.limits.tx_gas.min(affordable.saturating_to());

        let mut evm = evm::new(ViewDb(view));
        evm::enter(&mut evm, view.env());
        // A call that names no price is free, and still sees the base fee.
        evm.ctx.cfg.disable_base_fee = request.gas_price == 0;
        evm.ctx.cfg.disable_nonce_check = true;
        evm.ctx.cfg.disable_eip3607 = true;
        let delegates = !request.authorizations.is_empty();
        if delegates && request.to.is_none() {
            return Err(CallError::Invalid(
                "an EIP-7702 transaction cannot create a contract".into(),
            ));
        }
        let tx = TxEnv {
            tx_type: if delegates { TransactionType::Eip7702 } else { TransactionType::Eip1559 }
                as u8,
            caller: request.from,
            gas_price: request.gas_price,
            gas_priority_fee: Some(request.gas_price),
            kind: request.to.into(),
            value: request.value,
            data: request.data.clone(),
            nonce: sender.nonce,
            chain_id: Some(params.chain_id),
            access_list: request.access_list.clone(),
            authorization_list: request.authorizations.iter().cloned().map(Either::Left).collect(),
            ..TxEnv::default()
        };
        Ok(Self { evm, tx, most_gas: request.gas.map_or(limit, |gas| gas.min(limit)) })
    }

    fn run(&mut self, gas: u64) -> Result<CallOutput, CallError> {
        match self.evm.transact(TxEnv { gas_limit: gas, ..self.tx.clone() }).map(|done| done.result)
        {
            Ok(ExecutionResult::Success { output, gas, logs, .. }) => Ok(CallOutput {
                output: output.into_data(),
                gas: gas.tx_gas_used(),
                legs: legs::from_logs(&logs),
            }),
            Ok(ExecutionResult::Revert { output, .. }) => Err(CallError::Reverted(output)),
            Ok(ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. })
            | Err(EVMError::Transaction(
                InvalidTransaction::CallGasCostMoreThanGasLimit { .. }
                | InvalidTransaction::GasFloorMoreThanGasLimit { .. },
            )) => Err(CallError::OutOfGas { gas }),
            Ok(ExecutionResult::Halt { reason, .. }) => Err(CallError::Halted(reason.to_string())),
            Err(error) => Err(CallError::Invalid(error.to_string())),
        }
    }
}
