//! Bugs that are still open. Each test states the promise, and is expected to fail.

use kestrel_ledger::rules::{Edit, Kind};

use crate::{
    lost_orders::under_version_5,
    world::{HOLD_MS, World, leg},
};

#[test]
#[should_panic(expected = "free refusals showed the exact balance")]
fn a_drawer_cannot_learn_an_allocations_balance_without_paying() {
    const BALANCE: u128 = 4_711;
    let mut world = World::new();
    let id = world.live(BALANCE, None);
    // The second leg asks too much of another allocation, so no attempt holds or pays anything.
    let other = world.live(1, None);
    let amounts = Vec::from_iter(1..10_000);
    let mut denial = |amount| {
        let legs = [leg(1, id, amount), leg(2, other, 2)];
        world.hold(&legs).unwrap_err();
        world.ledger.judge(&legs, world.now_ms, &world.tables)
    };
    let if_it_fits = denial(1);
    let learned = amounts.partition_point(|amount| denial(*amount) == if_it_fits);
    assert_ne!(learned as u128, BALANCE, "free refusals showed the exact balance");
}

#[test]
#[should_panic(expected = "the edit still waits at its `closesBy`")]
fn a_bank_hears_of_an_edits_end_by_its_deadline_during_an_election() {
    const ELECTION_MS: u64 = 300;
    let mut world = under_version_5();
    let id = world.live(5, None);
    world.hold(&[leg(1, id, 1)]).unwrap();
    world.edit("alder", id, Edit::Revoke).unwrap();
    // No command applies from here until the deadline.
    world.pass(HOLD_MS - ELECTION_MS);
    let (last, _) = world.story("alder", 0).pop().unwrap();
    assert_eq!(last, Kind::Revoked, "the edit still waits at its `closesBy`");
}
