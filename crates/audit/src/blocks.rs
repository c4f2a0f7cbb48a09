//! Compares each block, as it derives here, with what Harrowgate was given.

use std::{collections::BTreeSet, sync::Arc};

use alloy_primitives::{
    Address, U64, U256,
    map::{B256Map, B256Set},
};
use kestrel_chain::{Block, StateView, Step};
use kestrel_protocol::{
    Genesis, Leg, Submission, gateway, genesis::TOTAL_SUPPLY, mandates::StandIns,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::records::{Confirmers, Faced};
use super::report::{Check, Report};
use super::stand_ins;

/// Each leg of a committed block by its ID, with that block's number.
pub type CommittedLegs = B256Map<(u64, Leg)>;

/// What the checks of later blocks need to know of earlier ones, besides the state.
#[derive(Serialize, Deserialize)]
pub struct Carried {
    /// The participants that the last block faced.
    confirmers: Confirmers,
    /// The refused transactions, with their senders and nonces, that no spent nonce keeps from running.
    refused: B256Map<(Address, u64)>,
}

impl Carried {
    pub fn at_genesis(genesis: &Genesis) -> Self {
        let confirmers = Confirmers { epoch: U64::ZERO, confirmers: genesis.confirmers.clone() };
        Self { confirmers, refused: B256Map::default() }
    }
}

pub struct Blocks {
    carried: Carried,
    pub head: Arc<Block>,
    /// Those since this audit's first block.
    pub legs: CommittedLegs,
    accepted: B256Set,
    open: B256Set,
}

impl Blocks {
    pub fn new(carried: Carried, head: Arc<Block>) -> Self {
        let open: B256Set = head.queued().map(|tx| tx.hash).collect();
        let accepted = open.iter().chain(carried.refused.keys()).copied().collect();
        Self { carried, head, legs: CommittedLegs::default(), accepted, open }
    }

    pub fn finish(self) -> (Carried, Arc<Block>) {
        let Self { mut carried, head, .. } = self;
        carried.refused.retain(|_, (sender, nonce)| head.account(*sender).nonce <= *nonce);
        (carried, head)
    }

    /// The coin outside the gateway, at the head.
    pub fn circulation(&self) -> U256 {
        U256::from(TOTAL_SUPPLY).saturating_sub(self.head.account(gateway::ADDRESS).balance)
    }

    /// Checks the head's child, which `steps` of the log derived to, and which faced `confirmers`.
    pub fn advance(
        &mut self,
        (block, steps): (Arc<Block>, &[Step]),
        commit: &Submission,
        Faced { confirmers, signed }: Faced,
        report: &mut Report,
    ) {
        self.take_confirmers(block.header.number, confirmers, report);
        self.check_signatures(&block, commit, &signed, report);
        self.check_outcomes(&block, steps, report);
        self.check_legs(&block, commit, report);
        (report.blocks, report.head) = (block.header.number, block.hash());
        self.head = block;
    }

    /// The participants differ from genesis only by changes that Harrowgate has counted.
    fn take_confirmers(&mut self, number: u64, faced: Confirmers, report: &mut Report) {
        if faced.epoch <= self.carried.confirmers.epoch && faced != self.carried.confirmers {
            let message = format!("block {number} faced other participants, with no change");
            report.find(Check::Signatures, message);
        }
        self.carried.confirmers = faced;
    }

    fn check_signatures(
        &self,
        block: &Block,
        commit: &Submission,
        signed: &StandIns,
        report: &mut Report,
    ) {
        let Submission { header, proof, confirmations, .. } = commit;
        let (chain, number, hash) = (block.params.chain_id, header.number, header.hash());
        if !proof.proves(chain, header.parent_hash, hash, &block.params.prover_key) {
            report.find(Check::Signatures, format!("block {number} has no valid proof"));
        }
        let confirmers = &self.carried.confirmers.confirmers;
        let confirmed: BTreeSet<_> = confirmations
            .par_iter()
            .filter(|each| {
                let key = confirmers.get(&each.participant);
                key.is_some_and(|key| each.confirms_submission(chain, commit, key))
            })
            .map(|each| &each.participant)
            .collect();
        stand_ins::check((chain, number), (&self.carried.confirmers, signed), &confirmed, report);
    }

    /// Counts for itself, so that a mistake in `derive` cannot hide a lost transaction.
    fn check_outcomes(&mut self, block: &Block, steps: &[Step], report: &mut Report) {
        let voids = block.manifest.v2().map_or(&[][..], |manifest| &manifest.voids);
        let (void, txs): (Vec<_>, Vec<_>) = steps
            .iter()
            .filter_map(|step| if let Step::Tx(tx) = step { Some(tx) } else { None })
            .partition(|tx| voids.binary_search(&tx.position).is_ok());
        for tx in txs.par_iter().filter(|tx| !tx.is_authentic()).collect::<Vec<_>>() {
            report.find(Check::Outcomes, format!("{} was not signed by {}", tx.hash, tx.sender));
        }
        for tx in void.iter().filter(|tx| tx.is_authentic()) {
            report.find(Check::Outcomes, format!("{} is genuine, but was made void", tx.hash));
        }
        // The log may have any number of copies, and only the first opens the transaction.
        self.open.extend(txs.iter().map(|tx| tx.hash).filter(|hash| self.accepted.insert(*hash)));
        for tx in block.txs.iter().filter(|tx| !self.open.remove(&tx.hash)) {
            report.find(Check::Outcomes, format!("{} has a second outcome", tx.hash));
        }
        for refusal in block.refusals.iter().filter(|refusal| self.open.remove(&refusal.tx.hash)) {
            self.carried.refused.insert(refusal.tx.hash, (refusal.tx.sender, refusal.tx.nonce));
            report.counts.refused += 1;
        }
        let parked: B256Set = block.queued().map(|tx| tx.hash).collect();
        for lost in self.open.difference(&parked) {
            report.find(Check::Outcomes, format!("block {} lost {lost}", block.header.number));
        }
        report.counts.included += block.txs.len() as u64;
        report.parked = parked.len() as u64;
        self.open = parked;
    }

    fn check_legs(&mut self, block: &Block, commit: &Submission, report: &mut Report) {
        let number = block.header.number;
        let made = || block.legs.iter().flat_map(|tx| &tx.legs);
        if !made().eq(&commit.legs) {
            report.find(Check::Legs, format!("block {number} made other legs than its commit's"));
        }
        for leg in made() {
            report.counts.legs += 1;
            if let Some((earlier, _)) = self.legs.insert(leg.id, (number, leg.clone())) {
                let message = format!("leg {} is in blocks {earlier} and {number}", leg.id);
                report.find(Check::Settlements, message);
            }
        }
    }
}
