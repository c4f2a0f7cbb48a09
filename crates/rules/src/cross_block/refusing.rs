//! What a refusal leaves against its sender, and what a rising nonce clears.
//!
//! Each function adds the edits that take it back to `undo`.

use alloy_consensus::Transaction;
use alloy_primitives::Address;

use super::{CrossBlockState, Edit, PriceFloor, Standing, Tombstone};
use crate::meter::Work;
use crate::{BlockEnv, Fork, Tx};

impl CrossBlockState {
    /// Makes sure that no copy of the refused `tx` runs while its nonce is unspent.
    ///
    /// Bytes that are not signed for this chain never run under any parameters. They get nothing,
    /// or a stranger could raise a sender's floor with its transactions from other chains.
    pub(crate) fn add_tombstone(
        &mut self,
        env: &BlockEnv,
        tx: &Tx,
        nonce_of: impl Fn(Address) -> u64,
        undo: &mut Vec<Edit>,
    ) {
        let (sender, nonce, hash) = (tx.sender, tx.nonce, tx.hash);
        let envelope = tx.envelope().filter(|tx| tx.chain_id() == Some(env.params.chain_id));
        let Some(envelope) = envelope.filter(|_| !self.tombstones.has(sender, nonce, hash)) else {
            return;
        };
        let price = envelope.priority_fee_or_price();
        undo.push(self.apply(Edit::AddTombstone(Tombstone { sender, nonce, hash, price })));
        // One goes for the one that came, so a cap that has fallen causes no burst of work.
        let loser = self.loser(env, sender, nonce_of, undo);
        if let Some(cheapest) = loser.and_then(|loser| self.tombstones.cheapest(loser)) {
            let PriceFloor { nonce, price } = self.price_floor(cheapest.sender).unwrap_or_default();
            let floor =
                PriceFloor { nonce: nonce.max(cheapest.nonce), price: price.max(cheapest.price) };
            undo.push(self.apply(Edit::RemoveTombstone(cheapest)));
            undo.push(self.apply(Edit::PriceFloor(cheapest.sender, Some(floor))));
        }
    }

    /// Who loses a tombstone, now that `sender` has gained one. A sender may have `sender_open`
    /// transactions open, so one refusal of them all makes no floor while there is room. When there
    /// is none, a flood pushes out its own.
    fn loser(
        &mut self,
        env: &BlockEnv,
        sender: Address,
        nonce_of: impl Fn(Address) -> u64,
        undo: &mut Vec<Edit>,
    ) -> Option<Address> {
        let (open, count) = (env.params.limits.sender_open, self.tombstones.count(sender));
        if !env.has(Fork::GreediestLosesTombstone) {
            return (count > self.tombstones.cap_in_v2(open, nonce_of(sender))).then_some(sender);
        } else if count > open {
            return Some(sender);
        }
        self.note_nonce(sender, nonce_of(sender), undo);
        // Version 2 noted nobody's nonce.
        loop {
            let greediest = self.tombstones.greediest(open)?;
            if !self.note_nonce(greediest, nonce_of(greediest), undo) {
                return Some(greediest);
            }
        }
    }

    /// Credits a sender that takes shared room with all that it has paid for. True if that is news.
    fn note_nonce(&mut self, sender: Address, nonce: u64, undo: &mut Vec<Edit>) -> bool {
        let standing = Standing { nonce, ..self.tombstones.standing(sender) };
        self.tombstones.takes_shared_room(sender) && self.change_standing(sender, standing, undo)
    }

    /// False if it had that standing already.
    fn change_standing(&mut self, sender: Address, new: Standing, undo: &mut Vec<Edit>) -> bool {
        let is_new = new != self.tombstones.standing(sender);
        undo.extend(is_new.then(|| self.apply(Edit::Standing(sender, new))));
        is_new
    }

    /// The deferred work that `sender` has had since its nonce last rose.
    pub(crate) fn unpaid(&self, sender: Address) -> Work {
        self.tombstones.standing(sender).unpaid
    }

    pub(crate) fn add_unpaid(&mut self, sender: Address, work: Work, undo: &mut Vec<Edit>) {
        let old = self.tombstones.standing(sender);
        self.change_standing(
            sender,
            Standing { unpaid: old.unpaid.saturating_add(work), ..old },
            undo,
        );
    }

    /// Drops what guarded `sender`'s nonces below `next_nonce`, which now guard themselves, and
    /// forgives its unpaid work. Moving its coins to a new address would do that at the same price.
    pub(crate) fn drop_spent(
        &mut self,
        env: &BlockEnv,
        sender: Address,
        next_nonce: u64,
        undo: &mut Vec<Edit>,
    ) {
        while let Some(spent) = self.tombstones.first_spent(sender, next_nonce) {
            undo.push(self.apply(Edit::RemoveTombstone(spent)));
        }
        if self.price_floor(sender).is_some_and(|floor| floor.nonce < next_nonce) {
            undo.push(self.apply(Edit::PriceFloor(sender, None)));
        }
        if env.has(Fork::GreediestLosesTombstone) {
            let has_tombstones = self.tombstones.count(sender) > 0;
            let nonce = if has_tombstones { self.tombstones.standing(sender).nonce } else { 0 };
            self.change_standing(sender, Standing { unpaid: 0, nonce }, undo);
            self.note_nonce(sender, next_nonce, undo);
        }
    }
}
