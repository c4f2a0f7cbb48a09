//! Metrics for where a block's time goes, from its end in the log to its commit, and for how long
//! each participant takes to confirm it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use kestrel_chain::{Chain, Event};
use kestrel_protocol::BlockHash;
use metrics::{gauge, histogram};
use strum::{IntoStaticStr, VariantArray};

use crate::{Reply, Request, WaitingFor};

/// What a block waits for, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
enum Stage {
    Seal,
    FreeProver,
    Proof,
    Parent,
    Confirmations,
    Commit,
}

struct Timed {
    stage: Stage,
    since_ms: u64,
    /// When this builder first asked each participant, until that one confirms.
    asked_ms: BTreeMap<String, Option<u64>>,
}

#[derive(Default)]
pub struct Stages {
    /// Each verifier's participant.
    participants: BTreeMap<String, String>,
    /// The blocks in flight that were sealed after this builder had caught up.
    blocks: HashMap<BlockHash, Timed>,
}

impl Stages {
    pub fn set_participants(&mut self, participants: &BTreeMap<String, String>) {
        self.participants.clone_from(participants);
    }

    /// `chain` is as the step that gave `event` left it.
    pub fn on_event(&mut self, now_ms: u64, event: &Event, chain: &Chain) {
        match event {
            Event::Proposed(block) => {
                let age_ms = chain.log_time_ms().saturating_sub(crate::builder::end_ms(block));
                let (since_ms, asked_ms) = (now_ms.saturating_sub(age_ms), BTreeMap::new());
                self.blocks.insert(block.hash(), Timed { stage: Stage::Seal, since_ms, asked_ms });
                self.enter(now_ms, block.hash(), Stage::FreeProver);
            }
            Event::Ordered { block, .. } => self.enter(now_ms, *block, Stage::Proof),
            Event::Finalized(block) => {
                // A standby cannot tell the confirmations' share of the time from the commit's.
                let timed = self.blocks.remove(&block.hash());
                timed.filter(|it| it.stage == Stage::Commit).inspect(|it| it.end_stage(now_ms));
            }
            Event::Superseded(block) => drop(self.blocks.remove(&block.hash())),
            _ => {}
        }
    }

    /// A proof that comes straight from its prover is no event.
    pub fn after_step(&mut self, now_ms: u64, chain: &Chain, requests: &[Request]) {
        for (depth, sealed) in chain.branch().iter().enumerate() {
            if sealed.proof.is_some() {
                self.enter(now_ms, sealed.hash(), Stage::Parent);
                if depth == 0 {
                    self.enter(now_ms, sealed.hash(), Stage::Confirmations);
                }
            }
        }
        for request in requests {
            match request {
                Request::Submit(it) => self.enter(now_ms, it.header.hash(), Stage::Commit),
                Request::Confirm { verifier, call, .. } => {
                    let timed = self.blocks.get_mut(&call.block);
                    if let Some((timed, name)) = timed.zip(self.participants.get(verifier)) {
                        timed.asked_ms.entry(name.clone()).or_insert(Some(now_ms));
                    }
                }
                _ => {}
            }
        }
    }

    pub fn on_reply(&mut self, now_ms: u64, reply: &Reply) {
        if let Reply::Confirmed { verifier, block, answer: Some(Ok(_)), .. } = reply
            && let Some((timed, name)) =
                self.blocks.get_mut(block).zip(self.participants.get(verifier))
            && let Some(asked_ms) = timed.asked_ms.get_mut(name).and_then(Option::take)
        {
            histogram!("kestrel_confirmation_seconds", "participant" => name.clone())
                .record(Duration::from_millis(now_ms - asked_ms));
        }
    }

    /// A histogram shows a wait only once it is over, so these show the next block's as it grows.
    pub fn report(&self, now_ms: u64, chain: &Chain, waiting_for: &WaitingFor) {
        let next = chain.branch().first().and_then(|sealed| self.blocks.get(&sealed.hash()));
        let waited = |stage| {
            let next = next.filter(|next| next.stage == stage);
            Duration::from_millis(next.map_or(0, |next| now_ms - next.since_ms))
        };
        // The next block is sealed, and its parent is final.
        for &stage in Stage::VARIANTS.iter().filter(|it| ![Stage::Seal, Stage::Parent].contains(it))
        {
            gauge!("kestrel_next_block_wait_seconds", "stage" => <&str>::from(stage))
                .set(waited(stage));
        }
        for name in BTreeSet::from_iter(self.participants.values()) {
            let is_awaited =
                matches!(waiting_for, WaitingFor::Confirmations(from) if from.contains(name));
            gauge!("kestrel_participant_awaited_seconds", "participant" => name.clone())
                .set(if is_awaited { waited(Stage::Confirmations) } else { Duration::ZERO });
        }
    }

    fn enter(&mut self, now_ms: u64, block: BlockHash, stage: Stage) {
        if let Some(timed) = self.blocks.get_mut(&block).filter(|timed| timed.stage < stage) {
            timed.end_stage(now_ms);
            (timed.stage, timed.since_ms) = (stage, now_ms);
        }
    }
}

impl Timed {
    fn end_stage(&self, now_ms: u64) {
        histogram!("kestrel_block_stage_seconds", "stage" => <&str>::from(self.stage))
            .record(Duration::from_millis(now_ms - self.since_ms));
    }
}
