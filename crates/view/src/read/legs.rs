//! Finds what became of a leg, by its ID.
//!
//! Many transactions may ask for one ID, and at most one settles it. That one is the leg's
//! transaction. Until there is one, it is any that may still settle it, and otherwise the latest.

use std::cell::Cell;

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B256};
use kestrel_chain::{leg_asked_for, legs_from_logs};
use kestrel_history::{Key, Match};
use kestrel_protocol::{
    Leg, LegKind, TxHash, gateway,
    result::{Ending, Outcome},
    tx::decode,
};
use kestrel_rpc_types::{
    error::{Error, Result},
    status::Status,
};

use crate::read::{
    block_reader::BlockReader, first::First, horizon::Horizon, index::TxIndex,
    live_block::ending_of, open::OpenTx,
};

pub type LegId = (LegKind, B256);

/// Whether a search counts a transaction, by its sender and its time in Unix seconds.
pub type Among<'a> = &'a dyn Fn(Address, u64) -> bool;

/// A search gives up once it has passed over this many stored transactions that it does not count.
const MOST_PASSED: u32 = 1_024;

pub fn has_leg(legs: &[Leg], id: LegId) -> bool {
    legs.iter().any(|leg| (leg.kind, leg.id) == id)
}

/// The legs that a transaction made, was denied, or asked the gateway for directly.
pub fn legs_of(chain_id: u64, outcome: &Outcome) -> Vec<Leg> {
    legs(chain_id, outcome.sender, &outcome.raw, Some(&outcome.ending))
}

fn legs(chain_id: u64, sender: Address, raw: &[u8], ending: Option<&Ending>) -> Vec<Leg> {
    match (ending.and_then(Ending::executed), ending.and_then(Ending::refusal)) {
        (Some(ran), _) if ran.success => legs_from_logs(&ran.logs),
        (_, Some((_, Some(denied)))) => denied.legs.clone(),
        _ => Vec::from_iter(asked_directly(chain_id, sender, raw)),
    }
}

/// Nothing has checked these terms, so of their texts only as much of the name is kept as the
/// gateway would take.
fn asked_directly(chain_id: u64, sender: Address, raw: &[u8]) -> Option<Leg> {
    let leg = leg_asked_for(chain_id, sender, &decode(raw).ok()?)?;
    let recipient = leg.recipient.chars().take(gateway::MAX_RECIPIENT_BYTES).collect();
    Some(Leg { recipient, details: None, ..leg })
}

impl OpenTx {
    /// How a sealed block ends it, or how the pending block refuses it.
    pub fn ending(&self) -> Option<Ending> {
        match &self.place {
            Some((live, index)) => Some(live.outcome(*index).ending),
            None => self.refusing.as_deref().map(ending_of),
        }
    }

    /// As [`legs_of`]. What a contract makes in the pending block does not show yet.
    pub fn legs(&self, chain_id: u64) -> Vec<Leg> {
        legs(chain_id, self.tx.sender, &self.tx.raw, self.ending().as_ref())
    }

    /// Whether it can have legs that its block's own list of them lacks.
    fn may_have_unlisted_legs(&self) -> bool {
        let placed = self.place.as_ref().and_then(|(live, index)| live.refusal(*index));
        self.calls_gateway
            || placed.or(self.refusing.as_deref()).is_some_and(|it| it.denied.is_some())
    }
}

impl TxIndex {
    /// The transaction in the history that settled leg `id`.
    pub fn settler_of(&self, id: LegId) -> Result<Option<TxHash>> {
        self.blocks.find_outcome(Key::settled(id.0, id.1), 0, |_, outcome| {
            if self.has_leg_as(id, outcome, true) { Match::Best(outcome.hash) } else { Match::No }
        })
    }

    /// As [`Self::settler_of`] for each ID, but `None` only if no final block has settled it.
    pub fn final_settlers_of(&self, ids: &[LegId]) -> Result<Vec<Option<TxHash>>> {
        let (view, gap) = (self.blocks.view(), self.blocks.history_gap());
        let unwritten = self.blocks.history.complete_below().max(view.oldest_number());
        let unwritten = (unwritten..=view.head_number()).filter_map(|n| view.finalized(n));
        let settler = |id: &LegId| {
            let mut made = unwritten.clone().flat_map(|live| &live.block.legs);
            match made.find(|made| has_leg(&made.legs, *id)) {
                Some(made) => Ok(Some(made.tx)),
                None => self.settler_of(*id),
            }
        };
        let settlers = ids.iter().map(settler).collect::<Result<Vec<_>>>()?;
        if settlers.contains(&None) {
            gap?;
        }
        Ok(settlers)
    }

    fn has_leg_as(&self, id: LegId, outcome: &Outcome, has_settled: bool) -> bool {
        let has_run = outcome.ending.executed().is_some_and(|ran| ran.success);
        has_run == has_settled && has_leg(&legs_of(self.blocks.chain_id, outcome), id)
    }

