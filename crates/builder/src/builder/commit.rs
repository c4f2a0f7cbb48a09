//! Gathering a proved block's confirmations, and submitting it.

use std::collections::BTreeMap;

use kestrel_chain::{Block, Chain};
use kestrel_protocol::ledger::{ConfirmersVersion, Rejection, Verdict};
use kestrel_protocol::mandates::Tally;
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, Proof, Submission};

use super::presence::Presence;
use super::retry::Retry;
use super::{Confirmers, Request, WaitingFor};

const RETRY_MS: u64 = 100;
/// How long to wait for the feed to show a commit, or why there was none, before submitting again.
const RESUBMIT_MS: u64 = 500;

struct Gathering {
    proof: Proof,
    /// Checked, by participant.
    confirmations: BTreeMap<String, Confirmation>,
    /// By verifier.
    asks: BTreeMap<String, Retry>,
    /// Since when the mandates have covered all the rest.
    covered_since_ms: Option<u64>,
    /// Harrowgate last rejected the block for this participant's dissent.
    dissenter: Option<String>,
    submit: Retry,
}

impl Gathering {
    fn tally<'a>(&self, Confirmers { keys, covers }: &'a Confirmers) -> Tally<'a> {
        Tally::new(keys.keys(), covers, |name| self.confirmations.contains_key(name))
    }
}

pub struct Committer {
    chain_id: u64,
    /// Each verifier's participant.
    verifiers: BTreeMap<String, String>,
    presence: Presence,
    confirmers: Confirmers,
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
            presence: Presence::default(),
            confirmers: Confirmers::default(),
            confirmers_epoch: None,
            read_confirmers: Retry::default(),
            blocks: BTreeMap::new(),
        }
    }

    pub fn set_verifiers(&mut self, verifiers: &BTreeMap<String, String>) {
        self.verifiers.clone_from(verifiers);
        self.presence.keep_only(verifiers);
    }

    /// Forgets blocks that are committed or dead, and keeps the list of confirmers current.
    pub fn refresh(&mut self, now_ms: u64, chain: &Chain, out: &mut Vec<Request>) {
        self.blocks.retain(|hash, _| chain.uncommitted_block(*hash).is_some());
        let epoch = chain.ledger().confirmers_version();
        if self.confirmers_epoch != Some(epoch) && self.read_confirmers.start(now_ms) {
            let with_mandates = chain.ledger().may_have_mandates;
            out.push(Request::Confirmers { epoch, with_mandates });
        }
    }

    /// Asks every verifier of each participant that has not confirmed; the first answer counts.
    pub fn gather(&mut self, now_ms: u64, block: BlockHash, proof: Proof, out: &mut Vec<Request>) {
        let gathering = self.blocks.entry(block).or_insert_with(|| Gathering {
            proof,
            confirmations: BTreeMap::new(),
            asks: BTreeMap::new(),
            covered_since_ms: None,
            dissenter: None,
            submit: Retry::default(),
        });
        for (verifier, participant) in &self.verifiers {
            let is_needed = self.confirmers.keys.contains_key(participant)
                && !gathering.confirmations.contains_key(participant);
            if is_needed && gathering.asks.entry(verifier.clone()).or_default().start(now_ms) {
                let call = Confirm { block, proof: gathering.proof };
                out.push(Request::Confirm { verifier: verifier.clone(), sent_ms: now_ms, call });
            }
        }
    }

    /// Submits the head's child once every participant has confirmed it, or has a mandate that is met
    /// and is not worth waiting for.
    pub fn submit(&mut self, now_ms: u64, block: &Block, between_sites_ms: u64) -> Option<Request> {
        let gathering = self.blocks.get_mut(&block.header.hash())?;
        let tally = gathering.tally(&self.confirmers);
        if self.confirmers_epoch.is_none() || tally.check().is_err() {
            return None;
        }
        let waited_ms = now_ms - *gathering.covered_since_ms.get_or_insert(now_ms);
        let lacking = self.verifiers.iter().filter(|(_, of)| tally.absent.contains(of));
        let waits = self.presence.waits(lacking.map(|(name, _)| name), waited_ms, between_sites_ms);
        (!waits && gathering.submit.start(now_ms)).then(|| {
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
        let tally = gathering.tally(&self.confirmers);
        match (gathering.dissenter.as_ref().filter(|it| tally.absent.contains(it)), tally.awaited())
        {
            (Some(dissenter), _) => WaitingFor::Dissenter(dissenter.clone()),
            (None, []) => WaitingFor::Commit,
            (None, awaited) => {
                WaitingFor::Confirmations(awaited.iter().copied().cloned().collect())
            }
        }
    }

    pub fn on_confirmers(
        &mut self,
        now_ms: u64,
        epoch: ConfirmersVersion,
        confirmers: Option<Confirmers>,
    ) {
        let Some(confirmers) = confirmers else {
            return self.read_confirmers.fail(now_ms, RETRY_MS);
        };
        self.read_confirmers.succeed();
        for gathering in self.blocks.values_mut() {
            let has_same_key =
                |name: &String| confirmers.keys.get(name) == self.confirmers.keys.get(name);
            gathering.confirmations.retain(|name, _| has_same_key(name));
        }
        self.confirmers = confirmers;
        self.confirmers_epoch = Some(epoch);
    }

    pub fn on_confirmation(
        &mut self,
        now_ms: u64,
        verifier: &str,
        sent_ms: u64,
        block: BlockHash,
        answer: Option<Result<Confirmation, Unconfirmed>>,
    ) {
        let mut gathering = self.blocks.get_mut(&block);
        if let Some(gathering) = &mut gathering {
            gathering.asks.entry(verifier.to_owned()).or_default().fail(now_ms, RETRY_MS);
        }
        let Some(answer) = answer else { return self.presence.on_silence(verifier) };
        self.presence.on_answer(verifier, now_ms.saturating_sub(sent_ms));
        let Ok(confirmation) = answer else { return };
        let participant = &confirmation.participant;
        let lacking = gathering.filter(|it| !it.confirmations.contains_key(participant));
        let is_good = |key| confirmation.confirms(self.chain_id, block, key);
        if (lacking.is_some() || self.presence.is_absent(verifier))
            && self.confirmers.keys.get(participant).is_some_and(is_good)
        {
            self.presence.on_confirmation(verifier);
            if let Some(gathering) = lacking {
                gathering.confirmations.insert(participant.clone(), confirmation);
            }
        }
    }

    pub fn on_verdict(&mut self, now_ms: u64, block: BlockHash, verdict: Option<&Verdict>) {
        if let Some(Verdict::Rejected(
            Rejection::MissingConfirmation { .. }
            | Rejection::ForeignConfirmation { .. }
            | Rejection::TooFewOwnConfirmations,
        )) = verdict
        {
            self.confirmers_epoch = None;
        }
        if let Some(gathering) = self.blocks.get_mut(&block) {
            if let Some(Verdict::Rejected(Rejection::Dissent { participant })) = verdict {
                gathering.dissenter = Some(participant.clone());
            }
            let delay_ms = if verdict.is_some() { RESUBMIT_MS } else { RETRY_MS };
            gathering.submit.fail(now_ms, delay_ms);
        }
    }
}
