//! What participants sign for themselves: giving and ending a mandate, and replacing a key.
//!
//! `stand_ins` has what a commit does with the mandates.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Fork, PublicKey,
    encoding::Extensible,
    mandates::{
        Absence, Accepted, Cover, Covers, FEWEST_PARTICIPANTS, MAX_DEPUTIES, Mandate, Mandates,
        NewKey, Refusal, STATEMENTS_PER_DAY, Signed, Statement,
    },
};
use serde::{Deserialize, Serialize};

use super::{
    About, Kind, Ledger, Party,
    first_keys::VouchedFor,
    history::{Key, Subject},
    tables::ROOT,
    tokens::DAY_MS,
};

/// A mandate counts a key through this many replacements by its owner.
const HANDOVERS_KEPT: usize = 32;
const ROW_PREFIX: &[u8] = b"participant-";
const ROWS_END: &[u8] = b"participant.";

/// What Harrowgate keeps of a participant that has signed anything. It outlasts the participant's
/// removal, so that nothing can be replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standing {
    sequence: u64,
    /// That of its last statement, by which a repeat is known.
    signature: kestrel_protocol::Signature,
    /// The last day on which it signed, and how often.
    signed_on: (u64, u32),
    pub mandate: Option<Accepted<Mandate>>,
    is_suspended: bool,
    pub handovers: VecDeque<Accepted<NewKey>>,
    pub absence: Option<Absence>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Standings {
    pub by_name: BTreeMap<String, Standing>,
    /// It follows from those, and from the participants' keys.
    pub covers: Arc<Covers>,
    pub vouched_for: VouchedFor,
}

/// Whether a statement that passed its checks has anything left to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Novelty {
    New,
    Repeat,
}

impl Ledger {
    /// The mandates in force.
    pub fn covers(&self) -> &Arc<Covers> {
        &self.standings.covers
    }

    pub fn mandates(&self) -> Mandates {
        let mut all = Mandates { covers: Covers::clone(self.covers()), ..Mandates::default() };
        for (name, standing) in &self.standings.by_name {
            all.sequences.insert(name.clone(), standing.sequence);
            all.suspended.extend(standing.is_suspended.then(|| name.clone()));
            all.absences.extend(standing.absence.map(|absence| (name.clone(), absence)));
        }
        all
    }

    pub fn check_mandate(&self, signed: &Signed<Mandate>) -> Result<Novelty, Refusal> {
        let Mandate { participant, any, deputies, .. } = &signed.statement;
        let ends_one =
            *any == 0 && self.standing(participant).is_some_and(|it| it.mandate.is_some());
        if self.check_statement(signed, !ends_one)? == Novelty::Repeat {
            return Ok(Novelty::Repeat);
        }
        let is_bad = |(name, key): &(&String, &B256)| {
            *name == participant || self.key_of(name) != Some(**key)
        };
        if *any > 0 && self.confirmers.keys.len() < FEWEST_PARTICIPANTS {
            Err(Refusal::TooFewParticipants)
        } else if *any > 0 && self.distrusts_key_of(participant) {
            Err(Refusal::FirstKey)
        } else if deputies.len() > MAX_DEPUTIES {
            Err(Refusal::TooManyDeputies)
        } else if *any as usize > deputies.len() || (*any == 0 && !deputies.is_empty()) {
            Err(Refusal::WrongCount { any: *any, deputies: deputies.len() as u32 })
        } else if let Some((name, _)) = deputies.iter().find(is_bad) {
            Err(Refusal::BadDeputy { name: name.clone() })
        } else {
            Ok(Novelty::New)
        }
    }

    pub fn check_new_key(&self, signed: &Signed<NewKey>) -> Result<Novelty, Refusal> {
        let (novelty, new) = (self.check_statement(signed, true)?, &signed.statement);
        let is_taken = self.confirmers.keys.values().any(|key| *key == new.key);
        if novelty == Novelty::New && (is_taken || !new.is_possessed(self.params().chain_id)) {
            return Err(Refusal::BadNewKey);
        }
        if novelty == Novelty::New && self.distrusts_key_of(&new.participant) {
            return Err(Refusal::FirstKey);
        }
        Ok(novelty)
    }

