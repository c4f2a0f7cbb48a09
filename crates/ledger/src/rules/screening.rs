//! Denying legs that have not executed yet. Nothing is held for them, since they may never run.

use alloy_primitives::map::AddressSet;
use kestrel_protocol::{Reason, TxLegs};
use kestrel_raft::{ReadTables, Tables};

use super::{Decision, Ledger};

/// The most denials that one call gives. They cost their senders nothing until they are used, so
/// each sender also gets one at most.
const MAX_SUSPECTS: usize = 32;

impl Ledger {
    /// The transactions that this replica would deny. Only they are worth replicating.
    pub fn suspects(&self, txs: Vec<TxLegs>, tables: &dyn ReadTables) -> Vec<TxLegs> {
        let mut senders = AddressSet::default();
        let failing = txs.into_iter().filter(|tx| self.screen_tx(tx, tables).is_some());
        let firsts = failing.filter(|tx| tx.legs.iter().all(|leg| senders.insert(leg.sender)));
        firsts.take(MAX_SUSPECTS).collect()
    }

    /// Whatever is not denied is deferred until it executes.
    pub(super) fn screen(&mut self, txs: &[TxLegs], tables: &mut dyn Tables) -> Vec<Decision> {
        let decide = |tx| {
            let Some(reason) = self.screen_tx(tx, tables) else { return Decision::Deferred };
            self.denials.remember(tx, reason, tables);
            Decision::Denied(reason)
        };
        txs.iter().map(decide).collect()
    }

    fn screen_tx(&self, tx: &TxLegs, tables: &dyn ReadTables) -> Option<Reason> {
        (tx.position >= self.root.record.end).then(|| self.objection(tx, tables))?
    }
}
