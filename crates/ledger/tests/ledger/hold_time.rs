//! The hold time doubles while holds lapse, and comes down when blocks commit.

use kestrel_ledger::rules::{
    Action, Command, CommandError, Done, Edit, Kind, NewHoldTime, NewParams, State,
};
use kestrel_protocol::{
    ledger::Verdict,
    parameter::Parameter::{LongestProofMs, ShortestProofMs},
};

use crate::{
    lost_orders::{under_version_5, under_version_6},
    version_3::under_version_3,
    version_4::under_version_4,
    world::{HOLD_MS, World, leg},
};

/// Revokes an allocation under a leg that never commits, and returns how long the bank was told to wait.
fn lapse(world: &mut World) -> u64 {
    let id = world.live(10, None);
    world.hold(&[leg(world.now_ms, id, 1)]).unwrap();
    let wait_ms = world.edit("alder", id, Edit::Revoke).unwrap().closes_by_ms - world.now_ms;
    world.pass(wait_ms - 1_000);
    assert_eq!(world.allocation(id).state(), State::Closing);
    world.pass(1_000);
    assert_eq!(world.allocation(id).state(), State::Revoked);
    world.reload();
    wait_ms
}

fn set(
    world: &mut World,
    usual_ms: Option<u64>,
    cap_ms: Option<u64>,
) -> Result<Done, CommandError> {
    world.write("operator", Action::SetHoldTime(NewHoldTime { usual_ms, cap_ms }.into()))
}

/// Commits a block this long after it opened, and returns the hold time in units of the usual.
fn commit_after(world: &mut World, ms: u64) -> u64 {
    world.open();
    world.pass(ms);
    world.commit();
    world.ledger.hold_time().present_ms / HOLD_MS
}

#[test]
fn each_lapse_doubles_the_wait_up_to_the_cap_but_only_under_version_4() {
    let (mut old, mut new) = (under_version_3(), under_version_4());
    assert_eq!([(); 2].map(|()| lapse(&mut old) / HOLD_MS), [1, 1]);
    assert_eq!(set(&mut old, None, Some(HOLD_MS)), Err(CommandError::NotActivated));
    assert_eq!([(); 5].map(|()| lapse(&mut new) / HOLD_MS), [1, 2, 4, 8, 8]);
}

#[test]
fn it_halves_only_after_a_whole_hold_time_of_quick_commits_and_resets_at_one_on_time() {
    let mut world = under_version_4();
    (0..3).for_each(|_| _ = lapse(&mut world));
    // The slow one starts the 480 s again.
    let times_s = [100, 100, 130, 100, 100, 100, 100, 100, 70, 5];
    let after = times_s.map(|s| commit_after(&mut world, s * 1_000));
    assert_eq!(after, [8, 8, 8, 8, 8, 8, 8, 4, 4, 1]);
}

#[test]
fn the_operator_sets_the_time_and_the_cap_for_later_edits_only() {
    let mut world = under_version_4();
    let least_ms = 2 * world.ledger.params().floor_ms();
    let too_short = set(&mut world, Some(least_ms - 1), None);
    assert_eq!(too_short, Err(CommandError::HoldTimeTooShort { least_ms }));
    for cap_ms in [HOLD_MS - 1, u64::MAX] {
        assert_eq!(set(&mut world, None, Some(cap_ms)), Err(CommandError::HoldTimeOverCap));
    }
    let id = world.live(10, None);
    world.hold(&[leg(0, id, 1)]).unwrap();
    let closes_by_ms = world.edit("alder", id, Edit::Revoke).unwrap().closes_by_ms;
    set(&mut world, Some(100_000), Some(250_000)).unwrap();
    assert_eq!(world.allocation(id).closes_by_ms, closes_by_ms);
    world.pass(HOLD_MS);
    assert_eq!(world.allocation(id).state(), State::Revoked);
    assert_eq!([(); 2].map(|()| lapse(&mut world)), [200_000, 250_000]);
}

#[test]
fn a_cap_that_the_operator_has_not_set_is_never_over_a_day() {
    let (mut world, day_ms) = (under_version_4(), 86_400_000);
    set(&mut world, Some(day_ms * 3 / 4), None).unwrap();
    assert_eq!([(); 2].map(|()| lapse(&mut world)), [day_ms * 3 / 4, day_ms]);
}

#[test]
fn a_shorter_hold_time_waits_for_the_blocks_that_keep_their_longer_proofs() {
    for is_one_command in [true, false] {
        let mut world = under_version_4();
        world.execute(Command::activate(5.try_into().unwrap()));
        let needed_ms = 2 * world.ledger.params().floor_ms();
        world.open();
        let short = NewHoldTime { usual_ms: Some(6_000), cap_ms: Some(6_000) };
        let values = [(ShortestProofMs, 1_000), (LongestProofMs, 1_000)].into();
        let hold_time = if is_one_command { short } else { NewHoldTime::default() };
        world
            .write(
                "operator",
                Action::Amend(NewParams { values, hold_time, settle_within_ms: None }.into()),
            )
            .unwrap();
        if !is_one_command {
            set(&mut world, short.usual_ms, short.cap_ms).unwrap();
        }
        assert_eq!([(); 2].map(|()| lapse(&mut world)), [needed_ms; 2]);
        world.settle(&[]);
        assert_eq!(lapse(&mut world), 6_000);
    }
}

/// With no leader no command applies, so the first one afterwards may be the block's commit.
#[test]
fn no_leg_settles_after_closes_by_even_if_that_passes_in_an_election() {
    const ELECTION_MS: u64 = 300;
    let worlds = [under_version_5(), under_version_6()].into_iter();
    for (mut world, is_late) in worlds.flat_map(|it| [(it.clone(), false), (it, true)]) {
        let id = world.live(5, None);
        world.open();
        world.hold(&[leg(1, id, 1)]).unwrap();
        let closes_by_ms = world.edit("alder", id, Edit::Revoke).unwrap().closes_by_ms;
        let block = world.builder.first_block();
        world.now_ms = closes_by_ms - if is_late { 0 } else { ELECTION_MS };
        let verdict = world.submit(block);
        assert_eq!(verdict == Verdict::Committed, !is_late, "{verdict:?}");
        assert_eq!(world.story("alder", 0).pop().unwrap().0, Kind::Revoked);
    }
}
