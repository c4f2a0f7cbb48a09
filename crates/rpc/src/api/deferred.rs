//! Makes a `pending` read wait for the deferred transactions that it depends on.
//!
//! The pending block lacks a deferred transaction until a cut lets it run. Only running one shows
//! what it touches, so a read of the state waits for them all. A nonce, an estimate or a call that
//! names a nonce is for a transaction that overtakes other senders' deferred ones, and one heavy sender
//! must not hold those up. So they wait only for their sender's, and any that gives their accounts code.

use std::{
    collections::HashSet,
    fmt::Display,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use kestrel_chain::{CallRequest, PendingState, StateView, Tx};
use kestrel_protocol::{Position, gateway};

use super::Api;
use crate::{
    error::{Error, Result},
    limits::CATCH_UP_TIME,
    read::{barrier::BEHIND, code_changes::Outline, index::TxIndex, pending::PendingAccount},
};

/// A read waits for this many cuts, and this much longer for execution to get through the last.
const CUTS: u32 = 2;
const EXECUTION_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);
/// The payees for which one estimate checks authorizations. Any further one's is taken to be valid.
const CHECKED_PAYEES: usize = 8;

/// What a read depends on.
#[derive(Clone, Copy)]
pub struct Subjects {
    /// The transaction that it tries. All its sender's accepted ones must have run.
    tried: Option<Outline>,
    /// Only its code and its nonce must be right.
    code: Option<Address>,
    /// Whether no sender's deferred transaction may be left out.
    is_whole: bool,
}

/// The sender of a transaction that is about to be sent, as a state that lacks some has it.
pub struct Basis {
    sender: Address,
    nonce: u64,
    runs_code: bool,
}

/// Whether any of these may run code that `state` has, or that an open transaction will put there.
fn any_may_run_code<'a>(
    index: &TxIndex,
    state: &dyn StateView,
    txs: impl Iterator<Item = &'a Arc<Tx>>,
) -> bool {
    let (changes, mut checked) = (&index.open.code_changes, HashSet::new());
    let mut may_get_code = |address| {
        let sealed_nonce = || index.blocks.view().tip().block.account(address).nonce;
        // One that has been checked before gets none, or the search would have ended there.
        changes.names(address)
            && checked.insert(address)
            && (checked.len() > CHECKED_PAYEES || !changes.of(address, sealed_nonce).is_empty())
    };
    let mut outlines = txs.filter_map(|tx| Outline::of_tx(tx));
    outlines.any(|it| it.may_run_code(|to| state.account(to).has_code() || may_get_code(to)))
}

impl Subjects {
    /// An account's balance, storage or code.
    pub fn state(address: Address) -> Self {
        Self { is_whole: true, ..Self::nonce(address) }
    }

    pub fn nonce(address: Address) -> Self {
        Self { tried: None, code: Some(address), is_whole: false }
    }

    pub fn call(request: &CallRequest) -> Self {
        Self { is_whole: true, ..Self::estimate(request) }
    }

    pub fn estimate(request: &CallRequest) -> Self {
        Self { tried: Some(Outline::of_request(request)), code: request.to, is_whole: false }
    }

    fn sender(&self) -> Option<Address> {
        self.tried.map(|it| it.from)
    }

    /// `None` unless this is for a transaction whose gas its sender's earlier ones can raise.
    pub fn basis(&self, state: &dyn StateView) -> Option<Basis> {
        let tried = self.tried.filter(|_| !self.is_whole)?;
        let runs_code = tried.may_run_code(|it| state.account(it).has_code());
        let (sender, nonce) = (tried.from, state.account(tried.from).nonce);
        (runs_code || tried.to != Some(gateway::ADDRESS)).then_some(Basis {
            sender,
            nonce,
            runs_code,
        })
    }
}

impl Api {
    /// Waits until every record before `end` has been executed, or waits for the hold list.
    pub(super) async fn catch_up(&self, end: Position) -> Result<()> {
        self.sync.progress.reach_while_moving(end, CATCH_UP_TIME).await.then_some(()).ok_or(BEHIND)
    }

    /// Waits until the pending block has run or refused what `subjects` depend on before `end`.
    pub(super) async fn await_deferred(&self, subjects: Subjects, end: Position) -> Result<()> {
        let Self { blocks, txs, sync, .. } = self;
        let interval = Duration::from_millis(blocks.params.block_interval_ms);
        let deadline = Instant::now() + CUTS * interval + EXECUTION_TIME;
        self.catch_up(end).await?;
        while subjects.is_whole && self.pending_reads.has_deferred(end).await? {
            if Instant::now() >= deadline {
                return Err(unrun("some sender", "waits for capacity"));
            }
            tokio::time::sleep(POLL).await;
        }
        for address in subjects.sender().into_iter().chain(subjects.code) {
            let sealed_nonce = || blocks.view().tip().block.account(address).nonce;
            for tx in txs.open.code_changes.of(address, sealed_nonce) {
                if tx.position < end {
                    self.await_turn(tx.sender, tx.nonce, end, deadline).await?;
                    if tx.position >= sync.progress.executed() {
                        return Err(unrun(tx.sender, "waits for Harrowgate"));
                    }
                }
            }
        }
        // An account's own code can spend further nonces, by creating contracts.
        let own = subjects.sender().or(subjects.code);
        if let Some(sender) = own.filter(|it| txs.open.sender(*it).is_some()) {
            let PendingAccount { account, deferred_from, .. } =
                self.pending_reads.account(sender, end).await?;
            if deferred_from.is_some() && (subjects.sender().is_some() || account.has_code()) {
                self.await_turn(sender, account.nonce - 1, end, deadline).await?;
            }
        }
        Ok(())
    }

    /// Whether `state` lacks a transaction of the sender that can raise the gas of this one. Any can
    /// if this one runs code. For a payment, only one that runs code can, by giving the payee some.
    pub(super) async fn lacks_any(
        &self,
        state: Arc<PendingState>,
        Basis { sender, nonce, runs_code }: Basis,
        end: Position,
    ) -> Result<bool> {
        let lacked = nonce..self.pending_reads.account(sender, end).await?.account.nonce;
        if runs_code || lacked.is_empty() {
            return Ok(!lacked.is_empty());
        }
        let (index, unrun) = (self.txs.clone(), self.pending_reads.unrun(sender, end).await?);
        // Decoding them on the driver would hold up everybody's reads.
        let search = move || {
            let txs = unrun.txs.iter().filter(|tx| lacked.contains(&tx.nonce));
            Ok(unrun.judged_nonce > nonce || any_may_run_code(&index, &*state, txs))
        };
        self.blocks.workers.run(search).await
    }

    /// Waits while `sender`'s transaction with this nonce is deferred.
    async fn await_turn(
        &self,
        sender: Address,
        nonce: u64,
        end: Position,
        deadline: Instant,
    ) -> Result<()> {
        loop {
            let PendingAccount { account, deferred_from, .. } =
                self.pending_reads.account(sender, end).await?;
            if !deferred_from.is_some_and(|first| (first..account.nonce).contains(&nonce)) {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(unrun(sender, "waits for capacity"));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

pub fn unrun(sender: impl Display, why: &str) -> Error {
    Error::Unavailable(format!(
        "cannot tell: the answer depends on an accepted transaction of {sender} that {why}; ask \
         again later"
    ))
}
