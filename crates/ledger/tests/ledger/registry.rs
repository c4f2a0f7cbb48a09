//! Banks that are admitted after genesis.

use kestrel_ledger::rules::{
    Action, CommandError, Done, Edit, Expiry, Kind, NUMBERS_PER_GENERATION, NewBank, Outcome,
    Party, SourceFeed, token_hash,
};
use kestrel_protocol::encoding::Extensible;
use kestrel_raft::Machine;
use serde_json::json;

use crate::{
    blocks::{self, BANKS},
    group::Group,
    version_3::under_version_3,
    version_4::under_version_4,
    world::{World, made},
};

pub fn admission(name: &str, token: &str) -> Action {
    Action::AddBank(Extensible::from(NewBank { name: name.into(), token_hash: token_hash(token) }))
}

fn add(world: &mut World, name: &str) -> Outcome {
    world.write("operator", admission(name, name))
}

#[test]
fn a_bank_whose_name_sorts_first_moves_no_other_and_can_be_paid() {
    let mut world = under_version_4();
    let ids = BANKS.map(|name| world.bank(name));
    let mut feed = SourceFeed::new(Default::default());
    feed.next(&world.ledger);
    add(&mut world, "acacia").unwrap();
    assert!(!feed.is_current(&world.ledger));
    assert_eq!(feed.next(&world.ledger).banks.unwrap()[3].name, "acacia");
    world.reload();
    assert_eq!(BANKS.map(|name| world.bank(name)), ids);

    let (recipient, drawer) = (world.bank("acacia"), None.into());
    let offer = Action::CreateAllocation { recipient, amount: 9, drawer, expiry: Expiry::Never };
    let id = made(world.write("alder", offer).unwrap()).0;
    world.edit("acacia", id, Edit::Accept).unwrap();
    world.pass(2_000);
    world.settle(&[blocks::withdrawal(1, id, "acacia", 7)]);
    world.reload();
    assert_eq!(world.account("acacia").free, 7);
    let kinds = Vec::from_iter(world.story("acacia", 0).into_iter().map(|(kind, _)| kind));
    assert_eq!(kinds, [Kind::BankAdded, Kind::Created, Kind::Accepted, Kind::Settled]);
}

#[test]
fn an_admission_applies_once_and_a_refused_one_takes_no_id() {
    assert_eq!(add(&mut under_version_3(), "acacia"), Err(CommandError::NotActivated));
    let mut world = under_version_4();
    for name in ["alder", "operator", "builder"] {
        assert_eq!(world.write("operator", admission(name, "new")), Err(CommandError::NameInUse));
    }
    for name in ["", " elm", "elm ", "el\nm", "Müller", &"e".repeat(65)] {
        assert_eq!(add(&mut world, name), Err(CommandError::InvalidName), "{name:?}");
    }
    assert_eq!(world.write("operator", admission("elm", "birch")), Err(CommandError::TokenInUse));
    assert_eq!(world.write("alder", admission("elm", "elm")), Err(CommandError::Forbidden));
    for _ in 0..2 {
        let done = world.write_as("operator", "once", admission("elm", "elm"));
        assert_eq!(done, Ok(Done::BankAdded(world.bank("elm"))));
        assert_eq!(world.ledger.registry().banks().len(), BANKS.len() + 1);
    }
}

#[test]
fn the_registry_takes_ten_thousand_banks_and_no_more() {
    let mut world = under_version_4();
    for number in BANKS.len()..10_000 {
        add(&mut world, &format!("bank {number}")).unwrap();
    }
    world.reload();
    assert_eq!(add(&mut world, "elm"), Err(CommandError::TooManyBanks));
}

#[test]
fn a_restore_undoes_a_later_admission_and_no_update_number_comes_twice() {
    let mut restored = under_version_4();
    let mut lost = restored.clone();
    add(&mut lost, "elm").unwrap();
    restored.ledger.go_on_by_force(Some(1), 5, &mut restored.tables);
    let freeze = Action::SetFrozen(lost.bank("elm"), true);
    assert_eq!(restored.write("operator", freeze), Err(CommandError::UnknownBank));

    add(&mut restored, "elm").unwrap();
    restored.reload();
    let numbering = restored.ledger.numbering(Party::Bank(restored.bank("elm")));
    assert_eq!(numbering.number(1), NUMBERS_PER_GENERATION + 1);
    assert_eq!(numbering.place(1).unwrap_err().resume_after, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_replica_knows_a_bank_as_soon_as_one_has_admitted_it() {
    let group = Group::start().await;
    // Each call goes to the next replica, whose copy of the registry is from the round before.
    for round in 0..20 {
        let name = format!("bank {round}");
        let terms = json!({ "bank": name, "tokenHash": token_hash(&name) });
        assert_eq!(group.write("operator", "addBank", terms).await, json!({ "bank": name }));
        let offer = json!({ "recipient": name, "amount": "0x1", "drawer": "any" });
        let id = group.write("alder", "createAllocation", offer).await["id"].take();
        let accepted = group.write(&name, "acceptAllocation", json!({ "id": id })).await;
        assert_eq!(accepted["recipient"], name);
        let first = group.read(&name, "getUpdates", json!({})).await["updates"][0].take();
        assert_eq!((&first["kind"], &first["party"]), (&json!("bank_added"), &json!(name)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_updates_of_a_bank_admitted_after_a_recovery_show_no_gap() {
    let group = Group::start().await;
    crate::reviewing::reopen(&group, crate::reviewing::close(&group).await).await;
    group
        .write("operator", "addBank", json!({ "bank": "elm", "tokenHash": token_hash("elm") }))
        .await;
    let first =
        group.read("operator", "getUpdates", json!({ "bank": "elm" })).await["updates"][0].take();
    assert!(first["seq"] != "0x1" && first["previous"] == "0x0", "{first}");
    let listed = group.read("operator", "listBanks", json!({ "positions": true })).await;
    assert_eq!(listed["banks"][BANKS.len()]["last"], first["seq"]);
}
