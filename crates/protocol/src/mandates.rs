//! Mandates, by which a participant lets deputies confirm blocks in its place.
//!
//! A participant signs its own [`Mandate`] and its own [`NewKey`], so they need nobody's token. Both
//! name Harrowgate's last recovery and the participant's next sequence number, so each applies once.
//! [`Tally`] is the rule that a commit must meet. `journal/mandates.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

use crate::ledger::{Recovery, Rejection};
use crate::{BlockHash, HoldPoint, Position, PublicKey, Role, SecretKey, Signature, attest, call};

pub const MAX_DEPUTIES: usize = 256;
/// With fewer, "over two thirds" is everybody.
pub const FEWEST_PARTICIPANTS: usize = 4;
/// Each one stays in Harrowgate's history for ever. Ending a mandate is allowed beyond this.
pub const STATEMENTS_PER_DAY: u32 = 256;

/// Something that a participant signs. It is hashed as postcard, so its form is frozen.
pub trait Statement: Serialize {
    const LABEL: &'static str;

    /// The participant, the recovery and the sequence number that it names.
    fn place(&self) -> (&str, Recovery, u64);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub statement: T,
    pub signer: PublicKey,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(chain_id: u64, statement: T, key: &SecretKey) -> Self {
        let signature = key.sign(Self::digest(chain_id, &statement));
        Self { statement, signer: key.public(), signature }
    }

    /// Whether `signer` signed it. The caller must know whose key that is.
    pub fn is_authentic(&self, chain_id: u64) -> bool {
        self.signer.signed(Self::digest(chain_id, &self.statement), &self.signature)
    }

    fn digest(chain_id: u64, statement: &T) -> B256 {
        let encoded = postcard::to_stdvec(statement).expect("a statement can be encoded");
        attest::digest(T::LABEL, chain_id, &[&encoded])
    }
}

/// "Any `any` of these deputies may confirm for me." It replaces the participant's last mandate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub participant: String,
    pub recovery: Recovery,
    pub sequence: u64,
    /// With 0 and no deputies, it only ends the last mandate.
    pub any: u32,
    /// Each with the key that it has now, so that one whose key the operator replaces stops counting.
    pub deputies: BTreeMap<String, B256>,
}
call!(Signed<Mandate> => Result<(), Refusal>, "/ledger/SetMandate", &[Role::Verifier, Role::Operator]);

impl Statement for Mandate {
    const LABEL: &'static str = "kestrel/mandate/4";

    fn place(&self) -> (&str, Recovery, u64) {
        (&self.participant, self.recovery, self.sequence)
    }
}

/// A participant's next key, signed with its present one. Its mandate and its places as a deputy stay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewKey {
    pub participant: String,
    pub recovery: Recovery,
    pub sequence: u64,
    pub key: PublicKey,
    /// A confirmation does not name its signer, so one that took another's key would be counted twice.
    pub possession: Signature,
}
call!(Signed<NewKey> => Result<(), Refusal>, "/ledger/ReplaceKey", &[Role::Verifier, Role::Operator]);

impl Statement for NewKey {
    const LABEL: &'static str = "kestrel/participant-key/4";

    fn place(&self) -> (&str, Recovery, u64) {
        (&self.participant, self.recovery, self.sequence)
    }
}

impl NewKey {
    pub fn new(chain_id: u64, place: (&str, Recovery, u64), key: &SecretKey) -> Self {
        let (participant, recovery, sequence) = place;
        let possession = key.sign(Self::digest(chain_id, participant));
        Self { participant: participant.into(), recovery, sequence, key: key.public(), possession }
    }

    pub fn is_possessed(&self, chain_id: u64) -> bool {
        self.key.signed(Self::digest(chain_id, &self.participant), &self.possession)
    }

    fn digest(chain_id: u64, participant: &str) -> B256 {
        attest::digest("kestrel/key-possession/4", chain_id, &[participant.as_bytes()])
    }
}

/// Why a participant's statement changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this needs protocol version 4; the operator must run `kestrel operator activate`")]
    NotActivated,
    #[error("Harrowgate has no confirming participant of this name")]
    UnknownParticipant,
    #[error("it is not signed with the key that Harrowgate has for this participant")]
    BadSignature,
    #[error("it was signed before Harrowgate's last restore or forced recovery")]
    WrongRecovery,
    #[error("the participant's next sequence number is {next}")]
    WrongSequence { next: u64 },
    #[error("a participant can sign {STATEMENTS_PER_DAY} mandates and keys in a UTC day")]
    TooManyStatements,
    #[error(
        "over two thirds must confirm for themselves, so a mandate needs {FEWEST_PARTICIPANTS} \
         participants or more"
    )]
    TooFewParticipants,
    #[error("a mandate can name {MAX_DEPUTIES} deputies")]
    TooManyDeputies,
    #[error("it asks for {any} of {deputies} deputies")]
    WrongCount { any: u32, deputies: u32 },
    #[error("the deputy {name:?} is not another confirming participant, or has another key")]
    BadDeputy { name: String },
    #[error("the new key has not signed for this participant, or a participant has it already")]
    BadNewKey,
    #[error(
        "the operator's files may have this key, so both officers must first register the \
         participant's own, with `kestrel operator set-confirmer`"
    )]
    FirstKey,
}

/// A statement that Harrowgate has applied, with the confirmers' epoch that it began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted<T> {
    pub epoch: u64,
    pub signed: Signed<T>,
}

