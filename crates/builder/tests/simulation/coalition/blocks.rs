//! The coalition's blocks, true and false, and what must become of each.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use kestrel_builder::StandIn;
use kestrel_chain::Block;
use kestrel_chain::testing::{self, Wallet};
use kestrel_ledger::rules::{Admitted, Command, read_stand_ins};
use kestrel_protocol::batch::PackedTxs;
use kestrel_protocol::holds::{ExtendHolds, Object, timely_end_ms};
use kestrel_protocol::ledger::{Rejection, Verdict};
use kestrel_protocol::log::{Append, SignedTx};
use kestrel_protocol::{Answer, Confirmation, Proposal, Submission};
use rand::Rng;

use super::{Coalition, Count, HONEST};
use crate::lies::FORGER;

const MOST_IN_FLIGHT: usize = 3;

/// A submission that has been examined, and whose entry has yet to be applied.
pub struct Attempt {
    admitted: Admitted,
    submission: Submission,
    /// `None` if its header is doctored, so that nobody can build on it.
    block: Option<Arc<Block>>,
}

impl Coalition {
    fn catch_up(&mut self) {
        self.gullible.catch_up(&self.log, &self.ledger).expect("it believes what it committed");
        if self.false_at.is_none() {
            self.truth.catch_up(&self.log, &self.ledger).expect("no false block has committed");
        }
    }

    pub fn open_blocks(&mut self) {
        self.catch_up();
        let chain = &self.gullible.chain;
        let Some((_, question)) = chain.question() else { return };
        if chain.branch().len() < MOST_IN_FLIGHT {
            // So a block that is built again may differ.
            let end_ms = timely_end_ms(&self.params, self.now_ms);
            let answer = match self.rng.random_bool(0.5) {
                true => Answer::End { end_ms, amendment: None },
                false => testing::hold_all(&self.params, question),
            };
            let ((epoch, after), predictions) = (chain.holds(), vec![(question.clone(), answer)]);
            let call = ExtendHolds { epoch, after, predictions, is_caught_up: false };
            self.execute(Command::Extend { builder: "builder".into(), call });
            self.catch_up();
        }
    }

    pub fn forge_record(&mut self) {
        let pay = |wallet| Wallet::new(wallet).pay(0, Address::ZERO, self.now_ms.into());
        let txs = PackedTxs::pack(&[SignedTx { key: pay(1).key, ..pay(0) }]);
        let call = Append::new(txs, self.ledger.machine.record().end);
        self.log.apply(kestrel_log::Command::append(FORGER, call).unwrap());
    }

    /// A colluding verifier objects to a true entry.
    pub fn cut_list(&mut self) {
        let Some(first) = self.gullible.chain.branch().first() else { return };
        let call = Object { entry: first.block.holds(), blames_builder: false };
        let participant = self.oracle.keys.keys().next_back().expect("there is one").clone();
        self.execute(Command::Object { participant, call });
        self.oracle.seals.clear();
    }

    fn is_true(&self, hash: B256) -> bool {
        self.false_at.is_none() && self.truth.chain.uncommitted_block(hash).is_some()
    }

    pub fn attempt(&mut self) {
        let is_honest = self.false_at.is_none() && self.rng.random_bool(0.6);
        let reader = if is_honest { &self.truth } else { &self.gullible };
        let Some(block) = reader.chain.branch().first().map(|it| it.block.clone()) else { return };
        let mut proposal = block.proposal();
        let is_doctored = !is_honest && self.rng.random_bool(0.1);
        if is_doctored {
            let mut header = (*proposal.header).clone();
            header.receipts_root = B256::ZERO;
            proposal.header = header.into();
        }
        let submission = self.gather(proposal, &block);
        let (machine, tables) = (&self.ledger.machine, &self.ledger.tables);
        let examined = machine.context().examine(&self.params, &submission);
        match examined.and_then(|examined| machine.admit(examined, &[], tables)) {
            Ok(admitted) => {
                let block = (!is_doctored).then_some(block);
                self.delayed.push(Attempt { admitted, submission, block });
                if self.rng.random_bool(0.4) {
                    self.commit_delayed();
                }
            }
            Err(rejection) => {
                let is_due = self.is_true(submission.header.hash())
                    && !self.impersonated.contains(&submission.header.number)
                    && self.oracle.judge(self.params.chain_id, &submission).is_ok();
                assert!(
                    !is_due,
                    "Mandates: a true block that was covered was rejected; {rejection}"
                );
                match rejection {
                    Rejection::Dissent { .. } => self.count(Count::Dissents),
                    Rejection::TooFewOwnConfirmations => self.count(Count::TooFewOwn),
                    _ => {}
                }
            }
        }
    }

    /// The colluders sign anything, and an honest verifier what it has derived. Not all are asked.
    fn gather(&mut self, Proposal { header, manifest }: Proposal, block: &Block) -> Submission {
        let (hash, mut confirmations) = (header.hash(), Vec::new());
        for (index, name) in self.names.iter().enumerate() {
            let process = self.guards.get(index).and_then(|guard| guard.process.as_ref());
            let has_derived =
                process.is_some_and(|it| it.0.chain.uncommitted_block(hash).is_some());
            let would_sign = index >= HONEST || has_derived;
            if let Some(key) = self.oracle.keys.get(name)
                && would_sign
                && self.rng.random_bool(0.9)
            {
                confirmations.push(Confirmation::sign(self.params.chain_id, hash, name, key));
            }
        }
        let proof = StandIn::new(&self.params, testing::prover_key()).sign(&header);
        let (gateway_proof, legs) = (block.gateway_proof(), Vec::new());
        Submission { header, manifest, proof, confirmations, gateway_proof, legs }
    }

    pub fn commit_delayed(&mut self) {
        let Some(Attempt { admitted, submission, block }) = self.delayed.pop() else { return };
        let (before, number) = (self.ledger.machine.record(), submission.header.number);
        let is_true = self.is_true(submission.header.hash());
        let verdict = self.execute(Command::Commit(admitted.into())).verdict();
        if self.ledger.machine.record() == before {
            if let Verdict::Rejected(Rejection::Dissent { .. }) = verdict {
                self.count(Count::StoppedAfterExamination);
            }
            return;
        }
        let absent = self.oracle.judge(self.params.chain_id, &submission);
        let absent = absent.unwrap_or_else(|how| panic!("Mandates: a block committed {how}"));
        let used = read_stand_ins(number, &self.ledger.tables).unwrap_or_default().mandates;
        let recorded = used.iter().map(|it| &it.signed.statement.participant);
        assert!(recorded.eq(&absent), "Mandates: the commit does not say who was stood in for");
        if !absent.is_empty() {
            self.count(Count::StoodIn);
        }
        if !is_true && self.false_at.is_none() {
            (self.false_at, self.oracle.missed_false_block) =
                (Some(number), absent.into_iter().collect());
        }
        match block {
            Some(block) => self.committed.push(block),
            None => self.expose_false_block(),
        }
    }
}
