//! Derives each committed block again, and compares it with what Harrowgate was given.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::{
    U256,
    map::{B256Map, B256Set},
};
use kestrel_chain::{Block, StateView, Step, derive};
use kestrel_protocol::{Leg, Params, PublicKey, Submission, gateway, genesis::TOTAL_SUPPLY};
use rayon::prelude::*;

use super::report::{Check, Report};

/// Each leg of a committed block by its ID, with that block's number.
pub type CommittedLegs = B256Map<(u64, Leg)>;

pub struct Replay {
    params: Arc<Params>,
    /// The participants whose confirmation every block must have.
    confirmers: BTreeMap<String, PublicKey>,
    pub head: Arc<Block>,
    pub legs: CommittedLegs,
    accepted: B256Set,
    open: B256Set,
}

impl Replay {
    pub fn new(params: Params, first: Block, confirmers: BTreeMap<String, PublicKey>) -> Self {
        Self {
            params: Arc::new(params),
            confirmers,
            head: Arc::new(first),
            legs: CommittedLegs::default(),
            accepted: B256Set::default(),
            open: B256Set::default(),
        }
    }

    /// The coin outside the gateway, at the head.
    pub fn circulation(&self) -> U256 {
        U256::from(TOTAL_SUPPLY).saturating_sub(self.head.account(gateway::ADDRESS).balance)
    }

    /// Checks the head's child, whose range of the log is `steps`. False if it does not derive, so
    /// that the replay cannot go on.
    pub fn advance(&mut self, commit: &Submission, steps: &[Step], report: &mut Report) -> bool {
        let (number, hash) = (commit.header.number, commit.header.hash());
        self.check_signatures(commit, report);
        let block = match derive(self.params.clone(), self.head.clone(), steps, &commit.manifest) {
            Ok(block) if block.hash() == hash => block,
            Ok(block) => {
                let message = format!("block {number} is {hash}, but derives to {}", block.hash());
                report.find(Check::Execution, message);
                return false;
            }
            Err(error) => {
                report.find(Check::Execution, format!("block {number}: {error}"));
                return false;
            }
        };
        self.check_outcomes(&block, steps, report);
        self.check_legs(&block, commit, report);
        (report.blocks, report.head) = (number, hash);
        self.head = Arc::new(block);
        true
    }

    fn check_signatures(&self, commit: &Submission, report: &mut Report) {
        let Submission { header, proof, confirmations, .. } = commit;
        let (chain, number, hash) = (self.params.chain_id, header.number, header.hash());
        if !proof.proves(chain, header.parent_hash, hash, &self.params.prover_key) {
            report.find(Check::Signatures, format!("block {number} has no valid proof"));
        }
        let confirmed: BTreeSet<_> = confirmations
            .par_iter()
            .filter(|each| {
                let key = self.confirmers.get(&each.participant);
                key.is_some_and(|key| each.confirms(chain, hash, proof, key))
            })
            .map(|each| &each.participant)
            .collect();
        for name in self.confirmers.keys().filter(|name| !confirmed.contains(name)) {
            report.find(Check::Signatures, format!("{name} did not confirm block {number}"));
        }
    }

    /// Counts for itself, so that a mistake in `derive` cannot hide a lost transaction.
    fn check_outcomes(&mut self, block: &Block, steps: &[Step], report: &mut Report) {
        let txs: Vec<_> = steps
            .iter()
            .filter_map(|step| if let Step::Tx(tx) = step { Some(tx) } else { None })
            .collect();
        for tx in txs.par_iter().filter(|tx| !tx.is_authentic()).collect::<Vec<_>>() {
            report.find(Check::Outcomes, format!("{} was not signed by {}", tx.hash, tx.sender));
        }
        for tx in txs {
            if !self.accepted.insert(tx.hash) {
                report.find(Check::Outcomes, format!("the log accepted {} twice", tx.hash));
            }
            self.open.insert(tx.hash);
        }
        for tx in block.txs.iter().chain(block.refusals.iter().map(|refusal| &refusal.tx)) {
            if !self.open.remove(&tx.hash) {
                report.find(Check::Outcomes, format!("{} has a second outcome", tx.hash));
            }
        }
        let parked: B256Set = block.queued().map(|tx| tx.hash).collect();
        for lost in self.open.difference(&parked) {
            report.find(Check::Outcomes, format!("block {} lost {lost}", block.header.number));
        }
        report.included += block.txs.len() as u64;
        report.refused += block.refusals.len() as u64;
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
            report.legs += 1;
            if let Some((earlier, _)) = self.legs.insert(leg.id, (number, leg.clone())) {
                let message = format!("leg {} is in blocks {earlier} and {number}", leg.id);
                report.find(Check::Settlements, message);
            }
        }
    }
}
