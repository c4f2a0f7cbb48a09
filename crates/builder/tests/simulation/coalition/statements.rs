//! What participants sign, and what the operator does with it and with their keys.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Command, Party, Write, Written, token_hash};
use kestrel_protocol::SecretKey;
use kestrel_protocol::mandates::{FEWEST_PARTICIPANTS, Mandate, NewKey, Signed, Statement};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Coalition, Count, HONEST};
use crate::world::participant_key;

#[derive(Clone)]
enum Contents {
    Mandate(Box<Signed<Mandate>>),
    NewKey(Box<(Signed<NewKey>, SecretKey)>),
}

/// Anybody may keep a signed statement, and send it at any time.
#[derive(Clone)]
pub struct Letter {
    participant: String,
    contents: Contents,
    /// Whether it is forged, or a recovery or an acknowledged statement has come after its signing.
    pub is_spent: bool,
}

impl Coalition {
    /// Mostly an honest one.
    fn any_member(&mut self) -> Option<(String, SecretKey)> {
        let among = if self.rng.random_bool(0.6) { HONEST } else { self.names.len() };
        let name = &self.names[self.rng.random_range(0..among)];
        Some((name.clone(), self.oracle.keys.get(name)?.clone()))
    }

    fn next_sequence(&self, name: &str) -> u64 {
        self.ledger.machine.mandates().sequences.get(name).unwrap_or(&0) + 1
    }

    fn draw_mandate(&mut self, name: &str) -> Mandate {
        let (others, mut deputies) = (self.oracle.keys.keys(), BTreeMap::new());
        if self.rng.random_bool(0.85) {
            let chosen = others.filter(|other| *other != name && self.rng.random_bool(0.7));
            deputies.extend(chosen.map(|it| (it.clone(), self.oracle.key(it).unwrap())));
        }
        let most = deputies.len() as u32;
        let any = self.rng.random_range(most.min(1)..=most).min(self.rng.random_range(1..=4));
        let (recovery, sequence) = (self.ledger.machine.recovery(), self.next_sequence(name));
        Mandate { participant: name.into(), recovery, sequence, any, deputies }
    }

    fn draw_new_key(&mut self, name: &str) -> (NewKey, SecretKey) {
        let key = SecretKey::from(B256::from(self.rng.random::<[u8; 32]>()));
        let place = (name, self.ledger.machine.recovery(), self.next_sequence(name));
        (NewKey::new(self.params.chain_id, place, &key), key)
    }

    fn signed<T: Statement>(&self, statement: T, key: &SecretKey) -> Signed<T> {
        Signed::new(self.params.chain_id, statement, key)
    }

    pub fn sign_mandate(&mut self) {
        let Some((name, key)) = self.any_member() else { return };
        let mandate = self.draw_mandate(&name);
        self.post(name, Contents::Mandate(self.signed(mandate, &key).into()), false);
    }

    pub fn sign_new_key(&mut self) {
        let Some((name, key)) = self.any_member() else { return };
        let (statement, new) = self.draw_new_key(&name);
        self.post(name, Contents::NewKey((self.signed(statement, &key), new).into()), false);
    }

    pub fn forge_statement(&mut self) {
        let Some((name, own)) = self.any_member() else { return };
        let (mandate, (new_key, stranger)) = (self.draw_mandate(&name), self.draw_new_key(&name));
        let contents = match self.rng.random_range(0..4) {
            0 => Contents::Mandate(self.signed(mandate, &stranger).into()),
            1 => {
                let claimed = Signed { signer: own.public(), ..self.signed(mandate, &stranger) };
                Contents::Mandate(claimed.into())
            }
            2 => Contents::NewKey((self.signed(new_key, &stranger), stranger).into()),
            _ => {
                let unheld = NewKey { key: participant_key("another").public(), ..new_key };
                Contents::NewKey((self.signed(unheld, &own), stranger).into())
            }
        };
        self.post(name, contents, true);
    }

    /// Now and then the operator holds a letter back.
    fn post(&mut self, participant: String, contents: Contents, is_spent: bool) {
        let letter = Letter { participant, contents, is_spent };
        self.letters.push(letter.clone());
        if self.rng.random_bool(0.8) {
            let is_due = !is_spent && self.oracle.keys.len() >= FEWEST_PARTICIPANTS;
            assert!(self.deliver(letter) || !is_due, "Mandates: a good statement was refused");
        }
    }

    /// Mostly a recent one, since that is nearest to being valid.
    pub fn replay_statement(&mut self) {
        let among = if self.rng.random_bool(0.7) { 8 } else { usize::MAX };
        if let Some(letter) = self.letters.iter().rev().take(among).choose(&mut self.rng).cloned() {
            self.count(Count::Replays);
            self.deliver(letter);
        }
    }

    fn deliver(&mut self, Letter { participant, contents, is_spent }: Letter) -> bool {
        let state = |it: &Self| {
            (it.ledger.machine.heartbeat().confirmers_epoch, it.ledger.machine.mandates())
        };
        let (signer, command) = match contents.clone() {
            Contents::Mandate(it) => (it.signer, Command::SetMandate(Box::new((*it).into()))),
            Contents::NewKey(it) => (it.0.signer, Command::ReplaceKey(Box::new(it.0.into()))),
        };
        let (before, is_accepted) = (state(self), self.execute(command).stated().is_ok());
        if is_spent || !is_accepted {
            assert!(state(self) == before, "Mandates: a forged or replayed statement applied");
            return false;
        }
        let is_own = self.oracle.key(&participant) == Some(signer.into());
        assert!(is_own, "Mandates: a statement under a former key applied");
        assert!(state(self).0 > before.0, "Mandates: a change did not raise the epoch");
        let own = self.letters.iter_mut().filter(|letter| letter.participant == participant);
        own.for_each(|letter| letter.is_spent = true);
        match contents {
            Contents::Mandate(it) if it.statement.any == 0 => {
                self.oracle.mandates.remove(&participant);
            }
            Contents::Mandate(it) => {
                self.oracle.mandates.insert(participant, (it.statement.any, it.statement.deputies));
            }
            Contents::NewKey(it) => {
                self.oracle.on_own_key(&participant, it.1);
                self.count(Count::NewKeys);
            }
        }
        true
    }

    /// The operator admits one that it had removed, removes one, or gives one a new key or its first.
    pub fn change_members(&mut self) {
        let removed = self.names.iter().find(|name| !self.oracle.keys.contains_key(*name)).cloned();
        let Some(name) = removed.or_else(|| Some(self.any_member()?.0)) else { return };
        let key = match self.rng.random_range(0..3) {
            0 if self.oracle.keys.contains_key(&name) => None,
            1 => Some(self.draw_new_key(&name).1),
            _ => Some(participant_key(&name)),
        };
        let write = Write {
            party: Party::Operator,
            token_hash: token_hash("operator"),
            command_id: format!("#{}", self.now_ms),
            action: Action::SetConfirmer(name.clone(), key.as_ref().map(|it| it.public().into())),
        };
        let written = self.execute(Command::Writes(vec![write])).written();
        assert!(matches!(written[..], [Written::Applied(Ok(_))]), "{written:?}");
        self.oracle.on_operators_key(&name, key);
    }
}
