//! Planning a wave, which any thread can do while earlier ones are executed.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::Address;
use kestrel_crypto::{prefetch, prefetch_start};
use kestrel_protocol::gateway;
use kestrel_rules::meter::{LARGE, SMALL, Work};
use kestrel_rules::{BlockEnv, NotExecuted, Tx};

use super::{Action, Check, Plan, PlannedCall, Speculation, Wave};
use crate::cells::CellId;
use crate::coin::{Coin, Payment};
use crate::known_hashes::KnownHashes;
use crate::layer::{Hashed, Key, Layer};
use crate::lockstep::{self, Followed};
use crate::overlay::{Access, Overlay};
use crate::paths::Allowance;
use crate::run::run;
use crate::view::View;
use crate::{Tuning, guesses};

/// A transaction may be speculated on and then refused, which costs its sender nothing. So a wave
/// speculates no more once its transactions have used this much more work than they brought.
const MOST_HEAVY_WORK: Work = 5 * LARGE;

/// All that planning needs, besides the transactions.
#[derive(Clone)]
pub(crate) struct Planner {
    pub view: Arc<View>,
    pub env: BlockEnv,
    pub tuning: Tuning,
    /// Whether a call is planned although the state as it is would take it off every path. Money that
    /// is spent as it arrives looks like that, but so does a call that will fail.
    pub is_hopeful: bool,
}

impl Planner {
    /// Without `speculates`, it only reads for those that need the EVM. `None` if the top layer is full.
    pub fn plan(&self, txs: &[Arc<Tx>], speculates: bool) -> Option<Wave> {
        let (env, layer) = (&self.env, self.view.top());
        txs.iter().for_each(|tx| prefetch(&**tx));
        txs.iter().for_each(|tx| prefetch_start(&tx.raw));
        let mut valid = Vec::with_capacity(txs.len());
        valid.extend(txs.iter().filter_map(|tx| Some((&**tx, tx.validated(env).ok()?))));
        let mut state = Box::new(Overlay::new(self.view.clone(), env.ancestors.clone()));
        let followed = lockstep::follow(&mut state, env, &valid, self.is_hopeful)?;

        // A call along a path has its recipient's cell already.
        let recipient =
            |index: usize| valid[index].1.to().filter(|_| followed.ends[index].is_none());
        let mut addresses = Vec::<Hashed<Address>>::with_capacity(2 * valid.len());
        for (index, (tx, _)) in valid.iter().enumerate() {
            addresses.push(tx.sender.into());
            addresses.extend(recipient(index).map(Hashed::from));
        }
        let mut cells = self.view.cells_of_accounts(&addresses)?.into_iter();
        let mut hashes = guesses::read(&mut state, &valid, |index| recipient(index).is_some())?;

        let mut wave = Wave { plans: VecDeque::with_capacity(valid.len()), ..Wave::default() };
        let mut heavy_work = if speculates { 0 } else { MOST_HEAVY_WORK };
        for (index, (tx, envelope)) in valid.iter().enumerate() {
            let (sender, payee) = (cells.next()?, recipient(index).and_then(|_| cells.next()));
            let direct = Coin::of(env, envelope).and_then(|coin| match payee {
                None => Some(Action::Call(coin, wave.add_call(&followed, index, envelope)?)),
                Some(payee) if layer.cells.get(payee).value().code != 0 => None,
                Some(payee) => Some(Action::Pay(coin, Payment::of(tx.sender, envelope)?, payee)),
            });
            let action = direct.unwrap_or_else(|| {
                state.known_hashes = hashes.remove(&index);
                let is_next = layer.cells.get(sender).nonce() == tx.nonce;
                let is_due = is_next && heavy_work < MOST_HEAVY_WORK && is_worth_trying(envelope);
                let tx = is_due.then_some((tx.sender, envelope));
                heavy_work += self.speculate(tx, &mut state, &mut wave);
                Action::Evm(wave.speculations.len() as u32 - 1)
            });
            let end = followed.ends[index].as_ref().filter(|_| matches!(action, Action::Call(..)));
            let is_hoped_for = end.is_some_and(|(_, cursor, _)| cursor.is_hoped_for);
            let is_plain = match &action {
                Action::Pay(..) => true,
                Action::Call(_, call) => {
                    let path = followed.trees[usize::from(call.tree)].path(call.branch);
                    !path.contracts.contains(&gateway::ADDRESS)
                }
                Action::Evm(_) => (wave.speculations.last().and_then(|it| it.ran.as_ref()))
                    .is_some_and(|ran| ran.executed.is_plain(env.base_fee())),
            };
            let mark = Plan::mark(tx);
            wave.plans.push_back(Plan { mark, sender, is_plain, is_hoped_for, action });
        }
        wave.trees = followed.trees;
        Some(wave)
    }

