//! What the manifest saves a restore, and what each lost object costs.

use std::{
    ops::RangeInclusive,
    sync::{Arc, Mutex},
};

use kestrel_archive::{
    Error,
    testing::{Fault, Op},
};
use kestrel_protocol::Position;

use super::Log;
use crate::{Segment, Survey, find_damage, last_stored, manifest::convert};

impl Log {
    /// As a new leader, archives each of these rows as a segment. Earlier releases had no manifest.
    async fn lead(&mut self, rows: RangeInclusive<u8>, has_manifest: bool) {
        let (mut tail, mut writer) = (self.tail(), self.writer().await.unwrap());
        for byte in rows {
            self.seal_and_archive().await;
            if has_manifest {
                self.extend(&mut writer).await.unwrap();
                convert(&self.archive).await.unwrap();
            }
            self.add(byte, &mut tail).await;
        }
    }

    /// Its rows count from 1, and the last is in the open segment.
    async fn of(rows: u8, has_manifest: bool) -> Self {
        let mut log = Self::new();
        log.lead(1..=rows, has_manifest).await;
        log
    }

    /// The calls that a restore makes to find the histories, none of which may list the segments.
    async fn calls(&self) -> usize {
        let calls = Arc::new(Mutex::new(Vec::new()));
        let noted = calls.clone();
        self.store.set_faults(move |op, key| {
            noted.lock().unwrap().push((op, key.to_owned()));
            None
        });
        self.survey().await;
        last_stored(&self.archive).await.unwrap();
        let calls = calls.lock().unwrap();
        assert!(calls.contains(&(Op::List, "log/manifest".into())));
        assert!(!calls.contains(&(Op::List, "log".into())), "the segments were listed");
        calls.len()
    }
}

/// The rows from 1, with 0 for those that are `lost`.
fn rows(last: u8, lost: &[u8]) -> Vec<u8> {
    (1..=last).map(|byte| if lost.contains(&byte) { 0 } else { byte }).collect()
}

#[tokio::test]
async fn a_restore_does_no_more_for_a_long_history_than_for_a_short_one() {
    let (short, long) = (Log::of(3, true).await, Log::of(245, true).await);
    assert_eq!(long.calls().await, short.calls().await);
    assert_eq!(long.survey().await.histories[0].sealed.len(), 2);
    assert_eq!(long.histories().await, [rows(245, &[])]);
}

#[tokio::test]
async fn any_one_object_that_is_missing_cut_or_unreadable_costs_only_its_own_rows() {
    for has_manifest in [true, false] {
        let log = Log::of(15, has_manifest).await;
        let segments = log.keys("0");
        for key in segments.iter().chain(&log.keys("manifest")) {
            let lost =
                Vec::from_iter(segments.iter().position(|it| it == key).map(|it| it as u8 + 1));
            let whole = log.store.objects().remove(key).unwrap();
            assert_eq!(log.longest().await, rows(15, &lost), "{key} is missing");
            for length in [0, whole.len() / 2] {
                log.store.objects().insert(key.clone(), whole.slice(..length));
                assert_eq!(log.longest().await, rows(15, &lost), "{key} is cut");
            }
            log.store.objects().insert(key.clone(), whole);
            let bad = key.clone();
            log.store.set_faults(move |_, key| (key == bad).then_some(Fault::Unreadable));
            assert_eq!(log.longest().await, rows(15, &lost), "{key} is unreadable");
            log.store.set_faults(|_, _| None);
        }
    }
}

#[tokio::test]
async fn a_call_that_fails_is_never_taken_for_a_loss() {
    for has_manifest in [true, false] {
        let log = Log::of(12, has_manifest).await;
        for failing in 0.. {
            let left = Arc::new(Mutex::new(failing + 1));
            let counted = left.clone();
            log.store.set_faults(move |_, _| {
                let mut left = counted.lock().unwrap();
                *left -= 1;
                (*left == 0).then_some(Fault::Away)
            });
            let restore = async {
                let history = Survey::take(&log.archive).await?.histories.remove(0);
                history.rows(&log.archive, Default::default()..history.end()).await?;
                find_damage(&log.archive, history.sealed).await
            };
            match (restore.await, *left.lock().unwrap() > 0) {
                (Ok(damage), true) if damage.is_empty() => break,
                (Err(Error::Unavailable(_)), false) => {}
                other => panic!("call {failing} failed, and the restore gave {other:?}"),
            }
        }
    }
}

