//! What begins with protocol version 3: the amendment, and what Harrowgate does about lost history.

use kestrel_ledger::rules::{Command, Edit, Kind, Party, State};
use kestrel_protocol::{
    Answer, ManifestV2, Proof, Submission,
    holds::Stopped,
    ledger::{LogRecovery, Rejection, Verdict},
};
use kestrel_raft::Machine;

use crate::{
    blocks::{self, BANKS},
    world::{HOLD_MS, World, leg},
};

pub fn under_version_3() -> World {
    let mut world = World::new();
    world.execute(Command::BeginVersion3);
    world.settle(&[]);
    world.builder.is_recovering = true;
    world
}

/// The version that each listed block's amendment names.
pub fn amendments(world: &World) -> Vec<Option<u32>> {
    let versions = world.builder.entries.iter().filter_map(|(_, answer, _)| match answer {
        Answer::End { amendment, .. } => Some(amendment.as_ref().map(|it| it.version)),
        _ => None,
    });
    versions.collect()
}

pub fn open_next(world: &mut World) {
    world.pass(2_000);
    world.open();
}

#[test]
fn one_block_carries_the_amendment_even_if_it_is_lost_and_those_in_flight_still_commit() {
    let mut world = World::new();
    world.open();
    world.execute(Command::BeginVersion3);
    open_next(&mut world);
    open_next(&mut world);
    assert_eq!(amendments(&world), [None, Some(3), None]);
    assert_eq!(world.ledger.heartbeat().protocol_version, 2);

    world.object("north", world.builder.entries[1].2, false);
    world.reload();
    open_next(&mut world);
    open_next(&mut world);
    assert_eq!(amendments(&world), [None, Some(3), None]);
    for _ in 0..3 {
        world.commit();
        world.reload();
        assert_eq!(world.ledger.heartbeat().protocol_version, 3);
    }
    open_next(&mut world);
    assert_eq!(amendments(&world), [None]);
}

#[test]
fn a_block_of_another_version_is_rejected_before_its_proof_is_looked_at() {
    let mut world = under_version_3();
    open_next(&mut world);
    for version in [2, 4] {
        let manifest = ManifestV2 { version, ..world.builder.first_manifest().0 };
        let proof = Proof::sign(0, Default::default(), Default::default(), &blocks::key("nobody"));
        let false_block =
            Submission { proof, ..blocks::submission(world.builder.parent, manifest, &[]) };
        assert_eq!(world.submit(false_block), Verdict::Rejected(Rejection::WrongManifest));
    }
    world.commit();
}

#[test]
fn an_edit_completes_by_its_deadline_whenever_the_ticks_come() {
    for tick_ms in [61, 79, 97, 130] {
        let mut world = under_version_3();
        let id = world.live(100, None);
        world.hold(&[leg(1, id, 10)]).unwrap();
        let closes_by_ms = world.edit(BANKS[0], id, Edit::Revoke).unwrap().closes_by_ms;
        while world.allocation(id).state() != State::Revoked {
            world.pass(tick_ms);
        }
        assert!((closes_by_ms - HOLD_MS / 100..=closes_by_ms).contains(&world.now_ms));
    }
}

pub fn report_log(world: &mut World, forced_s: u64, now_ms: u64) {
    world.execute(Command::NoteLogRecovery(Some(LogRecovery { forced_s, now_ms })));
    world.reload();
}

#[test]
fn a_block_from_before_a_recovery_of_the_log_never_commits_even_if_its_entries_are_asked_for_again()
{
    let mut world = under_version_3();
    let id = world.live(100, None);
    world.hold(&[leg(1, id, 10)]).unwrap();
    let (confirmed, mut stale) = (world.builder.first_block(), world.builder.entries.clone());
    report_log(&mut world, 7, 0);
    assert_eq!(world.allocation(id).held, 0);
    assert_eq!(world.submit(confirmed.clone()), Verdict::Rejected(Rejection::NotHeld));

    while let Some((question, answer, _)) = stale.pop_front() {
        assert_eq!(world.extend(vec![(question, answer)]).answers.len(), 1);
    }
    assert_eq!(world.submit(confirmed), Verdict::Rejected(Rejection::NotHeld));
    // Hearing of the same recovery again costs no block.
    report_log(&mut world, 7, 0);
    world.commit();
}

