//! What may happen while the ledger is closed for review, and what it takes from the lost history.
//!
//! Any token may be one that had leaked and been replaced. So until the ledger reopens, a token
//! alone can take rights away, and cannot give any.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, keccak256};
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    BlockHash, Fork,
    holds::{Extended, Stopped},
    ledger::Recovery,
};
use serde::{Deserialize, Serialize};

use super::{
    Action, BankId, Blocking, Deed, Done, Edit, Ledger, Party, Registry, Stage, Write,
    blocked::read_wallet, fold_name, read_acts, tables::ROOT,
};

/// The last recovery whose lost history has been dealt with.
const CARRIED_ROW: &[u8] = b"carried-over";
/// A wallet that could not be blocked again, and the recovery after which that was tried.
const UNBLOCKED_ROW: &[u8] = b"not-carried-over";

/// Rights that the lost history had taken away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarryOver {
    pub after: Recovery,
    pub restrictions: Vec<Restriction>,
    /// A long list takes several commands.
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Restriction {
    EndToken(Party, B256),
    Freeze(BankId),
    Block(Address),
    /// Freezes the bank whose name has this digest, at once or when it is admitted. The record of
    /// acts then shows a `Freeze`.
    FreezeByName(B256),
}

/// Every spelling of a name has the same.
fn bank_digest(name: &str) -> B256 {
    keccak256(fold_name(name))
}

impl Restriction {
    pub fn freeze_by_name(name: &str) -> Self {
        Self::FreezeByName(bank_digest(name))
    }
}

impl Registry {
    /// A freeze that means the same bank in every history.
    pub fn freeze_by_name(&self, bank: BankId) -> Restriction {
        Restriction::freeze_by_name(self.name(Party::Bank(bank)))
    }
}

/// The row has the freeze, and when it was carried over.
fn waiting_freeze_key(digest: &[u8]) -> Vec<u8> {
    [b"freeze-".as_slice(), digest].concat()
}

/// The freezes that wait for their banks' admission, with their times.
pub fn read_waiting_freezes(tables: &dyn ReadTables) -> impl Iterator<Item = (Restriction, u64)> {
    let end = waiting_freeze_key(&[u8::MAX; 33]);
    tables.range(ROOT, &waiting_freeze_key(&[]), Some(&end)).map(|(_, row)| decode(&row))
}

/// What the operator's certificate signs to give a token its full rights during one review.
pub fn review_pass(genesis_hash: BlockHash, review: Recovery, token_hash: B256) -> String {
    let Recovery { generation, forced_s } = review;
    format!("kestrel/review-pass/1 {genesis_hash} {generation} {forced_s} {token_hash}")
}

impl Action {
    /// Whether a thief can gain nothing by it.
    pub fn only_restricts(&self) -> bool {
        match self {
            Self::Edit(_, edit) => !matches!(edit, Edit::Accept | Edit::TopUp(_)),
            Self::SetFrozen(_, is_frozen) => *is_frozen,
            Self::SetBlocked(change) => change.is_blocked,
            Self::RemoveReader(_) => true,
            _ => false,
        }
    }
}

impl Write {
    /// Whether a review lets it through only with a [`review_pass`]. See [`Ledger::doubts_token`].
    pub fn needs_review_pass(&self, is_doubted: bool) -> bool {
        match (self.party, &self.action) {
            // Every request from before the review has been cancelled.
            (Party::Approver, Action::Approve(_) | Action::CancelRequest(_)) => is_doubted,
            (party, action) => party.is_officer() && !action.only_restricts(),
        }
    }
}

impl Ledger {
    /// Officers' passes are checked by the API, which can do so under every protocol version.
    pub(super) fn is_closed_to(&self, write: &Write) -> bool {
        let is_safe = match write.action {
            Action::RotateOwnToken(_) => self.has_approver(),
            ref action => action.only_restricts(),
        };
        self.is_closed() && !write.party.is_officer() && !(self.has(Fork::CarryOver) && is_safe)
    }

    /// What a builder is told, if the ledger is closed and its frozen rules would still open a block.
    pub fn reply_while_closed(&self) -> Option<Extended> {
        (self.is_closed() && !self.has(Fork::ReviewOpensNoBlock)).then(|| Extended {
            answers: Vec::new(),
            stopped: Some(Stopped::ClosedForReview),
            sources_version: self.book.changes.version(),
        })
    }

