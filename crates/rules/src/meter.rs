//! Counting work: what a transaction costs a node in time, the same on every node.
//!
//! Gas does not measure time, since some operations take thirty times longer for their gas than
//! others. So [`run`] charges each operation its measured worst case before it starts, and gives the
//! transaction up when the next one does not fit the limit. The meter never changes what a finished
//! transaction did, and its work does not depend on the limit.
//!
//! Only a first read of an account, a slot or code is charged just after it happens, because only
//! then does revm show that it was the first. Writes are charged at the end, where sealing pays them.

pub mod weights;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;

use alloy_primitives::map::B256Set;
use alloy_primitives::{Address, B256};
use revm::Database;
use revm::bytecode::opcode::{EXTCODECOPY, EXTCODESIZE, SLOAD, SSTORE};
use revm::context::TxEnv;
use revm::context::result::{EVMError, HaltReason};
use revm::context_interface::{either::Either, transaction::AuthorizationTr};
use revm::handler::{
    EvmTr, FrameInitOrResult, FrameResult, Handler, ItemOrResult, post_execution, pre_execution,
};
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::interpreter_types::{Jumps, LoopControl};
use revm::interpreter::{FrameInput, Gas, InstructionResult};
use revm::state::EvmState;

use crate::blocked::{Parties, payers_and_payees, payments};
use crate::evm::Evm;
use crate::{Executed, NotExecuted, repeats};
use weights::Operands;

/// Nanoseconds of one core, on the machine where the [`weights`] were measured.
pub type Work = u64;

/// What each transaction brings with it. It covers a payment, a token transfer, and a direct
/// withdrawal or claim, so none of those is ever deferred for its own work.
pub const SMALL: Work = 40_000;
/// The most that a transaction may use without being deferred.
pub const LARGE: Work = 200_000;
/// A node gives up a deferred transaction after this much, and runs it again on another thread.
pub const LONG: Work = 5_000_000;
/// What each address and each key of an access list adds.
pub const LISTED: Work = weights::SLOT_READ;

/// Who pays the operator its tip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tip {
    PaidByEvm,
    PaidByCaller,
}

/// Runs `evm.ctx.tx`, and leaves what it touched in the journal, which must be empty before.
pub fn run<DB: Database<Error = Infallible>>(
    evm: &mut Evm<DB>,
    limit: Work,
    tip: Tip,
) -> Result<Executed, NotExecuted> {
    let (left, accounts, code) = (Cell::new(limit), Cell::new(1), RefCell::default());
    let (instructions, parties, payouts, database) = Default::default();
    let mut meter = Meter { left, instructions, accounts, code, parties, payouts, tip, database };
    match meter.run(evm) {
        Ok(result) => {
            let mut executed = Executed::new(result, limit - meter.left.get());
            executed.payouts = meter.payouts.get();
            executed.parties = meter.parties.into_inner();
            Ok(executed)
        }
        Err(EVMError::Custom(message)) if message.is_empty() => Err(NotExecuted::OverLimit),
        Err(_) => Err(NotExecuted::Rejected),
    }
}

/// The work that [`run`] counts for a payment between two accounts with no code.
pub fn payment(creates_account: bool) -> Work {
    let written = 2 * weights::ACCOUNT_WRITE + Work::from(creates_account) * weights::NEW_STATE;
    weights::ACCOUNT_READ + weights::FRAME + written
}

type Error = EVMError<Infallible>;

/// revm's own errors all have a text.
const OVER_LIMIT: Error = EVMError::Custom(String::new());

/// Its fields are cells because revm lends a handler out immutably.
struct Meter<DB> {
    left: Cell<Work>,
    instructions: Cell<u64>,
    /// How many of the journal's accounts have been charged. The sender's is part of every transaction.
    accounts: Cell<usize>,
    /// The hashes of the code that has been loaded, and its total length.
    code: RefCell<(B256Set, u64)>,
    parties: RefCell<Parties>,
    payouts: Cell<u32>,
    tip: Tip,
    database: std::marker::PhantomData<DB>,
}

impl<DB: Database<Error = Infallible>> Handler for Meter<DB> {
    type Evm = Evm<DB>;
    type Error = Error;
    type HaltReason = HaltReason;