#[tokio::test]
async fn what_was_lost_at_a_restore_is_named_and_can_be_put_back_even_after_another() {
    for (has_manifest, has_pieces) in [(true, true), (false, true), (false, false)] {
        let mut log = Log::of(15, has_manifest).await;
        if !has_pieces {
            log.keys("tail")[..14].iter().for_each(|key| _ = log.store.objects().remove(key));
        }
        let (segments, whole) = (log.keys("0"), log.store.objects().clone());
        log.remove_all("manifest/pages");
        [0, 3, 4, 5].iter().for_each(|index| _ = log.store.objects().remove(&segments[*index]));
        log.store.objects().get_mut(&segments[8]).unwrap().truncate(20);

        for last in [15, 16] {
            let history = log.survey().await.histories.into_iter().max_by_key(|it| it.end());
            let history = history.unwrap();
            let damage = find_damage(&log.archive, history.sealed.clone()).await.unwrap();
            let named = damage.iter().flat_map(|(it, _)| it.first.0 + 1..=it.end.0);
            assert_eq!(Vec::from_iter(named), [1, 4, 5, 6, 9]);
            log = log.restored(&history);
            log.load().await;
            assert_eq!(log.served().await, rows(last, &[1, 4, 5, 6, 9]));
            log.lead(last + 1..=last + 1, true).await;
        }
        segments
            .into_iter()
            .for_each(|key| _ = log.store.objects().insert(key.clone(), whole[&key].clone()));
        log.load().await;
        assert_eq!(log.served().await, rows(17, &[]));
        assert_eq!(log.longest().await, rows(17, &[]));
    }
}

#[tokio::test]
async fn lost_heads_cost_nothing_and_lost_pieces_only_the_open_segment() {
    let log = Log::of(15, true).await;
    let whole = log.store.objects().clone();
    for head in log.keys("manifest/0-").iter().rev() {
        log.store.objects().remove(head);
        assert_eq!(log.histories().await, [rows(15, &[])]);
    }
    *log.store.objects() = whole;
    log.remove_all("tail");
    assert_eq!(log.histories().await, [rows(14, &[])]);
    // The manifest is the only trace of the last segment.
    let last = log.keys("0").pop().unwrap();
    log.store.objects().remove(&last);
    assert_eq!((log.longest().await, log.stranded().await), (rows(13, &[]), Some(14)));
}

#[tokio::test]
async fn the_leader_replaces_every_lost_page_and_its_head() {
    let log = Log::of(15, true).await;
    let mut writer = log.writer().await.unwrap();
    log.extend(&mut writer).await.unwrap();
    let (pages, whole) = (log.keys("manifest/pages"), log.store.objects().clone());
    log.remove_all("manifest/0-");
    log.damage(&pages[0]);
    pages[1..].iter().for_each(|page| _ = log.store.objects().remove(page));
    // Each is read again once it has been mended.
    for _ in 0..2 * pages.len() {
        writer.check(log.tables.clone()).await.unwrap();
        log.extend(&mut writer).await.unwrap();
    }
    assert!(pages.iter().all(|page| log.store.objects().get(page) == whole.get(page)));
    assert_eq!(log.keys("manifest/0-").len(), 1);
}

#[tokio::test]
async fn every_history_of_an_earlier_release_is_converted_once() {
    let mut log = Log::of(5, false).await;
    let (mut forced, mut unnamed) = (log.clone(), log.clone());
    (forced.lineage.forced_s, unnamed.lineage.forced_s) = (1, 2);
    log.lead(6..=12, false).await;
    unnamed.lead(41..=43, false).await;
    log.remove_all(&format!("tail/{}", unnamed.lineage));
    forced.lead(21..=30, false).await;
    let before = log.histories().await;
    assert_eq!(before.len(), 3);

    forced.extend(&mut forced.writer().await.unwrap()).await.unwrap();
    convert(&log.archive).await.unwrap();
    log.calls().await;
    assert_eq!(log.histories().await, before);
    let converted = log.keys("");
    convert(&log.archive).await.unwrap();
    assert_eq!(log.keys(""), converted);
}