    /// The recovery under review, if its lost history has yet to be looked at.
    pub fn awaits_carry_over(&self, tables: &dyn ReadTables) -> Option<Recovery> {
        let carried = || tables.get(ROOT, CARRIED_ROW).map(|row| decode::<Recovery>(&row));
        Some(self.recovery())
            .filter(|it| self.is_closed() && self.has(Fork::CarryOver) && carried() != Some(*it))
    }

    /// Whether a review must not end by default with no record of the lost history. A devnet is
    /// exempt, since its operator has every party's token anyway.
    pub fn needs_lost_history(&self) -> bool {
        !self.genesis_config.single_officer
    }

    /// Whether its token has been replaced since the last restore or recovery.
    pub fn has_new_token(&self, party: Party, tables: &dyn ReadTables) -> bool {
        read_acts(self.numbering(Party::Operator).base(), tables).any(|act| {
            let Deed::Command { outcome, .. } = act.deed else { return false };
            match *outcome {
                Ok(Done::TokenRotated(holder)) => holder == party,
                Ok(Done::Takeover(it, Stage::Settled)) => Party::Bank(it.bank) == party,
                _ => false,
            }
        })
    }

    /// Whether the lost history may have replaced its token, since nothing has shown otherwise.
    pub fn doubts_token(&self, party: Party, tables: &dyn ReadTables) -> bool {
        self.is_closed()
            && self.needs_lost_history()
            && (!self.has(Fork::CarryOver) || self.awaits_carry_over(tables).is_some())
            && !self.has_new_token(party, tables)
    }

    /// A wallet that the lost history had blocked, and that only the officers can block again. It is
    /// the account for fees, if the recovery has undone a change of that.
    pub fn wallet_to_block(&self, tables: &dyn ReadTables) -> Option<Address> {
        let (wallet, after): (Address, Recovery) = decode(&tables.get(ROOT, UNBLOCKED_ROW)?);
        let is_blocked = read_wallet(wallet, tables).is_some_and(|row| row.change.is_blocked);
        (self.is_closed() && after == self.recovery() && !is_blocked).then_some(wallet)
    }

    /// Freezes a bank that has just been admitted, if a lost history had left it frozen.
    pub(super) fn apply_waiting_freeze(&mut self, bank: BankId, tables: &mut dyn Tables) {
        let key = waiting_freeze_key(&bank_digest(self.registry.name(Party::Bank(bank)))[..]);
        if tables.get(ROOT, &key).is_some() {
            tables.delete(ROOT, &key);
            self.freeze_again(bank, tables);
        }
    }

    fn freeze_again(&mut self, bank: BankId, tables: &mut dyn Tables) {
        self.set_frozen(bank, true, tables);
        self.record_act(Deed::CarriedOver(Restriction::Freeze(bank)), tables);
    }

    pub(super) fn carry_over(&mut self, lost: &CarryOver, tables: &mut dyn Tables) {
        if self.awaits_carry_over(tables) != Some(lost.after) {
            return;
        }
        let mut banks = BTreeMap::<_, Vec<_>>::new();
        for bank in self.registry.banks() {
            banks.entry(self.registry.freeze_by_name(bank)).or_default().push(bank);
        }
        for &restriction in &lost.restrictions {
            let has_applied = match restriction {
                // The lost history had appointed one, and so had ended the banks' first tokens.
                Restriction::EndToken(Party::Approver, hash) if !self.has_approver() => {
                    self.give_unusable_token(Party::Approver, hash, tables);
                    true
                }
                Restriction::EndToken(_, hash) => self.end_token(hash, tables),
                Restriction::Freeze(bank) => {
                    self.set_frozen(bank, true, tables);
                    true
                }
                Restriction::FreezeByName(digest) => {
                    let row = encode(&(restriction, self.now_ms));
                    match banks.get(&restriction) {
                        Some(banks) => banks.iter().for_each(|it| self.freeze_again(*it, tables)),
                        None => tables.put(ROOT, &waiting_freeze_key(&digest[..]), row),
                    }
                    continue;
                }
                Restriction::Block(wallet) => {
                    let outcome = self.set_blocked(Blocking { wallet, is_blocked: true }, tables);
                    if outcome.is_err() {
                        tables.put(ROOT, UNBLOCKED_ROW, encode(&(wallet, lost.after)));
                    }
                    outcome.is_ok()
                }
            };
            if has_applied {
                self.record_act(Deed::CarriedOver(restriction), tables);
            }
        }
        if lost.is_last {
            tables.put(ROOT, CARRIED_ROW, encode(&lost.after));
        }
    }
}
