//! A verifier: signs for one participant, and only for blocks that its own chain has derived.

use std::collections::BTreeMap;

use kestrel_chain::{Block, Chain, MAX_DEPTH};
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{BlockHash, Confirmation, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

/// A confirmation that is signed and waits for its block's proof, with what that is checked against.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    number: u64,
    block: BlockHash,
    parent: BlockHash,
    chain_id: u64,
    prover_key: PublicKey,
    confirmation: Confirmation,
    /// The log's last recovery that the block's records are known to have survived.
    log_forced_s: u64,
}

/// It keeps a verdict for each block in flight, so that confirming never waits for execution.
pub struct Verifier {
    participant: String,
    key: SecretKey,
    /// Oldest first.
    own: Vec<Verdict>,
    /// What another verifier of the participant has signed, or this one before a restart, by block number.
    twins: BTreeMap<u64, Verdict>,
    /// When the log was last restored or forced to go on, once it has answered.
    log_forced_s: Option<u64>,
}

impl Verifier {
    pub fn new(participant: String, key: SecretKey) -> Self {
        Self { participant, key, own: Vec::new(), twins: BTreeMap::new(), log_forced_s: None }
    }

    /// Takes the blocks of a chain in [`Mode::Verify`](kestrel_chain::Mode::Verify).
    pub fn learn(&mut self, chain: &Chain) {
        let verdict = |block: &Block| {
            let known = self.own.iter().find(|verdict| verdict.block == block.hash());
            known.cloned().unwrap_or_else(|| self.sign(block))
        };
        self.own = chain.branch().iter().map(|sealed| verdict(&sealed.block)).collect();
    }

    pub(crate) fn sign(&self, block: &Block) -> Verdict {
        let (chain_id, hash) = (block.params.chain_id, block.hash());
        Verdict {
            number: block.header.number,
            block: hash,
            parent: block.header.parent_hash,
            chain_id,
            prover_key: block.params.prover_key,
            confirmation: Confirmation::sign(chain_id, hash, &self.participant, &self.key),
            log_forced_s: 0,
        }
    }

    /// Says that the records of the blocks that it has learned survived this recovery of the log.
    pub fn vouch_for(&mut self, log_forced_s: u64) {
        self.own.iter_mut().for_each(|verdict| verdict.log_forced_s = log_forced_s);
    }

    /// Says when the log was last restored or forced to go on.
    pub fn set_log_forced(&mut self, unix_s: u64) {
        self.log_forced_s = Some(unix_s);
    }

    /// This verifier has not read the records behind a verdict that it took, so it cannot tell
    /// whether a recovery of the log has lost them.
    fn stands(&self, taken: &Verdict) -> bool {
        Some(taken.log_forced_s) == self.log_forced_s
    }

    /// What this verifier has signed.
    pub fn verdicts(&self) -> &[Verdict] {
        &self.own
    }

    /// Keeps a twin's verdicts, to hand out as they are. Each replaces any for the same height, and
    /// otherwise outlasts the twin's restart.
    pub fn take(&mut self, verdicts: Vec<Verdict>) {
        self.twins.extend(verdicts.into_iter().map(|verdict| (verdict.number, verdict)));
        while self.twins.len() > MAX_DEPTH {
            self.twins.pop_first();
        }
    }

    /// The verdicts that a start from `chain`'s tip would need: one for each block after `committed`.
    pub fn in_flight(&self, chain: &Chain, committed: u64) -> Vec<&Verdict> {
        let taken = self.twins.range(committed + 1..).map(|(_, verdict)| verdict);
        taken.take_while(|it| it.number <= chain.head().header.number).chain(&self.own).collect()
    }

    /// Whether every block from after `committed` to `last` has a verdict that was taken and
    /// still stands, under the key that this verifier now signs with.
    pub fn has_taken(&self, committed: u64, last: &Block) -> bool {
        let (key, mut block) = (self.key.public(), last.hash());
        (committed + 1..=last.header.number).rev().all(|number| {
            let verdict = self.twins.get(&number).filter(|it| it.block == block && self.stands(it));
            let verdict = verdict.filter(|it| it.confirmation.confirms(it.chain_id, block, &key));
            verdict.inspect(|it| block = it.parent).is_some()
        })
    }

    pub fn twin_confirms(&self, block: BlockHash) -> bool {
        self.twins.values().any(|verdict| verdict.block == block && self.stands(verdict))
    }

    pub fn set_key(&mut self, key: SecretKey) {
        for Verdict { chain_id, block, confirmation, .. } in &mut self.own {
            *confirmation = Confirmation::sign(*chain_id, *block, &self.participant, &key);
        }
        self.key = key;
    }

    /// The number of a block that it has a verdict on.
    pub(crate) fn number_of(&self, block: BlockHash) -> Option<u64> {
        self.own.iter().chain(self.twins.values()).find(|it| it.block == block).map(|it| it.number)
    }

    pub fn confirm(&self, call: &Confirm) -> Result<Confirmation, Unconfirmed> {
        let mut verdicts = self.own.iter().chain(self.twins.values().filter(|it| self.stands(it)));
        let Verdict { block, parent, chain_id, prover_key, confirmation, .. } =
            verdicts.find(|verdict| verdict.block == call.block).ok_or(Unconfirmed::Unknown)?;
        let is_proved = call.proof.proves(*chain_id, *parent, *block, prover_key);
        is_proved.then(|| confirmation.clone()).ok_or(Unconfirmed::BadProof)
    }
}
