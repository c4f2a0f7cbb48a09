//! Executing transactions ahead of their turn.
//!
//! Each runs alone on a recent state, and every account and slot that it reads is recorded. At its
//! turn, if those still have the same values, executing it would give the same result, so its writes
//! are copied in. If not, it is executed as usual. So a speculation changes how soon a block is
//! ready, and never the block.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::Address;
use kestrel_crypto::{prefetch, prefetch_start};
use kestrel_protocol::{Position, TxHash, gateway};
use kestrel_rules::meter::{LARGE, SMALL, Work};
use kestrel_rules::{BlockEnv, NotExecuted, Tx};

use crate::guesses;
use crate::known_hashes::KnownHashes;
use crate::layer::Slot;
use crate::overlay::{Access, Overlay};
use crate::run::{Ran, run};
use crate::view::View;
use crate::writes::Writes;

/// A transaction may be speculated on and then refused, which costs its sender nothing. So a batch
/// stops once its transactions have used this much more work than they brought.
const MOST_HEAVY_WORK: Work = 5 * LARGE;
/// How many turns early the processor is asked for what another core wrote.
const PREFETCH_TURNS: usize = 4;

/// Those of one batch's valid transactions, in log order.
#[derive(Default)]
pub(crate) struct Speculations {
    waiting: VecDeque<Speculation>,
    accounts: Vec<Access<Address>>,
    slots: Vec<Access<Slot>>,
    /// Apart from the rest, since only a transaction that runs again needs its own.
    hashes: Vec<KnownHashes>,
}

struct Speculation {
    position: Position,
    hash: TxHash,
    /// `None` if it did not run. What was read for it is still of use.
    ran: Option<Ran>,
    /// Its part of the batch's accesses. The first account is its sender.
    accounts: Range<usize>,
    slots: Range<usize>,
}

impl Speculations {
    /// Without `runs`, it only reads.
    pub fn new(view: &Arc<View>, env: &BlockEnv, txs: &[Arc<Tx>], runs: bool) -> Self {
        txs.iter().for_each(|tx| prefetch(&**tx));
        txs.iter().for_each(|tx| prefetch_start(&tx.raw));
        let mut valid = Vec::with_capacity(txs.len());
        valid.extend(txs.iter().filter_map(|tx| Some((&**tx, tx.validated(env).ok()?))));
        let mut state = Box::new(Overlay::new(view.clone(), env.ancestors.clone()));
        let mut all = Self {
            waiting: VecDeque::with_capacity(txs.len()),
            accounts: Vec::with_capacity(2 * txs.len()),
            slots: Vec::with_capacity(2 * txs.len()),
            hashes: Vec::with_capacity(txs.len()),
        };
        let mut heavy = 0;
        for ((tx, envelope), guess) in valid.iter().zip(&guesses::read(&mut state, &valid)) {
            state.trace.clear();
            state.trace.accounts.extend(guess.accounts.iter().flatten());
            state.trace.slots.extend(guess.balances.iter().flatten());
            state.known_hashes = guess.hashes;
            all.hashes.push(guess.hashes);
            let is_due = runs && heavy < MOST_HEAVY_WORK && is_worth_trying(envelope);
            let is_due = is_due && state.trace.accounts[0].found.nonce == tx.nonce;
            let ran = is_due.then(|| run(env, &mut state, tx.sender, envelope, LARGE));
            heavy += match &ran {
                Some(Ok(ran)) => ran.executed.work.saturating_sub(SMALL),
                Some(Err(NotExecuted::OverLimit)) => LARGE,
                Some(Err(_)) | None => 0,
            };
            let ran = ran.and_then(Result::ok).filter(|_| state.trace.code.is_empty());
            let accounts = append(&mut all.accounts, &state.trace.accounts);
            let slots = append(&mut all.slots, &state.trace.slots);
            let (position, hash) = (tx.position, tx.hash);
            all.waiting.push_back(Speculation { position, hash, ran, accounts, slots });
        }
        all
    }

    /// Forgets those before `position`.
    #[inline]
    pub fn move_to(&mut self, position: Position) {
        while self.waiting.pop_front_if(|passed| passed.position < position).is_some() {}
        self.waiting.get(2 * PREFETCH_TURNS).into_iter().for_each(prefetch);
        if let Some(Speculation { ran, accounts, slots, .. }) = self.waiting.get(PREFETCH_TURNS) {
            self.accounts[accounts.clone()].iter().take(2).for_each(prefetch);
            self.slots[slots.clone()].iter().take(2).for_each(prefetch);
            ran.iter().flat_map(|ran| ran.executed.logs.first()).for_each(prefetch);
        }
    }

    /// What was read for the next transaction's sender.
    pub fn next_sender(&self) -> Option<&Access<Address>> {
        self.waiting.front().map(|next| &self.accounts[next.accounts.start])
    }

    /// Gives `writes` whatever was read for `tx`. If its speculation still
    /// stands, this does all that [`run`] would.
    #[inline]
    pub fn replay(&mut self, tx: &Tx, writes: &mut Writes) -> Option<Ran> {
        let own = self
            .waiting
            .pop_front_if(|next| (next.position, next.hash) == (tx.position, tx.hash))?;
        let stands = writes.take_on(&self.accounts[own.accounts], &self.slots[own.slots]);
        let ran = own.ran.filter(|_| stands);
        if ran.is_none() {
            writes.overlay.known_hashes = self.hashes[self.hashes.len() - self.waiting.len() - 1];
        }
        ran
    }
}

fn append<T: Clone>(all: &mut Vec<T>, more: &[T]) -> Range<usize> {
    all.extend_from_slice(more);
    all.len() - more.len()..all.len()
}

/// Every leg moves the gateway's running hash, so no speculation on a call to it would stand.
fn is_worth_trying(tx: &TxEnvelope) -> bool {
    tx.to().is_some_and(|to| to != gateway::ADDRESS)
}
