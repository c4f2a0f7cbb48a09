//! A party's commands: who may give them, and applying each exactly once.

use alloy_primitives::{Address, B256};
use kestrel_protocol::{
    Amount, Position, PublicKey, encoding::Extensible, gateway::MAX_RECIPIENT_BYTES,
};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, Drawer, Edit, Kind, Ledger, NewBank, Party, Payee, Written,
    history::{Key, Subject},
    registry::MAX_BANKS,
    tables::ROOT,
};

const MAX_CONFIRMERS: usize = 1024;

/// One command from one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub party: Party,
    /// Checked again when the write applies, so a replica that lags cannot honour an old token.
    pub token_hash: B256,
    pub command_id: String,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    CreateAllocation {
        recipient: BankId,
        amount: Amount,
        drawer: Drawer,
        expiry: Expiry,
    },
    CreateDeposit {
        wallet: Address,
        amount: Amount,
    },
    Edit(B256, Edit),
    SetFrozen(BankId, bool),
    /// Adds a confirming participant or changes its key; with no key, removes it.
    SetConfirmer(String, Option<Box<PublicKey>>),
    RotateToken(Party, B256),
    /// Lets the builder of this name extend the hold list again.
    LiftBar(String),
    AddBank(Extensible<NewBank>),
}

impl Action {
    /// The bank that it names by ID.
    fn bank(&self) -> Option<BankId> {
        match *self {
            Self::CreateAllocation { recipient: bank, .. }
            | Self::SetFrozen(bank, _)
            | Self::RotateToken(Party::Bank(bank), _) => Some(bank),
            Self::RotateToken(Party::Operator | Party::Builder, _)
            | Self::CreateDeposit { .. }
            | Self::Edit(..)
            | Self::SetConfirmer(..)
            | Self::LiftBar(_)
            | Self::AddBank(_) => None,
        }
    }
}

/// When a new allocation expires. The first two variants are stored just as format 1 stored an
/// optional time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Never,
    AtMs(u64),
    /// This long after it is created, so that a repeated command is the same command.
    AfterMs(u64),
}

impl Expiry {
    fn time_ms(self, now_ms: u64) -> Option<u64> {
        match self {
            Self::Never => None,
            Self::AtMs(at_ms) => Some(at_ms),
            Self::AfterMs(ms) => Some(now_ms.saturating_add(ms)),
        }
    }
}

/// The result of a command that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Done {
    Allocation(B256, Allocation),
    Frozen(BankId, bool),
    /// The confirming participants' new epoch.
    Confirmers(u64),
    TokenRotated(Party),
    BarLifted(String),
    BankAdded(BankId),
}

impl Done {
    /// The last to be admitted of the banks that it names.
    pub fn newest_bank(&self) -> Option<BankId> {
        match self {
            Self::Allocation(_, allocation) => allocation.recipient().max(Some(allocation.owner)),
            Self::Frozen(bank, _)
            | Self::TokenRotated(Party::Bank(bank))
            | Self::BankAdded(bank) => Some(*bank),
            Self::TokenRotated(_) | Self::Confirmers(_) | Self::BarLifted(_) => None,
        }
    }
}

