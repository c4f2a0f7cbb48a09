//! What the end of a review refuses and spares.

use alloy_primitives::U256;
use kestrel_ledger::rules::{Command, Grant};
use kestrel_protocol::{Amendment, Genesis, Position, TxHash, deadline::Spared};

use crate::{restores::begin, world::World};

const WITHIN_MS: u64 = 3_600_000;

fn chain(settle_within_ms: Option<u64>) -> World {
    let version = kestrel_protocol::VERSION;
    let genesis =
        Genesis { version, settle_within_ms, single_officer: true, ..crate::blocks::genesis() };
    let mut world = World::load(&genesis, Default::default());
    world.builder.is_recovering = true;
    world.pass(10_000);
    world
}

/// It returns a time before the recovery.
fn recover(world: &mut World, generation: u64, grant: impl FnOnce(u64) -> Grant) -> u64 {
    let lost_ms = world.ledger.heartbeat().time_ms;
    world.pass(1_000);
    begin(world, generation);
    world.pass(1_000);
    let grant = Grant { after: world.ledger.recovery(), ..grant(lost_ms) };
    world.execute(Command::ReopenWith(grant.into()));
    world.reload();
    assert!(!world.ledger.is_closed());
    lost_ms
}

fn up_to_position_9(lost_ms: u64) -> Grant {
    Grant { spared: Some(Spared { end: Position(9), before_ms: lost_ms + 1 }), ..Grant::default() }
}

fn has_expired(world: &World, position: u64, accepted_ms: u64) -> bool {
    world.ledger.deadlines().is_some_and(|it| it.has_expired(Position(position), accepted_ms))
}

#[test]
fn all_that_came_before_the_reopening_expires_unless_it_is_granted() {
    let mut world = chain(Some(WITHIN_MS));
    let lost_ms = recover(&mut world, 1, up_to_position_9);
    let now_ms = world.ledger.heartbeat().time_ms;
    let records = [(8, lost_ms), (9, lost_ms), (8, lost_ms + 1), (8, now_ms - 1), (8, now_ms)];
    let expired = records.map(|(position, accepted_ms)| has_expired(&world, position, accepted_ms));
    assert_eq!(expired, [false, true, true, true, false]);
}

/// The restored log was shorter than the first grant, so new records have taken its positions.
#[test]
fn a_second_recovery_spares_nothing_by_the_first_ones_grant() {
    let mut world = chain(Some(WITHIN_MS));
    let first_ms = recover(&mut world, 1, up_to_position_9);
    let second_ms = recover(&mut world, 2, |_| Grant::default());
    assert!(has_expired(&world, 3, first_ms) && has_expired(&world, 4, second_ms));
}

#[test]
fn nothing_is_spared_unless_all_that_was_postponed_fits_the_list() {
    for (count, is_spared) in [(2, true), (Amendment::MAX_REFUSED + 1, false)] {
        let mut world = chain(Some(WITHIN_MS));
        let postponed = (0..count).map(|it| TxHash::from(U256::from(it))).collect();
        let lost_ms = recover(&mut world, 1, |ms| Grant { postponed, ..up_to_position_9(ms) });
        assert_eq!(has_expired(&world, 0, lost_ms), !is_spared);
        assert_eq!(world.ledger.lost_refusal_count(), if is_spared { count } else { 0 });
    }
}

#[test]
fn a_chain_with_no_limit_has_its_fence_at_the_reopening_by_the_logs_clock() {
    for log_ahead_ms in [0, -8_000, 3_600_000] {
        let mut world = chain(None);
        recover(&mut world, 1, |_| Grant { log_ahead_ms, ..Grant::default() });
        let open_ms = world.ledger.heartbeat().time_ms.strict_add_signed(log_ahead_ms);
        assert!(has_expired(&world, 0, open_ms - 1) && !has_expired(&world, 1, open_ms));
    }
}

#[test]
fn the_heartbeat_of_any_chain_says_that_it_is_in_review() {
    for within_ms in [None, Some(WITHIN_MS)] {
        let mut world = chain(within_ms);
        begin(&mut world, 1);
        assert!(world.ledger.heartbeat().is_in_review);
        recover(&mut world, 2, |_| Grant::default());
        assert!(!world.ledger.heartbeat().is_in_review);
    }
}
