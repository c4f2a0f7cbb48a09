//! Choosing an executor at run time.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_executor::{Fast, Tuning, Unhashed, View};
use kestrel_protocol::{Changes, Position};
use kestrel_rules::meter::Work;
use kestrel_rules::{
    AccountView, BlockEnv, Executed, Executor, NotExecuted, Plain, Serial, StateView, Step, Tx,
};
use kestrel_state::State;

/// Both give the same blocks. A node on the reference shares no bug of the fast one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutorKind {
    #[default]
    Fast,
    /// The fast one with other sizes, for tests.
    Tuned(Tuning),
    Reference,
}

/// From now on this process hashes and recovers keys with libraries, and starts each state on the
/// reference trie. With [`ExecutorKind::Reference`] it then shares only the rules with other nodes.
pub fn use_only_reference_code() {
    kestrel_crypto::use_only_libraries();
    kestrel_state::use_reference();
}

#[allow(clippy::large_enum_variant, reason = "a block has one")]
pub(crate) enum AnyExecutor {
    Fast(Fast),
    /// With the state in which the block starts.
    Reference(Serial, State),
}

macro_rules! on_either {
    ($any:expr, $executor:ident => $call:expr) => {
        match $any {
            AnyExecutor::Fast($executor) => $call,
            AnyExecutor::Reference($executor, _) => $call,
        }
    };
}

impl AnyExecutor {
    pub fn new(kind: ExecutorKind, parent: Arc<Unhashed>, env: BlockEnv) -> Self {
        match kind {
            ExecutorKind::Fast => Self::Fast(Fast::new(parent, env, Tuning::default())),
            ExecutorKind::Tuned(tuning) => Self::Fast(Fast::new(parent, env, tuning)),
            ExecutorKind::Reference => {
                let state = parent.state().clone();
                let trie = View::from(state.clone()).in_block(env.clone());
                Self::Reference(Serial::new(Arc::new(trie), env), state)
            }
        }
    }

    pub fn snapshot(&self, env: BlockEnv) -> PendingState {
        let state: Box<dyn StateView + Send + Sync> = match self {
            Self::Fast(fast) => Box::new(fast.snapshot().in_block(env.clone())),
            Self::Reference(serial, _) => Box::new(serial.clone()),
        };
        PendingState { state, env }
    }

    /// The state after the block. The reference hashes it here, so that its child reads only a trie.
    pub fn finish(&mut self) -> Arc<Unhashed> {
        match self {
            Self::Fast(fast) => fast.unhashed(),
            Self::Reference(serial, state) => Arc::new(state.apply(&serial.changes()).into()),
        }
    }
}

impl Executor for AnyExecutor {
    fn enter(&mut self, env: &BlockEnv) {
        on_either!(self, executor => executor.enter(env));
    }

    #[inline]
    fn hint(&mut self, position: Position, upcoming: &[&Step]) {
        on_either!(self, executor => executor.hint(position, upcoming));
    }

    fn account(&self, address: Address) -> AccountView {
        on_either!(self, executor => Executor::account(executor, address))
    }

    #[inline]
    fn next_nonce(&self, tx: &Tx) -> u64 {
        on_either!(self, executor => executor.next_nonce(tx))
    }

    #[inline]
    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        on_either!(self, executor => executor.execute(tx, limit))
    }

    fn execute_long(&mut self, tx: &Tx, limit: Work) -> Option<Result<Executed, NotExecuted>> {
        on_either!(self, executor => executor.execute_long(tx, limit))
    }

    #[inline]
    fn has_plans(&self) -> bool {
        on_either!(self, executor => executor.has_plans())
    }

    #[inline(always)]
    fn execute_plain(&mut self, tx: &Tx) -> Option<Plain> {
        on_either!(self, executor => executor.execute_plain(tx))
    }

    #[inline]
    fn commit(&mut self) {
        on_either!(self, executor => executor.commit());
    }

    fn credit(&mut self, address: Address, amount: U256) {
        on_either!(self, executor => executor.credit(address, amount));
    }

    fn install(&mut self, changes: Changes) {
        on_either!(self, executor => executor.install(changes));
    }

    #[inline]
    fn savepoint(&self) -> usize {
        on_either!(self, executor => executor.savepoint())
    }

    fn rollback(&mut self, to: usize) {
        on_either!(self, executor => executor.rollback(to));
    }
}

/// A pending block's state at one moment, to read on any thread while execution moves on.
pub struct PendingState {
    state: Box<dyn StateView + Send + Sync>,
    env: BlockEnv,
}

impl StateView for PendingState {
    fn account(&self, address: Address) -> AccountView {
        self.state.account(address)
    }

    fn storage(&self, address: Address, slot: U256) -> U256 {
        self.state.storage(address, slot)
    }

    fn code_by_hash(&self, hash: B256) -> Bytes {
        self.state.code_by_hash(hash)
    }

    fn env(&self) -> &BlockEnv {
        &self.env
    }
}
