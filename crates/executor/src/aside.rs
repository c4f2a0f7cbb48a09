//! Running a long transaction on another thread, so that the caller can take commits meanwhile.
//!
//! One precompile call can take half a second, and cannot be interrupted.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use alloy_consensus::TxEnvelope;
use alloy_primitives::Address;
use kestrel_rules::evm::{self, ViewDb};
use kestrel_rules::meter::{self, Tip, Work};
use kestrel_rules::{Executed, NotExecuted, StateView};
use parking_lot::{Condvar, Mutex};
use rayon::{ThreadPool, ThreadPoolBuilder};
use revm::ExecuteEvm;
use revm::state::EvmState;

/// The caller waits this long at a time, so it needs no signal and does not spin.
const WAIT: Duration = Duration::from_millis(2);

/// With one thread, transactions that a rollback has abandoned cannot pile up.
static THREAD: LazyLock<ThreadPool> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "long-tx".into());
    pool.build().expect("a thread can be started")
});

/// Runs `set_up` on the thread that takes this process's long transactions.
pub fn set_up_long_thread(set_up: impl FnOnce() + Send + 'static) {
    THREAD.spawn(set_up);
}

/// What the transaction did, and the accounts that it touched. The operator has been paid.
type Outcome = Result<(Executed, EvmState), NotExecuted>;

/// A transaction that is running. If it has not started when this is dropped, it never does.
pub(crate) struct Aside(Arc<(Mutex<Option<Outcome>>, Condvar)>);

impl Aside {
    /// `tx` is valid, and `sender` can pay for it in `state`.
    pub fn start(
        state: impl StateView + Send + 'static,
        sender: Address,
        tx: TxEnvelope,
        limit: Work,
    ) -> Self {
        let aside = Self(Arc::default());
        let wanted = Arc::downgrade(&aside.0);
        THREAD.spawn(move || {
            let Some(shared) = wanted.upgrade() else { return };
            let outcome = run(&state, sender, &tx, limit);
            *shared.0.lock() = Some(outcome);
            shared.1.notify_one();
        });
        aside
    }

    /// `None` if it is still running after a short wait.
    pub fn wait(&self) -> Option<Outcome> {
        let (outcome, has_ended) = &*self.0;
        let mut outcome = outcome.lock();
        has_ended.wait_while_for(&mut outcome, |it| it.is_none(), WAIT);
        outcome.take()
    }
}

fn run(state: &dyn StateView, sender: Address, tx: &TxEnvelope, limit: Work) -> Outcome {
    let mut evm = evm::new(ViewDb(state));
    evm::enter(&mut evm, state.env());
    evm.ctx.tx = evm::tx_env(sender, tx);
    Ok((meter::run(&mut evm, limit, Tip::PaidByEvm)?, evm.finalize()))
}
