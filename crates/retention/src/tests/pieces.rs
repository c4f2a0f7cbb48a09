//! The open segment. These logs store no manifest, as those of release 0.3.0 did not.

use kestrel_archive::{Error, testing::Fault};

use super::Log;
use crate::tail::named_time_ms;

/// The piece whose last row ends at `end`.
fn piece(log: &Log, end: u64) -> String {
    log.keys("tail").into_iter().find(|key| named_time_ms(key) == Some(end)).unwrap()
}

#[tokio::test]
async fn the_archive_holds_every_row_except_behind_a_segment_that_is_on_its_way() {
    let mut log = Log::new();
    assert!(log.histories().await.is_empty());
    let mut tail = log.tail();
    for byte in 1..=3 {
        log.add(byte, &mut tail).await;
    }
    assert_eq!(log.histories().await, [[1, 2, 3]]);
    for byte in 4..=5 {
        log.progress.seal(&mut log.tables);
        log.add(byte, &mut tail).await;
        assert_eq!(log.histories().await, [[1, 2, 3]]);
    }
    log.archive_next().await.unwrap();
    log.archive_next().await.unwrap();
    log.progress.seal(&mut log.tables);
    log.add(6, &mut tail).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4]]);
    log.archive_next().await.unwrap();
    log.add(7, &mut tail).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4, 5, 6, 7]]);
}

#[tokio::test]
async fn an_upload_that_lands_after_its_retry_costs_nothing() {
    let mut log = Log::new();
    let mut tail = log.tail();
    log.add(1, &mut tail).await;
    log.append(2);
    log.store.set_faults(|_, _| Some(Fault::Late));
    log.store_piece(&mut tail).await.unwrap_err();
    log.store.set_faults(|_, _| None);
    log.add(3, &mut tail).await;
    log.store.deliver_late();
    log.add(4, &mut tail).await;
    assert_eq!(log.longest().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn an_older_copy_of_the_archive_may_be_copied_over_it() {
    let mut log = Log::new();
    let (mut before_the_move, mut after) = (log.tail(), log.tail());
    for byte in 1..=2 {
        log.add(byte, &mut before_the_move).await;
    }
    let copy = log.store.objects().clone();
    log.add(3, &mut after).await;
    log.store.objects().extend(copy);
    log.add(4, &mut after).await;
    assert_eq!(log.longest().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn a_deposed_leader_and_a_forced_recovery_overwrite_nothing() {
    let mut log = Log::new();
    let [mut first, mut second] = [log.tail(), log.tail()];
    log.add(1, &mut first).await;
    let (mut deposed, mut forced) = (log.clone(), log.clone());
    log.add(2, &mut second).await;
    log.seal_and_archive().await;
    log.add(3, &mut second).await;
    log.add(4, &mut second).await;
    deposed.add(2, &mut first).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4]]);

    let before = log.store.objects().clone();
    forced.lineage.forced_s += 1;
    forced.add(8, &mut second).await;
    forced.seal_and_archive().await;
    forced.add(9, &mut second).await;
    assert_eq!(log.histories().await, [&[1, 2, 3, 4][..], &[1, 8, 9]]);
    assert!(before.iter().all(|(key, bytes)| log.store.objects()[key] == *bytes));
}

#[tokio::test]
async fn whole_segments_are_followed_past_every_piece_and_what_is_lost_is_known() {
    let mut log = Log::new();
    let mut tail = log.tail();
    let mut names = Vec::new();
    for byte in 1..=6 {
        log.add(byte, &mut tail).await;
        if byte <= 3 {
            names.push(log.progress.open.name());
            log.seal_and_archive().await;
        }
    }
    log.damage(&piece(&log, 6));
    assert_eq!((log.longest().await, log.stranded().await), (vec![1, 2, 3, 4, 5], Some(6)));
    let missing = piece(&log, 4);
    log.store.objects().remove(&missing);
    assert_eq!((log.longest().await, log.stranded().await), (vec![1, 2, 3], Some(6)));
    // The pieces of a segment stand in for it.
    log.damage(&log.keys(&names[2])[0]);
    assert_eq!(log.longest().await, [1, 2, 3]);
    log.remove_all("tail");
    assert_eq!(log.histories().await, [[1, 2]]);
    log.remove_all(&names[0]);
    assert_eq!(log.histories().await, [[0, 2]]);
}

#[tokio::test]
async fn the_leader_finds_a_lost_piece_and_stores_its_rows_again() {
    let mut log = Log::new();
    let mut tail = log.tail();
    for byte in 1..=6 {
        log.add(byte, &mut tail).await;
    }
    log.damage(&piece(&log, 5));
    assert_eq!(tail.check().await, Ok(()));
    assert!(matches!(tail.check().await, Err(Error::Damaged(_))));
    log.add(7, &mut tail).await;
    assert_eq!(tail.check().await, Ok(()));
    assert_eq!(log.longest().await, [1, 2, 3, 4, 5, 6, 7]);
}

#[tokio::test]
async fn a_piece_that_is_cut_short_or_removed_is_found_by_the_next_check() {
    for remains in [Some("cut"), None] {
        let mut log = Log::new();
        let mut tail = log.tail();
        for byte in 1..=100 {
            log.add(byte, &mut tail).await;
        }
        assert_eq!(tail.check().await, Ok(()));
        let just_read = piece(&log, 1);
        log.store.objects().remove(&just_read);
        log.store.objects().extend(remains.map(|bytes| (just_read, bytes.into())));
        assert!(tail.check().await.is_err_and(|error| error.is_loss()));
    }
}
