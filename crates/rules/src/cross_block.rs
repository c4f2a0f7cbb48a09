//! What passes from block to block besides the state: queued transactions, tombstones, blocked
//! and deferred senders, the budgets for work, and the order of lost blocks.

mod changes;
mod outages;
mod queue;
mod refusing;
mod tombstones;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::{Address, B256, Keccak256, keccak256};
use kestrel_protocol::order::{Forfeit, RunOrder};
use kestrel_protocol::{Position, TxHash};
use serde::{Deserialize, Serialize};

use crate::budgets::Budgets;
use crate::meter::Work;
use crate::{BlockEnv, Tx, v1};
pub use changes::TombstoneChanges;
use outages::Outages;
use queue::Queue;
pub use tombstones::PriceFloor;
use tombstones::{Standing, Tombstone, Tombstones};
pub(crate) use turns::line_for;
use turns::{Served, Turns};

/// One change to [`CrossBlockState`]. Applying it gives the edit that takes it back.
///
/// Checkpoints store these, and those of version 1 have the first three.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    Enqueue { tx: Arc<Tx>, ready: bool },
    Dequeue(Position),
    SenderLimit(Address, Option<v1::SenderLimit>),
    Blocked(Address, Option<u64>),
    AddTombstone(Tombstone),
    RemoveTombstone(Tombstone),
    PriceFloor(Address, Option<PriceFloor>),
    Turn(Address, Option<u64>),
    Budgets(Budgets),
    Standing(Address, Standing),
    Served(Served),
    Outage { end_ms: u64, excused_ms: Option<u64> },
    KeptOrder(Option<Arc<RunOrder>>),
    DeferredLate(Address, Option<u64>),
    Forfeit(Option<Forfeit>),
}

/// A sender's next nonce, behind which it has or once had other transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// Some are queued there, or their refusal is not final.
    Open,
    /// Final refusals have left it free. Any further refusal changes the number.
    Refused(u32),
}

/// It is serialized as the edits that build it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "Edits", try_from = "Edits")]
pub struct CrossBlockState {
    pub(crate) queue: Queue,
    pub(crate) outages: Outages,
    pub(crate) tombstones: Tombstones,
    /// The senders that have been refused at their next nonce since the last cut, with that nonce.
    pub(crate) blocked: BTreeMap<Address, u64>,
    pub(crate) turns: Turns,
    /// The senders whose turn began with a transaction that had been queued, and when it began.
    pub(crate) deferred_late: BTreeMap<Address, u64>,
    pub(crate) budgets: Budgets,
    pub(crate) v1_limits: v1::SenderLimits,
    /// What is left to follow of the order of lost blocks.
    pub(crate) kept_order: Option<Arc<RunOrder>>,
    /// What was not kept of it, while any transaction there has no outcome.
    pub(crate) forfeit: Option<Forfeit>,
}

impl CrossBlockState {
    /// The transactions that have no outcome yet, in log order.
    pub fn queued(&self) -> impl DoubleEndedIterator<Item = &Arc<Tx>> {
        self.queue.iter()
    }

    /// The first nonce from `nonce` up that `sender` does not have queued.
    pub fn first_gap(&self, sender: Address, nonce: u64) -> u64 {
        self.queue.first_gap(sender, nonce)
    }

    /// Whether the transaction accepted at `position` is queued.
    pub fn is_queued(&self, position: Position) -> bool {
        self.queue.at(position).is_some()
    }

    /// Whether `sender`'s next transaction is deferred, and with it all its queued ones.
    pub fn is_deferred(&self, sender: Address) -> bool {
        self.turns.has(sender)
    }

    pub fn deferred_senders(&self) -> impl Iterator<Item = Address> {
        self.turns.by_ticket.values().copied()
    }

    /// Where the oldest deferred transaction was accepted.
    pub fn first_deferred(&self) -> Option<Position> {
        let mut queued = self.queued().take_while(|_| !self.turns.by_ticket.is_empty());
        queued.find(|tx| self.is_deferred(tx.sender)).map(|tx| tx.position)
    }

    /// Whether this transaction was refused, and its nonce is still unspent.
    pub fn is_tombstoned(&self, sender: Address, nonce: u64, hash: TxHash) -> bool {
        self.tombstones.has(sender, nonce, hash)
    }

