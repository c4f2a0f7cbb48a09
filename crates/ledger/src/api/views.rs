//! How the ledger's records look as JSON.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, hex};
use kestrel_protocol::{
    Leg, PublicKey, Submission,
    mandates::{Mandates, StandIns},
};
use serde::{Serialize, Serializer};
use serde_json::{Value, json, value::RawValue};

use crate::rules::{
    Allocation, BankId, Bar, Closure, HoldTime, Ledger, Memo, Movement, Party, Payee, Registry,
    Settlement, Stage, State, Takeover, Waiting,
};

pub fn render(view: &impl Serialize) -> Box<RawValue> {
    serde_json::value::to_raw_value(view).expect("views have only string keys")
}

/// A number as an Ethereum hex quantity.
#[derive(Clone, Copy, Default)]
pub struct Quantity(pub u128);

impl From<u64> for Quantity {
    fn from(number: u64) -> Self {
        Self(number.into())
    }
}

impl Serialize for Quantity {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // An update has six of these, and the formatting machinery would take most of its time.
        let (mut text, digits) = ([0; 34], self.0.checked_ilog2().unwrap_or(0) as usize / 4 + 1);
        hex::encode_to_slice(self.0.to_be_bytes(), &mut text[2..]).expect("it has 32 digits");
        let text = &mut text[32 - digits..];
        text[..2].copy_from_slice(b"0x");
        serializer.serialize_str(str::from_utf8(text).expect("digits are text"))
    }
}

pub fn balance(bank: BankId, ledger: &Ledger) -> Value {
    let account = ledger.account(bank);
    let mut view = json!({
        "bank": ledger.registry().name(Party::Bank(bank)),
        "free": Quantity(account.free),
        "allocated": Quantity(account.allocated),
        "frozen": ledger.is_frozen(bank),
    });
    if !ledger.has_rejoined(Party::Bank(bank)) {
        view["inReview"] = true.into();
    }
    if ledger.is_retired(bank) {
        view["retired"] = true.into();
    }
    view
}

/// The positions say where the chain and each bank's updates stand at this same moment.
pub fn banks(ledger: &Ledger, has_positions: bool) -> Value {
    let row = |bank| {
        let (mut row, party) = (balance(bank, ledger), Party::Bank(bank));
        if has_positions {
            let last = ledger.numbering(party).number(ledger.updates(party, u64::MAX).last);
            row["last"] = json!(Quantity::from(last));
        }
        row
    };
    let mut view = json!({ "banks": Vec::from_iter(ledger.registry().banks().map(row)) });
    if has_positions {
        view["blockNumber"] = json!(Quantity::from(ledger.record().number));
    }
    view
}

#[serde_with::skip_serializing_none]
#[derive(Serialize)]
pub struct MovementView<'a> {
    id: B256,
    kind: &'static str,
    owner: Option<&'a str>,
    recipient: Option<&'a str>,
    amount: Quantity,
    reference: Option<&'a str>,
    state: Stage,
}

pub fn movement<'a>(
    movement: &'a Movement,
    state: Stage,
    registry: &'a Registry,
) -> MovementView<'a> {
    let [owner, recipient] = sides(movement, registry);
    MovementView {
        id: movement.id,
        kind: movement.route.into(),
        owner,
        recipient,
        amount: Quantity(movement.terms.amount),
        reference: movement.terms.reference.as_deref(),
        state,
    }
}

pub fn sides<'a>(movement: &Movement, registry: &'a Registry) -> [Option<&'a str>; 2] {
    [movement.payer(), movement.recipient()].map(|bank| Some(registry.name(Party::Bank(bank?))))
}

pub fn takeover(takeover: &Takeover, state: Stage, registry: &Registry) -> Value {
    let (id, party, hash) =
        (takeover.id, registry.name(Party::Bank(takeover.bank)), takeover.token_hash);
    json!({ "id": id, "kind": "takeover", "party": party, "tokenHash": hash, "state": state })
}

pub fn read_tokens(party: Party, ledger: &Ledger) -> Value {
    let tokens = BTreeMap::from_iter(ledger.readers_of(party)).into_iter();
    let tokens = tokens.map(|(name, hash)| json!({ "name": name, "tokenHash": hash }));
    json!({ "tokens": Vec::from_iter(tokens) })
}

pub fn requests(ledger: &Ledger) -> Value {
    let view = |request: &Waiting| match request {
        Waiting::Movement(it) => json!(movement(it, Stage::Pending, ledger.registry())),
        Waiting::Order(it) => super::acts::order(it, Stage::Pending, ledger.registry()),
        Waiting::Takeover(it) => takeover(it, Stage::Pending, ledger.registry()),
    };
    json!({ "requests": Vec::from_iter(ledger.requests().iter().map(view)) })
}

pub fn confirmers(epoch: u64, confirmers: &BTreeMap<String, PublicKey>) -> Value {
    json!({ "epoch": Quantity::from(epoch), "confirmers": confirmers })
}

/// A chain on which nobody has signed a mandate shows none of these fields.
pub fn with_mandates(mut confirmers: Value, mandates: Option<Mandates>) -> Value {
    if let Some(Mandates { covers, suspended, absences, .. }) = mandates {
        let since = absences.into_iter().map(|(name, it)| (name, Quantity::from(it.number)));
        confirmers["mandates"] = json!(covers);
        confirmers["suspended"] = json!(suspended);
        confirmers["stoodInSince"] = json!(BTreeMap::from_iter(since));
    }
    confirmers
}

pub fn with_stand_ins(mut confirmers: Value, stand_ins: Option<StandIns>) -> Value {
    if let Some(stand_ins) = stand_ins {
        let names = stand_ins.mandates.iter().map(|it| &it.signed.statement.participant);
        confirmers["stoodInFor"] = json!(Vec::from_iter(names));
        confirmers["signed"] = json!(stand_ins);
    }
    confirmers
}

