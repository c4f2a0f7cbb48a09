//! Replacing the ledger's key, the prover's key and the account that receives fees.
//!
//! `journal/rotating-service-keys.md` says why the first two are derived, and not sent to the nodes.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Params, PublicKey, gateway,
    terms::{Handover, MAX_HANDOVERS},
};
use serde::{Deserialize, Serialize};

use super::{CommandError, Done, Ledger, Outcome, blocked::read_wallet, tables::ROOT};

/// The replica that took the command drew the salt.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub enum Rotation {
    Ledger { salt: B256, handover: Handover },
    Prover { key: PublicKey, salt: B256 },
    Fees { address: Address },
}

/// A command that is sent again draws another salt, and is still the same command.
impl PartialEq for Rotation {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Fees { address }, Self::Fees { address: other }) => address == other,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}

/// The public part of a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ServiceKey {
    Ledger(B256),
    Prover(B256),
    Fees(Address),
}

impl Rotation {
    pub(super) fn check(&self, tables: &dyn ReadTables) -> Result<(), CommandError> {
        if let Self::Fees { address } = *self
            && ([gateway::ADDRESS, Address::ZERO].contains(&address)
                || read_wallet(address, tables).is_some_and(|row| row.change.is_blocked))
        {
            return Err(CommandError::BadFeeAccount);
        }
        Ok(())
    }

    pub fn public(&self) -> ServiceKey {
        match *self {
            Self::Ledger { handover, .. } => ServiceKey::Ledger(handover.next.into()),
            Self::Prover { key, .. } => ServiceKey::Prover(key.into()),
            Self::Fees { address } => ServiceKey::Fees(address),
        }
    }
}

const HANDOVERS_ROW: &[u8] = b"ledger-key-handovers";

/// The last handovers of the ledger's key, oldest first.
pub fn read_handovers(tables: &dyn ReadTables) -> Vec<Handover> {
    tables.get(ROOT, HANDOVERS_ROW).map(|row| decode(&row)).unwrap_or_default()
}

/// The row of the prover key that was replaced after this block.
fn former_key_row(last_block: u64) -> Vec<u8> {
    [b"prover-key-".as_slice(), &last_block.to_be_bytes()].concat()
}

impl Ledger {
    pub(super) fn rotate_key(&mut self, rotation: &Rotation, tables: &mut dyn Tables) -> Outcome {
        rotation.check(tables)?;
        if let Rotation::Ledger { handover, .. } = rotation {
            let seen = &mut self.seen.rotations;
            seen.push((handover.next, self.schedule.newest().ledger_salt));
            seen.drain(..seen.len().saturating_sub(MAX_HANDOVERS));
        }
        let edition = self.open_edition()?;
        let params = Arc::make_mut(&mut edition.params);
        match *rotation {
            Rotation::Ledger { salt, handover } => {
                (params.ledger_key, edition.ledger_salt) = (handover.next, Some(salt));
                let mut handovers = read_handovers(tables);
                handovers.push(handover);
                handovers.drain(..handovers.len().saturating_sub(MAX_HANDOVERS));
                tables.put(ROOT, HANDOVERS_ROW, encode(&handovers));
            }
            Rotation::Prover { key, salt } => {
                (params.prover_key, edition.prover_salt) = (key, Some(salt));
            }
            Rotation::Fees { address } => params.operator = address,
        }
        Ok(Done::KeyRotated { key: rotation.public(), first_block: edition.first_block })
    }

    /// The salt of the ledger key that `key` replaced, if this replica has seen that happen.
    pub fn salt_before(&self, key: PublicKey) -> Option<Option<B256>> {
        self.seen.rotations.iter().find(|(next, _)| *next == key).map(|(_, salt)| *salt)
    }

    /// Moves the schedule past a block that has just committed.
    pub(super) fn move_schedule(&mut self, number: u64, tables: &mut dyn Tables) {
        let before = self.params().prover_key;
        self.schedule.move_head(number);
        if self.params().prover_key != before {
            tables.put(ROOT, &former_key_row(number - 1), encode(&before));
        }
    }

    /// What to [examine](super::ValidationContext::examine) a block by: the head's parameters, with
    /// the prover key of its own time if it has committed.
    pub fn params_to_examine(&self, number: u64, tables: &dyn ReadTables) -> Params {
        if number > self.head.number {
            return self.params().clone();
        }
        let mut later =
            tables.range(ROOT, &former_key_row(number), Some(&former_key_row(u64::MAX)));
        let prover_key = later.next().map_or(self.params().prover_key, |(_, row)| decode(&row));
        Params { prover_key, ..self.params().clone() }
    }
}