/// Why a command changed nothing.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum CommandError {
    #[error("send a valid token in the header `Authorization: Bearer TOKEN`")]
    Unauthenticated,
    #[error("this token's party may not do that")]
    Forbidden,
    #[error("this commandId was used before with other parameters")]
    CommandIdReused,
    #[error("the operator has frozen this bank")]
    BankFrozen,
    #[error("the amount must be more than zero")]
    ZeroAmount,
    #[error("the bank has only {free} base units free")]
    InsufficientFunds { free: Amount },
    #[error("expiresAt has already passed")]
    ExpiryInPast,
    #[error("this party has no allocation with this ID")]
    AllocationMissing,
    #[error("the allocation was revoked")]
    AllocationRevoked,
    #[error("the allocation has expired")]
    AllocationExpired,
    #[error("the allocation is empty, and so has ended")]
    AllocationSpent,
    #[error("the allocation will end as soon as its holds do")]
    AllocationClosing,
    #[error("the allocation can be reduced by at most {reducible} base units")]
    AllocationInsufficient { reducible: Amount },
    #[error("this party has no deposit with this ID")]
    DepositMissing,
    #[error("the deposit was claimed or cancelled")]
    DepositClosed,
    #[error("no confirming participant has this name")]
    UnknownConfirmer,
    #[error("the last confirming participant cannot be removed")]
    LastConfirmer,
    #[error("there are already {MAX_CONFIRMERS} confirming participants")]
    TooManyConfirmers,
    #[error("this token is in use, or was and has been rotated away; make a new one")]
    TokenInUse,
    #[error("this bank has as many open allocations and deposits as it may; close some first")]
    TooManyOpen,
    #[error("no builder of this name is barred")]
    NotBarred,
    #[error(
        "Harrowgate has been restored or recovered, and is closed until its operator has reviewed it"
    )]
    ClosedForReview,
    #[error(
        "this commandId states a time before the window for which results are kept; this copy \
         changed nothing, and the party's updates show whether an earlier one applied"
    )]
    CommandExpired,
    #[error("this needs a later protocol version; run `kestrel operator activate` first")]
    NotActivated,
    #[error("a restore or a forced recovery has undone this bank's admission")]
    UnknownBank,
    #[error(
        "a bank's name has 1 to {MAX_RECIPIENT_BYTES} printable ASCII characters, with no space at \
         either end"
    )]
    InvalidName,
    #[error("a party has this name already")]
    NameInUse,
    #[error("{MAX_BANKS} banks have been admitted already")]
    TooManyBanks,
}

pub type Outcome = Result<Done, CommandError>;

impl Write {
    /// Whether its command ID has a result on record.
    pub fn is_repeat(&self, tables: &dyn ReadTables) -> bool {
        Key(Subject::Command, &self.key()).exists(tables)
    }

    /// The answer to this write, if it is a repeat. It never changes.
    pub fn first_outcome(&self, tables: &dyn ReadTables) -> Option<Outcome> {
        let record = Key(Subject::Command, &self.key()).read(tables)?;
        let (action, outcome): (Action, Outcome) = decode(&record);
        Some(if action == self.action { outcome } else { Err(CommandError::CommandIdReused) })
    }

    fn key(&self) -> Vec<u8> {
        self.party.key(self.command_id.as_bytes())
    }
}

impl Ledger {
    /// Why a write that is not a repeat would be refused without leaving a result.
    pub fn check_admission(&self, write: &Write) -> Result<(), CommandError> {
        if self.authenticate(write.token_hash) != Some(write.party) {
            return Err(CommandError::Unauthenticated);
        }
        if self.history.has_forgotten(&write.command_id) {
            return Err(CommandError::CommandExpired);
        }
        if write.action.bank().is_some_and(|bank| !self.registry.has(bank)) {
            return Err(CommandError::UnknownBank);
        }
        Ok(())
    }

    pub(super) fn has_applied(
        &self,
        write: &Write,
        screened: Option<Position>,
        tables: &dyn ReadTables,
    ) -> bool {
        // Replicas differ in how many forgotten commands their indexes still have.
        !self.history.has_forgotten(&write.command_id)
            && self.history.has(Key(Subject::Command, &write.key()), screened, tables)
    }

