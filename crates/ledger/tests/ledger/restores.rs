//! A ledger that is restored from a backup or recovered by force, in memory.

use alloy_primitives::U64;
use kestrel_ledger::rules::{
    Command, CommandError, Deed, Edit, Kind, NUMBERS_PER_GENERATION, Party, State, read_acts,
};
use kestrel_protocol::{Answer, holds::Stopped};
use kestrel_raft::Machine;
use serde_json::{Value, json};

use crate::{
    blocks::BANKS,
    group::Group,
    version_4::under_version_4,
    world::{World, leg, made},
};

pub fn begin(world: &mut World, generation: u64) {
    world.ledger.go_on_by_force(Some(generation), 0, &mut world.tables);
    world.reload();
    world.execute(Command::Tick);
}

#[test]
fn banks_and_legs_wait_until_the_operator_reopens_this_generation() {
    let mut world = World::new();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 10)]).unwrap();
    begin(&mut world, 1);
    assert_eq!(world.allocation(id).held, 0);

    world.execute(Command::Reopen { generation: 0 });
    let offer = world.offer(5, None);
    let write = world.command(BANKS[0], offer);
    let attempt = |world: &mut World| format!("{:?}", world.try_write(write.clone()));
    assert!(attempt(&mut world).contains(&format!("{:?}", CommandError::ClosedForReview)));
    let question = world.ask(&[leg(1, id, 10)]);
    let reply = world.extend(vec![(question, Answer::Held)]);
    assert_eq!((reply.answers, reply.stopped), (vec![], Some(Stopped::ClosedForReview)));
    world.freeze(BANKS[2], true);

    world.execute(Command::Reopen { generation: 1 });
    world.reload();
    assert!(attempt(&mut world).contains("Ok("), "the refusal is not the command's result");
    world.settle(&[leg(1, id, 10)]);
}

#[test]
fn no_number_or_id_from_after_the_backup_is_given_out_again() {
    let mut backup = World::new();
    let id = backup.live(100, None);
    backup.hold(&[leg(1, id, 10)]).unwrap();
    backup.edit(BANKS[0], id, Edit::Revoke).unwrap();
    let owner = Party::Bank(backup.bank(BANKS[0]));
    let kept = backup.updates(owner, 0).len() as u64;

    // The same command at the same moment, in the lost history and after each of two restores.
    let ids = [0, 1, 2].map(|generation| {
        let mut world = backup.clone();
        if generation > 0 {
            begin(&mut world, generation);
            world.execute(Command::Reopen { generation });
            // Dropping the hold completes the revocation, which is news too.
            assert_eq!(world.allocation(id).state(), State::Revoked);
            let kinds: Vec<_> = world.updates(owner, kept).iter().map(|u| u.kind).collect();
            assert_eq!(kinds, [Kind::Restored, Kind::Revoked]);
            let first = world.ledger.numbering(owner).number(kept + 1);
            assert_eq!(first, generation * NUMBERS_PER_GENERATION + 1);
        }
        let offer = world.offer(5, None);
        made(world.write(BANKS[0], offer).unwrap()).0
    });
    assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
}

/// Recovers `world` so many seconds from now. Returns the first new number, the hold list's epoch, the
/// sources' version, and the ID of the next allocation.
fn recover(world: &mut World, after_s: u64) -> (u64, u64, u64, alloy_primitives::B256) {
    let unix_s = world.ledger.heartbeat().time_ms / 1000 + after_s;
    world.ledger.go_on_by_force(None, unix_s, &mut world.tables);
    world.reload();
    assert!(world.ledger.is_closed() && world.ledger.held_count() == 0);
    let (epoch, version) = (world.ledger.holds_tip().0, world.ledger.sources_version());
    world.execute(Command::Reopen { generation: 0 });
    let offer = world.offer(5, None);
    let id = made(world.write(BANKS[0], offer).unwrap()).0;
    (world.ledger.numbering(Party::Operator).base() + 1, epoch, version, id)
}