impl Accepted<Mandate> {
    /// What has become of a key in this mandate, after its owner's `handovers`, which are in order.
    pub fn carry<'a>(
        &self,
        key: B256,
        handovers: impl IntoIterator<Item = &'a Accepted<NewKey>>,
    ) -> B256 {
        let later = handovers.into_iter().filter(|handover| handover.epoch > self.epoch);
        later.fold(key, |key, Accepted { signed, .. }| {
            if key == B256::from(signed.signer) { signed.statement.key.into() } else { key }
        })
    }
}

/// The statements on which one commit rested, for the audit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandIns {
    /// One for each participant that did not confirm the block.
    pub mandates: Vec<Accepted<Mandate>>,
    /// The keys that participants have replaced since the oldest of those, in order.
    pub handovers: Vec<Accepted<NewKey>>,
}

/// A mandate in force, with those of its deputies that still count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub any: u32,
    pub deputies: BTreeSet<String>,
}

/// By participant.
pub type Covers = BTreeMap<String, Cover>;

/// Who has not confirmed a block, and whether it can commit without them.
#[derive(Debug)]
pub struct Tally<'a> {
    pub absent: Vec<&'a String>,
    /// The absent that have no mandate which the present meet.
    pub uncovered: Vec<&'a String>,
    /// How many more must confirm for themselves, whatever the mandates say.
    pub shortfall: usize,
}

impl<'a> Tally<'a> {
    pub fn new(
        participants: impl ExactSizeIterator<Item = &'a String>,
        covers: &Covers,
        is_present: impl Fn(&String) -> bool,
    ) -> Self {
        let may_be_absent = participants.len().saturating_sub(1) / 3;
        let absent = Vec::from_iter(participants.filter(|name| !is_present(name)));
        let is_met = |cover: &Cover| {
            cover.deputies.iter().filter(|name| is_present(name)).count() >= cover.any as usize
        };
        let uncovered = absent.iter().filter(|name| !covers.get(**name).is_some_and(is_met));
        let uncovered = uncovered.copied().collect();
        Self { shortfall: absent.len().saturating_sub(may_be_absent), absent, uncovered }
    }

    pub fn check(&self) -> Result<(), Rejection> {
        match self.uncovered.first() {
            Some(&name) => Err(Rejection::MissingConfirmation { participant: name.clone() }),
            None if self.shortfall > 0 => Err(Rejection::TooFewOwnConfirmations),
            None => Ok(()),
        }
    }

    /// The absent that the block waits for. Once the uncovered are back it may still need some others.
    pub fn awaited(&self) -> &[&'a String] {
        if self.shortfall > self.uncovered.len() { &self.absent } else { &self.uncovered }
    }
}

/// A block that a verifier has derived, and the end of the hold list that it derived it from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub number: u64,
    pub holds: HoldPoint,
    pub block: BlockHash,
}

/// A builder need not ask a participant that disagrees, so its verifier tells Harrowgate what it has
/// sealed. The reply is false, and nothing is recorded, if the participant has no mandate in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSeals {
    pub seals: Vec<Seal>,
}
call!(RecordSeals => bool, "/ledger/RecordSeals", &[Role::Verifier]);

/// Takes the mandate of the caller's participant out of force, until that signs another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspend {
    /// That of the verifier's data. A restore lifts its alarm, so a later generation ignores the call.
    pub generation: u64,
}
call!(Suspend => (), "/ledger/Suspend", &[Role::Verifier]);

/// Reads the mandates, linearizably. There are none unless the heartbeat says that there may be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMandates {}
call!(GetMandates => Mandates, "/ledger/GetMandates", Role::FOLLOWERS);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Mandates {
    pub covers: Covers,
    pub suspended: BTreeSet<String>,
    pub absences: BTreeMap<String, Absence>,
    /// The last that each participant has used. One that is not listed has signed nothing.
    pub sequences: BTreeMap<String, u64>,
}

/// The first block that has committed without a participant since it last confirmed one itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub number: u64,
    /// Where that block starts in the log.
    pub start: Position,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first `absent` of `count` participants are away, each with a mandate for any one other.
    fn verdict(count: usize, absent: usize) -> Result<(), Rejection> {
        let names = Vec::from_iter((0..count).map(|index| format!("{index:03}")));
        let cover = Cover { any: 1, deputies: names.iter().cloned().collect() };
        let covers = names.iter().map(|name| (name.clone(), cover.clone())).collect();
        Tally::new(names.iter(), &covers, |name| !names[..absent].contains(name)).check()
    }

    #[test]
    fn over_two_thirds_confirm_for_themselves() {
        for (count, most) in [(2, 0), (3, 0), (4, 1), (6, 1), (7, 2), (40, 13), (60, 19)] {
            assert_eq!(verdict(count, most), Ok(()), "{count}");
            assert_eq!(verdict(count, most + 1), Err(Rejection::TooFewOwnConfirmations), "{count}");
        }
    }

    #[test]
    fn a_signature_stands_for_one_chain_and_every_field() {
        let (key, recovery) =
            (B256::repeat_byte(1).into(), Recovery { generation: 0, forced_s: 0 });
        let deputies = [("west".to_owned(), B256::ZERO)].into();
        let mandate =
            Mandate { participant: "east".into(), recovery, sequence: 1, any: 1, deputies };
        let signed = Signed::new(7, mandate, &key);
        assert!(signed.is_authentic(7) && !signed.is_authentic(8));
        let changes: [fn(&mut Mandate); 5] = [
            |it| it.participant.push('x'),
            |it| it.recovery.forced_s += 1,
            |it| it.sequence += 1,
            |it| it.any = 0,
            |it| it.deputies.clear(),
        ];
        for change in changes {
            let mut doctored = signed.clone();
            change(&mut doctored.statement);
            assert!(!doctored.is_authentic(7));
        }
    }
}
