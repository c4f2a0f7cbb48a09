//! A builder that lies, and an rpc node that forges.

use kestrel_protocol::holds::{Stopped, latest_end_ms};
use kestrel_protocol::{Answer, Position, Question};

use super::*;
use crate::lies::{FORGER, LIAR};
use crate::world::Message;

#[test]
fn a_made_up_hold_is_gone_within_an_interval_and_denies_nobody() {
    for position in [Position(0), Position(u64::MAX)] {
        let mut world = running(14);
        let id = lasting_allocation(&mut world, 100);
        let lie = world.made_up_leg(position, id, 100);
        assert_eq!(world.lie(LIAR, vec![(lie.clone(), Answer::Held)]).answers, [Answer::Held]);
        let good = Wallet::new(0).withdraw(world.clients.next_nonce(0), id, id, BANKS[0], 100);
        world.post(0, good.clone());
        world.run_idle(1_000);
        assert_eq!(world.lie(LIAR, vec![(lie, Answer::Held)]).stopped, Some(Stopped::Barred));
        world.drain();
        assert_eq!((outcome(&world, &good), world.promises.count(Discarded)), (Ok(()), 0));
        assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
    }
}

#[test]
fn a_far_end_delays_one_block_by_no_more_than_harrowgate_allows() {
    let mut world = running(14);
    world.run_until("a block opens", |world| {
        matches!(world.promises.truth().question(), Some((_, Question::Open { .. })))
    });
    let question = world.promises.truth().question().unwrap().1.clone();
    let farthest_ms = latest_end_ms(&world.params, world.now_ms) / 1_000 * 1_000;
    let delay_ms = farthest_ms - world.now_ms;
    for (end_ms, stopped) in [(farthest_ms + 1_000, Some(Stopped::BadEnd)), (farthest_ms, None)] {
        let end = Answer::End { end_ms, amendment: None };
        assert_eq!(world.lie(LIAR, vec![(question.clone(), end)]).stopped, stopped);
    }
    assert_waits_at_most(&finish(world), delay_ms + PROOF_MS + SLACK_MS);
}

#[test]
fn a_barred_builder_stands_aside_and_says_why_until_the_operator_lifts_the_bar() {
    let mut world = with_builders(2, 14);
    world.run_with_load(10_500);
    let lie = world.made_up_leg(Position(0), B256::ZERO, 1);
    world.lie("builder-0", vec![(lie, Answer::Held)]);
    world.run_with_load(2_000);
    for is_restarted in [false, true] {
        world.node("builder-0").process.take_if(|_| is_restarted);
        world.run_with_load(1_000);
        let builder = world.node("builder-0").builder().unwrap();
        assert_eq!((builder.rank(), builder.can_lead()), (None, false));
        assert_eq!(builder.waiting_for(), WaitingFor::LiftedBar);
    }
    let before = world.node("builder-0").requests;
    world.run_with_load(10_000);
    assert!(world.node("builder-0").requests - before <= 10, "it only asks about its bar");

    world.lift_bars();
    world.run_with_load(1_200);
    assert!(world.node("builder-0").builder().unwrap().can_lead());
    kill(&mut world, "builder-1");
    let world = finish(world);
    assert_eq!(world.promises.count(Discarded), 0);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + 300);
}

#[test]
fn an_rpc_node_that_never_stops_forging_costs_little_time() {
    let mut world = running(14);
    for _ in 0..100 {
        world.play_forger();
        world.run_with_load(200);
    }
    world.drain();
    assert_eq!([Voids, Bars].map(|count| world.promises.count(count)), [100, 0]);
    // A verifier repeats a report after half a second.
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS + 500);
}

#[test]
fn a_forged_withdrawal_holds_nothing_bars_nobody_and_leaves_the_true_one_its_nonce() {
    let mut world = with_builders(1, 14);
    let (id, victim) = (lasting_allocation(&mut world, 100), Wallet::new(0));
    world.run_idle(1_300);
    let honest = victim.withdraw(0, B256::ZERO, id, BANKS[0], 100);
    let theft = Wallet::new(1).withdraw(0, id, id, BANKS[0], 100);
    let tx = SignedTx { key: honest.key, ..theft };
    world.send_after(0, Message::Transaction { from: FORGER, tx });
    world.post(0, honest.clone());
    world.drain();
    assert_eq!(outcome(&world, &honest), Ok(()));
    assert_eq!([Voids, Objections, Bars].map(|count| world.promises.count(count)), [1, 1, 0]);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
}
