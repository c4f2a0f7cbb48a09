use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use kestrel_disk::SECTOR_BYTES;
use kestrel_faults::{Fault, Injector, Syncs};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

use super::{files::Files, *};
use crate::{
    queue::Priority,
    quorum::mark::{Mark, MarkFile},
    rejoin::BootId,
    store::disk::Checkpoint,
    types::{Batch, LeaderId, Position},
};

/// Its last command ends in zeros.
fn entry(term: u64, index: u64) -> Entry {
    let mut noise = vec![0; 20 + index as usize * 37 % 200];
    StdRng::seed_from_u64(term << 32 | index).fill(&mut noise[..]);
    let (commands, (rejoining, incarnations)) =
        (vec![noise.into(), vec![0; 30].into()], Default::default());
    let batch =
        Batch { clock_ms: index, priority: Priority::Routine, rejoining, commands, incarnations };
    Entry {
        log_id: LogId::new(LeaderId { term, node_id: 7 }, index),
        payload: EntryPayload::Normal(batch),
    }
}

fn encoded(entries: &[Entry]) -> Vec<Bytes> {
    entries.iter().map(crate::encode).collect()
}

fn open(folder: &Path) -> Result<Log, Fatal> {
    Log::open(folder.into(), QuorumTracker::new(0, BootId(0)))
}

async fn append(log: &Log, entries: impl IntoIterator<Item = Entry>) {
    log.push(Vec::from_iter(entries));
    log.synced().await.unwrap();
}

/// The paths of its files of entries.
async fn filled(folder: &Path, indexes: Range<u64>) -> Vec<PathBuf> {
    let mut log = open(folder).unwrap();
    if let Some(before) = indexes.start.checked_sub(1) {
        log.purge(entry(1, before).log_id).await.unwrap();
    }
    append(&log, indexes.map(|index| entry(1, index))).await;
    files::list(folder).unwrap().into_iter().map(|number| files::path(folder, number)).collect()
}

#[tokio::test]
async fn a_start_learns_the_time_of_entries_that_the_tables_lack() {
    let folder = tempdir().unwrap();
    filled(folder.path(), 0..10).await;
    let log = open(folder.path()).unwrap();
    assert_eq!(log.note_entries_after(None), 9);
    assert_eq!(log.note_entries_after(Some(entry(1, 9).log_id)), 0);
}

#[tokio::test]
async fn any_history_of_writes_restarts_and_power_cuts_reads_back() {
    for seed in 0..8 {
        let [folder, record] = [(); 2].map(|()| tempdir().unwrap());
        let (injector, mut rng) = (Injector::default(), StdRng::seed_from_u64(seed));
        let machine = injector.catch_syncs(folder.path(), record.path()).unwrap();
        let (mut log, mut expected) = (open(folder.path()).unwrap(), Vec::<Entry>::new());
        let (mut term, mut vote) = (1, None);
        for _ in 0..40 {
            let Range { start, end } = log.span();
            let id = |index| expected.iter().map(|it| it.log_id).find(|id| id.index == index);
            match rng.random_range(0..8) {
                0 if start < end => {
                    let last = id(rng.random_range(start..end));
                    log.truncate_after(last).await.unwrap();
                    expected.retain(|entry| Some(entry.log_id) <= last);
                    term += 1;
                    vote = Some(Vote::new(term, 7));
                    log.save_vote(&vote.unwrap()).await.unwrap();
                }
                1 => {
                    let index = rng.random_range(start..end + 3);
                    log.purge(id(index).unwrap_or(entry(term, index).log_id)).await.unwrap();
                }
                2 | 3 => {
                    drop(log);
                    machine.cut_power().unwrap();
                    log = open(folder.path()).unwrap();
                    assert!(log.span().start <= start && log.span().end == end, "seed {seed}");
                }
                _ => {
                    let new = (end..end + rng.random_range(1..30)).map(|index| entry(term, index));
                    expected.extend(new.clone());
                    append(&log, new).await;
                }
            }
            let from = expected.partition_point(|entry| entry.log_id.index < log.span().start);
            let found = log.try_get_log_entries(..).await.unwrap();
            assert_eq!(encoded(&found), encoded(&expected[from..]), "seed {seed}");
            assert_eq!(
                log.last(),
                found.last().map(|it| it.log_id).or(log.newest.lock().state.purged)
            );
            assert_eq!(log.read_vote().await.unwrap(), vote);
        }
    }
}

