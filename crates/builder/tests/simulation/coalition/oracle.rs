//! What the participants have agreed to, kept from their side. It shares no code with the ledger.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_protocol::mandates::Seal;
use kestrel_protocol::{SecretKey, Submission};

#[derive(Clone, Default)]
pub struct Oracle {
    /// Those of the present participants.
    pub keys: BTreeMap<String, SecretKey>,
    /// Each mandate that stands: how many deputies it needs, and the key that each must have.
    pub mandates: BTreeMap<String, (u32, BTreeMap<String, B256>)>,
    /// What Harrowgate has been told since its list was last cut back.
    pub seals: Vec<(String, Seal)>,
    /// Those that were stood in for when the false block committed, and have been members ever since.
    pub missed_false_block: BTreeSet<String>,
}

impl Oracle {
    pub fn new(keys: BTreeMap<String, SecretKey>) -> Self {
        Self { keys, ..Self::default() }
    }

    pub fn key(&self, name: &str) -> Option<B256> {
        self.keys.get(name).map(|key| key.public().into())
    }

    pub fn on_own_key(&mut self, name: &str, new: SecretKey) {
        let old = self.key(name);
        let places = self.mandates.values_mut().filter_map(|(_, deputies)| deputies.get_mut(name));
        places.filter(|key| Some(**key) == old).for_each(|key| *key = new.public().into());
        self.keys.insert(name.into(), new);
    }

    pub fn on_operators_key(&mut self, name: &str, new: Option<SecretKey>) {
        if self.key(name) != new.as_ref().map(|key| key.public().into()) {
            self.mandates.remove(name);
        }
        match new {
            Some(new) => _ = self.keys.insert(name.into(), new),
            None => _ = (self.keys.remove(name), self.missed_false_block.remove(name)),
        }
    }

    /// Those without which the block would commit, or why it must not.
    pub fn judge(&self, chain_id: u64, it: &Submission) -> Result<Vec<String>, &'static str> {
        let (number, hash) = (it.header.number, it.header.hash());
        let has_confirmed = |name: &str| {
            let own = it.confirmations.iter().find(|each| each.participant == name);
            let own = own.zip(self.keys.get(name));
            own.is_some_and(|(own, key)| own.confirms(chain_id, hash, &key.public()))
        };
        let absent = Vec::from_iter(self.keys.keys().filter(|name| !has_confirmed(name)).cloned());
        for name in &absent {
            let (any, deputies) = self.mandates.get(name).ok_or("for one without a mandate")?;
            let counts = |(name, key): &(&String, &B256)| {
                has_confirmed(name) && self.key(name) == Some(**key)
            };
            if deputies.iter().filter(counts).count() < *any as usize {
                return Err("with too few deputies");
            }
            let mut own = self.seals.iter().filter(|(of, _)| of == name);
            if own.any(|(_, seal)| seal.number == number && seal.block != hash) {
                return Err("against a dissent");
            }
        }
        let is_enough = 3 * (self.keys.len() - absent.len()) > 2 * self.keys.len();
        is_enough.then_some(absent).ok_or("with only two thirds")
    }
}