    fn check_statement<T: Statement>(
        &self,
        signed: &Signed<T>,
        is_rationed: bool,
    ) -> Result<Novelty, Refusal> {
        let (participant, recovery, sequence) = signed.statement.place();
        if !self.has(Fork::Mandates) {
            return Err(Refusal::NotActivated);
        }
        let key = self.confirmers.keys.get(participant).ok_or(Refusal::UnknownParticipant)?;
        if !signed.is_authentic(self.params().chain_id) {
            return Err(Refusal::BadSignature);
        } else if recovery != self.recovery() {
            return Err(Refusal::WrongRecovery);
        }
        let standing = self.standing(participant);
        let next = standing.map_or(0, |it| it.sequence) + 1;
        if standing.is_some_and(|it| it.signature == signed.signature) {
            Ok(Novelty::Repeat)
        } else if signed.signer != *key {
            Err(Refusal::BadSignature)
        } else if sequence != next {
            Err(Refusal::WrongSequence { next })
        } else if is_rationed && self.signed_today(participant) >= STATEMENTS_PER_DAY {
            Err(Refusal::TooManyStatements)
        } else {
            Ok(Novelty::New)
        }
    }

    pub(super) fn set_mandate(
        &mut self,
        signed: &Signed<Mandate>,
        tables: &mut dyn Tables,
    ) -> Result<(), Refusal> {
        if self.check_mandate(signed)? == Novelty::New {
            let (name, is_given) = (&signed.statement.participant, signed.statement.any > 0);
            let accepted = self.accept(signed, tables);
            self.edit_standing(name, tables, |standing| {
                (standing.mandate, standing.is_suspended) = (is_given.then_some(accepted), false);
            });
            let kind = if is_given { Kind::MandateGiven } else { Kind::MandateEnded };
            self.begin_epoch(kind, name, tables);
        }
        Ok(())
    }

    pub(super) fn replace_key(
        &mut self,
        signed: &Signed<NewKey>,
        tables: &mut dyn Tables,
    ) -> Result<(), Refusal> {
        if self.check_new_key(signed)? == Novelty::New {
            let NewKey { participant, key, .. } = &signed.statement;
            let accepted = self.accept(signed, tables);
            self.confirmers.keys.insert(participant.clone(), *key);
            // The old key may be a revived one, with which a thief has signed a mandate.
            let is_doubted = self.has(Fork::Rejoining) && self.is_closed();
            self.edit_standing(participant, tables, |standing| {
                if is_doubted {
                    standing.end_mandate();
                }
                standing.handovers.push_back(accepted);
                standing.handovers.drain(..standing.handovers.len().saturating_sub(HANDOVERS_KEPT));
            });
            self.begin_epoch(Kind::ConfirmersChanged, participant, tables);
        }
        Ok(())
    }

    pub(super) fn suspend(&mut self, participant: &str, tables: &mut dyn Tables) {
        if self.covers().contains_key(participant) {
            self.edit_standing(participant, tables, |standing| standing.is_suspended = true);
            self.begin_epoch(Kind::MandateSuspended, participant, tables);
        }
    }

    /// The operator has admitted or removed this participant, or given it another key.
    pub(super) fn on_confirmer_set(&mut self, name: &str, tables: &mut dyn Tables) {
        if self.standing(name).is_some() {
            let is_member = self.confirmers.keys.contains_key(name);
            self.edit_standing(name, tables, |standing| {
                standing.end_mandate();
                standing.absence.take_if(|_| !is_member);
            });
        }
        self.begin_epoch(Kind::ConfirmersChanged, name, tables);
    }

    /// What a recovery has lost may include the end of any mandate.
    pub(super) fn end_every_mandate(&mut self, tables: &mut dyn Tables) {
        let given = self.standings.by_name.iter().filter(|(_, it)| it.mandate.is_some());
        for name in Vec::from_iter(given.map(|(name, _)| name.clone())) {
            self.edit_standing(&name, tables, Standing::end_mandate);
            self.begin_epoch(Kind::MandateEnded, &name, tables);
        }
    }

