//! Executes a simulation on a worker's thread, within its bounds, and renders its blocks.

use std::time::Duration;

use alloy_consensus::{Header, Receipt, ReceiptEnvelope, Sealed, TxEnvelope};
use alloy_primitives::Bytes;
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::{
    Block, BlockTransactions, Log,
    simulate::{SimCallResult, SimulateError, SimulatedBlock},
};
use kestrel_chain::{Attempt, CallError, CallRequest, Simulator, ValidationError};
use kestrel_protocol::Leg;
use kestrel_rpc_types::{
    answers::json,
    error::{Error, Result},
    limits::{CHECK_LEGS_TIME, SIMULATED_BLOCKS, SIMULATED_BYTES, SIMULATED_GAS_LIMITS},
};
use kestrel_view::workers::spread;
use tokio::{runtime::Handle, time::Instant};

use super::{
    Flaw,
    plan::{self, Plan, PlannedBlock, too_many_blocks},
};
use crate::api::{Json, call_request::Unsigned, leg_check::LegCheck, render};

pub struct Simulated {
    pub reply: Json,
    pub has_failed_call: bool,
    pub has_unchecked_legs: bool,
}

pub struct Simulation<'a> {
    simulator: Simulator<'a>,
    plan: &'a Plan,
    leg_check: &'a LegCheck,
    /// Those of the calls that were kept.
    legs: Vec<Leg>,
    has_unchecked_legs: bool,
    spent: Spent,
}

/// What counts against the bounds. Refused calls count too.
#[derive(Default)]
struct Spent {
    gas: u64,
    reply_bytes: usize,
    legs: usize,
    checking_legs: Duration,
}

/// The calls of the open block.
#[derive(Default)]
struct Body {
    txs: Vec<TxEnvelope>,
    receipts: Vec<ReceiptEnvelope>,
    results: Vec<SimCallResult>,
    gas_used: u64,
}

impl<'a> Simulation<'a> {
    pub fn new(simulator: Simulator<'a>, plan: &'a Plan, leg_check: &'a LegCheck) -> Self {
        let (legs, has_unchecked_legs, spent) = Default::default();
        Self { simulator, plan, leg_check, legs, has_unchecked_legs, spent }
    }

    pub fn run(mut self) -> Result<Simulated> {
        let (base, mut blocks) = (self.simulator.view().number(), Vec::new());
        for planned in &self.plan.blocks {
            let last = self.simulator.view().number();
            let number = planned.overrides.block().number.map_or(last + 1, |number| number.to());
            if number <= last {
                let problem = format!("block numbers must be in order: {number} <= {last}");
                return Err(Flaw::BlockNumber.because(problem));
            }
            if number - base > SIMULATED_BLOCKS {
                return Err(too_many_blocks());
            }
            for _skipped in last + 1..number {
                blocks.push(self.run_block(&PlannedBlock::default())?);
            }
            blocks.push(self.run_block(planned)?);
        }
        Ok(Simulated {
            reply: json(&blocks)?,
            has_failed_call: blocks.iter().flat_map(|it| &it.calls).any(|call| !call.status),
            has_unchecked_legs: self.has_unchecked_legs,
        })
    }

    fn run_block(&mut self, planned: &PlannedBlock) -> Result<SimulatedBlock> {
        let last = self.simulator.view().timestamp();
        if let Some(time) = planned.overrides.block().time.filter(|time| *time <= last) {
            let problem = format!("block timestamps must be in order: {time} <= {last}");
            return Err(Flaw::BlockTime.because(problem));
        }
        self.simulator.open(&planned.overrides);
        let mut body = Body::default();
        planned.calls.iter().try_for_each(|call| self.run_call(call, &mut body))?;
        let header =
            self.simulator.seal(&planned.overrides, &body.txs, &body.receipts, |trie, changes| {
                spread(|| trie.apply(changes))
            });
        Ok(body.render(header, planned, self.plan.has_full_transactions))
    }

