//! Replacing a party's token.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{BlockHash, Fork, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{CommandError, Date, Done, Kind, Ledger, Outcome, Party, tables::ROOT};

/// Each old token is a row for ever, and each new one gets a fresh share of a replica.
pub(super) const OWN_ROTATIONS_PER_DAY: u32 = 24;
/// A party whose token has ended has a hash that starts with this. Nobody can find a token for it.
const ENDED: [u8; 20] = [0; 20];
pub(super) const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewToken {
    pub hash: B256,
}

/// A new token for an officer, in place of any that it has.
///
/// Neither officer may do this alone, or it could make itself both. So it takes a signature from the
/// deployment's certificate authority, whose holder could add a node and write anything anyway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    pub officer: Party,
    pub token_hash: B256,
}

impl Appointment {
    /// The name in the certificate whose key signs. No node or operator is ever given it.
    pub const SIGNER: &str = "appointer";

    /// What is signed.
    pub fn message(genesis_hash: BlockHash, officer: &str, token_hash: B256) -> String {
        format!("kestrel/appoint-officer/1 {genesis_hash} {officer} {token_hash}")
    }
}

/// How many tokens of its own a party made on the last day that it made one.
#[derive(Serialize, Deserialize)]
struct RotationsRow {
    day: Date,
    count: u32,
}

/// Whose each token that can write is, by its hash.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Tokens {
    all: BTreeMap<B256, Party>,
    /// Every write asks about these, and there may be thousands of others.
    of_approver: BTreeSet<B256>,
}

impl From<BTreeMap<B256, Party>> for Tokens {
    fn from(all: BTreeMap<B256, Party>) -> Self {
        let of_approver = all.iter().filter(|(_, party)| **party == Party::Approver);
        Self { of_approver: of_approver.map(|(hash, _)| *hash).collect(), all }
    }
}

impl Deref for Tokens {
    type Target = BTreeMap<B256, Party>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Tokens {
    pub fn insert(&mut self, hash: B256, party: Party) {
        self.all.insert(hash, party);
        *self = std::mem::take(&mut self.all).into();
    }

    fn remove_all_of(&mut self, party: Party) {
        self.all.retain(|_, holder| *holder != party);
        *self = std::mem::take(&mut self.all).into();
    }
}

impl Ledger {
    /// Whether `init` made this token, and so wrote it to the deployment's files.
    fn is_first_token(&self, hash: &B256) -> bool {
        !self.genesis_config.own_secrets && self.genesis_config.tokens.contains_key(hash)
    }

    /// Until the approver has a token of its own, whoever ran `init` can be both officers.
    pub(super) fn has_two_officers(&self) -> bool {
        self.tokens.of_approver.iter().any(|hash| !self.is_first_token(hash))
    }

    /// The operator's files may have every secret of genesis, so those lose rights once there are two officers.
    pub(super) fn distrusts_first_secrets(&self) -> bool {
        self.has(Fork::TwoOfficers)
            && !self.genesis_config.single_officer
            && self.has_two_officers()
    }

    /// Whether it only reads.
    pub(super) fn is_spent_first_token(&self, hash: &B256) -> bool {
        self.distrusts_first_secrets() && self.is_first_token(hash)
    }

    /// The members that still have the token that `init` made.
    fn unclaimed(&self) -> impl Iterator<Item = (&B256, &Party)> {
        self.tokens.iter().filter(|(hash, party)| {
            matches!(party, Party::Bank(bank) if !self.is_retired(*bank))
                && self.is_first_token(hash)
        })
    }

    /// The banks that can write now, and could not once version 5 is active.
    pub fn locked_out_by_version_5(&self) -> Vec<String> {
        let locks = !self.has(Fork::TwoOfficers)
            && !self.genesis_config.single_officer
            && self.has_two_officers();
        let banks = self.unclaimed().filter(|_| locks);
        banks.map(|(_, bank)| self.registry.name(*bank).to_owned()).collect()
    }

    /// What is left to do before no one officer can take anybody's money, and every bank can use its own.
    pub fn officers_note(&self) -> Option<String> {
        if self.genesis_config.single_officer {
            return None;
        }
        let mut unclaimed = self.unclaimed();
        let banks = unclaimed.next().map(|(hash, bank)| {
            let (count, name) = (1 + unclaimed.count(), self.registry.name(*bank));
            let advice = match self.is_spent_first_token(hash) {
                true => "It only reads; both officers replace it with `kestrel operator rotate-token`",
                false => "The operator can spend with it, until the bank runs `kestrel bank rotate-token`",
            };
            format!("Banks with the token that `init` made: {count}, such as {name}. {advice}")
        });
        let approver = match (self.has_approver(), self.has_two_officers()) {
            (false, _) => Some("There is no approver; run `kestrel operator appoint approver`"),
            (_, false) => Some("The approver has yet to replace the token that `init` made"),
            _ => None,
        };
        let version = self.awaits_own_keys().then(|| {
            "Protocol version 6 waits for two officers, and for every participant's own key".into()
        });
        let notes = [approver.map(str::to_owned), banks, self.first_keys_note(), version];
        notes.into_iter().flatten().reduce(|a, b| format!("{a}. {b}"))
    }

