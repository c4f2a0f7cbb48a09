//! What may happen while the ledger is closed for review, and what it takes from the lost history.
//!
//! Any token may be one that had leaked and been replaced. So until the ledger reopens, a token
//! alone can take rights away, and cannot give any.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256, FixedBytes, keccak256};
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    BlockHash, Fork,
    holds::{Extended, Stopped},
    ledger::Recovery,
};
use serde::{Deserialize, Serialize};

use super::{
    Action, BankId, Blocking, CommandError, Deed, Done, Edit, KeyOf, Ledger, Party, Registry,
    Write, blocked::read_wallet, fold_name, held_edits, read_acts, tables::ROOT,
};

/// The last recovery whose lost history has been dealt with.
const CARRIED_ROW: &[u8] = b"carried-over";
/// A wallet that could not be blocked again, and the recovery after which that was tried.
const UNBLOCKED_ROW: &[u8] = b"not-carried-over";
/// The same for a participant that could not be removed again.
const UNREMOVED_ROW: &[u8] = b"not-removed";

/// A node's name is a label in its certificate, so it is shorter than this.
const NODE_NAME_BYTES: usize = 64;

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
    /// A bank's edit of this allocation or deposit, which gives nothing.
    Edit(B256, Edit),
    /// Removes the confirming participant whose name has this digest.
    RemoveConfirmer(B256),
    /// The review does not end until this key has been set again.
    ReplacedKey(KeyOf),
    /// Bars the builder with this name, which is padded with zeros.
    Bar(FixedBytes<NODE_NAME_BYTES>),
}

/// What keeps a review from ending.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfinished {
    #[error(
        "no archive has shown which tokens, banks and wallets the lost history had shut out. If \
         none can, redo each freeze and blocking from your own records, and give --without-archive"
    )]
    LostHistory,
    #[error(
        "the lost history had replaced the operator's token, so that has ended; run `kestrel \
         operator reclaim-token` first"
    )]
    OperatorsToken,
    #[error(
        "the lost history had blocked {0:#x}, which Harrowgate could not do again; run `kestrel \
         operator block-wallet`, after `rotate-key fees` if it gets the fees"
    )]
    Wallet(Address),
    #[error(
        "the lost history had removed {0}, which is the last confirming participant here; run \
         `kestrel operator set-confirmer` for another, and then `remove-confirmer`"
    )]
    Confirmer(String),
    #[error(
        "the lost history had replaced the key of {0}, and the recovery has brought the old one \
         back; run `kestrel operator {1}`"
    )]
    Key(String, &'static str),
}

/// Every spelling of a name has the same.
fn bank_digest(name: &str) -> B256 {
    keccak256(fold_name(name))
}

impl Restriction {
    pub fn freeze_by_name(name: &str) -> Self {
        Self::FreezeByName(bank_digest(name))
    }

    pub fn remove_confirmer(name: &str) -> Self {
        Self::RemoveConfirmer(keccak256(name))
    }

    pub fn bar(builder: &str) -> Self {
        let name = &builder.as_bytes()[..builder.len().min(NODE_NAME_BYTES)];
        Self::Bar(FixedBytes::right_padding_from(name))
    }

    pub fn barred_builder(&self) -> Option<&str> {
        let Self::Bar(name) = self else { return None };
        Some(std::str::from_utf8(&name[..]).ok()?.trim_end_matches('\0'))
    }

