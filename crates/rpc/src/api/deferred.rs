//! Makes a `pending` read wait for the deferred transactions that it depends on.
//!
//! The pending block lacks a deferred transaction until a cut lets it run. Only running one shows
//! what it touches, so a read of the state waits for them all. A nonce, an estimate or a call that
//! names a nonce is for a transaction that overtakes other senders' deferred ones, and one heavy sender
//! must not hold those up. So they wait only for their sender's, and any that gives their accounts code.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use kestrel_chain::{CallRequest, StateView};
use kestrel_protocol::{Position, gateway};

use super::Api;
use crate::{
    error::{Error, Result},
    limits::CATCH_UP_TIME,
    read::{locator::BEHIND, pending::PendingAccount},
};

/// A read waits for this many cuts, and this much longer for execution to get through the last.
const CUTS: u32 = 2;
const EXECUTION_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

/// What a read depends on.
#[derive(Clone, Copy)]
pub struct Subjects {
    /// All its accepted transactions must have run.
    account: Option<Address>,
    /// Only its code and its nonce must be right.
    code: Option<Address>,
    /// Whether no sender's deferred transaction may be left out.
    is_whole: bool,
    has_authorizations: bool,
    has_data: bool,
}

impl Subjects {
    /// An account's balance, storage or code.
    pub fn state(address: Address) -> Self {
        Self { is_whole: true, ..Self::nonce(address) }
    }

    pub fn nonce(address: Address) -> Self {
        Self {
            account: None,
            code: Some(address),
            is_whole: false,
            has_authorizations: false,
            has_data: false,
        }
    }

    pub fn call(request: &CallRequest) -> Self {
        Self { is_whole: true, ..Self::estimate(request) }
    }

    pub fn estimate(request: &CallRequest) -> Self {
        let has_authorizations = !request.authorizations.is_empty();
        Self {
            account: Some(request.from),
            code: request.to,
            is_whole: false,
            has_authorizations,
            has_data: !request.data.is_empty(),
        }
    }

    /// The sender of a transaction that is about to be sent, if its earlier ones can raise the gas
    /// that this one needs. They cannot for a plain payment, or for a call of the gateway.
    pub fn sender_who_counts(&self, state: &dyn StateView) -> Option<Address> {
        // One of them may be what gives the callee its code.
        let is_contract =
            |to| to != gateway::ADDRESS && (self.has_data || state.account(to).has_code());
        let runs_code = self.has_authorizations || self.code.is_none_or(is_contract);
        self.account.filter(|_| runs_code && !self.is_whole)
    }
}

impl Api {
    /// Waits until every record before `end` has been executed, or waits for the hold list.
    pub(super) async fn catch_up(&self, end: Position) -> Result<()> {
        self.shared
            .progress
            .reach_while_moving(end, CATCH_UP_TIME)
            .await
            .then_some(())
            .ok_or(BEHIND)
    }

    /// Waits until the pending block has run or refused what `subjects` depend on before `end`.
    pub(super) async fn await_deferred(&self, subjects: Subjects, end: Position) -> Result<()> {
        let shared = &self.shared;
        let interval = Duration::from_millis(shared.params.block_interval_ms);
        let deadline = Instant::now() + CUTS * interval + EXECUTION_TIME;
        self.catch_up(end).await?;
        while subjects.is_whole && self.locator.has_deferred(end).await? {
            if Instant::now() >= deadline {
                return Err(unrun("some sender", "waits for capacity"));
            }
            tokio::time::sleep(POLL).await;
        }
        for address in subjects.account.into_iter().chain(subjects.code) {
            let sealed_nonce = || shared.view().tip().block.account(address).nonce;
            for tx in shared.open.code_changes.of(address, sealed_nonce) {
                if tx.position < end {
                    self.await_turn(tx.sender, tx.nonce, end, deadline).await?;
                    if tx.position >= shared.progress.executed() {
                        return Err(unrun(tx.sender, "waits for Harrowgate"));
                    }
                }
            }
        }
        // An account's own code can spend further nonces, by creating contracts.
        let own = subjects.account.or(subjects.code);
        if let Some(sender) = own.filter(|it| shared.open.sender(*it).is_some()) {
            let PendingAccount { account, deferred_from, .. } =
                self.locator.pending_account(sender, end).await?;
            if deferred_from.is_some() && (subjects.account.is_some() || account.has_code()) {
                self.await_turn(sender, account.nonce - 1, end, deadline).await?;
            }
        }
        Ok(())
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
                self.locator.pending_account(sender, end).await?;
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