    fn run_call(&mut self, call: &Unsigned, body: &mut Body) -> Result<()> {
        let (tx, request) = self.prepare(call, self.simulator.gas_limit() - body.gas_used)?;
        let ran = match self.simulator.run(&request) {
            Ok(attempt) => {
                self.spent.gas += attempt.gas_before_refunds;
                self.refusal_of(&attempt)?.map_or(Ok(attempt), Err)
            }
            Err(refused @ CallError::Refused(_)) => Err(refused.into()),
            Err(error) => return Err(cannot_start(error)),
        };
        let (result, logs) = match ran {
            // As on the chain, it pays nothing, takes no nonce and leaves no trace.
            Err(refusal) => (failure(&refusal, Some(refusal.revert_data())), Vec::new()),
            Ok(attempt) => self.keep(attempt),
        };
        self.count_bytes(&result)?;
        body.gas_used += result.gas_used;
        let (status, cumulative_gas_used) = (result.status.into(), body.gas_used);
        let receipt = Receipt { status, cumulative_gas_used, logs }.with_bloom();
        body.receipts.push(ReceiptEnvelope::from_typed(tx.tx_type(), receipt));
        body.txs.push(tx);
        body.results.push(result);
        Ok(())
    }

    /// Checks a call's gas and nonce, and gives it those that it lacks.
    fn prepare(&self, call: &Unsigned, gas_left: u64) -> Result<(TxEnvelope, CallRequest)> {
        let (view, mut request) = (self.simulator.view(), call.request.clone());
        let params = &view.env().params;
        // No call gets less gas for this bound, which could make it fail where the chain would not.
        let most_gas = SIMULATED_GAS_LIMITS * params.limits.tx_gas;
        if self.spent.gas >= most_gas {
            let limit =
                format!("too much gas: a simulation starts no call once it has used {most_gas}");
            return Err(Flaw::Limit.because(limit));
        }
        if let Some(gas) = request.gas.filter(|gas| *gas > gas_left) {
            let problem =
                format!("block gas limit reached: {gas_left} is left, and a call asks for {gas}");
            return Err(Flaw::BlockGasLimit.because(problem));
        }
        request.gas = request.gas.or((gas_left < params.limits.tx_gas).then_some(gas_left));
        let (gas, limit) = (request.gas.unwrap_or(params.limits.tx_gas), params.limits.tx_gas);
        let next = view.account(request.from).nonce;
        let nonce = call.nonce.unwrap_or(next);
        if self.plan.validates {
            check_nonce(nonce, next)?;
            if gas > limit {
                return Err(Flaw::InvalidCall.because(ValidationError::GasCap { gas, limit }));
            }
        }
        Ok((plan::transaction(call, params.chain_id, nonce, gas.min(limit))?, request))
    }

    /// Why the chain would refuse the call, if it would.
    fn refusal_of(&mut self, attempt: &Attempt) -> Result<Option<Error>> {
        match &attempt.result {
            Ok(called) if !called.legs.is_empty() => self.denial_of(&called.legs),
            Err(refused @ CallError::Refused(_)) => Ok(Some(refused.clone().into())),
            _ => Ok(None),
        }
    }

    /// Harrowgate is asked about the earlier calls' legs too, as if one transaction had made them
    /// all. So two calls cannot spend the same cash, and nothing shows that an estimate would hide.
    fn denial_of(&mut self, legs: &[Leg]) -> Result<Option<Error>> {
        let most = self.simulator.view().env().params.limits.tx_legs;
        self.spent.legs += legs.len();
        if self.spent.legs > most as usize {
            return Err(Flaw::Limit.because(format!("too many legs: a simulation may make {most}")));
        }
        let (all, began) = ([&self.legs, legs].concat(), Instant::now());
        let patience = CHECK_LEGS_TIME.saturating_sub(self.spent.checking_legs);
        let checked = Handle::current().block_on(self.leg_check.ask(all.clone(), patience));
        self.spent.checking_legs += began.elapsed();
        match checked {
            Some(Err(denial)) if (denial.leg as usize) < self.legs.len() => {
                let why = "an allocation or a deposit changed during the simulation; ask again";
                return Err(Error::Unavailable(why.into()));
            }
            Some(Err(denial)) => return Ok(Some(Error::LegDenied(denial))),
            Some(Ok(())) => {}
            None => self.has_unchecked_legs = true,
        }
        self.legs = all;
        Ok(None)
    }

