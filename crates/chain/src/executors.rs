//! Choosing an executor at run time.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256};
use kestrel_executor::Fast;
use kestrel_protocol::{Changes, Position};
use kestrel_rules::meter::Work;
use kestrel_rules::{
    AccountView, BlockEnv, Executed, Executor, NotExecuted, Serial, StateView, Step, Tx,
};
use kestrel_state::State;

use crate::block::StateIn;

/// Both give the same blocks. A node on the reference shares no bug of the fast one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutorKind {
    #[default]
    Fast,
    Reference,
}

#[allow(clippy::large_enum_variant, reason = "a block has one")]
pub(crate) enum AnyExecutor {
    Fast(Fast),
    Reference(Serial),
}

macro_rules! on_either {
    ($any:expr, $executor:ident => $call:expr) => {
        match $any {
            AnyExecutor::Fast($executor) => $call,
            AnyExecutor::Reference($executor) => $call,
        }
    };
}

impl AnyExecutor {
    pub fn new(kind: ExecutorKind, state: State, env: BlockEnv, expected_txs: usize) -> Self {
        match kind {
            ExecutorKind::Fast => Self::Fast(Fast::new(state, env, expected_txs)),
            ExecutorKind::Reference => {
                Self::Reference(Serial::new(Arc::new(StateIn { state, env: env.clone() }), env))
            }
        }
    }

    pub fn snapshot(&self, env: BlockEnv) -> PendingState {
        let state: Box<dyn StateView + Send + Sync> = match self {
            Self::Fast(fast) => Box::new(fast.snapshot(env.clone())),
            Self::Reference(serial) => Box::new(serial.clone()),
        };
        PendingState { state, env }
    }

    pub fn into_changes(self) -> Changes {
        match self {
            Self::Fast(fast) => fast.into_changes(),
            Self::Reference(serial) => serial.changes(),
        }
    }
}

impl Executor for AnyExecutor {
    fn enter(&mut self, env: &BlockEnv) {
        on_either!(self, executor => executor.enter(env));
    }

    fn hint(&mut self, position: Position, upcoming: &[&Step]) {
        on_either!(self, executor => executor.hint(position, upcoming));
    }

    fn account(&self, address: Address) -> AccountView {
        on_either!(self, executor => Executor::account(executor, address))
    }

    fn execute(&mut self, tx: &Tx, limit: Work) -> Result<Executed, NotExecuted> {
        on_either!(self, executor => executor.execute(tx, limit))
    }

    fn execute_long(&mut self, tx: &Tx) -> Option<Result<Executed, NotExecuted>> {
        on_either!(self, executor => executor.execute_long(tx))
    }

    fn commit(&mut self) {
        on_either!(self, executor => executor.commit());
    }

    fn credit(&mut self, address: Address, amount: U256) {
        on_either!(self, executor => executor.credit(address, amount));
    }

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