#[tokio::test]
async fn a_log_on_old_disks_does_not_hide_the_segments_that_it_lost() {
    let mut log = Log::of(2, true).await;
    let mut old_disks = log.clone();
    log.lead(3..=5, true).await;
    old_disks.lead(13..=17, true).await;
    old_disks.lead(18..=18, true).await;
    assert_eq!(log.histories().await, [&[1, 2, 3, 4, 5][..], &[1, 2, 13, 14, 15, 16, 17, 18]]);
}

#[tokio::test]
async fn a_restore_can_stop_at_any_segment_and_keeps_that_ones_pieces() {
    let log = Log::of(15, true).await;
    for has_pieces in [true, false] {
        for stop in 1..14 {
            let survey = Survey::take_until(&log.archive, Some(Position(stop))).await.unwrap();
            let ends = Vec::from_iter(survey.histories.iter().map(|it| it.end().0));
            assert_eq!(ends, [stop + u64::from(has_pieces)]);
        }
        log.remove_all("tail");
    }
}

#[tokio::test]
async fn names_that_follow_nothing_are_no_histories() {
    let log = Log::of(5, false).await;
    for first in 1_000..21_000 {
        let stray = Segment::span((Position(first), [1; 32]), (Position(first + 1), [2; 32]));
        log.store.objects().insert(format!("log/{}", stray.name()), "stray".into());
    }
    assert_eq!(log.histories().await, [rows(4, &[]), rows(5, &[])]);
}

#[tokio::test]
async fn a_manifest_that_has_gone_to_cold_storage_is_stored_again() {
    let log = Log::of(15, true).await;
    let mut cold = log.keys("manifest");
    log.store.set_faults(move |op, key| {
        cold.retain(|it| op != Op::Put || it != key);
        cold.iter().any(|it| it == key).then_some(Fault::Unreadable)
    });
    convert(&log.archive).await.unwrap();
    // Only the pages can tell two missing segments apart.
    log.keys("0")[..2].iter().for_each(|key| _ = log.store.objects().remove(key));
    let sealed = log.survey().await.histories.remove(0).sealed;
    assert_eq!(find_damage(&log.archive, sealed).await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_copy_that_runs_beside_the_log_and_gets_further_does_not_hide_it() {
    for seals in [false, true] {
        let mut log = Log::of(2, true).await;
        let (mut copy, mut tail) = (log.clone(), log.tail());
        let mut writer = log.writer().await.unwrap();
        copy.append(12);
        copy.lead(13..=17, true).await;
        for byte in 3..=4 {
            if seals {
                log.seal_and_archive().await;
            }
            log.add(byte, &mut tail).await;
            writer.check(log.tables.clone()).await.unwrap();
            log.extend(&mut writer).await.unwrap();
        }
        let found = log.histories().await;
        assert!(found.contains(&vec![1, 2, 3, 4]), "{found:?}");
        assert!(found.contains(&vec![1, 2, 12, 13, 14, 15, 16, 17]), "{found:?}");
    }
}

#[tokio::test]
async fn a_copy_that_seals_the_dead_logs_open_segment_does_not_hide_its_pieces() {
    for has_more in [false, true] {
        let mut log = Log::of(2, true).await;
        let (mut copy, mut tail) = (log.clone(), log.tail());
        for byte in 3..=4 {
            log.add(byte, &mut tail).await;
        }
        // The copy may have grown past the log before its leader first reads the archive.
        (10..13).filter(|_| has_more).for_each(|byte| copy.append(byte));
        copy.lead(13..=15, true).await;
        copy.lead(16..=17, true).await;
        let found = log.histories().await;
        assert!(found.contains(&vec![1, 2, 3, 4]), "{found:?}");
        assert_eq!(found.iter().filter(|it| it.ends_with(&[13, 14, 15, 16, 17])).count(), 1);
    }
}
