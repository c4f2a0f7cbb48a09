//! Watching revm run one call, with a shadow of each frame's stack and memory.
//!
//! The shadow holds expressions, and is compared with revm's own stack before every instruction.
//! Each method gives `None` for what no path can hold, and that ends the recording.

mod storage;

use std::collections::BTreeSet;
use std::ops::Range;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, KECCAK256_EMPTY, U256};
use kestrel_rules::meter::weights;
use kestrel_rules::{BlockEnv, Executed, evm};
use revm::bytecode::opcode::*;
use revm::handler::MainnetContext;
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{CallInputs, CallOutcome, Interpreter};
use revm::state::EvmState;
use revm::{InspectEvm, Inspector};

use super::program::{Binary, Gas, Input, LogShape, Operand, Path, Step, is_on_state};
use super::replay::Call;
use super::symbols::{Byte, Expression, Symbols, Word, ZERO};
use crate::coin::work_of_list;
use crate::overlay::Overlay;
use storage::Storage;

const MOST_MEMORY_BYTES: usize = 4_096;
/// A path that holds for only one value of a word is of use only if that is an offset, a length or the like.
const MOST_PINNED: u64 = u16::MAX as u64;

type Context<'a> = MainnetContext<&'a mut Overlay>;

/// The path of `tx`, which gave `executed` on this `state`.
pub(super) fn record(
    env: &BlockEnv,
    state: &mut Overlay,
    sender: Address,
    tx: &TxEnvelope,
    executed: &Executed,
) -> Option<Path> {
    let recorder = Recorder::new(Call::new(env, sender, tx), tx)?;
    let mut evm = evm::new(state).with_inspector(Watching(Some(recorder)));
    (evm.ctx.cfg.chain_id, evm.ctx.block) = (env.params.chain_id, evm::block_env(env));
    evm.inspect_one_tx(evm::tx_env(sender, tx)).ok()?;
    let mut first = executed.again(0, Vec::new());
    first.work -= work_of_list(tx)?;
    evm.inspector.0?.finish(first)
}

struct Recorder<'a> {
    call: Call<'a>,
    symbols: Symbols,
    storage: Storage,
    frames: Vec<Frame>,
    /// The frame that a call is about to start.
    callee: Option<Frame>,
    /// The instruction that is running, and the gas that its frame had spent before it.
    running: (u8, u64),
    logs: Vec<(Address, Vec<Word>, Vec<Byte>)>,
    payout: Option<Word>,
    gas: Option<Gas>,
}

struct Frame {
    /// Whose storage it uses.
    address: Address,
    caller: Word,
    value: Word,
    input: Vec<Byte>,
    /// `None` is the gas that was left, which may only be passed on to a call.
    stack: Vec<Option<Word>>,
    memory: Vec<Byte>,
    returned: Vec<Byte>,
    output: Vec<Byte>,
    /// Where its output goes in its caller's memory.
    output_at: Range<usize>,
    /// Whether it only pays the transaction's sender, who has no code.
    is_payout: bool,
    /// What its caller had spent, apart from the gas that it passed on.
    spent_before: u64,
    /// The least gas with which it gets this far.
    needed: u64,
}

impl Frame {
    fn new(address: Address, caller: Word, value: Word, input: Vec<Byte>) -> Self {
        let (stack, memory, returned, output) = Default::default();
        let (output_at, is_payout, spent_before, needed) = Default::default();
        Self {
            address,
            caller,
            value,
            input,
            stack,
            memory,
            returned,
            output,
            output_at,
            is_payout,
            spent_before,
            needed,
        }
    }

    fn memory(&mut self, range: Range<usize>) -> &mut [Byte] {
        self.memory.resize(self.memory.len().max(range.end), Byte::Known(0));
        &mut self.memory[range]
    }
}

/// `len` bytes from `offset` on, with zeros past the end.
fn padded(bytes: &[Byte], offset: U256, len: usize) -> Vec<Byte> {
    let rest = bytes.iter().copied().skip(offset.saturating_to());
    rest.chain(std::iter::repeat(Byte::Known(0))).take(len).collect()
}

impl<'a> Recorder<'a> {
    fn new(call: Call<'a>, tx: &TxEnvelope) -> Option<Self> {
        let (symbols, storage, frames, logs) = Default::default();
        let (callee, running, payout, gas) = Default::default();
        let mut this = Self { call, symbols, storage, frames, callee, running, logs, payout, gas };
        let mut input = Vec::from_iter(tx.input()[..4].iter().copied().map(Byte::Known));
        for at in (4..tx.input().len() as u16).step_by(32) {
            let word = this.input(Input::Word(at))?;
            input.extend(this.symbols.bytes(word));
        }
        let (sender, value) = (this.input(Input::Sender)?, this.input(Input::Value)?);
        // It decides who counts as paid.
        this.symbols.guard_equal(value, ZERO)?;
        this.callee = Some(Frame::new(tx.to()?, sender, value, input));
        Some(this)
    }

