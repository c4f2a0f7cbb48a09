//! Reading what the next transactions will probably touch, before they execute.
//!
//! One lookup in a large trie is a chain of cache misses. Many together overlap theirs, and can be
//! shared among threads. The same threads then [speculate](crate::speculation) on the transactions.
//! They go on between calls, so an execution that stops often, or waits for an answer, loses nothing.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::map::AddressMap;
use alloy_primitives::{Address, U256, keccak256};
use kestrel_crypto::keccak_each;
use kestrel_protocol::Position;
use kestrel_rules::{AccountView, BlockEnv, Step, Tx};
use kestrel_state::{State, Storage};
use parking_lot::Mutex;

use crate::speculation::Speculations;

/// The selector of ERC-20's `transfer(address,uint256)`.
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];
/// A token's balances are looked for among this many of its first variables.
const VARIABLES: u8 = 8;

/// The steps of one batch. Its values fit in a core's own cache.
const BATCH_STEPS: usize = 128;
/// The most steps that are read ahead. More are handed out when half of them are left.
pub const STEPS_AHEAD: usize = 4096;
/// How many steps early the processor is asked for a transaction.
const PREFETCH_STEPS: usize = 8;

/// The batches whose turn has not come. A rollback leaves them as they are.
#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The end of the last batch.
    end: Position,
    /// Each with its first position. Whoever works on one holds its lock.
    batches: VecDeque<(Position, Arc<Mutex<Batch>>)>,
}

struct Batch {
    parent: State,
    env: BlockEnv,
    /// Empty once the batch has been prepared.
    txs: Vec<Arc<Tx>>,
    reads: Reads,
    speculations: Speculations,
}

/// Values of one state.
#[derive(Default)]
pub(crate) struct Reads {
    pub accounts: Vec<(Address, AccountView)>,
    pub slots: Vec<((Address, U256), U256)>,
}

impl ReadAhead {
    /// Hands out batches of `upcoming`, which starts at `position`.
    pub fn look_at(
        &mut self,
        position: Position,
        upcoming: &[&Step],
        parent: &State,
        env: &BlockEnv,
    ) {
        prefetch(upcoming.get(PREFETCH_STEPS));
        let mut ahead = self.end.0.saturating_sub(position.0) as usize;
        if ahead >= STEPS_AHEAD / 2 {
            return;
        }
        let mut later = Vec::new();
        // A short batch waits for more of the log, until its turn has come.
        while ahead < STEPS_AHEAD && (ahead == 0 || ahead + BATCH_STEPS <= upcoming.len()) {
            let steps = ahead..upcoming.len().min(ahead + BATCH_STEPS);
            let mut txs = Vec::with_capacity(steps.len());
            for index in steps.clone() {
                prefetch(upcoming.get(index + PREFETCH_STEPS));
                txs.extend(upcoming[index].tx().cloned());
            }
            let (parent, env, (reads, speculations)) =
                (parent.clone(), env.clone(), <_>::default());
            let batch = Arc::new(Mutex::new(Batch { parent, env, txs, reads, speculations }));
            if ahead > 0 {
                later.push(Arc::downgrade(&batch));
            }
            self.batches.push_back((Position(position.0 + ahead as u64), batch));
            ahead = steps.end.max(1);
            self.end = Position(position.0 + ahead as u64);
        }
        if !later.is_empty() {
            // Waking a thread is a system call, so this thread wakes one, which wakes the rest.
            rayon::spawn(|| later.into_iter().for_each(prepare_in_pool));
        }
    }

    /// The batch that starts by `position`. It is handed over at the last moment, so that its values
    /// are still in the processor's cache when they are used. If no other thread has begun it, this
    /// one only reads, since speculating would be the same work twice.
    pub fn take_due(&mut self, position: Position) -> Option<(Reads, Speculations)> {
        let (_, batch) = self.batches.pop_front_if(|(first, _)| *first <= position)?;
        let mut batch = batch.lock();
        batch.prepare(false);
        Some((std::mem::take(&mut batch.reads), std::mem::take(&mut batch.speculations)))
    }
}

impl Batch {
    fn prepare(&mut self, speculate: bool) {
        let txs = std::mem::take(&mut self.txs);
        if txs.is_empty() {
            return;
        }
        let valid = txs.iter().filter_map(|tx| Some((&**tx, tx.validated(&self.env).ok()?)));
        let valid = Vec::from_iter(valid);
        self.reads = read(&self.parent, &valid);
        if speculate {
            self.speculations = Speculations::new(&self.parent, &self.env, &valid, &self.reads);
        }
    }
}

/// A batch whose executor has gone by then is skipped.
fn prepare_in_pool(batch: Weak<Mutex<Batch>>) {
    rayon::spawn_fifo(move || batch.upgrade().iter().for_each(|batch| batch.lock().prepare(true)));
}

/// Fetches a transaction's fields, and the counts that lie before them.
fn prefetch(step: Option<&&Step>) {
    let Some(Step::Tx(tx)) = step else { return };
    let fields = Arc::as_ptr(tx).cast::<i8>();
    for offset in [-16, 48, size_of::<Tx>() as isize - 1] {
        kestrel_state::prefetch(fields.wrapping_offset(offset));
    }
}

/// The senders, the recipients, and both balances of each token transfer.
fn read(state: &State, txs: &[(&Tx, TxEnvelope)]) -> Reads {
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
