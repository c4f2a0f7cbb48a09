//! What the machine still knows once its history has gone to the archive.

use kestrel_ledger::rules::{
    Action, Command, CommandError, DATED_GRACE_MS, Edit, Ledger, State, Write, Written,
    dated_command_id, has_only_new_ids, read_settled_ids,
};
use kestrel_protocol::{
    Answer, Reason,
    judge::{GetSettledIds, fingerprint},
};
use kestrel_raft::{Machine, ReadTables, Tables, segment_key};
use kestrel_retention::{SEGMENTS, Step, sealed};

use crate::{
    feeds::FROM_GENESIS,
    world::{World, leg, made},
};

fn named(world: &mut World, command_id: String, action: Action) -> Write {
    Write { command_id, ..world.command("alder", action) }
}

#[test]
fn no_id_is_used_twice_and_no_ended_allocation_is_mistaken_for_a_missing_one() {
    let mut world = World::new();
    let [live, revoked] = [(); 2].map(|()| world.live(10, None));
    let settled = leg(1, live, 1);
    world.settle(std::slice::from_ref(&settled));
    let ended = world.edit("alder", revoked, Edit::Revoke).unwrap();
    let top_up = named(&mut world, "once".into(), Action::Edit(live, Edit::TopUp(1)));
    world.try_write(top_up.clone());
    world.pass(100 * DATED_GRACE_MS);
    world.live(1, None);
    world.drop_history();
    world.reload();

    assert_eq!(world.try_write(top_up), Written::Repeated);
    assert_eq!(world.allocation(live).amount, 10);
    assert_eq!(world.hold(std::slice::from_ref(&settled)), Err(Reason::AlreadySettled));
    assert_eq!(world.hold(&[leg(2, revoked, 1)]), Err(Reason::AllocationRevoked));
    assert_eq!(world.edit("alder", revoked, Edit::TopUp(1)), Err(CommandError::AllocationRevoked));
    assert_eq!(
        (ended.state(), world.allocation(revoked).state()),
        (State::Revoked, State::Revoked)
    );
    // Followers and builders need no archive.
    assert_eq!(world.ledger.ledger_update(&FROM_GENESIS, &world.tables).commits.len(), 1);
    let ids = read_settled_ids(GetSettledIds { from: 1 }, &world.tables);
    assert_eq!(ids.fingerprints, [fingerprint(settled.id)]);
}

#[test]
fn a_restore_keeps_the_archived_segments_that_it_has_rebuilt() {
    let mut world = World::new();
    let [left_out, rebuilt] = [(); 2].map(|()| {
        world.live(10, None);
        world.reload();
        let first = world.ledger.retention().unwrap().archived_end;
        for step in [Step::Seal(first), Step::Archived(first)] {
            world.execute(Command::Retain(step));
        }
        sealed(&world.tables, first).next().unwrap()
    });
    assert_eq!(world.ledger.retention().unwrap().archived_end, rebuilt.end);
    for (end, _) in Vec::from_iter(left_out.rows(&world.tables, left_out.first)) {
        world.tables.delete(SEGMENTS, &segment_key(left_out.first.0, end.0));
    }

    world.ledger.drop_absent(&mut world.tables);
    assert_eq!(world.ledger.retention().unwrap().kept_from, left_out.end);
    assert_eq!(sealed(&world.tables, rebuilt.first).next(), Some(rebuilt));
}

#[test]
fn a_dated_command_is_repeated_until_it_is_refused_by_name_and_never_applies_twice() {
    let mut world = World::new();
    let id = world.live(10, None);
    let (now_ms, top_up) = (world.now_ms, Action::Edit(id, Edit::TopUp(1)));
    let [prompt, early, unsent] = [(0, "a"), (9 * DATED_GRACE_MS, "a"), (0, "b")]
        .map(|(ms, name)| named(&mut world, dated_command_id(now_ms + ms, name), top_up.clone()));
    for write in [&prompt, &early] {
        assert!(matches!(world.try_write(write.clone()), Written::Applied(Ok(_))));
    }
    // Nothing is forgotten with no archive, nor within the grace.
    world.drop_history();
    world.pass(2 * DATED_GRACE_MS);
    world.live(1, None);
    assert_eq!(world.try_write(prompt.clone()), Written::Repeated);

    world.drop_history();
    world.reload();
    for write in [prompt, unsent] {
        assert_eq!(world.try_write(write), Written::Applied(Err(CommandError::CommandExpired)));
    }
    assert_eq!(world.try_write(early), Written::Repeated, "its clock was ahead");
    assert_eq!(world.allocation(id).amount, 12);
}

