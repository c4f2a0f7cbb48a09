//! geth's tracers, from revm-inspectors, with a bound on what they may record.
//!
//! Gas does not bound a trace: a loop that costs a few gas a step has each step copy its whole stack
//! and memory. So each event is charged about its size in the reply before the tracer sees it.

use alloy_primitives::{
    Address, Log, U256,
    map::{AddressMap, HashSet},
};
use alloy_rpc_types_trace::geth::{GethDebugTracingOptions, GethTrace, PreStateFrame};
use kestrel_rules::StateView;
use revm::Inspector;
use revm::bytecode::opcode::{KECCAK256, SELFDESTRUCT, SLOAD, SSTORE};
use revm::context::{
    ContextTr, JournalEntry, JournalTr, Transaction, TxEnv, result::ResultAndState,
};
use revm::inspector::JournalExt;
use revm::interpreter::interpreter_types::{Jumps, LoopControl, MemoryTr};
use revm::interpreter::{
    CallInputs, CallOutcome, CreateInputs, CreateOutcome, InstructionResult, Interpreter,
    InterpreterResult,
};
use revm::primitives::eip7702::{PER_AUTH_BASE_COST, PER_EMPTY_ACCOUNT_COST};
use revm::state::EvmState;
use revm_inspectors::tracing::{
    DebugInspector, DebugInspectorError, TracingInspectorConfig, TransactionContext,
};

use super::{CallError, Diverges, overlay::Overlay};

const STEP_BYTES: usize = 128;
const STACK_ITEM_BYTES: usize = 48;
const SLOT_BYTES: usize = 136;
/// A call or a log, besides its data.
const FRAME_BYTES: usize = 400;

