//! After a restore or a forced recovery, the review goes on for each party until it has acted.
//!
//! Nothing can show that the archive's end is whole. So any token may be one that had leaked and been
//! replaced, and any allocation one that had been revoked. Only its bank knows. A bank therefore
//! rejoins once two things have happened: the approver has vouched for its token, and the bank has
//! said that it has redone its restrictions. Nobody waits for it. Once the ledger has reopened, it
//! counts as frozen until then, and the operator cannot lift that.
//!
//! An officer rejoins by any act that confirms or replaces its token. The API takes such an act only
//! with the operator's certificate. A devnet is exempt, since its operator has every token anyway.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{
    BankId, CommandError, Done, Kind, Ledger, Outcome, Party, Stage, Takeover, Waiting,
    held_edits::drop_held_edits, tables::ROOT,
};

const ROW: &[u8] = b"rejoining";

/// The parties that have yet to rejoin. The row is absent while there is none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rejoining {
    parties: BTreeMap<Party, Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    /// Its token may be a thief's.
    Doubted,
    /// As `Doubted`, and that token has made this request. Its approval lets the bank rejoin.
    Asked(B256),
    /// The officers have given it a token, with which it has yet to say that it is ready.
    Vouched,
}

impl Rejoining {
    pub fn read(tables: &dyn ReadTables) -> Self {
        let row = tables.get(ROOT, ROW);
        row.map(|row| Self::clone(&decode::<Extensible<Self>>(&row))).unwrap_or_default()
    }

    fn store(&self, tables: &mut dyn Tables) {
        match self.parties.is_empty() {
            true => tables.delete(ROOT, ROW),
            false => tables.put(ROOT, ROW, encode(&Extensible::from(self.clone()))),
        }
    }
}

impl Ledger {
    /// Whether a review here goes on for each party until it has acted.
    pub(super) fn has_rejoining(&self) -> bool {
        self.has(Fork::Rejoining) && self.needs_lost_history()
    }

    pub fn has_rejoined(&self, party: Party) -> bool {
        !self.rejoining.parties.contains_key(&party)
    }

    /// Whether nobody has vouched for its token since the last restore or recovery.
    pub(super) fn is_unvouched(&self, party: Party) -> bool {
        self.rejoining.parties.get(&party).is_some_and(|step| *step != Step::Vouched)
    }

    /// The officers and the members that have yet to rejoin.
    pub fn yet_to_rejoin(&self) -> impl Iterator<Item = Party> {
        let parties = self.rejoining.parties.keys().copied();
        parties.filter(|party| !matches!(party, Party::Bank(bank) if self.is_retired(*bank)))
    }

    /// The bank that has ended its token in a review, and asked for this one.
    pub fn bank_awaiting(&self, token_hash: B256) -> Option<BankId> {
        self.requests.iter().find_map(|request| match *request {
            Waiting::Takeover(it) if it.token_hash == token_hash => {
                Some(it.bank).filter(|bank| self.lacks_token(Party::Bank(*bank)))
            }
            _ => None,
        })
    }

    /// Whether the operator has frozen it, or the ledger has reopened without it.
    pub fn is_frozen(&self, bank: BankId) -> bool {
        let is_absent = !self.is_closed() && !self.has_rejoined(Party::Bank(bank));
        self.account(bank).frozen || (is_absent && !self.rejoins_only_to_read(bank))
    }

    /// A retired bank has nothing to restrict.
    pub(super) fn rejoins_only_to_read(&self, bank: BankId) -> bool {
        self.is_retired(bank) && self.has(Fork::RetiredBanksRejoin)
    }

    /// For `kestrel status`.
    pub fn rejoining_note(&self) -> Option<String> {
        let (officers, banks): (Vec<_>, Vec<_>) =
            self.yet_to_rejoin().partition(|party| party.is_officer());
        let banks = banks.first().map(|bank| {
            format!(
                "Banks that have yet to rejoin since the restore or recovery: {}, such as {}. Each \
                 is frozen until it has run `kestrel bank rejoin`, and the approver has agreed",
                banks.len(),
                self.registry.name(*bank)
            )
        });
        let officers = officers.into_iter().map(|officer| {
            format!(
                "The {}'s token needs the operator's certificate until it has run `kestrel \
                 operator rejoin`",
                self.registry.name(officer)
            )
        });
        banks.into_iter().chain(officers).reduce(|a, b| format!("{a}. {b}"))
    }

