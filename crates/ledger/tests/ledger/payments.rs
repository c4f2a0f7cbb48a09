//! Refused draws, refills, returns, and deposits' references.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    About, Action, CommandError, Denials, Done, Drawer, Edit, Expiry, Kind, Outcome, Party, Return,
    Returned, State, read_proposal, read_settlement,
};
use kestrel_protocol::{Amount, Reason, Role, ledger::Verdict};
use serde_json::{Value, json};

use crate::{
    blocks::{self, OPENING_CASH, WALLET},
    group::{Group, TIMEOUT},
    version_4::under_version_4,
    world::{World, leg, made},
};

/// Each `denied` update's allocation and reason, if it names them, and its count.
pub fn denials(world: &World, bank: &str) -> Vec<(Option<(B256, Reason)>, u64)> {
    let updates = world.updates(Party::Bank(world.bank(bank)), 0).into_iter();
    let denied = updates.filter_map(|update| match update.about {
        About::Denials(Denials { named: Some((about, reason)), count, .. }) => match *about {
            About::Allocation { id, .. } => Some((Some((id, reason)), count)),
            other => panic!("{other:?}"),
        },
        About::Denials(rest) => Some((None, rest.count)),
        _ => None,
    });
    denied.collect()
}

fn refilling(world: &mut World, amount: Amount) -> B256 {
    let (recipient, drawer) = (world.bank("birch"), Drawer { refills: true, ..Drawer::default() });
    let offer = Action::CreateAllocation { recipient, amount, drawer, expiry: Expiry::Never };
    let (id, _) = made(world.write("alder", offer).unwrap());
    world.edit("birch", id, Edit::Accept).unwrap();
    id
}

/// The action that a replica would make of a request to return this withdrawal.
pub fn returning(world: &World, withdrawal: B256) -> Option<Return> {
    let settled = read_settlement(withdrawal, &world.tables)?;
    let block = read_proposal(settled.block_number, &world.tables)?.header;
    let returned = Returned { withdrawal, reason: "AC04".into(), payer: settled.owner };
    let (sender, amount) = (settled.sender, settled.amount);
    Some(Return { returned, sender, amount, block: (block.number, block.hash()) })
}

fn deposit_id(outcome: Outcome) -> B256 {
    made(outcome.unwrap()).0
}

#[test]
fn both_banks_hear_of_refused_draws_once_their_block_commits() {
    let mut world = under_version_4();
    let [small, spent] = [5, 1].map(|amount| world.live(amount, None));
    world.pass(2_000);
    world.settle(&[leg(0, spent, 1)]);
    world.pass(2_000);
    let to_cedar = blocks::withdrawal(4, small, "cedar", 1);
    for refused in
        [leg(1, small, 6), leg(2, spent, 1), leg(3, small, 7), to_cedar, leg(5, B256::ZERO, 1)]
    {
        world.hold(&[refused]).unwrap_err();
    }
    // An entry that is cut back was never a refusal.
    world.hold(&[leg(6, small, 8)]).unwrap_err();
    world.object("north", world.builder.entries.back().unwrap().2, false);
    world.reload();
    assert_eq!(denials(&world, "alder"), []);
    world.commit();

    let short = Reason::AllocationInsufficient;
    let told = [
        (Some((small, short)), 2),
        (Some((spent, short)), 1),
        (Some((small, Reason::WrongRecipient)), 1),
    ];
    assert_eq!(
        ["alder", "birch", "cedar"].map(|bank| denials(&world, bank)),
        [told.to_vec(), told.to_vec(), vec![]]
    );
}

#[test]
fn a_flood_of_refusals_adds_few_updates_and_every_one_is_counted() {
    let mut world = under_version_4();
    let ids = Vec::from_iter((0..40).map(|_| world.live(1, None)));
    for (reference, id) in (0..1_000).zip(ids.iter().cycle()) {
        world.hold(&[leg(reference, *id, 2)]).unwrap_err();
    }
    world.commit();
    let told = denials(&world, "alder");
    assert_eq!((told.len(), told[16]), (17, (None, 600)));
    assert_eq!(told.iter().map(|(_, count)| count).sum::<u64>(), 1_000);
}

#[test]
fn an_allocation_that_refills_is_never_spent_and_limits_what_is_in_flight() {
    let mut world = under_version_4();
    let id = refilling(&mut world, OPENING_CASH);
    world.edit("alder", id, Edit::Reduce(OPENING_CASH - 10)).unwrap();
    for reference in [0, 2, 4] {
        world.pass(2_000);
        world.hold(&[leg(reference, id, 10)]).unwrap();
        assert_eq!(world.hold(&[leg(reference + 1, id, 1)]), Err(Reason::AllocationInsufficient));
        world.commit();
        world.reload();
        assert_eq!((world.allocation(id).amount, world.allocation(id).state()), (10, State::Live));
    }
    assert_eq!(world.story("alder", 3)[..2], [(Kind::Settled, 10), (Kind::Refilled, 10)]);
    assert_eq!(world.account("birch").free, OPENING_CASH + 30);

    // A revocation ends the refills, also for a leg that it waits for.
    world.pass(2_000);
    world.hold(&[leg(9, id, 4)]).unwrap();
    world.edit("alder", id, Edit::Revoke).unwrap();
    world.commit();
    assert_eq!(
        (world.allocation(id).state(), world.account("alder").free),
        (State::Revoked, OPENING_CASH)
    );
}

