//! Replacing a party's token.

use alloy_primitives::B256;
use kestrel_protocol::encoding::Extensible;
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{CommandError, Done, Kind, Ledger, Outcome, Party, tables::ROOT};

/// Each old token is a row for ever, and each new one gets a fresh share of a replica.
pub(super) const OWN_ROTATIONS_PER_DAY: u32 = 24;
pub(super) const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewToken {
    pub hash: B256,
}

/// How often a party replaced its own token on the last day that it did.
#[derive(Serialize, Deserialize)]
struct RotationsRow {
    day: u64,
    count: u32,
}

impl Ledger {
    pub(super) fn check_new_token(
        &self,
        hash: B256,
        tables: &dyn ReadTables,
    ) -> Result<(), CommandError> {
        if self.tokens.contains_key(&hash) || tables.get(ROOT, &retired_key(&hash)).is_some() {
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
        if self.is_active(3) {
            for (old, _) in self.tokens.iter().filter(|(_, holder)| **holder == party) {
                tables.put(ROOT, &retired_key(old), encode(&party));
            }
        }
        self.tokens.retain(|_, holder| *holder != party);
        self.tokens.insert(hash, party);
        self.tell_with_operator(party, Kind::TokenRotated, tables);
        Ok(Done::TokenRotated(party))
    }

    pub(super) fn rotate_own_token(
        &mut self,
        party: Party,
        hash: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let (key, day) = (party.key(b"rotations"), self.now_ms / DAY_MS);
        let last = tables.get(ROOT, &key).map(|row| decode::<Extensible<RotationsRow>>(&row));
        let count = last.filter(|last| last.day == day).map_or(0, |last| last.count) + 1;
        if count > OWN_ROTATIONS_PER_DAY {
            return Err(CommandError::TooManyRotations);
        }
        let done = self.rotate_token(party, hash, tables)?;
        tables.put(ROOT, &key, encode(&Extensible::from(RotationsRow { day, count })));
        Ok(done)
    }
}

fn retired_key(token_hash: &B256) -> Vec<u8> {
    [b"retired-", token_hash.as_slice()].concat()
}
