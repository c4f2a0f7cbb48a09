//! `harrowgate_listActs`.

use kestrel_raft::ReadTables;
use serde_json::{Value, json};

use super::{
    amendments,
    error::Error,
    fields::Fields,
    limits::ACTS_PER_PAGE,
    methods::Change,
    server::{Answer, Api},
    views::{Quantity, render},
    writes::result,
};
use crate::rules::{
    Act, Action, Deed, Edit, KeyOf, NUMBERS_PER_GENERATION, Numbering, Order, Party, Payment,
    Registry, Restriction, Stage, Undone, read_acts,
};

impl Api {
    pub async fn list_acts(&self, mut fields: Fields<'_>) -> Answer {
        let after = fields.optional("cursor", Fields::number)?.unwrap_or(0);
        let limit = fields.limit(ACTS_PER_PAGE, ACTS_PER_PAGE)?;
        fields.finish()?;
        self.until(|ledger, _| ledger.has_dated_its_restores()).await?;
        let numbering = self.replica.read(|ledger, _| ledger.numbering(Party::Operator));
        let answer = self.history(move |tables, registry| {
            check_cursor(after, &numbering, tables)
                .map_err(|undone| Error::Undone { field: "cursor", undone })?;
            let mut acts = read_acts(after, tables).peekable();
            let page = Vec::from_iter(acts.by_ref().take(limit));
            let cursor = acts.peek().and(page.last()).map(|last| Quantity::from(last.number));
            let page = Vec::from_iter(page.into_iter().map(|act| view(act, registry)));
            Ok(render(&json!({ "acts": page, "cursor": cursor })))
        });
        answer.await?
    }
}

/// Acts have the same jumps in their numbers as the operator's updates, whose `numbering` this is.
fn check_cursor(after: u64, numbering: &Numbering, tables: &dyn ReadTables) -> Result<(), Undone> {
    if after == 0 || read_acts(after - 1, tables).next().is_some_and(|act| act.number == after) {
        return Ok(());
    }
    match numbering.place(after) {
        Err(foreign @ Undone { resume_after: 0, .. }) => Err(foreign),
        _ if after >= numbering.base() => Ok(()),
        _ => {
            let kept = read_acts(0, tables).map(|act| act.number).take_while(|it| *it < after);
            let generation = numbering.base() / NUMBERS_PER_GENERATION;
            Err(Undone { resume_after: kept.last().unwrap_or(0), generation })
        }
    }
}

fn view(Act { number, time_ms, deed }: Act, registry: &Registry) -> Value {
    let operator = registry.name(Party::Operator);
    let mut view = match deed {
        Deed::Command { by, token_hash, id, action, outcome } => {
            let (method, params) = call(&action, registry);
            let mut view = json!({
                "act": name(method), "params": params, "by": registry.name(by), "byToken": token_hash, "commandId": id,
            });
            match *outcome {
                Ok(done) => view["result"] = json!(result(done, registry)),
                Err(refusal) => view["refusal"] = <&str>::from(refusal).into(),
            }
            view
        }
        Deed::Activated { version } => {
            let params = json!({ "protocolVersion": Quantity(version.into()) });
            json!({ "act": "activate", "params": params, "by": operator })
        }
        // Nobody has to order a recovery from old disks.
        Deed::Restored { generation } => {
            json!({ "act": "restore", "params": { "generation": Quantity::from(generation) } })
        }
        Deed::CarriedOver(restriction) => {
            let params = match restriction {
                Restriction::EndToken(party, hash) => {
                    json!({ "party": registry.name(party), "endedToken": hash })
                }
                Restriction::Freeze(bank) => json!({ "frozen": registry.name(Party::Bank(bank)) }),
                Restriction::FreezeByName(digest) => json!({ "frozen": digest }),
                Restriction::Block(wallet) => json!({ "blocked": wallet }),
                Restriction::Edit(id, Edit::Reduce(amount)) => {
                    json!({ "reduced": id, "amount": Quantity(amount) })
                }
                Restriction::Edit(id, Edit::WithdrawAcceptance) => json!({ "unaccepted": id }),
                Restriction::Edit(id, _) => json!({ "closed": id }),
                Restriction::RemoveConfirmer(digest) => json!({ "removedConfirmer": digest }),
                Restriction::ReplacedKey(key) => json!({ "replacedKey": match key {
                    KeyOf::Ledger => json!("ledger"),
                    KeyOf::Prover => json!("prover"),
                    KeyOf::Fees => json!("fees"),
                    KeyOf::Participant(digest) => json!(digest),
                } }),
                Restriction::Bar(_) => json!({ "barred": restriction.barred_builder() }),
            };
            json!({ "act": "carryOver", "params": params })
        }
        Deed::Reopened => json!({ "act": "reopen", "params": {}, "by": operator }),
    };
    (view["seq"], view["time"]) = (json!(Quantity::from(number)), json!(Quantity::from(time_ms)));
    view
}