    /// Whether a ledger can take it only once it has [`Fork::Rejoining`].
    pub fn needs_rejoining(&self) -> bool {
        matches!(
            self,
            Self::Edit(..) | Self::RemoveConfirmer(_) | Self::ReplacedKey(_) | Self::Bar(_)
        )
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

impl Ledger {
    /// Whether an officer's write gets through only with a [`review_pass`]. The API checks that, since
    /// it can do so under every protocol version.
    pub fn needs_review_pass(&self, write: &Write, tables: &dyn ReadTables) -> bool {
        let is_doubted = || self.doubts_token(write.party, tables);
        match (write.party, &write.action) {
            (party, _) if !party.is_officer() => false,
            _ if !self.is_closed() => is_doubted(),
            // Every request from before the review has been cancelled.
            (Party::Approver, Action::Approve(_) | Action::CancelRequest(_)) => is_doubted(),
            (_, action) => !action.only_restricts(),
        }
    }

    /// What a bank is told, of a call that its review does not allow.
    fn review_refusal(&self) -> CommandError {
        if self.is_closed() { CommandError::ClosedForReview } else { CommandError::BankInReview }
    }

    pub(super) fn check_review(&self, write: &Write) -> Result<(), CommandError> {
        let is_safe = || match write.action {
            Action::RotateOwnToken(_) => self.has_approver(),
            Action::Rejoin => true,
            ref action => action.only_restricts(),
        };
        let is_open = !self.is_closed() && self.has_rejoined(write.party);
        let may_pass =
            is_open || write.party.is_officer() || (self.has(Fork::CarryOver) && is_safe());
        may_pass.then_some(()).ok_or(self.review_refusal())
    }

    /// A bank reads nothing while its token may be a thief's.
    pub fn check_may_read(&self, bank: BankId) -> Result<(), CommandError> {
        let is_doubted = match self.has_rejoining() {
            true => self.is_unvouched(Party::Bank(bank)),
            false => self.is_closed(),
        };
        if is_doubted { Err(self.review_refusal()) } else { Ok(()) }
    }

    /// What a builder is told, if no block may open and the frozen rules would still open one.
    pub fn reply_while_closed(&self) -> Option<Extended> {
        let is_closed = self.is_closed() && !self.has(Fork::ReviewOpensNoBlock);
        (is_closed || self.awaits_activation())
            .then(|| self.stop_extension(Stopped::ClosedForReview))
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

    /// Before [`Fork::Rejoining`] no party can be left behind. So this review doubts these, which
    /// have no new token yet.
    pub fn awaited_parties(&self, tables: &dyn ReadTables) -> BTreeSet<Party> {
        if !self.is_closed() || !self.needs_lost_history() || self.has_rejoining() {
            return BTreeSet::new();
        }
        let is_member = |it: &Party| !matches!(it, Party::Bank(bank) if self.is_retired(*bank));
        let parties = self.registry.parties().chain([Party::Approver]).filter(is_member);
        let mut awaited = BTreeSet::from_iter(parties.filter(|it| *it != Party::Builder));
        for act in read_acts(self.numbering(Party::Operator).base(), tables) {
            if let Deed::Command { outcome, .. } = act.deed
                && let Some(party) = outcome.ok().as_ref().and_then(Done::new_token_for)
            {
                awaited.remove(&party);
            }
        }
        awaited
    }

    /// Whether the lost history may have replaced this officer's token.
    pub fn doubts_token(&self, officer: Party, tables: &dyn ReadTables) -> bool {
        self.is_unvouched(officer) || self.awaited_parties(tables).contains(&officer)
    }

    /// [`Fork::Rejoining`] has begun during a review, which may have carried over too little.
    pub(super) fn review_anew(&mut self, tables: &mut dyn Tables) {
        tables.delete(ROOT, CARRIED_ROW);
        self.doubt_every_party(tables);
    }

    /// Under [`Fork::Rejoining`] the ledger stays closed for it. Before, only a replica checks this.
    pub fn unfinished(&self, tables: &dyn ReadTables) -> Option<Unfinished> {
        if self.needs_lost_history() && self.awaits_carry_over(tables).is_some() {
            return Some(Unfinished::LostHistory);
        }
        (self.lacks_token(Party::Operator).then_some(Unfinished::OperatorsToken))
            .or_else(|| self.wallet_to_block(tables).map(Unfinished::Wallet))
            .or_else(|| self.confirmer_to_remove(tables).map(Unfinished::Confirmer))
            .or_else(|| {
                let (whose, command) = self.describe_key(self.revived_keys(tables).pop_last()?);
                Some(Unfinished::Key(whose, command))
            })
    }

    /// Whether it needs [`Fork::Rejoining`], and would take something away here.
    pub fn lacks_restriction(&self, restriction: &Restriction) -> bool {
        match *restriction {
            Restriction::Edit(id, edit) => {
                self.book.open(id).is_some_and(|it| it.accepted || edit != Edit::WithdrawAcceptance)
            }
            Restriction::RemoveConfirmer(_) => self.confirmer_named_by(restriction).is_some(),
            // `reopen` replaces these two in every review, except on a devnet.
            Restriction::ReplacedKey(KeyOf::Ledger | KeyOf::Prover) => !self.needs_lost_history(),
            Restriction::ReplacedKey(key) => self.keys().contains_key(&key),
            Restriction::Bar(_) => {
                restriction.barred_builder().is_some_and(|it| !self.bars().contains_key(it))
            }
            _ => false,
        }
    }

    fn confirmer_named_by(&self, removal: &Restriction) -> Option<&String> {
        self.confirmers.keys.keys().find(|name| Restriction::remove_confirmer(name) == *removal)
    }

    /// A participant that the lost history had removed, and that is the last one here.
    fn confirmer_to_remove(&self, tables: &dyn ReadTables) -> Option<String> {
        let (name, after): (String, Recovery) = decode(&tables.get(ROOT, UNREMOVED_ROW)?);
        let is_due = self.is_closed() && after == self.recovery();
        Some(name).filter(|name| is_due && self.confirmers.keys.contains_key(name))
    }

    /// A wallet that the lost history had blocked, and that only the officers can block again. It is
    /// the account for fees, if the recovery has undone a change of that.
    fn wallet_to_block(&self, tables: &dyn ReadTables) -> Option<Address> {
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

    /// Makes it in the name of the bank that may, even one that is frozen. Returns whether it applied.
    fn edit_again(&mut self, id: B256, edit: Edit, tables: &mut dyn Tables) -> bool {
        let Some(open) = self.book.open(id).copied() else { return false };
        let edit = match edit {
            Edit::Accept | Edit::TopUp(_) => return false,
            Edit::Reduce(amount) => Edit::Reduce(amount.min(open.amount - open.reducing)),
            other => other,
        };
        let has_applied =
            open.editor(edit).is_some_and(|bank| self.edit(bank, id, edit, tables).is_ok());
        if let (Edit::Reduce(amount), true) = (edit, has_applied) {
            held_edits::note_carried_reduction(open.owner, (id, amount), tables);
        }
        has_applied
    }

    fn remove_again(&mut self, removal: Restriction, tables: &mut dyn Tables) -> bool {
        let Some(name) = self.confirmer_named_by(&removal).cloned() else { return false };
        let outcome = self.set_confirmer(&name, None, tables);
        if outcome.is_err() {
            tables.put(ROOT, UNREMOVED_ROW, encode(&(name, self.recovery())));
        }
        outcome.is_ok()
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
                _ if restriction.needs_rejoining() && !self.has(Fork::Rejoining) => false,
                Restriction::Edit(id, edit) => self.edit_again(id, edit, tables),
                Restriction::RemoveConfirmer(_) => self.remove_again(restriction, tables),
                Restriction::ReplacedKey(_) => self.lacks_restriction(&restriction),
                Restriction::Bar(_) => {
                    restriction.barred_builder().is_some_and(|it| self.bar_again(it, tables))
                }
                // The lost history had appointed one, and so had ended the banks' first tokens.
                Restriction::EndToken(Party::Approver, hash) if !self.has_approver() => {
                    self.give_unusable_token(Party::Approver, hash, tables);
                    true
                }
                Restriction::EndToken(_, hash) => {
                    if let Some(Party::Bank(bank)) = self.authenticate(hash) {
                        held_edits::drop_held_edits(bank, tables);
                    }
                    self.end_token(hash, tables)
                }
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
