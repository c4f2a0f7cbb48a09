//! Participants' keys that the operator may have, since `init` may have made them.
//!
//! A key is known to be its participant's own if genesis says so, if the participant has handed over to
//! it, or if two officers have registered it. Any other loses the right to choose who confirms, and then
//! the right to confirm.

use std::collections::BTreeSet;

use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{Ledger, tables::ROOT};

const ROW: &[u8] = b"vouched-for";

/// The participants whose keys two officers have registered. The row is absent before version 5.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct VouchedFor {
    participants: BTreeSet<String>,
}

impl VouchedFor {
    pub fn read(tables: &dyn ReadTables) -> Self {
        let row = tables.get(ROOT, ROW);
        row.map(|row| Self::clone(&decode::<Extensible<Self>>(&row))).unwrap_or_default()
    }
}

impl Ledger {
    fn has_first_key(&self, participant: &str) -> bool {
        let handover = self.standing(participant).and_then(|it| it.handovers.back());
        !self.genesis_config.own_secrets
            && handover.map(|it| &it.signed.statement.key) != self.confirmers.keys.get(participant)
            && !self.standings.vouched_for.participants.contains(participant)
    }

    pub(super) fn distrusts_key_of(&self, participant: &str) -> bool {
        self.distrusts_first_secrets() && self.has_first_key(participant)
    }

    /// A chain that begins with first keys under [`Fork::OwnKeys`] is a trial, and has no others.
    fn needs_own_keys(&self) -> bool {
        let genesis = &self.genesis_config;
        !genesis.single_officer && !Fork::OwnKeys.is_active_in(genesis.version)
    }

    pub(super) fn confirms_nothing(&self, participant: &str) -> bool {
        self.has(Fork::OwnKeys) && self.needs_own_keys() && self.has_first_key(participant)
    }

    /// Whether activating [`Fork::OwnKeys`] would stop the chain. With one officer, even a key that is
    /// registered afterwards would be a first key.
    pub fn awaits_own_keys(&self) -> bool {
        !self.has(Fork::OwnKeys)
            && self.needs_own_keys()
            && (!self.has_two_officers()
                || self.confirmers.keys.keys().any(|it| self.has_first_key(it)))
    }

    /// This participant has been removed, or registered under a key that may be its present one.
    pub(super) fn note_registration(&mut self, participant: &str, tables: &mut dyn Tables) {
        let is_vouched_for =
            self.distrusts_first_secrets() && self.confirmers.keys.contains_key(participant);
        let row = &mut self.standings.vouched_for;
        let has_changed = match is_vouched_for {
            true => row.participants.insert(participant.into()),
            false => row.participants.remove(participant),
        };
        if has_changed {
            tables.put(ROOT, ROW, encode(&Extensible::from(row.clone())));
        }
    }

    pub(super) fn first_keys_note(&self) -> Option<String> {
        let mut names = self.confirmers.keys.keys().filter(|name| self.has_first_key(name));
        let (name, count) = (names.next()?, 1 + names.count());
        Some(format!(
            "Participants whose key `init` may have made: {count}, such as {name}. Once there are \
             two officers, they register each one's own with `kestrel operator set-confirmer`"
        ))
    }
}