    /// Also returns the logs for the call's receipt.
    fn keep(&mut self, attempt: Attempt) -> (SimCallResult, Vec<alloy_primitives::Log>) {
        self.simulator.keep(attempt.writes);
        let mut result = match attempt.result {
            Ok(called) => {
                SimCallResult { status: true, return_data: called.output, ..Default::default() }
            }
            Err(CallError::Reverted(data)) => {
                failure(&CallError::Reverted(data.clone()).into(), Some(data))
            }
            Err(error) => failure(&error.into(), None),
        };
        let shown = match self.plan.traces_transfers {
            true => attempt.logs_and_transfers,
            false => attempt.logs.clone(),
        };
        result.logs = shown.into_iter().map(|inner| Log { inner, ..Log::default() }).collect();
        (result.gas_used, result.max_used_gas) =
            (attempt.gas_used, Some(attempt.gas_before_refunds));
        (result, attempt.logs)
    }

    fn count_bytes(&mut self, result: &SimCallResult) -> Result<()> {
        let of_error =
            |it: &SimulateError| it.message.len() + it.data.as_ref().map_or(0, |it| it.len());
        let bytes = result.return_data.len() + result.error.as_ref().map_or(0, of_error);
        self.spent.reply_bytes +=
            2 * bytes + render::logs_bytes(result.logs.iter().map(|it| &it.inner));
        if self.spent.reply_bytes > SIMULATED_BYTES {
            let mib = SIMULATED_BYTES >> 20;
            let limit = format!("too much output: a simulation's results may take {mib} MiB");
            return Err(Flaw::Limit.because(limit));
        }
        Ok(())
    }
}

fn check_nonce(nonce: u64, next: u64) -> Result<()> {
    let (flaw, word) = match nonce.cmp(&next) {
        std::cmp::Ordering::Equal => return Ok(()),
        std::cmp::Ordering::Less => (Flaw::NonceTooLow, "low"),
        std::cmp::Ordering::Greater => (Flaw::NonceTooHigh, "high"),
    };
    Err(flaw.because(format!("nonce too {word}: next nonce {next}, tx nonce {nonce}")))
}

fn cannot_start(error: CallError) -> Error {
    match error {
        CallError::InsufficientFunds { .. } | CallError::FeeLeavesTooLittle { .. } => {
            Flaw::InsufficientFunds.because(error)
        }
        CallError::OutOfGas { gas } => {
            Flaw::IntrinsicGas.because(format!("intrinsic gas too low: a call has {gas}"))
        }
        CallError::Rejected(ValidationError::InitcodeSize { .. }) => {
            Flaw::InitcodeSize.because(error)
        }
        _ => Flaw::InvalidCall.because(error),
    }
}

fn failure(error: &Error, data: Option<Bytes>) -> SimCallResult {
    let (code, message) = match error {
        Error::Call(CallError::Reverted(_)) => {
            (SimulateError::EXECUTION_REVERTED_CODE, error.to_string())
        }
        _ => (SimulateError::VM_EXECUTION_ERROR_CODE, format!("vm execution error: {error}")),
    };
    let error = Some(SimulateError { code, message, data });
    SimCallResult { error, max_used_gas: Some(0), ..SimCallResult::default() }
}

impl Body {
    fn render(
        self,
        header: Sealed<Header>,
        planned: &PlannedBlock,
        is_full: bool,
    ) -> SimulatedBlock {
        let (Self { txs, mut results, .. }, header) = (self, header.into_inner().into());
        let mut log_indices = 0..;
        for ((index, tx), result) in (0..).zip(&txs).zip(&mut results) {
            for (log, at) in result.logs.iter_mut().zip(&mut log_indices) {
                *log = render::log(
                    std::mem::take(&mut log.inner),
                    *tx.tx_hash(),
                    (&header, index),
                    at,
                );
            }
        }
        let full = |((index, tx), call): ((u32, &TxEnvelope), &Unsigned)| {
            render::decoded_transaction(tx.clone(), call.request.from, Some((&header, index)))
        };
        let transactions = match is_full {
            true => {
                BlockTransactions::Full((0..).zip(&txs).zip(&planned.calls).map(full).collect())
            }
            false => BlockTransactions::Hashes(txs.iter().map(|tx| *tx.tx_hash()).collect()),
        };
        let withdrawals = Some(planned.overrides.block().withdrawals.clone().unwrap_or_default());
        let body = alloy_consensus::BlockBody {
            transactions: txs,
            ommers: Vec::new(),
            withdrawals: withdrawals.clone(),
        };
        let header =
            render::sized_header(&header, body.into_block(Header::clone(&header)).length() as u64);
        SimulatedBlock {
            inner: Block { header, uncles: Vec::new(), transactions, withdrawals },
            calls: results,
        }
    }
}
