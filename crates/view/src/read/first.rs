//! One outcome for each hash.
//!
//! The log takes any number of copies of a transaction, and execution may refuse a later one. Only
//! the first outcome counts, and everything that a client is told about a hash starts here.

use std::{cell::RefCell, collections::BTreeSet};

use alloy_consensus::Transaction;
use alloy_primitives::Address;
use kestrel_chain::{AccountView, Block, PriceFloor, StateView, Tx};
use kestrel_history::{HistoryError, Key, Match, Place};
use kestrel_protocol::{Reason, TxHash, result::Outcome};
use kestrel_rpc_types::{error::Result, status::Report};

use crate::{
    history::asked::Missing,
    read::{
        blocks::Borrowed, horizon::Horizon, index::TxIndex, novelty::Novelty, open::OpenTx, reach,
    },
};

/// Where the first copy of a transaction is.
pub enum First {
    Open(OpenTx),
    Stored(Place),
}

/// Many accounts, at a fraction of the cost of reading each.
pub fn accounts_in(block: &Block, addresses: impl Iterator<Item = Address>) -> Vec<AccountView> {
    let view = |(nonce, balance, code_hash)| AccountView { nonce, balance, code_hash };
    let found = block.state.wallets(&Vec::from_iter(addresses));
    found.into_iter().map(|found| found.map_or_else(AccountView::default, view)).collect()
}

/// Whether some block up to `block` can have ended a true copy of `tx`. Any outcome spends the
/// nonce, finds it spent, or leaves a tombstone, which a price floor may replace. A block of version
/// 1 has no tombstones. `next_nonce` is the sender's in `block`.
pub fn may_have_ended(block: &Block, tx: &Tx, next_nonce: u64) -> bool {
    tx.nonce < next_nonce
        || block.is_tombstoned(tx)
        || floor_over(block, tx).is_some()
        || block.needs_upgrade()
}

/// The sender's price floor, if it refuses `tx`.
pub fn floor_over(block: &Block, tx: &Tx) -> Option<PriceFloor> {
    let floor = block.price_floor(tx.sender)?;
    floor.covers(tx.nonce, tx.envelope()?.priority_fee_or_price()).then_some(floor)
}

/// Whether execution gives this reason to a copy of a transaction that already has an outcome.
pub fn may_refuse_copy(reason: Reason) -> bool {
    matches!(reason, Reason::NonceUsed | Reason::PriceFloor | Reason::InvalidTransaction)
}

pub(crate) fn may_be_repeat(outcome: &Outcome) -> bool {
    outcome.ending.refusal().is_some_and(|(grounds, _)| may_refuse_copy(grounds.reason))
}

impl TxIndex {
    /// The first copy of `tx`, whose sender is true. `None` proves that this node has read none. The
    /// states in memory show how far back it can have ended, and only so far is the history searched.
    pub fn first_copy(&self, tx: &Tx) -> Result<Option<First>> {
        // An entry is closed only after the head has passed it, so the head is read second.
        let (gap, open) = (self.blocks.gap_for(tx.hash), self.open.read(tx.hash, Clone::clone));
        let view = self.blocks.view();
        let may_end_by = |block: &Block| may_have_ended(block, tx, block.account(tx.sender).nonce);
        let oldest = view.finalized(view.oldest_number()).unwrap_or(view.head());
        if !may_end_by(&view.head().block) {
            Ok(open.map(First::Open))
        } else if !may_end_by(&oldest.block) {
            let stored = self.stored(tx.hash, oldest.id().number + 1)?;
            Ok(stored.map(|(place, _)| First::Stored(place)).or(open.map(First::Open)))
        } else {
            // A forged record says nothing of the blocks that this node lacks.
            let is_forged = |it: &First| matches!(it, First::Open(it) if it.tx.sender != tx.sender);
            let first = self.first(tx.hash)?.filter(|first| !is_forged(first));
            first.map_or_else(|| gap().map(|()| None), |first| Ok(Some(first)))
        }
    }

