//! Runs one request as often as needed, and judges each run as execution would.

use alloy_primitives::{Address, U256};
use kestrel_protocol::Params;
use kestrel_rules::evm::{self, ViewDb};
use kestrel_rules::{Executed, StateView, legs};
use revm::context::TxEnv;
use revm::context::result::{EVMError, ExecutionResult, HaltReason, InvalidTransaction};
use revm::context_interface::{TransactionType, either::Either};
use revm::handler::{MainnetContext, MainnetEvm};
use revm::interpreter::{CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult};
use revm::state::EvmState;
use revm::{InspectEvm, Inspector};

use super::{CallError, CallOutput, CallRequest};

pub struct Trial<'a> {
    evm: MainnetEvm<MainnetContext<ViewDb<'a>>, Effects>,
    params: &'a Params,
    view: &'a dyn StateView,
    pub tx: TxEnv,
    pub most_gas: u64,
    /// Whether it is the sender's balance that sets `most_gas`.
    is_short_of_funds: bool,
}

pub struct Run {
    pub result: Result<CallOutput, CallError>,
    /// 0 if it could not start.
    pub gas_used: u64,
    pub effects: Effects,
    pub state: EvmState,
}

/// How much a run did. It leaves out the values, since a contract that bills for gas writes
/// different ones in each run.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Effects {
    calls_succeeded: u64,
    calls_failed: u64,
    /// Whether any call ran out of gas.
    pub has_starved_call: bool,
    logs: usize,
    slots_changed: usize,
}

impl Effects {
    fn count(&mut self, result: InstructionResult) {
        use InstructionResult::{MemoryOOG, OutOfGas, PrecompileOOG, ReentrancySentryOOG};
        self.calls_succeeded += u64::from(result.is_ok());
        self.calls_failed += u64::from(!result.is_ok());
        self.has_starved_call |=
            matches!(result, OutOfGas | MemoryOOG | PrecompileOOG | ReentrancySentryOOG);
    }
}

impl<Context> Inspector<Context> for Effects {
    fn call_end(&mut self, _: &mut Context, _: &CallInputs, outcome: &mut CallOutcome) {
        self.count(outcome.result.result);
    }

    fn create_end(&mut self, _: &mut Context, _: &CreateInputs, outcome: &mut CreateOutcome) {
        self.count(outcome.result.result);
    }
}

impl<'a> Trial<'a> {
    pub fn new(
        params: &'a Params,
        view: &'a dyn StateView,
        request: &CallRequest,
    ) -> Result<Self, CallError> {
        let (sender, price) = (view.account(request.from), U256::from(request.max_fee));
        let needed = request.value.saturating_add(price * U256::from(evm::TRANSFER_GAS));
        if sender.balance < needed {
            return Err(CallError::InsufficientFunds { balance: sender.balance, needed });
        }
        let affordable = (sender.balance - request.value).checked_div(price).unwrap_or(U256::MAX);
        let allowed = request.gas.unwrap_or(u64::MAX).min(params.limits.tx_gas);
        let most_gas = allowed.min(affordable.saturating_to());

        let mut evm = evm::new(ViewDb(view));
        evm::enter(&mut evm, view.env());
        // A call that names no price is free, and still sees the base fee.
        evm.ctx.cfg.disable_base_fee = request.max_fee == 0;
        evm.ctx.cfg.disable_nonce_check = true;
        evm.ctx.cfg.disable_eip3607 = true;
        let delegates = !request.authorizations.is_empty();
        if delegates && request.to.is_none() {
            let problem = "an EIP-7702 transaction cannot create a contract";
            return Err(CallError::Invalid(problem.into()));
        }
        let kind = if delegates { TransactionType::Eip7702 } else { TransactionType::Eip1559 };
        let tx = TxEnv {
            tx_type: kind as u8,
            caller: request.from,
            gas_price: request.max_fee,
            gas_priority_fee: Some(request.tip),
            kind: request.to.into(),
            value: request.value,
            data: request.data.clone(),
            nonce: sender.nonce,
            chain_id: Some(params.chain_id),
            access_list: request.access_list.clone(),
            authorization_list: request.authorities(view)?.into_iter().map(Either::Right).collect(),
            ..TxEnv::default()
        };
        let evm = evm.with_inspector(Effects::default());
        Ok(Self { evm, params, view, tx, most_gas, is_short_of_funds: most_gas < allowed })
    }

    pub fn enter_next_block(&mut self) {
        let block = &mut self.evm.ctx.block;
        block.number += U256::ONE;
        block.timestamp += U256::from(self.params.block_interval_ms.div_ceil(1000));
    }

    pub fn is_precompile(&self, address: Address) -> bool {
        self.evm.precompiles.contains(&address)
    }

    pub fn run(&mut self, gas: u64) -> Run {
        let done = self.evm.inspect_tx(TxEnv { gas_limit: gas, ..self.tx.clone() });
        let mut effects = std::mem::take(&mut self.evm.inspector);
        let error = match done {
            Ok(done) => {
                let changed = done.state.values().flat_map(|it| it.changed_storage_slots());
                (effects.logs, effects.slots_changed) = (done.result.logs().len(), changed.count());
                let gas_used = done.result.tx_gas_used();
                let result = self.judge(done.result, &done.state, gas);
                return Run { result, gas_used, effects, state: done.state };
            }
            Err(EVMError::Transaction(
                InvalidTransaction::CallGasCostMoreThanGasLimit { .. }
                | InvalidTransaction::GasFloorMoreThanGasLimit { .. },
            )) => self.out_of_gas(gas),
            Err(error) => CallError::Invalid(error.to_string()),
        };
        Run { result: Err(error), gas_used: 0, effects, state: EvmState::default() }
    }

    pub fn out_of_gas(&self, gas: u64) -> CallError {
        if !self.is_short_of_funds {
            return CallError::OutOfGas { gas };
        }
        let at_least = U256::from(gas + 1) * U256::from(self.tx.gas_price) + self.tx.value;
        let balance = self.view.account(self.tx.caller).balance;
        CallError::InsufficientFunds { balance, needed: at_least }
    }

    fn judge(
        &self,
        result: ExecutionResult,
        state: &EvmState,
        gas: u64,
    ) -> Result<CallOutput, CallError> {
        let output = match &result {
            ExecutionResult::Success { output, .. } => output.data().clone(),
            ExecutionResult::Revert { output, .. } => {
                return Err(CallError::Reverted(output.clone()));
            }
            ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } => {
                return Err(self.out_of_gas(gas));
            }
            ExecutionResult::Halt { reason, .. } => {
                return Err(CallError::Halted(reason.to_string()));
            }
        };
        let mut executed = Executed::new(result, 0);
        for (&address, account) in state.iter().filter(|(_, account)| account.is_touched()) {
            executed.record(self.tx.caller, address, self.view.account(address), account);
        }
        let legs = legs::from_logs(&executed.logs);
        let base_fee = if self.tx.gas_price == 0 { 0 } else { self.view.base_fee() };
        executed.check(self.params, base_fee, &legs).map_err(CallError::Refused)?;
        Ok(CallOutput { output, gas: executed.gas_used, legs })
    }
}
