//! The rules of admission that need state: nonce, blocking, funds, price floor, quota and allowance.

use kestrel_chain::{AccountView, Block, StateView, Tx, validate};
use kestrel_protocol::Reason;
use kestrel_rpc_types::{
    case::{Candidate, Verdict},
    error::Rejection,
};
use kestrel_view::{
    backoff::{Applicant, LetIn},
    parts::Parts,
    read::{
        first::floor_over,
        open::{Sender, weight},
        pending::PendingAccount,
    },
};

/// With no more gas than this, a transaction can run no code.
const TRANSFER_GAS: u64 = 21_000;

pub const NONCE_TOO_LOW: &str = "nonce_too_low";
const AMENDABLE_RULES: [&str; 4] = ["underpriced", "gas_cap", "oversized", "wallet_blocked"];

type Result<T> = std::result::Result<T, Rejection>;

pub trait Checks {
    fn against(&self, parts: &Parts, pending: &PendingAccount) -> Result<()>;
    fn broken_rule(&self, parts: &Parts) -> Option<Rejection>;
    fn leaves_a_gap(&self, parts: &Parts) -> bool;
    fn has_no_coin(&self, pending: &PendingAccount) -> bool;
    fn is_next_transfer(&self) -> bool;
    fn let_in(&self, parts: &Parts, is_fresh: bool) -> Result<LetIn>;
    fn at_tip(&self, parts: &Parts, tip: &Block, account: AccountView) -> Verdict;
    fn against_sender(
        &self,
        parts: &Parts,
        tip: &Block,
        pending: &PendingAccount,
        sender: Option<Sender>,
    ) -> Result<()>;
}

impl Checks for Candidate {
    fn against(&self, parts: &Parts, pending: &PendingAccount) -> Result<()> {
        // The open transactions that fill a quota may all be waiting for this nonce.
        let is_always_taken = self.is_next_transfer()
            && self.record.nonce == pending.account.nonce
            && self.max_cost <= pending.account.balance;
        let open = parts.txs.open.sender(self.record.sender).filter(|_| !is_always_taken);
        let view = parts.blocks.view();
        self.against_sender(parts, &view.tip().block, pending, open)?;
        let floor = floor_over(&view.tip().block, &self.record);
        floor.map_or(Ok(()), |floor| Err(Rejection::under(floor)))
    }

    /// The first rule that it breaks now, whatever its sender's account holds.
    fn broken_rule(&self, parts: &Parts) -> Option<Rejection> {
        let is_blocked = parts.blocks.view().tip().block.env().blocked.has(&self.record.sender);
        let flaw = validate(&parts.blocks.params(), &self.record.raw).err();
        flaw.as_ref().map(Rejection::from).or_else(|| is_blocked.then(blocked))
    }

    /// Whether its sender has too few open transactions to fill every earlier nonce.
    fn leaves_a_gap(&self, parts: &Parts) -> bool {
        let Tx { sender, nonce, .. } = self.record;
        // An entry is closed only after the head has passed it, so the head is read second.
        let open = || parts.txs.open.sender(sender).map_or(0, |it| u64::from(it.open));
        nonce > self.sealed_nonce
            && nonce > open() + parts.blocks.view().head().block.account(sender).nonce
    }

    /// Whether it needs coin, and its sender has had none as far as this node has executed.
    fn has_no_coin(&self, PendingAccount { account, .. }: &PendingAccount) -> bool {
        self.max_cost > account.balance && account.balance.is_zero() && self.sealed_nonce == 0
    }

    /// Whether it has its sender's nonce at the tip, and too little gas to do anything refusable.
    fn is_next_transfer(&self) -> bool {
        self.gas_limit == TRANSFER_GAS && self.record.nonce == self.sealed_nonce
    }

    /// Counts it against its sender's allowance. `is_fresh` if it has just passed [`Self::against`]
    /// with everything accepted so far.
    fn let_in(&self, parts: &Parts, is_fresh: bool) -> Result<LetIn> {
        let Self { record, sealed_nonce, .. } = self;
        let must_pay = is_fresh && self.is_next_transfer();
        let (sender, units) = (record.sender, weight(record));
        let applicant = Applicant { sender, units, sealed_nonce: *sealed_nonce, must_pay };
        let open = || parts.txs.open.sender(sender).map_or(0, |sender| sender.open);
        parts.backoff.let_in(&applicant, parts.blocks.params().limits.sender_open, open).ok_or_else(
            || {
                let message = format!(
                    "this sender has too much refused or open for what it has paid; wait for its \
                 transactions to be final, or send a plain transfer with {TRANSFER_GAS} gas at its \
                 next nonce, which is always taken and earns room for more"
                );
                Rejection { reason: "sender_backoff".into(), message }
            },
        )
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
        match self.against_sender(
            parts,
            tip,
            &PendingAccount { account, ..Default::default() },
            sender,
        ) {
            Err(_) => Verdict::Suspect,
            Ok(()) if floor_over(tip, &self.record).is_some() => Verdict::Suspect,
            Ok(()) if sender.is_none_or(is_clear_of) => Verdict::Passes,
            Ok(()) if sender.is_some_and(has_nonce) => Verdict::Suspect,
            Ok(()) => Verdict::Doubtful,
        }
    }

    fn against_sender(
        &self,
        parts: &Parts,
        tip: &Block,
        PendingAccount { account, is_partial, deferred_from, .. }: &PendingAccount,
        sender: Option<Sender>,
    ) -> Result<()> {
        let (nonce, max_cost) = (&self.record.nonce, &self.max_cost);
        let quota = tip.params.limits.sender_open;
        let (reason, message) = if *nonce < account.nonce {
            let finalized = parts.blocks.view().head().block.account(self.record.sender);
            taken_nonce(*nonce, finalized.nonce, account.nonce)
        } else if tip.env().blocked.has(&self.record.sender) {
            return Err(blocked());
        } else if *max_cost > account.balance && !is_partial && deferred_from.is_none() {
            let figures = format!("have {} want {max_cost}", account.balance);
            ("insufficient_funds", format!("insufficient funds for gas * price + value: {figures}"))
        } else if sender.is_some_and(|sender| sender.open >= quota) {
            let advice = "a large one counts as several, so wait for some to be final";
            ("sender_quota", format!("this sender has {quota} open transactions; {advice}"))
        } else {
            return Ok(());
        };
        Err(Rejection { reason: reason.into(), message })
    }
}

pub fn is_by_amendable_rule(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Rejected(it) if AMENDABLE_RULES.contains(&&*it.reason))
}

fn blocked() -> Rejection {
    let message = "the chain's operator has blocked this sender".into();
    Rejection { reason: Reason::WalletBlocked.code().into(), message }
}

/// A sender that hears "nonce too low" signs again for a later nonce. That is wrong while the
/// transaction that has the nonce is not final, so that case gets Ethereum's other wording.
fn taken_nonce(nonce: u64, finalized: u64, pending: u64) -> (&'static str, String) {
    if nonce < finalized {
        return (NONCE_TOO_LOW, format!("nonce too low: next nonce {pending}, tx nonce {nonce}"));
    }
    let message = format!(
        "replacement transaction underpriced: an accepted transaction has nonce {nonce}, and no \
         price replaces it on this chain; wait for its receipt"
    );
    ("nonce_pending", message)
}
