//! Executing transactions ahead of their turn, on other threads.
//!
//! Each runs alone on the parent's state, and every account and slot that it reads is recorded. At
//! its turn, if the pending block has the same values, executing it would give the same result, so
//! its writes are copied in. If not, it is executed as usual. So a speculation changes how soon a
//! block is ready, and never the block.

use std::collections::VecDeque;
use std::ops::Range;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, U256};
use kestrel_protocol::{Position, TxHash, gateway};
use kestrel_rules::meter::{LARGE, SMALL, Work};
use kestrel_rules::{AccountView, BlockEnv, NotExecuted, Tx};
use kestrel_state::State;

use crate::overlay::Overlay;
use crate::read_ahead::Reads;
use crate::run::{Ran, run};
use crate::table::Access;

/// A transaction may be speculated on and then refused, which costs its sender nothing. So a batch
/// stops once its transactions have used this much more work than they brought.
const MOST_HEAVY_WORK: Work = 5 * LARGE;

/// Those of one batch of transactions, in log order.
#[derive(Default)]
pub(crate) struct Speculations {
    waiting: VecDeque<Speculation>,
    accounts: Vec<Access<Address, AccountView>>,
    slots: Vec<Access<(Address, U256), U256>>,
}

struct Speculation {
    position: Position,
    hash: TxHash,
    ran: Ran,
    /// Its part of the batch's accesses.
    accounts: Range<usize>,
    slots: Range<usize>,
}

impl Speculations {
    /// `txs` are valid, and `reads` are values of `parent`.
    pub fn new(parent: &State, env: &BlockEnv, txs: &[(&Tx, TxEnvelope)], reads: &Reads) -> Self {
        let mut state = Overlay::new(parent.clone(), env.ancestors.clone(), txs.len());
        state.warm(reads);
        let mut all = Self {
            waiting: VecDeque::with_capacity(txs.len()),
            accounts: Vec::with_capacity(2 * txs.len()),
            slots: Vec::with_capacity(2 * txs.len()),
        };
        let mut heavy = 0;
        for (tx, envelope) in txs.iter().filter(|(_, envelope)| is_worth_trying(envelope)) {
            if heavy >= MOST_HEAVY_WORK || state.peek_account(tx.sender).nonce != tx.nonce {
                continue;
            }
            match run(env, &mut state, tx.sender, envelope, LARGE) {
                Ok(ran) => {
                    heavy += ran.executed.work.saturating_sub(SMALL);
                    if !state.has_uncommitted_code() {
                        all.keep(tx, ran, &mut state);
                    }
                }
                Err(NotExecuted::OverLimit) => heavy += LARGE,
                Err(_) => {}
            }
        }
        all
    }

    fn keep(&mut self, tx: &Tx, ran: Ran, state: &mut Overlay) {
        let (accounts, slots) = (self.accounts.len(), self.slots.len());
        state.accounts.record(&mut self.accounts);
        state.slots.record(&mut self.slots);
        let (accounts, slots) = (accounts..self.accounts.len(), slots..self.slots.len());
        let (position, hash) = (tx.position, tx.hash);
        self.waiting.push_back(Speculation { position, hash, ran, accounts, slots });
    }

    /// Does to `state` what [`run`] would, if `tx` has a speculation that still stands.
    pub fn replay(&mut self, tx: &Tx, state: &mut Overlay) -> Option<Ran> {
        while self.waiting.pop_front_if(|passed| passed.position < tx.position).is_some() {}
        let own = self.waiting.pop_front_if(|next| next.position == tx.position)?;
        state.discard();
        let stands = own.hash == tx.hash
            && state.accounts.replay(&self.accounts[own.accounts])
            && state.slots.replay(&self.slots[own.slots]);
        stands.then_some(own.ran)
    }
}

/// Every leg moves the gateway's running hash, so no speculation on a call to it would stand.
fn is_worth_trying(tx: &TxEnvelope) -> bool {
    tx.to().is_some_and(|to| to != gateway::ADDRESS)
}
