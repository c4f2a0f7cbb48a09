//! Makes a `pending` read wait for the deferred transactions that it depends on.
//!
//! The pending block lacks a deferred transaction until a cut lets it run. Only running one shows
//! what it touches, so a read of the state waits for them all. A nonce, an estimate or a call that
//! names a nonce is for a transaction that overtakes other senders' deferred ones, and one heavy sender
//! must not hold those up. So they wait only for their sender's, and any that gives their accounts code.
//! While execution waits for Harrowgate, they wait in the same way for those that the forecast defers.

use std::{
    collections::BTreeSet,
    fmt::Display,
    time::{Duration, Instant},
};

use alloy_primitives::Address;
use kestrel_chain::{CallRequest, Outlook, StateView};
use kestrel_protocol::Position;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::CATCH_UP_TIME,
};
use kestrel_view::read::{barrier::BEHIND, forecaster::Outlooks, pending::PendingAccount};

use super::{Api, Shared};

/// A read waits for this many cuts, and this much longer for execution to get through the last.
const CUTS: u32 = 2;
const EXECUTION_TIME: Duration = Duration::from_secs(2);
/// A second is needed when a stall ends during a read, and a third only if a block is lost too.
const ATTEMPTS: usize = 3;
const POLL: Duration = Duration::from_millis(50);

/// What a read depends on.
pub struct Subjects {
    /// The senders of the transactions that it tries. All their accepted ones must have run.
    senders: Vec<Address>,
    /// Only their code and their nonces must be right.
    code: Vec<Address>,
    /// Whether no sender's deferred transaction may be left out.
    is_whole: bool,
    /// Whether the answer goes into a transaction, which runs after all that wait for Harrowgate.
    pub is_for_a_transaction: bool,
}

/// An accepted transaction that a read waits for while it is deferred.
struct Awaited {
    sender: Address,
    nonce: u64,
    /// Whether it matters only if its sender has code, which can spend further nonces.
    needs_code: bool,
}

impl Awaited {
    fn waits_in(&self, outlook: &Outlook) -> bool {
        let account = outlook.state.account(self.sender);
        // Counting its sender's transactions stops at a nonce that was spent otherwise.
        let is_uncounted = outlook.raises_nonce(self.sender);
        let is_due = account.nonce <= self.nonce && (!self.needs_code || account.has_code());
        outlook.defers(self.sender) && (is_due || is_uncounted)
    }
}

impl Subjects {
    /// An account's balance, storage or code.
    pub fn state(address: Address) -> Self {
        Self { is_whole: true, is_for_a_transaction: false, ..Self::nonce(address) }
    }

    pub fn nonce(address: Address) -> Self {
        Self { senders: vec![], code: vec![address], is_whole: false, is_for_a_transaction: true }
    }

    pub fn call(request: &CallRequest) -> Self {
        Self::calls([request], false)
    }

    pub fn estimate(request: &CallRequest) -> Self {
        Self { is_whole: false, ..Self::calls([request], true) }
    }

    pub fn calls<'a>(
        requests: impl IntoIterator<Item = &'a CallRequest>,
        is_for_a_transaction: bool,
    ) -> Self {
        let parties = requests.into_iter().map(|request| (request.from, request.to));
        let (senders, code): (BTreeSet<_>, BTreeSet<_>) = parties.unzip();
        let (senders, code) = (Vec::from_iter(senders), code.into_iter().flatten().collect());
        Self { senders, code, is_whole: true, is_for_a_transaction }
    }
}

impl Api {
    /// Waits until every record before `end` has been executed, or waits for the hold list.
    pub(super) async fn catch_up(&self, end: Position) -> Result<()> {
        self.sync.progress.reach_while_moving(end, CATCH_UP_TIME).await.then_some(()).ok_or(BEHIND)
    }

    /// Runs `read` once the pending block has run or refused what `subjects` depend on before `end`.
    /// `read` also says whether a transaction before `end` waits for Harrowgate.
    pub(super) async fn after_deferred<T, Reading: Future<Output = Result<(T, bool)>>>(
        &self,
        subjects: &Subjects,
        end: Position,
        read: impl Fn() -> Reading,
    ) -> Result<(T, bool)> {
        for _ in 0..ATTEMPTS {
            let was_partial = self.await_deferred(subjects, end).await?;
            let (answer, is_partial) = read().await?;
            // Otherwise execution has gone on since the wait, and may have deferred more.
            if is_partial || !was_partial {
                return Ok((answer, is_partial));
            }
        }
        Err(BEHIND)
    }