    /// This is the first step after validation, and comes before authorizations are recovered.
    fn load_accounts(&self, evm: &mut Evm<DB>) -> Result<(), Error> {
        self.charge(lists(&evm.ctx.tx))?;
        // Even one that revm would skip counts. It is handed on recovered, so none is recovered twice.
        for authorization in &mut evm.ctx.tx.authorization_list {
            if let Either::Left(signed) = authorization {
                *authorization = Either::Right(signed.clone().into_recovered());
            }
            self.parties.borrow_mut().extend(authorization.authority());
        }
        pre_execution::load_accounts(evm)
    }

    fn run_exec_loop(&mut self, evm: &mut Evm<DB>, first: FrameInit) -> Result<FrameResult, Error> {
        let mut ended = self.enter_frame(evm, first)?;
        loop {
            if let Some(result) = ended {
                self.charge(deployment(&result))?;
                // revm has no frame if the first one ended at once.
                let is_first = evm.frame_stack.index().is_none();
                let last = if is_first { Some(result) } else { evm.frame_return_result(result)? };
                if let Some(result) = last {
                    let (journal, sender) = (&evm.ctx.journaled_state.inner, evm.ctx.tx.caller);
                    self.charge(writes(&journal.state))?;
                    let others = payers_and_payees(&journal.journal).filter(|it| *it != sender);
                    self.parties.borrow_mut().extend(others);
                    // The transaction's own value comes first, and is the same in every run.
                    let tx = &evm.ctx.tx;
                    let has_value = !tx.value.is_zero() && tx.kind.to() != Some(&sender);
                    let payouts = payments(&journal.journal).skip(has_value.into());
                    let terms = payouts.map(|([_, to], amount)| repeats::payout(to, amount));
                    self.payouts.set(terms.fold(0, u32::wrapping_add));
                    return Ok(result);
                }
            }
            ended = match self.run_frame(evm)? {
                ItemOrResult::Item(next) => self.enter_frame(evm, next)?,
                ItemOrResult::Result(result) => Some(result),
            };
        }
    }

    fn reward_beneficiary(&self, evm: &mut Evm<DB>, result: &mut FrameResult) -> Result<(), Error> {
        if self.tip == Tip::PaidByEvm {
            post_execution::reward_beneficiary(evm.ctx(), result.gas())?;
        }
        Ok(())
    }
}

impl<DB: Database<Error = Infallible>> Meter<DB> {
    #[inline]
    fn charge(&self, work: Work) -> Result<(), Error> {
        let Some(left) = self.left.get().checked_sub(work) else { return Err(OVER_LIMIT) };
        self.left.set(left);
        Ok(())
    }

    fn charge_new_accounts(&self, state: &EvmState) -> Result<(), Error> {
        let new = state.len().saturating_sub(self.accounts.replace(state.len()));
        self.charge(new as Work * weights::ACCOUNT_READ)
    }

    fn charge_code(&self, hash: B256, len: usize) -> Result<(), Error> {
        let (loaded, total) = &mut *self.code.borrow_mut();
        if len == 0 || !loaded.insert(hash) {
            return Ok(());
        }
        *total += len as u64;
        let bytes = total.saturating_sub(weights::FREE_CODE_BYTES).min(len as u64);
        self.charge(bytes * weights::CODE_BYTE_READ)
    }

    /// Starts a call or a creation, and returns its result if it has no code to run.
    fn enter_frame(
        &self,
        evm: &mut Evm<DB>,
        mut frame: FrameInit,
    ) -> Result<Option<FrameResult>, Error> {
        self.charge_new_accounts(&evm.ctx.journaled_state.inner.state)?;
        self.charge(weights::FRAME)?;
        let mut precompile = None;
        match &mut frame.frame_input {
            FrameInput::Call(call) => match weights::precompile(call.bytecode_address) {
                // A precompile checks its price before it starts, so it gets only the gas whose
                // work is left. If that is too little, it is charged for all its gas, which cannot fit.
                Some(per_gas) => {
                    precompile = Some((call.gas_limit, per_gas));
                    call.gas_limit = call.gas_limit.min(self.left.get() / per_gas);
                }
                None => self.charge_code(call.known_bytecode.0, call.known_bytecode.1.len())?,
            },
            FrameInput::Create(create) => {
                let bytes = create.init_code().len() as Work;
                self.charge(weights::CREATION + bytes * weights::INIT_CODE_BYTE)?;
            }
            FrameInput::Empty => {}
        }
        let ItemOrResult::Result(mut result) = evm.frame_init(frame)? else { return Ok(None) };
        if let (Some((gas_limit, per_gas)), FrameResult::Call(call)) = (precompile, &mut result) {
            let has_failed = call.was_precompile_called && call.result.is_halt();
            let spent = if has_failed { gas_limit } else { call.result.gas.total_gas_spent() };
            self.charge(spent * per_gas)?;
            call.result.gas = Gas::new(gas_limit);
            call.result.gas.set_spent(spent);
        }
        Ok(Some(result))
    }

