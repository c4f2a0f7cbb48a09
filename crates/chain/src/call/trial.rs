//! Runs one request as often as needed, and judges each run as execution would.

use std::convert::Infallible;

use alloy_primitives::{Address, B256, Log, U256, keccak256};
use kestrel_protocol::{Params, Reason};
use kestrel_rules::blocked::is_blocked;
use kestrel_rules::{AccountView, Executed, StateView, evm, legs, validate::ValidationError};
use revm::context::result::{EVMError, ExecutionResult, HaltReason, InvalidTransaction};
use revm::context::{Evm, Transaction, TxEnv};
use revm::context_interface::{TransactionType, either::Either, transaction::AuthorizationTr};
use revm::handler::{EthFrame, MainnetContext, instructions::EthInstructions};
use revm::interpreter::interpreter::EthInterpreter;
use revm::state::{AccountInfo, Bytecode, EvmState};
use revm::{Database, InspectEvm};

use super::{
    CallError, CallOutput, CallRequest, effects::Effects, overlay::Overlay,
    precompiles::Precompiles, tracer::Tracer, transfers::Transfers,
};

type TrialEvm<Context> = Evm<
    Context,
    ((Effects, Transfers), Tracer),
    EthInstructions<EthInterpreter, Context>,
    Precompiles,
    EthFrame,
>;

pub struct Trial<'a> {
    evm: TrialEvm<MainnetContext<TrialDb<'a>>>,
    params: &'a Params,
    view: &'a Overlay<'a>,
    pub tx: TxEnv,
    /// What the chain and the block allow.
    pub gas_cap: u64,
    /// What the request allows and its sender can pay for.
    pub most_gas: u64,
    /// Whether it is the sender's balance that sets `most_gas`.
    pub is_short_of_funds: bool,
}

pub struct Run {
    pub result: Result<CallOutput, CallError>,
    /// 0 if it could not start.
    pub gas_used: u64,
    pub gas_before_refunds: u64,
    pub effects: Effects,
    pub logs: Vec<Log>,
    pub transfers: Transfers,
    /// The sender's balance there includes `loan`.
    pub state: EvmState,
    pub loan: U256,
}

impl Run {
    /// Fails if it could not start.
    pub fn started(self) -> Result<Self, CallError> {
        match self {
            Self { gas_used: 0, result: Err(error), .. } => Err(error),
            run => Ok(run),
        }
    }
}

/// For a block whose hash nobody knows yet.
pub fn stand_in_hash(number: u64) -> B256 {
    keccak256(number.to_be_bytes())
}

/// How much later than its parent a block is taken to be.
pub fn step_s(params: &Params) -> u64 {
    params.block_interval_ms.div_ceil(1000)
}

/// Who pays in advance for a run's gas limit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Payer {
    /// As in a block. The sender's own code then has that much less to spend.
    Sender,
    /// The sender is lent the fee, so the limit does not change what the run can spend.
    Lender,
}

/// The view, with the sender's loan, and with a hash for the view's own block.
struct TrialDb<'a> {
    view: &'a Overlay<'a>,
    sender: Address,
    loan: U256,
}

impl TrialDb<'_> {
    fn account(&self, address: Address) -> AccountView {
        let account = self.view.account(address);
        let loan = if address == self.sender { self.loan } else { U256::ZERO };
        AccountView { balance: account.balance.saturating_add(loan), ..account }
    }
}

impl Database for TrialDb<'_> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        Ok(evm::account_info(self.account(address)))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.view.bytecode(hash))
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.view.storage(address, slot))
    }

    /// Only a run in the next block asks for the view's own hash, which nobody knows yet.
    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        let is_own = number == self.view.number();
        Ok(if is_own { stand_in_hash(number) } else { self.view.block_hash(number) })
    }
}

impl<'a> Trial<'a> {
    pub fn new(
        params: &'a Params,
        view: &'a Overlay<'a>,
        request: &CallRequest,
    ) -> Result<Self, CallError> {
        if request.max_fee > 0 {
            request.check_fee_cap(view.base_fee())?;
        }
        let (sender, price) = (view.account(request.from), U256::from(request.max_fee));
        let needed = request.value.saturating_add(price * U256::from(evm::TRANSFER_GAS));
        if sender.balance < needed {
            return Err(CallError::InsufficientFunds { balance: sender.balance, needed });
        }
        let affordable = (sender.balance - request.value).checked_div(price).unwrap_or(U256::MAX);
        let gas_cap = params.limits.tx_gas.min(view.block.gas_limit);
        let allowed = request.gas.unwrap_or(u64::MAX).min(gas_cap);
        let most_gas = allowed.min(affordable.saturating_to());

        let mut evm = evm::new(TrialDb { view, sender: request.from, loan: U256::ZERO });
        evm::enter(&mut evm, view.env());
        evm.ctx.block = view.block.clone();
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
        let evm = evm.with_inspector(Default::default()).with_precompiles(view.precompiles.clone());
        Ok(Self { evm, params, view, tx, gas_cap, most_gas, is_short_of_funds: most_gas < allowed })
    }

    /// Makes a free trial see a price, as every signed transaction does. Only the lender can pay it.
    pub fn assume_price(&mut self, tip: u64) {
        self.tx.gas_price = u128::from(tip) + u128::from(self.view.base_fee());
        self.tx.gas_priority_fee = Some(tip.into());
    }

