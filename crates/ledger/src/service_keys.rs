//! The secrets behind the ledger's key and the prover's, which the machine must not hold.
//!
//! After a rotation each is derived from the key of genesis, which only that role's `keys.json` has,
//! and a random salt, which only Harrowgate's state has. So a new or restored node needs no new file.

use std::{sync::Arc, time::Duration};

use alloy_primitives::B256;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::Net;
use kestrel_protocol::{
    Role, SecretKey,
    terms::{DeriveProverKey, GetProverTerms, Handover},
};
use kestrel_raft::Replica;
use parking_lot::Mutex;

use crate::rules::{Ledger, Rotation};

const PROVER_LIMIT: Duration = Duration::from_secs(6);

pub struct ServiceKeys {
    of_genesis: SecretKey,
    /// The last that was derived, with its salt.
    last: Mutex<(Option<B256>, SecretKey)>,
}

impl ServiceKeys {
    pub fn new(of_genesis: SecretKey) -> Self {
        Self { last: Mutex::new((None, of_genesis.clone())), of_genesis }
    }

    /// The key that `ledger`'s heartbeat names.
    pub fn signing_key(&self, ledger: &Ledger) -> SecretKey {
        let (salt, mut last) = (ledger.schedule().newest().ledger_salt, self.last.lock());
        if last.0 != salt {
            *last = (salt, self.of_genesis.derive(salt));
        }
        last.1.clone()
    }

    pub fn new_ledger_key(&self, ledger: &Ledger) -> Rotation {
        let salt = new_salt();
        let key = self.of_genesis.derive(Some(salt)).public();
        let handover = Handover::sign(ledger.params().chain_id, key, &self.signing_key(ledger));
        Rotation::Ledger { salt, handover }
    }

    /// `None` unless over half of the provers give the same key. One that lied could otherwise name a
    /// key that nobody else has, and stop the chain.
    pub async fn new_prover_key(&self, net: &Net) -> Option<Rotation> {
        let (salt, topology) = (new_salt(), net.topology());
        let call = &DeriveProverKey { salt: self.salt_for_provers(salt) };
        let provers = Vec::from_iter(topology.of_role(Role::Prover).map(|it| net.peer(&it.name)));
        let mut answers =
            FuturesUnordered::from_iter(provers.iter().map(|it| it.call(call, PROVER_LIMIT)));
        let mut keys = Vec::new();
        loop {
            let Ok(key) = answers.next().await? else { continue };
            keys.push(key);
            if 2 * keys.iter().filter(|it| **it == key).count() > provers.len() {
                return Some(Rotation::Prover { key, salt });
            }
        }
    }

    /// Backups have the stored salt, so that must be of no use to whoever has stolen a prover's file.
    fn salt_for_provers(&self, stored: B256) -> B256 {
        self.of_genesis.mix("kestrel/prover-salt/4", stored)
    }

    pub fn serve(self: Arc<Self>, net: &Net, replica: Replica<Ledger>) {
        net.handle(move |_, GetProverTerms {}| {
            let (keys, replica) = (self.clone(), replica.clone());
            async move {
                replica.barrier().await?;
                let reveal = |stored| keys.salt_for_provers(stored);
                Ok(replica.read(|ledger, _| ledger.schedule().prover_terms(reveal)))
            }
        });
    }
}

fn new_salt() -> B256 {
    rand::random::<[u8; 32]>().into()
}
