//! What the contract of rights says at one block.

use alloy_primitives::{Address, B256, U64, U256};
use kestrel_rules::StateView;
use serde::{Deserialize, Serialize};

use crate::contract::{ADDRESS, Grant, KEYS, Kind, Right, Wallet, key_slots};

#[derive(Clone, Copy)]
pub struct Rights<'a> {
    pub state: &'a dyn StateView,
    /// When Harrowgate was last restored or forced to go on, which may have undone blocks.
    pub recovery: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum BankState {
    Active,
    /// The officers have not granted its right again since a recovery.
    Lapsed,
    /// They have, but the bank has yet to rejoin.
    InReview,
}

/// The result of `kestrel_getAccess`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Standing {
    pub address: Address,
    pub is_officer: bool,
    pub is_auditor: bool,
    /// If the address is a bank's own.
    pub bank_state: Option<BankState>,
    pub registered_with: Option<Address>,
    pub is_suspended: bool,
    pub consent_nonce: U64,
    pub recovery: U64,
    pub registered_only: bool,
}

/// An entry in the result of `kestrel_getRights`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Listed {
    #[serde(flatten)]
    pub right: Right,
    pub has_lapsed: bool,
}

impl Rights<'_> {
    /// The terms of a right that is in force. An officer's never lapses, or nobody could renew the rest.
    pub(crate) fn in_force(&self, right: Right) -> Option<Grant> {
        let grant = self.grant(right.key());
        (grant.is_held && !self.has_lapsed(right.kind, grant)).then_some(grant)
    }

    pub fn holds(&self, kind: Kind, account: Address) -> bool {
        self.in_force(Right::of(kind, account)).is_some()
    }

    pub fn bank_state(&self, bank: Address) -> Option<BankState> {
        let grant = self.grant(Right::of(Kind::Bank, bank).key());
        grant.is_held.then(|| match self.has_lapsed(Kind::Bank, grant) {
            true => BankState::Lapsed,
            false if grant.has_rejoined => BankState::Active,
            false => BankState::InReview,
        })
    }

    /// Whether it is an auditor or a bank that has seen nobody else's business since a recovery.
    pub(crate) fn awaits_renewal(&self, account: Address) -> bool {
        self.is_lapsed(Right::of(Kind::Auditor, account))
            || self.bank_state(account).is_some_and(|it| it != BankState::Active)
    }

    /// The last time at which `viewer` lost a right that showed it `wallet`, in Unix seconds.
    pub(crate) fn lost_sight_s(&self, viewer: Address, wallet: Address) -> Option<u64> {
        let ended_s = |kind| self.grant(Right::of(kind, viewer).key()).ended_s;
        let left_s = self.read(Wallet::slot_of_leaving(wallet, viewer)).saturating_to();
        let revoked_s = if self.wallet(wallet).bank == viewer { ended_s(Kind::Bank) } else { 0 };
        Some(ended_s(Kind::Auditor).max(left_s).max(revoked_s)).filter(|it| *it > 0)
    }

    /// Whether only a recovery keeps this right from being in force.
    pub(crate) fn is_lapsed(&self, right: Right) -> bool {
        let grant = self.grant(right.key());
        grant.is_held && self.has_lapsed(right.kind, grant)
    }

    /// What is left to do after a recovery, before every wallet can send again.
    pub fn left_to_renew(&self) -> Option<String> {
        let listed = if self.recovery == 0 { Vec::new() } else { self.list() };
        let is_in_review = |it: &&Listed| {
            it.right.kind == Kind::Bank
                && self.bank_state(it.right.account) == Some(BankState::InReview)
        };
        let lapsed = listed.iter().filter(|it| it.has_lapsed).count();
        match (lapsed, listed.iter().filter(is_in_review).count()) {
            (0, 0) => None,
            (0, banks) => {
                Some(format!("each bank must run `kestrel access rejoin`, and {banks} did not yet"))
            }
            _ => Some(format!(
                "two officers must run `kestrel access renew`, or revoke what has lapsed ({lapsed} in all)"
            )),
        }
    }

    /// The bank that has registered a wallet, unless the officers have removed that.
    pub fn bank_of(&self, wallet: Address) -> Option<(Address, BankState)> {
        self.bank_in(self.wallet(wallet))
    }

    /// The same, even if the officers have removed it. It has the wallet again if they grant it anew.
    pub fn last_bank_of(&self, wallet: Address) -> Option<Address> {
        Some(self.wallet(wallet).bank).filter(|bank| !bank.is_zero())
    }

    pub(crate) fn bank_in(&self, Wallet { bank, .. }: Wallet) -> Option<(Address, BankState)> {
        (!bank.is_zero()).then(|| Some((bank, self.bank_state(bank)?)))?
    }

    pub(crate) fn wallet(&self, wallet: Address) -> Wallet {
        Wallet::read(self.read(Wallet::slot(wallet)))
    }

    pub fn standing(&self, address: Address) -> Standing {
        let wallet = self.wallet(address);
        Standing {
            address,
            is_officer: self.holds(Kind::Officer, address),
            is_auditor: self.holds(Kind::Auditor, address),
            bank_state: self.bank_state(address),
            registered_with: self.bank_in(wallet).map(|(bank, _)| bank),
            is_suspended: wallet.is_suspended,
            consent_nonce: U64::from(wallet.nonce),
            recovery: U64::from(self.recovery),
            registered_only: self.in_force(Right::UNREGISTERED).is_none(),
        }
    }

    /// Every right that has been granted and not revoked, oldest first.
    pub fn list(&self) -> Vec<Listed> {
        let listed = |slot| {
            let key = self.read(slot).into();
            let grant = Some(self.grant(key)).filter(|grant| grant.is_held)?;
            let right = Right::of_key(key, grant.seen_argument)?;
            Some(Listed { right, has_lapsed: self.has_lapsed(right.kind, grant) })
        };
        key_slots().take(self.read(KEYS).saturating_to()).filter_map(listed).collect()
    }

    fn has_lapsed(&self, kind: Kind, grant: Grant) -> bool {
        kind != Kind::Officer && grant.recovery != self.recovery
    }

    fn grant(&self, key: B256) -> Grant {
        Grant::read(self.read(Grant::slot(key)))
    }

    fn read(&self, slot: U256) -> U256 {
        self.state.storage(ADDRESS, slot)
    }
}
