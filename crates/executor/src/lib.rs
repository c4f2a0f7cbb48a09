//! The fast executor. It decides no rule, and gives the results of [`kestrel_rules::Serial`].
//!
//! [`Fast`] keeps a block's writes in layers over a trie. While one thread executes, others run the
//! next transactions speculatively on all but the newest layers. That thread then only has to look
//! for each value that was read among the last few thousand writes, which fit in its own cache.
//!
//! Payments need no EVM, and nor do calls that take one of the [`paths`] that it has learnt.
//!
//! # Invariants
//!
//! - A layer never changes once it is frozen. Merging layers, or hashing them into the trie, changes
//!   no value that can be read.
//! - A speculation is used as it is only if every value that it read is still the same.
//! - So how far other threads have come never changes a result.

mod ahead;
mod aside;
mod coin;
mod guesses;
mod known_hashes;
mod layer;
mod lockstep;
mod overlay;
mod paths;
mod run;
mod speculation;
mod table;
mod view;
mod writes;

use std::sync::Arc;

use alloy_primitives::{Address, U256};
use kestrel_protocol::{Changes, Position};
use kestrel_rules::meter::{LONG, Work};
use kestrel_rules::{AccountView, BlockEnv, Executed, Executor, NotExecuted, Step, Tx};

pub use ahead::STEPS_AHEAD;
pub use aside::set_up_long_thread;
pub use view::{Unhashed, View, account_in};

use ahead::Ahead;
use aside::Aside;
use run::Ran;
use speculation::Speculations;
use table::Hashed;
use writes::Writes;

/// Sizes that change no result. Tests make them small, so that short blocks take every path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// A layer is frozen at this size.
    pub layer_entries: usize,
    pub batch_steps: usize,
    /// At most [`STEPS_AHEAD`].
    pub steps_ahead: usize,
    /// The executing thread makes every speculation itself, so that a test can repeat them exactly.
    pub always_speculates: bool,
    /// About one in so many calls that run on the EVM is recorded as a path, and with 0 each is.
    pub price_of_learning: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            layer_entries: 4096,
            batch_steps: 128,
            steps_ahead: STEPS_AHEAD,
            always_speculates: false,
            price_of_learning: 256,
        }
    }
}

pub struct Fast {
    env: BlockEnv,
    tuning: Tuning,
    operator: Hashed<Address>,
    writes: Writes,
    ahead: Ahead,
    /// Those of the batch whose turn has come.
    speculations: Speculations,
    /// What the transaction that was executed last pays the operator.
    tip: U256,
    /// The next transaction, if it is running on another thread.
    aside: Option<Aside>,
    without_evm: u64,
}

impl Fast {
    pub fn new(parent: Arc<Unhashed>, env: BlockEnv, tuning: Tuning) -> Self {
        let (writes, operator) =
            (Writes::new(parent, env.ancestors.clone()), env.params.operator.into());
        let (ahead, speculations, tip) = Default::default();
        Self {
            env,
            tuning,
            operator,
            writes,
            ahead,
            speculations,
            tip,
            aside: None,
            without_evm: 0,
        }
    }

    /// How many transactions it has executed without the EVM.
    pub fn without_evm(&self) -> u64 {
        self.without_evm
    }

    /// The state so far. It shares all but the last few thousand writes.
    pub fn snapshot(&self) -> View {
        self.writes.snapshot()
    }

    /// Frees the writes that have been hashed, and says whether any are still being hashed.
    pub fn is_hashing(&mut self) -> bool {
        self.writes.take_results();
        self.writes.is_hashing()
    }

    /// The state so far, to hash on any thread. Execution may go on, and a later call then leaves
    /// only the later writes to hash.
    pub fn unhashed(&mut self) -> Arc<Unhashed> {
        self.writes.unhashed()
    }

    fn forget_speculations(&mut self) {
        (self.ahead, self.speculations) = Default::default();
    }
}

impl Executor for Fast {
    fn enter(&mut self, env: &BlockEnv) {
        if *env != self.env {
            self.forget_speculations();
            (self.env, self.operator) = (env.clone(), env.params.operator.into());
            self.writes.overlay.ancestors = env.ancestors.clone();
        }
    }

    fn hint(&mut self, position: Position, upcoming: &[&Step]) {
        self.writes.freeze_if_full(&self.tuning);
        self.ahead.look_at((position, upcoming), &self.writes, (&self.env, &self.tuning));
        while let Some((speculations, frozen)) = self.ahead.take_due(position, &self.tuning) {
            self.speculations = speculations;
            self.writes.compare_with(frozen);
        }
        self.speculations.move_to(position);
    }

    fn account(&self, address: Address) -> AccountView {
        match self.speculations.next_sender().filter(|read| read.key.key == address) {
            Some(read) => self.writes.since(&read.key).unwrap_or(read.found),
            None => self.writes.overlay.peek_account(&address.into()),
        }
    }

    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        self.aside = None;
        self.writes.overlay.trace.clear();
        let Ran { executed, tip, is_on_evm } = match self.speculations.replay(tx, &mut self.writes)
        {
            Some(ran) => ran,
            None => {
                let envelope = tx.validated(&self.env)?;
                run::run(
                    (&self.env, &self.tuning),
                    &mut self.writes.overlay,
                    tx.sender,
                    &envelope,
                    limit,
                )?
            }
        };
        self.tip = tip;
        self.without_evm += u64::from(!is_on_evm);
        Ok(executed)
    }

    fn execute_long(&mut self, tx: &Tx, limit: Work) -> Option<Result<Executed, NotExecuted>> {
        let Some(aside) = &self.aside else {
            let result = self.execute(tx, limit.min(LONG));
            if limit <= LONG || !matches!(result, Err(NotExecuted::OverLimit)) {
                return Some(result);
            }
            let envelope = tx.validated(&self.env).expect("it began to run");
            let state = self.snapshot().in_block(self.env.clone());
            self.aside = Some(Aside::start(state, tx.sender, envelope, limit));
            return None;
        };
        let (outcome, overlay) = (aside.wait()?, &mut self.writes.overlay);
        (self.aside, self.tip) = (None, U256::ZERO);
        overlay.trace.clear();
        Some(outcome.map(|(mut executed, loaded)| {
            for (address, account) in loaded.into_iter().filter(|(_, it)| it.is_touched()) {
                overlay.stage(tx.sender, address, account, &mut executed);
            }
            executed
        }))
    }

    fn commit(&mut self) {
        self.writes.commit();
        self.writes.credit(self.operator, self.tip);
    }

    fn credit(&mut self, address: Address, amount: U256) {
        self.writes.credit(address.into(), amount);
    }

    fn install(&mut self, changes: Changes) {
        self.writes.install(changes);
    }

    fn savepoint(&self) -> usize {
        self.writes.savepoint()
    }

    fn rollback(&mut self, to: usize) {
        self.aside = None;
        self.forget_speculations();
        self.writes.rollback(to);
    }
}
