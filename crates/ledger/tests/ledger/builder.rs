//! What a builder knows of the hold list, and the blocks that it makes from that.

use std::collections::VecDeque;

use alloy_primitives::B256;
use kestrel_ledger::rules::ChainRecord;
use kestrel_protocol::{
    Answer, Denial, HoldPoint, Leg, ManifestV2, Position, Question, Reason, Submission, TxLegs,
    holds::{ExtendHolds, Extended, HoldEntry, HoldUpdate},
};

use crate::blocks;

/// A prediction of denial, whose reason never matters.
pub const DENIED: Answer = Answer::Denied(Denial { leg: 0, reason: Reason::AllocationMissing });

#[derive(Clone)]
pub struct Builder {
    pub parent: ChainRecord,
    pub epoch: u64,
    pub head: HoldPoint,
    /// The list past the head, and its hash after each entry.
    pub entries: VecDeque<(Question, Answer, HoldPoint)>,
    /// A recovery raises the epoch of an empty list too.
    pub is_recovering: bool,
    /// The head's protocol version.
    pub version: u32,
    position: u64,
}

impl Builder {
    pub fn after(parent: ChainRecord) -> Self {
        let (head, entries) = Default::default();
        Self {
            parent,
            epoch: 0,
            head,
            entries,
            is_recovering: false,
            version: 2,
            position: parent.end.0,
        }
    }

    pub fn tip(&self) -> HoldPoint {
        self.entries.back().map_or(self.head, |(.., point)| *point)
    }

    pub fn open(&mut self, timestamp_ms: u64, end_ms: u64) -> (Question, Answer) {
        self.position += 1;
        let question = Question::Open { position: Position(self.position), timestamp_ms };
        (question, Answer::End { end_ms, amendment: None })
    }

    pub fn legs(&mut self, timestamp_ms: u64, legs: &[Leg]) -> Question {
        self.position += 1;
        let tx = B256::left_padding_from(&self.position.to_be_bytes());
        let legs = TxLegs { tx, position: Position(self.position), legs: legs.to_vec() };
        Question::Legs { legs, timestamp_ms }
    }

    pub fn call(&self, predictions: Vec<(Question, Answer)>) -> ExtendHolds {
        ExtendHolds { epoch: self.epoch, after: self.tip(), predictions, is_caught_up: false }
    }

    pub fn on_reply(&mut self, call: ExtendHolds, reply: &Extended) {
        for ((question, _), answer) in call.predictions.into_iter().zip(reply.answers.clone()) {
            let point = self.tip().then(&HoldEntry::new(&question, answer.clone()));
            self.entries.push_back((question, answer, point));
        }
    }

    /// Drops what Harrowgate has cut back. `whole` is its list past the head.
    pub fn on_list(&mut self, whole: &HoldUpdate) {
        let lost = self.entries.drain(whole.entries.len()..).count();
        let has_risen = whole.epoch > self.epoch;
        assert!(has_risen || lost == 0, "a cut raises the epoch");
        assert!(!has_risen || lost > 0 || self.is_recovering, "only a cut raises the epoch");
        self.epoch = whole.epoch;
        assert_eq!(whole.entries.iter().fold(whole.after, HoldPoint::then), self.tip());
    }

    pub fn held_legs(&self) -> impl Iterator<Item = &Leg> {
        self.entries.iter().flat_map(|(question, answer, _)| held(question, answer))
    }

    /// The manifest and legs of the block that the list starts with.
    pub fn first_manifest(&self) -> (ManifestV2, Vec<Leg>) {
        let (mut manifest, mut legs) =
            (ManifestV2 { version: self.version, ..Default::default() }, vec![]);
        for (question, answer, point) in &self.entries {
            match answer {
                Answer::End { .. } if manifest.end_ms > 0 => break,
                Answer::End { end_ms, amendment } => {
                    (manifest.end_ms, manifest.amendment) = (*end_ms, amendment.clone());
                    manifest.version = amendment.as_ref().map_or(self.version, |it| it.version);
                }
                Answer::Denied(denial) => manifest.denials.push((point.len - 1, *denial)),
                Answer::Held => legs.extend_from_slice(held(question, answer)),
                _ if let Some(kept) = answer.kept() => manifest.keep(point.len - 1, kept),
                _ => {}
            }
            (manifest.holds, manifest.end) = (*point, Position(question.position().0 + 1));
        }
        (manifest, legs)
    }

    pub fn first_block(&self) -> Submission {
        let (manifest, legs) = self.first_manifest();
        blocks::submission(self.parent, manifest, &legs)
    }

    pub fn on_commit(&mut self, Submission { header, manifest, legs, .. }: &Submission) {
        self.entries.drain(..(manifest.holds().len - self.head.len) as usize);
        (self.head, self.version) = (manifest.holds(), manifest.version());
        let running_hash = Leg::fold_all(self.parent.running_hash, legs);
        let (number, hash, end) = (header.number, header.hash(), manifest.end());
        self.parent = ChainRecord { number, hash, end, running_hash };
    }
}

pub fn held<'a>(question: &'a Question, answer: &Answer) -> &'a [Leg] {
    match (question, answer) {
        (Question::Legs { legs, .. }, Answer::Held) => &legs.legs,
        _ => &[],
    }
}
