//! Running a call without the EVM, along a path that an earlier call took through the same code.
//!
//! Now and then a call that ran on revm is run again under a [`recorder`]. That follows how each word
//! on the stack and in memory derives from the call's input and the state, and leaves a [`Path`]: a few
//! steps of arithmetic, hashing and reading, and a *guard* for each thing that could have gone otherwise.
//! A token transfer's 400 instructions become about 30 steps.
//!
//! # Invariants
//!
//! - A call that passes a path's guards would run the same instructions on revm, on the same ranges of
//!   memory, and find the same slots cold, zero and changed. So it has the gas and the work that revm
//!   counted for the first one. No price is written here.
//! - A path names no contract but by its code's hash, and holds in any state. So all executors of a
//!   process share their paths, and which ones they know never changes a result.
//! - Whatever the recorder does not understand has no path, and whatever fails a guard runs on revm.

mod program;
mod recorder;
mod replay;
mod result;
mod symbols;

use std::cell::{Cell, RefCell};
use std::sync::{Arc, LazyLock};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::HashMap;
use alloy_primitives::{Address, U256};
use kestrel_rules::meter::{SMALL, Work};
use kestrel_rules::{BlockEnv, Executed};
use parking_lot::RwLock;

use crate::coin::{Coin, work_of_list};
use crate::overlay::Overlay;
use crate::run::Ran;
pub(crate) use program::{Path, Text};
pub(crate) use replay::{Call, Cursor, Registers, Stop, Tree};
pub(crate) use result::Allowance;

/// All paths are forgotten once they take this much memory.
const MOST_BYTES: usize = 16 << 20;
const MOST_INPUT_BYTES: usize = 1_024;
/// The work that a thread may have saved up for recording, and starts with.
const MOST_CREDIT: Work = 100_000_000;
/// After a recording has failed, its kind of call waits this many times as long for the next.
const REST_AFTER_FAILURE: u64 = 16;
const MOST_RESTING: usize = 1_024;

static LIBRARY: LazyLock<RwLock<Library>> = LazyLock::new(Default::default);

thread_local! {
    static CREDIT: Cell<Work> = const { Cell::new(MOST_CREDIT) };
    /// For how many more calls each of these kinds is not recorded.
    static RESTING: RefCell<HashMap<Kind, u64>> = RefCell::default();
}

#[derive(Default)]
struct Library {
    trees: HashMap<Kind, Arc<Tree>>,
    bytes: usize,
}

/// What calls must share to share a path, apart from its guards.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Kind {
    to: Address,
    selector: [u8; 4],
    input_bytes: usize,
    version: u32,
    chain_id: u64,
    /// Its account is warm from the start.
    operator: Address,
}

impl Kind {
    /// `None` for a transaction that can have no path.
    pub fn of(env: &BlockEnv, tx: &TxEnvelope) -> Option<Self> {
        let (selector, words) = tx.input().split_first_chunk()?;
        (words.len() % 32 == 0 && words.len() <= MOST_INPUT_BYTES).then_some(())?;
        work_of_list(tx)?;
        Some(Self {
            to: tx.to()?,
            selector: *selector,
            input_bytes: tx.input().len(),
            version: env.version,
            chain_id: env.params.chain_id,
            operator: env.params.operator,
        })
    }

    pub fn tree(&self) -> Option<Arc<Tree>> {
        LIBRARY.read().trees.get(self).cloned()
    }
}

/// Runs `tx` if it takes one of the `tree`'s paths, and leaves its writes in the trace, which starts
/// with its sender.
pub(crate) fn run(
    tree: &Tree,
    env: &BlockEnv,
    state: &mut Overlay,
    tx: &TxEnvelope,
) -> Option<Ran> {
    let sender = state.trace.accounts[0].key.key;
    let call = Call::new(env, sender, tx);
    let (mut cursor, mut registers) = (Cursor::new(false), vec![U256::ZERO; tree.registers()]);
    let path = loop {
        let (register, value) = match tree.resume(&mut cursor, &mut registers, &call)? {
            Stop::Hash(register, text) => (register, text.hash(&registers)),
            Stop::Slot(register, slot) => (register, state.read_slot(slot)),
            Stop::Code(register, address) => {
                let at = state.read_account(address);
                (register, state.trace.accounts[at].found.code_hash.into())
            }
            Stop::End(path) => break path,
        };
        registers[usize::from(register)] = value;
    };
    let (coin, allowance) = (Coin::of(env, tx)?, Allowance::of(path, tx)?);
    let ran = state.trace.settle([sender, path.contracts[0]], |both| {
        path.settle(env, (sender, &coin, allowance), (&registers, path.logs(&registers)), both)
    })?;
    state.trace.slots.clear();
    path.list_slots(&registers, &mut state.trace.slots);
    Some(ran)
}

/// May record the path of `tx`, which has just run on revm, and left its writes in the trace.
///
/// That takes several times as long as running it, and no transaction pays for it. So each run on revm
/// earns its work, and a recording costs `price` times that. Common calls are then the first to be learnt.
pub(crate) fn learn(
    (kind, price): (Kind, u64),
    env: &BlockEnv,
    state: &mut Overlay,
    tx: &TxEnvelope,
    executed: &Executed,
) {
    // So that trying a path never takes longer than the work that any transaction brings.
    if !executed.success || executed.work > SMALL {
        return;
    }
    // A payout would run that code.
    if state.trace.accounts[0].found.has_code() {
        return;
    }
    // The cells may have changed since, so every further run must find what the first one did.
    if !state.trace.is_searched_whole() {
        return;
    }
    let credit = MOST_CREDIT.min(CREDIT.get() + executed.work);
    let rest = credit.checked_sub(price * executed.work).filter(|_| !is_resting(kind));
    CREDIT.set(rest.unwrap_or(credit));
    if rest.is_none() {
        return;
    }
    let on_revm = state.trace.clone();
    let sender = on_revm.accounts[0].key.key;
    let path = recorder::record(env, state, sender, tx, executed).map(Arc::new);
    // A path must at least repeat the call from which it was made.
    let mut is_faithful = |path: &Arc<Path>| {
        state.trace.forget_writes();
        let again = run(&Tree::of(path.clone()), env, state, tx)?.executed;
        let is_same = (again.gas_used, again.work) == (executed.gas_used, executed.work)
            && again.logs == executed.logs
            && state.trace.has_writes_of(&on_revm);
        debug_assert!(is_same, "a path does not repeat {tx:?}");
        is_same.then_some(())
    };
    match path.filter(|path| is_faithful(path).is_some()) {
        Some(path) => LIBRARY.write().add(kind, path),
        None => RESTING.with_borrow_mut(|resting| {
            if resting.len() >= MOST_RESTING {
                resting.clear();
            }
            resting.insert(kind, REST_AFTER_FAILURE * price);
        }),
    }
    state.trace = on_revm;
}

/// Counts one call of a kind whose last recording failed, and says whether it is still to be left alone.
fn is_resting(kind: Kind) -> bool {
    RESTING.with_borrow_mut(|resting| {
        resting.get_mut(&kind).filter(|calls| **calls > 0).map(|calls| *calls -= 1).is_some()
    })
}

impl Library {
    fn add(&mut self, kind: Kind, path: Arc<Path>) {
        if self.bytes >= MOST_BYTES {
            *self = Self::default();
        }
        let tree = match self.trees.get(&kind) {
            Some(tree) => tree.with(path.clone()),
            None => Some(Tree::of(path.clone())),
        };
        if let Some(tree) = tree {
            self.bytes += path.bytes();
            self.trees.insert(kind, Arc::new(tree));
        }
    }
}
