//! Commands: once each, and only by the party that may give them.

use kestrel_ledger::rules::{Action, CommandError, Edit, Expiry, Party, State, token_hash};

use crate::{
    blocks::OPENING_CASH,
    world::{World, made},
};

#[test]
fn a_repeated_command_returns_its_first_result_even_if_that_was_a_refusal() {
    let mut world = World::new();
    let first = world.write_as("alder", "a", world.offer(OPENING_CASH, None));
    let refused = world.write_as("alder", "b", world.offer(1, None));
    assert_eq!(refused, Err(CommandError::InsufficientFunds { free: 0 }));
    world.edit("alder", made(first.clone().unwrap()).0, Edit::Revoke).unwrap();

    assert_eq!(world.write_as("alder", "a", world.offer(OPENING_CASH, None)), first);
    assert_eq!(world.write_as("alder", "b", world.offer(1, None)), refused);
    assert_eq!(
        world.write_as("alder", "a", world.offer(1, None)),
        Err(CommandError::CommandIdReused)
    );
    assert_eq!(world.account("alder").free, OPENING_CASH);
    assert!(world.write_as("cedar", "a", world.offer(1, None)).is_ok(), "IDs are per party");
}

#[test]
fn a_repeated_offer_with_a_lifetime_is_the_same_command() {
    let mut world = World::new();
    let (recipient, drawer, expiry) = (world.bank("birch"), None.into(), Expiry::AfterMs(500));
    let offer = Action::CreateAllocation { recipient, amount: 1, drawer, expiry };
    let first = world.write_as("alder", "a", offer.clone());
    assert_eq!(made(first.clone().unwrap()).1.expires_at_ms, Some(world.now_ms + 500));
    world.pass(1_000);
    assert_eq!(world.write_as("alder", "a", offer), first);
}

#[test]
fn each_edit_belongs_to_one_side_and_outsiders_see_no_allocation() {
    let mut world = World::new();
    let id = world.live(10, None);
    let owners = [Edit::TopUp(1), Edit::Reduce(1), Edit::Revoke].map(|edit| (edit, "birch"));
    let recipients = [Edit::Accept, Edit::WithdrawAcceptance].map(|edit| (edit, "alder"));
    for (edit, other_side) in owners.into_iter().chain(recipients) {
        for party in [other_side, "operator", "builder"] {
            assert_eq!(world.edit(party, id, edit), Err(CommandError::Forbidden));
        }
        assert_eq!(world.edit("cedar", id, edit), Err(CommandError::AllocationMissing));
    }
    assert_eq!(world.edit("alder", id, Edit::CancelDeposit), Err(CommandError::DepositMissing));
    let freeze = Action::SetFrozen(world.bank("birch"), true);
    assert_eq!(world.write("alder", freeze), Err(CommandError::Forbidden));
}

#[test]
fn an_ended_allocation_takes_no_edit() {
    let mut world = World::new();
    let [spent, revoked] = [(); 2].map(|()| world.live(10, None));
    let expired = world.live(10, Some(2_000));
    assert_eq!(world.edit("alder", spent, Edit::Reduce(10)).unwrap().state(), State::Spent);
    world.edit("alder", revoked, Edit::Revoke).unwrap();
    world.pass(1_000);
    assert_eq!(world.edit("alder", spent, Edit::TopUp(1)), Err(CommandError::AllocationSpent));
    assert_eq!(world.edit("birch", revoked, Edit::Accept), Err(CommandError::AllocationRevoked));
    assert_eq!(world.edit("alder", expired, Edit::Revoke), Err(CommandError::AllocationExpired));
    assert_eq!(world.write("alder", world.offer(1, Some(2_000))), Err(CommandError::ExpiryInPast));
    assert_eq!(world.ledger.open_count(), 0);
}

#[test]
fn a_rotated_token_stops_working_inside_the_machine() {
    let mut world = World::new();
    let alder = Party::Bank(world.bank("alder"));
    let taken = world.write("operator", Action::RotateToken(alder, token_hash("birch")));
    assert_eq!(taken, Err(CommandError::TokenInUse));
    world.write("operator", Action::RotateToken(alder, token_hash("new"))).unwrap();
    assert_eq!(world.write("alder", world.offer(1, None)), Err(CommandError::Unauthenticated));
    assert_eq!(world.ledger.authenticate(token_hash("new")), Some(alder));
}

#[test]
fn a_token_that_was_rotated_away_never_comes_back() {
    let mut world = World::new();
    world.execute(kestrel_ledger::rules::Command::BeginVersion3);
    let [alder, birch] = ["alder", "birch"].map(|name| Party::Bank(world.bank(name)));
    let mut rotate =
        |party, token| world.write("operator", Action::RotateToken(party, token_hash(token)));
    rotate(alder, "leaked").unwrap();
    rotate(alder, "new").unwrap();
    for (party, token) in [(alder, "leaked"), (alder, "alder"), (birch, "leaked")] {
        assert_eq!(rotate(party, token), Err(CommandError::TokenInUse), "{token}");
    }
}

#[test]
fn the_last_confirmer_stays() {
    let mut world = World::new();
    let mut remove = |name: &str| world.write("operator", Action::SetConfirmer(name.into(), None));
    assert!(remove("north").is_ok() && remove("south").is_ok());
    assert_eq!(remove("south"), Err(CommandError::UnknownConfirmer));
    assert_eq!(remove("west"), Err(CommandError::LastConfirmer));
}

#[test]
fn an_allocations_id_cannot_be_worked_out_without_its_owners_token() {
    let first_id = |owner| {
        let mut world = World::new();
        made(world.write(owner, world.offer(1, None)).unwrap()).0
    };
    // The chain, the time and the count of allocations are the same, and any bank can guess them.
    assert_ne!(first_id("alder"), first_id("cedar"));
}

#[test]
fn one_bank_cannot_fill_the_ledgers_memory() {
    let mut world = World::with(|params| params.limits.bank_open = 2);
    let ([first, _], offer) = ([(); 2].map(|()| world.live(1, None)), world.offer(1, None));
    assert_eq!(world.write("alder", offer.clone()), Err(CommandError::TooManyOpen));
    world.write("birch", offer.clone()).unwrap();
    world.edit("alder", first, Edit::Revoke).unwrap();
    world.write("alder", offer).unwrap();
}