#[test]
fn a_withdrawal_is_returned_once_unless_its_return_is_cancelled() {
    let mut world = under_version_4();
    let paid = leg(1, world.live(100, None), 7);
    world.pass(2_000);
    world.settle(std::slice::from_ref(&paid));
    let terms = returning(&world, paid.id).unwrap();
    let send_back = |world: &mut World, terms: &Return| {
        world.write("birch", Action::Return(terms.clone().into()))
    };
    let from_a_lost_block = Return { block: (terms.block.0, B256::ZERO), ..terms.clone() };
    assert_eq!(send_back(&mut world, &from_a_lost_block), Err(CommandError::WithdrawalMissing));

    let first = deposit_id(send_back(&mut world, &terms));
    world.reload();
    assert_eq!(send_back(&mut world, &terms), Err(CommandError::AlreadyReturned));
    assert!(matches!(
        world.write("birch", Action::Edit(first, Edit::CancelDeposit)),
        Ok(Done::Deposit(..))
    ));
    let second = deposit_id(send_back(&mut world, &terms));
    world.pass(2_000);
    world.hold(&[blocks::claim(second, 7)]).unwrap();
    // This cancellation loses to the claim.
    world.edit("birch", second, Edit::CancelDeposit).unwrap();
    assert_eq!(send_back(&mut world, &terms), Err(CommandError::AlreadyReturned));
    world.commit();
    world.reload();
    assert_eq!(send_back(&mut world, &terms), Err(CommandError::AlreadyReturned));

    assert_eq!((world.account("birch").free, world.account("birch").allocated), (OPENING_CASH, 0));
    let told = [Kind::Returned, Kind::ReturnCancelled, Kind::Returned, Kind::ReturnClaimed];
    assert_eq!(world.story("alder", 3), told.map(|kind| (kind, 0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_its_recipient_returns_a_withdrawal_and_both_banks_see_the_link() {
    let group = Group::start().await;
    let paid = leg(1, group.live().await, 7);
    let block = group.list(std::slice::from_ref(&paid)).await.first_block();
    assert_eq!(
        group.builder().group(Role::Ledger).call(&block, TIMEOUT).await,
        Ok(Verdict::Committed)
    );
    let terms = json!({ "commandId": "once", "id": paid.id, "reason": "AC04" });
    for (party, reason) in
        [("alder", "forbidden"), ("cedar", "withdrawal_missing"), ("operator", "forbidden")]
    {
        let refusal =
            group.send(Some(party), "returnWithdrawal", json!([terms])).await.unwrap_err();
        assert_eq!(refusal["reason"], reason);
    }
    let deposit = group.read("birch", "returnWithdrawal", terms.clone()).await;
    assert_eq!(group.read("birch", "returnWithdrawal", terms.clone()).await, deposit);
    let again = group.send(Some("birch"), "returnWithdrawal", json!([group.command(terms)])).await;
    assert_eq!(again.unwrap_err()["reason"], "already_returned");
    assert_eq!((&deposit["wallet"], &deposit["amount"]), (&json!(WALLET), &json!("0x7")));

    for (party, kind) in [("alder", "returned"), ("birch", "deposit_created")] {
        let page = group.read(party, "getUpdates", json!({ "after": "0x3" })).await;
        let link = ["kind", "id", "returnOf", "reason"].map(|key| &page["updates"][0][key]);
        assert_eq!(json!(link), json!([kind, deposit["id"], paid.id, "AC04"]));
        let withdrawal = group.read(party, "getWithdrawal", json!({ "id": paid.id })).await;
        assert_eq!(withdrawal["returnedBy"], deposit["id"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deposits_are_listed_with_their_references_by_state_and_in_pages() {
    let group = Group::start().await;
    let (mut all, _) = (Vec::new(), group.live().await);
    for index in 0..12 {
        let reference = (index % 3 > 0).then(|| format!("Gehalt {index}, Jürgen"));
        let terms = json!({ "wallet": WALLET, "amount": "0x1", "reference": reference });
        let mut deposit = group.write("alder", "createDeposit", terms).await;
        if index % 4 == 0 {
            deposit = group.write("alder", "cancelDeposit", json!({ "id": deposit["id"] })).await;
        }
        assert_eq!(deposit["reference"], json!(reference));
        all.push(deposit);
    }
    let list = async |party: &str, state: Option<&str>| {
        let (mut found, mut params) = (Vec::new(), json!({ "state": state, "limit": "0x2" }));
        loop {
            let mut page = group.read(party, "listDeposits", params.clone()).await;
            found.append(page["deposits"].as_array_mut().unwrap());
            params["cursor"] = page["cursor"].take();
            if params["cursor"].is_null() {
                return found;
            }
        }
    };
    let in_state =
        |state| Vec::<Value>::from_iter(all.iter().filter(|it| it["state"] == state).cloned());
    assert_eq!(list("alder", None).await, all);
    assert_eq!(list("alder", Some("cancelled")).await, in_state("cancelled"));
    let mut open = in_state("open");
    open.sort_by_key(|deposit| deposit["id"].to_string());
    assert_eq!(list("alder", Some("open")).await, open);
    assert!(list("birch", None).await.is_empty() && list("birch", Some("open")).await.is_empty());
}