    /// Returns whether it saw a transaction before `end` that had yet to be judged.
    async fn await_deferred(&self, subjects: &Subjects, end: Position) -> Result<bool> {
        let (deadline, mut was_partial) = (self.deadline_for_deferred(), false);
        self.catch_up(end).await?;
        let is_earlier = |position: Option<Position>| position.is_some_and(|it| it < end);
        if subjects.is_whole {
            was_partial = loop {
                let deferrals = self.pending_reads.deferrals(end).await?;
                if !is_earlier(deferrals.first) {
                    break is_earlier(deferrals.first_unjudged);
                }
                pause_until(deadline, "some sender").await?;
            };
        }
        for Awaited { sender, nonce, needs_code } in self.awaited(subjects, end).await? {
            loop {
                let PendingAccount { account, deferred_from, is_partial, .. } =
                    self.pending_reads.account(sender, end).await?;
                was_partial |= is_partial;
                let waits = deferred_from.is_some_and(|it| (it..account.nonce).contains(&nonce));
                if !waits || (needs_code && !account.has_code()) {
                    break;
                }
                pause_until(deadline, sender).await?;
            }
        }
        Ok(was_partial)
    }

    /// The forecast past `end`, which this node has reached, once both its scenarios have run or
    /// refused what `subjects` depend on.
    pub(super) async fn forecast(&self, subjects: &Subjects, end: Position) -> Result<Outlooks> {
        let (deadline, awaited) =
            (self.deadline_for_deferred(), self.awaited(subjects, end).await?);
        loop {
            let outlooks = self.forecaster.outlooks().await?;
            match awaited.iter().find(|it| outlooks.iter().any(|outlook| it.waits_in(outlook))) {
                Some(it) => pause_until(deadline, it.sender).await?,
                None => return Ok(outlooks),
            }
        }
    }

    /// The transactions before `end` that `subjects` depend on by name.
    async fn awaited(&self, subjects: &Subjects, end: Position) -> Result<Vec<Awaited>> {
        let (Shared { blocks, txs, sync, .. }, mut awaited) = (&**self, Vec::new());
        for &address in subjects.senders.iter().chain(&subjects.code) {
            let sealed_nonce = || blocks.view().tip().block.account(address).nonce;
            let changes = txs.open.code_changes.of(address, sealed_nonce).into_iter();
            for tx in changes.filter(|tx| tx.position < end) {
                // With no forecast, the account would seem to have no code.
                if !subjects.is_for_a_transaction && tx.position >= sync.progress.executed() {
                    return Err(unrun(tx.sender, "waits for Harrowgate"));
                }
                awaited.push(Awaited { sender: tx.sender, nonce: tx.nonce, needs_code: false });
            }
        }
        let needs_code = subjects.senders.is_empty();
        let own = if needs_code { &subjects.code } else { &subjects.senders };
        for &sender in own.iter().filter(|it| txs.open.sender(**it).is_some()) {
            let next_nonce = self.pending_reads.account(sender, end).await?.account.nonce;
            let last = next_nonce.checked_sub(1);
            awaited.extend(last.map(|nonce| Awaited { sender, nonce, needs_code }));
        }
        Ok(awaited)
    }

    fn deadline_for_deferred(&self) -> Instant {
        let interval = Duration::from_millis(self.blocks.params().block_interval_ms);
        Instant::now() + CUTS * interval + EXECUTION_TIME
    }
}

/// Pauses before another look at `sender`'s deferred transaction, or fails if it is too late.
async fn pause_until(deadline: Instant, sender: impl Display) -> Result<()> {
    if Instant::now() >= deadline {
        return Err(unrun(sender, "waits for capacity"));
    }
    tokio::time::sleep(POLL).await;
    Ok(())
}

pub fn unrun(sender: impl Display, why: &str) -> Error {
    Error::Unavailable(format!(
        "cannot tell: the answer depends on an accepted transaction of {sender} that {why}; ask \
         again later"
    ))
}
