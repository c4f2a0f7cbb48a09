//! What one address may see and send.

use std::cell::Cell;

use alloy_primitives::{Address, B256, Selector};
use alloy_sol_types::SolCall;
use kestrel_protocol::gateway;
use kestrel_rpc_types::rejection::{Rejection, RejectionReason};

use crate::{
    BankState, Call, Query, Rights, Sent,
    contract::{self, Kind, Right},
};

/// They are not in the contract, so no restore or officer can keep a wallet from its cash.
const GATEWAY_CALLS: [[u8; 4]; 3] = [
    gateway::withdrawCall::SELECTOR,
    gateway::withdrawForCall::SELECTOR,
    gateway::claimCall::SELECTOR,
];
/// It pays its third argument, and its gas shows whether that account has ever been used.
const CLAIM_FOR: [u8; 4] = gateway::claimForCall::SELECTOR;

/// A right holds until the block that ends it is final. So its holder can have seen transactions that came
/// later than that block: by seconds as a rule, and by more in a stall.
const LAST_SIGHT_S: u64 = 3_600;

const UNSEEN_ADDRESS: &str = "this token does not see that address";
const FOR_AUDITORS: &str = "only an auditor may ask this of a private chain";
const UNSEEN_TOPICS: &str =
    "one topic after the first must list only addresses that this token sees";
const NO_LIST: &str = "list the hashes or the senders whose statuses you want";
const NEW_CODE: &str =
    "only an auditor may create a contract, or give an authorization or an override";
const UNLISTED: &str =
    "the officers have not listed this function, and a payment's data must be text";
const UNSEEN_ARGUMENT: &str = "this function must name an address that its caller sees";
const LAPSED: &str = "this token's right has lapsed in a restore, so it cannot be told which \
                      transactions there are; ask again once the officers have renewed it, and a bank has rejoined";
const NO_LONGER: &str = "this token no longer sees that transaction's sender";
const NO_ROLE: &str = "only an officer or a bank may call the contract of rights, and after a restore \
                       the officers must grant a bank its right again";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Allowed,
    /// It is answered as if there were no such transaction.
    Unknown,
    Forbidden(&'static str),
}

pub struct Sight<'a> {
    rights: Rights<'a>,
    viewer: Option<Address>,
    has_used_a_right: Cell<bool>,
}

impl<'a> Sight<'a> {
    pub fn new(rights: Rights<'a>, viewer: Option<Address>) -> Self {
        Self { rights, viewer, has_used_a_right: false.into() }
    }

    /// Whether anything that it has allowed rests on a right, which a later block may take away.
    pub fn has_used_a_right(&self) -> bool {
        self.has_used_a_right.get()
    }

    pub fn is_auditor(&self) -> bool {
        self.holds(Kind::Auditor)
    }

    pub fn sees(&self, address: Address) -> bool {
        let is_its_wallet =
            |viewer| self.rights.bank_of(address) == Some((viewer, BankState::Active));
        self.viewer == Some(address)
            || self.is_auditor()
            || self.by_right(self.viewer.is_some_and(is_its_wallet))
    }

    /// Whether it sees a transaction, or a right that it has lost can have shown it that.
    pub fn can_have_seen(&self, Sent { sender, time_s }: Sent) -> bool {
        let lost_s = || self.rights.lost_sight_s(self.viewer?, sender);
        self.sees(sender) || lost_s().is_some_and(|lost_s| time_s <= lost_s + LAST_SIGHT_S)
    }

    pub fn rule(&self, query: &Query) -> Ruling {
        let sees_all = |addresses: &[Address]| addresses.iter().all(|it| self.sees(*it));
        let unless = |is_allowed, why| if is_allowed { Ok(()) } else { Err(why) };
        let ruled = match query {
            Query::Nothing => Ok(()),
            Query::NamedBlock => {
                let right = self.viewer.map(|it| Right::of(Kind::Auditor, it));
                unless(!right.is_some_and(|it| self.rights.is_lapsed(it)), LAPSED)
            }
            Query::Addresses(addresses) => unless(sees_all(addresses), UNSEEN_ADDRESS),
            Query::Call(call) if self.sees(call.from) => self.may_run(call),
            Query::Call(_) => Err(UNSEEN_ADDRESS),
            Query::Sender(Some(sent)) if self.sees(sent.sender) => Ok(()),
            Query::Sender(Some(sent)) if self.can_have_seen(*sent) => Err(NO_LONGER),
            // After a restore a `null` or a silence means "send it again".
            Query::Sender(_) | Query::Statuses { has_hashes: true, .. }
                if self.awaits_renewal() =>
            {
                Err(LAPSED)
            }
            Query::Sender(_) => return Ruling::Unknown,
            Query::Logs(topics) => {
                let names_own = |list: &Vec<B256>| {
                    !list.is_empty() && list.iter().all(|word| self.sees_word(word.as_slice()))
                };
                unless(topics.iter().any(names_own), UNSEEN_TOPICS)
            }
            Query::Statuses { senders, has_hashes: false } if senders.is_empty() => Err(NO_LIST),
            Query::Statuses { senders, .. } => unless(sees_all(senders), UNSEEN_ADDRESS),
            Query::Rights => unless(self.holds(Kind::Officer), FOR_AUDITORS),
            Query::Hash(_) | Query::Installed | Query::Everything => Err(FOR_AUDITORS),
        };
        ruled.err().filter(|_| !self.is_auditor()).map_or(Ruling::Allowed, Ruling::Forbidden)
    }

