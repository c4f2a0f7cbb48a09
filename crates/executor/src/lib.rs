//! The fast executor. It decides no rule, and gives the results of [`kestrel_rules::Serial`].
//!
//! [`Fast`] keeps each account and slot that a block uses in one of its [`cells`], over a trie. While one
//! thread executes, others plan the next transactions in [waves](wave): they decode, hash and find the
//! cells. Payments, and calls that take one of the [`paths`] that it has learnt, then need no EVM, and
//! leave only their arithmetic to that thread.
//!
//! # Invariants
//!
//! - A cell starts with the value under its layer, so adding one changes no value that can be read.
//!   Nor does hashing a frozen layer into the trie.
//! - Whatever another thread has read in a cell is tested again, or read again, by the executing thread.
//! - So how far other threads have come never changes a result.

mod ahead;
mod aside;
mod cells;
mod coin;
mod guesses;
mod known_hashes;
mod layer;
mod lockstep;
mod overlay;
mod paths;
mod run;
mod view;
mod wave;
mod writes;

use std::sync::Arc;

use alloy_consensus::Transaction;
use alloy_primitives::{Address, U256};
use kestrel_protocol::{Changes, Position};
use kestrel_rules::meter::{LONG, Work};
use kestrel_rules::{AccountView, BlockEnv, Executed, Executor, NotExecuted, Plain, Step, Tx};

pub use ahead::STEPS_AHEAD;
pub use aside::set_up_long_thread;
pub use view::{Unhashed, View, account_in};

use ahead::Ahead;
use aside::Aside;
use paths::Registers;
use run::Ran;
use wave::{Planner, Wave};
use writes::Writes;

/// How far [`Fast::hope`] goes either way.
const MOST_HOPE: i32 = 256;

/// Sizes that change no result. Tests make them small, so that short blocks take every path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// A layer has room for about this many cells at most.
    pub layer_entries: usize,
    /// The steps in a wave.
    pub batch_steps: usize,
    /// At most [`STEPS_AHEAD`].
    pub steps_ahead: usize,
    /// The executing thread plans and speculates itself, so that a test can repeat them exactly.
    pub always_speculates: bool,
    /// About one in so many calls that run on the EVM is recorded as a path, and with 0 each is.
    pub price_of_learning: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            layer_entries: layer::MOST_ROOM,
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
    writes: Writes,
    ahead: Ahead,
    /// The one whose turn has come.
    wave: Wave,
    /// The number of the layer whose cells the waves name.
    planned_on: usize,
    /// Rises with each call that a hopeful plan has served or would have, and falls with each that one failed.
    hope: i32,
    registers: Box<Registers>,
    /// What the transaction that was executed last pays the operator.
    tip: U256,
    /// The next transaction, if it is running on another thread.
    aside: Option<Aside>,
    without_evm: u64,
    as_planned: u64,
}

impl Fast {
    pub fn new(parent: Arc<Unhashed>, env: BlockEnv, tuning: Tuning) -> Self {
        Self {
            writes: Writes::new(parent, env.ancestors.clone(), tuning.layer_entries),
            env,
            tuning,
            ahead: Ahead::default(),
            wave: Wave::default(),
            planned_on: 0,
            hope: 0,
            registers: Box::new([U256::ZERO; _]),
            tip: U256::ZERO,
            aside: None,
            without_evm: 0,
            as_planned: 0,
        }
    }

    /// How many transactions a plan or a speculation has served.
    pub fn as_planned(&self) -> u64 {
        self.as_planned
    }

    /// How many transactions it has executed without the EVM.
    pub fn without_evm(&self) -> u64 {
        self.without_evm
    }

    /// The state so far. It copies no cell.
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

    fn forget_waves(&mut self) {
        (self.ahead, self.wave) = Default::default();
        self.planned_on = self.writes.top_number();
    }

    #[inline]
    fn forget_stale_waves(&mut self) {
        if self.planned_on != self.writes.top_number() {
            self.forget_waves();
        }
    }

    #[inline(never)]
    fn hand_out(&mut self, position: Position, upcoming: &[&Step]) {
        let planned = upcoming.len().min(self.tuning.steps_ahead + self.tuning.batch_steps);
        self.writes.make_room(planned, upcoming.len());
        self.forget_stale_waves();
        let (view, env) = (self.writes.overlay.view().clone(), self.env.clone());
        let planner = Planner { view, env, tuning: self.tuning, is_hopeful: self.hope >= 0 };
        self.ahead.hand_out(position, upcoming, Arc::new(planner));
    }

