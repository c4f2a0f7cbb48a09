//! The checks at admission: the signature and the other stateless rules, whether the transaction is
//! known, and then nonce, funds and quota.

use std::time::Duration;

use alloy_primitives::{B512, Bytes, U256};
use kestrel_chain::{AccountView, Admitted, Block, StateView, Tx, ValidationError, admit_all};
use kestrel_protocol::{NodeTag, Position, TxHash, log::SignedTx};

use super::{
    GROUP,
    backoff::{Applicant, LetIn},
    known::Known,
};
use crate::{
    error::{Error, Result},
    parts::Parts,
    read::{
        first::{accounts_in, floor_over, may_have_ended},
        open::{Sender, weight},
        pending::PendingAccount,
    },
};

/// While the driver seals or rebuilds for longer than this, admission checks against the tip.
/// What it lets through wrongly is then refused by execution, with the same reason.
const PENDING_TIMEOUT: Duration = Duration::from_millis(5);

/// With no more gas than this, a transaction can run no code.
const TRANSFER_GAS: u64 = 21_000;

pub const NONCE_PENDING: &str = "nonce_pending";

pub type Check = Result<Checked>;

/// A transaction that passed the stateless checks.
#[derive(Clone)]
pub struct Checked {
    /// As execution will see it, but for its place in the log.
    pub record: Tx,
    key: B512,
    max_cost: U256,
    gas_limit: u64,
    /// Its sender's nonce at the tip.
    sealed_nonce: u64,
    pub verdict: Verdict,
}

/// How a transaction stands against this node's state, which may be out of date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The log already has it.
    Known(Box<Known>),
    Clear,
    /// It passes at the tip, but its sender's later transactions may have taken its nonce or funds.
    Doubtful,
    Suspect,
    /// It may have ended in a block that is not in memory.
    Old,
}

impl Checked {
    pub fn hash(&self) -> TxHash {
        self.record.hash
    }

    /// What to append to the log.
    pub fn into_signed(self) -> SignedTx {
        let Tx { hash, sender, raw, .. } = self.record;
        SignedTx { hash, sender, key: self.key, raw, origin: NodeTag::default() }
    }

    pub fn against(&self, parts: &Parts, pending: &PendingAccount) -> Result<()> {
        // The open transactions that fill a quota may all be waiting for this nonce.
        let is_always_taken = self.is_next_transfer()
            && self.record.nonce == pending.account.nonce
            && self.max_cost <= pending.account.balance;
        let open = parts.txs.open.sender(self.record.sender).filter(|_| !is_always_taken);
        self.against_sender(parts, pending, open)?;
        let floor = floor_over(&parts.blocks.view().tip().block, &self.record);
        floor.map_or(Ok(()), |floor| Err(Error::under(floor)))
    }

    /// Whether its sender has too few open transactions to fill every earlier nonce.
    pub fn leaves_a_gap(&self, parts: &Parts) -> bool {
        let Tx { sender, nonce, .. } = self.record;
        // An entry is closed only after the head has passed it, so the head is read second.
        let open = || parts.txs.open.sender(sender).map_or(0, |it| u64::from(it.open));
        nonce > self.sealed_nonce
            && nonce > open() + parts.blocks.view().head().block.account(sender).nonce
    }

    /// Whether it needs coin, and its sender has had none as far as this node has executed.
    pub fn has_no_coin(&self, PendingAccount { account, .. }: &PendingAccount) -> bool {
        self.max_cost > account.balance && account.balance.is_zero() && self.sealed_nonce == 0
    }

    /// Whether it has its sender's nonce at the tip, and too little gas to do anything refusable.
    fn is_next_transfer(&self) -> bool {
        self.gas_limit == TRANSFER_GAS && self.record.nonce == self.sealed_nonce
    }

    /// Counts it against its sender's allowance. `is_fresh` if it has just passed [`Self::against`]
    /// with everything accepted so far.
    pub fn let_in(&self, parts: &Parts, is_fresh: bool) -> Result<LetIn> {
        let Self { record, sealed_nonce, .. } = self;
        let must_pay = is_fresh && self.is_next_transfer();
        let (sender, units) = (record.sender, weight(record));
        let applicant = Applicant { sender, units, sealed_nonce: *sealed_nonce, must_pay };
        let open = || parts.txs.open.sender(sender).map_or(0, |sender| sender.open);
        parts.backoff.let_in(&applicant, parts.blocks.params.limits.sender_open, open).ok_or_else(
            || {
                let message = format!(
                    "this sender has too much refused or open for what it has paid; wait for its \
                 transactions to be final, or send a plain transfer with {TRANSFER_GAS} gas at its \
                 next nonce, which is always taken and earns room for more"
                );
                Error::Rejected { reason: "sender_backoff", message }
            },
        )
    }

    /// The verdict from this node's memory, so that no send waits for another's look at the history.
    fn judge(&self, parts: &Parts, tip: &Block, account: AccountView) -> Verdict {
        let may_be_known = parts.txs.open.read(self.record.hash, |_| ()).is_some()
            || may_have_ended(tip, &self.record, account.nonce);
        match if may_be_known {
            Known::find(&parts.txs, &parts.sync.progress, &self.record)
        } else {
            Ok(None)
        } {
            Ok(Some(known)) => Verdict::Known(known.into()),
            Ok(None) => self.at_tip(parts, tip, account),
            Err(_) => Verdict::Old,
        }
    }