pub fn hold_time(HoldTime { present_ms, usual_ms, cap_ms }: HoldTime) -> Value {
    let [present, usual, cap] = [present_ms, usual_ms, cap_ms].map(Quantity::from);
    json!({ "presentMs": present, "usualMs": usual, "capMs": cap })
}

pub fn bar((builder, bar): (&String, &Bar)) -> Value {
    json!({
        "builder": builder,
        "participant": bar.participant,
        "entry": Quantity::from(bar.entry),
        "time": Quantity::from(bar.since_ms),
    })
}

#[serde_with::skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AllocationView<'a> {
    id: B256,
    owner: &'a str,
    recipient: Option<&'a str>,
    drawer: Drawer,
    show_funds: Option<bool>,
    refill: Option<bool>,
    amount: Quantity,
    held: Quantity,
    state: State,
    expires_at: Option<Quantity>,
    closes_by: Option<Quantity>,
    pending: Option<Pending>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Drawer {
    Any(&'static str),
    Only(Address),
}

#[serde_with::skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Pending {
    reduce: Option<Quantity>,
    withdraw_acceptance: Option<bool>,
    close: Option<Closure>,
}

pub fn allocation<'a>(
    id: B256,
    allocation: &Allocation,
    registry: &'a Registry,
) -> AllocationView<'a> {
    let state = allocation.state();
    AllocationView {
        id,
        owner: registry.name(Party::Bank(allocation.owner)),
        recipient: recipient(allocation.payee, registry),
        drawer: allocation.drawer.address.map_or(Drawer::Any("any"), Drawer::Only),
        show_funds: allocation.drawer.sees_funds.then_some(true),
        refill: allocation.drawer.refills.then_some(true),
        amount: Quantity(allocation.amount),
        held: Quantity(allocation.held),
        state,
        expires_at: allocation.expires_at_ms.map(Quantity::from),
        closes_by: closes_by(allocation),
        pending: (state == State::Closing).then_some(Pending {
            reduce: (allocation.reducing > 0).then_some(Quantity(allocation.reducing)),
            withdraw_acceptance: allocation.withdrawing_acceptance.then_some(true),
            close: allocation.closure,
        }),
    }
}

#[serde_with::skip_serializing_none]
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct DepositView<'a> {
    id: B256,
    bank: &'a str,
    wallet: Option<Address>,
    amount: Quantity,
    state: &'static str,
    closes_by: Option<Quantity>,
    reference: Option<&'a str>,
    return_of: Option<B256>,
    reason: Option<&'a str>,
}

pub fn allocation_or_deposit(
    id: B256,
    found: &Allocation,
    memo: Option<&Memo>,
    registry: &Registry,
) -> Box<RawValue> {
    if found.payee != Payee::Backing {
        return render(&allocation(id, found, registry));
    }
    let returned = memo.and_then(Memo::returned);
    render(&DepositView {
        id,
        bank: registry.name(Party::Bank(found.owner)),
        wallet: found.drawer.address,
        amount: Quantity(found.opening_amount),
        state: state_name(found.state(), found.payee),
        closes_by: closes_by(found),
        reference: memo.and_then(Memo::reference),
        return_of: returned.map(|returned| returned.withdrawal),
        reason: returned.map(|returned| returned.reason.as_str()),
    })
}

fn closes_by(allocation: &Allocation) -> Option<Quantity> {
    (allocation.state() == State::Closing).then_some(allocation.closes_by_ms.into())
}

pub fn recipient(payee: Payee, registry: &Registry) -> Option<&str> {
    match payee {
        Payee::Bank(bank) => Some(registry.name(Party::Bank(bank))),
        Payee::Backing => None,
    }
}

pub fn state_name(state: State, payee: Payee) -> &'static str {
    match (payee, state) {
        (Payee::Backing, State::Live) => "open",
        (Payee::Backing, State::Spent) => "claimed",
        (Payee::Backing, State::Revoked) => "cancelled",
        _ => state.into(),
    }
}

/// `None` for a deposit's claim, which is not a withdrawal.
pub fn withdrawal(id: B256, settlement: &Settlement, registry: &Registry) -> Option<Value> {
    let mut view = json!({
        "id": id,
        "blockNumber": Quantity::from(settlement.block_number),
        "sender": settlement.sender,
        "allocation": settlement.allocation,
        "owner": registry.name(Party::Bank(settlement.owner)),
        "recipient": recipient(settlement.payee, registry)?,
        "amount": Quantity(settlement.amount),
        "settledAt": Quantity::from(settlement.settled_at_ms),
    });
    if let Some(details) = &settlement.details {
        view["details"] = json!(details);
    }
    Some(view)
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct CommitView<'a> {
    number: Quantity,
    hash: B256,
    parent_hash: B256,
    leg_count: Quantity,
    legs: &'a [Leg],
    #[serde(skip_serializing_if = "Option::is_none")]
    submission: Option<&'a Submission>,
}

/// `submission` may have only a page of the block's `leg_count` legs.
pub fn commit(submission: &Submission, leg_count: usize, is_whole: bool) -> CommitView<'_> {
    let Submission { header, legs, .. } = submission;
    let (number, hash, parent_hash) = (header.number.into(), header.hash(), header.parent_hash);
    CommitView {
        number,
        hash,
        parent_hash,
        leg_count: Quantity(leg_count as u128),
        legs,
        submission: is_whole.then_some(submission),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantity_has_no_leading_zero() {
        for number in (0..128).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u128::MAX]) {
            assert_eq!(render(&Quantity(number)).get(), format!("\"{number:#x}\""));
        }
    }
}
