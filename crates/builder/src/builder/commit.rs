//! Gathering a proved block's confirmations, and submitting it.

use std::collections::BTreeMap;

use kestrel_chain::{Block, Chain};
use kestrel_protocol::ledger::{ConfirmersVersion, Rejection, Verdict};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, Proof, PublicKey, Submission};

use super::retry::Retry;
use super::{Request, WaitingFor};

const RETRY_MS: u64 = 100;
/// How long to wait for the feed to show a commit, or why there was none, before submitting again.
const RESUBMIT_MS: u64 = 500;

struct Gathering {
    proof: Proof,
    /// Checked, by participant.
    confirmations: BTreeMap<String, Confirmation>,
    /// By verifier.
    asks: BTreeMap<String, Retry>,
    submit: Retry,
}

pub struct Committer {
    chain_id: u64,
    /// Each verifier's participant.
    verifiers: BTreeMap<String, String>,
    confirmers: BTreeMap<String, PublicKey>,
    /// The epoch that `confirmers` is at least as new as; `None` until they are read.
    confirmers_epoch: Option<ConfirmersVersion>,
    read_confirmers: Retry,
    /// At most one for each uncommitted block.
    blocks: BTreeMap<BlockHash, Gathering>,
}

impl Committer {
    pub fn new(chain_id: u64) -> Self {
        Self {
            chain_id,
            verifiers: BTreeMap::new(),
            confirmers: BTreeMap::new(),
            confirmers_epoch: None,
            read_confirmers: Retry::default(),
            blocks: BTreeMap::new(),
        }
    }

    pub fn set_verifiers(&mut self, verifiers: &BTreeMap<String, String>) {
        self.verifiers.clone_from(verifiers);
    }

    /// Forgets blocks that are committed or dead, and keeps the list of confirmers current.
    pub fn refresh(&mut self, now_ms: u64, chain: &Chain, out: &mut Vec<Request>) {
        self.blocks.retain(|hash, _| chain.uncommitted_block(*hash).is_some());
        let epoch = chain.ledger().confirmers_version();
        if self.confirmers_epoch != Some(epoch) && self.read_confirmers.start(now_ms) {
            out.push(Request::Confirmers { epoch });
        }
    }

    /// Asks every verifier of each participant that has not confirmed; the first answer counts.
    pub fn gather(&mut self, now_ms: u64, block: BlockHash, proof: Proof, out: &mut Vec<Request>) {
        let gathering = self.blocks.entry(block).or_insert_with(|| Gathering {
            proof,
            confirmations: BTreeMap::new(),
            asks: BTreeMap::new(),
            submit: Retry::default(),
        });
        for (verifier, participant) in &self.verifiers {
            let is_needed = self.confirmers.contains_key(participant)
                && !gathering.confirmations.contains_key(participant);
            if is_needed && gathering.asks.entry(verifier.clone()).or_default().start(now_ms) {
                let call = Confirm { block, proof: gathering.proof };
                out.push(Request::Confirm { verifier: verifier.clone(), call });
            }
        }
    }

    /// Submits the head's child once every participant has confirmed it.
    pub fn submit(&mut self, now_ms: u64, block: &Block) -> Option<Request> {
        let gathering = self.blocks.get_mut(&block.header.hash())?;
        let is_confirmed = self.confirmers_epoch.is_some()
            && gathering.confirmations.len() == self.confirmers.len();
        (is_confirmed && gathering.submit.start(now_ms)).then(|| {
            Request::Submit(Box::new(Submission {
                header: block.header.clone(),
                manifest: block.manifest.clone(),
                proof: gathering.proof,
                confirmations: gathering.confirmations.values().cloned().collect(),
                gateway_proof: block.gateway_proof(),
                legs: block.legs.iter().flat_map(|tx| tx.legs.iter().cloned()).collect(),
            }))
        })
    }

    pub fn waiting_for(&self, block: BlockHash) -> WaitingFor {
        let Some(gathering) = self.blocks.get(&block) else { return WaitingFor::Commit };
        let missing = self.confirmers.keys().filter(|p| !gathering.confirmations.contains_key(*p));
        let missing: Vec<_> = missing.cloned().collect();
        if missing.is_empty() { WaitingFor::Commit } else { WaitingFor::Confirmations(missing) }
    }

    pub fn on_confirmers(
        &mut self,
        now_ms: u64,
        epoch: ConfirmersVersion,
        confirmers: Option<BTreeMap<String, PublicKey>>,
    ) {
        let Some(confirmers) = confirmers else {
            return self.read_confirmers.fail(now_ms, RETRY_MS);
        };
        self.read_confirmers.succeed();
        for gathering in self.blocks.values_mut() {
            let has_same_key = |name: &String| confirmers.get(name) == self.confirmers.get(name);
            gathering.confirmations.retain(|name, _| has_same_key(name));
        }
        self.confirmers = confirmers;
        self.confirmers_epoch = Some(epoch);
    }

    pub fn on_confirmation(
        &mut self,
        now_ms: u64,
        verifier: &str,
        block: BlockHash,
        answer: Option<Result<Confirmation, Unconfirmed>>,
    ) {
        let Some(gathering) = self.blocks.get_mut(&block) else { return };
        gathering.asks.entry(verifier.to_owned()).or_default().fail(now_ms, RETRY_MS);
        let Some(Ok(confirmation)) = answer else { return };
        let participant = &confirmation.participant;
        let is_good = |key| confirmation.confirms(self.chain_id, block, key);
        if !gathering.confirmations.contains_key(participant)
            && self.confirmers.get(participant).is_some_and(is_good)
        {
            gathering.confirmations.insert(participant.clone(), confirmation);
        }
    }

    pub fn on_verdict(&mut self, now_ms: u64, block: BlockHash, verdict: Option<&Verdict>) {
        if let Some(Verdict::Rejected(
            Rejection::MissingConfirmation { .. } | Rejection::ForeignConfirmation { .. },
        )) = verdict
        {
            self.confirmers_epoch = None;
        }
        if let Some(gathering) = self.blocks.get_mut(&block) {
            let delay_ms = if verdict.is_some() { RESUBMIT_MS } else { RETRY_MS };
            gathering.submit.fail(now_ms, delay_ms);
        }
    }
}
