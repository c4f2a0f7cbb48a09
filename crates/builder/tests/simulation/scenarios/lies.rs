//! A builder that lies, and an rpc node that forges.

use kestrel_protocol::holds::{ExtendHolds, Stopped, latest_end_ms, timely_end_ms};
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

/// Few seeds have a call arrive just when the list has grown back to the length that it follows.
#[test]
fn a_call_that_follows_a_lost_entry_is_stale_although_the_list_is_as_long_again() {
    let mut world = idle(14);
    let (id, bank) = (lasting_allocation(&mut world, 100), world.bank(BANKS[0]));
    let builders = ["builder-0", "builder-1", "builder-2"];
    builders.iter().for_each(|name| kill(&mut world, name));
    let [lost, other, late] = [1, 2, 3]
        .map(|amount| vec![(world.made_up_leg(Position(u64::MAX), id, amount), Answer::Held)]);
    assert_eq!(world.lie(LIAR, lost).answers, [Answer::Held]);
    let (old_epoch, after) = world.ledger.machine.holds_tip();
    for is_frozen in [true, false] {
        world.write(Party::Operator, Action::SetFrozen(bank, is_frozen)).unwrap();
    }
    world.run_until("the list is cut back", |it| !it.ledger.machine.awaits_lost_order());
    world.lift_bars();
    assert_eq!(world.lie(LIAR, other).answers, [Answer::Held]);
    let (new_epoch, tip) = world.ledger.machine.holds_tip();
    assert!(tip.len == after.len && tip.hash != after.hash);

    for epoch in [old_epoch, new_epoch] {
        let call = ExtendHolds { epoch, after, predictions: late.clone(), is_caught_up: false };
        assert_eq!(world.extend(LIAR, call).stopped, Some(Stopped::Stale));
    }
    builders.iter().for_each(|name| restart(&mut world, name));
    world.drain();
}

#[test]
fn a_far_end_delays_one_block_by_no_more_than_harrowgate_allows() {
    let mut world = running(14);
    world.run_until("a block opens", |world| {
        matches!(world.promises.truth().question(), Some((_, Question::Open { .. })))
    });
    let question = world.promises.truth().question().unwrap().1.clone();
    let farthest_ms = timely_end_ms(&world.params, world.now_ms);
    let delay_ms = farthest_ms - world.now_ms;
    for (end_ms, stopped) in [(farthest_ms + 1_000, Some(Stopped::BadEnd)), (farthest_ms, None)] {
        let end = Answer::End { end_ms, amendment: None };
        assert_eq!(world.lie(LIAR, vec![(question.clone(), end)]).stopped, stopped);
    }
    assert_waits_at_most(&finish(world), delay_ms + PROOF_MS + SLACK_MS);
}

#[test]
fn a_hostile_builder_cannot_date_a_block_ahead() {
    let mut world = idle(14);
    world.run_until("a block opens", |world| {
        matches!(world.promises.truth().question(), Some((_, Question::Open { .. })))
    });
    let question = world.promises.truth().question().unwrap().1.clone();
    // It takes the farthest end that it can get.
    let mut end_ms = latest_end_ms(&world.params, world.now_ms) / 1_000 * 1_000;
    let named = |end_ms| vec![(question.clone(), Answer::End { end_ms, amendment: None })];
    while world.lie(LIAR, named(end_ms)).answers.is_empty() {
        end_ms -= 1_000;
    }
    world.post(0, Wallet::new(0).pay(0, Wallet::new(1).address, 1));
    world.drain();
    let block = world.promises.committed.iter().find(|block| !block.txs.is_empty()).unwrap();
    let is_timely = block.header.timestamp * 1000 <= block.txs[0].timestamp_ms + 2_000;
    assert!(is_timely, "a far end gave a transaction a time long after its acceptance");
}

/// A hostile builder answers one true question at a time, while two withdrawals arrive in each tick.
fn longest_wait_behind_true_entries(ticks_per_entry: u64, names_far_ends: bool) -> u64 {
    let mut world = idle(14);
    let id = lasting_allocation(&mut world, Amount::from(u32::MAX));
    // It has the name of the first lead, whose own process is no help.
    kill(&mut world, "builder-0");
    for tick in 0..30_000 / TICK_MS {
        for wallet in 0..2 {
            let reference = B256::left_padding_from(&tick.to_be_bytes());
            world.post(0, Wallet::new(wallet).withdraw(tick, reference, id, BANKS[0], 1));
        }
        world.run_idle(TICK_MS);
        let asked = world.promises.truth().question().map(|(at, question)| (at, question.clone()));
        let is_next = |(at, _): &_| *at == world.ledger.machine.holds_tip().1.len;
        if let Some((_, question)) = asked.filter(is_next).filter(|_| tick % ticks_per_entry == 0) {
            let end_ms = match names_far_ends {
                true => timely_end_ms(&world.params, world.now_ms),
                false => (world.now_ms + 1).next_multiple_of(1_000),
            };
            let answer = match question {
                Question::Open { .. } => Answer::End { end_ms, amendment: None },
                Question::Legs { .. } => Answer::Held,
                Question::Close(_) | Question::TimedClose(..) | Question::Rebuild => Answer::Closed,
            };
            world.lie("builder-0", vec![(question, answer)]);
        }
    }
    world.drain();
    assert_eq!([Bars, Discarded].map(|count| world.promises.count(count)), [0, 0]);
    world.promises.observer.longest_wait_ms
}

#[test]
fn a_builder_that_adds_true_entries_one_at_a_time_cannot_hold_the_list_back() {
    for ticks_per_entry in [1, 200 / TICK_MS] {
        let wait_ms = longest_wait_behind_true_entries(ticks_per_entry, false);
        assert!(wait_ms <= FLOOR_MS + 2_000 + SLACK_MS, "{wait_ms} ms at {ticks_per_entry}");
    }
}

#[test]
fn a_builder_that_names_every_end_far_adds_at_most_one_interval() {
    let wait_ms = longest_wait_behind_true_entries(1, true);
    assert!(wait_ms <= FLOOR_MS + 1_000 + 2_000 + SLACK_MS, "{wait_ms} ms");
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
fn no_block_is_lost_for_a_forger_while_the_logs_leader_checks() {
    let mut world = running(14);
    world.has_checking_leader = true;
    for _ in 0..100 {
        world.play_forger();
        world.run_with_load(200);
    }
    world.drain();
    assert_eq!([Voids, Objections, Discarded].map(|count| world.promises.count(count)), [0; 3]);
    assert_waits_at_most(&world, FLOOR_MS + SLACK_MS);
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
