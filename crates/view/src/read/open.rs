//! Accepted transactions, from their arrival in the log until their outcome is in the history.
//!
//! The log may hold several copies of a transaction. An entry follows the first, and what execution
//! does with any other changes nothing here.
//!
//! An entry names the sealed block that ends it. The entry is final once the head reaches that
//! block, so finalizing 100,000 transactions changes nothing here.
//!
//! Entries lie in log order. Only an arrival and a client's question find one by its hash.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B512, U256, map::HashSet};
use kestrel_chain::{Block, Refusal, Tx, max_cost};
use kestrel_crypto::{prefetch, prefetch_start};
use kestrel_history::Place;
use kestrel_protocol::{Position, TxHash, gateway};
use kestrel_rpc_types::{
    limits::QUOTA_UNIT_BYTES,
    status::{Status, TxResult},
};

use crate::read::{
    code_changes::CodeChanges,
    first::may_refuse_copy,
    live_block::{LiveBlock, Standing},
    novelty::Novelty,
    slots::Slots,
    table::Table,
};

/// So many cache misses are made to overlap. What they bring stays in the nearest cache.
const PREFETCHED: usize = 32;

pub struct OpenTxs {
    entries: Slots<OpenTx>,
    /// By hash. A position comes here before its entry does, and leaves after it.
    positions: Table<Unaligned>,
    senders: Table<(Address, Sender)>,
    pub code_changes: CodeChanges,
    /// The log's leader has checked the signatures from this position on.
    checked_from: AtomicU64,
    count: AtomicU64,
    /// What all entries weigh beyond one each.
    extra_weight: AtomicU64,
}

/// A position that takes 12 bytes with its tag, and not 16.
type Unaligned = [u8; 8];

#[derive(Clone)]
pub struct OpenTx {
    pub tx: Arc<Tx>,
    /// The key that the log gives for its sender, unless this node or the log has checked its signature.
    unchecked_key: Option<Box<B512>>,
    pub novelty: Novelty,
    pub calls_gateway: bool,
    /// Whether execution has ever queued it.
    pub was_queued: bool,
    pub refusing: Option<Arc<Refusal>>,
    /// How it ran in the pending block. It overrides `refusing`, which a rebuild clears later.
    pub result: Option<TxResult>,
    /// The block that ends it, and its index among that block's outcomes.
    pub place: Option<(Arc<LiveBlock>, u32)>,
}

#[derive(Clone, Copy, Default)]
pub struct Sender {
    /// Its open transactions, a large one counting as several.
    pub open: u32,
    /// Where its latest transaction was accepted.
    pub latest: Position,
    /// No open transaction has a higher nonce.
    pub top_nonce: u64,
    /// Whether two of its open transactions may have the same nonce.
    pub may_have_rivals: bool,
    /// No open transaction can cost 2 to this power.
    cost_bits: u16,
}

impl Sender {
    /// At least what its open transactions can cost together.
    pub fn most_spent(&self) -> U256 {
        U256::from(self.open).saturating_shl(self.cost_bits.into())
    }
}

impl OpenTx {
    /// Its place, if the head has reached it. `head_number` must be read before this entry.
    pub fn final_place(&self, head_number: u64) -> Option<&(Arc<LiveBlock>, u32)> {
        self.place.as_ref().filter(|(live, _)| live.block.header.number <= head_number)
    }

    /// False too if it may be a later copy, whose hash has had its receipt for long.
    pub fn may_be_unfinished(&self, head_number: u64) -> bool {
        self.novelty != Novelty::Doubted && self.final_place(head_number).is_none()
    }

    /// Its novelty, once it is known that its stated sender has not sent it before.
    fn as_new(&self) -> Novelty {
        if self.unchecked_key.is_none() { Novelty::Certain } else { Novelty::Presumed }
    }

    /// Its logged key, if only its signature is left to check.
    pub fn presumed_key(&self) -> Option<B512> {
        self.unchecked_key.as_deref().filter(|_| self.novelty == Novelty::Presumed).copied()
    }

