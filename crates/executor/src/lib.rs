//! The fast executor. It decides no rule, and gives the results of [`kestrel_rules::Serial`].
//!
//! [`Fast`] keeps a block's writes in flat tables over its parent's trie. While one thread executes,
//! rayon's threads read what the next transactions will touch, and run them speculatively.
//!
//! # Invariants
//!
//! - Reading ahead only caches the parent's values, so a wrong guess changes nothing.
//! - A speculation is used only if every value that it read is still the same.

mod aside;
mod overlay;
mod read_ahead;
mod run;
mod speculation;
mod table;

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_protocol::{Changes, Position};
use kestrel_rules::meter::{LONG, Work};
use kestrel_rules::{AccountView, BlockEnv, Executed, Executor, NotExecuted, StateView, Step, Tx};
use kestrel_state::State;

pub use overlay::account_in;
pub use read_ahead::STEPS_AHEAD;

use aside::Aside;
use overlay::{Overlay, Savepoint};
use read_ahead::ReadAhead;
use run::Ran;
use speculation::Speculations;

pub struct Fast {
    env: BlockEnv,
    state: Overlay,
    ahead: ReadAhead,
    speculations: Speculations,
    /// What the transaction that was executed last pays the operator.
    tip: U256,
    /// The moment before each commit and credit.
    savepoints: Vec<Savepoint>,
    /// The next transaction, if it is running on another thread.
    aside: Option<Aside>,
}

impl Fast {
    /// An executor over `parent`, with room for about `expected_txs` transactions.
    pub fn new(parent: State, env: BlockEnv, expected_txs: usize) -> Self {
        let state = Overlay::new(parent, env.ancestors.clone(), expected_txs);
        let (ahead, speculations, tip, savepoints) = Default::default();
        Self { env, state, ahead, speculations, tip, savepoints, aside: None }
    }

    pub fn into_changes(self) -> Changes {
        self.state.into_changes()
    }

    /// A copy of the state so far, for calls in `env`. It costs a `memcpy` of what has been touched.
    pub fn snapshot(&self, env: BlockEnv) -> PendingState {
        PendingState { state: self.state.snapshot(), env }
    }
}

impl Executor for Fast {
    fn enter(&mut self, env: &BlockEnv) {
        if *env != self.env {
            (self.ahead, self.speculations) = Default::default();
            (self.env, self.state.ancestors) = (env.clone(), env.ancestors.clone());
        }
    }

    fn hint(&mut self, position: Position, upcoming: &[&Step]) {
        self.ahead.look_at(position, upcoming, self.state.parent(), &self.env);
        while let Some((reads, speculations)) = self.ahead.take_due(position) {
            self.state.warm(&reads);
            self.speculations = speculations;
        }
    }

    fn account(&self, address: Address) -> AccountView {
        self.state.peek_account(address)
    }

    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        self.aside = None;
        let Ran { executed, tip } = match self.speculations.replay(tx, &mut self.state) {
            Some(ran) => ran,
            None => {
                run::run(&self.env, &mut self.state, tx.sender, &tx.validated(&self.env)?, limit)?
            }
        };
        self.tip = tip;
        Ok(executed)
    }

    fn execute_long(&mut self, tx: &Tx) -> Option<Result<Executed, NotExecuted>> {
        let Some(aside) = &self.aside else {
            let result = self.execute(tx, LONG);
            if !matches!(result, Err(NotExecuted::OverLimit)) {
                return Some(result);
            }
            let envelope = tx.validated(&self.env).expect("it began to run");
            self.aside = Some(Aside::start(self.snapshot(self.env.clone()), tx.sender, envelope));
            return None;
        };
        let outcome = aside.wait()?;
        (self.aside, self.tip) = (None, U256::ZERO);
        self.state.discard();
        Some(outcome.map(|(mut executed, loaded)| {
            for (address, account) in loaded.into_iter().filter(|(_, it)| it.is_touched()) {
                self.state.stage(tx.sender, address, account, &mut executed);
            }
            executed
        }))
    }

    fn commit(&mut self) {
        self.savepoints.push(self.state.savepoint());
        self.state.commit();
        self.state.credit(self.env.params.operator, self.tip);
    }

    fn credit(&mut self, address: Address, amount: U256) {
        self.savepoints.push(self.state.savepoint());
        self.state.credit(address, amount);
    }

    fn savepoint(&self) -> usize {
        self.savepoints.len()
    }

    fn rollback(&mut self, to: usize) {
        self.aside = None;
        if let Some(savepoint) = self.savepoints.drain(to..).next() {
            self.state.rollback(savepoint);
        }
    }
}

/// A pending block's state at one moment, to read on any thread while execution moves on.
pub struct PendingState {
    state: Overlay,
    env: BlockEnv,
}

impl StateView for PendingState {
    fn account(&self, address: Address) -> AccountView {
        self.state.peek_account(address)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        self.state.peek_storage(address, slot)
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.state.peek_code(hash)
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }
}