    /// Uses up a statement's sequence number, and records it under the epoch that is about to begin.
    fn accept<T: Statement + Clone>(
        &mut self,
        signed: &Signed<T>,
        tables: &mut dyn Tables,
    ) -> Accepted<T> {
        let (name, _, sequence) = signed.statement.place();
        let signed_on = (self.now_ms / DAY_MS, self.signed_today(name) + 1);
        let standing = self.standings.by_name.entry(name.into()).or_default();
        (standing.sequence, standing.signature) = (sequence, signed.signature);
        standing.signed_on = signed_on;
        let accepted = Accepted { epoch: self.confirmers.epoch + 1, signed: signed.clone() };
        let (key, record) = (accepted.epoch.to_be_bytes(), encode(&accepted));
        self.record_history(Key(Subject::Statement, &key), &record, tables);
        accepted
    }

    /// Has builders and verifiers read the participants again, and tells the operator why.
    fn begin_epoch(&mut self, kind: Kind, participant: &str, tables: &mut dyn Tables) {
        self.confirmers.epoch += 1;
        self.standings.covers = Arc::new(self.work_out_covers());
        self.tell(Party::Operator, kind, 0, About::Confirmer(participant.into()), tables);
    }

    fn work_out_covers(&self) -> Covers {
        let cover = |(name, standing): (&String, &Standing)| {
            let given = standing.mandate.as_ref().filter(|_| !standing.is_suspended)?;
            let counts = |name: &str, key: B256| {
                let handovers = self.standing(name).into_iter().flat_map(|it| &it.handovers);
                self.key_of(name) == Some(given.carry(key, handovers))
            };
            let Mandate { any, deputies, .. } = &given.signed.statement;
            let deputies = deputies.iter().filter(|(name, key)| counts(name, **key));
            let deputies = deputies.map(|(name, _)| name.clone()).collect();
            let cover = Cover { any: *any, deputies };
            counts(name, given.signed.signer.into()).then(|| (name.clone(), cover))
        };
        self.standings.by_name.iter().filter_map(cover).collect()
    }

    pub(super) fn standing(&self, participant: &str) -> Option<&Standing> {
        self.standings.by_name.get(participant)
    }

    fn key_of(&self, participant: &str) -> Option<B256> {
        self.confirmers.keys.get(participant).map(|key: &PublicKey| (*key).into())
    }

    fn signed_today(&self, participant: &str) -> u32 {
        let (day, count) = self.standing(participant).map_or((0, 0), |it| it.signed_on);
        if day == self.now_ms / DAY_MS { count } else { 0 }
    }

    /// A standing's row is written when it changes, and not at each checkpoint.
    pub(super) fn edit_standing(
        &mut self,
        participant: &str,
        tables: &mut dyn Tables,
        edit: impl FnOnce(&mut Standing),
    ) {
        let standing = self.standings.by_name.get_mut(participant).expect("it has signed before");
        edit(standing);
        let key = [ROW_PREFIX, participant.as_bytes()].concat();
        tables.put(ROOT, &key, encode(&Extensible::from(standing.clone())));
    }

    /// The participants' keys must have been read.
    pub(super) fn read_standings(&mut self, tables: &dyn ReadTables) {
        for (key, row) in tables.range(ROOT, ROW_PREFIX, Some(ROWS_END)) {
            let name = String::from_utf8_lossy(&key[ROW_PREFIX.len()..]).into_owned();
            let standing = Standing::clone(&decode::<Extensible<Standing>>(&row));
            self.standings.by_name.insert(name, standing);
        }
        self.standings.covers = Arc::new(self.work_out_covers());
        self.standings.vouched_for = VouchedFor::read(tables);
    }
}

impl Standing {
    fn end_mandate(&mut self) {
        (self.mandate, self.is_suspended) = (None, false);
    }
}
