//! A wave: some transactions that another thread has planned, so that only their arithmetic is left.
//!
//! A *plan* names the cells that its transaction uses, and has all that does not depend on their values.
//! So it holds whatever has run meanwhile, however busy those accounts are. A transaction that needs the
//! EVM is *speculated* on instead: it runs alone on the cells as they are, and its writes are used only if
//! all that it read is still the same at its turn. Whatever fails is executed as if it had no plan, so a
//! wave changes how soon a block is ready, and never the block.

mod planning;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::{Log, U256};
use kestrel_crypto::prefetch;
use kestrel_protocol::Position;
use kestrel_rules::{BlockEnv, Tx};

use crate::cells::{CellId, Value};
use crate::coin::{Coin, Payment};
use crate::known_hashes::KnownHashes;
use crate::layer::Layer;
use crate::paths::{Allowance, Registers, Tree};
use crate::run::Ran;
use crate::writes::Writes;
pub(crate) use planning::Planner;

/// How many turns early the processor is asked for a plan's cells. It is asked for the plan at twice that.
const PREFETCH_TURNS: usize = 6;

/// The plans of its valid transactions, in log order, and what they refer to.
#[derive(Default)]
pub(crate) struct Wave {
    plans: VecDeque<Plan>,
    trees: Vec<Arc<Tree>>,
    /// For each call, those of its path's contracts, and then of its slots.
    cells: Vec<CellId>,
    /// For each call, its path's inputs.
    inputs: Vec<U256>,
    speculations: Vec<Speculation>,
    checks: Vec<Check>,
}

pub(crate) struct Plan {
    /// The low half of its transaction's position, and part of its hash.
    mark: [u32; 2],
    sender: CellId,
    /// Whether its result, if it has one, is [plain](kestrel_rules::Executed::is_plain).
    is_plain: bool,
    /// Whether the state, as it was, would have taken its call off every path.
    pub is_hoped_for: bool,
    action: Action,
}

const _: () = assert!(size_of::<Plan>() <= 128);

enum Action {
    Pay(Coin, Payment, CellId),
    Call(Coin, PlannedCall),
    /// With its place among the speculations.
    Evm(u32),
}

struct PlannedCall {
    logs: Vec<Log>,
    allowance: Allowance,
    tree: u16,
    branch: u8,
    /// Where its parts of the wave's lists start.
    cells: Range<u16>,
    inputs: u16,
}

struct Speculation {
    /// `None` if it did not run, or changed an account's code.
    ran: Option<Ran>,
    checks: Range<usize>,
    hashes: KnownHashes,
}

/// What a speculation found in a cell, and what it is to write there.
struct Check {
    cell: CellId,
    found: Value,
    written: Option<Value>,
}

impl Plan {
    #[inline]
    fn mark(tx: &Tx) -> [u32; 2] {
        [tx.position.0 as u32, u32::from_ne_bytes(tx.hash.as_chunks().0[0])]
    }

    #[inline]
    fn is_for(&self, tx: &Tx) -> bool {
        self.mark == Self::mark(tx)
    }

    /// A wave is far too short for the halves to mislead.
    #[inline]
    fn is_before(&self, position: Position) -> bool {
        self.mark[0].wrapping_sub(position.0 as u32).cast_signed() < 0
    }
}

impl Wave {
    /// Asks the processor for what the first turns need.
    pub fn prefetch_start(&self, layer: &Layer) {
        self.plans.iter().take(2 * PREFETCH_TURNS).for_each(prefetch);
        prefetch(&self.cells[..]);
        self.plans.iter().take(PREFETCH_TURNS).for_each(|plan| self.prefetch_cells(plan, layer));
    }

    /// Forgets the plans before `position`.
    #[inline]
    pub fn move_to(&mut self, position: Position, layer: &Layer) {
        while self.plans.pop_front_if(|passed| passed.is_before(position)).is_some() {}
        self.plans.get(2 * PREFETCH_TURNS).into_iter().for_each(prefetch);
        if let Some(plan) = self.plans.get(PREFETCH_TURNS) {
            self.prefetch_cells(plan, layer);
        }
        // The rules read a leg from its log.
        if let Some(Plan { is_plain: false, action: Action::Call(_, call), .. }) =
            self.plans.get(PREFETCH_TURNS / 2)
        {
            call.logs.iter().for_each(|log| prefetch(log.topics()));
            call.logs.iter().for_each(|log| prefetch(&log.data.data[..]));
        }
    }

