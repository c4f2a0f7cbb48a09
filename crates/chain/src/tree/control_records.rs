//! Acting on what builders and provers say in the log: denials, proposals, orders and proofs.

use std::sync::Arc;

use kestrel_protocol::log::{ControlRecord, Cover};
use kestrel_protocol::{Denial, Position, Proposal};

use super::{Chain, Event, Invalid, Mode};
use crate::Block;

/// How many invalid blocks are remembered.
const MAX_INVALID: usize = 64;

impl Chain {
    pub(super) fn take_control_record(&mut self, position: Position, control: ControlRecord) {
        match control {
            ControlRecord::Denial(denial) => {
                if let Some(rewound_records) = self.take_denial(position, denial) {
                    self.pace.on_denied(rewound_records);
                }
            }
            ControlRecord::Proposal { proposal, builder, cover } => {
                self.take_proposal(position, &proposal, &builder, cover);
            }
            ControlRecord::Order { block, prover } => {
                self.events.push(Event::Ordered { block, prover })
            }
            ControlRecord::Proof { block, proof } => {
                self.prove(block, proof);
            }
        }
    }

    /// Returns how many records of the pending block it undid, if it is new and signed.
    pub(super) fn take_denial(&mut self, position: Position, denial: Denial) -> Option<u64> {
        let key = (denial.tx, denial.legs);
        if let Some(at) = self.denied_at.get_mut(&key) {
            *at = position.max(*at);
            return None;
        }
        if !denial.is_signed_by(self.params.chain_id, &self.params.ledger_key) {
            return None;
        }
        self.denied_at.insert(key, position);
        self.denials.insert(denial);
        if self.uncommitted_blocks.remove_holders_of(key.0, key.1) {
            self.choose_branch();
        }
        // Denials nearly always concern the newest legs.
        let denied = self.pending.legs().iter().rfind(|legs| legs.tx == key.0);
        let end = self.pending.end();
        if let Some(legs) = denied.filter(|legs| legs.digest() == key.1) {
            self.rewind_pending(legs.position);
        }
        Some(end.0 - self.pending.end().0)
    }

    fn take_proposal(&mut self, at: Position, proposal: &Proposal, builder: &str, cover: Cover) {
        let hash = proposal.header.hash();
        if self.uncommitted_blocks.get(hash).is_none() {
            let Some(block) = self.check_proposal(at, proposal) else { return };
            self.uncommitted_blocks.insert(block, builder, cover);
        }
        self.uncommitted_blocks
            .get_mut(hash)
            .expect("it was just found or added")
            .logged(at, builder, cover);
        self.choose_branch();
    }

    /// Derives a proposed block, unless it is stale, doomed, invalid or past the tree's bounds.
    fn check_proposal(&mut self, at: Position, proposal: &Proposal) -> Option<Arc<Block>> {
        let Proposal { header, manifest } = proposal;
        let parent = self.block(header.parent_hash)?.clone();
        let is_well_formed = header.extra_data[..] == manifest.hash()[..]
            && (parent.manifest.end..=at).contains(&manifest.end);
        let is_known_invalid = self.invalid.iter().any(|(hash, _)| *hash == header.hash());
        if !is_well_formed
            || is_known_invalid
            || !self.uncommitted_blocks.has_capacity_under(&parent, &self.head)
        {
            return None;
        }
        let derived = match self.window.first_forged(parent.manifest.end..manifest.end) {
            Some(position) => Err(Invalid::ForgedTransaction(position)),
            None => self.seal_as(proposal).map_or_else(|| self.derive(parent, proposal), Ok),
        };
        match derived {
            Ok(block) if self.is_doomed(&block) => None,
            Ok(block) => Some(block),
            Err(cause) => {
                self.invalid.truncate(MAX_INVALID - 1);
                self.invalid.push_front((header.hash(), cause));
                None
            }
        }
    }

    fn is_doomed(&self, block: &Block) -> bool {
        block.legs.iter().any(|legs| self.denials.of(legs).is_some())
    }

    /// The usual, cheap way to derive a proposal: the pending block has already executed its range.
    fn seal_as(&mut self, proposal: &Proposal) -> Option<Arc<Block>> {
        let end = proposal.manifest.end;
        if self.mode != Mode::Speculate || proposal.header.parent_hash != self.tip().header.hash() {
            return None;
        }
        self.extend_pending(end, usize::MAX);
        let ends_full = self.pending.is_full() && self.pending.end() == end;
        let may_end =
            ends_full || (self.pending.end() >= end && self.cut_ends().any(|cut| cut == end));
        if !may_end || !self.pending.has_work_before(end) {
            return None;
        }
        Some(self.seal_pending(end)).filter(|block| block.header.hash() == proposal.header.hash())
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use kestrel_protocol::Reason;
    use kestrel_protocol::log::{Entry, Record};

    use super::*;
    use crate::Decoded;
    use crate::testing::{self, Wallet};

    fn rests_after(deny: impl FnOnce(&mut Chain, Denial)) -> bool {
        let (wallet, params) = (Wallet::new(0), testing::params());
        let genesis = testing::genesis(params.clone(), &[wallet.address]).1;
        let mut chain = Chain::new(Arc::new(params), genesis, Mode::Speculate);
        chain.set_rush_records(2);
        let entry = Entry::Transaction(wallet.withdraw(0, B256::ZERO, B256::ZERO, "birch", 1));
        let record = Record { timestamp_ms: testing::CREATED_MS, entry };
        chain.on_log(Position(0), vec![Decoded::new(Position(0), record, Mode::Speculate)]);
        chain.advance().unwrap();
        let (legs, key) = (&chain.pending.legs()[0], testing::ledger_key());
        let denial = Denial::sign(chain.params.chain_id, legs, Reason::AllocationMissing, &key);
        deny(&mut chain, denial);
        chain.advance().unwrap();
        chain.pending.refusals().is_empty()
    }

    #[test]
    fn only_a_denial_from_the_log_makes_the_pending_block_rest() {
        assert!(rests_after(
            |chain, denial| chain.take_control_record(Position(1), ControlRecord::Denial(denial))
        ));
        assert!(!rests_after(|chain, denial| assert!(chain.deny(denial))));
    }
}
