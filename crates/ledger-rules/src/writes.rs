//! A party's commands: who may give them, and applying each exactly once.

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, Position, PublicKey};
use serde::{Deserialize, Serialize};

use super::{
    About, Action, Allocation, BankId, CommandError, Done, Kind, Ledger, Memo, Outcome, Party,
    Payee, Route, Written,
    command_id::issued_ms,
    history::{Key, Subject, records},
};

pub(super) const MAX_CONFIRMERS: usize = 1024;

/// One command from one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub party: Party,
    /// Checked again when the write applies, so a replica that lags cannot honour an old token.
    pub token_hash: B256,
    pub command_id: String,
    pub action: Action,
}

impl Write {
    /// Whether its command ID has a result on record.
    pub fn is_repeat(&self, tables: &dyn ReadTables) -> bool {
        Key(Subject::Command, &self.key()).exists(tables)
    }

    /// The answer to this write, if it is a repeat. It never changes.
    pub fn first_outcome(&self, tables: &dyn ReadTables) -> Option<Outcome> {
        let (action, outcome) = Self::on_record(self.party, &self.command_id, tables)?;
        Some(if action == self.action { outcome } else { Err(CommandError::CommandIdReused) })
    }

    /// What the party asked for under this command ID, and the answer.
    pub fn on_record(party: Party, id: &str, tables: &dyn ReadTables) -> Option<(Action, Outcome)> {
        Key(Subject::Command, &party.key(id.as_bytes())).read(tables).map(|row| decode(&row))
    }

    /// What its result is recorded under.
    pub fn key(&self) -> Vec<u8> {
        self.party.key(self.command_id.as_bytes())
    }
}

/// The commands whose results lie in a row of history, each with its [key](Write::key).
pub fn commands_in_row(row: &[u8]) -> impl Iterator<Item = (&[u8], Action, Outcome)> {
    let commands = records(row).filter(|(Key(subject, _), _)| *subject == Subject::Command);
    commands.map(|(Key(_, key), record)| {
        let (action, outcome) = decode(record);
        (key, action, outcome)
    })
}