    #[inline]
    fn prefetch_cells(&self, plan: &Plan, layer: &Layer) {
        let prefetch_cell = |cell: &CellId| layer.cells.get(*cell).prefetch_value();
        prefetch_cell(&plan.sender);
        match &plan.action {
            Action::Pay(.., payee) => prefetch_cell(payee),
            Action::Call(_, call) => {
                self.cells_of(call).iter().skip(1).for_each(prefetch_cell);
                self.inputs.get(usize::from(call.inputs)).into_iter().for_each(prefetch);
                call.logs.iter().filter(|_| !plan.is_plain).for_each(prefetch);
            }
            Action::Evm(index) => {
                self.speculations.get(*index as usize + 2).into_iter().for_each(prefetch);
                let checks = self.speculations[*index as usize].checks.clone();
                self.checks.get(checks.end..checks.end + 4).into_iter().for_each(prefetch);
                self.checks[checks].iter().take(6).for_each(|it| prefetch_cell(&it.cell));
            }
        }
    }

    #[inline]
    fn cells_of(&self, call: &PlannedCall) -> &[CellId] {
        &self.cells[call.cells.start.into()..call.cells.end.into()]
    }

    /// The nonce of `tx`'s sender, if it is the next and has a plan.
    #[inline]
    pub fn next_nonce(&self, tx: &Tx, layer: &Layer) -> Option<u64> {
        let plan = self.plans.front().filter(|plan| plan.is_for(tx))?;
        Some(layer.cells.get(plan.sender).nonce())
    }

    /// Whether `tx` is the next, has its sender's next nonce, and can only have a plain result.
    #[inline]
    pub fn is_next_plain(&self, tx: &Tx, layer: &Layer) -> bool {
        self.plans.front().is_some_and(|plan| plan.is_plain)
            && self.next_nonce(tx, layer) == Some(tx.nonce)
    }

    #[inline(always)]
    pub fn take(&mut self, tx: &Tx) -> Option<Plan> {
        self.plans.pop_front_if(|plan| plan.is_for(tx))
    }

    /// Does all that [`run`](crate::run::run) would for `tx`, and stages its writes.
    #[inline(always)]
    pub fn execute(
        &mut self,
        plan: Plan,
        (env, tx): (&BlockEnv, &Tx),
        writes: &mut Writes,
        registers: &mut Registers,
    ) -> Option<Ran> {
        let Writes { top, staged, overlay, .. } = writes;
        let value = |cell| top.cells.get(cell).value();
        let (recipient, found, accounts, ran) = match plan.action {
            Action::Pay(coin, payment, payee) => {
                let found = value(payee);
                let mut accounts = [value(plan.sender), found];
                let ran = payment.settle(env, (tx.sender, &coin), &mut accounts)?;
                (payee, found, accounts, ran)
            }
            Action::Call(coin, call) => {
                let (tree, cells) = (&self.trees[usize::from(call.tree)], self.cells_of(&call));
                let inputs = &self.inputs[call.inputs.into()..];
                let path = tree.finish(call.branch, (inputs, registers), (top, cells))?;
                let found = value(cells[0]);
                let mut accounts = [value(plan.sender), found];
                let terms = (tx.sender, &coin, call.allowance);
                let ran = path.settle(env, terms, (registers, call.logs), &mut accounts)?;
                let slots = cells[path.contracts.len()..].iter().zip(path.writes(registers));
                for (cell, word) in slots {
                    if let Some(word) = word {
                        staged.push((*cell, Value { word, ..Value::default() }));
                    }
                }
                (cells[0], found, accounts, ran)
            }
            Action::Evm(index) => {
                let Speculation { ran, checks, hashes } = &mut self.speculations[index as usize];
                let checks = &self.checks[checks.clone()];
                if ran.is_none() || checks.iter().any(|it| value(it.cell) != it.found) {
                    overlay.known_hashes = *hashes;
                    return None;
                }
                staged.extend(checks.iter().filter_map(|it| Some((it.cell, it.written?))));
                return ran.take();
            }
        };
        staged.push((plan.sender, accounts[0]));
        if accounts[1].word != found.word {
            staged.push((recipient, accounts[1]));
        }
        Some(ran)
    }
}
