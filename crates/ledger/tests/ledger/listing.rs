//! A page of allocations or deposits shows one moment.

use std::{cell::Cell, collections::BTreeSet};

use alloy_primitives::{Address, U64, keccak256};
use futures::future::join_all;
use kestrel_ledger::rules::{Edit, State};
use kestrel_protocol::{Answer, Role};
use serde_json::{Value, json};

use crate::{
    group::{Group, TIMEOUT, offer, request},
    world::{World, leg, made},
};

/// Another bank's allocations make a search of the book take longer.
async fn fill_the_book(group: &Group) {
    for _ in 0..40 {
        let one = |_| request("createAllocation", json!([group.command(offer())]));
        group.post(Some("cedar"), Value::from_iter((0..500).map(one)).to_string()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_page_shows_a_change_to_only_some_of_the_allocations_that_it_made_at_once() {
    const LISTED: usize = 64;
    let group = Group::start().await;
    fill_the_book(&group).await;
    let ids = join_all((0..LISTED).map(|_| group.live())).await;
    let (ledger, is_done) = (group.builder().group(Role::Ledger), Cell::new(false));
    let mut builder = group.list(&[]).await;

    let hold_one_of_each = async {
        let mut references = 0..;
        for _ in 0..100 {
            let legs =
                Vec::from_iter(ids.iter().zip(&mut references).map(|(id, n)| leg(n, *id, 1)));
            let asked = vec![(builder.legs(0, &legs), Answer::Held)];
            let call = builder.call(asked);
            let mut reply = ledger.call(&call, TIMEOUT).await.unwrap();
            // A call that was sent twice finds its own entries in the list, and is stale.
            reply.answers = vec![Answer::Held];
            builder.on_reply(call, &reply);
        }
        is_done.set(true);
    };
    let list = async |filter: &Value| {
        let mut seen = BTreeSet::new();
        while !is_done.get() {
            let page = group.read("alder", "listAllocations", filter.clone()).await;
            let page = page["allocations"].as_array().unwrap();
            let held = BTreeSet::from_iter(page.iter().map(|it| it["held"].to_string()));
            assert_eq!((page.len(), held.len()), (LISTED, 1), "{filter}: {held:?}");
            seen.extend(held);
        }
        seen
    };
    let filters = [json!({}), json!({ "state": "live" })];
    let listers = join_all(filters.iter().cycle().take(8).map(list));
    let ((), seen) = tokio::join!(hold_one_of_each, listers);
    assert!(seen.iter().flatten().collect::<BTreeSet<_>>().len() > 1);
}

#[test]
fn what_changed_during_a_search_is_read_with_what_it_found() {
    let mut world = World::new();
    let create = |world: &mut World| made(world.write("alder", world.offer(5, None)).unwrap()).0;
    let [found, revoked, accepted, _other] = [(); 4].map(|()| create(&mut world));
    let closing = world.live(5, None);
    world.hold(&[leg(1, closing, 1)]).unwrap();
    let version = world.ledger.sources_version();

    world.edit("alder", revoked, Edit::Revoke).unwrap();
    world.edit("birch", accepted, Edit::Accept).unwrap();
    world.edit("alder", closing, Edit::Revoke).unwrap();
    let created = create(&mut world);
    world.live_from("cedar", 5);
    let now = world.ledger.relisting(world.bank("alder"), [found, revoked].into_iter(), version);
    let mut now = Vec::from_iter(now.unwrap().map(|(_, id, it)| (id, it.state())));
    now.dedup();
    let (offered, live) = (State::Offered, State::Live);
    assert_eq!(
        now,
        [(found, offered), (accepted, live), (closing, State::Closing), (created, offered)]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_can_name_a_bank_that_was_admitted_during_its_search() {
    let group = Group::start().await;
    fill_the_book(&group).await;
    let is_done = Cell::new(false);
    let admit_and_offer = async {
        for number in 0..300 {
            let bank = format!("new-{number}");
            let admission = json!({ "bank": bank, "tokenHash": keccak256(&bank) });
            group.write("operator", "addBank", admission).await;
            let mut terms = offer();
            terms["recipient"] = bank.into();
            group.write("birch", "createAllocation", terms).await;
        }
        is_done.set(true);
    };
    let list = async |filter: &Value| {
        while !is_done.get() {
            let page = group.read("birch", "listAllocations", filter.clone()).await;
            for (number, offer) in page["allocations"].as_array().unwrap().iter().enumerate() {
                assert_eq!(offer["recipient"], format!("new-{number}"));
            }
        }
    };
    // Each search passes over all that the bank has been offered.
    let filters = [json!({ "role": "owner" }), json!({ "role": "owner", "state": "offered" })];
    tokio::join!(admit_and_offer, join_all(filters.iter().cycle().take(8).map(list)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_of_open_deposits_shows_one_moment() {
    let group = Group::start().await;
    for _ in 0..5 {
        fill_the_book(&group).await;
    }
    let is_done = Cell::new(false);
    let deposit_in_turn = async {
        for amount in 1..=300u64 {
            let terms = json!({ "wallet": Address::repeat_byte(7), "amount": U64::from(amount), "reference": "rent" });
            group.write("alder", "createDeposit", terms).await;
        }
        is_done.set(true);
    };
    let list = async |_| {
        while !is_done.get() {
            let filter = json!({ "state": "open", "limit": U64::from(500) });
            let page = group.read("alder", "listDeposits", filter).await;
            let amount = |it: &Value| it["amount"].as_str().unwrap().parse::<U64>().unwrap();
            let amounts = Vec::from_iter(page["deposits"].as_array().unwrap().iter().map(amount));
            let mut deposits = page["deposits"].as_array().unwrap().iter();
            assert!(deposits.all(|it| it["reference"] == "rent"), "a deposit lacks its reference");
            let newest = amounts.iter().max().map_or(0, U64::to::<usize>);
            assert_eq!(amounts.len(), newest, "a page lacks a deposit from before its newest");
        }
    };
    tokio::join!(deposit_in_turn, join_all((0..8).map(list)));
}