    pub(super) fn check_new_token(
        &self,
        hash: B256,
        tables: &dyn ReadTables,
    ) -> Result<(), CommandError> {
        let is_current = self.tokens.contains_key(&hash) || self.readers.contains_key(&hash);
        if is_current || tables.get(ROOT, &retired_key(&hash)).is_some() {
            return Err(CommandError::TokenInUse);
        }
        Ok(())
    }

    pub(super) fn rotate_token(
        &mut self,
        party: Party,
        hash: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        self.check_new_token(hash, tables)?;
        // Rotations from before version 3 must replay as they applied.
        if self.has(Fork::TokensRetire) {
            for (old, _) in self.tokens.iter().filter(|(_, holder)| **holder == party) {
                retire(old, party, tables);
            }
        }
        self.tokens.remove_all_of(party);
        self.tokens.insert(hash, party);
        // Whoever had the old token may have made some.
        self.end_readers(party, None, tables);
        self.tell_with_operator(party, Kind::TokenRotated, tables);
        if party.is_officer() && !is_unusable_token(&hash) {
            self.let_rejoin(party, tables);
        }
        Ok(Done::TokenRotated(party))
    }

    /// The hash of each party's token.
    pub fn token_hashes(&self) -> impl Iterator<Item = (Party, B256)> {
        self.tokens.iter().map(|(hash, party)| (*party, *hash))
    }

    /// Whether its token has ended, and nothing has replaced that yet.
    pub fn lacks_token(&self, party: Party) -> bool {
        self.token_hashes().any(|(holder, hash)| holder == party && is_unusable_token(&hash))
    }

    /// Ends a token of any kind, and gives no other. Returns whether anybody had it.
    pub(super) fn end_token(&mut self, hash: B256, tables: &mut dyn Tables) -> bool {
        if let Some(party) = self.authenticate_reader(hash) {
            let name = self.readers_of(party).find(|it| it.1 == hash).map(|it| it.0.to_owned());
            return self.end_readers(party, name.as_deref(), tables) > 0;
        }
        let Some(party) = self.authenticate(hash) else {
            // Redoing a lost admission or rotation would bring it back.
            retire(&hash, Party::Operator, tables);
            return false;
        };
        self.give_unusable_token(party, hash, tables);
        true
    }

    pub(super) fn give_unusable_token(
        &mut self,
        party: Party,
        secret: B256,
        tables: &mut dyn Tables,
    ) {
        // Only a hash that somebody has guessed and taken is refused.
        loop {
            let unusable = unusable_token(self.new_id(secret));
            if self.rotate_token(party, unusable, tables).is_ok() {
                return;
            }
        }
    }

    pub(super) fn appoint(&mut self, new: &Appointment, tables: &mut dyn Tables) -> Outcome {
        if !new.officer.is_officer() {
            return Err(CommandError::Forbidden);
        }
        self.rotate_token(new.officer, new.token_hash, tables)
    }

    pub(super) fn rotate_own_token(
        &mut self,
        party: Party,
        hash: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        self.take_own_token(party, hash, tables)?;
        self.rotate_token(party, hash, tables)
    }

    /// Checks a token that a party has made for itself, and counts it against today's.
    pub(super) fn take_own_token(
        &self,
        party: Party,
        hash: B256,
        tables: &mut dyn Tables,
    ) -> Result<(), CommandError> {
        let (key, day) = (party.key(b"rotations"), Date::at(self.now_ms));
        let last = tables.get(ROOT, &key).map(|row| decode::<Extensible<RotationsRow>>(&row));
        let count = last.filter(|last| last.day == day).map_or(0, |last| last.count) + 1;
        if count > OWN_ROTATIONS_PER_DAY {
            return Err(CommandError::TooManyRotations);
        }
        self.check_new_token(hash, tables)?;
        tables.put(ROOT, &key, encode(&Extensible::from(RotationsRow { day, count })));
        Ok(())
    }
}

/// Keeps a token that has ended from being given to anybody again.
pub(super) fn retire(token_hash: &B256, party: Party, tables: &mut dyn Tables) {
    tables.put(ROOT, &retired_key(token_hash), encode(&party));
}

/// A hash for which nobody can find a token.
pub fn unusable_token(mut random: B256) -> B256 {
    random[..ENDED.len()].copy_from_slice(&ENDED);
    random
}

pub fn is_unusable_token(token_hash: &B256) -> bool {
    token_hash.starts_with(&ENDED)
}

/// Every token that has ended, with the party that had it last.
pub fn read_retired_tokens(tables: &dyn ReadTables) -> impl Iterator<Item = (B256, Party)> {
    let end = [retired_key(&B256::repeat_byte(u8::MAX)), vec![0]].concat();
    let rows = tables.range(ROOT, &retired_key(&B256::ZERO), Some(&end));
    rows.filter_map(|(key, row)| Some((key.last_chunk::<32>()?.into(), decode(&row))))
}

fn retired_key(token_hash: &B256) -> Vec<u8> {
    [b"retired-", token_hash.as_slice()].concat()
}
