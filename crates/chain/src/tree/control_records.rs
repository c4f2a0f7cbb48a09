//! Acting on what provers and verifiers say in the log: orders, proofs and forged records.

use kestrel_protocol::log::ControlRecord;
use kestrel_protocol::{BlockHash, Position, Proof};

use super::{Chain, Event};
use crate::Step;

impl Chain {
    /// Records a proof of an uncommitted block. Returns whether the block has a good proof now.
    pub fn prove(&mut self, hash: BlockHash, proof: Proof) -> bool {
        let Some(sealed) = self.branch.iter_mut().find(|sealed| sealed.hash() == hash) else {
            return false;
        };
        let (params, parent) = (&sealed.block.params, sealed.block.header.parent_hash);
        if sealed.proof.is_none() && proof.proves(params.chain_id, parent, hash, &params.prover_key)
        {
            sealed.proof = Some(proof);
            tracing::debug!(target: "kestrel::blocks", %hash, "proved");
            self.events.push(Event::Proved(hash));
        }
        sealed.proof.is_some()
    }

    /// The forged records that this node found by itself, and that no control record names yet.
    pub fn forged(&self) -> impl Iterator<Item = Position> {
        self.window.unannounced.iter().copied()
    }

    pub(super) fn take_control(&mut self, position: Position, control: ControlRecord) {
        match control {
            ControlRecord::Order { block: block @ job, prover }
            | ControlRecord::OrderWith { block, job, prover } => {
                let timestamp_ms = self.steps_from(position).next().map_or(0, Step::timestamp_ms);
                self.events.push(Event::Ordered { block, job, prover, timestamp_ms });
            }
            ControlRecord::Proof { block, proof } => {
                if !self.prove(block, proof) {
                    self.logged_proofs.push_back((position, block, proof));
                }
            }
            ControlRecord::Forged(suspects) => {
                for suspect in suspects.into_iter().filter(|suspect| *suspect < position) {
                    self.window.unannounced.remove(&suspect);
                    if self.window.proves_forged(suspect) {
                        self.void(suspect);
                    }
                }
            }
            ControlRecord::Retired => {}
        }
    }

    /// Gives the block that was just sealed any proof that the log already has.
    pub(super) fn take_logged_proofs(&mut self) {
        let tip = self.tip().hash();
        let logged = self.logged_proofs.iter().filter(|(_, block, _)| *block == tip);
        for proof in logged.map(|(.., proof)| *proof).collect::<Vec<_>>() {
            self.prove(tip, proof);
        }
    }

    pub(super) fn void(&mut self, position: Position) {
        if let Some((tx, origin)) = self.window.void(position) {
            self.undo_records_from(position);
            self.refusals.forget(position);
            self.events.push(Event::Voided { tx, origin });
        }
    }
}