#[test]
fn nothing_is_built_after_the_ledgers_own_recovery_or_an_operators_word_until_the_log_reports() {
    let stops: [fn(&mut World); 2] = [
        |world| world.ledger.go_on_by_force(None, 5, &mut world.tables),
        |world| drop(world.execute(Command::NoteLogRecovery(None))),
    ];
    for stop in stops {
        let mut world = under_version_3();
        stop(&mut world);
        world.pass(1);
        let open = world.builder.open(world.now_ms, 2_000);
        assert_eq!(world.extend(vec![open]).stopped, Some(Stopped::AwaitingLog));
        report_log(&mut world, 0, 4_500);
        world.open();
        assert_eq!(world.builder.first_manifest().0.end_ms, 6_000, "it ends past the log's time");
        world.commit();
    }
}

#[test]
fn a_signed_head_that_old_disks_lack_closes_the_ledger_once() {
    let mut old = under_version_3();
    let (kept, mut lost) = (old.ledger.heartbeat(), old.clone());
    open_next(&mut lost);
    lost.commit();
    let signed = lost.ledger.heartbeat();
    assert!(old.ledger.has_silently_lost(&signed, &old.tables));
    for _ in 0..2 {
        old.pass(4_000);
        old.settle(&[]);
        assert!(old.ledger.has_silently_lost(&signed, &old.tables), "the height has another block");
    }
    assert!(!old.ledger.has_silently_lost(&kept, &old.tables));

    old.execute(Command::HeadLost(signed.recovery()));
    assert!(old.ledger.is_closed() && old.ledger.recovery() > signed.recovery());
    assert_eq!(old.updates(Party::Bank(old.bank(BANKS[0])), 0)[0].kind, Kind::Restored);
    old.execute(Command::ReopenAfter(old.ledger.recovery()));
    old.execute(Command::HeadLost(signed.recovery()));
    assert!(!old.ledger.is_closed() && !old.ledger.has_silently_lost(&signed, &old.tables));
}

#[test]
fn the_review_of_one_recovery_does_not_reopen_the_next() {
    let mut world = under_version_3();
    let mut recover = |unix_s| {
        world.ledger.go_on_by_force(None, unix_s, &mut world.tables);
        world.pass(60_000);
        world.pass(70);
        world.ledger.review().unwrap()
    };
    let ((first, _), (second, age_ms)) = (recover(5), recover(6));
    assert_eq!(age_ms, 70, "the time for which the group stood does not count");
    world.execute(Command::ReopenAfter(first));
    assert!(world.ledger.is_closed());
    world.execute(Command::ReopenAfter(second));
    assert_eq!(world.ledger.review(), None);
}

/// The end that Harrowgate gives a block whose first record has this timestamp, if it gives one.
fn named_end(world: &mut World, timestamp_ms: u64, end_ms: u64) -> Option<u64> {
    let open = world.builder.open(timestamp_ms, end_ms);
    match world.extend(vec![open]).answers[..] {
        [Answer::End { end_ms, .. }] => Some(end_ms),
        _ => None,
    }
}

#[test]
fn an_end_is_at_most_the_next_cut_after_its_first_record_or_harrowgates_time() {
    let mut world = under_version_3();
    world.pass(9_000 - world.now_ms);
    assert_eq!(
        [12_000, 10_000].map(|end_ms| named_end(&mut world, 2_000, end_ms)),
        [None, Some(10_000)]
    );
    // The log's clock may be ahead.
    assert_eq!(
        [18_000, 16_000].map(|end_ms| named_end(&mut world, 14_000, end_ms)),
        [None, Some(16_000)]
    );
}

#[test]
fn a_far_end_that_a_false_timestamp_gained_is_not_kept_for_the_true_block() {
    let mut world = under_version_3();
    world.pass(9_000 - world.now_ms);
    let id = world.live(10, None);
    assert_eq!(named_end(&mut world, 8_000, 10_000), Some(10_000));
    world.hold(&[leg(0, id, 1)]).unwrap();
    assert_eq!(named_end(&mut world, 28_000, 30_000), Some(30_000));
    world.freeze("birch", true);
    assert_eq!(named_end(&mut world, 10_000, 12_000), Some(12_000));
}
