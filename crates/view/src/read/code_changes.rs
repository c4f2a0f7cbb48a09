//! The open transactions that name an account to which they give code, which may also raise its nonce.
//!
//! A read for a new transaction does not wait for other senders' deferred ones, which it overtakes.
//! These are the exception: whoever calls such an account is surely counting on them.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::{Address, map::DefaultHashBuilder};
use dashmap::DashMap;
use kestrel_chain::Tx;

/// The authorizations of one transaction whose signers a read may recover.
const RECOVERED: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Creation,
    OwnAuthorization,
    /// Anybody can send one to any account, so its signature has yet to be checked.
    SponsoredAuthorization,
}

/// The latest of each kind for each account. A transaction makes at most three entries.
#[derive(Default)]
pub struct CodeChanges(DashMap<(Address, Kind), Arc<Tx>, DefaultHashBuilder>);

impl CodeChanges {
    pub fn note(&self, tx: &Arc<Tx>, envelope: &TxEnvelope) {
        let Some(to) = envelope.to() else {
            self.0.insert((tx.sender.create(tx.nonce), Kind::Creation), tx.clone());
            return;
        };
        let Some(authorizations) = envelope.authorization_list() else { return };
        if authorizations.iter().any(|it| it.nonce.checked_sub(1) == Some(tx.nonce)) {
            self.0.insert((tx.sender, Kind::OwnAuthorization), tx.clone());
        }
        if to != tx.sender {
            self.0.insert((to, Kind::SponsoredAuthorization), tx.clone());
        }
    }

    pub fn retain(&self, is_open: impl Fn(&Tx) -> bool) {
        self.0.retain(|_, tx| is_open(tx));
    }

    /// False only if [`Self::of`] would give none.
    pub fn concerns(&self, account: Address) -> bool {
        [Kind::Creation, Kind::OwnAuthorization, Kind::SponsoredAuthorization]
            .into_iter()
            .any(|kind| self.0.contains_key(&(account, kind)))
    }

    /// Those that may still change `account`. `sealed_nonce` gives its nonce in the newest block.
    pub fn of(&self, account: Address, sealed_nonce: impl Fn() -> u64) -> Vec<Arc<Tx>> {
        let get = |kind| self.0.get(&(account, kind)).map(|tx| tx.clone());
        let is_signed = |tx: &Arc<Tx>| {
            let (envelope, sealed_nonce) = (tx.envelope(), sealed_nonce());
            let all = envelope.as_ref().and_then(Transaction::authorization_list);
            let unspent = all.into_iter().flatten().filter(|it| it.nonce >= sealed_nonce);
            unspent.take(RECOVERED).any(|it| it.recover_authority().ok() == Some(account))
        };
        let sponsored = get(Kind::SponsoredAuthorization).filter(is_signed);
        [get(Kind::Creation), get(Kind::OwnAuthorization), sponsored]
            .into_iter()
            .flatten()
            .collect()
    }
}