    /// Adds a speculation, which is empty without a transaction. It returns the work beyond what that brought.
    fn speculate(
        &self,
        tx: Option<(Address, &TxEnvelope)>,
        state: &mut Box<Overlay>,
        wave: &mut Wave,
    ) -> Work {
        let (first, hashes): (_, KnownHashes) = (wave.checks.len(), state.known_hashes);
        state.trace.clear();
        let ran = tx.map(|(sender, tx)| run((&self.env, &self.tuning), state, sender, tx, LARGE));
        let heavy_work = match &ran {
            Some(Ok(ran)) => ran.executed.work.saturating_sub(SMALL),
            Some(Err(NotExecuted::OverLimit)) => LARGE,
            Some(Err(_)) | None => 0,
        };
        let (trace, layer) = (&state.trace, self.view.top());
        let ran = ran.and_then(Result::ok).filter(|_| {
            let keeps_code = |it: &Access<Address>| {
                it.written.is_none_or(|written| written.code_hash == it.found.code_hash)
            };
            trace.accounts.iter().all(keeps_code)
                && add_checks(layer, &trace.accounts, &mut wave.checks).is_some()
                && add_checks(layer, &trace.slots, &mut wave.checks).is_some()
        });
        wave.speculations.push(Speculation { ran, checks: first..wave.checks.len(), hashes });
        heavy_work
    }
}

/// `None` if the layer is full.
fn add_checks<K: Key>(
    layer: &Layer,
    accesses: &[Access<K>],
    checks: &mut Vec<Check>,
) -> Option<()> {
    for Access { key, found, written } in accesses {
        // Cells are never removed. So if it has none yet, its value came from under the layer.
        let cell: CellId = layer.cell_of(key, *found)?;
        let found = K::encode(layer, found, &layer.cells.get(cell).value());
        let written = written.as_ref().map(|written| K::encode(layer, written, &found));
        checks.push(Check { cell, found, written });
    }
    Some(())
}

impl Wave {
    /// For the `index`th transaction, if it came to a path's end.
    #[inline]
    fn add_call(&mut self, all: &Followed, index: usize, tx: &TxEnvelope) -> Option<PlannedCall> {
        let (tree, cursor, own) = all.ends[index].clone()?;
        let (registers, cells) = (&all.registers[own.clone()], &all.cells[own]);
        let path = all.trees[tree].path(cursor.branch);
        let allowance = Allowance::of(path, tx)?;
        let (first_cell, inputs) = (self.cells.len(), self.inputs.len());
        self.cells.extend(path.reads.iter().map(|register| cells[usize::from(*register)]));
        self.inputs.extend(path.inputs.iter().map(|register| registers[usize::from(*register)]));
        Some(PlannedCall {
            logs: path.logs(registers),
            allowance,
            tree: tree.try_into().ok()?,
            branch: cursor.branch,
            cells: first_cell.try_into().ok()?..self.cells.len().try_into().ok()?,
            inputs: inputs.try_into().ok()?,
        })
    }
}

/// Every leg moves the gateway's running hash, so no run of a call to it on revm would stand.
fn is_worth_trying(tx: &TxEnvelope) -> bool {
    tx.to().is_some_and(|to| to != gateway::ADDRESS)
}
