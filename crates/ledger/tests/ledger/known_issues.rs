//! Bugs that are still open. Each test states the promise, and is expected to fail.

use crate::world::{World, leg};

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
