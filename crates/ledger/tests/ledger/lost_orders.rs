//! What Harrowgate does between a loss of blocks and a verifier's report of their order.

use kestrel_ledger::rules::{Action, Command};
use kestrel_protocol::{
    Answer, Position, Question,
    holds::{Stopped, latest_end_ms},
    ledger::{Rejection, Verdict},
    order::{MAX_SIZE_IN_BLOCK, MAX_SIZE_KEPT, RunOrder},
};
use kestrel_raft::Machine;

use crate::{
    version_4::under_version_4,
    world::{World, leg},
};

pub fn under_version_5() -> World {
    let mut world = under_version_4();
    world.execute(Command::activate(5.try_into().unwrap()));
    world.settle(&[]);
    world
}

fn try_to_open(world: &mut World) -> (Vec<Answer>, Option<Stopped>) {
    let open = world.builder.open(world.now_ms, (world.now_ms + 1).next_multiple_of(2_000));
    let reply = world.extend(vec![open]);
    (reply.answers, reply.stopped)
}

#[test]
fn a_freeze_holds_before_any_verifier_has_reported_and_no_report_binds_the_future() {
    let mut world = under_version_5();
    let id = world.live_from("cedar", 100);
    world.hold(&[leg(1, id, 10)]).unwrap();
    let (block, bank) = (world.builder.first_block(), world.bank("cedar"));
    let freeze = Command::Writes(vec![world.command("operator", Action::SetFrozen(bank, true))]);
    world.ledger.execute(world.now_ms, freeze, &mut world.tables);
    world.reload();
    assert!(world.ledger.awaits_lost_order());
    assert_eq!(world.allocation(id).held, 0);
    let verdict = world.ledger.answer_submission(world.now_ms, block, &mut world.tables);
    assert_eq!(verdict, Verdict::Rejected(Rejection::NotHeld));

    world.report_order(RunOrder {
        end: Position(u64::MAX),
        last_ms: u64::MAX,
        ..RunOrder::default()
    });
    let [Answer::Keep(order)] = &try_to_open(&mut world).0[..] else { panic!("no order is kept") };
    assert_eq!(order.last_ms, latest_end_ms(world.ledger.params(), world.now_ms));
}

#[test]
fn no_block_opens_whose_order_might_not_be_kept() {
    let mut world = under_version_5();
    for _ in 0..MAX_SIZE_KEPT / MAX_SIZE_IN_BLOCK {
        world.open();
        let end = world.builder.entries.back().unwrap().0.position().next();
        let order = RunOrder { end, unrun: vec![end; MAX_SIZE_IN_BLOCK], ..RunOrder::default() };
        let close = (Question::Close(order.into()), Answer::Closed);
        assert_eq!(world.extend(vec![close]).answers, [Answer::Closed]);
    }
    assert_eq!(try_to_open(&mut world), (vec![], Some(Stopped::ListFull)));
    world.commit();
    assert_eq!(try_to_open(&mut world).1, None);
}

#[test]
fn a_restore_keeps_the_order_of_the_blocks_that_were_in_flight() {
    let mut world = under_version_5();
    let id = world.live_from("cedar", 100);
    world.hold(&[leg(1, id, 10)]).unwrap();
    world.ledger.go_on_by_force(Some(1), 5, &mut world.tables);
    assert!(world.ledger.awaits_lost_order());
    assert_eq!(world.allocation(id).held, 0);
}
