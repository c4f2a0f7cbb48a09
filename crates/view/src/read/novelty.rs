//! Whether an open record is its hash's first copy.
//!
//! Nearly all are, and most are never asked about before they are included, which proves it. So a
//! record is checked only when a client is about to hear of it: against the head's state, which
//! shows that most have no outcome, and then by its signature, unless this node admitted it or the
//! log [vouches](crate::follow::vouching) for it.

use std::sync::Arc;

use kestrel_chain::{StateView, Tx, is_each_signed};
use kestrel_history::{Place, Reach};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::error::Result;

use crate::read::{
    first::{accounts_in, may_have_ended},
    index::TxIndex,
    open::{OpenTx, weight},
    reach,
};

/// How sure this node is that an entry's hash has no outcome from an earlier copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    Unchecked,
    /// It has none unless the record is forged, which its signature would show.
    Presumed,
    /// It may have one, in the archive or in a block that this node has yet to fetch.
    Doubted,
    Certain,
}

impl Novelty {
    /// A subscriber's own task leaves out what is forged.
    pub fn may_be_pushed(self) -> bool {
        matches!(self, Self::Presumed | Self::Certain)
    }
}

impl TxIndex {
    /// For the threads that follow the chain, before they tell subscribers of these records. It
    /// forgets those that repeat an outcome on this node's disk.
    pub fn vet<'a>(&self, txs: impl Iterator<Item = &'a Arc<Tx>>) {
        let (mut unchecked, mut doubted) = (Vec::new(), Vec::new());
        for tx in txs {
            match self.open.novelty(tx) {
                Some(Novelty::Unchecked) => unchecked.push(tx.clone()),
                Some(Novelty::Doubted) => doubted.push(tx.clone()),
                _ => {}
            }
        }
        doubted.extend(self.check_at_head(unchecked));
        for tx in doubted {
            // Whatever needs the archive is settled in the background.
            reach::with(Reach::Disk, || self.settle_doubt(&tx)).ok();
        }
    }

    /// Finds which of these hashes' records may be later copies, as far as memory can tell.
    pub fn vet_hashes(&self, hashes: &[TxHash]) {
        let unchecked =
            |open: &OpenTx| (open.novelty == Novelty::Unchecked).then(|| open.tx.clone());
        self.check_at_head(
            hashes.iter().filter_map(|it| self.open.read(*it, unchecked)?).collect(),
        );
    }

    /// The open records among these that a check could make certain.
    pub fn uncertain(&self, hashes: impl Iterator<Item = TxHash>) -> Vec<(Arc<Tx>, Novelty)> {
        let head_number = self.blocks.head_number();
        let uncertain = |open: &OpenTx| {
            (open.novelty != Novelty::Doubted && !open.is_first(head_number))
                .then(|| (open.tx.clone(), open.novelty))
        };
        self.open.read_each(hashes, uncertain).into_iter().flatten().collect()
    }

    /// For readers. It makes certain all that memory can among these hashes, and returns those whose
    /// records are forged.
    pub fn authenticate(&self, hashes: impl Iterator<Item = TxHash>) -> Vec<TxHash> {
        let found = self.uncertain(hashes);
        let unchecked = found.iter().filter(|(_, novelty)| *novelty == Novelty::Unchecked);
        self.check_at_head(unchecked.map(|(tx, _)| tx.clone()).collect());
        let presumed =
            found.iter().filter_map(|(tx, _)| Some((&**tx, self.open.presumed_key(tx)?)));
        let (presumed, mut forged) = (Vec::from_iter(presumed), Vec::new());
        for ((tx, _), is_signed) in presumed.iter().zip(is_each_signed(&presumed)) {
            match is_signed {
                true => self.open.mark_certain(tx),
                false => forged.push(tx.hash),
            }
        }
        forged
    }

    /// Returns the records that become doubted, which it also queues. An earlier copy's entry is closed only after the head
    /// has passed it, so the head is read after theirs.
    fn check_at_head(&self, mut txs: Vec<Arc<Tx>>) -> Vec<Arc<Tx>> {
        if txs.is_empty() {
            return txs;
        }
        let head = self.blocks.view().head().block.clone();
        let mut senders = accounts_in(&head, txs.iter().map(|tx| tx.sender)).into_iter();
        txs.retain(|tx| {
            let next_nonce = senders.next().expect("each has a sender").nonce;
            self.open.judge(tx, may_have_ended(&head, tx, next_nonce)) == Some(Novelty::Doubted)
        });
        txs.iter().for_each(|tx| drop(self.doubts.try_send(tx.clone())));
        txs
    }

    /// Searches the history for a doubted record's hash, and forgets the record if it is a copy.
    pub fn settle_doubt(&self, tx: &Tx) -> Result<()> {
        let (gap, head_number) = (self.blocks.history_gap(), self.blocks.head_number());
        // After a restart the history is ahead of the head, and has this very record's outcome.
        let is_own = |place: Place| {
            place.number > head_number
                || self.open.read(tx.hash, OpenTx::placed_at) == Some(Some(place))
        };
        // Most lost a race for their nonce a moment ago, which spares a search of older blocks.
        let view = self.blocks.view();
        let oldest = &view.finalized(view.oldest_number()).unwrap_or(view.head()).block;
        let is_recent =
            !may_have_ended(oldest, tx, oldest.account(tx.sender).nonce) && tx.is_authentic();
        let (since, gap) = if is_recent { (oldest.header.number + 1, Ok(())) } else { (0, gap) };
        if self.stored(tx.hash, since)?.is_none_or(|(place, _)| is_own(place)) {
            gap?;
            self.open.mark_certain(tx);
        } else if self.open.remove(tx) {
            // The log stores every copy, and only one can pay.
            self.backoff.charge(tx.sender, weight(tx), tx.nonce);
        }
        Ok(())
    }
}
