//! Executing transactions ahead of their turn.
//!
//! Each runs alone on a recent state, and every account and slot that it reads is recorded. At its
//! turn, if those still have the same values, executing it would give the same result, so its writes
//! are copied in. If not, a payment or a call with a known path is *mended*: only its arithmetic on
//! those values is done again. Anything else is executed as usual. So a speculation changes how soon
//! a block is ready, and never the block.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::Address;
use kestrel_crypto::{prefetch, prefetch_start};
use kestrel_protocol::{Position, TxHash, gateway};
use kestrel_rules::meter::{LARGE, SMALL, Work};
use kestrel_rules::{BlockEnv, Executed, NotExecuted, Tx};

use crate::coin::{self, Coin};
use crate::known_hashes::KnownHashes;
use crate::layer::Slot;
use crate::lockstep::{self, Followed};
use crate::overlay::{Access, Overlay};
use crate::run::{Ran, run};
use crate::view::View;
use crate::writes::Writes;
use crate::{Tuning, guesses};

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
    /// Apart from the rest, since a speculation that stands does not need its own.
    remedies: Vec<Remedy>,
    followed: Followed,
}

/// What helps a transaction whose speculation does not stand.
enum Remedy {
    Payment {
        coin: Coin,
        is_payee_new: bool,
    },
    /// With the path's place among those that were followed.
    Path {
        coin: Coin,
        path: usize,
        registers: Range<usize>,
    },
    RunAgain(KnownHashes),
}

struct Speculation {
    position: Position,
    hash: TxHash,
    /// `None` if it did not run. What was read for it is still of use.
    ran: Option<Ran>,
    /// Whether it has its writes. One that lacked funds may still be mended.
    is_complete: bool,
    /// Its part of the batch's accesses. The first account is its sender.
    accounts: Range<usize>,
    slots: Range<usize>,
}

impl Speculations {
    /// Without `runs`, it only reads for those that need the EVM.
    pub fn new(
        view: &Arc<View>,
        (env, tuning): (&BlockEnv, &Tuning),
        txs: &[Arc<Tx>],
        runs: bool,
    ) -> Self {
        txs.iter().for_each(|tx| prefetch(&**tx));
        txs.iter().for_each(|tx| prefetch_start(&tx.raw));
        let mut valid = Vec::with_capacity(txs.len());
        valid.extend(txs.iter().filter_map(|tx| Some((&**tx, tx.validated(env).ok()?))));
        let mut state = Box::new(Overlay::new(view.clone(), env.ancestors.clone()));
        let mut all = Self {
            waiting: VecDeque::with_capacity(txs.len()),
            accounts: Vec::with_capacity(2 * txs.len()),
            slots: Vec::with_capacity(2 * txs.len()),
            remedies: Vec::with_capacity(txs.len()),
            followed: lockstep::follow(&mut state, env, &valid),
        };
        let guesses = guesses::read(&mut state, &valid, |index| all.followed.ends[index].is_some());
        let mut heavy = 0;
        for (index, ((tx, envelope), guess)) in valid.iter().zip(&guesses).enumerate() {
            let (accounts, slots) = (all.accounts.len(), all.slots.len());
            all.accounts.extend(guess.accounts.iter().flatten());
            let (ran, is_complete, remedy) = match all.without_evm(index, env, tx.sender, envelope)
            {
                Some((executed, coin, remedy)) => {
                    let is_complete = coin.settle(&mut all.accounts[accounts..]).is_some();
                    (Some(Ran::without_evm(env, envelope, executed)), is_complete, remedy)
                }
                None => {
                    state.trace.clear();
                    state.trace.accounts.extend(all.accounts.drain(accounts..));
                    state.trace.slots.extend(guess.balances.iter().flatten());
                    state.known_hashes = guess.hashes;
                    let is_due = runs && heavy < MOST_HEAVY_WORK && is_worth_trying(envelope);
                    let is_due = is_due && state.trace.accounts[0].found.nonce == tx.nonce;
                    let ran =
                        is_due.then(|| run((env, tuning), &mut state, tx.sender, envelope, LARGE));
                    heavy += match &ran {
                        Some(Ok(ran)) => ran.executed.work.saturating_sub(SMALL),
                        Some(Err(NotExecuted::OverLimit)) => LARGE,
                        Some(Err(_)) | None => 0,
                    };
                    all.accounts.extend_from_slice(&state.trace.accounts);
                    all.slots.extend_from_slice(&state.trace.slots);
                    let ran = ran.and_then(Result::ok);
                    (ran, state.trace.code.is_empty(), Remedy::RunAgain(guess.hashes))
                }
            };
            let (accounts, slots) = (accounts..all.accounts.len(), slots..all.slots.len());
            let (position, hash) = (tx.position, tx.hash);
            all.waiting.push_back(Speculation {
                position,
                hash,
                ran,
                is_complete,
                accounts,
                slots,
            });
            all.remedies.push(remedy);
        }
        all
    }