#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error(
        "this node has callTracer, flatCallTracer, prestateTracer, 4byteTracer, erc7562Tracer, \
         muxTracer and noopTracer, and with none it lists the opcodes; it runs no JavaScript"
    )]
    UnknownTracer,
    #[error("{0}")]
    BadConfig(String),
    #[error("the trace is too large")]
    TooLarge,
    #[error(transparent)]
    Call(#[from] CallError),
    #[error(transparent)]
    Diverges(#[from] Diverges),
}

/// Traces one run. The default is off.
#[derive(Default)]
pub struct Tracer {
    /// `None` too once the trace is too large. The run then goes on unwatched.
    inspector: Option<Box<DebugInspector>>,
    left_bytes: usize,
    /// What it records of each step, if anything.
    steps: Option<TracingInspectorConfig>,
    steps_seen: u64,
    /// A step that reads or writes storage lists all its contract's slots so far.
    slots: AddressMap<HashSet<U256>>,
    /// The contract, the heir and the balance of the `SELFDESTRUCT` that is running. revm
    /// reports one only if it changes something, and geth lists them all.
    bequest: Option<(Address, Address, U256)>,
    /// The transaction's refund at the last step, and where each open frame began. revm counts only
    /// a frame's own.
    refund: i64,
    outer_refunds: Vec<i64>,
    trace: Option<GethTrace>,
}

impl Tracer {
    pub fn new(options: &GethDebugTracingOptions, most_bytes: usize) -> Result<Self, TraceError> {
        let inspector = DebugInspector::new(options.clone()).map_err(|error| match error {
            DebugInspectorError::UnsupportedTracer | DebugInspectorError::JsTracerNotEnabled => {
                TraceError::UnknownTracer
            }
            other => TraceError::BadConfig(other.to_string()),
        })?;
        let steps = match &inspector {
            DebugInspector::Default(it, _) | DebugInspector::Erc7562Tracer(it, _) => {
                Some(*it.config())
            }
            _ => None,
        };
        let inspector = Some(inspector.into());
        Ok(Self { inspector, left_bytes: most_bytes, steps, ..Self::default() })
    }

    /// Gives the inspector, unless this many more bytes are too many.
    fn charge(&mut self, bytes: usize) -> Option<&mut DebugInspector> {
        match self.left_bytes.checked_sub(bytes) {
            Some(left) => self.left_bytes = left,
            None => (self.inspector, self.steps) = (None, None),
        }
        self.inspector.as_deref_mut()
    }

    fn step_bytes(&mut self, config: TracingInspectorConfig, step: &Interpreter) -> usize {
        self.steps_seen += 1;
        if config.step_limit.is_some_and(|limit| self.steps_seen > limit.get()) {
            return 0;
        }
        let mut slots = 0;
        if config.record_state_diff && matches!(step.bytecode.opcode(), SLOAD | SSTORE) {
            let seen = self.slots.entry(step.input.target_address).or_default();
            seen.extend(step.stack.peek(0));
            slots = seen.len();
        }
        let only_if = |is_recorded: bool, count: usize| if is_recorded { count } else { 0 };
        let stack = only_if(config.record_stack_snapshots.is_full(), step.stack.len());
        let memory = only_if(config.record_memory_snapshots, step.memory.size());
        let returned = only_if(config.record_returndata_snapshots, step.return_data.0.len());
        let recorded =
            STEP_BYTES + stack * STACK_ITEM_BYTES + slots * SLOT_BYTES + 2 * (memory + returned);
        recorded.saturating_add(self.preimage_bytes(step).saturating_mul(2))
    }

    /// `erc7562Tracer` lists what each hash was asked to cover, even if it had no gas for that.
    fn preimage_bytes(&self, step: &Interpreter) -> usize {
        match (self.inspector.as_deref(), step.bytecode.opcode(), step.stack.peek(1)) {
            (Some(DebugInspector::Erc7562Tracer(..)), KECCAK256, Ok(size)) => size.saturating_to(),
            _ => 0,
        }
    }

    /// Gives the inspector, for the end of a call or a creation.
    fn end_frame(&mut self, end: &InterpreterResult) -> Option<&mut DebugInspector> {
        self.outer_refunds.pop();
        self.charge(2 * end.output.len())
    }

    fn outer_refund(&self) -> i64 {
        self.outer_refunds.last().copied().unwrap_or(0)
    }

    /// Ends the run of `tx` on `before`.
    pub(super) fn finish(
        &mut self,
        place: Option<TransactionContext>,
        tx: &TxEnv,
        done: &ResultAndState,
        mut before: &Overlay,
    ) {
        let lists_code = matches!(
            self.inspector.as_deref(),
            Some(DebugInspector::PreStateTracer(..) | DebugInspector::Mux(..))
        );
        let reached = done.state.keys().filter(|_| lists_code);
        let code_bytes = reached.map(|address| 2 * before.code(*address).len()).sum();
        let block = &before.block;
        self.trace = self.charge(code_bytes).map(|inspector| {
            let trace = inspector.get_result(place, tx, block, done, &mut before);
            let mut trace = trace.expect("only a database or JavaScript could fail");
            clear_undone_logs(&mut trace);
            show_cleared_code(&mut trace, &done.state);
            trace
        });
    }

    pub(super) fn take_trace(&mut self) -> Result<GethTrace, TraceError> {
        self.trace.take().ok_or(TraceError::TooLarge)
    }
}

/// geth lists no log that a failure undid. revm-inspectors does likewise in every frame but the
/// outermost.
fn clear_undone_logs(trace: &mut GethTrace) {
    match trace {
        GethTrace::CallTracer(frame) if frame.error.is_some() => frame.logs.clear(),
        GethTrace::Erc7562Tracer(frame) if frame.error.is_some() => frame.logs.clear(),
        GethTrace::MuxTracer(traces) => traces.0.values_mut().for_each(clear_undone_logs),
        _ => {}
    }
}

/// revm-inspectors leaves empty code out of a diff, so a revoked delegation would look unchanged.
fn show_cleared_code(trace: &mut GethTrace, after: &EvmState) {
    match trace {
        GethTrace::PreStateTracer(PreStateFrame::Diff(diff)) => {
            for (address, post) in &mut diff.post {
                let had_code = diff.pre.get(address).is_some_and(|pre| pre.code.is_some());
                if had_code && after.get(address).is_some_and(|it| it.info.is_empty_code_hash()) {
                    post.code = Some(Default::default());
                }
            }
        }
        GethTrace::MuxTracer(traces) => {
            traces.0.values_mut().for_each(|it| show_cleared_code(it, after))
        }
        _ => {}
    }
}

/// What EIP-7702 has refunded before the first frame: some gas for each authorization that took effect
/// on an account which existed. geth counts that at once, and revm only after the last step.
fn delegations_refund(context: &impl ContextTr<Journal: JournalExt>) -> i64 {
    let (journal, sender) = (context.journal_ref(), context.tx().caller());
    let mut delegated = HashSet::<Address>::default();
    let is_refunded = |entry: &&JournalEntry| {
        let JournalEntry::CodeChange { address, .. } = entry else { return false };
        // The sender's nonce has risen by then, so it exists even if it never had before.
        !delegated.insert(*address)
            || *address == sender
            || !journal.evm_state()[address].is_loaded_as_not_existing()
    };
    let refunded = journal.journal().iter().filter(is_refunded).count() as u64;
    (refunded * (PER_EMPTY_ACCOUNT_COST - PER_AUTH_BASE_COST)) as i64
}

impl<Context: ContextTr<Journal: JournalExt>> Inspector<Context> for Tracer {
    fn initialize_interp(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        self.inspector.iter_mut().for_each(|it| it.initialize_interp(interpreter, context));
    }

    #[inline]
    fn step(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        if interpreter.bytecode.opcode() == SELFDESTRUCT
            && let Ok(heir) = interpreter.stack.peek(0)
        {
            let contract = interpreter.input.target_address;
            let balance = context.journal_ref().evm_state()[&contract].info.balance;
            self.bequest = Some((contract, Address::from_word(heir.into()), balance));
        }
        if let Some(config) = self.steps {
            let bytes = self.step_bytes(config, interpreter);
            let own_refund = interpreter.gas.refunded();
            self.refund = self.outer_refund() + own_refund;
            interpreter.gas.set_refund(self.refund);
            self.charge(bytes).into_iter().for_each(|it| it.step(interpreter, context));
            interpreter.gas.set_refund(own_refund);
        }
    }

    #[inline]
    fn step_end(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        if self.steps.is_some() {
            self.inspector.iter_mut().for_each(|it| it.step_end(interpreter, context));
        }
        if let Some((contract, heir, balance)) = self.bequest.take()
            && interpreter.bytecode.instruction_result() == Some(InstructionResult::SelfDestruct)
            && let Some(inspector) = self.charge(FRAME_BYTES)
        {
            Inspector::<Context>::selfdestruct(inspector, contract, heir, balance);
        }
    }

    fn log(&mut self, context: &mut Context, log: Log) {
        if let Some(inspector) = self.charge(FRAME_BYTES + 2 * log.data.data.len()) {
            inspector.log(context, log);
        }
    }

    fn call(&mut self, context: &mut Context, call: &mut CallInputs) -> Option<CallOutcome> {
        if self.outer_refunds.is_empty() {
            self.refund = delegations_refund(context);
        }
        self.outer_refunds.push(self.refund);
        self.charge(FRAME_BYTES + 2 * call.input.len())?.call(context, call)
    }

    fn call_end(&mut self, context: &mut Context, call: &CallInputs, end: &mut CallOutcome) {
        if let Some(inspector) = self.end_frame(&end.result) {
            inspector.call_end(context, call, end);
        }
    }

    fn create(&mut self, context: &mut Context, call: &mut CreateInputs) -> Option<CreateOutcome> {
        self.outer_refunds.push(self.refund);
        self.charge(FRAME_BYTES + 2 * call.init_code().len())?.create(context, call)
    }

    fn create_end(&mut self, context: &mut Context, call: &CreateInputs, end: &mut CreateOutcome) {
        if let Some(inspector) = self.end_frame(&end.result) {
            inspector.create_end(context, call, end);
        }
    }
}
