//! The door's checks: the signature and the other stateless rules, then nonce, funds and quota.

use std::time::{Duration, Instant};

use alloy_consensus::Transaction;
use alloy_primitives::{Address, Bytes, U256};
use kestrel_chain::{AccountView, StateView, admit};
use kestrel_protocol::log::SignedTx;

use crate::{
    error::{Error, Result},
    shared::Shared,
};

/// While the driver seals or rebuilds for longer than this, the door checks against the tip.
/// What it lets through wrongly is then refused by execution, with the same reason.
const DRAFT_PATIENCE: Duration = Duration::from_millis(5);

/// A transaction that passed the stateless checks.
pub struct Checked {
    pub tx: SignedTx,
    nonce: u64,
    max_cost: U256,
    /// Whether it failed against this node's state, which may be out of date.
    pub is_suspect: bool,
}

impl Checked {
    pub fn against(&self, shared: &Shared, account: &AccountView) -> Result<()> {
        let Self { nonce, max_cost, .. } = self;
        let quota = shared.params.limits.sender_open;
        let (reason, message) = if *nonce < account.nonce {
            let next = account.nonce;
            ("nonce_too_low", format!("nonce too low: next nonce {next}, tx nonce {nonce}"))
        } else if *max_cost > account.balance {
            let figures = format!("have {} want {max_cost}", account.balance);
            ("insufficient_funds", format!("insufficient funds for gas * price + value: {figures}"))
        } else if shared.open.sender(self.tx.sender).is_some_and(|sender| sender.open >= quota) {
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
) -> Vec<Option<Result<Checked>>> {
    let now = Instant::now();
    let check = |(raw, arrived_at): (Bytes, Instant)| {
        (now - arrived_at < longest_wait).then(|| check_stateless(shared, raw))
    };
    let mut all: Vec<_> = raws.into_iter().map(check).collect();
    let tip = shared.view().tip().block.clone();
    // The tip is read without a lock, and is enough for a sender with nothing in the draft.
    let in_draft =
        |sender| shared.open.sender(sender).is_some_and(|s| s.latest >= tip.manifest.end);
    let (drafted, settled): (Vec<&mut Checked>, Vec<&mut Checked>) =
        all.iter_mut().flatten().flatten().partition(|checked| in_draft(checked.tx.sender));

    let senders: Vec<Address> = drafted.iter().map(|checked| checked.tx.sender).collect();
    let accounts =
        (!senders.is_empty()).then(|| shared.pending.try_accounts(&senders, DRAFT_PATIENCE));
    let mut accounts = accounts.flatten().unwrap_or_default().into_iter();
    for checked in drafted.into_iter().chain(settled) {
        let account = accounts.next().unwrap_or_else(|| tip.account(checked.tx.sender));
        checked.is_suspect = checked.against(shared, &account).is_err();
    }
    all
}

fn check_stateless(shared: &Shared, raw: Bytes) -> Result<Checked> {
    let admitted = admit(&shared.params, raw)
        .map_err(|error| Error::Rejected { reason: error.code(), message: error.to_string() })?;
    let (nonce, max_cost) = (admitted.envelope.nonce(), admitted.max_cost);
    Ok(Checked { tx: admitted.tx, nonce, max_cost, is_suspect: false })
}
