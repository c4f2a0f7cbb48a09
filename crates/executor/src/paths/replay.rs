//! Following paths. The caller does the hashing and the reading, so that it can do that for many at once.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, U256};
use kestrel_rules::BlockEnv;

use super::program::{Input, Path, Register, Step, Text, is_on_state};
use crate::cells::CellId;
use crate::layer::{Layer, Slot};

/// The executing thread tries at most this many other paths for a call that leaves the one it was planned on.
const MOST_SIBLINGS: usize = 7;
/// A tree that has this many starts again, since most may be of no more use.
const MOST_PATHS: usize = 128;

/// All that a path can use.
pub(crate) type Registers = [U256; 1 << Register::BITS];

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
    /// Others that have the same plans. A token has one for a new holder, and one for a balance that is emptied.
    siblings: Vec<u8>,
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

#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    pub branch: u8,
    step: u16,
    is_hopeful: bool,
    /// Whether it has gone past a guard that failed.
    pub is_hoped_for: bool,
}

impl Cursor {
    /// One that `is_hopeful` stays on its path if a guard on the state would take it off all of them.
    /// It is then only good for a plan, since [`Tree::finish`] tests those guards again.
    pub fn new(is_hopeful: bool) -> Self {
        Self { branch: 0, step: 0, is_hopeful, is_hoped_for: false }
    }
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
        let branch = Branch { otherwise: vec![None; path.steps.len()], path, siblings: Vec::new() };
        Self { branches: vec![branch], registers }
    }

    /// `None` if it has that path already.
    pub(super) fn with(&self, path: Arc<Path>) -> Option<Self> {
        let mut branch = 0;
        let step = loop {
            let Branch { path: known, otherwise, .. } = &self.branches[branch];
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
            let (new, known) = tree.branches.split_last_mut()?;
            let number = known.len() as u8;
            for (other, known) in (0..).zip(known).filter(|it| it.1.path.has_plans_of(&new.path)) {
                known.siblings.extend((known.siblings.len() < MOST_SIBLINGS).then_some(number));
                new.siblings.extend((new.siblings.len() < MOST_SIBLINGS).then_some(other));
            }
        }
        Some(tree)
    }

    #[inline]
    pub fn path(&self, branch: u8) -> &Path {
        &self.branches[usize::from(branch)].path
    }

    /// Takes the steps on the state, for a call that was planned along `branch`, and returns the path that
    /// it takes now. `inputs` and `cells` start with those of [`Path::inputs`] and [`Path::reads`].
    #[inline]
    pub fn finish(
        &self,
        branch: u8,
        (inputs, registers): (&[U256], &mut Registers),
        (layer, cells): (&Layer, &[CellId]),
    ) -> Option<&Path> {
        let Branch { path, siblings, .. } = &self.branches[usize::from(branch)];
        path.inputs.iter().zip(inputs).for_each(|(own, word)| registers[usize::from(*own)] = *word);
        let mut paths = [&**path].into_iter().chain(siblings.iter().map(|it| self.path(*it)));
        paths.find(|path| {
            for (index, (own, cell)) in path.reads.iter().zip(cells).enumerate() {
                let value = layer.cells.get(*cell).value();
                registers[usize::from(*own)] = match index < path.contracts.len() {
                    true => layer.code_hash(&value).into(),
                    false => value.word,
                };
            }
            path.on_state.iter().all(|step| compute(step, registers))
        })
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
                step => match branch.otherwise[at] {
                    Some(other) => {
                        (cursor.branch, cursor.step) = (other, at as u16);
                        branch = &self.branches[usize::from(other)];
                    }
                    None if cursor.is_hopeful && is_guard_on_state(step) => {
                        cursor.is_hoped_for = true;
                    }
                    None => return None,
                },
            }
        }
    }
}

fn is_guard_on_state(step: &Step) -> bool {
    let Step::Guard(_, _, a, b) = step else { return false };
    [a, b].into_iter().filter_map(|operand| operand.register()).any(is_on_state)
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