/// Not every file system keeps a new file's name with its first sync, but the injector does. So the
/// folder's sync shows in the name of a bystander, which nothing else would keep.
#[tokio::test]
async fn the_first_entry_of_each_file_waits_for_a_sync_of_the_folder() {
    let [folder, record] = [(); 2].map(|()| tempdir().unwrap());
    let machine = Injector::default().catch_syncs(folder.path(), record.path()).unwrap();
    let count = || files::list(folder.path()).unwrap().len();
    for index in 0..50 {
        let (log, before) = (open(folder.path()).unwrap(), count());
        let bystander = folder.path().join(format!("bystander-{index}"));
        fs::write(&bystander, []).unwrap();
        append(&log, [entry(1, index)]).await;
        drop(log);
        machine.cut_power().unwrap();
        assert!(count() == before || bystander.exists(), "entry {index}");
    }
    assert!(count() > 1);
}

#[tokio::test]
async fn replicas_write_the_same_files_wherever_they_began_and_whatever_they_truncated() {
    let [steady, late] = [(); 2].map(|()| tempdir().unwrap());
    let steady = filled(steady.path(), 0..900).await;
    filled(late.path(), 5..50).await;
    for indexes in [50..400, 400..900] {
        let mut log = open(late.path()).unwrap();
        append(&log, indexes.clone().take(40).map(|index| entry(2, index))).await;
        log.truncate_after(Some(entry(1, indexes.start - 1).log_id)).await.unwrap();
        append(&log, indexes.map(|index| entry(1, index))).await;
    }
    assert!(steady.len() > 40);
    for path in &steady[20..] {
        assert!(fs::read(path).ok() == fs::read(late.path().join(path.file_name().unwrap())).ok());
    }
}

#[tokio::test]
async fn a_torn_end_loses_only_the_entries_that_it_cuts_into() {
    let folder = tempdir().unwrap();
    let path = filled(folder.path(), 0..3).await.remove(0);
    let whole = Bytes::from(fs::read(&path).unwrap());
    let lengths: Vec<_> = records::split(&whole, false).unwrap().iter().map(Bytes::len).collect();
    for (kept, zeros) in (0..whole.len()).step_by(5).flat_map(|kept| [(kept, 0), (kept, 4_096)]) {
        fs::write(&path, [&whole[..kept], &vec![0; zeros]].concat()).unwrap();
        // Half of a checksum is enough, if zeros stand for the rest.
        let reach = kept + zeros.min(records::TRAILER_BYTES / 2);
        let expected = (1..=3).filter(|count| lengths[..*count].iter().sum::<usize>() <= reach);
        assert_eq!(open(folder.path()).unwrap().span().end, expected.count() as u64, "{kept}");
    }
}

#[tokio::test]
async fn a_flipped_bit_a_zeroed_block_and_a_missing_or_short_file_are_refused() {
    let folder = tempdir().unwrap();
    let mut paths = filled(folder.path(), 0..50).await;
    let mut log = open(folder.path()).unwrap();
    for term in 1..4 {
        log.save_vote(&Vote::new(term, 7)).await.unwrap();
    }
    drop(log);
    let (last, state) = (paths.pop().unwrap(), folder.path().join(files::STATE));
    let is_refused = || matches!(open(folder.path()), Err(Fatal::Damaged { .. }));
    // A start rewrites the state, so that goes first.
    for path in [&state, &paths[0], &paths[1], &last] {
        let whole = fs::read(path).unwrap();
        let flips = (0..whole.len()).step_by(13).map(|place| (place..place + 1, whole[place] ^ 4));
        for (places, value) in flips.chain([(0..16, 0)]) {
            let mut bytes = whole.clone();
            bytes[places.clone()].fill(value);
            fs::write(path, bytes).unwrap();
            assert!(is_refused(), "{places:?} of {path:?}");
        }
        if *path != last {
            fs::write(path, &whole[..if *path == state { 3 } else { whole.len() - 1 }]).unwrap();
            assert!(is_refused(), "{path:?} cut short");
            fs::remove_file(path).unwrap();
            assert!(is_refused(), "{path:?} missing");
        }
        fs::write(path, whole).unwrap();
    }
    assert_eq!(open(folder.path()).unwrap().span(), 0..50);
}

#[tokio::test]
async fn a_flipped_bit_in_a_last_entry_whose_checksum_ends_in_zero_is_not_taken_for_a_tear() {
    let record = |term| {
        let mut record = Vec::new();
        records::push_entry(&mut record, entry(term, 0));
        record
    };
    let mut record = (1..).map(record).find(|record| record.ends_with(&[0])).unwrap();
    record[20] ^= 1;
    assert!(records::split(&record.into(), true).is_err());
}