    /// For the `index`th transaction, whose guessed accounts are the last so far. It appends the rest of
    /// its accesses, and leaves the coin to the caller.
    #[inline]
    fn without_evm(
        &mut self,
        index: usize,
        env: &BlockEnv,
        sender: Address,
        tx: &TxEnvelope,
    ) -> Option<(Executed, Coin, Remedy)> {
        let Followed { ends, paths, registers, contracts } = &self.followed;
        let Some((number, own)) = ends[index].clone() else {
            let payee = coin::payee(sender, tx)?;
            let is_payee_new = coin::is_payee_new(&self.accounts.last()?.found)?;
            let (executed, coin) = coin::payment(env, [sender, payee], tx, is_payee_new);
            return Some((executed, coin, Remedy::Payment { coin, is_payee_new }));
        };
        let (path, registers) = (&paths[number], &registers[own.clone()]);
        let (executed, coin) = path.result(registers, env, sender, tx)?;
        self.accounts.extend(path.contracts.iter().map(|address| contracts[address]));
        path.list_slots(registers, &mut self.slots);
        Some((executed, coin, Remedy::Path { coin, path: number, registers: own }))
    }

    /// Forgets those before `position`.
    #[inline]
    pub fn move_to(&mut self, position: Position) {
        while self.waiting.pop_front_if(|passed| passed.position < position).is_some() {}
        self.waiting.get(2 * PREFETCH_TURNS).into_iter().for_each(prefetch);
        self.remedies
            .get(self.remedies.len() - self.waiting.len() + PREFETCH_TURNS)
            .into_iter()
            .for_each(prefetch);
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

    /// Gives `writes` whatever was read for `tx`. If its speculation still stands or can be mended,
    /// this does all that [`run`] would.
    #[inline]
    pub fn replay(&mut self, tx: &Tx, writes: &mut Writes) -> Option<Ran> {
        let own = self
            .waiting
            .pop_front_if(|next| (next.position, next.hash) == (tx.position, tx.hash))?;
        let stands = writes.take_on(&self.accounts[own.accounts], &self.slots[own.slots]);
        if stands && own.is_complete && own.ran.is_some() {
            return own.ran;
        }
        self.mend(&mut writes.overlay).and(own.ran)
    }

    /// Works out the writes of the one that was taken last, whose accesses are the trace.
    #[inline]
    fn mend(&mut self, state: &mut Overlay) -> Option<()> {
        let Followed { paths, registers, .. } = &mut self.followed;
        let coin = match &self.remedies[self.remedies.len() - self.waiting.len() - 1] {
            Remedy::Payment { coin, is_payee_new } => {
                let payee = &state.trace.accounts[1].found;
                (coin::is_payee_new(payee)? == *is_payee_new).then_some(coin)?
            }
            Remedy::Path { coin, path, registers: own } => {
                paths[*path].mend(&mut registers[own.clone()], &mut state.trace).map(|()| coin)?
            }
            Remedy::RunAgain(hashes) => {
                state.known_hashes = *hashes;
                return None;
            }
        };
        coin.settle(&mut state.trace.accounts)
    }
}

/// Every leg moves the gateway's running hash, so no run of a call to it on revm would stand.
fn is_worth_trying(tx: &TxEnvelope) -> bool {
    tx.to().is_some_and(|to| to != gateway::ADDRESS)
}