/// Whether `action` took effect under this [key](Write::key), as far as `tables` show without the
/// archive. So did any command that is dated before `forgotten_ms`.
pub fn may_have_applied(
    key: &[u8],
    action: &Action,
    forgotten_ms: u64,
    tables: &dyn ReadTables,
) -> bool {
    let (id, key) = (&key[size_of::<u16>()..], Key(Subject::Command, key));
    let record = key.is_on_disk(tables).then(|| key.read(tables)).flatten();
    match record.map(|record| decode::<(Action, Outcome)>(&record)) {
        Some((first, outcome)) => first == *action && outcome.is_ok(),
        None => key.exists(tables) || issued_ms(id).is_some_and(|ms| ms < forgotten_ms),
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
        self.check_version(&write.action)?;
        if write.action.bank().is_some_and(|bank| !self.registry.has(bank)) {
            return Err(CommandError::UnknownBank);
        }
        Ok(())
    }

    /// Commands that are dated before this are refused, and their results may be gone.
    pub fn forgets_before_ms(&self) -> u64 {
        self.history.forgets_before_ms
    }

    pub fn check_version(&self, action: &Action) -> Result<(), CommandError> {
        let is_known = action.needed_fork().is_none_or(|fork| self.has(fork));
        is_known.then_some(()).ok_or(CommandError::NotActivated)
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
        self.write_or_hold(write, (screened, self.holds_edits_of(write.party)), tables)
    }

    /// An edit whose notice is from before a recovery is not held, since its token was not in doubt then.
    pub(super) fn write_or_hold(
        &mut self,
        write: &Write,
        (screened, holds_edits): (Option<Position>, bool),
        tables: &mut dyn Tables,
    ) -> Written {
        if let Err(refusal) = self.check_review(write) {
            return Written::Applied(Err(refusal));
        }
        // Before the token, because a forwarded write may arrive twice with a rotation between.
        if self.has_applied(write, screened, tables) {
            return Written::Repeated;
        }
        if let Err(refusal) = self.check_admission(write) {
            return Written::Applied(Err(refusal));
        }
        if let Some(outcome) = self.repeat_of_held_edit(write, tables) {
            return Written::Applied(outcome);
        }
        let outcome = match write.party {
            Party::Bank(bank) => self.act_for_bank(bank, (write, holds_edits), tables),
            Party::Operator if self.has(Fork::TwoOfficers) && self.is_order(&write.action) => {
                self.request_order(write, tables)
            }
            Party::Operator => self.act_for_operator(&write.action, write.token_hash, tables),
            Party::Approver => self.act_for_approver(write, tables),
            Party::Builder => Err(CommandError::Forbidden),
        };
        if !matches!(outcome, Ok(Done::Held(_)) | Err(CommandError::TooManyHeldEdits)) {
            self.record_write(write, &outcome, tables);
        }
        Written::Applied(outcome)
    }

    pub(super) fn record_write(
        &mut self,
        write: &Write,
        outcome: &Outcome,
        tables: &mut dyn Tables,
    ) {
        let record = encode(&(&write.action, outcome));
        self.record_history(Key(Subject::Command, &write.key()), &record, tables);
        self.record_command(write, outcome, tables);
    }

    fn act_for_bank(
        &mut self,
        bank: BankId,
        (write, holds_edits): (&Write, bool),
        tables: &mut dyn Tables,
    ) -> Outcome {
        let secret = write.token_hash;
        match write.action {
            Action::SetFrozen(..)
            | Action::SetConfirmer(..)
            | Action::RotateToken(..)
            | Action::LiftBar(_)
            | Action::AddBank(_)
            | Action::RetireBank(_)
            | Action::PayIn(_)
            | Action::PayOut(_)
            | Action::Approve(_)
            | Action::CloseDay(_)
            | Action::SetHoldTime(_)
            | Action::Amend(_)
            | Action::SetBlocked(_)
            | Action::RotateKey(_)
            | Action::SetCurrency(_)
            | Action::AppointOfficer(_)
            | Action::CancelRequest(_) => Err(CommandError::Forbidden),
            Action::RemoveReader(_) if self.is_spent_first_token(&secret) => {
                Err(CommandError::FirstToken)
            }
            // A leak must be easy to end, whatever has happened to the bank.
            Action::RemoveReader(ref old) => self.remove_reader(write.party, &old.name, tables),
            Action::Rejoin
                if self.rejoins_only_to_read(bank) && !self.is_spent_first_token(&secret) =>
            {
                self.rejoin(write.party, secret, tables)
            }
            _ if self.is_retired(bank) => Err(CommandError::BankRetired),
            _ if self.account(bank).frozen => Err(CommandError::BankFrozen),
            _ if self.is_spent_first_token(&secret) => Err(CommandError::FirstToken),
            Action::CreateAllocation { recipient, amount, drawer, expiry } => {
                self.check_member(recipient)?;
                let (payee, expires_at_ms) = (Payee::Bank(recipient), expiry.time_ms(self.now_ms));
                let allocation = Allocation::new(bank, payee, drawer, amount, expires_at_ms);
                self.create(allocation, None, secret, tables)
            }
            Action::CreateDeposit { wallet, amount } => {
                self.create(Allocation::deposit(bank, wallet, amount), None, secret, tables)
            }
            Action::CreateReferencedDeposit(ref terms) => {
                let deposit = Allocation::deposit(bank, terms.wallet, terms.amount);
                self.create(deposit, Some(Memo::Reference(terms.reference.clone())), secret, tables)
            }
            Action::Return(ref terms) => self.return_withdrawal(bank, terms, secret, tables),
            Action::AddReader(ref new) => self.add_reader(write.party, new, tables),
            Action::Edit(id, edit) if holds_edits => {
                self.hold_edit((bank, write), (id, edit), tables)
            }
            Action::Edit(id, edit) => self.edit(bank, id, edit, tables),
            Action::Transfer(ref terms) => {
                self.order(Route::Transfer { payer: bank }, terms, secret, tables)
            }
            Action::Rejoin => self.rejoin(write.party, secret, tables),
            Action::RotateOwnToken(ref new)
                if self.is_closed() || self.is_unvouched(write.party) =>
            {
                self.check_new_token(new.hash, tables)?;
                let request = self.ask_to_rejoin(bank, new.hash, secret, tables)?;
                self.end_token(secret, tables);
                Ok(request)
            }
            Action::RotateOwnToken(ref new) => self.rotate_own_token(write.party, new.hash, tables),
        }
    }

    pub(super) fn act_for_operator(
        &mut self,
        action: &Action,
        secret: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        match action {
            Action::SetFrozen(bank, frozen) => Ok(self.set_frozen(*bank, *frozen, tables)),
            Action::SetConfirmer(name, key) => self.set_confirmer(name, key.as_deref(), tables),
            // The operator could otherwise make itself the second officer.
            Action::RotateToken(Party::Approver, _) => Err(CommandError::Forbidden),
            &Action::RotateToken(Party::Bank(bank), hash)
                if (self.has(Fork::Takeovers) && self.has_approver())
                    || (self.has(Fork::TwoOfficers) && !self.genesis_config.single_officer) =>
            {
                self.request_takeover(Party::Operator, bank, hash, secret, tables)
            }
            Action::RotateToken(party, hash) => self.rotate_token(*party, *hash, tables),
            Action::LiftBar(builder) => self.lift_bar(builder, tables),
            Action::AddBank(new) => self.add_bank(new, tables),
            Action::RetireBank(terms) => self.retire_bank(terms.bank, tables),
            Action::PayIn(terms) => self.order(Route::PayIn, terms, secret, tables),
            Action::PayOut(terms) => self.order(Route::PayOut, terms, secret, tables),
            Action::CancelRequest(request) => {
                self.cancel_request(request.id, Party::Operator, tables)
            }
            Action::SetHoldTime(new) => self.set_hold_time(**new, tables),
            Action::Amend(new) => self.amend(new, tables),
            Action::SetBlocked(change) => self.set_blocked(**change, tables),
            Action::RotateKey(rotation) => self.rotate_key(rotation, tables),
            Action::CloseDay(day) => self.close_day(day.date, tables),
            Action::SetCurrency(new) => self.set_currency(new.currency, tables),
            Action::AppointOfficer(new) => self.appoint(new, tables),
            Action::AddReader(new) => self.add_reader(Party::Operator, new, tables),
            Action::RemoveReader(old) => self.remove_reader(Party::Operator, &old.name, tables),
            Action::Rejoin => self.rejoin(Party::Operator, secret, tables),
            Action::Approve(_) => Err(CommandError::NotApprover),
            Action::CreateAllocation { .. }
            | Action::CreateDeposit { .. }
            | Action::Edit(..)
            | Action::Transfer(_)
            | Action::CreateReferencedDeposit(_)
            | Action::Return(_)
            | Action::RotateOwnToken(_) => Err(CommandError::Forbidden),
        }
    }

    fn act_for_approver(&mut self, write: &Write, tables: &mut dyn Tables) -> Outcome {
        match &write.action {
            Action::Rejoin => self.rejoin(Party::Approver, write.token_hash, tables),
            Action::Approve(request) => self.approve(request.id, tables),
            Action::CancelRequest(request) => {
                self.cancel_request(request.id, Party::Approver, tables)
            }
            Action::RotateOwnToken(new) => self.rotate_own_token(Party::Approver, new.hash, tables),
            Action::AppointOfficer(new) => self.appoint(new, tables),
            _ => Err(CommandError::Forbidden),
        }
    }

    pub(super) fn set_frozen(
        &mut self,
        bank: BankId,
        frozen: bool,
        tables: &mut dyn Tables,
    ) -> Done {
        let was_frozen = self.is_frozen(bank);
        self.account_mut(bank).frozen = frozen;
        if self.is_frozen(bank) != was_frozen {
            let kind = if frozen { Kind::Frozen } else { Kind::Unfrozen };
            self.tell_with_operator(Party::Bank(bank), kind, tables);
            self.book.changes.record(None);
            if frozen {
                self.break_holds_of(bank, tables);
            }
        }
        Done::Frozen(bank, frozen)
    }

    pub(super) fn check_confirmer(
        &self,
        name: &str,
        key: Option<&PublicKey>,
    ) -> Result<(), CommandError> {
        let confirmers = &self.confirmers.keys;
        match (key, confirmers.contains_key(name), confirmers.len()) {
            (None, false, _) => Err(CommandError::UnknownConfirmer),
            (None, true, 1) => Err(CommandError::LastConfirmer),
            (Some(_), false, MAX_CONFIRMERS..) => Err(CommandError::TooManyConfirmers),
            _ => Ok(()),
        }
    }

    pub(super) fn set_confirmer(
        &mut self,
        name: &str,
        key: Option<&PublicKey>,
        tables: &mut dyn Tables,
    ) -> Outcome {
        self.check_confirmer(name, key)?;
        let old = match key {
            None => self.confirmers.keys.remove(name),
            Some(key) => self.confirmers.keys.insert(name.to_owned(), *key),
        };
        self.note_registration(name, tables);
        if old.as_ref() != key {
            self.on_confirmer_set(name, tables);
        }
        Ok(Done::Confirmers(self.confirmers.epoch))
    }

    pub(super) fn tell_with_operator(&mut self, party: Party, kind: Kind, tables: &mut dyn Tables) {
        self.tell(Party::Operator, kind, 0, About::Party(party), tables);
        if let Party::Bank(_) = party {
            self.tell(party, kind, 0, About::Party(party), tables);
        }
    }
}
