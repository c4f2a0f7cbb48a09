//! The secrets behind the ledger's key and the prover's, which the machine must not hold.
//!
//! After a rotation each is derived from the key of genesis, which only that role's `keys.json` has,
//! and a random salt, which only Harrowgate's state has. Once the authority has been replaced, the salt
//! names one of the ledger's [`LaterSecrets`], and both keys depend on that too.

use std::{path::PathBuf, sync::Arc, time::Duration};

use alloy_primitives::B256;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_net::{Net, SetupError, blocking, files};
use kestrel_node::config::{Keys, LaterSecrets};
use kestrel_protocol::{
    Role, SecretKey,
    terms::{DeriveProverKey, GetHandovers, GetProverTerms, Handover},
};
use kestrel_raft::Replica;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::rules::{Ledger, Rotation, read_handovers};

const PROVER_LIMIT: Duration = Duration::from_secs(6);
/// A salt that starts with this goes on with the [`id`] of a later secret, and 16 random bytes.
const LATER: &[u8; 8] = b"laterkey";

pub struct ServiceKeys {
    of_genesis: SecretKey,
    later: watch::Receiver<Arc<LaterSecrets>>,
    /// The last that was derived, with its salt.
    last: Mutex<(Option<B256>, SecretKey)>,
}

impl ServiceKeys {
    /// It follows the changes to `file`, which is the node's `keys.json`.
    pub fn new(of_genesis: SecretKey, file: PathBuf) -> Result<Self, SetupError> {
        let paths = vec![file.clone()];
        let later = files::watch(paths, move || Ok(Keys::read(&file)?.secrets.later_secrets))?;
        Ok(Self { last: Mutex::new((None, of_genesis.clone())), of_genesis, later })
    }

    /// The key that `ledger`'s heartbeat names, unless there is a [problem](Self::problem).
    pub fn signing_key(&self, ledger: &Ledger) -> SecretKey {
        let (salt, mut last) = (ledger.schedule().newest().ledger_salt, self.last.lock());
        if last.0 != salt
            && let Some(secret) = self.secret_for(salt)
        {
            *last = (salt, secret.derive(salt));
        }
        last.1.clone()
    }

    pub fn problem(&self, ledger: &Ledger) -> Option<&'static str> {
        let newest = ledger.schedule().newest();
        [newest.ledger_salt, newest.prover_salt].iter().any(|it| self.secret_for(*it).is_none()).then_some(
            "A ledger replica's keys.json is older than a rotation of a key. Copy out the deployment's \
             newest files. If those are lost, run `kestrel operator rotate-key` for ledger and for prover \
             during a review",
        )
    }

    fn secret_for(&self, salt: Option<B256>) -> Option<SecretKey> {
        let Some(named) = salt.as_ref().and_then(|salt| salt.strip_prefix(LATER)) else {
            return Some(self.of_genesis.clone());
        };
        let later = self.later.borrow();
        later.in_use.iter().chain(&later.next).find(|it| named.starts_with(&id(it))).cloned()
    }

    /// A salt for the newest secret that every replica has, and that secret.
    fn new_salt(&self) -> (B256, SecretKey) {
        let mut salt = B256::from(rand::random::<[u8; 32]>());
        let later = self.later.borrow().in_use.last().cloned();
        if let Some(secret) = &later {
            salt[..16].copy_from_slice(&[*LATER, id(secret)].concat());
        }
        (salt, later.unwrap_or_else(|| self.of_genesis.clone()))
    }

    pub fn new_ledger_key(&self, ledger: &Ledger) -> Rotation {
        let (salt, secret) = self.new_salt();
        let key = secret.derive(Some(salt)).public();
        let handover = Handover::sign(ledger.params().chain_id, key, &self.signing_key(ledger));
        Rotation::Ledger { salt, handover }
    }

    /// `None` unless over half of the provers give the same key. One that lied could otherwise name a
    /// key that nobody else has, and stop the chain.
    pub async fn new_prover_key(&self, net: &Net) -> Option<Rotation> {
        let (salt, topology) = (self.new_salt().0, net.topology());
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
        let secret = self.secret_for(Some(stored));
        secret.as_ref().unwrap_or(&self.of_genesis).mix("kestrel/prover-salt/4", stored)
    }

    /// Rotations that overlap are signed by the same key. A disk from between them would not believe the
    /// second, since it knows that key as replaced. So each is signed again by the key that it did replace.
    fn handovers(&self, replica: &Replica<Ledger>) -> Vec<Handover> {
        let (chain_id, stored) = replica.read(|ledger, tables| {
            let with_salt = |it: Handover| (it, ledger.salt_before(it.next));
            (
                ledger.params().chain_id,
                Vec::from_iter(read_handovers(tables).into_iter().map(with_salt)),
            )
        });
        let sign = |(stored, salt): (Handover, Option<_>)| {
            let replaced = salt.and_then(|salt| Some(self.secret_for(salt)?.derive(salt)));
            replaced.map_or(stored, |key| Handover::sign(chain_id, stored.next, &key))
        };
        stored.into_iter().map(sign).collect()
    }

    pub fn serve(self: Arc<Self>, net: &Net, replica: Replica<Ledger>) {
        let shared = (self.clone(), replica.clone());
        net.handle(move |_, GetHandovers {}| {
            let (keys, replica) = shared.clone();
            async move {
                replica.barrier().await?;
                Ok(blocking(move || keys.handovers(&replica)).await)
            }
        });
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

fn id(secret: &SecretKey) -> [u8; 8] {
    *B256::from(secret.public()).first_chunk().expect("a key has eight bytes")
}
