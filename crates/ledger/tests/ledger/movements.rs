//! Transfers, pay-ins and pay-outs, the second officer, and retiring a bank.

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Action, Command, CommandError, Done, Edit, Kind, NewToken, Outcome, Party, Payment, Request,
    Retirement, token_hash,
};
use kestrel_protocol::{Amount, encoding::Extensible, genesis::TOTAL_SUPPLY};
use kestrel_raft::Machine;

use crate::{
    blocks::{self, CIRCULATION, OPENING_CASH},
    version_3::under_version_3,
    version_4::{activate, under_version_4},
    world::{World, leg},
};

pub fn with_approver() -> World {
    let mut world = World::load_with(&blocks::genesis(), &["approver"], Default::default());
    world.pass(1_000);
    world.execute(Command::BeginVersion3);
    activate(&mut world);
    world.settle(&[]);
    world
}

pub fn terms(world: &World, bank: &str, amount: Amount) -> Extensible<Payment> {
    Payment { bank: world.bank(bank), amount, reference: Some("Müller".into()) }.into()
}

fn transfer(world: &mut World, payer: &str, recipient: &str, amount: Amount) -> Outcome {
    world.write(payer, Action::Transfer(terms(world, recipient, amount)))
}

pub type Direction = fn(Extensible<Payment>) -> Action;

pub fn request(
    world: &mut World,
    way: Direction,
    bank: &str,
    amount: Amount,
) -> Result<B256, CommandError> {
    match world.write("operator", way(terms(world, bank, amount)))? {
        Done::Movement(movement, _) => Ok(movement.id),
        other => panic!("{other:?}"),
    }
}

pub fn approve(world: &mut World, party: &str, id: B256) -> Outcome {
    world.write(party, Action::Approve(Request { id }.into()))
}

fn retire(world: &mut World, name: &str) -> Outcome {
    world.write("operator", Action::RetireBank(Retirement { bank: world.bank(name) }.into()))
}

#[test]
fn a_transfer_moves_free_cash_once_and_a_refused_one_moves_none() {
    assert_eq!(
        transfer(&mut under_version_3(), "alder", "birch", 1),
        Err(CommandError::NotActivated)
    );
    let mut world = with_approver();
    world.live(OPENING_CASH - 10, None);
    world.freeze("cedar", true);
    for (payer, recipient, amount, refusal) in [
        ("alder", "birch", 11, CommandError::InsufficientFunds { free: 10 }),
        ("alder", "birch", 0, CommandError::ZeroAmount),
        ("alder", "alder", 1, CommandError::SameBank),
        ("alder", "cedar", 1, CommandError::RecipientFrozen),
        ("cedar", "alder", 1, CommandError::BankFrozen),
        ("operator", "alder", 1, CommandError::Forbidden),
    ] {
        assert_eq!(transfer(&mut world, payer, recipient, amount), Err(refusal));
    }
    let action = Action::Transfer(terms(&world, "birch", 4));
    let [first, again] = [(); 2].map(|()| world.write_as("alder", "once", action.clone()).unwrap());
    assert_eq!(first, again);
    assert_eq!(["alder", "birch"].map(|name| world.account(name).free), [6, OPENING_CASH + 4]);
    assert_eq!(world.story("alder", 2), [(Kind::TransferSent, 4)]);
    assert_eq!(world.story("birch", 2), [(Kind::TransferReceived, 4)]);
}

#[test]
fn neither_officer_can_pay_cash_in_alone() {
    assert_eq!(
        request(&mut under_version_4(), Action::PayIn, "alder", 1),
        Err(CommandError::NoApprover)
    );
    let mut world = with_approver();
    let id = request(&mut world, Action::PayIn, "alder", 7).unwrap();
    world.reload();
    assert_eq!(approve(&mut world, "operator", id), Err(CommandError::NotApprover));
    assert_eq!(approve(&mut world, "alder", id), Err(CommandError::Forbidden));
    for (party, action) in [
        ("operator", Action::RotateToken(Party::Approver, token_hash("mine"))),
        ("approver", Action::RotateToken(Party::Operator, token_hash("mine"))),
        ("approver", Action::PayIn(terms(&world, "alder", 7))),
    ] {
        assert_eq!(world.write(party, action), Err(CommandError::Forbidden));
    }
    assert_eq!(world.account("alder").free, OPENING_CASH);

    approve(&mut world, "approver", id).unwrap();
    world.reload();
    assert_eq!(approve(&mut world, "approver", id), Err(CommandError::RequestMissing));
    assert_eq!(world.story("alder", 0), [(Kind::PaidIn, 7)]);
}