#[tokio::test]
async fn the_scrub_finds_a_bit_that_flips_in_any_file_while_the_log_is_open() {
    let folder = tempdir().unwrap();
    let (paths, log) = (filled(folder.path(), 0..50).await, open(folder.path()).unwrap());
    let scrub = || {
        let mut last = None;
        while let Some(checked) = log.check_file_after(last) {
            last = Some(checked?.0);
        }
        Ok(())
    };
    for path in paths {
        let mut bytes = fs::read(&path).unwrap();
        for is_damaged in [true, false] {
            bytes[20] ^= 1;
            fs::write(&path, &bytes).unwrap();
            assert_eq!(matches!(scrub(), Err(Fatal::Damaged { .. })), is_damaged);
        }
    }
}

#[test]
fn after_any_failed_sync_and_a_power_cut_all_that_was_synced_is_there() {
    for (after, restarts_first) in (0..).flat_map(|after| [(after, false), (after, true)]) {
        let [folder, record] = [(); 2].map(|()| tempdir().unwrap());
        let injector = Injector::default();
        let machine = injector.catch_syncs(folder.path(), record.path()).unwrap();
        let failing =
            injector.inject(Fault::FailSync { only: Syncs { after, ..Syncs::default() } });
        let (mut synced_end, mut synced_vote) = (0, None);
        let mut live = || {
            let (mut files, _) = Files::open(folder.path(), LEAST_FILE_BYTES)?;
            for end in [10, 20, 30, 40] {
                (synced_end..end + 5).try_for_each(|index| files.append(entry(1, index)))?;
                files.sync()?;
                synced_end = end;
                files.truncate(end)?;
                files.save(State { vote: Some(Vote::new(end, 7)), ..files.state }, true)?;
                synced_vote = files.state.vote;
                files.purge(entry(1, end - 9).log_id)?;
            }
            io::Result::Ok(())
        };
        let has_lived = live().is_ok();
        drop(failing);
        if restarts_first {
            let (files, last) = Files::open(folder.path(), LEAST_FILE_BYTES).unwrap();
            (synced_end, synced_vote) = (last.map_or(0, |last| last.index + 1), files.state.vote);
        }
        machine.cut_power().unwrap();
        let (files, last) = Files::open(folder.path(), LEAST_FILE_BYTES).unwrap();
        assert!(last.map_or(0, |last| last.index + 1) >= synced_end, "sync {after}");
        assert!(files.state.vote >= synced_vote, "sync {after}");
        if has_lived {
            return assert!(after > 15);
        }
    }
}

#[tokio::test]
async fn a_loan_is_of_the_commands_bytes_and_of_a_file_that_holds_them() {
    let folder = tempdir().unwrap();
    let log = open(folder.path()).unwrap();
    for index in 0..40 {
        log.push(vec![entry(1, index)]);
        let EntryPayload::Normal(batch) = entry(1, index).payload else { unreachable!() };
        let Loan { path, prefix, place, .. } =
            log.lend(InEntry { index, bytes: 15, bytes_after: 30 }).unwrap();
        let file = fs::read(path).unwrap();
        assert!(batch.commands[0].ends_with(&file[place.start as usize..place.end as usize]));
        assert_eq!(xxhash_rust::xxh3::xxh3_128(&file[..prefix.bytes as usize]), prefix.checksum);
    }
}

#[tokio::test]
async fn a_new_ballot_is_synced_with_all_before_it_and_the_news_that_it_won_is_not() {
    let [folder, record] = [(); 2].map(|()| tempdir().unwrap());
    let injector = Injector::default();
    let machine = injector.catch_syncs(folder.path(), record.path()).unwrap();
    let mut log = open(folder.path()).unwrap();
    log.push(vec![entry(1, 0)]);
    for vote in [Vote::new(2, 7), Vote::new_committed(2, 7)] {
        log.save_vote(&vote).await.unwrap();
        // Replication reads the vote back, and stops unless it has won.
        assert_eq!(log.read_vote().await.unwrap(), Some(vote));
    }
    drop(log);
    machine.cut_power().unwrap();
    let mut log = open(folder.path()).unwrap();
    assert_eq!((log.span(), log.read_vote().await.unwrap()), (0..1, Some(Vote::new(2, 7))));
}

#[tokio::test]
async fn appends_that_queue_behind_a_sync_share_the_next() {
    let folder = tempdir().unwrap();
    let log = open(folder.path()).unwrap();
    let [(entered, has_entered), (release, slow_disk)] =
        [(); 2].map(|()| std::sync::mpsc::channel());
    log.writer.queue(Write::Then(Box::new(move || {
        entered.send(()).unwrap();
        slow_disk.recv().unwrap();
    })));
    has_entered.recv().unwrap();
    let shared = Arc::new(AtomicUsize::new(0));
    for index in 0..5 {
        let (shared, synced) = (shared.clone(), log.writer.index.clone());
        log.push(vec![entry(1, index)]);
        let note = move || _ = shared.fetch_add((synced.lock().end() == 5).into(), Relaxed);
        log.writer.queue(Write::Then(Box::new(note)));
    }
    release.send(()).unwrap();
    log.synced().await.unwrap();
    assert_eq!(shared.load(Relaxed), 5);
}