    /// The transaction of leg `id`, given the one that has made it in the pending block. A leg moves
    /// from there to a sealed block and on to the history, so they are read in that order.
    pub fn transaction_of_leg(&self, id: LegId, pending: Option<TxHash>) -> Result<Option<TxHash>> {
        let (view, gap) = (self.blocks.view(), self.blocks.history_gap());
        let recent = (view.oldest_number()..=view.head_number()).filter_map(|n| view.finalized(n));
        let mut made = recent.chain(&view.in_flight).flat_map(|live| &live.block.legs);
        let horizon = view.horizon();
        let is_live = |hash: &TxHash| self.is_live(&horizon, *hash);
        if let Some(made) = made.find(|made| has_leg(&made.legs, id) && is_live(&made.tx)) {
            return Ok(Some(made.tx));
        }
        // Harrowgate would not hold it now if it had been settled.
        if pending.as_ref().is_some_and(is_live) {
            return Ok(pending);
        }
        let open = self.open_asker(id, &horizon, &|_, _| true)?.or(pending);
        if let Some(hash) = self.settler_of(id)? {
            return Ok(Some(hash));
        }
        // A block that this node lacks may have settled it.
        gap?;
        open.map_or_else(|| self.last_asker(id, &|_, _| true), |it| Ok(Some(it)))
    }

    /// The transaction that leg `id` would have if no other than these had asked for it, given that none
    /// of them has made it.
    pub fn asker_among(&self, id: LegId, among: Among) -> Result<Option<TxHash>> {
        let open = self.open_asker(id, &self.blocks.horizon(), among)?;
        open.map_or_else(|| self.last_asker(id, among), |it| Ok(Some(it)))
    }

    fn is_live(&self, horizon: &Horizon, hash: TxHash) -> bool {
        self.open.read(hash, |open| horizon.report(open).status) != Some(Status::Expired)
    }

    /// The latest transaction in the history that asked for `id`, and did not settle it.
    fn last_asker(&self, id: LegId, among: Among) -> Result<Option<TxHash>> {
        let (key, passed) = (Key::asked(id.0, id.1), Cell::new(0));
        let asks = |block: &BlockReader, outcome: &Outcome| {
            if among(outcome.sender, block.header().timestamp) {
                return Ok(self.has_leg_as(id, outcome, false));
            }
            passed.update(|count| count + 1);
            let too_many = || Error::Unavailable("cannot tell: too many have asked for it".into());
            (passed.get() <= MOST_PASSED).then_some(false).ok_or_else(too_many)
        };
        let last = self.blocks.find_in_block(key, 0, |block, place, outcome| {
            let Outcome { hash, sender, ending, .. } = outcome;
            let refusal = ending.refusal().map(|(grounds, _)| (grounds, ending.included_before()));
            Ok(match asks(block, outcome)? {
                true => Match::Yes((place.number, *hash, *sender, refusal)),
                false => Match::No,
            })
        })?;
        let Some((number, hash, sender, Some((refused, included_before)))) = last else {
            return Ok(last.map(|(_, hash, ..)| hash));
        };
        // A block lists its refusals last. Before version 3 it kept no order between them and what it
        // includes, but one of the sender's that ran at a nonce which the refusal left free came after it.
        let reverted = self.blocks.find_in_block(key, number, |block, place, outcome| {
            let took_free_nonce = || {
                outcome.sender == sender
                    && decode(&outcome.raw).is_ok_and(|tx| tx.nonce() >= refused.next_nonce)
            };
            let is_later = outcome.ending.executed().is_some()
                && included_before.map_or_else(took_free_nonce, |count| place.index >= count);
            Ok(match place.number == number {
                true if is_later && asks(block, outcome)? => Match::Yes(Some(outcome.hash)),
                true => Match::No,
                false => Match::Yes(None),
            })
        })?;
        Ok(reverted.flatten().or(Some(hash)))
    }

    /// The open transaction that asks for `id`: the first that may still run, or else the latest.
    fn open_asker(&self, id: LegId, horizon: &Horizon, among: Among) -> Result<Option<TxHash>> {
        let candidate = |open: &OpenTx| open.may_have_unlisted_legs().then(|| open.clone());
        let candidates: Vec<_> = self.open.read_all(candidate).flatten().collect();
        let mut askers = Vec::new();
        for open in candidates {
            if has_leg(&open.legs(self.blocks.chain_id), id)
                && among(open.tx.sender, open.tx.timestamp_ms / 1_000)
                && matches!(self.first(open.tx.hash)?, Some(First::Open(_)))
            {
                let is_waiting = open.ending().is_none() && self.is_live(horizon, open.tx.hash);
                askers.push((open.tx.position, is_waiting, open.tx.hash));
            }
        }
        askers.sort_unstable();
        let waiting = askers.iter().find(|(_, is_waiting, _)| *is_waiting);
        Ok(waiting.or(askers.last()).map(|(.., hash)| *hash))
    }
}
