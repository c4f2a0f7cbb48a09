//! Runs a block's transactions again, on plain revm.
//!
//! A refused transaction leaves nothing behind, so the included ones alone give the block's state.
//! None of the chain's own rules is checked again, so only its receipt shows that one had a stand-in.

use alloy_primitives::{Address, Bytes};
use alloy_rpc_types_trace::geth::GethTrace;
use kestrel_protocol::{BlockHash, TxHash, tx::decode};
use kestrel_rules::{StateView, evm, repeats};
use revm::context::{TxEnv, result::ResultAndState};
use revm::database::WrapDatabaseRef;
use revm::handler::{MainnetContext, MainnetEvm};
use revm::{ExecuteEvm, InspectEvm, Inspector};
use revm_inspectors::tracing::TransactionContext;

use super::{Overrides, TraceError, Tracer, overlay::Overlay};

type Context<'a> = MainnetContext<WrapDatabaseRef<Overlay<'a>>>;

/// A transaction does not do again what it did in its block. Its state was wrong, or this code is.
#[derive(Debug, thiserror::Error)]
#[error("a transaction does not run as it did in its block: {0}")]
pub struct Diverges(pub(super) String);

/// Some of one block's transactions in order, each on what those before it wrote.
pub struct Rerun<'a, I = Tracer> {
    evm: MainnetEvm<Context<'a>, I>,
}

impl<'a, I: Inspector<Context<'a>> + Default> Rerun<'a, I> {
    /// `view` is the state just before the first of them, in their block.
    pub fn new(view: &'a dyn StateView) -> Self {
        let mut evm = evm::new(WrapDatabaseRef(Overlay::new(view, &Overrides::default())));
        evm::enter(&mut evm, view.env());
        Self { evm: evm.with_inspector(I::default()) }
    }

    /// The state before the next transaction.
    pub fn view(&self) -> &dyn StateView {
        &self.evm.ctx.journaled_state.database.0
    }

    pub(super) fn overlay(&mut self) -> &mut Overlay<'a> {
        &mut self.evm.ctx.journaled_state.database.0
    }

    /// Runs the next transaction, and only keeps its writes.
    pub fn skip(&mut self, sender: Address, raw: &Bytes, success: bool) -> Result<(), Diverges> {
        let tx = self.as_it_ran(sender, raw, success)?;
        let done = self.evm.transact(tx).map_err(diverges)?;
        self.overlay().commit(done.state);
        Ok(())
    }

    /// The next transaction, or its [stand-in](repeats) if only that explains the receipt's `success`.
    pub(super) fn as_it_ran(
        &mut self,
        sender: Address,
        raw: &Bytes,
        success: bool,
    ) -> Result<TxEnv, Diverges> {
        let tx = tx_env(sender, raw)?;
        if success || !self.evm.transact(tx.clone()).map_err(diverges)?.result.is_success() {
            return Ok(tx);
        }
        tx_env(sender, &repeats::stand_in(raw).ok_or_else(|| diverges("it has no stand-in"))?)
    }

    /// Leaves it to the caller to keep the writes.
    pub(super) fn inspect(
        &mut self,
        tx: TxEnv,
        inspector: I,
    ) -> Result<(ResultAndState, I), Diverges> {
        self.evm.inspector = inspector;
        let done = self.evm.inspect_tx(tx).map_err(diverges)?;
        Ok((done, std::mem::take(&mut self.evm.inspector)))
    }
}

impl Rerun<'_> {
    /// Runs the next transaction, which has this hash and this place. Also returns its gas.
    /// `success` is false only if its receipt shows a failure.
    pub fn trace(
        &mut self,
        (hash, sender, raw): (TxHash, Address, &Bytes),
        success: bool,
        (block_hash, index): (BlockHash, u32),
        tracer: Tracer,
    ) -> Result<(GethTrace, u64), TraceError> {
        let tx = self.as_it_ran(sender, raw, success)?;
        let (done, mut tracer) = self.inspect(tx.clone(), tracer)?;
        let place = TransactionContext::default().with_block_hash(block_hash).with_tx_hash(hash);
        tracer.finish(Some(place.with_tx_index(index as usize)), &tx, &done, self.overlay());
        self.overlay().commit(done.state);
        Ok((tracer.take_trace()?, done.result.tx_gas_used()))
    }
}

fn tx_env(sender: Address, raw: &Bytes) -> Result<TxEnv, Diverges> {
    Ok(evm::tx_env(sender, &decode(raw).map_err(diverges)?))
}

fn diverges(error: impl ToString) -> Diverges {
    Diverges(error.to_string())
}

impl Diverges {
    /// Fails unless a transaction has used the gas that its receipt has.
    pub fn check_gas(hash: TxHash, used: u64, in_receipt: u64) -> Result<(), Self> {
        let differs = || Self(format!("{hash} used {used} gas, and its receipt has {in_receipt}"));
        (used == in_receipt).then_some(()).ok_or_else(differs)
    }
}