    #[inline(always)]
    fn execute_planned(&mut self, tx: &Tx) -> Option<Ran> {
        self.aside = None;
        self.writes.begin();
        self.forget_stale_waves();
        let plan = self.wave.take(tx)?;
        let is_hoped_for = plan.is_hoped_for;
        let ran = self.wave.execute(plan, (&self.env, tx), &mut self.writes, &mut self.registers);
        if is_hoped_for {
            self.add_hope(if ran.is_some() { 1 } else { -2 });
        }
        self.as_planned += u64::from(ran.is_some());
        ran
    }

    fn execute_unplanned(&mut self, tx: &Tx, limit: Work) -> Result<Ran, NotExecuted> {
        self.writes.begin();
        let (envelope, state) = (tx.validated(&self.env)?, &mut self.writes.overlay);
        let ran = run::run((&self.env, &self.tuning), state, tx.sender, &envelope, limit)?;
        self.add_hope((!ran.is_on_evm && !envelope.input().is_empty()).into());
        Ok(ran)
    }

    #[inline(always)]
    fn note(&mut self, ran: Ran) -> Executed {
        self.tip = ran.tip;
        self.without_evm += u64::from(!ran.is_on_evm);
        ran.executed
    }

    fn add_hope(&mut self, more: i32) {
        self.hope = (self.hope + more).clamp(-MOST_HOPE, MOST_HOPE);
    }
}

impl Executor for Fast {
    fn enter(&mut self, env: &BlockEnv) {
        if *env != self.env {
            self.forget_waves();
            self.env = env.clone();
            self.writes.overlay.ancestors = env.ancestors.clone();
        }
    }

    #[inline]
    fn hint(&mut self, position: Position, upcoming: &[&Step]) {
        self.forget_stale_waves();
        if self.ahead.is_due(position, upcoming, &self.tuning) {
            self.hand_out(position, upcoming);
        }
        while let Some(wave) = self.ahead.take_due(position, &self.tuning) {
            self.wave = wave;
            self.wave.prefetch_start(&self.writes.top);
        }
        self.wave.move_to(position, &self.writes.top);
    }

    fn account(&self, address: Address) -> AccountView {
        self.writes.overlay.peek_account(&address.into())
    }

    #[inline]
    fn next_nonce(&self, tx: &Tx) -> u64 {
        let is_fresh = self.planned_on == self.writes.top_number();
        let planned = is_fresh.then(|| self.wave.next_nonce(tx, &self.writes.top)).flatten();
        planned.unwrap_or_else(|| self.account(tx.sender).nonce)
    }

    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        let ran = match self.execute_planned(tx) {
            Some(ran) => ran,
            None => self.execute_unplanned(tx, limit)?,
        };
        Ok(self.note(ran))
    }

    #[inline]
    fn has_plans(&self) -> bool {
        true
    }

    #[inline(always)]
    fn execute_plain(&mut self, tx: &Tx) -> Option<Plain> {
        self.forget_stale_waves();
        self.wave.is_next_plain(tx, &self.writes.top).then_some(())?;
        let ran = self.execute_planned(tx)?;
        debug_assert!(ran.executed.is_plain(self.env.base_fee()), "{tx:?} is not plain");
        self.note(ran).into_plain()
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
        let outcome = aside.wait()?;
        (self.aside, self.tip) = (None, U256::ZERO);
        self.writes.begin();
        let overlay = &mut self.writes.overlay;
        Some(outcome.map(|(mut executed, loaded)| {
            for (address, account) in loaded.into_iter().filter(|(_, it)| it.is_touched()) {
                overlay.stage(tx.sender, address, account, &mut executed);
            }
            executed
        }))
    }

    #[inline]
    fn commit(&mut self) {
        self.writes.commit();
        self.writes.credit(self.env.params.operator, self.tip);
    }

    fn credit(&mut self, address: Address, amount: U256) {
        self.writes.credit(address, amount);
    }

    fn install(&mut self, changes: Changes) {
        self.writes.install(changes);
    }

    #[inline]
    fn savepoint(&self) -> usize {
        self.writes.savepoint()
    }

    fn rollback(&mut self, to: usize) {
        self.aside = None;
        self.writes.rollback(to);
        self.forget_waves();
    }
}
