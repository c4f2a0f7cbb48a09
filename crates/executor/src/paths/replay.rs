//! Following paths. The caller does the hashing and the reading, so that it can do that for many at once.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Log, U256};
use kestrel_rules::{BlockEnv, Executed, evm};

use super::program::{Input, Path, Register, Step, Text};
use crate::coin::{Coin, access_list, work_of_list};
use crate::layer::Slot;
use crate::overlay::{Access, Trace};

/// A tree that has this many starts again, since most may be of no more use.
const MOST_PATHS: usize = 128;

/// The paths of one kind of call. They share their steps up to the first guard at which they part.
#[derive(Clone)]
pub(crate) struct Tree {
    branches: Vec<Branch>,
    registers: usize,
}

#[derive(Clone)]
struct Branch {
    path: Arc<Path>,
    /// For each step, a later branch with the same steps before it, to try if this one's guard fails.
    otherwise: Vec<Option<u8>>,
}

pub(crate) struct Call<'a> {
    sender: Address,
    value: U256,
    input: &'a [u8],
    timestamp: u64,
    number: u64,
}

impl<'a> Call<'a> {
    pub fn new(env: &BlockEnv, sender: Address, tx: &'a TxEnvelope) -> Self {
        let (timestamp, number) = (env.timestamp, env.number());
        Self { sender, value: tx.value(), input: tx.input(), timestamp, number }
    }

    #[inline]
    pub(super) fn get(&self, input: Input) -> U256 {
        match input {
            Input::Word(at) => U256::from_be_slice(&self.input[at.into()..][..32]),
            Input::Sender => self.sender.into_word().into(),
            Input::Value => self.value,
            Input::Timestamp => U256::from(self.timestamp),
            Input::Number => U256::from(self.number),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    branch: u8,
    step: u16,
}

/// What the caller must put in a register before it resumes, or the path that the call has taken.
pub(crate) enum Stop<'a> {
    Hash(Register, &'a Text),
    Slot(Register, Slot),
    Code(Register, Address),
    End(&'a Arc<Path>),
}

impl Tree {
    pub(super) fn of(path: Arc<Path>) -> Self {
        let registers = path.registers;
        Self { branches: vec![Branch { otherwise: vec![None; path.steps.len()], path }], registers }
    }

    /// `None` if it has that path already.
    pub(super) fn with(&self, path: Arc<Path>) -> Option<Self> {
        let mut branch = 0;
        let step = loop {
            let Branch { path: known, otherwise } = &self.branches[branch];
            let step = known.steps.iter().zip(&path.steps).position(|(a, b)| a != b)?;
            match otherwise[step] {
                Some(later) => branch = later.into(),
                None => break step,
            }
        };
        let mut tree = Self::of(path);
        if self.branches.len() < MOST_PATHS {
            tree.branches.splice(..0, self.branches.iter().cloned());
            tree.branches[branch].otherwise[step] = Some(self.branches.len() as u8);
            tree.registers = tree.registers.max(self.registers);
        }
        Some(tree)
    }

    /// How many a call needs.
    pub fn registers(&self) -> usize {
        self.registers
    }

    /// `None` if the call has left every path.
    #[inline]
    pub fn resume(
        &self,
        cursor: &mut Cursor,
        registers: &mut [U256],
        call: &Call,
    ) -> Option<Stop<'_>> {
        let mut branch = &self.branches[usize::from(cursor.branch)];
        loop {
            let at = usize::from(cursor.step);
            let Some(step) = branch.path.steps.get(at) else {
                return Some(Stop::End(&branch.path));
            };
            cursor.step += 1;
            match step {
                Step::Input(register, input) => {
                    registers[usize::from(*register)] = call.get(*input);
                }
                Step::Hash(register, text) => return Some(Stop::Hash(*register, text)),
                Step::Slot(register, address, key) => {
                    return Some(Stop::Slot(*register, (*address, *key.get(registers))));
                }
                Step::Code(register, address) => return Some(Stop::Code(*register, *address)),
                step if compute(step, registers) => {}
                _ => {
                    *cursor = Cursor { branch: branch.otherwise[at]?, step: at as u16 };
                    branch = &self.branches[usize::from(cursor.branch)];
                }
            }
        }
    }
}

/// Takes a step that needs only the registers. False for a guard that fails.
#[inline(always)]
fn compute(step: &Step, registers: &mut [U256]) -> bool {
    let (register, value) = match step {
        Step::Guard(result, test, a, b) => {
            return test.holds(a.get(registers), b.get(registers)) == *result;
        }
        Step::Binary(register, op, a, b) => {
            (register, op.apply(a.get(registers), b.get(registers)))
        }
        Step::Join(register, text) => (register, text.word(registers)),
        Step::Hash(register, text) => (register, text.hash(registers)),
        Step::Input(..) | Step::Slot(..) | Step::Code(..) => unreachable!("it needs more"),
    };
    registers[usize::from(*register)] = value;
    true
}

impl Path {
    /// What a call that has come to this path's end does, if its gas and its access list allow.
    pub fn result(
        &self,
        registers: &[U256],
        env: &BlockEnv,
        sender: Address,
        tx: &TxEnvelope,
    ) -> Option<(Executed, Coin)> {
        // Such an account would be warm, and so might its slots.
        if access_list(tx).iter().any(|item| self.contracts.contains(&item.address)) {
            return None;
        }
        let initial = evm::initial_gas(tx);
        (initial.initial_total_gas() + self.gas.needed <= tx.gas_limit()).then_some(())?;
        let gas_used = evm::gas_used(initial, self.gas.spent, self.gas.refund);
        let logs = self.logs.iter().map(|log| {
            let topics = log.topics.iter().map(|topic| B256::from(*topic.get(registers)));
            Log::new_unchecked(log.address, topics.collect(), log.data.to_vec(registers).into())
        });
        let mut executed = self.first.again(gas_used, logs.collect());
        executed.work += work_of_list(tx)?;
        let coin =
            Coin::new(env, [sender, self.contracts[0]], tx, gas_used, *self.payout.get(registers));
        coin.record(&mut executed);
        Some((executed, coin))
    }

    /// Appends what the call has read and is to write.
    pub fn list_slots(&self, registers: &[U256], all: &mut Vec<Access<Slot>>) {
        all.extend(self.slots.iter().map(|slot| Access {
            key: (slot.address, *slot.key.get(registers)).into(),
            found: registers[usize::from(slot.found)],
            written: slot.written.as_ref().map(|value| *value.get(registers)),
        }));
    }

    /// Works out the writes to storage again, for a call that came to this path's end on an older state.
    /// `trace` has its sender, [`Path::contracts`] and [`Path::list_slots`], with their present values.
    /// `None` if it would take another path now, or have another [result](Path::result).
    #[inline]
    pub fn mend(&self, registers: &mut [U256], trace: &mut Trace) -> Option<()> {
        let (mut contracts, mut slots) = (trace.accounts[1..].iter(), trace.slots.iter());
        for step in self.on_state.as_ref()? {
            match step {
                Step::Slot(register, ..) => registers[usize::from(*register)] = slots.next()?.found,
                Step::Code(register, _) => {
                    registers[usize::from(*register)] = contracts.next()?.found.code_hash.into();
                }
                step => compute(step, registers).then_some(())?,
            }
        }
        for (access, slot) in trace.slots.iter_mut().zip(&self.slots) {
            access.written = slot.written.as_ref().map(|value| *value.get(registers));
        }
        Some(())
    }
}