    /// What shows that `sender` may have signed past this free nonce. `head` is the last final state.
    pub fn gap_at(&self, sender: Address, nonce: u64, head: &Self) -> Option<Gap> {
        if self.queue.has_from(sender, nonce) {
            return Some(Gap::Open);
        }
        let refusals =
            self.has_refused(sender, nonce).then(|| self.tombstones.fingerprint(sender))?;
        let is_final = refusals == head.tombstones.fingerprint(sender);
        Some(if is_final { Gap::Refused(refusals) } else { Gap::Open })
    }

    /// Whether a transaction of `sender` with this unspent nonce was refused. A price floor keeps only
    /// the highest nonce of the tombstones that it stands for, so it counts for every lower one too.
    pub(crate) fn has_refused(&self, sender: Address, nonce: u64) -> bool {
        self.tombstones.has_nonce(sender, nonce)
            || self.price_floor(sender).is_some_and(|floor| nonce <= floor.nonce)
    }

    pub fn price_floor(&self, sender: Address) -> Option<PriceFloor> {
        self.tombstones.floor(sender)
    }

    /// All the work that transactions have done beyond what they brought, modulo 2^64.
    pub fn heavy_work(&self) -> Work {
        self.budgets.spent
    }

    pub fn tombstone_count(&self) -> usize {
        self.tombstones.len()
    }

    pub(crate) fn apply(&mut self, edit: Edit) -> Edit {
        match edit {
            Edit::Enqueue { tx, ready } => {
                let position = tx.position;
                self.queue.insert(tx, ready);
                Edit::Dequeue(position)
            }
            Edit::Dequeue(position) => {
                let (tx, ready) = self.queue.remove(position);
                Edit::Enqueue { tx, ready }
            }
            Edit::SenderLimit(sender, new) => {
                Edit::SenderLimit(sender, self.v1_limits.set(sender, new))
            }
            Edit::Blocked(sender, Some(nonce)) => {
                Edit::Blocked(sender, self.blocked.insert(sender, nonce))
            }
            Edit::Blocked(sender, None) => Edit::Blocked(sender, self.blocked.remove(&sender)),
            Edit::DeferredLate(sender, Some(since_ms)) => {
                Edit::DeferredLate(sender, self.deferred_late.insert(sender, since_ms))
            }
            Edit::DeferredLate(sender, None) => {
                Edit::DeferredLate(sender, self.deferred_late.remove(&sender))
            }
            Edit::AddTombstone(tombstone) => {
                self.tombstones.insert(tombstone);
                Edit::RemoveTombstone(tombstone)
            }
            Edit::RemoveTombstone(tombstone) => {
                self.tombstones.remove(tombstone);
                Edit::AddTombstone(tombstone)
            }
            Edit::PriceFloor(sender, new) => {
                Edit::PriceFloor(sender, self.tombstones.set_floor(sender, new))
            }
            Edit::Turn(sender, ticket) => Edit::Turn(sender, self.turns.set(sender, ticket)),
            Edit::Budgets(new) => Edit::Budgets(std::mem::replace(&mut self.budgets, new)),
            Edit::Standing(sender, new) => {
                Edit::Standing(sender, self.tombstones.set_standing(sender, new))
            }
            Edit::Served(new) => Edit::Served(std::mem::replace(&mut self.turns.served, new)),
            Edit::Outage { end_ms, excused_ms } => {
                Edit::Outage { end_ms, excused_ms: self.outages.set(end_ms, excused_ms) }
            }
            Edit::Forfeit(new) => Edit::Forfeit(std::mem::replace(&mut self.forfeit, new)),
            Edit::KeptOrder(new) => Edit::KeptOrder(std::mem::replace(&mut self.kept_order, new)),
        }
    }

    /// What the manifest commits to. It covers the hashes that `BLOCKHASH` can reach and the
    /// parameters as well, so that one header vouches for a whole checkpoint.
    pub fn digest(&self, env: &BlockEnv) -> B256 {
        let mut hasher = self.hash_first_part(env);
        let deferral = (&self.turns.by_ticket, self.budgets);
        let rest = (self.tombstones.digest(), &self.blocked, deferral, &env.params);
        hasher.update(postcard::to_stdvec(&rest).expect("all of it can be encoded"));
        // What a later version added is left out while it is empty, as it always is before that.
        if self.turns.served != Served::default() {
            hasher.update(postcard::to_stdvec(&self.turns.served).expect("it can be encoded"));
        }
        if !self.outages.by_end.is_empty() {
            let outages = ("outages", &self.outages.by_end);
            hasher.update(postcard::to_stdvec(&outages).expect("they can be encoded"));
        }
        if let Some(order) = &self.kept_order {
            hasher.update(postcard::to_stdvec(&("order", order)).expect("it can be encoded"));
        }
        if !self.deferred_late.is_empty() {
            let late = ("late", &self.deferred_late);
            hasher.update(postcard::to_stdvec(&late).expect("they can be encoded"));
        }
        if let Some(forfeit) = &self.forfeit {
            hasher.update(postcard::to_stdvec(&("forfeit", forfeit)).expect("it can be encoded"));
        }
        hasher.finalize()
    }

