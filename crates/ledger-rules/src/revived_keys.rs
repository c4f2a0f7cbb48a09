//! Keys that a restore or a forced recovery may have revived.
//!
//! A key cannot simply end, as a token does, since no block commits without it. So the review goes on
//! until each key in doubt has been set again. The record of acts shows both, so this keeps no state.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, keccak256};
use kestrel_machine::ReadTables;
use kestrel_protocol::Signature;
use serde::{Deserialize, Serialize};

use super::{Action, Deed, Done, Ledger, Party, Restriction, Rotation, read_acts};

/// Whose key it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyOf {
    Ledger,
    Prover,
    Fees,
    /// The digest of its name.
    Participant(B256),
}

impl KeyOf {
    pub fn participant(name: &str) -> Self {
        Self::Participant(keccak256(name))
    }
}

impl Action {
    /// The key that it asks to set.
    pub fn key_set(&self) -> Option<KeyOf> {
        match self {
            Self::SetConfirmer(name, Some(_)) => Some(KeyOf::participant(name)),
            Self::RotateKey(rotation) => Some(match ***rotation {
                Rotation::Ledger { .. } => KeyOf::Ledger,
                Rotation::Prover { .. } => KeyOf::Prover,
                Rotation::Fees { .. } => KeyOf::Fees,
            }),
            _ => None,
        }
    }
}

impl Deed {
    /// The key that the officers have set by it.
    pub fn key_set(&self) -> Option<KeyOf> {
        let Self::Command { action, outcome, .. } = self else { return None };
        match outcome.as_ref().as_ref().ok()? {
            Done::Order(order, _, done) => done.as_ref().and(order.action.key_set()),
            _ => action.key_set(),
        }
    }
}

impl Ledger {
    /// The public half of each key, as it will be once every change has its block.
    pub fn keys(&self) -> BTreeMap<KeyOf, B256> {
        let params = &self.schedule.newest().params;
        let services = [
            (KeyOf::Ledger, params.ledger_key.into()),
            (KeyOf::Prover, params.prover_key.into()),
            (KeyOf::Fees, params.operator.into_word()),
        ];
        let participants = self.confirmers.keys.iter();
        let participants =
            participants.map(|(name, key)| (KeyOf::participant(name), (*key).into()));
        participants.chain(services).collect()
    }

    /// The signatures of the last changes that each participant has made to its own key, oldest first.
    pub fn own_key_changes(&self) -> BTreeMap<KeyOf, Vec<Signature>> {
        let changes = self.standings.by_name.iter().map(|(name, standing)| {
            let signatures = standing.handovers.iter().map(|it| it.signed.signature);
            (KeyOf::participant(name), signatures.collect())
        });
        changes.collect()
    }

    fn deeds_since_recovery(&self, tables: &dyn ReadTables) -> impl Iterator<Item = Deed> {
        read_acts(self.numbering(Party::Operator).base(), tables).map(|act| act.deed)
    }

    /// The keys that the officers have set since the last restore or recovery.
    pub fn renewed_keys(&self, tables: &dyn ReadTables) -> BTreeSet<KeyOf> {
        self.deeds_since_recovery(tables).filter_map(|deed| deed.key_set()).collect()
    }

    /// Those that the lost history had replaced, and that are in use here.
    pub fn revived_keys(&self, tables: &dyn ReadTables) -> BTreeSet<KeyOf> {
        let (keys, renewed) = (self.keys(), self.renewed_keys(tables));
        let carried = self.deeds_since_recovery(tables).filter_map(|deed| match deed {
            Deed::CarriedOver(Restriction::ReplacedKey(key)) => Some(key),
            _ => None,
        });
        carried.filter(|key| keys.contains_key(key) && !renewed.contains(key)).collect()
    }

    /// Whether the builders' token dates from before this review, which therefore ends it.
    pub fn doubts_builders_token(&self, tables: &dyn ReadTables) -> bool {
        let is_new = |deed| matches!(deed, Deed::Command { outcome, .. } if *outcome == Ok(Done::TokenRotated(Party::Builder)));
        self.is_closed()
            && self.needs_lost_history()
            && !self.lacks_token(Party::Builder)
            && !self.deeds_since_recovery(tables).any(is_new)
    }

    /// For a message.
    pub fn describe_key(&self, key: KeyOf) -> (String, &'static str) {
        let (whose, command) = match key {
            KeyOf::Ledger => ("the ledger", "rotate-key ledger"),
            KeyOf::Prover => ("the provers", "rotate-key prover"),
            KeyOf::Fees => ("the account for fees", "rotate-key fees"),
            KeyOf::Participant(_) => {
                let name = self.confirmers.keys.keys().find(|it| KeyOf::participant(it) == key);
                (name.map_or("a participant", String::as_str), "set-confirmer")
            }
        };
        (whose.into(), command)
    }
}
