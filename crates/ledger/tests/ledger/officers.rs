//! Who may do what: takeovers, appointments, read-only tokens, and the record of acts.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Action, Appointment, CommandError, Deed, Done, Kind, NewReader, NewToken, Outcome, Party,
    ReaderName, Request, Stage, Written, read_acts, token_hash,
};
use kestrel_raft::Machine;
use serde_json::json;

use crate::{
    blocks::OPENING_CASH,
    group::{Group, offer},
    movements::{approve, request, with_approver},
    version_4::under_version_4,
    world::World,
};

fn holder(world: &World, token: &str) -> Option<Party> {
    world.ledger.authenticate(token_hash(token))
}

fn take_over(world: &mut World, bank: &str, token: &str) -> Outcome {
    world.write("operator", Action::RotateToken(Party::Bank(world.bank(bank)), token_hash(token)))
}

fn pending(outcome: Outcome) -> B256 {
    match outcome {
        Ok(Done::Takeover(takeover, Stage::Pending)) => takeover.id,
        other => panic!("{other:?}"),
    }
}

pub fn reader(name: &str, token: &str) -> Action {
    Action::AddReader(NewReader { name: name.into(), token_hash: token_hash(token) }.into())
}

fn restore(world: &mut World) {
    world.builder.is_recovering = true;
    world.ledger.go_on_by_force(Some(1), 5, &mut world.tables);
}

#[test]
fn a_banks_token_is_taken_over_only_with_the_second_officer() {
    let mut world = with_approver();
    let alder = Some(Party::Bank(world.bank("alder")));
    assert_eq!(take_over(&mut world, "alder", "birch"), Err(CommandError::TokenInUse));
    let [first, second] = [(); 2].map(|()| pending(take_over(&mut world, "alder", "new")));
    world.reload();
    assert_eq!(approve(&mut world, "operator", first), Err(CommandError::NotApprover));
    assert_eq!([holder(&world, "alder"), holder(&world, "new")], [alder, None]);

    approve(&mut world, "approver", first).unwrap();
    assert_eq!([holder(&world, "alder"), holder(&world, "new")], [None, alder]);
    assert_eq!(approve(&mut world, "approver", second), Err(CommandError::TokenInUse));
    world.write("approver", Action::CancelRequest(Request { id: second }.into())).unwrap();
    let told = [
        Kind::TakeoverRequested,
        Kind::TakeoverRequested,
        Kind::TokenRotated,
        Kind::RequestCancelled,
    ];
    assert_eq!(world.story("alder", 0), told.map(|kind| (kind, 0)));
}

#[test]
fn an_upgraded_chain_has_one_officer_until_it_appoints_the_second() {
    let mut world = under_version_4();
    assert!(matches!(take_over(&mut world, "cedar", "at once"), Ok(Done::TokenRotated(_))));
    let appoint = |officer| {
        Action::AppointOfficer(Appointment { officer, token_hash: token_hash("approver") }.into())
    };
    assert_eq!(world.write("alder", appoint(Party::Approver)), Err(CommandError::Forbidden));
    let as_a_bank = appoint(Party::Bank(world.bank("alder")));
    assert_eq!(world.write("operator", as_a_bank), Err(CommandError::Forbidden));
    world.write("operator", appoint(Party::Approver)).unwrap();
    world.reload();
    pending(take_over(&mut world, "birch", "later"));
    let id = request(&mut world, Action::PayIn, "alder", 7).unwrap();
    approve(&mut world, "approver", id).unwrap();
    assert_eq!(world.account("alder").free, OPENING_CASH + 7);
}

/// The operator makes a lost pay-in again, so its first request must not come back beside it.
#[test]
fn no_request_outlives_a_restore() {
    let mut restored = with_approver();
    let pay_in = request(&mut restored, Action::PayIn, "alder", 5).unwrap();
    let takeover = pending(take_over(&mut restored, "alder", "new"));
    restore(&mut restored);
    restored.reload();
    for id in [pay_in, takeover] {
        assert_eq!(approve(&mut restored, "approver", id), Err(CommandError::RequestMissing));
    }
}

#[test]
fn read_only_tokens_are_few_and_end_with_the_token_that_made_them() {
    let mut world = with_approver();
    let reads =
        |world: &World, token| world.ledger.authenticate_reader(token_hash(token)).is_some();
    for name in ["a", "b", "c", "d"] {
        world.write("alder", reader(name, name)).unwrap();
    }
    assert_eq!(world.write("alder", reader("e", "e")), Err(CommandError::TooManyReadTokens));
    assert_eq!(world.write("birch", reader("a", "a")), Err(CommandError::TokenInUse));
    world.write("birch", reader("a", "birch's")).unwrap();
    world.write("alder", reader("a", "a2")).unwrap();
    world.reload();
    let mut write = world.command("alder", world.offer(1, None));
    write.token_hash = token_hash("b");
    assert_eq!(world.try_write(write), Written::Applied(Err(CommandError::Unauthenticated)));

    world.freeze("alder", true);
    let remove = Action::RemoveReader(ReaderName { name: "b".into() }.into());
    world.write("alder", remove.clone()).unwrap();
    assert_eq!(world.write("alder", remove), Err(CommandError::ReadTokenMissing));
    world.freeze("alder", false);
    assert_eq!(["a", "a2", "b", "c"].map(|token| reads(&world, token)), [false, true, false, true]);
    assert_eq!(world.write("alder", reader("b", "b")), Err(CommandError::TokenInUse));

    world
        .write("alder", Action::RotateOwnToken(NewToken { hash: token_hash("new") }.into()))
        .unwrap();
    world.reload();
    assert_eq!(["a2", "c", "birch's"].map(|token| reads(&world, token)), [false, false, true]);
}

