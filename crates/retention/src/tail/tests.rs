use kestrel_archive::Location;
use kestrel_raft::MemoryTables;
use tempfile::TempDir;

use super::*;
use crate::{Step, sealed};

#[derive(Clone)]
struct History {
    identity: Identity,
    tables: MemoryTables,
    progress: Progress,
    archive: Archive,
}

impl History {
    fn new() -> (TempDir, Self) {
        let (dir, mut tables) = (tempfile::tempdir().unwrap(), MemoryTables::default());
        let archive = Archive::open(&Location::Folder(dir.path().into()), "log").unwrap();
        let progress = Progress::begin(Segment::default(), &mut tables);
        (dir, Self { identity: Identity::random(), tables, progress, archive })
    }

    /// Adds a row and has `tail` store it.
    async fn add(&mut self, byte: u8, tail: &mut Tail) {
        let end = Position(self.progress.open.end.0 + 1);
        self.progress.open.add(end, vec![byte; 50].into(), end.0, &mut self.tables);
        tail.store((self.identity, 0), self.progress, self.tables.clone()).await.unwrap();
    }

    async fn archive_next(&mut self) {
        let segment = sealed(&self.tables, self.progress.archived_end).next().unwrap();
        self.archive.store(&segment.name(), segment.object(&self.tables).into()).await.unwrap();
        self.progress.apply(Step::Archived(segment.first), &mut self.tables);
    }

    /// The first byte of each row, as a replica that is restored from the archive would serve it.
    async fn restored(&self) -> Vec<u8> {
        let archived = Archived::find(&self.archive).await.unwrap().unwrap();
        let (mut tables, mut rows) = (MemoryTables::default(), Vec::new());
        let Progress { open, .. } = archived.fill(&mut tables);
        for segment in sealed(&tables, Position(0)) {
            assert!(segment.is_dropped);
            rows.extend(segment.fetch(&self.archive).await.unwrap());
        }
        rows.extend(open.check(&open.object(&tables).into()).unwrap());
        assert_eq!(rows.last(), Some(&(archived.end(), archived.last_row)));
        rows.iter().map(|(_, row)| row[0]).collect()
    }
}

#[tokio::test]
async fn the_archive_holds_every_row_except_behind_a_segment_that_is_on_its_way() {
    let (_dir, mut log) = History::new();
    assert!(Archived::find(&log.archive).await.unwrap().is_none());
    let mut tail = Tail::new(log.archive.clone(), "log-1");
    for byte in 1..=3 {
        log.add(byte, &mut tail).await;
    }
    assert_eq!(log.restored().await, [1, 2, 3]);
    for byte in 4..=5 {
        log.progress.seal(&mut log.tables);
        log.add(byte, &mut tail).await;
        assert_eq!(log.restored().await, [1, 2, 3]);
    }
    log.archive_next().await;
    log.archive_next().await;
    log.progress.seal(&mut log.tables);
    log.add(6, &mut tail).await;
    assert_eq!(log.restored().await, [1, 2, 3, 4]);
    log.archive_next().await;
    log.add(7, &mut tail).await;
    assert_eq!(log.restored().await, [1, 2, 3, 4, 5, 6, 7]);
}

#[tokio::test]
async fn a_deposed_leader_and_a_lost_history_do_not_hide_the_newest() {
    let (_dir, mut log) = History::new();
    let tail = |name| Tail::new(log.archive.clone(), name);
    let [mut first, mut second, mut again] = ["log-1", "log-2", "log-1"].map(tail);
    log.add(1, &mut first).await;
    let (mut deposed, mut restored) = (log.clone(), log.clone());
    log.add(2, &mut second).await;
    log.progress.seal(&mut log.tables);
    log.archive_next().await;
    log.add(3, &mut second).await;
    log.add(4, &mut second).await;
    deposed.add(2, &mut first).await;
    assert_eq!(log.restored().await, [1, 2, 3, 4]);

    restored.identity.generation += 1;
    restored.add(8, &mut again).await;
    restored.progress.seal(&mut restored.tables);
    restored.archive_next().await;
    restored.add(9, &mut again).await;
    assert_eq!(log.restored().await, [1, 8, 9]);
}

#[tokio::test]
async fn a_damaged_piece_costs_its_rows_and_a_missing_segment_is_an_error() {
    let (dir, mut log) = History::new();
    let mut tail = Tail::new(log.archive.clone(), "log-1");
    log.add(1, &mut tail).await;
    let first = log.progress.open.name();
    log.progress.seal(&mut log.tables);
    log.archive_next().await;
    for byte in 2..=4 {
        log.add(byte, &mut tail).await;
    }
    let path = dir.path().join("log/tail/log-1/000001");
    let mut piece = std::fs::read(&path).unwrap();
    *piece.last_mut().unwrap() ^= 1;
    std::fs::write(path, piece).unwrap();
    assert_eq!(log.restored().await, [1, 2]);
    std::fs::remove_file(dir.path().join("log").join(first)).unwrap();
    assert!(matches!(Archived::find(&log.archive).await, Err(Error::Missing(_))));
}
