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
use alloy_primitives::{
    Address, B512, U256,
    map::{DefaultHashBuilder, HashSet},
};
use dashmap::{DashMap, Entry};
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
};

/// Enough that growing one shard never holds up the other threads for long.
const SHARDS: usize = 256;
/// How many entries early the processor is asked for a record.
const PREFETCHED: usize = 16;

pub struct OpenTxs {
    entries: Slots<OpenTx>,
    /// It may also lead to an entry that has gone, until the next block is closed.
    positions: DashMap<TxHash, Position, DefaultHashBuilder>,
    senders: DashMap<Address, Sender, DefaultHashBuilder>,
    pub code_changes: CodeChanges,
    count: AtomicU64,
    /// What all entries weigh beyond one each.
    extra_weight: AtomicU64,
}

#[derive(Clone)]
pub struct OpenTx {
    pub tx: Arc<Tx>,
    /// The key that the log gives for its sender, unless this node has checked its signature.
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

    /// Asks the processor for its record and its logged key.
    pub fn prefetch(&self) {
        prefetch(&*self.tx);
        self.unchecked_key.as_deref().into_iter().for_each(prefetch);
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

impl OpenTxs {
    pub(crate) fn new() -> Self {
        Self {
            entries: Slots::new(),
            positions: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
            senders: DashMap::with_hasher_and_shard_amount(Default::default(), SHARDS),
            code_changes: CodeChanges::default(),
            count: 0.into(),
            extra_weight: 0.into(),
        }
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed) as usize
    }

    pub fn extra_weight(&self) -> u64 {
        self.extra_weight.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    /// Reads an entry. `read` holds a lock, so it must be brief.
    pub fn read<T>(&self, hash: TxHash, read: impl FnOnce(&OpenTx) -> T) -> Option<T> {
        let position = *self.positions.get(&hash)?;
        self.entries.read(position, read)
    }

    /// [`Self::read`] for each hash, at a fraction of the cost.
    pub fn read_each<T>(
        &self,
        hashes: impl Iterator<Item = TxHash>,
        read: impl Fn(&OpenTx) -> Option<T>,
    ) -> Vec<Option<T>> {
        let positions = hashes.map(|hash| self.positions.get(&hash).map(|at| *at));
        self.entries.read_each(&Vec::from_iter(positions), read)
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
        self.senders.get(&sender).map(|entry| *entry)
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
        let (mut new, mut copies) = (Vec::new(), Vec::new());
        // Each table has a pass of its own, in which its cache misses overlap.
        let store = |new: &mut Vec<(&Arc<Tx>, Option<&B512>)>| {
            let new = Vec::from_iter(new.drain(..).map(|(tx, key)| self.entry_for(tx, key)));
            new.iter().for_each(|(entry, cost_bits)| self.count_in(&entry.tx, *cost_bits));
            self.count.fetch_add(new.len() as u64, Relaxed);
            self.entries.insert_all(new.into_iter().map(|(entry, _)| (entry.tx.position, entry)));
        };
        for (tx, key) in txs {
            if let Entry::Vacant(vacant) = self.positions.entry(tx.hash) {
                vacant.insert(tx.position);
                prefetch_start(&tx.raw);
                new.push((tx, key));
                continue;
            }
            store(&mut new);
            // Two records that share a hash and differ cannot both be true, and a forged one gives way.
            let other = self.read(tx.hash, Clone::clone);
            if other
                .as_ref()
                .is_some_and(|it| it.is_copy_of(tx.sender, &tx.raw) || it.tx.is_authentic())
            {
                copies.push(tx);
                continue;
            }
            store(&mut vec![(tx, key)]);
            self.positions.insert(tx.hash, tx.position);
            other.inspect(|forged| _ = self.remove(&forged.tx));
        }
        store(&mut new);
        copies
    }

    /// A record's entry, and the bits in the most that it can cost.
    fn entry_for(&self, tx: &Arc<Tx>, key: Option<&B512>) -> (OpenTx, u16) {
        let envelope = tx.envelope();
        envelope.iter().for_each(|envelope| self.code_changes.note(tx, envelope));
        let cost_bits = envelope.as_ref().map_or(0, |it| max_cost(it).bit_len() as u16);
        let calls_gateway = envelope.is_some_and(|it| it.to() == Some(gateway::ADDRESS));
        let (tx, novelty) = (tx.clone(), Novelty::Unchecked);
        let (was_queued, refusing, result, place) = Default::default();
        let unchecked_key = key.copied().map(Box::new);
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

    /// Counts a record against its sender.
    fn count_in(&self, tx: &Tx, cost_bits: u16) {
        let mut sender = self.senders.entry(tx.sender).or_default();
        *sender = Sender {
            open: sender.open + weight(tx),
            latest: sender.latest.max(tx.position),
            top_nonce: sender.top_nonce.max(tx.nonce),
            may_have_rivals: sender.may_have_rivals
                || (sender.open > 0 && tx.nonce <= sender.top_nonce),
            cost_bits: sender.cost_bits.max(cost_bits),
        };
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
        // One pass over the whole table costs less than finding each hash in it.
        self.positions.retain(|_, at| *at >= end || queued.contains(at));
        self.code_changes.retain(|tx| tx.position >= end || queued.contains(&tx.position));
    }

    fn discount(&self, closed: &[OpenTx]) {
        for (index, OpenTx { tx, .. }) in closed.iter().enumerate() {
            closed.get(index + PREFETCHED).inspect(|soon| prefetch(&*soon.tx));
            if let extra @ 1.. = weight(tx) - 1 {
                self.extra_weight.fetch_sub(extra.into(), Relaxed);
            }
            self.senders.remove_if_mut(&tx.sender, |_, sender| {
                sender.open -= weight(tx);
                sender.open == 0
            });
        }
        self.count.fetch_sub(closed.len() as u64, Relaxed);
    }
}

/// Refused transactions are free, and the log's backlog is also limited in bytes. If each counted
/// once, a single wallet could fill it.
pub fn weight(tx: &Tx) -> u32 {
    tx.raw.len().div_ceil(QUOTA_UNIT_BYTES).max(1) as u32
}