    /// Asks the processor for all that its status needs.
    fn prefetch(&self) {
        prefetch(&*self.tx);
        self.unchecked_key.as_deref().into_iter().for_each(prefetch);
        let receipt = self.place.as_ref().and_then(|(it, at)| it.block.receipts.get(*at as usize));
        receipt.inspect(|receipt| prefetch(&receipt.success));
    }

    /// Whether it is known to be its hash's first copy. Verifiers have checked the senders in a final block.
    pub fn is_first(&self, head_number: u64) -> bool {
        self.novelty == Novelty::Certain
            || (self.novelty == Novelty::Presumed && self.final_place(head_number).is_some())
    }

    pub fn placed_at(&self) -> Option<Place> {
        self.place.as_ref().map(|(live, index)| Place { number: live.id().number, index: *index })
    }

    pub fn status(&self, head_number: u64) -> Status {
        let Some((live, index)) = &self.place else {
            let refusing = || self.refusing.as_deref().map(|it| Status::Refusing(it.into()));
            return self.result.map(Status::Ran).or_else(refusing).unwrap_or(Status::Accepted);
        };
        match (self.final_place(head_number), live.refusal(*index)) {
            (None, None) => Status::Proposed(live.inclusion(*index)),
            (None, Some(refusal)) => Status::Refusing(refusal.into()),
            (Some(_), None) => Status::Finalized(live.inclusion(*index)),
            (Some(_), Some(refusal)) => Status::Refused(live.id(), refusal.into()),
        }
    }

    /// Whether it holds these very bytes, from this sender. A forged record shares only the hash.
    pub fn is_copy_of(&self, sender: Address, raw: &[u8]) -> bool {
        self.tx.sender == sender && self.tx.raw == *raw
    }
}

impl Default for OpenTxs {
    fn default() -> Self {
        Self::new()
    }
}

impl OpenTxs {
    pub fn new() -> Self {
        Self {
            entries: Slots::new(),
            positions: Table::new(),
            senders: Table::new(),
            code_changes: CodeChanges::default(),
            checked_from: u64::MAX.into(),
            count: 0.into(),
            extra_weight: 0.into(),
        }
    }