    /// Whether it would see more with its right renewed.
    fn awaits_renewal(&self) -> bool {
        self.viewer.is_some_and(|it| self.rights.awaits_renewal(it)) && !self.is_auditor()
    }

    /// Whether the chain takes a transaction. That depends on its sender, who gets its receipt, and not
    /// on who hands it in.
    pub fn may_send(rights: Rights<'a>, call: &Call) -> Result<(), Rejection> {
        use RejectionReason::{NotAllowed, NotRegistered, WalletSuspended};
        let sender = Self::new(rights, Some(call.from));
        // No bank and no lapse may keep the officers from the contract, or a bank from rejoining.
        let has_seat = || sender.holds(Kind::Officer) || sender.holds(Kind::Bank);
        if call.to != Some(contract::ADDRESS) || !has_seat() {
            let wallet = rights.wallet(call.from);
            let has_role = || [Kind::Bank, Kind::Auditor, Kind::Officer].map(|it| sender.holds(it));
            // The officers need gas to renew the rights, so whoever could send before may give them some.
            let funds_an_officer = || {
                call.data.is_empty() && call.to.is_some_and(|to| rights.holds(Kind::Officer, to))
            };
            let could_send = || {
                let roles = [Kind::Bank, Kind::Auditor].map(|it| Right::of(it, call.from));
                rights.is_lapsed(Right::UNREGISTERED)
                    || roles.iter().any(|it| rights.is_lapsed(*it))
            };
            match rights.bank_in(wallet) {
                _ if wallet.is_suspended => {
                    return Err(WalletSuspended.because("this sender's bank has suspended it"));
                }
                Some((_, BankState::Active)) => {}
                Some((_, BankState::Lapsed)) if funds_an_officer() => {}
                Some(_) => {
                    return Err(WalletSuspended.because(
                        "this sender's bank has yet to rejoin after a restore; try again later",
                    ));
                }
                None if rights.in_force(Right::UNREGISTERED).is_some() => {}
                None if has_role().contains(&true) => {}
                None if funds_an_officer() && could_send() => {}
                None => {
                    return Err(NotRegistered
                        .because("this chain now takes only senders that a bank has registered"));
                }
            }
        }
        let allowed =
            sender.may_run(call).or_else(|why| sender.is_auditor().then_some(()).ok_or(why));
        allowed.map_err(|why| NotAllowed.because(format!("not allowed: {why}")))
    }

    /// Code can read any balance, and return or log it.
    fn may_run(&self, call: &Call) -> Result<(), &'static str> {
        let to = call.to.filter(|_| !call.changes_code).ok_or(NEW_CODE)?;
        let right = match call.data.first_chunk() {
            _ if to == contract::ADDRESS => {
                return (self.holds(Kind::Officer) || self.holds(Kind::Bank))
                    .then_some(())
                    .ok_or(NO_ROLE);
            }
            Some(selector) if to == gateway::ADDRESS && GATEWAY_CALLS.contains(selector) => {
                return Ok(());
            }
            // The gateway only reverts, and says what to call.
            None if to == gateway::ADDRESS && call.data.is_empty() => return Ok(()),
            _ if is_text(&call.data) && !self.rights.state.account(to).has_code() => return Ok(()),
            Some(selector) => {
                Right { selector: Selector::from(selector), ..Right::of(Kind::Function, to) }
            }
            None if !call.data.is_empty() => return Err(UNLISTED),
            None => Right::of(Kind::Receive, to),
        };
        let listed = self.rights.in_force(right).map(|grant| grant.seen_argument);
        let is_claim_for = to == gateway::ADDRESS && right.selector == CLAIM_FOR;
        self.by_right(listed.is_some());
        let place = usize::from(listed.or(is_claim_for.then_some(3)).ok_or(UNLISTED)?);
        let names_own = || {
            let word = call.data.get(4 + 32 * (place - 1)..4 + 32 * place);
            word.is_some_and(|word| self.sees_word(word))
        };
        (place == 0 || names_own()).then_some(()).ok_or(UNSEEN_ARGUMENT)
    }

    fn sees_word(&self, word: &[u8]) -> bool {
        word.strip_prefix(&[0; 12]).is_some_and(|address| self.sees(Address::from_slice(address)))
    }

    fn holds(&self, kind: Kind) -> bool {
        self.by_right(self.viewer.is_some_and(|viewer| self.rights.holds(kind, viewer)))
    }

    fn by_right(&self, is_allowed: bool) -> bool {
        self.has_used_a_right.update(|used| used || is_allowed);
        is_allowed
    }
}

/// A payment's reference. Its payee may have code at another block than the head, but text has no zero
/// byte, and so cannot give a function an address.
fn is_text(data: &[u8]) -> bool {
    str::from_utf8(data).is_ok_and(|text| !text.contains(char::is_control))
}