    /// A review has begun, or this rule has during one.
    pub(super) fn doubt_every_party(&mut self, tables: &mut dyn Tables) {
        if self.has_rejoining() {
            let holders = self.tokens.values().filter(|party| **party != Party::Builder);
            self.rejoining.parties = holders.map(|party| (*party, Step::Doubted)).collect();
            self.rejoining.store(tables);
        }
    }

    /// The ledger has just reopened. It has no holds, so none has to be broken.
    pub(super) fn freeze_absent_banks(&mut self, tables: &mut dyn Tables) {
        for party in Vec::from_iter(self.yet_to_rejoin()) {
            self.tell_of_freeze(party, Kind::Frozen, tables);
        }
    }

    fn tell_of_freeze(&mut self, party: Party, kind: Kind, tables: &mut dyn Tables) {
        let is_affected = |bank| !self.account(bank).frozen && !self.rejoins_only_to_read(bank);
        if matches!(party, Party::Bank(bank) if is_affected(bank)) && !self.is_closed() {
            self.tell_with_operator(party, kind, tables);
            self.book.changes.record(None);
        }
    }

    /// Does nothing for a party that has rejoined.
    fn set_step(&mut self, party: Party, step: Step, tables: &mut dyn Tables) {
        if let Some(old) = self.rejoining.parties.get_mut(&party) {
            *old = step;
            self.rejoining.store(tables);
        }
    }

    pub(super) fn let_rejoin(&mut self, party: Party, tables: &mut dyn Tables) {
        if self.rejoining.parties.remove(&party).is_some() {
            self.rejoining.store(tables);
            self.tell_of_freeze(party, Kind::Unfrozen, tables);
        }
    }

    /// A party says that `token` is the one that it had last, and that it has redone its restrictions.
    pub(super) fn rejoin(&mut self, party: Party, token: B256, tables: &mut dyn Tables) -> Outcome {
        match (party, self.rejoining.parties.get(&party).copied()) {
            (_, None | Some(Step::Vouched)) => {}
            (Party::Bank(bank), Some(step)) => {
                // A thief could otherwise fill the room for requests.
                let asked = self.requests.iter().find(|it| step == Step::Asked(it.id()));
                return match asked {
                    Some(request) => Ok(request.clone().at(Stage::Pending)),
                    None => self.ask_to_rejoin(bank, token, token, tables),
                };
            }
            // Some may have been removed in the lost history.
            (officer, Some(_)) => _ = self.end_readers(officer, None, tables),
        }
        self.let_rejoin(party, tables);
        Ok(Done::Rejoined(party))
    }

    /// Its author may be a thief, so the approver checks with the bank that `wanted` is its token.
    pub(super) fn ask_to_rejoin(
        &mut self,
        bank: BankId,
        wanted: B256,
        present: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let done = self.request_takeover(Party::Bank(bank), bank, wanted, present, tables)?;
        if let Done::Takeover(request, _) = done {
            self.set_step(Party::Bank(bank), Step::Asked(request.id), tables);
        }
        Ok(done)
    }

    /// Whether a takeover with this hash would only vouch for the token that the bank has.
    pub(super) fn keeps_token(&self, bank: BankId, hash: B256) -> bool {
        let party = Party::Bank(bank);
        self.is_unvouched(party)
            && self.authenticate(hash) == Some(party)
            && !self.is_spent_first_token(&hash)
    }

    /// The approver has agreed.
    pub(super) fn take_over(
        &mut self,
        Takeover { id, bank, token_hash }: Takeover,
        tables: &mut dyn Tables,
    ) -> Result<(), CommandError> {
        let party = Party::Bank(bank);
        let keeps_token = self.keeps_token(bank, token_hash);
        match keeps_token {
            true => _ = self.end_readers(party, None, tables),
            false => _ = self.rotate_token(party, token_hash, tables)?,
        }
        let is_its_own_request = self.rejoining.parties.get(&party) == Some(&Step::Asked(id));
        match keeps_token || is_its_own_request {
            true => self.apply_held_edits(bank, tables),
            false => drop_held_edits(bank, tables),
        }
        match is_its_own_request {
            true => self.let_rejoin(party, tables),
            false => self.set_step(party, Step::Vouched, tables),
        }
        Ok(())
    }
}