#[test]
fn a_forced_recovery_outruns_what_was_lost_even_if_that_was_a_recovery() {
    let mut disk = World::new();
    let id = disk.live(100, None);
    disk.hold(&[leg(1, id, 10)]).unwrap();
    let mut world = disk.clone();
    let (lost, kept) = (recover(&mut disk.clone(), 10), recover(&mut world, 20));
    assert!(lost.0 > 500_000 && lost.1 > 500_000 && lost.2 > 500_000);
    assert!(kept.0 > lost.0 + 500_000 && kept.1 > lost.1 + 500_000 && kept.2 > lost.2 + 500_000);
    assert_ne!(kept.3, lost.3);

    let owner = Party::Bank(disk.bank(BANKS[0]));
    let last = disk.updates(owner, 0).len() as u64;
    let resume = |number| world.ledger.numbering(owner).place(number).map_err(|e| e.resume_after);
    assert_eq!(
        [last, last + 1, lost.0, kept.0].map(resume),
        [Ok(last), Err(last), Err(0), Ok(last + 1)]
    );
}

#[test]
fn a_forced_start_that_is_repeated_after_an_outage_keeps_the_numbers_in_step_with_the_time() {
    let mut disk = World::new();
    let unix_s = disk.ledger.heartbeat().time_ms / 1000 + 3_600;
    let force = |world: &mut World, unix_s| {
        world.ledger.go_on_by_force(Some(0), unix_s, &mut world.tables);
        world.reload();
        world.ledger.numbering(Party::Operator).base()
    };
    let mut twice = disk.clone();
    let [first, second] = [unix_s, unix_s + 1].map(|unix_s| force(&mut twice, unix_s));
    let from_the_old_disk = force(&mut disk, unix_s + 2);
    assert!(first < second && second < from_the_old_disk, "{first} {second} {from_the_old_disk}");
}

#[test]
fn a_recovery_of_running_replicas_just_after_a_forced_start_keeps_the_numbers_in_step_too() {
    let mut disk = World::new();
    disk.execute(Command::BeginVersion3);
    let unix_s = disk.ledger.heartbeat().time_ms / 1000 + 3_600;
    let force = |world: &mut World, generation, unix_s| {
        world.ledger.go_on_by_force(generation, unix_s, &mut world.tables);
        world.reload();
        world.ledger.numbering(Party::Operator).base()
    };
    let mut twice = disk.clone();
    let (first, second) = (force(&mut twice, Some(0), unix_s), force(&mut twice, None, unix_s + 1));
    let from_the_old_disk = force(&mut disk, Some(0), unix_s + 2);
    assert!(first < second && second < from_the_old_disk, "{first} {second} {from_the_old_disk}");
}

#[test]
fn numbers_still_jump_within_their_generation_after_a_recovery_whose_clock_was_far_ahead() {
    for ahead_s in [86_400, 1 << 40] {
        let mut world = World::new();
        let id = world.live(100, None);
        let [first, second] = [ahead_s, ahead_s + 1].map(|after_s| {
            world.hold(&[leg(1, id, 10)]).unwrap();
            recover(&mut world, after_s).0
        });
        assert!(first + 1_000_000_000 < second && second < NUMBERS_PER_GENERATION);
    }
}

#[test]
fn the_record_of_acts_dates_a_restore_when_it_ran_and_not_at_its_backup() {
    let mut world = under_version_4();
    world.execute(Command::activate(5.try_into().unwrap()));
    world.now_ms += 30_000;
    begin(&mut world, 1);
    let ran_ms = world.now_ms;
    world.pass(1_000);
    let act = read_acts(NUMBERS_PER_GENERATION, &world.tables).next().unwrap();
    assert_eq!((act.deed, act.time_ms), (Deed::Restored { generation: 1 }, ran_ms));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cursor_of_an_act_that_was_undone_says_where_to_resume() {
    let group = Group::start().await;
    group.write("operator", "freezeBank", json!({ "bank": "birch" })).await;
    group.force_recovery().await;
    let list = async |cursor: &Value| {
        group.send(Some("operator"), "listActs", json!([{ "cursor": cursor }])).await
    };
    let acts = list(&Value::Null).await.unwrap()["acts"].take();
    let [.., kept, recovery] = &acts.as_array().unwrap()[..] else { panic!("{acts}") };
    assert_eq!(list(&kept["seq"]).await.unwrap()["acts"], json!([recovery]));
    assert_eq!(list(&recovery["seq"]).await.unwrap()["acts"], json!([]));

    let lost = serde_json::from_value::<U64>(kept["seq"].clone()).unwrap() + U64::ONE;
    let refusal = list(&json!(lost)).await.unwrap_err();
    assert_eq!(
        (&refusal["reason"], &refusal["resumeAfter"]),
        (&json!("history_restored"), &kept["seq"])
    );
    let of_another_restore = json!(U64::from(NUMBERS_PER_GENERATION + 1));
    assert_eq!(list(&of_another_restore).await.unwrap_err()["resumeAfter"], "0x0");
}
