//! Makes a `pending` read wait for the deferred transactions that it depends on.
//!
//! The pending block lacks a deferred transaction until a cut lets it run. A read waits for those
//! of the account that it is about, and for any that gives that account or the one that it calls
//! code. It waits for no others, or one heavy sender could hold up everybody's estimates.

use std::time::{Duration, Instant};

use alloy_primitives::Address;
use kestrel_chain::{CallRequest, StateView};
use kestrel_protocol::Position;

use super::Api;
use crate::{
    error::{Error, Result},
    read::pending::PendingAccount,
};

/// A read waits for this many cuts, and this much longer for execution to get through the last.
const CUTS: u32 = 2;
const EXECUTION_TIME: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

/// The accounts that a read depends on.
#[derive(Clone, Copy)]
pub struct Subjects {
    /// All its accepted transactions must have run.
    account: Option<Address>,
    /// Only its code and its nonce must be right.
    code: Option<Address>,
}

impl Subjects {
    pub fn account(address: Address) -> Self {
        Self { account: Some(address), code: None }
    }

    pub fn code(address: Address) -> Self {
        Self { account: None, code: Some(address) }
    }

    pub fn call(request: &CallRequest) -> Self {
        Self { account: Some(request.from), code: request.to }
    }
}

impl Api {
    /// Waits until the pending block has run or refused what `subjects` depend on before `end`.
    pub(super) async fn await_deferred(&self, subjects: Subjects, end: Position) -> Result<()> {
        let shared = &self.shared;
        let interval = Duration::from_millis(shared.params.block_interval_ms);
        let deadline = Instant::now() + CUTS * interval + EXECUTION_TIME;
        self.locator.reach(end).await?;
        if let Some(sender) = subjects.account.filter(|it| shared.open.sender(*it).is_some()) {
            let PendingAccount { account, deferred_from, .. } =
                self.locator.pending_account(sender, end).await?;
            if deferred_from.is_some() {
                self.await_turn(sender, account.nonce - 1, end, deadline).await?;
            }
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

fn unrun(sender: Address, why: &str) -> Error {
    Error::Unavailable(format!(
        "cannot tell: the answer depends on an accepted transaction of {sender} that {why}; ask \
         again later"
    ))
}
