//! How the ledger's records look as JSON.

use std::{borrow::Cow, collections::BTreeMap};

use alloy_primitives::{Address, B256};
use kestrel_protocol::{
    Leg, PaymentDetails, PublicKey, Submission,
    mandates::{Mandates, StandIns},
};
use serde::{Serialize, Serializer};
use serde_json::{Value, json, value::RawValue};

use crate::rules::{
    About, Allocation, BankId, Bar, Closure, Kind, Ledger, LegFacts, Movement, Numbering, Party,
    Payee, Registry, SettledLeg, Settlement, Stage, State, Update,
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
        serializer.collect_str(&format_args!("{:#x}", self.0))
    }
}

pub fn balance(bank: BankId, ledger: &Ledger) -> Value {
    let account = ledger.account(bank);
    let mut view = json!({
        "bank": ledger.registry().name(Party::Bank(bank)),
        "free": Quantity(account.free),
        "allocated": Quantity(account.allocated),
        "frozen": account.frozen,
    });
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

fn sides<'a>(movement: &Movement, registry: &'a Registry) -> [Option<&'a str>; 2] {
    [movement.payer(), movement.recipient()].map(|bank| Some(registry.name(Party::Bank(bank?))))
}

pub fn requests(ledger: &Ledger) -> Value {
    let view = |request| movement(request, Stage::Pending, ledger.registry());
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
}

pub fn allocation_or_deposit(id: B256, found: &Allocation, registry: &Registry) -> Box<RawValue> {
    if found.payee != Payee::Backing {
        return render(&allocation(id, found, registry));
    }
    render(&DepositView {
        id,
        bank: registry.name(Party::Bank(found.owner)),
        wallet: found.drawer.address,
        amount: Quantity(found.opening_amount),
        state: state_name(found.state(), found.payee),
        closes_by: closes_by(found),
    })
}

fn closes_by(allocation: &Allocation) -> Option<Quantity> {
    (allocation.state() == State::Closing).then_some(allocation.closes_by_ms.into())
}

fn recipient(payee: Payee, registry: &Registry) -> Option<&str> {
    match payee {
        Payee::Bank(bank) => Some(registry.name(Party::Bank(bank))),
        Payee::Backing => None,
    }
}

fn state_name(state: State, payee: Payee) -> &'static str {
    match (payee, state) {
        (Payee::Backing, State::Live) => "open",
        (Payee::Backing, State::Spent) => "claimed",
        (Payee::Backing, State::Revoked) => "cancelled",
        _ => state.into(),
    }
}

fn kind_name(kind: Kind, payee: Payee) -> &'static str {
    match (payee, kind) {
        (Payee::Backing, Kind::Created) => "deposit_created",
        (Payee::Backing, Kind::Closing) => "deposit_closing",
        (Payee::Backing, Kind::Revoked) => "deposit_cancelled",
        (Payee::Backing, Kind::Settled) => "deposit_claimed",
        _ => kind.into(),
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

#[derive(Serialize)]
pub struct UpdatePage<'a> {
    pub updates: Vec<UpdateView<'a>>,
    pub last: Quantity,
    /// Once the numbers have jumped: the one after which they have no gaps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base: Option<Quantity>,
}

#[serde_with::skip_serializing_none]
#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct UpdateView<'a> {
    seq: Quantity,
    time: Quantity,
    kind: &'static str,
    amount: Quantity,
    free: Option<Quantity>,
    allocated: Option<Quantity>,
    backing: Option<Quantity>,
    id: Option<B256>,
    owner: Option<&'a str>,
    recipient: Option<&'a str>,
    state: Option<&'static str>,
    remaining: Option<Quantity>,
    leg: Option<B256>,
    wallet: Option<Address>,
    transaction: Option<B256>,
    block_number: Option<Quantity>,
    details: Option<Cow<'a, PaymentDetails>>,
    requested: Option<Quantity>,
    by: Option<&'a str>,
    party: Option<&'a str>,
    participant: Option<&'a str>,
    builder: Option<&'a str>,
    generation: Option<Quantity>,
    previous: Option<Quantity>,
    day: Option<String>,
}

/// `updates` are `party`'s, starting just past the place `after`.
pub fn updates<'a>(
    party: Party,
    numbering: &Numbering,
    after: u64,
    updates: &'a [Update],
    registry: &'a Registry,
) -> Vec<UpdateView<'a>> {
    let numbered = updates.iter().enumerate();
    numbered
        .map(|(index, each)| {
            update(party, numbering.number(after + 1 + index as u64), each, registry)
        })
        .collect()
}

fn update<'a>(
    party: Party,
    seq: u64,
    update: &'a Update,
    registry: &'a Registry,
) -> UpdateView<'a> {
    let is_bank = matches!(party, Party::Bank(_));
    let view = UpdateView {
        seq: seq.into(),
        time: update.time_ms.into(),
        kind: update.kind.into(),
        amount: Quantity(update.amount),
        free: is_bank.then_some(Quantity(update.free)),
        allocated: is_bank.then_some(Quantity(update.allocated)),
        backing: (!is_bank).then_some(Quantity(update.free)),
        // A bank that is admitted after a restore begins in that generation's range.
        previous: (is_bank && update.kind == Kind::BankAdded && seq > 1).then_some(Quantity(0)),
        ..UpdateView::default()
    };
    match update.about {
        About::Allocation { id, owner, payee, state, remaining, ref leg } => UpdateView {
            kind: kind_name(update.kind, payee),
            id: Some(id),
            owner: Some(registry.name(Party::Bank(owner))),
            recipient: recipient(payee, registry),
            state: Some(state_name(state, payee)),
            remaining: Some(Quantity(remaining)),
            ..settled_leg(leg, view)
        },
        About::Movement(ref movement, by) => {
            let ([owner, recipient], terms) = (sides(movement, registry), &movement.terms);
            let details = |reference| PaymentDetails { reference, beneficiary: String::new() };
            UpdateView {
                id: Some(movement.id),
                owner,
                recipient,
                details: terms.reference.clone().map(details).map(Cow::Owned),
                requested: (update.amount == 0).then_some(Quantity(terms.amount)),
                by: Some(registry.name(by)),
                ..view
            }
        }
        About::Party(party) => UpdateView { party: Some(registry.name(party)), ..view },
        About::Confirmer(ref name) => UpdateView { participant: Some(name), ..view },
        About::Builder(ref name) => UpdateView { builder: Some(name), ..view },
        About::Restore { generation, previous, block } => UpdateView {
            generation: Some(generation.into()),
            previous: Some(previous.into()),
            block_number: Some(block.into()),
            ..view
        },
        About::Day { date, block } => {
            UpdateView { day: Some(date.to_string()), block_number: Some(block.into()), ..view }
        }
        About::Block(number) => UpdateView { block_number: Some(number.into()), ..view },
    }
}

fn settled_leg<'a>(leg: &'a SettledLeg, view: UpdateView<'a>) -> UpdateView<'a> {
    let Some(LegFacts { id, block_number, wallet, tx, details }) = leg.facts() else { return view };
    let (block_number, details) = (Some(block_number.into()), details.map(Cow::Borrowed));
    UpdateView { leg: Some(id), wallet, transaction: tx, block_number, details, ..view }
}
