//! One outcome for each hash.
//!
//! The log takes any number of copies of a transaction, and execution may refuse a later one. Only
//! the first outcome counts, and everything that a client is told about a hash starts here.

use alloy_consensus::Transaction;
use alloy_primitives::Address;
use kestrel_chain::{AccountView, Block, PriceFloor, StateView, Tx};
use kestrel_protocol::{Reason, TxHash, result::Outcome};

use crate::{
    error::Result,
    history::Place,
    read::open::{Novelty, OpenTx},
    shared::Shared,
    status::Status,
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

/// Whether execution gives this ending to a copy of a transaction that already has an outcome.
fn may_be_repeat(outcome: &Outcome) -> bool {
    outcome.ending.refusal().is_some_and(|(grounds, _)| {
        matches!(
            grounds.reason,
            Reason::NonceUsed | Reason::PriceFloor | Reason::InvalidTransaction
        )
    })
}

impl Shared {
    /// [`may_have_ended`] at the head.
    pub fn may_have_ended(&self, tx: &Tx) -> bool {
        let head = self.view().head().block.clone();
        may_have_ended(&head, tx, head.account(tx.sender).nonce)
    }

    /// Finds a hash among what this node has read. It fails if what it finds may repeat an outcome
    /// in a block that the node lacks. `None` proves nothing while the history has a gap.
    pub fn first(&self, hash: TxHash) -> Result<Option<First>> {
        let gap = self.history_gap();
        let open = match self.open.read(hash, Clone::clone) {
            Some(open) if open.novelty == Novelty::Certain => return Ok(Some(First::Open(open))),
            open => open,
        };
        if let Some(place) = self.history.place_of(hash)? {
            if let Err(gap) = gap
                && may_be_repeat(&self.history.outcome(place)?)
            {
                return Err(gap);
            }
            return Ok(Some(First::Stored(place)));
        }
        let Some(open) = open else { return Ok(None) };
        match gap {
            Err(gap) if open.novelty == Novelty::Doubted => return Err(gap),
            Err(_) => {}
            Ok(()) => _ = self.open.edit(&open.tx, |entry| entry.novelty = Novelty::Certain),
        }
        Ok(Some(First::Open(open)))
    }

    /// Whether the outcome at `place`, in a finalized block, is its hash's first.
    pub fn is_first(&self, outcome: &Outcome, place: Place) -> Result<bool> {
        if !may_be_repeat(outcome) {
            return Ok(true);
        }
        Ok(Some(place)
            == self.first(outcome.hash)?.and_then(|first| match first {
                First::Stored(place) => Some(place),
                First::Open(open) => {
                    open.place.map(|(live, index)| Place { number: live.id().number, index })
                }
            }))
    }

    /// Whether the open record with this hash is a forged copy of a transaction that has ended.
    pub fn is_impostor(&self, hash: TxHash) -> Result<bool> {
        let is_open = || {
            let head_number = self.head_number();
            self.open.read(hash, |open| open.final_place(head_number).is_none()) == Some(true)
        };
        Ok(is_open() && matches!(self.first(hash)?, Some(First::Stored(_))) && is_open())
    }

    /// `head_number` must be read before `first` was.
    pub fn status_of(&self, first: &First, head_number: u64) -> Result<Status> {
        let place = match first {
            First::Open(open) => return Ok(open.status(head_number)),
            First::Stored(place) => place,
        };
        let block = self.finalized(&self.view(), place.number)?;
        Ok(match place.index < block.summary.included {
            true => Status::Finalized(block.id()),
            false => Status::ended(block.id(), &block.outcome(place.index)?.ending),
        })
    }
}
