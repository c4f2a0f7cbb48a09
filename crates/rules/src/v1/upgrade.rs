//! Leaving protocol version 1.

use alloy_primitives::keccak256;
use kestrel_protocol::{AccountChange, Changes, gateway};

use crate::contracts::gateway_code;
use crate::{CrossBlockState, StateView, Tx};

/// What the first block of version 2 does to `last`, the state that version 1 left, before its
/// transactions: it installs the new gateway, and clears all its storage but the running hash.
pub fn upgrade_changes(last: &dyn StateView) -> Changes {
    let (code, old) = (gateway_code(2), last.account(gateway::ADDRESS));
    let running_hash = last.storage(gateway::ADDRESS, gateway::RUNNING_HASH_SLOT);
    let new = AccountChange {
        nonce: old.nonce,
        balance: old.balance,
        code_hash: keccak256(&code),
        wipe_storage: true,
        storage: vec![(gateway::RUNNING_HASH_SLOT, running_hash)],
    };
    Changes { accounts: vec![(gateway::ADDRESS, Some(new))], code: vec![code] }
}

impl CrossBlockState {
    /// This state without what version 1 lacks, and its manifests do not vouch for.
    pub fn as_in_v1(&self) -> Self {
        Self { queue: self.queue.clone(), v1_limits: self.v1_limits.clone(), ..Self::default() }
    }

    /// Gives a tombstone to a transaction that version 1 took, if that refused it and its nonce is
    /// unspent in `last`. Version 1 relied on the log to take no copy.
    pub fn carry_over_refusal(&mut self, last: &dyn StateView, tx: &Tx) {
        let next_nonce = last.account(tx.sender).nonce;
        if tx.nonce >= next_nonce && !self.is_queued(tx.position) {
            self.add_tombstone(last.env(), tx, |it| last.account(it).nonce, &mut Vec::new());
        }
    }
}
