//! Reading what a run of transactions will probably touch, before they execute.
//!
//! One lookup in a large trie is a chain of cache misses. Many together overlap theirs, and can be
//! shared among threads. What is read only fills the pending block's cache, so a wrong guess
//! changes nothing. The same threads then [speculate](crate::speculation) on the transactions.

use std::collections::VecDeque;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::AddressMap;
use alloy_primitives::{Address, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_protocol::Position;
use kestrel_state::{State, Storage};
use rayon::prelude::*;

use crate::speculation::{BlockEnv, Run};
use crate::{AccountView, Step, Tx, validate};

/// The selector of ERC-20's `transfer(address,uint256)`.
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];
/// A token's balances are looked for among this many of its first variables.
const VARIABLES: u8 = 8;

/// The transactions of one [`Reads`]. Their values fit in a core's own cache.
const READS_AT_ONCE: usize = 128;

/// What has been read for steps that have not executed. A rewind leaves it as it is.
#[derive(Default)]
pub(crate) struct ReadAhead {
    read_to: Position,
    waiting: VecDeque<Ahead>,
}

impl ReadAhead {
    /// The transactions whose state has not been read yet. From now on it counts as read.
    pub fn take_unread<'a>(&mut self, steps: &[&'a Step]) -> Vec<&'a Tx> {
        let txs = steps.iter().filter_map(|step| match step {
            Step::Tx(tx) => Some(&**tx),
            _ => None,
        });
        let mut unread: Vec<_> = txs.collect();
        unread.drain(..unread.partition_point(|tx| tx.position < self.read_to));
        self.read_to = unread.last().map_or(self.read_to, |tx| tx.position.next());
        unread
    }

    pub fn keep(&mut self, ahead: Vec<Ahead>) {
        self.waiting.extend(ahead);
    }

    /// The values for the transactions from `position` on. They are handed over at the last moment,
    /// so that they are still in the processor's cache when they are used.
    pub fn due(&mut self, position: Position) -> Option<Ahead> {
        self.waiting.pop_front_if(|ahead| ahead.first <= position)
    }
}

/// What was done ahead for a run of transactions.
pub(crate) struct Ahead {
    first: Position,
    pub reads: Reads,
    pub speculations: Option<Run>,
}

/// Values of one state.
pub(crate) struct Reads {
    pub accounts: Vec<(Address, AccountView)>,
    pub slots: Vec<((Address, U256), U256)>,
}

pub(crate) fn read(env: &BlockEnv, txs: &[&Tx]) -> Vec<Ahead> {
    let prepare = |txs: &[&Tx]| {
        let checked =
            txs.iter().filter_map(|&tx| Some((tx, validate::check(env.params, &tx.raw).ok()?)));
        let checked: Vec<_> = checked.collect();
        let reads = read_some(&env.parent.state, &checked);
        Ahead { first: txs[0].position, speculations: env.speculate(&checked, &reads), reads }
    };
    txs.par_chunks(READS_AT_ONCE).map(prepare).collect()
}

/// The senders, the recipients, and both balances of each token transfer.
fn read_some(state: &State, txs: &[(&Tx, TxEnvelope)]) -> Reads {
    let mut addresses = Vec::with_capacity(2 * txs.len());
    let mut holders = AddressMap::<Vec<Address>>::default();
    for (tx, envelope) in txs {
        addresses.push(tx.sender);
        let Some(to) = envelope.to() else { continue };
        match envelope.input().strip_prefix(&TRANSFER).and_then(|words| words.get(12..32)) {
            Some(payee) => {
                holders.entry(to).or_default().extend([tx.sender, Address::from_slice(payee)]);
            }
            None => addresses.push(to),
        }
    }
    let accounts = state.wallets(&addresses).into_iter().map(|found| {
        found.map_or_else(AccountView::default, |(nonce, balance, code_hash)| AccountView {
            nonce,
            balance,
            code_hash,
        })
    });
    let slots = holders.iter().flat_map(|(&token, holders)| {
        let balances = balances(&state.storage_of(&token), holders);
        balances.into_iter().map(move |(slot, value)| ((token, slot), value))
    });
    Reads { accounts: addresses.iter().copied().zip(accounts).collect(), slots: slots.collect() }
}

/// Solidity keeps a mapping's entry at the hash of its key and the variable's number. The balances
/// are taken to be the first mapping in which the first of `holders`, a payer, has an entry.
fn balances(storage: &Storage, holders: &[Address]) -> Vec<(U256, U256)> {
    let entry = |holder: &Address, variable: u8| {
        let mut words = [0; 64];
        words[12..32].copy_from_slice(holder.as_slice());
        words[63] = variable;
        words
    };
    let is_held =
        |variable: &u8| !storage.get(&keccak256(entry(&holders[0], *variable)).into()).is_zero();
    // For a few transfers the search would cost more than it saves.
    let worthwhile = holders.len() > VARIABLES.into();
    let Some(variable) = (0..VARIABLES).filter(|_| worthwhile).find(is_held) else {
        return Vec::new();
    };
    let slots = keccak_each(holders.iter().map(|holder| entry(holder, variable)));
    let slots: Vec<U256> = slots.into_iter().map(Into::into).collect();
    slots.iter().copied().zip(storage.get_each(&slots)).collect()
}
