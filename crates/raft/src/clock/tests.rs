//! The file that ties a replica to its group's time.

use kestrel_raft_rules::clock::{GroupClock, STEADY_TO_SET_MS};

const START_MS: u64 = 1_800_000_000_000;
const STEP_MS: u64 = 250;
const HOUR_MS: i64 = 3_600_000;

#[tokio::test]
async fn no_flipped_bit_in_the_file_gives_another_time() {
    let folder = tempfile::tempdir().unwrap();
    let (path, offset_ms) = (folder.path().join("clock"), 1_790_000_000_000);
    let clock = super::Clock::open(&path, 0).unwrap();
    *clock.state.lock() = GroupClock::new(Some(offset_ms), 0);
    let reopened = || super::Clock::open(&path, 1).unwrap().state.into_inner().offset_ms();
    while reopened() != Some(offset_ms) {
        tokio::time::timeout(super::SAVE_INTERVAL, clock.keep_saved()).await.ok();
    }
    let whole = std::fs::read(&path).unwrap();
    for bit in 0..8 * whole.len() {
        let mut flipped = whole.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        std::fs::write(&path, &flipped).unwrap();
        assert!(reopened().is_none_or(|found_ms| found_ms == offset_ms), "bit {bit}");
        assert_eq!(std::fs::read(&path).unwrap(), flipped);
    }
}

#[test]
fn a_leap_during_the_upgrade_from_an_unchecked_file_does_not_move_the_time() {
    let folder = tempfile::tempdir().unwrap();
    let (path, now_ms) = (folder.path().join("clock"), super::uptime_ms());
    let offset_ms = (START_MS - now_ms) as i64;
    std::fs::write(&path, format!("1 {} {offset_ms}   \n", kestrel_net::boot_id())).unwrap();
    let mut clock = super::Clock::open(&path, START_MS - 60_000).unwrap().state.into_inner();
    for passed_ms in (0..=STEADY_TO_SET_MS).step_by(STEP_MS as usize) {
        let at_ms = now_ms + 1_000_000 + passed_ms;
        let wall_ms = at_ms.saturating_add_signed(offset_ms) + 600_000;
        clock.hear("own", clock.reading(wall_ms, false, at_ms), [at_ms; 2]);
        clock.adjust(&["own".to_owned()], at_ms);
    }
    assert_eq!(clock.offset_ms(), Some(offset_ms));
}

#[test]
fn restored_tables_are_no_word_for_the_wall_clocks() {
    let (folder, now_ms) = (tempfile::tempdir().unwrap(), super::uptime_ms());
    let clock = super::Clock::open(&folder.path().join("clock"), START_MS).unwrap();
    let mut clock = clock.state.into_inner();
    clock.hear_sources(Vec::new());
    for passed_ms in (0..=2 * STEADY_TO_SET_MS).step_by(STEP_MS as usize) {
        let (at_ms, wall_ms) = (now_ms + passed_ms, START_MS + HOUR_MS as u64 + passed_ms);
        clock.hear("own", clock.reading(wall_ms, false, at_ms), [at_ms; 2]);
        clock.adjust(&["own".to_owned()], at_ms);
    }
    assert_eq!(clock.offset_ms(), None);
}