    pub(crate) fn trust_senders_from(&self, position: Position) {
        self.checked_from.store(position.0, Relaxed);
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed) as usize
    }

    /// Those that have no final outcome at this head. The others stay until the history has them.
    pub fn count_unfinished(&self, head: &Block) -> usize {
        self.entries.count_from(head.manifest.end()) + head.queued().count()
    }

    pub fn extra_weight(&self) -> u64 {
        self.extra_weight.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    /// Where a hash's entry may be. Very rarely there is more than one such place.
    fn candidates(&self, hash: &TxHash) -> (Option<Position>, Vec<Position>) {
        let tag = self.positions.tag(hash);
        let shard = self.positions.read(tag);
        let mut found = shard.values(tag).map(|at| Position(u64::from_le_bytes(*at)));
        (found.next(), found.collect())
    }

    /// Reads an entry. `read` holds a lock, so it must be brief.
    pub fn read<T>(&self, hash: TxHash, read: impl FnOnce(&OpenTx) -> T) -> Option<T> {
        let ((first, others), mut read) = (self.candidates(&hash), Some(read));
        let mut read_if_it =
            |open: &OpenTx| read.take_if(|_| open.tx.hash == hash).map(|read| read(open));
        first.into_iter().chain(others).find_map(|at| self.entries.read(at, &mut read_if_it)?)
    }

    /// [`Self::read`] for each hash, at a fraction of the cost.
    pub fn read_each<T>(
        &self,
        hashes: impl Iterator<Item = TxHash>,
        read: impl Fn(&OpenTx) -> Option<T>,
    ) -> Vec<Option<T>> {
        let hashes = Vec::from_iter(hashes);
        let mut found = Vec::with_capacity(hashes.len());
        for some in hashes.chunks(PREFETCHED) {
            some.iter().for_each(|hash| self.positions.prefetch(hash));
            let only_place = |hash| match self.candidates(hash) {
                (first, others) if others.is_empty() => first,
                _ => self.read(*hash, |open| open.tx.position),
            };
            let positions = Vec::from_iter(some.iter().map(only_place));
            let read = |index: usize, it: &OpenTx| (it.tx.hash == some[index]).then(|| read(it))?;
            found.extend(self.entries.read_each(&positions, OpenTx::prefetch, read));
        }
        found
    }

    /// Asks the processor for what a look at this hash and this sender needs.
    pub fn prefetch(&self, tx: &Tx) {
        self.positions.prefetch(&tx.hash);
        self.senders.prefetch(&tx.sender);
    }

    pub fn read_all<T>(&self, read: impl Fn(&OpenTx) -> T) -> impl Iterator<Item = T> {
        self.entries.read_all(read)
    }

    pub fn read_range<T>(
        &self,
        range: Range<Position>,
        read: impl Fn(&OpenTx) -> T,
    ) -> impl Iterator<Item = T> {
        self.entries.read_range(range, read)
    }

    /// `None` unless an entry follows this very record.
    pub fn novelty(&self, tx: &Tx) -> Option<Novelty> {
        self.entries.read(tx.position, |entry| entry.novelty)
    }

    pub fn presumed_key(&self, tx: &Tx) -> Option<B512> {
        self.entries.read(tx.position, OpenTx::presumed_key)?
    }

    pub fn sender(&self, sender: Address) -> Option<Sender> {
        let tag = self.senders.tag(&sender);
        self.senders.read(tag).values(tag).find(|it| it.0 == sender).map(|it| it.1)
    }

    /// The nonce of a sender's latest transaction, unless that is being refused.
    pub fn latest_nonce(&self, sender: &Sender) -> Option<u64> {
        self.entries.read(sender.latest, |it| it.refusing.is_none().then_some(it.tx.nonce))?
    }

    /// Follows records, which come in log order, each with its logged key unless this node has checked
    /// its sender. Returns those that it does not, since an entry already stands for their hash.
    pub fn accept<'a>(
        &self,
        txs: impl Iterator<Item = (&'a Arc<Tx>, Option<&'a B512>)>,
    ) -> Vec<&'a Arc<Tx>> {
        let (mut new, mut copies) = (Vec::with_capacity(PREFETCHED), Vec::new());
        let store = |new: &mut Vec<OpenTx>| {
            self.count.fetch_add(new.len() as u64, Relaxed);
            self.entries.insert_all(new.drain(..).map(|entry| (entry.tx.position, entry)));
        };
        for some in Vec::from_iter(txs).chunks(PREFETCHED) {
            for (tx, _) in some {
                self.prefetch(tx);
                prefetch_start(&tx.raw);
            }
            for &(tx, key) in some {
                let other = self.candidates(&tx.hash).0.and_then(|_| {
                    store(&mut new);
                    self.read(tx.hash, Clone::clone)
                });
                // Two records that share a hash and differ cannot both be true, and a forged one gives way.
                let stands =
                    |it: &OpenTx| it.is_copy_of(tx.sender, &tx.raw) || it.tx.is_authentic();
                if other.as_ref().is_some_and(stands) {
                    copies.push(tx);
                    continue;
                }
                let (entry, cost_bits) = self.entry_for(tx, key);
                self.count_in(tx, cost_bits);
                new.push(entry);
                if let Some(forged) = other {
                    store(&mut new);
                    self.remove(&forged.tx);
                }
            }
            store(&mut new);
        }
        copies
    }

    /// A record's entry, and the bits in the most that it can cost.
    fn entry_for(&self, tx: &Arc<Tx>, key: Option<&B512>) -> (OpenTx, u16) {
        let envelope = tx.envelope();
        envelope.iter().for_each(|envelope| self.code_changes.note(tx, envelope));
        let cost_bits = envelope.as_ref().map_or(0, |it| max_cost(it).bit_len() as u16);
        // The log takes bytes that do not decode under any sender.
        let is_checked = envelope.is_some() && tx.position.0 >= self.checked_from.load(Relaxed);
        let calls_gateway = envelope.is_some_and(|it| it.to() == Some(gateway::ADDRESS));
        let (tx, novelty) = (tx.clone(), Novelty::Unchecked);
        let (was_queued, refusing, result, place) = Default::default();
        let unchecked_key = key.filter(|_| !is_checked).copied().map(Box::new);
        let entry = OpenTx {
            tx,
            unchecked_key,
            novelty,
            calls_gateway,
            was_queued,
            refusing,
            result,
            place,
        };
        (entry, cost_bits)
    }

    /// Lists a record under its hash, and counts it against its sender.
    fn count_in(&self, tx: &Tx, cost_bits: u16) {
        let tag = self.positions.tag(&tx.hash);
        self.positions.write(tag).insert(tag, tx.position.0.to_le_bytes());
        let with_it = |sender: Sender| Sender {
            open: sender.open + weight(tx),
            latest: sender.latest.max(tx.position),
            top_nonce: sender.top_nonce.max(tx.nonce),
            may_have_rivals: sender.may_have_rivals
                || (sender.open > 0 && tx.nonce <= sender.top_nonce),
            cost_bits: sender.cost_bits.max(cost_bits),
        };
        let tag = self.senders.tag(&tx.sender);
        let mut shard = self.senders.write(tag);
        match shard.find_mut(tag, |it| it.0 == tx.sender) {
            Some((_, sender)) => *sender = with_it(*sender),
            None => shard.insert(tag, (tx.sender, with_it(Sender::default()))),
        }
        if let extra @ 1.. = weight(tx) - 1 {
            self.extra_weight.fetch_add(extra.into(), Relaxed);
        }
    }

    fn with_slot<T>(
        &self,
        tx: &Tx,
        mut edit: impl FnMut(&mut Option<OpenTx>) -> Option<T>,
    ) -> Option<T> {
        let mut result = None;
        self.entries.edit_all([(tx.position, ())].into_iter(), |slot, ()| result = edit(slot));
        result
    }

    /// Edits the entry that follows this very record. Returns whether there is one that clients may
    /// be told about.
    pub fn edit(&self, tx: &Tx, mut edit: impl FnMut(&mut OpenTx)) -> bool {
        let edited = self.with_slot(tx, |slot| {
            edit(slot.as_mut()?);
            slot.as_ref().map(|entry| entry.novelty)
        });
        edited.is_some_and(|novelty| novelty != Novelty::Doubted)
    }

    /// Gives an unchecked record the novelty that the head allows, and returns that.
    pub fn judge(&self, tx: &Tx, may_have_ended: bool) -> Option<Novelty> {
        self.with_slot(tx, |slot| {
            let entry = slot.as_mut().filter(|entry| entry.novelty == Novelty::Unchecked)?;
            entry.novelty = if may_have_ended { Novelty::Doubted } else { entry.as_new() };
            Some(entry.novelty)
        })
    }

    /// Notes that this very record repeats nothing.
    pub fn mark_certain(&self, tx: &Tx) {
        self.edit(tx, |entry| {
            entry.unchecked_key = None;
            let was = std::mem::replace(&mut entry.novelty, Novelty::Certain);
            if let Some((live, index)) = entry.place.as_ref().filter(|_| was == Novelty::Doubted) {
                live.set_standing(*index, Standing::First);
            }
        });
    }

    /// Notes how the pending block ran these records, and calls `on_news` where that is new. Being
    /// included shows that a record repeats nothing.
    pub fn set_results(&self, ran: &[(Position, bool)], mut on_news: impl FnMut(&Tx, TxResult)) {
        self.entries.edit_all(ran.iter().copied(), |slot, has_succeeded| {
            let (Some(entry), result) = (slot, TxResult::new(has_succeeded)) else { return };
            if !entry.novelty.may_be_pushed() {
                entry.novelty = entry.as_new();
            }
            if entry.result.replace(result) != Some(result) {
                on_news(&entry.tx, result);
            }
        });
    }

    /// Forgets how these records ran, and calls `on_news` for each that is in no block now.
    pub fn clear_results(
        &self,
        undone: impl Iterator<Item = Position>,
        mut on_news: impl FnMut(&OpenTx),
    ) {
        self.entries.edit_all(undone.map(|position| (position, ())), |slot, ()| {
            if let Some(entry) = slot
                && entry.result.take().is_some()
                && entry.place.is_none()
            {
                on_news(entry);
            }
        });
    }

    /// Also tells `live` which of its outcomes are those of later copies.
    pub fn place_in(&self, live: &Arc<LiveBlock>) {
        let indexed = live.txs().map(|tx| tx.position).zip(0..);
        self.entries.edit_all(indexed, |slot, index| {
            let Some(entry) = slot else { return live.set_standing(index, Standing::Repeat) };
            entry.place = Some((live.clone(), index));
            let may_be_copy = live.refusal(index).is_some_and(|it| may_refuse_copy(it.reason));
            match (entry.novelty, may_be_copy) {
                (Novelty::Doubted, true) => live.set_standing(index, Standing::Doubted),
                (Novelty::Doubted | Novelty::Unchecked, false) => entry.novelty = entry.as_new(),
                _ => {}
            }
        });
    }

    pub fn take_out_of(&self, live: &LiveBlock) {
        self.entries.edit_all(live.txs().map(|tx| (tx.position, ())), |slot, ()| {
            slot.iter_mut().for_each(|entry| (entry.place, entry.result) = (None, None));
        });
    }

    /// Forgets this very record. Returns whether it had an entry.
    pub fn remove(&self, tx: &Tx) -> bool {
        let removed = self.with_slot(tx, Option::take);
        if let Some(OpenTx { novelty: Novelty::Doubted, place: Some((live, index)), .. }) = &removed
        {
            live.set_standing(*index, Standing::Repeat);
        }
        self.discount(removed.as_slice());
        removed.is_some()
    }

    /// Forgets all that a finalized block covers and does not leave queued. The history must
    /// already have the block.
    pub fn close(&self, block: &Block) {
        let queued: HashSet<Position> = block.queued().map(|tx| tx.position).collect();
        let end = block.manifest.end();
        for closed in self.entries.take_before(end, |at| queued.contains(&at)) {
            self.discount(&closed);
        }
        self.code_changes.retain(|tx| tx.position >= end || queued.contains(&tx.position));
    }

    fn discount(&self, closed: &[OpenTx]) {
        let mut later = closed.chunks(PREFETCHED).skip(1);
        for some in closed.chunks(PREFETCHED) {
            some.iter().for_each(|open| self.prefetch(&open.tx));
            later.next().into_iter().flatten().for_each(|open| prefetch(&*open.tx));
            some.iter().for_each(|open| self.count_out(&open.tx));
        }
        self.count.fetch_sub(closed.len() as u64, Relaxed);
    }

    fn count_out(&self, tx: &Tx) {
        let tag = self.positions.tag(&tx.hash);
        self.positions.write(tag).remove(tag, |at| *at == tx.position.0.to_le_bytes());
        let (tag, is_it) = (self.senders.tag(&tx.sender), |it: &(Address, _)| it.0 == tx.sender);
        let mut shard = self.senders.write(tag);
        if let Some((_, sender)) = shard.find_mut(tag, is_it) {
            sender.open -= weight(tx);
            if sender.open == 0 {
                shard.remove(tag, is_it);
            }
        }
        if let extra @ 1.. = weight(tx) - 1 {
            self.extra_weight.fetch_sub(extra.into(), Relaxed);
        }
    }
}

/// Refused transactions are free, and the log's backlog is also limited in bytes. If each counted
/// once, a single wallet could fill it.
pub fn weight(tx: &Tx) -> u32 {
    tx.raw.len().div_ceil(QUOTA_UNIT_BYTES).max(1) as u32
}
