//! The open transactions that give an account code, which may also raise its nonce.
//!
//! A pending read of such an account is far from the truth until that transaction has run, whoever
//! sent it.

use std::sync::Arc;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::eip7702::constants::EIP7702_DELEGATION_DESIGNATOR;
use alloy_primitives::{Address, B256, map::DefaultHashBuilder};
use alloy_sol_types::SolCall;
use dashmap::DashMap;
use kestrel_chain::{CallRequest, StateView, Tx};
use kestrel_protocol::gateway;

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

    /// If not, [`Self::of`] finds none. This checks no signature.
    pub fn names(&self, account: Address) -> bool {
        let kinds = [Kind::Creation, Kind::OwnAuthorization, Kind::SponsoredAuthorization];
        kinds.into_iter().any(|kind| self.0.contains_key(&(account, kind)))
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

/// What tells whether a transaction may run code, without running it.
#[derive(Clone, Copy)]
pub struct Outline {
    pub from: Address,
    pub to: Option<Address>,
    has_authorizations: bool,
    has_data: bool,
    is_claim: bool,
}

impl Outline {
    fn new(from: Address, to: Option<Address>, data: &[u8], has_authorizations: bool) -> Self {
        let is_claim = data.starts_with(&gateway::claimCall::SELECTOR);
        Self { from, to, has_authorizations, has_data: !data.is_empty(), is_claim }
    }

    pub fn of_request(request: &CallRequest) -> Self {
        Self::new(request.from, request.to, &request.data, !request.authorizations.is_empty())
    }

    /// `None` for bytes that do not decode, which never run.
    pub fn of_tx(tx: &Tx) -> Option<Self> {
        let it = tx.envelope()?;
        Some(Self::new(tx.sender, it.to(), it.input(), it.authorization_list().is_some()))
    }

    /// The gateway's own code does not count, since it creates nothing and its gas is allowed for.
    pub fn may_run_code(&self, mut has_code: impl FnMut(Address) -> bool) -> bool {
        self.has_authorizations
            || match self.to {
                None => true,
                // A claim pays its sender by a call.
                Some(gateway::ADDRESS) => self.is_claim && has_code(self.from),
                // Data is meant for code, which another sender's transaction may be about to deploy.
                Some(to) => self.has_data || has_code(to),
            }
    }
}

/// Whether running the account's code can raise its nonce. It may if `state` lacks that code.
pub fn may_create(state: &impl StateView, account: Address, code_hash: B256) -> bool {
    const PUSH0: u8 = 0x5f;
    const PUSH32: u8 = 0x7f;
    /// CREATE and CREATE2, and CALLCODE and DELEGATECALL, which run other code as the account.
    const CREATING: [u8; 4] = [0xf0, 0xf5, 0xf2, 0xf4];
    let own = state.code(account);
    let code = match own.strip_prefix(&EIP7702_DELEGATION_DESIGNATOR).map(Address::try_from) {
        Some(Ok(delegate)) => state.code(delegate),
        _ => own,
    };
    let mut at = 0;
    while let Some(&opcode) = code.get(at).filter(|it| !CREATING.contains(it)) {
        at += 1 + usize::from(if (PUSH0..=PUSH32).contains(&opcode) { opcode - PUSH0 } else { 0 });
    }
    at < code.len() || code.is_empty() || state.account(account).code_hash != code_hash
}
