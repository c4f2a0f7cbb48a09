use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use kestrel_archive::Location;
use kestrel_raft::{Identity, MemoryTables};
use tempfile::TempDir;

use super::*;
use crate::{Step, Survey, sealed};

#[derive(Clone)]
struct History {
    lineage: Lineage,
    tables: MemoryTables,
    progress: Progress,
    archive: Archive,
}

impl History {
    fn new() -> (TempDir, Self) {
        let (dir, mut tables) = (tempfile::tempdir().unwrap(), MemoryTables::default());
        let archive = Archive::open(&Location::Folder(dir.path().into()), "log").unwrap();
        let progress = Progress::begin(Segment::default(), &mut tables);
        let lineage = Lineage { identity: Identity::random(), forced_s: 0 };
        (dir, Self { lineage, tables, progress, archive })
    }

    /// Adds a row and has `tail` store it.
    async fn add(&mut self, byte: u8, tail: &mut Tail) {
        let end = Position(self.progress.open.end.0 + 1);
        self.progress.open.add(end, vec![byte; 50].into(), end.0, &mut self.tables);
        let of = (self.lineage, Witness::NotHeard, end.0);
        tail.store(of, self.progress, self.tables.clone()).await.unwrap();
    }

    async fn archive_next(&mut self) {
        let segment = sealed(&self.tables, self.progress.archived_end).next().unwrap();
        self.archive.store(&segment.name(), segment.object(&self.tables).into()).await.unwrap();
        self.progress.apply(Step::Archived(segment.first), &mut self.tables);
    }

    async fn seal_and_archive(&mut self) {
        self.progress.seal(&mut self.tables);
        self.archive_next().await;
    }

    fn tail(&self) -> Tail {
        Tail::new(self.archive.clone())
    }

    /// The first byte of each row of each history, as a restored replica would serve it.
    async fn histories(&self) -> Vec<Vec<u8>> {
        let mut all = Vec::new();
        for archived in Survey::take(&self.archive).await.unwrap().histories {
            let (mut tables, mut rows) = (MemoryTables::default(), Vec::new());
            let Progress { open, .. } = archived.fill(&mut tables);
            for segment in sealed(&tables, Position(0)) {
                assert!(segment.is_dropped);
                rows.extend(segment.fetch(&self.archive).await.unwrap());
            }
            rows.extend(open.check(&open.object(&tables).into()).unwrap());
            assert_eq!(
                archived.rows(&self.archive, Position(0)..archived.end()).await,
                Ok(rows.clone())
            );
            assert_eq!(rows.last(), Some(&(archived.end(), archived.last_row)));
            all.push(Vec::from_iter(rows.iter().map(|(_, row)| row[0])));
        }
        all.sort();
        all
    }

    async fn longest(&self) -> Vec<u8> {
        self.histories().await.into_iter().max_by_key(Vec::len).unwrap_or_default()
    }

    /// The latest time of a row that is out of reach, which here is its position.
    async fn stranded(&self) -> Option<u64> {
        Survey::take(&self.archive).await.unwrap().stranded.iter().map(|(_, ms)| *ms).max()
    }
}

fn objects(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => objects(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

/// The piece whose last row ends at `end`.
fn piece(dir: &TempDir, end: u64) -> PathBuf {
    let is_it = |path: &PathBuf| named_time_ms(path.to_str().unwrap()) == Some(end);
    objects(&dir.path().join("log/tail")).into_keys().find(is_it).unwrap()
}

fn damage(path: PathBuf) {
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn the_archive_holds_every_row_except_behind_a_segment_that_is_on_its_way() {
    let (_dir, mut log) = History::new();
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
    log.archive_next().await;
    log.archive_next().await;
    log.progress.seal(&mut log.tables);
    log.add(6, &mut tail).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4]]);
    log.archive_next().await;
    log.add(7, &mut tail).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4, 5, 6, 7]]);
}

#[tokio::test]
async fn an_upload_that_lands_after_its_retry_costs_nothing() {
    let (dir, mut log) = History::new();
    let mut tail = log.tail();
    log.add(1, &mut tail).await;
    // The leader gives up on this upload, so it forgets it.
    let before = tail.stored;
    log.add(2, &mut tail).await;
    let late = objects(dir.path());
    tail.stored = before;
    log.add(3, &mut tail).await;
    late.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    log.add(4, &mut tail).await;
    assert_eq!(log.longest().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn an_older_copy_of_the_archive_may_be_copied_over_it() {
    let (dir, mut log) = History::new();
    let (mut before_the_move, mut after) = (log.tail(), log.tail());
    for byte in 1..=2 {
        log.add(byte, &mut before_the_move).await;
    }
    let copy = objects(dir.path());
    log.add(3, &mut after).await;
    copy.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    log.add(4, &mut after).await;
    assert_eq!(log.longest().await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn a_deposed_leader_and_a_forced_recovery_overwrite_nothing() {
    let (dir, mut log) = History::new();
    let [mut first, mut second] = [log.tail(), log.tail()];
    log.add(1, &mut first).await;
    let (mut deposed, mut forced) = (log.clone(), log.clone());
    log.add(2, &mut second).await;
    log.seal_and_archive().await;
    log.add(3, &mut second).await;
    log.add(4, &mut second).await;
    deposed.add(2, &mut first).await;
    assert_eq!(log.histories().await, [[1, 2, 3, 4]]);

    let before = objects(dir.path());
    forced.lineage.forced_s += 1;
    forced.add(8, &mut second).await;
    forced.seal_and_archive().await;
    forced.add(9, &mut second).await;
    assert_eq!(log.histories().await, [&[1, 2, 3, 4][..], &[1, 8, 9]]);
    assert!(before.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
}

#[tokio::test]
async fn whole_segments_are_followed_past_every_piece_and_what_is_lost_is_known() {
    let (dir, mut log) = History::new();
    let mut tail = log.tail();
    let mut names = Vec::new();
    for byte in 1..=6 {
        log.add(byte, &mut tail).await;
        if byte <= 3 {
            names.push(dir.path().join("log").join(log.progress.open.name()));
            log.seal_and_archive().await;
        }
    }
    damage(piece(&dir, 6));
    assert_eq!((log.longest().await, log.stranded().await), (vec![1, 2, 3, 4, 5], Some(6)));
    fs::remove_file(piece(&dir, 4)).unwrap();
    assert_eq!((log.longest().await, log.stranded().await), (vec![1, 2, 3], Some(6)));
    // The pieces of a segment stand in for it.
    damage(names[2].clone());
    assert_eq!(log.longest().await, [1, 2, 3]);
    fs::remove_dir_all(dir.path().join("log/tail")).unwrap();
    assert_eq!(log.histories().await, [[1, 2]]);
    fs::remove_file(&names[0]).unwrap();
    assert!(log.histories().await.is_empty());
}

#[tokio::test]
async fn the_leader_finds_a_lost_piece_and_stores_its_rows_again() {
    let (dir, mut log) = History::new();
    let mut tail = log.tail();
    for byte in 1..=6 {
        log.add(byte, &mut tail).await;
    }
    damage(piece(&dir, 5));
    assert_eq!(tail.check().await, Ok(()));
    assert!(matches!(tail.check().await, Err(Error::Damaged(_))));
    log.add(7, &mut tail).await;
    assert_eq!(tail.check().await, Ok(()));
    assert_eq!(log.longest().await, [1, 2, 3, 4, 5, 6, 7]);
}
