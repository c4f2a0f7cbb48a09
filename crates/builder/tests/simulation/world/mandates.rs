//! Honest participants' mandates, and the seals that their verifiers record.

use kestrel_ledger::rules::{Command, Sealed};
use kestrel_protocol::mandates::{Mandate, Seal, Signed};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Message, TICK_MS, World, participant_key};
use crate::nodes::Process;
use crate::promises::Cause;
use crate::stores::Store;

const RECORD_LIMIT_MS: u64 = 2_000;

impl World {
    /// For any `any` of the other participants. With 0 it ends the mandate.
    pub fn give_mandate(&mut self, participant: &str, any: u32) {
        let (ledger, key) = (&self.ledger.machine, participant_key(participant));
        let others = ledger.confirmers().iter().filter(|(name, _)| any > 0 && *name != participant);
        let mandate = Mandate {
            participant: participant.into(),
            recovery: ledger.recovery(),
            sequence: ledger.mandates().sequences.get(participant).unwrap_or(&0) + 1,
            any,
            deputies: others.map(|(name, key)| (name.clone(), (*key).into())).collect(),
        };
        let signed = Signed::new(self.params.chain_id, mandate, &key);
        let reply = self.command(Command::SetMandate(Box::new(signed.into())));
        assert_eq!(reply.stated(), Ok(()));
    }

    /// Returns whether the participant has a mandate.
    pub fn record_seals(&mut self, participant: &str, seals: Vec<Seal>) -> bool {
        self.command(Command::Sealed(Sealed { participant: participant.into(), seals }.into()));
        self.ledger.machine.covers().contains_key(participant)
    }

    fn command(&mut self, command: Command) -> kestrel_ledger::rules::Reply {
        self.tick_ledger();
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let reply = machine.execute(clock.now_ms, command, tables);
        self.promises.list.follow(Cause::Other, &self.ledger);
        reply
    }

    /// Participants change their mandates, and lose all their verifiers at once.
    pub fn play_participants(&mut self) {
        if !self.rng.random_ratio(TICK_MS as u32, 1_000) {
            return;
        }
        let names = Vec::from_iter(self.shape.participants());
        let name = names.choose(&mut self.rng).expect("there is a participant");
        let until_ms = self.now_ms + self.rng.random_range(100..10_000);
        match self.rng.random_range(0..6) {
            0 => self.give_mandate(name, 0),
            1 => self.verifiers_of(name).for_each(|node| node.until.paused_ms = until_ms),
            2 => self
                .verifiers_of(name)
                .for_each(|it| (it.process, it.until.dead_ms) = (None, until_ms)),
            _ => {
                let any = self.rng.random_range(1..names.len() as u32);
                self.give_mandate(name, any);
            }
        }
    }

    pub fn verifiers_of(&mut self, name: &str) -> impl Iterator<Item = &mut crate::nodes::Node> {
        let prefix = format!("verifier-{name}-");
        self.nodes.iter_mut().filter(move |node| node.name.starts_with(&prefix))
    }

    pub(super) fn take_seals(&mut self, from: usize, life: u32, seals: Vec<Seal>) {
        let participant = self.peers.verifiers[&self.nodes[from].name].clone();
        let is_up = self.weather.ledger_is_up(self.now_ms);
        let has_mandate = is_up.then(|| self.record_seals(&participant, seals));
        let delay_ms = if is_up { TICK_MS } else { RECORD_LIMIT_MS };
        self.send_after(delay_ms, Message::SealsRecorded { to: from, life, has_mandate });
    }

    pub(super) fn take_seals_reply(&mut self, to: usize, has_mandate: Option<bool>) {
        if let Some(Process::Verifier(.., recorder)) = &mut self.nodes[to].process {
            recorder.on_reply(self.now_ms, has_mandate);
        }
    }
}