    /// It is off, unless the caller replaces it.
    pub fn tracer(&mut self) -> &mut Tracer {
        &mut self.evm.inspector.1
    }

    pub fn enter_next_block(&mut self) {
        let block = &mut self.evm.ctx.block;
        block.number += U256::ONE;
        block.timestamp += U256::from(step_s(self.params));
    }

    pub fn run(&mut self, gas: u64, payer: Payer) -> Run {
        let mut tx = TxEnv { gas_limit: gas, ..self.tx.clone() };
        let mut loan = U256::ZERO;
        // Fees that are invalid stay as they are, for revm to report.
        if payer == Payer::Lender && tx.gas_priority_fee <= Some(tx.gas_price) {
            tx.gas_price = tx.effective_gas_price(self.view.base_fee().into());
            let room = U256::MAX - self.view.account(tx.caller).balance;
            loan = room.min(U256::from(gas) * U256::from(tx.gas_price));
        }
        self.evm.ctx.journaled_state.database.loan = loan;
        let done = self.evm.inspect_tx(tx);
        let (mut effects, transfers) = std::mem::take(&mut self.evm.inspector.0);
        let (mut gas_used, mut gas_before_refunds, mut logs, mut state) = Default::default();
        let result = done.map_err(|error| self.explain(error)).and_then(|done| {
            self.evm.inspector.1.finish(None, &self.evm.ctx.tx, &done, self.view);
            let fee_parties = [self.tx.caller, self.view.block.beneficiary];
            effects.finish(done.result.logs(), (self.view, &done.state), fee_parties);
            (gas_used, state) = (done.result.tx_gas_used(), done.state);
            gas_before_refunds = done.result.gas().total_gas_spent().max(gas_used);
            if done.result.is_success() {
                logs = done.result.logs().to_vec();
            }
            self.check_wallets(&transfers)?;
            self.judge(done.result, &state)
        });
        Run { result, gas_used, gas_before_refunds, effects, logs, transfers, state, loan }
    }

    /// A call that only reads may come from anybody, so the sender is checked with the rules of a send.
    fn check_wallets(&self, transfers: &Transfers) -> Result<(), CallError> {
        let authorities = self.tx.authorization_list.iter().filter_map(|it| it.authority());
        match transfers.payers_and_payees().chain(authorities).any(|it| is_blocked(self.view, it)) {
            true => Err(CallError::Refused(Reason::WalletBlocked)),
            false => Ok(()),
        }
    }

    /// Why a run could not start.
    fn explain(&self, error: EVMError<Infallible>) -> CallError {
        match error {
            EVMError::Transaction(
                InvalidTransaction::CallGasCostMoreThanGasLimit { .. }
                | InvalidTransaction::GasFloorMoreThanGasLimit { .. },
            ) => self.out_of_gas(),
            EVMError::Transaction(InvalidTransaction::CreateInitCodeSizeLimit) => {
                ValidationError::InitcodeSize { bytes: self.tx.data.len() }.into()
            }
            error => CallError::Invalid(error.to_string()),
        }
    }

    pub fn out_of_gas(&self) -> CallError {
        let gas = self.most_gas;
        if !self.is_short_of_funds {
            return CallError::OutOfGas { gas };
        }
        let at_least = U256::from(gas + 1) * U256::from(self.tx.gas_price) + self.tx.value;
        let balance = self.view.account(self.tx.caller).balance;
        CallError::InsufficientFunds { balance, needed: at_least }
    }

    fn judge(&self, result: ExecutionResult, state: &EvmState) -> Result<CallOutput, CallError> {
        let output = match &result {
            ExecutionResult::Success { output, .. } => output.data().clone(),
            ExecutionResult::Revert { output, .. } => {
                return Err(CallError::Reverted(output.clone()));
            }
            ExecutionResult::Halt { reason: HaltReason::OutOfGas(_), .. } => {
                return Err(self.out_of_gas());
            }
            ExecutionResult::Halt { reason, .. } => {
                return Err(CallError::Halted(describe(reason)));
            }
        };
        let mut executed = Executed::new(result, 0);
        if !self.view.has_true_gateway() {
            return Ok(CallOutput { output, gas: executed.gas_used, legs: Vec::new() });
        }
        let before = &self.evm.ctx.journaled_state.database;
        for (&address, account) in state.iter().filter(|(_, account)| account.is_touched()) {
            executed.record(self.tx.caller, address, before.account(address), account);
        }
        let legs = legs::from_logs(&executed.logs);
        let base_fee = if self.tx.gas_price == 0 { 0 } else { self.view.base_fee() };
        let mut balances = state.keys().map(|address| before.account(*address).balance);
        executed.check(self.params, base_fee, &legs).map_err(|reason| {
            let may_overflow = balances.try_fold(U256::ZERO, U256::checked_add).is_none();
            match reason {
                Reason::CashBurnt if may_overflow => CallError::BalanceOverflow,
                _ => CallError::Refused(reason),
            }
        })?;
        Ok(CallOutput { output, gas: executed.gas_used, legs })
    }
}

/// In geth's words, where revm's differ.
fn describe(halt: &HaltReason) -> String {
    match halt {
        HaltReason::OpcodeNotFound | HaltReason::InvalidFEOpcode | HaltReason::NotActivated => {
            "invalid opcode".into()
        }
        HaltReason::StackOverflow => "stack limit reached 1024".into(),
        other => other.to_string(),
    }
}