/// Whether a process that started now on this log's disk would vouch by the mark.
fn would_vouch(folder: &Path, log: &Log) -> bool {
    let (_, mark) = MarkFile::open(folder, &"member").unwrap();
    let disk = Position { ballot: log.quorum.ballot(), last: log.last() };
    mark.is_some_and(|mark| mark.incarnation.is_some() && disk.covers(&mark.position))
}

/// A log of ten entries, whose process vouches by its mark.
async fn marked(folder: &Path) -> Log {
    let (log, (file, _)) = (open(folder).unwrap(), MarkFile::open(folder, &"member").unwrap());
    append(&log, (0..10).map(|index| entry(1, index))).await;
    let position = Position { ballot: None, last: log.last() };
    log.quorum.start(position, Some(file), Some(Mark { position, incarnation: Some(BootId(9)) }));
    log
}

#[tokio::test]
async fn a_restart_just_after_a_truncation_still_vouches() {
    let folder = tempdir().unwrap();
    let mut log = marked(folder.path()).await;
    log.save_vote(&Vote::new(2, 8)).await.unwrap();
    log.truncate_after(Some(entry(1, 7).log_id)).await.unwrap();
    assert!(would_vouch(folder.path(), &log) && log.quorum.missing().is_none());

    // Entries that make way for a copy may be committed, so a disk without either proves nothing.
    log.quorum.expect_copy(Some(entry(2, 20).log_id));
    log.truncate_after(Some(entry(1, 3).log_id)).await.unwrap();
    assert!(!would_vouch(folder.path(), &log));
}

#[tokio::test]
async fn a_replica_that_applies_ahead_of_its_disk_rejoins_only_once_it_has_synced() {
    let folder = tempdir().unwrap();
    let (log, next) = (marked(folder.path()).await, entry(1, 10));
    let at = Checkpoint { applied: Some(next.log_id), ..Checkpoint::default() };
    log.quorum.applied(&at, &[BootId(0)]);
    assert!(would_vouch(folder.path(), &log) && !log.quorum.sender().has_rejoined());
    append(&log, [next.clone()]).await;
    log.quorum.synced_locally(next.log_id);
    assert!(would_vouch(folder.path(), &log) && log.quorum.sender().has_rejoined());
}

#[tokio::test]
async fn a_last_entry_and_a_last_vote_outlast_a_zeroed_last_byte() {
    let folder = tempdir().unwrap();
    let last = filled(folder.path(), 0..3).await.remove(0);
    open(folder.path()).unwrap().save_vote(&Vote::new(5, 7)).await.unwrap();
    for path in [&last, &folder.path().join(files::STATE)] {
        let mut bytes = fs::read(path).unwrap();
        assert_ne!(std::mem::take(bytes.last_mut().unwrap()), 0);
        fs::write(path, bytes).unwrap();
    }
    for _ in 0..2 {
        let mut log = open(folder.path()).unwrap();
        assert_eq!((log.span(), log.read_vote().await.unwrap()), (0..3, Some(Vote::new(5, 7))));
    }
}

#[tokio::test]
async fn a_sector_that_the_states_unsynced_end_has_lost_costs_no_vote() {
    let folder = tempdir().unwrap();
    let (path, vote) = (folder.path().join(files::STATE), Vote::new(5, 7));
    let mut log = open(folder.path()).unwrap();
    log.save_vote(&vote).await.unwrap();
    (0..100).for_each(|checkpoint| log.vouch_for(checkpoint));
    drop(log);
    let whole = fs::read(&path).unwrap();
    // The last cut leaves only a part of a record after the hole.
    for (sector, end) in [(1, whole.len()), (2, whole.len()), (1, 2 * SECTOR_BYTES + 9)] {
        let mut bytes = whole[..end].to_vec();
        bytes[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        fs::write(&path, bytes).unwrap();
        assert_eq!(open(folder.path()).unwrap().read_vote().await.unwrap(), Some(vote));
    }
    // If the sector was synced after all, a later vote must not go with it.
    let later = files::State { vote: Some(Vote::new(6, 7)), ..Default::default() };
    let mut bytes = [whole, later.record()].concat();
    bytes[SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
    fs::write(&path, bytes).unwrap();
    assert_eq!(open(folder.path()).unwrap().read_vote().await.unwrap(), later.vote);
}
