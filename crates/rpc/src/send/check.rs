//! The checks at admission: the signature and the other stateless rules, then nonce, funds and
//! quota.

use std::time::{Duration, Instant};

use alloy_consensus::Transaction;
use alloy_primitives::{Bytes, U256};
use kestrel_chain::{AccountView, Admitted, Block, StateView, ValidationError, admit_all};
use kestrel_protocol::log::SignedTx;

use crate::{
    error::{Error, Result},
    read::open::Sender,
    shared::Shared,
};

/// While the driver seals or rebuilds for longer than this, admission checks against the tip.
/// What it lets through wrongly is then refused by execution, with the same reason.
const PENDING_TIMEOUT: Duration = Duration::from_millis(5);

/// `None` if the send waited too long to be checked.
pub type Check = Option<Result<Checked>>;

/// A transaction that passed the stateless checks.
pub struct Checked {
    pub tx: SignedTx,
    nonce: u64,
    max_cost: U256,
    pub verdict: Verdict,
}

/// How a transaction stands against this node's state, which may be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Clear,
    /// It passes at the tip, but its sender's later transactions may have taken its nonce or funds.
    Doubtful,
    Suspect,
}

impl Checked {
    pub fn against(&self, shared: &Shared, account: &AccountView) -> Result<()> {
        self.against_sender(shared, account, shared.open.sender(self.tx.sender))
    }

    /// Judges without the pending block, so that few sends cost the driver anything.
    fn at_tip(&self, shared: &Shared, tip: &Block) -> Verdict {
        let (account, sender) = (tip.account(self.tx.sender), shared.open.sender(self.tx.sender));
        let is_clear_of = |sender: Sender| {
            sender.latest < tip.manifest.end
                || (self.nonce > sender.top_nonce
                    && sender.most_spent().saturating_add(self.max_cost) <= account.balance)
        };
        match self.against_sender(shared, &account, sender) {
            Err(_) => Verdict::Suspect,
            Ok(()) if sender.is_none_or(is_clear_of) => Verdict::Clear,
            Ok(()) => Verdict::Doubtful,
        }
    }

    fn against_sender(
        &self,
        shared: &Shared,
        account: &AccountView,
        sender: Option<Sender>,
    ) -> Result<()> {
        let Self { nonce, max_cost, .. } = self;
        let quota = shared.params.limits.sender_open;
        let (reason, message) = if *nonce < account.nonce {
            let next = account.nonce;
            ("nonce_too_low", format!("nonce too low: next nonce {next}, tx nonce {nonce}"))
        } else if *max_cost > account.balance {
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

/// Checks transactions, each with the time at which it arrived. One that has waited too long gets
/// `None` and costs nothing.
pub fn check_all(
    shared: &Shared,
    raws: Vec<(Bytes, Instant)>,
    longest_wait: Duration,
) -> Vec<Check> {
    let (now, tip) = (Instant::now(), shared.view().tip().block.clone());
    let is_timely = |(_, arrived_at): &&(Bytes, Instant)| now - *arrived_at < longest_wait;
    let timely = raws.iter().filter(is_timely).map(|(raw, _)| raw.clone());
    let judge = |admitted: Result<Admitted, ValidationError>| {
        let Admitted { tx, envelope, max_cost } = admitted.map_err(|error| Error::Rejected {
            reason: error.code(),
            message: error.to_string(),
        })?;
        let checked = Checked { tx, nonce: envelope.nonce(), max_cost, verdict: Verdict::Clear };
        Ok(Checked { verdict: checked.at_tip(shared, &tip), ..checked })
    };
    let mut checks = admit_all(&shared.params, timely.collect()).into_iter().map(judge);
    raws.iter().map(|send| is_timely(&send).then(|| checks.next()).flatten()).collect()
}

/// Judges against the pending block whatever the tip did not clear. If the driver is busy, the
/// tip's verdict stands, and a doubtful transaction gets the benefit.
pub async fn settle_doubts(shared: &Shared, checks: &mut [Check]) {
    let all = checks.iter_mut().flatten().flatten();
    let unclear: Vec<_> = all.filter(|checked| checked.verdict != Verdict::Clear).collect();
    if unclear.is_empty() {
        return;
    }
    let senders = unclear.iter().map(|checked| checked.tx.sender).collect();
    let accounts = shared.pending.try_accounts(senders, PENDING_TIMEOUT).await;
    for (checked, account) in unclear.into_iter().zip(accounts.unwrap_or_default()) {
        checked.verdict =
            checked.against(shared, &account).map_or(Verdict::Suspect, |()| Verdict::Clear);
    }
}