#[test]
fn a_request_is_judged_again_when_it_is_approved() {
    let mut world = with_approver();
    let room = TOTAL_SUPPLY - 3 * OPENING_CASH - CIRCULATION;
    assert_eq!(
        request(&mut world, Action::PayIn, "cedar", room + 1),
        Err(CommandError::TooMuchCash)
    );
    let [first, second] =
        [(); 2].map(|()| request(&mut world, Action::PayIn, "cedar", room).unwrap());
    approve(&mut world, "approver", first).unwrap();
    assert_eq!(approve(&mut world, "approver", second), Err(CommandError::TooMuchCash));

    let out = request(&mut world, Action::PayOut, "alder", OPENING_CASH).unwrap();
    transfer(&mut world, "alder", "birch", OPENING_CASH).unwrap();
    assert_eq!(
        approve(&mut world, "approver", out),
        Err(CommandError::InsufficientFunds { free: 0 })
    );
    assert_eq!(retire(&mut world, "alder"), Err(CommandError::BankInUse));
    world.write("approver", Action::CancelRequest(Request { id: out }.into())).unwrap();
    assert_eq!(approve(&mut world, "approver", out), Err(CommandError::RequestMissing));

    (1..1_024).for_each(|_| _ = request(&mut world, Action::PayOut, "birch", 1).unwrap());
    world.reload();
    assert_eq!(request(&mut world, Action::PayOut, "birch", 1), Err(CommandError::TooManyRequests));
}

#[test]
fn a_pay_out_that_a_restore_undid_can_be_made_again_before_banks_are_let_in() {
    let mut restored = with_approver();
    let lost = request(&mut restored.clone(), Action::PayOut, "alder", 5).unwrap();
    restored.builder.is_recovering = true;
    restored.ledger.go_on_by_force(Some(1), 5, &mut restored.tables);
    let again = request(&mut restored, Action::PayOut, "alder", 5).unwrap();
    assert_eq!(approve(&mut restored, "approver", lost), Err(CommandError::RequestMissing));
    approve(&mut restored, "approver", again).unwrap();
    assert_eq!(transfer(&mut restored, "alder", "birch", 1), Err(CommandError::ClosedForReview));
    assert_eq!(restored.account("alder").free, OPENING_CASH - 5);
}

#[test]
fn a_bank_retires_only_with_nothing_left_and_then_nothing_reaches_it() {
    let mut world = with_approver();
    let id = world.live(9, None);
    world.pass(2_000);
    world.hold(&[leg(1, id, 2)]).unwrap();
    world.edit("alder", id, Edit::Revoke).unwrap();
    transfer(&mut world, "birch", "cedar", OPENING_CASH).unwrap();
    assert_eq!(retire(&mut world, "birch"), Err(CommandError::BankInUse), "a leg is on its way");
    world.commit();
    assert_eq!(retire(&mut world, "birch"), Err(CommandError::BankHasCash));
    transfer(&mut world, "birch", "cedar", 2).unwrap();
    retire(&mut world, "birch").unwrap();
    world.reload();

    let refusals = [
        transfer(&mut world, "alder", "birch", 1).err(),
        transfer(&mut world, "birch", "alder", 1).err(),
        world.write("alder", world.offer(1, None)).err(),
        request(&mut world, Action::PayIn, "birch", 1).err(),
    ];
    assert_eq!(refusals, [Some(CommandError::BankRetired); 4]);
}

#[test]
fn a_bank_replaces_its_own_token_a_bounded_number_of_times_a_day() {
    let (mut world, mut current) = (with_approver(), token_hash("alder"));
    let mut rotate = |world: &mut World, number: u8| {
        let hash = B256::repeat_byte(number);
        let mut write = world.command("alder", Action::RotateOwnToken(NewToken { hash }.into()));
        write.token_hash = current;
        world.try_write(write.clone());
        write.first_outcome(&world.tables).unwrap().map(|_| current = hash)
    };
    (0..24).for_each(|number| rotate(&mut world, number).unwrap());
    world.reload();
    assert_eq!(rotate(&mut world, 24), Err(CommandError::TooManyRotations));
    world.pass(86_400_000);
    rotate(&mut world, 24).unwrap();
    assert_eq!(transfer(&mut world, "alder", "birch", 1), Err(CommandError::Unauthenticated));
}
