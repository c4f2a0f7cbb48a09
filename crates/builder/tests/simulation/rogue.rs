//! A builder that submits anything: blocks that are doctored, lost or early, with whatever
//! confirmations verifiers will give, and with their legs tampered with or not.

use kestrel_protocol::proving::Confirm;
use kestrel_protocol::{Proposal, Submission};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::nodes::{Node, Process};
use crate::world::World;

impl World {
    pub fn play_rogue(&mut self) {
        let chains = self.nodes.iter().filter_map(Node::chain);
        let blocks: Vec<_> = chains.flat_map(|c| c.branch()).map(|s| s.block.clone()).collect();
        let Some(block) = blocks.choose(&mut self.rng).cloned() else { return };
        let mut proposal = block.proposal();
        let mut legs: Vec<_> = block.legs.iter().flat_map(|tx| tx.legs.clone()).collect();
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let mut header = (*proposal.header).clone();
                header.receipts_root = Default::default();
                proposal.header = header.into();
            }
            2 => drop(legs.pop()),
            3 => legs.reverse(),
            4 => legs.iter_mut().take(1).for_each(|leg| leg.amount += 1),
            _ => {}
        }
        let Proposal { header, manifest } = proposal;
        let call = Confirm { block: header.hash(), proof: self.stand_in.sign(&header) };
        let mut confirmations: Vec<_> = (self.nodes.iter())
            .filter_map(|node| match &node.process {
                Some(Process::Verifier(_, verifier, ..)) => verifier.confirm(&call).ok(),
                _ => None,
            })
            .collect();
        confirmations.dedup();
        let (proof, gateway_proof) = (call.proof, block.gateway_proof());
        self.hoard.push(Submission { header, manifest, proof, confirmations, gateway_proof, legs });
        self.submit(self.hoard[self.hoard.len() - 1].clone());

        // What it kept for a later height, it submits when that height comes, whatever the parent.
        let next = self.ledger.machine.record().number + 1;
        let due: Vec<_> = self.hoard.extract_if(.., |kept| kept.header.number <= next).collect();
        for submission in due {
            self.submit(submission);
        }
    }
}