    /// Judges without the pending block, so that few sends cost the driver anything.
    fn at_tip(&self, parts: &Parts, tip: &Block, account: AccountView) -> Verdict {
        let sender = parts.txs.open.sender(self.record.sender);
        let is_clear_of = |sender: Sender| {
            // The tip may have left them queued.
            (sender.latest < tip.manifest.end() && sender.top_nonce < account.nonce)
                || (self.record.nonce > sender.top_nonce
                    && sender.most_spent().saturating_add(self.max_cost) <= account.balance)
        };
        let has_nonce = |sender| parts.txs.open.latest_nonce(&sender) == Some(self.record.nonce);
        match self.against_sender(parts, &PendingAccount { account, ..Default::default() }, sender)
        {
            Err(_) => Verdict::Suspect,
            Ok(()) if floor_over(tip, &self.record).is_some() => Verdict::Suspect,
            Ok(()) if sender.is_none_or(is_clear_of) => Verdict::Clear,
            Ok(()) if sender.is_some_and(has_nonce) => Verdict::Suspect,
            Ok(()) => Verdict::Doubtful,
        }
    }

    fn against_sender(
        &self,
        parts: &Parts,
        PendingAccount { account, is_partial, deferred_from, .. }: &PendingAccount,
        sender: Option<Sender>,
    ) -> Result<()> {
        let (nonce, max_cost) = (&self.record.nonce, &self.max_cost);
        let quota = parts.blocks.params.limits.sender_open;
        let (reason, message) = if *nonce < account.nonce {
            let finalized = parts.blocks.view().head().block.account(self.record.sender);
            taken_nonce(*nonce, finalized.nonce, account.nonce)
        } else if *max_cost > account.balance && !is_partial && deferred_from.is_none() {
            let figures = format!("have {} want {max_cost}", account.balance);
            ("insufficient_funds", format!("insufficient funds for gas * price + value: {figures}"))
        } else if sender.is_some_and(|sender| sender.open >= quota) {
            let advice = "a large one counts as several, so wait for some to be final";
            ("sender_quota", format!("this sender has {quota} open transactions; {advice}"))
        } else {
            return Ok(());
        };
        Err(Error::Rejected { reason, message })
    }
}

/// A sender that hears "nonce too low" signs again for a later nonce. That is wrong while the
/// transaction that has the nonce is not final, so that case gets Ethereum's other wording.
fn taken_nonce(nonce: u64, finalized: u64, pending: u64) -> (&'static str, String) {
    if nonce < finalized {
        return ("nonce_too_low", format!("nonce too low: next nonce {pending}, tx nonce {nonce}"));
    }
    let message = format!(
        "replacement transaction underpriced: an accepted transaction has nonce {nonce}, and no \
         price replaces it on this chain; wait for its receipt"
    );
    (NONCE_PENDING, message)
}

/// Each verdict covers all that this node had read of the log when this was called.
pub fn check_all(parts: &Parts, raws: Vec<Bytes>) -> Vec<Check> {
    let params = parts.blocks.view().tip().block.params.clone();
    let unjudged = |admitted: Result<Admitted, ValidationError>| {
        let Admitted { tx, nonce, gas_limit, max_cost } = admitted.map_err(|error| {
            Error::Rejected { reason: error.code(), message: error.to_string() }
        })?;
        let SignedTx { hash, sender, key, raw, .. } = tx;
        let record = Tx { hash, sender, nonce, position: Position(0), timestamp_ms: 0, raw };
        Ok(Checked { record, key, max_cost, gas_limit, sealed_nonce: 0, verdict: Verdict::Old })
    };
    let mut checks = Vec::from_iter(admit_all(&params, raws).into_iter().map(unjudged));
    for some in checks.chunks_mut(GROUP) {
        // A commit may close a copy between the look at the state and the one at the open entries.
        while judge_all(parts, some) != parts.blocks.head_number() {}
    }
    checks
}

/// Returns the head's number from before it looked.
fn judge_all(parts: &Parts, checks: &mut [Check]) -> u64 {
    let view = parts.blocks.view();
    let tip = &view.tip().block;
    let accounts = accounts_in(tip, checks.iter().flatten().map(|it| it.record.sender));
    for (checked, account) in checks.iter_mut().flatten().zip(accounts) {
        checked.sealed_nonce = account.nonce;
        checked.verdict = checked.judge(parts, tip, account);
    }
    view.head_number()
}

/// Judges against the pending block whatever the tip did not clear. If the driver is busy, the
/// tip's verdict stands, and a doubtful transaction gets the benefit.
pub async fn settle_doubts(parts: &Parts, checks: &mut [Check]) {
    let all = checks.iter_mut().flatten();
    let is_unclear = |it: &&mut Checked| matches!(it.verdict, Verdict::Doubtful | Verdict::Suspect);
    let unclear: Vec<_> = all.filter(is_unclear).collect();
    if unclear.is_empty() {
        return;
    }
    let senders = unclear.iter().map(|checked| checked.record.sender).collect();
    let accounts = parts.pending.try_accounts(senders, PENDING_TIMEOUT).await;
    for (checked, account) in unclear.into_iter().zip(accounts.unwrap_or_default()) {
        let is_clear = checked.against(parts, &account).is_ok() && !checked.has_no_coin(&account);
        checked.verdict = if is_clear { Verdict::Clear } else { Verdict::Suspect };
    }
}