    fn input(&mut self, input: Input) -> Option<Word> {
        self.symbols.node(Expression::Input(input), self.call.get(input))
    }

    fn frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("instructions run in a frame")
    }

    fn pop(&mut self) -> Option<Word> {
        self.frame().stack.pop()?
    }

    fn pin(&mut self, word: Word) -> Option<U256> {
        (self.symbols.is_known(word) || self.symbols.value(word) <= MOST_PINNED).then_some(())?;
        self.symbols.pin(word)
    }

    fn pop_pinned(&mut self) -> Option<U256> {
        let word = self.pop()?;
        self.pin(word)
    }

    /// An empty range may have any offset.
    fn range(&mut self, offset: Word, len: Word) -> Option<Range<usize>> {
        let len = usize::try_from(self.pin(len)?).ok()?;
        let start = if len == 0 { 0 } else { usize::try_from(self.pin(offset)?).ok()? };
        Some(start..start.checked_add(len).filter(|end| *end <= MOST_MEMORY_BYTES)?)
    }

    fn pop_range(&mut self) -> Option<Range<usize>> {
        let (offset, len) = (self.pop()?, self.pop()?);
        self.range(offset, len)
    }

    fn pop_bytes(&mut self) -> Option<Vec<Byte>> {
        let range = self.pop_range()?;
        Some(self.frame().memory(range).to_vec())
    }

    /// Guards that the account has the code that it has now, which must be some.
    fn guard_code(&mut self, address: Address, state: &EvmState) -> Option<U256> {
        let hash = state.get(&address)?.info.code_hash;
        (hash != KECCAK256_EMPTY && weights::precompile(address).is_none()).then_some(())?;
        let word = self.symbols.node(Expression::Code(address), hash.into())?;
        self.symbols.pin(word)
    }

    fn before(&mut self, interpreter: &Interpreter) -> Option<()> {
        let (own, shadow) = (interpreter.stack.data(), &self.frames.last()?.stack);
        let top = shadow.last().copied().flatten().map(|word| self.symbols.value(word));
        let is_same = own.len() == shadow.len() && top.is_none_or(|top| own.last() == Some(&top));
        debug_assert!(is_same, "the shadow is wrong after opcode {:#x}", self.running.0);
        self.running = (interpreter.bytecode.opcode(), interpreter.gas.total_gas_spent());
        is_same.then_some(())
    }

    /// An instruction that has failed fails its frame, and that ends the recording later.
    fn after(&mut self, interpreter: &Interpreter, state: &EvmState) -> Option<()> {
        let (opcode, top) = (self.running.0, interpreter.stack.data().last().copied());
        let stack = &mut self.frame().stack;
        match opcode {
            POP => _ = stack.pop()?,
            GAS => stack.push(None),
            SSTORE => self.store(state)?,
            DUP1..=DUP16 => stack.push(*stack.iter().nth_back((opcode - DUP1).into())?),
            SWAP1..=SWAP16 => {
                let last = stack.len().checked_sub(1)?;
                stack.swap(last, last.checked_sub(usize::from(opcode - SWAP1) + 1)?);
            }
            CALL | DELEGATECALL | STATICCALL => {
                self.prepare_call(opcode, interpreter.gas.total_gas_spent())?;
            }
            _ if OpCode::new(opcode)?.outputs() == 0 => self.act(opcode, interpreter)?,
            _ => {
                let word = self.evaluate(opcode, top?, state)?;
                self.frame().stack.push(Some(word));
            }
        }
        Some(())
    }

    /// An instruction with one result, which revm has found to be `value`.
    fn evaluate(&mut self, opcode: u8, value: U256, state: &EvmState) -> Option<Word> {
        if let Some(op) = Binary::of(opcode) {
            let (a, b) = (self.pop()?, self.pop()?);
            return self.symbols.binary(op, a, b);
        }
        match opcode {
            ISZERO => self.pop().and_then(|a| self.symbols.binary(Binary::Eq, a, ZERO)),
            NOT => {
                self.pop().and_then(|a| self.symbols.binary(Binary::Xor, a, Word::Known(U256::MAX)))
            }
            CALLER => Some(self.frame().caller),
            CALLVALUE => Some(self.frame().value),
            ORIGIN => self.input(Input::Sender),
            TIMESTAMP => self.input(Input::Timestamp),
            NUMBER => self.input(Input::Number),
            CALLDATALOAD => {
                let offset = self.pop_pinned()?;
                let bytes = padded(&self.frame().input, offset, 32);
                self.symbols.join(bytes, value)
            }
            MLOAD => {
                let offset = self.pop()?;
                let range = self.range(offset, Word::Known(U256::from(32)))?;
                let bytes = self.frame().memory(range).to_vec();
                self.symbols.join(bytes, value)
            }
            KECCAK256 => {
                let bytes = self.pop_bytes()?;
                self.symbols.of_bytes(Expression::Hash, bytes, value)
            }
            SLOAD => {
                let slot = (self.frame().address, self.pop()?);
                self.storage.load(&mut self.symbols, slot, state)
            }
            EXTCODESIZE => {
                let word = self.pop()?;
                let address = Address::from_word(self.symbols.pin(word)?.into());
                self.guard_code(address, state).map(|_| Word::Known(value))
            }
            // The guards so far and the kind of call decide these, once their operands are pinned.
            PUSH0..=PUSH32
            | PC
            | MSIZE
            | ADDRESS
            | CHAINID
            | CODESIZE
            | CALLDATASIZE
            | RETURNDATASIZE
            | SDIV
            | SMOD
            | ADDMOD
            | MULMOD
            | EXP
            | SIGNEXTEND
            | BYTE
            | SAR
            | CLZ => {
                for _ in 0..OpCode::new(opcode)?.inputs() {
                    self.pop_pinned()?;
                }
                Some(Word::Known(value))
            }
            _ => None,
        }
    }

    /// An instruction with no result.
    fn act(&mut self, opcode: u8, interpreter: &Interpreter) -> Option<()> {
        match opcode {
            STOP | JUMPDEST => {}
            JUMP => _ = self.pop_pinned()?,
            JUMPI => {
                let (target, condition) = (self.pop()?, self.pop()?);
                if !self.symbols.guard_equal(condition, ZERO)? {
                    self.pin(target)?;
                }
            }
            MSTORE | MSTORE8 => {
                let (offset, word) = (self.pop()?, self.pop()?);
                let bytes =
                    self.symbols.bytes(word).split_off(if opcode == MSTORE { 0 } else { 31 });
                let range = self.range(offset, Word::Known(U256::from(bytes.len())))?;
                self.frame().memory(range).copy_from_slice(&bytes);
            }
            CALLDATACOPY | CODECOPY | RETURNDATACOPY | MCOPY => self.copy(opcode, interpreter)?,
            LOG0..=LOG4 => {
                let (address, data) = (self.frame().address, self.pop_bytes()?);
                let topics = (LOG0..opcode).map(|_| self.pop()).collect::<Option<_>>()?;
                self.logs.push((address, topics, data));
            }
            RETURN => self.frame().output = self.pop_bytes()?,
            _ => return None,
        }
        Some(())
    }

    fn store(&mut self, state: &EvmState) -> Option<()> {
        // It fails unless more than a call's stipend is left.
        let needed = self.running.1 + evm::GAS.call_stipend() + 1;
        self.frame().needed = self.frame().needed.max(needed);
        let (slot, word) = ((self.frame().address, self.pop()?), self.pop()?);
        self.storage.store(&mut self.symbols, slot, word, state)
    }

    fn copy(&mut self, opcode: u8, interpreter: &Interpreter) -> Option<()> {
        let (to, from, len) = (self.pop()?, self.pop()?, self.pop()?);
        let (range, offset) = (self.range(to, len)?, self.pin(from)?);
        let bytes = match opcode {
            CALLDATACOPY => padded(&self.frame().input, offset, range.len()),
            RETURNDATACOPY => padded(&self.frame().returned, offset, range.len()),
            MCOPY => padded(&self.frame().memory, offset, range.len()),
            _ => {
                let memory = interpreter.memory.context_memory();
                memory.get(range.clone())?.iter().copied().map(Byte::Known).collect()
            }
        };
        self.frame().memory(range).copy_from_slice(&bytes);
        Some(())
    }

    /// `spent` includes the gas that the call passes on.
    fn prepare_call(&mut self, opcode: u8, spent: u64) -> Option<()> {
        if let Some(gas) = self.frame().stack.pop()? {
            self.pin(gas)?;
        }
        let (target, value) = (self.pop()?, if opcode == CALL { self.pop()? } else { ZERO });
        let (input, output_at) = (self.pop_bytes()?, self.pop_range()?);
        let is_payout = !self.symbols.guard_equal(value, ZERO)?;
        let &mut Frame { address: own, caller, value: own_value, .. } = self.frame();
        if is_payout {
            let is_from_recipient = own == self.frames[0].address;
            let is_to_sender = target == self.input(Input::Sender)?;
            (is_from_recipient && is_to_sender && self.payout.replace(value).is_none())
                .then_some(())?;
        } else {
            self.symbols.pin(target)?;
        }
        let target = Address::from_word(self.symbols.value(target).into());
        let frame = match opcode {
            DELEGATECALL => Frame::new(own, caller, own_value, input),
            _ => Frame::new(target, Word::Known(own.into_word().into()), ZERO, input),
        };
        self.callee = Some(Frame { output_at, is_payout, spent_before: spent, ..frame });
        Some(())
    }

    fn enter(&mut self, inputs: &CallInputs, state: &EvmState) -> Option<()> {
        let mut frame = self.callee.take()?;
        if !frame.is_payout {
            // A delegation's own code is not the one that runs.
            let hash = self.guard_code(inputs.bytecode_address, state)?;
            (hash == U256::from_be_bytes(inputs.known_bytecode.0.0)).then_some(())?;
        }
        if !self.frames.is_empty() {
            frame.spent_before -=
                inputs.gas_limit - u64::from(frame.is_payout) * evm::GAS.call_stipend();
        }
        self.frames.push(frame);
        Some(())
    }

    fn leave(&mut self, outcome: &CallOutcome) -> Option<()> {
        outcome.result.is_ok().then_some(())?;
        let (Frame { output, output_at, spent_before, needed, .. }, gas) =
            (self.frames.pop()?, outcome.result.gas);
        let (spent, needed) = (gas.total_gas_spent(), needed.max(gas.total_gas_spent()));
        let Some(caller) = self.frames.last_mut() else {
            self.gas = Some(Gas { spent, refund: gas.refunded().try_into().ok()?, needed });
            return Some(());
        };
        // A call passes on all but a 64th of what is left.
        caller.needed = caller.needed.max(spent_before + needed + needed.saturating_sub(1) / 63);
        caller.memory(output_at).iter_mut().zip(&output).for_each(|(at, byte)| *at = *byte);
        caller.returned = output;
        caller.stack.push(Some(Word::Known(U256::ONE)));
        Some(())
    }

    fn finish(self, first: Executed) -> Option<Path> {
        let Self { mut symbols, storage, logs, payout, gas, .. } = self;
        let payout = symbols.operand(payout.unwrap_or(ZERO))?;
        let shape = |(address, topics, data): (_, Vec<_>, Vec<_>)| {
            let topics = topics.into_iter().map(|it| symbols.operand(it)).collect::<Option<_>>()?;
            Some(LogShape { address, topics, data: symbols.text(&data)? })
        };
        let logs: Vec<_> = logs.into_iter().map(shape).collect::<Option<_>>()?;
        let slots = storage.finish(&mut symbols)?;
        let keys = slots.iter().map(|slot| &slot.key);
        let operands = logs.iter().flat_map(|log| &log.topics).chain(keys);
        let data = logs.iter().flat_map(|log| log.data.registers());
        let can_be_planned = !operands.filter_map(Operand::register).chain(data).any(is_on_state);
        let (registers, steps) = (symbols.registers(), symbols.steps);
        let codes = steps.iter().filter_map(|step| match *step {
            Step::Code(register, address) => Some((register, address)),
            _ => None,
        });
        let (mut reads, contracts): (Vec<_>, _) = codes.unzip();
        reads.extend(slots.iter().map(|slot| slot.found));
        let computes = |step: &&Step| step.operands().into_iter().any(is_on_state);
        let on_state = Vec::from_iter(steps.iter().filter(computes).cloned());
        let results = slots.iter().filter_map(|slot| slot.written).chain([payout]);
        let needed = on_state.iter().flat_map(Step::operands);
        let needed = needed.chain(results.filter_map(|operand| operand.register()));
        let inputs = BTreeSet::from_iter(needed.filter(|register| !is_on_state(*register)));
        let (inputs, gas) = (Vec::from_iter(inputs), gas?);
        Some(Path {
            steps,
            registers,
            contracts,
            slots,
            logs,
            payout,
            gas,
            first,
            can_be_planned,
            reads,
            on_state,
            inputs,
        })
    }
}

/// `None` once the call has done something that no path can hold.
struct Watching<'a>(Option<Recorder<'a>>);

impl<'a> Watching<'a> {
    fn with(&mut self, act: impl FnOnce(&mut Recorder<'a>) -> Option<()>) {
        self.0.take_if(|recorder| act(recorder).is_none());
    }
}

impl Inspector<Context<'_>> for Watching<'_> {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut Context) {
        self.with(|it| it.before(interpreter));
    }

    fn step_end(&mut self, interpreter: &mut Interpreter, context: &mut Context) {
        self.with(|it| it.after(interpreter, &context.journaled_state.inner.state));
    }

    fn call(&mut self, context: &mut Context, inputs: &mut CallInputs) -> Option<CallOutcome> {
        self.with(|it| it.enter(inputs, &context.journaled_state.inner.state));
        None
    }

    fn call_end(&mut self, _: &mut Context, _: &CallInputs, outcome: &mut CallOutcome) {
        self.with(|it| it.leave(outcome));
    }
}
