//! Bugs that are still open. Each test states the promise, and is expected to fail.

use alloy_primitives::B256;
use kestrel_protocol::Reason;

use crate::world::{World, leg};

#[test]
#[should_panic(expected = "free refusals showed the exact balance")]
fn a_drawer_cannot_learn_an_allocations_balance_without_paying() {
    const BALANCE: u128 = 4_711;
    let mut world = World::new();
    let id = world.live(BALANCE, None);
    // The second leg always fails, so no attempt holds or pays anything.
    let amounts = Vec::from_iter(1..10_000);
    let learned = amounts.partition_point(|amount| {
        let refusal = world.hold(&[leg(1, id, *amount), leg(2, B256::ZERO, 1)]).unwrap_err();
        refusal != Reason::AllocationInsufficient
    });
    assert_ne!(learned as u128, BALANCE, "free refusals showed the exact balance");
}