/// It has every term of the call, since the approver answers for them.
pub fn order(order: &Order, state: Stage, registry: &Registry) -> Value {
    let (method, params) = call(&order.action, registry);
    json!({ "id": order.id, "kind": name(method), "params": params, "state": state })
}

fn name(method: Change) -> &'static str {
    <&str>::from(method).trim_start_matches("harrowgate_")
}

/// The call that gave a privileged action.
fn call(action: &Action, registry: &Registry) -> (Change, Value) {
    let bank = |bank| json!({ "bank": registry.name(Party::Bank(bank)) });
    let token = |party, hash| json!({ "party": registry.name(party), "tokenHash": hash });
    let payment = |&Payment { bank, amount, ref reference }| {
        let bank = registry.name(Party::Bank(bank));
        json!({ "bank": bank, "amount": Quantity(amount), "reference": reference })
    };
    match action {
        Action::SetFrozen(id, true) => (Change::FreezeBank, bank(*id)),
        Action::SetFrozen(id, false) => (Change::UnfreezeBank, bank(*id)),
        Action::SetConfirmer(name, None) => {
            (Change::RemoveConfirmer, json!({ "participant": name }))
        }
        Action::SetConfirmer(name, key) => {
            (Change::SetConfirmer, json!({ "participant": name, "key": key }))
        }
        Action::RotateToken(party, hash) => (Change::RotateToken, token(*party, *hash)),
        Action::LiftBar(builder) => (Change::LiftBar, json!({ "builder": builder })),
        Action::AddBank(new) => {
            (Change::AddBank, json!({ "bank": new.name, "tokenHash": new.token_hash }))
        }
        Action::RetireBank(terms) => (Change::RetireBank, bank(terms.bank)),
        Action::PayIn(terms) => (Change::PayIn, payment(terms)),
        Action::PayOut(terms) => (Change::PayOut, payment(terms)),
        Action::Approve(request) => (Change::Approve, json!({ "id": request.id })),
        Action::CancelRequest(request) => (Change::CancelRequest, json!({ "id": request.id })),
        Action::RotateOwnToken(new) => (Change::RotateOwnToken, json!({ "tokenHash": new.hash })),
        Action::Rejoin => (Change::Rejoin, json!({})),
        Action::SetHoldTime(new) => {
            let [usual, cap] = [new.usual_ms, new.cap_ms].map(|ms| ms.map(Quantity::from));
            (Change::SetHoldTime, json!({ "usualMs": usual, "capMs": cap }))
        }
        Action::Amend(new) => (Change::Amend, amendments::amendment_call(new)),
        Action::SetBlocked(change) => {
            let method =
                if change.is_blocked { Change::BlockWallet } else { Change::UnblockWallet };
            (method, json!({ "wallet": change.wallet }))
        }
        Action::RotateKey(rotation) => (Change::RotateKey, amendments::key(rotation.public())),
        Action::CloseDay(day) => (Change::CloseDay, json!({ "day": day.date.to_string() })),
        Action::SetCurrency(new) => (Change::SetCurrency, json!({ "currency": new.currency })),
        Action::AppointOfficer(new) => (Change::AppointOfficer, token(new.officer, new.token_hash)),
        Action::AddReader(new) => {
            (Change::AddReadToken, json!({ "name": new.name, "tokenHash": new.token_hash }))
        }
        Action::RemoveReader(old) => (Change::RemoveReadToken, json!({ "name": old.name })),
        Action::CreateAllocation { .. }
        | Action::CreateDeposit { .. }
        | Action::CreateReferencedDeposit(_)
        | Action::Edit(..)
        | Action::Transfer(_)
        | Action::Return(_) => unreachable!("the API takes a bank's own business from no officer"),
    }
}
