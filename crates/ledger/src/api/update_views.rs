//! How a party's updates look as JSON.

use std::borrow::Cow;

use alloy_primitives::{Address, B256};
use kestrel_protocol::PaymentDetails;
use serde::Serialize;

use super::views::{Quantity, recipient, sides, state_name};
use crate::rules::{
    About, Denials, Kind, LegFacts, Memo, Numbering, Party, Payee, Registry, Returned, SettledLeg,
    Update,
};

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
    last_block_number: Option<Quantity>,
    cause: Option<&'static str>,
    details: Option<Cow<'a, PaymentDetails>>,
    requested: Option<Quantity>,
    by: Option<&'a str>,
    party: Option<&'a str>,
    participant: Option<&'a str>,
    builder: Option<&'a str>,
    generation: Option<Quantity>,
    previous: Option<Quantity>,
    day: Option<String>,
    name: Option<&'a str>,
    reason: Option<&'a str>,
    count: Option<Quantity>,
    return_of: Option<B256>,
    returned: Option<Quantity>,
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
            let seq = numbering.number(after + 1 + index as u64);
            let time = each.time_ms.max(numbering.restored_ms(seq)).into();
            UpdateView { time, ..update(party, seq, each, registry) }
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
        kind: update.kind.into(),
        amount: Quantity(update.amount),
        free: is_bank.then_some(Quantity(update.free)),
        allocated: is_bank.then_some(Quantity(update.allocated)),
        backing: (!is_bank).then_some(Quantity(update.free)),
        // A bank that is admitted after a restore begins in that generation's range.
        previous: (is_bank && update.kind == Kind::BankAdded && seq > 1).then_some(Quantity(0)),
        ..UpdateView::default()
    };
    let view = with_subject(view, &update.about, update, registry);
    // Every other update names the bank as an owner, a recipient or a party already.
    let is_own = matches!(
        update.about,
        About::Day { .. }
            | About::Reader(_)
            | About::Return { .. }
            | About::Denials(Denials { named: None, .. })
    );
    UpdateView { party: view.party.or(is_own.then(|| registry.name(party))), ..view }
}

fn with_subject<'a>(
    view: UpdateView<'a>,
    about: &'a About,
    update: &Update,
    registry: &'a Registry,
) -> UpdateView<'a> {
    let bank_name = |bank| Some(registry.name(Party::Bank(bank)));
    match *about {
        About::Allocation { id, owner, payee, state, remaining, ref leg } => UpdateView {
            kind: kind_name(update.kind, payee),
            id: Some(id),
            owner: bank_name(owner),
            recipient: recipient(payee, registry),
            state: Some(state_name(state, payee)),
            remaining: Some(Quantity(remaining)),
            ..settled_leg(leg, view)
        },
        About::Movement(ref movement, by) => {
            let ([owner, recipient], terms) = (sides(movement, registry), &movement.terms);
            UpdateView {
                id: Some(movement.id),
                owner,
                recipient,
                details: terms.reference.as_deref().map(details),
                requested: (update.amount == 0).then_some(Quantity(terms.amount)),
                by: Some(registry.name(by)),
                ..view
            }
        }
        About::WithMemo(ref about, ref memo) => {
            let view = with_subject(view, about, update, registry);
            match &**memo {
                Memo::Reference(reference) => {
                    UpdateView { details: Some(details(reference)), ..view }
                }
                Memo::Return(returned) => with_return(view, returned),
            }
        }
        About::Return { id, by, wallet, amount, ref returned } => {
            let (id, wallet, amount) = (Some(id), Some(wallet), Some(Quantity(amount)));
            UpdateView {
                id,
                by: bank_name(by),
                wallet,
                returned: amount,
                ..with_return(view, returned)
            }
        }
        About::Denials(Denials { ref named, count, block }) => {
            let view =
                UpdateView { count: Some(count.into()), block_number: Some(block.into()), ..view };
            let Some((allocation, reason)) = named else { return view };
            UpdateView {
                reason: Some(reason.code()),
                ..with_subject(view, allocation, update, registry)
            }
        }
        About::Takeover { id, bank, by } => {
            UpdateView { id: Some(id), party: bank_name(bank), by: Some(registry.name(by)), ..view }
        }
        About::Order { id, by } => UpdateView { id: Some(id), by: Some(registry.name(by)), ..view },
        About::Reader(ref name) => UpdateView { name: Some(name), ..view },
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
        About::Loss { first_block, last_block, cause } => UpdateView {
            block_number: Some(first_block.into()),
            last_block_number: Some(last_block.into()),
            cause: Some(cause.into()),
            ..view
        },
        About::Block(number) => UpdateView { block_number: Some(number.into()), ..view },
    }
}

fn details(reference: &str) -> Cow<'static, PaymentDetails> {
    Cow::Owned(PaymentDetails { reference: reference.into(), beneficiary: String::new() })
}

fn with_return<'a>(view: UpdateView<'a>, returned: &'a Returned) -> UpdateView<'a> {
    UpdateView { return_of: Some(returned.withdrawal), reason: Some(&returned.reason), ..view }
}

fn settled_leg<'a>(leg: &'a SettledLeg, view: UpdateView<'a>) -> UpdateView<'a> {
    let Some(LegFacts { id, block_number, wallet, tx, details }) = leg.facts() else { return view };
    let (block_number, details) = (Some(block_number.into()), details.map(Cow::Borrowed));
    UpdateView { leg: Some(id), wallet, transaction: tx, block_number, details, ..view }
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