    pub(super) fn write(
        &mut self,
        write: &Write,
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Written {
        if self.is_closed() && write.party != Party::Operator {
            return Written::Applied(Err(CommandError::ClosedForReview));
        }
        // Before the token, because a forwarded write may arrive twice with a rotation between.
        if self.has_applied(write, screened, tables) {
            return Written::Repeated;
        }
        if let Err(refusal) = self.check_admission(write) {
            return Written::Applied(Err(refusal));
        }
        let outcome = match write.party {
            Party::Bank(bank) => self.act_for_bank(bank, write, tables),
            Party::Operator => self.act_for_operator(&write.action, tables),
            Party::Builder => Err(CommandError::Forbidden),
        };
        let record = encode(&(&write.action, &outcome));
        self.record_history(Key(Subject::Command, &write.key()), &record, tables);
        Written::Applied(outcome)
    }

    fn act_for_bank(&mut self, bank: BankId, write: &Write, tables: &mut dyn Tables) -> Outcome {
        match write.action {
            Action::SetFrozen(..)
            | Action::SetConfirmer(..)
            | Action::RotateToken(..)
            | Action::LiftBar(_)
            | Action::AddBank(_) => Err(CommandError::Forbidden),
            _ if self.account(bank).frozen => Err(CommandError::BankFrozen),
            Action::CreateAllocation { recipient, amount, drawer, expiry } => {
                let (payee, expires_at_ms) = (Payee::Bank(recipient), expiry.time_ms(self.now_ms));
                let allocation = Allocation::new(bank, payee, drawer, amount, expires_at_ms);
                self.create(allocation, write.token_hash, tables)
            }
            Action::CreateDeposit { wallet, amount } => {
                let deposit =
                    Allocation::new(bank, Payee::Backing, Some(wallet).into(), amount, None);
                self.create(deposit, write.token_hash, tables)
            }
            Action::Edit(id, edit) => self.edit(bank, id, edit, tables),
        }
    }

    fn act_for_operator(&mut self, action: &Action, tables: &mut dyn Tables) -> Outcome {
        match action {
            Action::SetFrozen(bank, frozen) => Ok(self.set_frozen(*bank, *frozen, tables)),
            Action::SetConfirmer(name, key) => self.set_confirmer(name, key.as_deref(), tables),
            Action::RotateToken(party, hash) => self.rotate_token(*party, *hash, tables),
            Action::LiftBar(builder) => self.lift_bar(builder, tables),
            Action::AddBank(new) => self.add_bank(new, tables),
            Action::CreateAllocation { .. } | Action::CreateDeposit { .. } | Action::Edit(..) => {
                Err(CommandError::Forbidden)
            }
        }
    }

    fn set_frozen(&mut self, bank: BankId, frozen: bool, tables: &mut dyn Tables) -> Done {
        if std::mem::replace(&mut self.account_mut(bank).frozen, frozen) != frozen {
            let kind = if frozen { Kind::Frozen } else { Kind::Unfrozen };
            self.tell_with_operator(Party::Bank(bank), kind, tables);
            self.book.changes.record(None);
            if frozen {
                self.break_holds_of(bank, tables);
            }
        }
        Done::Frozen(bank, frozen)
    }

    fn set_confirmer(
        &mut self,
        name: &str,
        key: Option<&PublicKey>,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let confirmers = &mut self.confirmers.keys;
        let old = match (key, confirmers.contains_key(name)) {
            (None, false) => return Err(CommandError::UnknownConfirmer),
            (None, true) if confirmers.len() == 1 => return Err(CommandError::LastConfirmer),
            (None, true) => confirmers.remove(name),
            (Some(_), false) if confirmers.len() >= MAX_CONFIRMERS => {
                return Err(CommandError::TooManyConfirmers);
            }
            (Some(key), _) => confirmers.insert(name.to_owned(), *key),
        };
        if old.as_ref() != key {
            self.confirmers.epoch += 1;
            let about = About::Confirmer(name.to_owned());
            self.tell(Party::Operator, Kind::ConfirmersChanged, 0, about, tables);
        }
        Ok(Done::Confirmers(self.confirmers.epoch))
    }

    pub(super) fn check_new_token(
        &self,
        hash: B256,
        tables: &dyn ReadTables,
    ) -> Result<(), CommandError> {
        if self.tokens.contains_key(&hash) || tables.get(ROOT, &retired_key(&hash)).is_some() {
            return Err(CommandError::TokenInUse);
        }
        Ok(())
    }

    fn rotate_token(&mut self, party: Party, hash: B256, tables: &mut dyn Tables) -> Outcome {
        self.check_new_token(hash, tables)?;
        // Rotations from before version 3 must replay as they applied.
        if self.is_active(3) {
            for (old, _) in self.tokens.iter().filter(|(_, holder)| **holder == party) {
                tables.put(ROOT, &retired_key(old), encode(&party));
            }
        }
        self.tokens.retain(|_, holder| *holder != party);
        self.tokens.insert(hash, party);
        self.tell_with_operator(party, Kind::TokenRotated, tables);
        Ok(Done::TokenRotated(party))
    }

    pub(super) fn tell_with_operator(&mut self, party: Party, kind: Kind, tables: &mut dyn Tables) {
        self.tell(Party::Operator, kind, 0, About::Party(party), tables);
        if let Party::Bank(_) = party {
            self.tell(party, kind, 0, About::Party(party), tables);
        }
    }
}

fn retired_key(token_hash: &B256) -> Vec<u8> {
    [b"retired-", token_hash.as_slice()].concat()
}