    /// The start of the digest, which was all of it in version 1.
    pub(crate) fn hash_first_part(&self, env: &BlockEnv) -> Keccak256 {
        let (mut hasher, ancestors) = (Keccak256::new(), env.ancestors.hashes());
        for count in [ancestors.len(), self.queue.iter().len(), self.v1_limits.iter().len()] {
            hasher.update((count as u64).to_be_bytes());
        }
        ancestors.iter().for_each(|hash| hasher.update(hash));
        for tx in self.queue.iter() {
            hasher.update(tx.hash);
            hasher.update(tx.sender);
            let numbers = [tx.position.0, tx.timestamp_ms, tx.nonce];
            hasher.update(numbers.map(u64::to_be_bytes).as_flattened());
            hasher.update([self.queue.is_ready(tx.position).into()]);
        }
        for (sender, limit) in self.v1_limits.iter() {
            hasher.update(sender);
            hasher.update(limit.words().map(u64::to_be_bytes).as_flattened());
        }
        hasher
    }
}

#[derive(Serialize, Deserialize)]
struct Edits(Vec<Edit>);

impl From<CrossBlockState> for Edits {
    fn from(state: CrossBlockState) -> Self {
        let CrossBlockState { queue, tombstones, blocked, v1_limits, .. } = &state;
        let queued = queue
            .iter()
            .map(|tx| Edit::Enqueue { tx: tx.clone(), ready: queue.is_ready(tx.position) });
        let limits = v1_limits.iter().map(|(at, limit)| Edit::SenderLimit(at, Some(limit)));
        let blocked = blocked.iter().map(|(&sender, &nonce)| Edit::Blocked(sender, Some(nonce)));
        let turns = state.turns.by_ticket.iter().map(|(&ticket, &at)| Edit::Turn(at, Some(ticket)));
        let budgets = (state.budgets != Budgets::default()).then_some(Edit::Budgets(state.budgets));
        let served =
            (state.turns.served != Served::default()).then_some(Edit::Served(state.turns.served));
        let outages = (state.outages.by_end.iter())
            .map(|(&end_ms, &excused_ms)| Edit::Outage { end_ms, excused_ms: Some(excused_ms) });
        let edits = queued.chain(limits).chain(blocked).chain(tombstones.edits());
        let order = state.kept_order.clone().map(|order| Edit::KeptOrder(Some(order)));
        let order = order.into_iter().chain(state.forfeit.map(|it| Edit::Forfeit(Some(it))));
        let late = state.deferred_late.iter().map(|(&at, &ms)| Edit::DeferredLate(at, Some(ms)));
        let turns = turns.chain(late);
        Self(edits.chain(turns).chain(budgets).chain(served).chain(outages).chain(order).collect())
    }
}

/// Checks what the digest cannot: that each queued transaction has its hash, and nothing comes twice.
impl TryFrom<Edits> for CrossBlockState {
    type Error = &'static str;

    fn try_from(Edits(edits): Edits) -> Result<Self, Self::Error> {
        let mut state = Self::default();
        for edit in edits {
            let is_sound = match &edit {
                Edit::Enqueue { tx, .. } => {
                    keccak256(&tx.raw) == tx.hash && !state.is_queued(tx.position)
                }
                Edit::AddTombstone(new) => !state.is_tombstoned(new.sender, new.nonce, new.hash),
                Edit::Dequeue(_) | Edit::RemoveTombstone(_) => false,
                Edit::Turn(_, ticket) => {
                    ticket.is_some_and(|it| !state.turns.by_ticket.contains_key(&it))
                }
                Edit::SenderLimit(..)
                | Edit::Blocked(..)
                | Edit::PriceFloor(..)
                | Edit::Budgets(_)
                | Edit::Standing(..)
                | Edit::Served(_)
                | Edit::Outage { .. }
                | Edit::KeptOrder(_)
                | Edit::Forfeit(_)
                | Edit::DeferredLate(..) => true,
            };
            is_sound.then(|| state.apply(edit)).ok_or("the cross-block state is damaged")?;
        }
        Ok(state)
    }
}