#[test]
fn each_privileged_act_is_recorded_once_with_its_author_and_no_number_comes_twice() {
    let mut world = with_approver();
    world.live(5, None);
    let id = request(&mut world, Action::PayIn, "alder", 5).unwrap();
    approve(&mut world, "operator", id).unwrap_err();
    for _ in 0..2 {
        world.write_as("approver", "once", Action::Approve(Request { id }.into())).unwrap();
    }
    world.write("birch", reader("auditor", "x")).unwrap();
    world.write("birch", reader("auditor", "x")).unwrap_err();
    let mut lost = world.clone();
    lost.freeze("alder", true);
    restore(&mut world);

    let acts = Vec::from_iter(read_acts(0, &world.tables));
    let seen = acts.iter().map(|act| match &act.deed {
        Deed::Command { by, outcome, .. } => {
            format!("{} {}", world.ledger.registry().name(*by), outcome.is_ok())
        }
        deed => format!("{deed:?}"),
    });
    let commands = ["operator true", "operator false", "approver true", "birch true"];
    let expected = [&["Activated { version: 4 }"], &commands[..], &["Restored { generation: 1 }"]];
    assert_eq!(Vec::from_iter(seen), expected.concat());
    assert!(acts[5].number > read_acts(0, &lost.tables).last().unwrap().number);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_only_token_reads_all_that_its_party_can_and_changes_nothing() {
    let group = Group::start().await;
    let made = group.command(offer());
    let id = group.read("alder", "createAllocation", made.clone()).await["id"].take();
    for party in ["alder", "operator"] {
        let terms =
            json!({ "name": "auditor", "tokenHash": token_hash(&format!("{party} reads")) });
        group.write(party, "addReadToken", terms).await;
    }
    let as_reader = group.read("alder reads", "getParty", json!({})).await;
    assert_eq!(as_reader, json!({ "party": "alder", "readOnly": true }));
    for (party, method, params) in [
        ("alder", "getAllocation", json!({ "id": id })),
        ("alder", "getUpdates", json!({})),
        ("operator", "listBanks", json!({})),
        ("operator", "listActs", json!({})),
    ] {
        let read = group.read(&format!("{party} reads"), method, params.clone()).await;
        assert_eq!(read, group.read(party, method, params).await);
    }
    let new = group.command(json!({ "tokenHash": token_hash("mine") }));
    for (token, method, params) in [
        ("alder reads", "createAllocation", made),
        ("alder reads", "revokeAllocation", group.command(json!({ "id": id }))),
        ("alder reads", "rotateOwnToken", new),
        ("alder reads", "getBalance", json!({ "bank": "birch" })),
        ("operator reads", "freezeBank", group.command(json!({ "bank": "alder" }))),
        ("operator reads", "activate", json!({})),
    ] {
        for _replica in 0..3 {
            let refusal = group.send(Some(token), method, json!([params])).await.unwrap_err();
            assert_eq!(refusal["reason"], "forbidden", "{method}");
        }
    }
    group.write("alder", "removeReadToken", json!({ "name": "auditor" })).await;
    for _replica in 0..3 {
        let refusal = group.send(Some("alder reads"), "getBalance", json!([])).await.unwrap_err();
        assert_eq!(refusal["reason"], "unauthenticated");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_authority_can_sign_an_appointment_and_only_for_its_own_terms() {
    let group = Group::start().await;
    let (genesis, hash) = (group.nodes[0].genesis.hash, token_hash("second"));
    let appoint = async |signer: &str, officer: &str, signed_hash| {
        let message = Appointment::message(genesis, officer, signed_hash);
        let signature =
            group.cluster.client(signer, kestrel_protocol::Role::Operator).sign(message.as_bytes());
        let terms = json!({ "party": "approver", "tokenHash": hash, "authorization": signature });
        group.send(Some("operator"), "appointOfficer", json!([group.command(terms)])).await
    };
    let signer = Appointment::SIGNER;
    for (signer, officer, hash) in
        [("operator", "approver", hash), (signer, "operator", hash), (signer, "approver", genesis)]
    {
        assert_eq!(appoint(signer, officer, hash).await.unwrap_err()["field"], "authorization");
    }
    appoint(signer, "approver", hash).await.unwrap();
    let acts = group.read("second", "listActs", json!({})).await;
    let keys = ["act", "by", "params"];
    let terms = json!({ "party": "approver", "tokenHash": hash });
    assert_eq!(
        json!(keys.map(|key| &acts["acts"][0][key])),
        json!(["appointOfficer", "operator", terms])
    );

    // The record also has what the approver may not do.
    let freeze = json!([group.command(json!({ "bank": "birch" }))]);
    assert_eq!(
        group.send(Some("second"), "freezeBank", freeze).await.unwrap_err()["reason"],
        "forbidden"
    );
    let acts = group.read("second", "listActs", json!({})).await;
    let last = ["act", "by", "refusal"].map(|key| &acts["acts"][1][key]);
    assert_eq!(json!(last), json!(["freezeBank", "approver", "forbidden"]));
}