/// The usual mix: a fifth of the edits create an allocation, and 8 legs settle for every 100.
#[test]
fn an_edit_leaves_only_a_few_bytes_in_the_tables() {
    const EDITS: u64 = 5_000;
    let mut world = World::new();
    let mut sizes = Vec::new();
    for round in 0..2 {
        for serial in (round * EDITS..(round + 1) * EDITS).step_by(25) {
            let write = |world: &mut World, party, name, action| {
                let id = dated_command_id(world.now_ms, format_args!("{serial}-{name}"));
                made(world.write_as(party, &id, action).unwrap()).0
            };
            for index in 0..5 {
                let offer = world.offer(10, Some(world.now_ms + 3_600_000));
                let id = write(&mut world, "alder", 5 * index, offer);
                write(&mut world, "birch", 5 * index + 1, Action::Edit(id, Edit::Accept));
                if index == 0 {
                    world.settle(&[leg(serial, id, 1), leg(serial + 1, id, 1)]);
                }
                for (step, edit) in (2..).zip([Edit::TopUp(1), Edit::Reduce(1), Edit::Revoke]) {
                    write(&mut world, "alder", 5 * index + step, Action::Edit(id, edit));
                }
            }
        }
        world.pass(2 * DATED_GRACE_MS);
        world.freeze("cedar", false);
        world.drop_history();
        let (mut tables, (dated, end)) = (world.saved().1, world.ledger.expired().unwrap());
        for (key, _) in world.tables.range(dated, &[0], Some(&end)) {
            tables.delete(dated, &key);
        }
        // A real block has hundreds of times as many transactions for its header.
        let counted = Ledger::TABLES.iter().filter(|it| !["root", "proposals"].contains(&it.0));
        let rows = counted.flat_map(|table| tables.range(*table, &[0], None));
        sizes.push(rows.map(|(key, value)| (key.len() + value.len()) as u64).sum::<u64>());
    }
    assert!(sizes[1] - sizes[0] < 15 * EDITS, "{sizes:?}");
}

#[test]
fn an_id_that_was_looked_up_before_its_first_copy_applied_is_still_a_repeat() {
    let mut start = World::new();
    let id = start.live(1_000_000, None);
    let (top_up, screened) = (Action::Edit(id, Edit::TopUp(1)), start.ledger.screened());
    let (write, settled) = (start.command("alder", top_up.clone()), leg(1, id, 1));
    start.try_write(write.clone());
    start.settle(std::slice::from_ref(&settled));
    // The machine remembers the first copy, then only just, and then no longer.
    for (batches, restarts) in [(0, false), (0, true), (240, false), (480, false)] {
        let mut world = start.clone();
        if restarts {
            world.reload();
        }
        for _ in 0..batches {
            let others = Vec::from_iter((0..500).map(|_| world.command("cedar", top_up.clone())));
            world.execute(Command::Writes(others));
        }
        let new = world.command("alder", top_up.clone());
        let writes = Command::Writes(vec![write.clone(), new.clone(), new]);
        let written = world.execute(Command::Screened(screened, writes.into())).written();
        assert!(matches!(
            written[..],
            [Written::Repeated, Written::Applied(Ok(_)), Written::Repeated]
        ));

        world.open();
        let question = world.ask(std::slice::from_ref(&settled));
        let call = world.builder.call(vec![(question, Answer::Held)]);
        assert!(!has_only_new_ids(&call, &world.tables));
        let extend =
            Command::Screened(screened, Command::Extend { builder: "b".into(), call }.into());
        let answers =
            world.ledger.execute(world.now_ms, extend, &mut world.tables).extended().answers;
        assert!(matches!(answers[..], [Answer::Denied(it)] if it.reason == Reason::AlreadySettled));
    }
}

#[test]
fn a_lookup_in_a_history_that_was_undone_counts_for_nothing() {
    let mut world = World::new();
    let top_up = Action::Edit(world.live(1, None), Edit::TopUp(1));
    let mut lost = world.clone();
    (0..20).for_each(|_| _ = lost.live(1, None));
    world.ledger.go_on_by_force(None, 9, &mut world.tables);
    world.builder.epoch = world.ledger.holds_tip().0;
    world.execute(Command::Reopen { generation: 0 });
    let write = world.command("alder", top_up);
    world.try_write(write.clone());
    world.reload();
    world.live(1, None);
    let again = Command::Screened(lost.ledger.screened(), Command::Writes(vec![write]).into());
    assert_eq!(world.execute(again).written(), [Written::Repeated]);
}