    /// Finds a hash among what this node has read. It fails if what it finds may repeat an outcome
    /// in a block that it cannot read. `None` proves nothing while the history has a gap.
    pub fn first(&self, hash: TxHash) -> Result<Option<First>> {
        let gap = self.blocks.history_gap();
        let (head_number, read) =
            (self.blocks.head_number(), || self.open.read(hash, Clone::clone));
        let mut open = read();
        if open.as_ref().is_some_and(|open| !open.is_first(head_number)) {
            self.authenticate([hash].into_iter());
            open = read();
        }
        if let Some(open) = open.take_if(|open| open.is_first(head_number)) {
            return Ok(Some(First::Open(open)));
        }
        if let Some((place, may_be_repeat)) = self.stored(hash, 0)? {
            return Ok(Some(First::Stored(match gap {
                Err(gap) if may_be_repeat => self.earliest_despite_gap(hash)?.ok_or(gap)?,
                _ => place,
            })));
        }
        let Some(open) = open else { return Ok(None) };
        if open.novelty == Novelty::Doubted {
            gap?;
            self.open.mark_certain(&open.tx);
        }
        Ok(Some(First::Open(open)))
    }

    /// A hash's earliest outcome, if this node has as many as the borrowed index lists. Otherwise it has
    /// the blocks of the others fetched.
    fn earliest_despite_gap(&self, hash: TxHash) -> Result<Option<Place>> {
        let (blocks, found) = (&self.blocks, RefCell::new(BTreeSet::<Place>::new()));
        let Some(Borrowed { parts, from }) = blocks.borrowed.get() else { return Ok(None) };
        blocks.find_outcome(Key::tx(hash), 0, |place, outcome| {
            found.borrow_mut().extend((outcome.hash == hash).then_some(place));
            Match::<()>::No
        })?;
        let listed = match blocks.history.outcomes_listed(parts, hash, reach::current()) {
            // Copies are removed as the gap closes.
            Err(HistoryError::Absent(_)) => return Ok(None),
            listed => listed?,
        };
        let found = found.into_inner();
        let is_lent = |at: &&Place| parts.iter().any(|part| part.blocks.contains(&at.number));
        if found.first().is_some_and(|first| first.number < *from)
            || found.iter().filter(is_lent).count() >= listed.len()
        {
            return Ok(found.first().copied());
        }
        let missing = listed.into_iter().filter(|number| !blocks.history.contains(*number));
        missing.for_each(|number| blocks.asked.note(Missing::Block(number)));
        Ok(None)
    }

    /// A hash's earliest outcome in the history, and whether a later copy could have ended so.
    pub fn stored(&self, hash: TxHash, since: u64) -> Result<Option<(Place, bool)>> {
        self.blocks.find_outcome(Key::tx(hash), since, |place, outcome| {
            match outcome.hash == hash {
                false => Match::No,
                true if may_be_repeat(outcome) => Match::Yes((place, true)),
                true => Match::Best((place, false)),
            }
        })
    }

    /// Whether the outcome at `place`, in a finalized block, is its hash's first.
    pub fn is_first(&self, outcome: &Outcome, place: Place) -> Result<bool> {
        if !may_be_repeat(outcome) {
            return Ok(true);
        }
        Ok(Some(place)
            == self.first(outcome.hash)?.and_then(|first| match first {
                First::Stored(place) => Some(place),
                First::Open(open) => open.placed_at(),
            }))
    }

    /// `horizon` must be read before `first` was.
    pub fn status_of(&self, first: &First, horizon: &Horizon) -> Result<Report> {
        let place = match first {
            First::Open(open) => return Ok(horizon.report(open)),
            First::Stored(place) => place,
        };
        let block = self.blocks.finalized(&self.blocks.view(), place.number)?;
        Ok(Report::ended(block.id(), &block.outcome(place.index)?.ending))
    }
}
