//! What Harrowgate does between a loss of blocks and a verifier's report of their order.

use std::ops::Range;

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Command};
use kestrel_protocol::{
    Answer, Genesis, Position, Question,
    holds::{Stopped, latest_end_ms},
    ledger::{LogRecovery, Rejection, Verdict},
    order::{Forfeit, Kept, LateRun, MAX_SIZE_IN_BLOCK, MAX_SIZE_KEPT, RunOrder},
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

/// A devnet's, whose first keys still confirm blocks.
pub fn under_version_6() -> World {
    let genesis = Genesis { version: 6, single_officer: true, ..crate::blocks::genesis() };
    let mut world = World::load(&genesis, Default::default());
    world.builder.version = 6;
    world.pass(1_000);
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

/// Lists a block with one leg on `allocation`, in which the transactions at `unrun` did not run.
fn list_block(world: &mut World, allocation: B256, unrun: Range<u64>) {
    world.open();
    world
        .hold(&[leg((1 + world.builder.entries.len()).try_into().unwrap(), allocation, 1)])
        .unwrap();
    let end = world.builder.entries.back().unwrap().0.position().next();
    let order =
        RunOrder { start: end, end, unrun: unrun.map(Position).collect(), ..RunOrder::default() };
    let close = (Question::Close(order.into()), Answer::Closed);
    assert_eq!(world.extend(vec![close]).answers, [Answer::Closed]);
}

fn assert_kept(world: &mut World, position: u64) {
    let answers = try_to_open(world).0;
    let is_kept =
        matches!(&answers[..], [Answer::Keep(it)] if it.unrun.contains(&Position(position)));
    assert!(is_kept, "the order at {position} is not kept");
}

fn lose_all(world: &mut World, forced_s: u64) {
    world.execute(Command::NoteLogRecovery(Some(LogRecovery { forced_s, now_ms: 0 })));
    world.catch_up();
}

/// Loses as much order as can be kept, and then a block in which the transaction at 7 ran late.
fn overflow(mut world: World) -> (World, Kept) {
    let id = world.live_from("cedar", 100);
    let size = MAX_SIZE_IN_BLOCK as u64;
    for block in 1..=MAX_SIZE_KEPT as u64 / size {
        list_block(&mut world, id, block * size..(block + 1) * size);
    }
    lose_all(&mut world, 9);
    assert_kept(&mut world, size);
    world.open();
    let (start, end, late) =
        (Position(20), Position(30), LateRun { tx: Position(7), after: Position(25) });
    let order = RunOrder { start, end, last_ms: 5, late: vec![late], ..RunOrder::default() };
    world.extend(vec![(Question::Close(order.into()), Answer::Closed)]);
    lose_all(&mut world, 10);
    world.reload();
    let kept = try_to_open(&mut world).0[0].kept().expect("an order is kept");
    assert_eq!((kept.order.size(), &kept.order.late), (MAX_SIZE_KEPT, &vec![]));
    (world, kept)
}

#[test]
fn an_order_that_cannot_be_kept_is_forfeit_and_stays_so_through_another_loss() {
    let forfeit = Some(Forfeit { start: Position(7), end: Position(30), last_ms: 5 });
    let (mut world, kept) = overflow(under_version_6());
    assert_eq!(kept.forfeit, forfeit);
    lose_all(&mut world, 11);
    assert_eq!(try_to_open(&mut world).0[0].kept().unwrap().forfeit, forfeit);

    world.open();
    let (mut manifest, legs) = world.builder.first_manifest();
    manifest.forfeits.clear();
    let hiding = crate::blocks::submission(world.builder.parent, manifest, &legs);
    assert_eq!(world.submit(hiding), Verdict::Rejected(Rejection::NotHeld));
    world.commit();
}

#[test]
fn version_5_forfeits_nothing() {
    assert_eq!(overflow(under_version_5()).1.forfeit, None);
}
