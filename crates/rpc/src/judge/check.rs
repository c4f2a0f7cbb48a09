//! The rules of admission that need state: `acceptBefore`, nonce, blocking, funds, price floor and quota.
//!
//! Each is a pure function of the send and of what the judge has read.

use kestrel_chain::{AccountView, Block, StateView, Tx};
use kestrel_protocol::Params;
use kestrel_protocol::{Fork, deadline::accept_before};
use kestrel_rpc_types::{
    case::{Candidate, Verdict},
    limits::{MOST_QUOTAS, PAID_BEFORE_GROWTH},
    rejection::{Rejection, RejectionReason},
};
use kestrel_view::read::{first::floor_over, open::Sender, pending::PendingAccount};

/// With no more gas than this, a transaction can run no code.
const TRANSFER_GAS: u64 = 21_000;

/// How a sender stands at one point of the chain.
#[derive(Clone, Copy)]
pub struct Standing<'a> {
    /// The last committed block, and the last sealed one.
    pub head: &'a Block,
    pub tip: &'a Block,
    /// Its account at the tip or later.
    pub pending: &'a PendingAccount,
    pub open: Option<Sender>,
    /// A time that the log has reached.
    pub log_ms: u64,
}

impl Standing<'_> {
    /// Judges against the pending block.
    pub fn judge(self, tx: &Candidate) -> Result<(), Rejection> {
        let AccountView { nonce, balance, .. } = self.pending.account;
        // The open transactions that fill a quota may all be waiting for this nonce.
        let is_always_taken =
            is_next_transfer(tx) && tx.record.nonce == nonce && tx.max_cost <= balance;
        Self { open: self.open.filter(|_| !is_always_taken), ..self }.check(tx)
    }

    /// Judges against the tip, so that few sends cost the driver anything. `has_rival` says whether
    /// the sender's latest open transaction has the same nonce.
    pub fn screen(self, tx: &Candidate, has_rival: impl FnOnce(&Sender) -> bool) -> Verdict {
        let account = &self.pending.account;
        let is_clear_of = |open: &Sender| {
            // The tip may have left them queued.
            (open.latest < self.tip.manifest.end() && open.top_nonce < account.nonce)
                || (tx.record.nonce > open.top_nonce
                    && open.most_spent().saturating_add(tx.max_cost) <= account.balance)
        };
        match self.check(tx) {
            Err(_) => Verdict::Suspect,
            Ok(()) if self.open.as_ref().is_none_or(is_clear_of) => Verdict::Passes,
            Ok(()) if self.open.as_ref().is_some_and(has_rival) => Verdict::Suspect,
            Ok(()) => Verdict::Doubtful,
        }
    }

    fn check(self, tx @ Candidate { record, max_cost, .. }: &Candidate) -> Result<(), Rejection> {
        let PendingAccount { account, is_partial, deferred_from, .. } = self.pending;
        let (Tx { sender, nonce, .. }, quota) = (record, quota_of(tx, &self.tip.params));
        Err(if let Some(rejection) = too_late(self.head, self.log_ms, record) {
            rejection
        } else if *nonce < account.nonce {
            taken_nonce(*nonce, self.head.account(*sender).nonce, account.nonce)
        } else if self.tip.env().blocked.has(sender) {
            RejectionReason::WalletBlocked.because("the chain's operator has blocked this sender")
        } else if *max_cost > account.balance && !is_partial && deferred_from.is_none() {
            RejectionReason::InsufficientFunds.because(format!(
                "insufficient funds for gas * price + value: have {} want {max_cost}",
                account.balance
            ))
        } else if self.open.is_some_and(|sender| sender.open >= quota) {
            RejectionReason::SenderQuota.because(format!(
                "this sender has {quota} open transactions; a large one counts as several, so wait \
                 for some to be final"
            ))
        } else if let Some(floor) = floor_over(self.tip, record) {
            Rejection::under(floor)
        } else {
            return Ok(());
        })
    }
}

/// `acceptBefore` binds only once every block that can still take the transaction has the fork.
fn too_late(head: &Block, log_ms: u64, tx: &Tx) -> Option<Rejection> {
    let before_ms = accept_before(&tx.envelope()?)?;
    (before_ms <= log_ms && head.manifest.has(Fork::Deadlines))
        .then(|| Rejection::past_accept_before(before_ms, log_ms))
}

/// A rejection by these rules that no later block can lift, and which so gives a send a definite end.
pub fn lasting_rejection(head: &Block, log_ms: u64, tx: &Tx) -> Option<Rejection> {
    let next = head.account(tx.sender).nonce;
    too_late(head, log_ms, tx)
        .or_else(|| (tx.nonce < next).then(|| taken_nonce(tx.nonce, next, next)))
}

/// What its sender may have open. A bank's own account needs more than a wallet, and earns it: each further
/// unit has cost a paid transaction, which is eight times the price of a refusal that is paid off later.
pub fn quota_of(tx: &Candidate, params: &Params) -> u32 {
    let base = u64::from(params.limits.sender_open);
    let earned = tx.sealed_nonce.saturating_sub(PAID_BEFORE_GROWTH);
    (base + earned).min(base * MOST_QUOTAS).try_into().unwrap_or(u32::MAX)
}

/// Whether it needs coin, and its sender has had none as far as this node has executed.
pub fn has_no_coin(tx: &Candidate, PendingAccount { account, .. }: &PendingAccount) -> bool {
    tx.max_cost > account.balance && account.balance.is_zero() && tx.sealed_nonce == 0
}

/// Whether a transaction with this nonce has run in the pending block or before. One that waits may yet be refused.
pub fn has_run(nonce: u64, pending: &PendingAccount) -> bool {
    !pending.is_partial && nonce < pending.deferred_from.unwrap_or(pending.account.nonce)
}

/// Whether it has its sender's nonce at the tip, and too little gas to do anything refusable.
pub fn is_next_transfer(tx: &Candidate) -> bool {
    tx.gas_limit == TRANSFER_GAS && tx.record.nonce == tx.sealed_nonce
}

pub fn backing_off() -> Rejection {
    RejectionReason::SenderBackoff.because(format!(
        "this sender has too much refused or open for what it has paid; wait for its transactions \
         to be final, or send a plain transfer with {TRANSFER_GAS} gas at its next nonce, which is \
         always taken and earns room for more"
    ))
}

pub fn behind_own_backlog() -> Rejection {
    RejectionReason::SenderBackoff.because(
        "the chain has stalled, and this sender's open transactions may have expired; wait for \
         their receipts, and then go on from its next unused nonce",
    )
}

/// A sender that hears "nonce too low" signs again for a later nonce. That is wrong while the
/// transaction that has the nonce is not final, so that case gets Ethereum's other wording.
fn taken_nonce(nonce: u64, finalized: u64, pending: u64) -> Rejection {
    if nonce < finalized {
        return RejectionReason::NonceTooLow
            .because(format!("nonce too low: next nonce {pending}, tx nonce {nonce}"));
    }
    RejectionReason::NoncePending.because(format!(
        "replacement transaction underpriced: an accepted transaction has nonce {nonce}, and no \
         price replaces it on this chain; wait for its receipt"
    ))
}