    /// revm's `frame_run`, with a charge before each instruction.
    fn run_frame(
        &self,
        evm: &mut Evm<DB>,
    ) -> Result<FrameInitOrResult<<Evm<DB> as EvmTr>::Frame>, Error> {
        let (frame, context) = (evm.frame_stack.get(), &mut evm.ctx);
        let (table, gas_table) = (evm.instruction.instruction_table(), evm.instruction.gas_table());
        let interpreter = &mut frame.interpreter;
        let (mut left, mut count) = (self.left.get(), self.instructions.get());
        let end: InstructionResult = loop {
            let opcode = interpreter.bytecode.opcode();
            let (work, operands) = weights::OPCODES[opcode as usize];
            count += 1;
            let surcharge =
                Work::from(count > weights::PREDICTED_INSTRUCTIONS) * weights::MISPREDICTION;
            let Some(rest) = left.checked_sub(Work::from(work) + surcharge) else {
                return Err(OVER_LIMIT);
            };
            left = rest;
            let stepped = if let Operands::Fixed = operands {
                interpreter.step(table, gas_table, context)
            } else {
                self.left.set(left);
                self.charge(operands.work(interpreter).unwrap_or(0))?;
                let (gas, top) = (interpreter.gas.remaining(), interpreter.stack.peek(0));
                let stepped = interpreter.step(table, gas_table, context);
                if stepped.is_ok() && matches!(operands, Operands::State | Operands::ExternalCode) {
                    let address = Address::from_word(top.unwrap_or_default().into());
                    let gas = gas - interpreter.gas.remaining();
                    self.charge_reads(opcode, gas, address, &context.journaled_state.inner.state)?;
                }
                left = self.left.get();
                stepped
            };
            if let Err(end) = stepped {
                break end;
            }
        };
        self.left.set(left);
        self.instructions.set(count);
        if interpreter.bytecode.action().is_none() {
            interpreter.halt(end);
        }
        // A call or a self-destruction may have read an account.
        self.charge_new_accounts(&context.journaled_state.inner.state)?;
        let action = interpreter.take_next_action();
        let next = frame.process_next_action::<_, Error>(context, action)?;
        frame.set_finished(next.is_result());
        Ok(next)
    }

    /// Charges an instruction, which spent `gas`, for what it was the first to read.
    fn charge_reads(
        &self,
        opcode: u8,
        gas: u64,
        address: Address,
        state: &EvmState,
    ) -> Result<(), Error> {
        if matches!(opcode, SLOAD | SSTORE) {
            // These are the prices that include the surcharge for a cold slot.
            let is_cold = matches!(gas, 2_100 | 2_200 | 5_000 | 22_100);
            return self.charge(Work::from(is_cold) * weights::SLOT_READ);
        }
        if matches!(opcode, EXTCODESIZE | EXTCODECOPY)
            && let Some(info) = state.get(&address).map(|account| &account.info)
            && let Some(code) = &info.code
        {
            self.charge_code(info.code_hash, code.len())?;
        }
        self.charge_new_accounts(state)
    }
}

/// A transaction's access list and authorizations. What is listed is read at a warm price.
fn lists(tx: &TxEnv) -> Work {
    let listed = tx.access_list.iter().map(|item| 1 + item.storage_keys.len() as Work);
    listed.sum::<Work>() * LISTED + tx.authorization_list.len() as Work * weights::AUTHORIZATION
}

/// The code that a creation leaves.
fn deployment(result: &FrameResult) -> Work {
    match result {
        FrameResult::Create(created) if created.result.is_ok() => {
            created.result.output.len() as Work * weights::CODE_BYTE_WRITE
        }
        _ => 0,
    }
}

/// What sealing will spend on a transaction's writes.
fn writes(state: &EvmState) -> Work {
    let new = |is_new: bool| Work::from(is_new) * weights::NEW_STATE;
    let mut work = 0;
    for account in state.values().filter(|account| account.is_touched()) {
        let is_new = account.is_loaded_as_not_existing() && !account.is_empty();
        work += weights::ACCOUNT_WRITE + new(is_new);
        for (_, slot) in account.changed_storage_slots() {
            work += weights::SLOT_WRITE + new(slot.original_value.is_zero());
        }
    }
    work
}
