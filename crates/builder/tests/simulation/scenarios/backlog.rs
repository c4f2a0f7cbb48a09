//! A follower bounds what it reads by `backlogRecords`, which may differ from the limit under which
//! the log took those records.

use kestrel_ledger::rules::NewParams;
use kestrel_log::{Command, Request};
use kestrel_protocol::{Amendment, Params, VERSION, log::ControlRecord, parameter::Parameter};

use super::*;

const LEAST: u64 = 10_000;

fn world(shape: Shape) -> World {
    let mut world = World::new(1, shape);
    world.log_batch = Some(1_000);
    world.run_idle(1_000);
    world
}

/// Returns the first block with the new limit.
fn amend(world: &mut World, records: u64) -> u64 {
    let values = [(Parameter::BacklogRecords, records)].into();
    let action = Action::Amend(NewParams { values, ..NewParams::default() }.into());
    let Some(Done::Amended { first_block }) = world.write(Party::Operator, action) else {
        panic!("the amendment was refused")
    };
    let mut params = Params::clone(&world.params);
    params.limits.backlog_records = records;
    world.promises.list.amendments.insert(first_block, Amendment::new(VERSION, params));
    first_block
}

/// Records that take room and no time.
fn pad(world: &mut World, records: u64) {
    let padding = vec![ControlRecord::Forged(Vec::new()); records as usize];
    world.log.apply(Command::V2(Request::Publish(padding)));
}

fn has_read_the_log(world: &World, name: &str) -> bool {
    let chain = world.nodes.iter().find(|node| node.name == name).and_then(|node| node.chain());
    chain.is_some_and(|chain| chain.log_end() == world.log.machine.end())
}

/// Full blocks work off a burst of 40 times the new limit.
fn lowered_behind_full_blocks() -> World {
    let mut world = world(Shape { has_small_blocks: true, ..shape(1, 14) });
    let wallet = Wallet::new(0);
    for nonce in 0..400 {
        world.post(0, wallet.pay(nonce, wallet.address, 0));
        if nonce % 10 == 0 {
            world.run_idle(TICK_MS);
            pad(&mut world, LEAST);
        }
        if nonce == 10 {
            amend(&mut world, LEAST);
        }
    }
    world
}

#[test]
fn a_limit_far_below_the_backlog_does_not_stop_the_chain() {
    lowered_behind_full_blocks().drain();
}

/// It is not ready until then.
#[test]
fn a_node_reads_to_the_end_of_a_backlog_that_is_far_over_the_limit() {
    let mut world = lowered_behind_full_blocks();
    world.run_until("the amendment commits", |world| {
        world.promises.truth().head().params.limits.backlog_records == LEAST
    });
    kill(&mut world, "builder-0");
    kill(&mut world, "observer");
    restart(&mut world, "observer");
    world.run_until("a node has read the log", |world| has_read_the_log(world, "observer"));
}

fn with_the_least_limit() -> World {
    let mut world = world(shape(1, 14));
    let first = amend(&mut world, LEAST);
    world.run_until("the amendment commits", |it| it.ledger.machine.record().number > first);
    world
}

#[test]
fn a_node_that_was_away_derives_a_block_far_over_its_parents_limit() {
    let mut world = with_the_least_limit();
    kill(&mut world, "observer");
    let first = amend(&mut world, 100 * LEAST);
    world.run_until("its block opens", |it| it.promises.truth().tip().header.number + 1 >= first);
    world.run_idle(200);
    pad(&mut world, 4 * LEAST);
    world.run_until("that block commits", |it| it.ledger.machine.record().number > first);
    restart(&mut world, "observer");
    world.run_idle(TICK_MS);
    world.drain();
}

#[test]
fn a_node_that_hears_no_commits_stops_reading() {
    let mut world = with_the_least_limit();
    world.node("observer").until.no_ledger_ms = u64::MAX;
    for _ in 0..40 {
        pad(&mut world, LEAST / 10);
        world.run_idle(1_000);
    }
    let chain = world.node("observer").chain().unwrap();
    assert!(chain.log_end().0 - chain.head().end().0 <= 3 * LEAST + 1_000);
    world.heal();
    world.drain();
}

/// To a node, an outage of Harrowgate looks the same as being cut off from it.
fn reads_on_in_an_outage(mut world: World, records: u64) {
    kill(&mut world, "builder-0");
    world.run_idle(500);
    world.node("observer").until.no_ledger_ms = u64::MAX;
    world.run_idle(40_000);
    pad(&mut world, records);
    world.run_until("a node has read the log", |world| has_read_the_log(world, "observer"));
}

#[test]
fn a_node_reads_by_a_raised_limit_whose_block_an_outage_has_kept_from_opening() {
    let mut world = with_the_least_limit();
    amend(&mut world, 100 * LEAST);
    reads_on_in_an_outage(world, 5 * LEAST);
}

#[test]
fn a_node_reads_on_in_an_outage_behind_a_backlog_that_is_over_a_lowered_limit() {
    let mut world = lowered_behind_full_blocks();
    world.run_until("the amendment commits", |world| {
        world.promises.truth().head().params.limits.backlog_records == LEAST
    });
    reads_on_in_an_outage(world, LEAST / 2);
}
